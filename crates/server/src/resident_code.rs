//! Keeps the program's own code from filling a small `--memory`.
//!
//! The code and constants are larger than all that a small node sets aside for its process, and each page stays
//! resident once it has been used. So they get an allowance that does not grow with the program. See
//! journal/resident-code.md.

use std::{
    ffi::{c_int, c_void},
    fs::File,
    mem::MaybeUninit,
    ops::Range,
    os::unix::fs::FileExt,
    ptr::null_mut,
    slice,
    sync::Once,
    thread,
    time::Duration,
};

use libc::{PF_W, PT_LOAD};

/// A node with this much memory has set enough aside for all of its code.
const AMPLE_MEMORY_BYTES: u64 = 1 << 30;
/// A release build is cut into about 4,200 mappings, of the 65,530 that Linux allows a process by default.
const PIECE_BYTES: usize = 16 << 10;
/// The allowance is one byte for this many of the memory, and at least the second figure.
const MEMORY_PER_ALLOWED_BYTE: u64 = 32;
const LEAST_ALLOWANCE_BYTES: u64 = 6 << 20;
/// A process that has this much to spare keeps its code, whatever its allowance.
const AMPLE_SPARE_BYTES: u64 = 48 << 20;
/// A process fills its memory no faster than this, so it is looked at less often the more it has to spare.
const FILLED_BYTES_PER_MS: u64 = 2 << 20;
const PAUSES_MS: [u64; 2] = [10, 500];
const WATCH_STACK_BYTES: usize = 128 << 10;

/// Keeps the resident code of a process with little `memory_bytes` small, from now on.
pub fn limit(memory_bytes: u64) {
    static ONCE: Once = Once::new();
    if memory_bytes < AMPLE_MEMORY_BYTES {
        ONCE.call_once(|| {
            let code = code_ranges();
            split(&code);
            release(&code);
            if let Ok(statm) = File::open("/proc/self/statm") {
                Watch { code, statm, allowance: Allowance::of(memory_bytes) }.start();
            }
        });
    }
}

/// A process's resident memory.
#[derive(Clone, Copy)]
struct Resident {
    all_bytes: u64,
    /// The part that is mapped files: the program, its libraries, and any data.
    file_bytes: u64,
}

/// Decides when the code is released.
struct Allowance {
    memory_bytes: u64,
    /// The mapped files that a release has left. They are not the program.
    other_file_bytes: u64,
}

impl Allowance {
    fn of(memory_bytes: u64) -> Self {
        Self { memory_bytes, other_file_bytes: 0 }
    }

    fn is_passed(&mut self, now: Resident) -> bool {
        self.other_file_bytes = self.other_file_bytes.min(now.file_bytes);
        let allowed_bytes =
            (self.memory_bytes / MEMORY_PER_ALLOWED_BYTE).max(LEAST_ALLOWANCE_BYTES);
        now.file_bytes > self.other_file_bytes + allowed_bytes
            && now.all_bytes + AMPLE_SPARE_BYTES > self.memory_bytes
    }

    /// Code may have come back before `after` was measured, so one release proves little.
    fn note_release(&mut self, after: Resident) {
        self.other_file_bytes = after.file_bytes.min(self.other_file_bytes + (1 << 20));
    }

    fn pause(&self, now: Resident) -> Duration {
        let spare_bytes = self.memory_bytes.saturating_sub(now.all_bytes);
        Duration::from_millis((spare_bytes / FILLED_BYTES_PER_MS).clamp(PAUSES_MS[0], PAUSES_MS[1]))
    }
}

/// It has a thread of its own, because code is mapped fastest when the other threads are busy.
struct Watch {
    code: Vec<Range<usize>>,
    statm: File,
    allowance: Allowance,
}

impl Watch {
    /// The thread is not one of Rust's, and never allocates, or the C library would give it a heap that later
    /// threads would share. A process that cannot start it does without.
    fn start(self) {
        extern "C" fn run(watch: *mut c_void) -> *mut c_void {
            // SAFETY: this is the leaked `Watch`, which no other thread uses.
            unsafe { &mut *watch.cast::<Watch>() }.run();
            null_mut()
        }
        let (mut thread, mut options) = (MaybeUninit::uninit(), MaybeUninit::uninit());
        // SAFETY: the options are initialised before they are used, and the argument is never freed.
        unsafe {
            libc::pthread_attr_init(options.as_mut_ptr());
            libc::pthread_attr_setstacksize(options.as_mut_ptr(), WATCH_STACK_BYTES);
            let watch = Box::into_raw(Box::new(self)).cast();
            libc::pthread_create(thread.as_mut_ptr(), options.as_ptr(), run, watch);
            libc::pthread_attr_destroy(options.as_mut_ptr());
        }
    }

    fn run(&mut self) {
        while let Some(now) = self.resident() {
            if self.allowance.is_passed(now) {
                release(&self.code);
                self.resident().into_iter().for_each(|after| self.allowance.note_release(after));
            }
            thread::sleep(self.allowance.pause(now));
        }
    }

    fn resident(&self) -> Option<Resident> {
        let mut line = [0; 160];
        let length = self.statm.read_at(&mut line, 0).ok()?;
        let mut fields = str::from_utf8(&line[..length]).ok()?.split(' ').skip(1);
        let mut next_bytes = || Some(fields.next()?.parse::<u64>().ok()? * page_bytes() as u64);
        Some(Resident { all_bytes: next_bytes()?, file_bytes: next_bytes()? })
    }
}

/// Unmaps the pages of code and constants. Those that are used again come back from the page cache,
/// but most have been used only to start the process or for an earlier step.
fn release(code: &[Range<usize>]) {
    for pages in code {
        // SAFETY: these pages have only the file's bytes, so they read the same afterwards.
        unsafe { libc::madvise(pages.start as *mut c_void, pages.len(), libc::MADV_DONTNEED) };
    }
}

/// Cuts the code and constants into small mappings, so that hardly more of them is resident than is used.
///
/// When a page is first used, the kernel also maps its neighbours: 64 KiB of them, or more if the
/// page cache has the file in larger pieces. But it stops at the ends of the mapping. Giving every
/// other piece a different advice makes each a mapping of its own.
fn split(code: &[Range<usize>]) {
    let piece_bytes = PIECE_BYTES.max(page_bytes());
    for pages in code {
        for start in pages.clone().step_by(2 * piece_bytes) {
            let bytes = piece_bytes.min(pages.end - start);
            // SAFETY: this advice changes only how far the kernel reads ahead.
            unsafe { libc::madvise(start as *mut c_void, bytes, libc::MADV_RANDOM) };
        }
    }
}

/// Returns the addresses of the program's whole pages that are not writable.
fn code_ranges() -> Vec<Range<usize>> {
    unsafe extern "C" fn list(file: *mut libc::dl_phdr_info, _: usize, out: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid list of a file's segments, and the pointer to `ranges`.
        let (base, segments, ranges) = unsafe {
            let segments = slice::from_raw_parts((*file).dlpi_phdr, (*file).dlpi_phnum.into());
            ((*file).dlpi_addr, segments, &mut *out.cast::<Vec<Range<usize>>>())
        };
        let page_bytes = page_bytes();
        for it in segments.iter().filter(|it| it.p_type == PT_LOAD && it.p_flags & PF_W == 0) {
            let start = (base + it.p_vaddr) as usize;
            let end = start + it.p_filesz as usize;
            ranges.push(start.next_multiple_of(page_bytes)..end / page_bytes * page_bytes);
        }
        // The first file is the program itself, and the libraries are left alone.
        1
    }
    let mut ranges = Vec::<Range<usize>>::new();
    // SAFETY: the callback has the signature that the loader expects, and `ranges` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(list), (&raw mut ranges).cast()) };
    ranges
}

fn page_bytes() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, time::Instant};

    use super::*;

    /// How many bytes of `memory` are on pages that are mapped.
    fn mapped_bytes(memory: &[u8]) -> usize {
        let table = File::open("/proc/self/pagemap").unwrap();
        let is_mapped = |page: &&[u8]| {
            let (mut entry, number) = ([0; 8], page.as_ptr().addr() / page_bytes());
            table.read_exact_at(&mut entry, 8 * number as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        memory.chunks(page_bytes()).filter(is_mapped).map(<[u8]>::len).sum()
    }

    #[test]
    fn a_small_node_maps_little_more_of_the_program_than_it_uses_and_gives_that_back() {
        static CONSTANTS: [u8; 16 << 20] = [1; 16 << 20];
        // The ends are left out, because other tests may use the constants beside them.
        let middle = &black_box(&CONSTANTS)[256 << 10..15 << 20];
        let read_all = || assert!(black_box(middle).iter().all(|&byte| byte == 1));
        // The kernel maps only those neighbours that are in the page cache.
        read_all();
        limit(32 << 20);
        assert_eq!(black_box(middle)[middle.len() / 2], 1);
        let bytes = mapped_bytes(middle);
        assert!(bytes <= page_bytes().max(16 << 10), "reading one byte has mapped {bytes}");

        let began = Instant::now();
        read_all();
        while mapped_bytes(middle) == middle.len() {
            assert!(began.elapsed() < Duration::from_secs(120), "nothing has been given back");
            thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn only_code_that_a_release_can_free_counts_and_only_while_memory_is_short() {
        let resident =
            |all: u64, files: u64| Resident { all_bytes: all << 20, file_bytes: files << 20 };
        let mut allowance = Allowance::of(128 << 20);
        assert!(!allowance.is_passed(resident(70, 30)) && allowance.is_passed(resident(90, 30)));
        (0..30).for_each(|_| allowance.note_release(resident(80, 20)));
        assert!(!allowance.is_passed(resident(120, 25)) && allowance.is_passed(resident(120, 27)));
        assert!(!allowance.is_passed(resident(100, 2)) && allowance.is_passed(resident(110, 9)));
    }
}
