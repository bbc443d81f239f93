//! Sets up this process to fit a hard memory budget, and reads how much memory a process uses.

use std::{
    ffi::{c_int, c_void},
    fs, io,
    ops::Range,
    path::Path,
    slice,
    time::Duration,
};

use libc::{PF_W, PT_LOAD};
use rotamax_base::Result;
use rotamax_planner::{PLANNED_STACK_BYTES, Threads, allocator_slack_bytes};
use rotamax_runtime::STACK_BYTES;
use tokio::runtime::{Builder, Runtime};

const _: () = assert!(STACK_BYTES as u64 <= PLANNED_STACK_BYTES);

/// See [`trim_heap`]. It makes ten seconds.
const TRIMS_PER_RELEASE_OF_CODE: u32 = 20;
/// The code takes about 20 MiB, so a node that has this much to spare gains nothing by releasing it.
const RELEASE_CODE_WITHIN_BYTES: u64 = 48 << 20;
/// With only this much to spare, a node releases its code at every trim.
const RELEASE_CODE_ALWAYS_WITHIN_BYTES: u64 = 6 << 20;
/// See [`split_code`]. A node with this much memory has set enough aside for its code either way.
const SPLIT_CODE_BELOW_BYTES: u64 = 96 << 20;
/// This makes about 2,300 mappings, of the 65,530 that Linux allows a process by default.
const CODE_PIECE_BYTES: usize = 16 << 10;

/// Installs the crash handlers, limits the allocator, and returns a tokio runtime that suits
/// `threads` threads of arithmetic, or as many as fit. Call it before any thread is started.
pub fn prepare(threads: u32, memory_bytes: u64) -> Result<Runtime> {
    crate::crash::install()?;
    rotamax_base::limit_allocator_slack(allocator_slack_bytes(memory_bytes));
    rotamax_base::job_memory::keep_accounts();
    rotamax_sources::transfers::fit_into(memory_bytes);
    allow_many_sockets();
    let threads = Threads::within(threads, memory_bytes);
    let mut builder = match threads.network {
        0 | 1 => Builder::new_current_thread(),
        network_threads => {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(network_threads);
            builder
        }
    };
    builder.enable_all().max_blocking_threads(threads.blocking);
    // A thread that has ended may not be startable again once the budget is nearly used.
    builder.thread_stack_size(STACK_BYTES).thread_keep_alive(Duration::from_secs(24 * 3600));
    Ok(builder.build()?)
}

/// Raises the limit on open files, because a leader has a socket for each node and the usual soft
/// limit is 1,024.
pub(crate) fn allow_many_sockets() {
    let _ = rlimit::increase_nofile_limit(u64::MAX);
}

/// Returns free heap memory to the system twice a second. The holes that a burst of small
/// allocations leaves would otherwise stay resident, and count against the budget.
///
/// A node that is near its `memory_bytes` also gives back the program's own pages now and then. Every ten
/// seconds it gives back the freed pages that it has not needed in that time.
pub(crate) async fn trim_heap(memory_bytes: u64) {
    for turn in (0..TRIMS_PER_RELEASE_OF_CODE).cycle() {
        let margin_bytes =
            if turn == 0 { RELEASE_CODE_WITHIN_BYTES } else { RELEASE_CODE_ALWAYS_WITHIN_BYTES };
        let is_short = |(bytes, _)| bytes + margin_bytes > memory_bytes;
        if resident_bytes(std::process::id()).is_ok_and(is_short) {
            release_code();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        rotamax_base::trim_heap();
        if turn == 0 {
            tokio::task::spawn_blocking(rotamax_base::release_unused_pages);
        }
    }
}

/// Unmaps the pages of code and constants. Those that are used again come back from the page cache,
/// but most have been used only to start the node or for an earlier job.
fn release_code() {
    for pages in code_ranges() {
        // SAFETY: these pages have only the file's bytes, so they read the same afterwards.
        unsafe { libc::madvise(pages.start as *mut c_void, pages.len(), libc::MADV_DONTNEED) };
    }
}

/// Cuts the code and constants of a process with little `memory_bytes` into small mappings, so that
/// hardly more of them is resident than it uses.
///
/// When a page is first used, the kernel also maps its neighbours: 64 KiB of them, or more if the
/// page cache has the file in larger pieces. But it stops at the ends of the mapping. Giving every
/// other piece a different advice makes each a mapping of its own.
pub fn split_code(memory_bytes: u64) {
    if memory_bytes >= SPLIT_CODE_BELOW_BYTES {
        return;
    }
    let piece_bytes = CODE_PIECE_BYTES.max(page_bytes());
    for pages in code_ranges() {
        for start in pages.clone().step_by(2 * piece_bytes) {
            let bytes = piece_bytes.min(pages.end - start);
            // SAFETY: this advice changes only how far the kernel reads ahead.
            unsafe { libc::madvise(start as *mut c_void, bytes, libc::MADV_RANDOM) };
        }
    }
    release_code();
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

/// Returns a process's resident memory in bytes, including mapped files: first the present amount,
/// and then the peak.
pub fn resident_bytes(pid: u32) -> io::Result<(u64, u64)> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let field = |name: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    field("VmRSS:").zip(field("VmHWM:")).ok_or_else(|| io::Error::other("the process has ended"))
}

/// Returns the lowest limit on memory of this process's cgroup and of those above it, if there is any.
pub fn cgroup_memory_bytes() -> Option<u64> {
    memory_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// `cgroups` has a line `ID:CONTROLLERS:PATH` for each hierarchy. That of version 2 names no controller.
fn memory_limit(cgroups: &str, mount: &Path) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            "memory" => (mount.join(controllers), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read =
            |it: &Path| fs::read_to_string(root.join(it).join(file)).ok()?.trim().parse().ok();
        Path::new(path).ancestors().filter_map(read).min()
    };
    cgroups.lines().filter_map(limit_of).min()
}

/// Returns this machine's host name.
pub fn host_name() -> Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, os::unix::fs::FileExt};

    use super::*;

    /// How many bytes of `memory` are on pages that are mapped.
    fn mapped_bytes(memory: &[u8]) -> usize {
        let table = fs::File::open("/proc/self/pagemap").unwrap();
        let is_mapped = |page: &&[u8]| {
            let (mut entry, number) = ([0; 8], page.as_ptr().addr() / page_bytes());
            table.read_exact_at(&mut entry, 8 * number as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        memory.chunks(page_bytes()).filter(is_mapped).map(<[u8]>::len).sum()
    }

    #[test]
    fn the_lowest_limit_on_the_way_to_the_cgroup_counts() {
        let mount = tempfile::tempdir().unwrap();
        let limits = [
            ("job/step/memory.max", "max\n"),
            ("job/memory.max", "4096\n"),
            ("memory/memory.limit_in_bytes", "8192\n"),
        ];
        for (file, limit) in limits.map(|(name, limit)| (mount.path().join(name), limit)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        let limit = |cgroups| memory_limit(cgroups, mount.path());
        assert_eq!(limit("0::/job/step\n"), Some(4096));
        assert_eq!(limit("5:cpu:/job\n4:memory:/pod/of/the/host\n0::/\n"), Some(8192));
        assert_eq!(limit("0::/other\n"), None);
    }

    #[test]
    fn a_small_node_maps_little_more_of_the_program_than_it_uses() {
        static CONSTANTS: [u8; 1 << 20] = [1; 1 << 20];
        // The ends are left out, because other tests may use the constants beside them.
        let middle = &black_box(&CONSTANTS)[256 << 10..768 << 10];
        // The kernel maps only those neighbours that are in the page cache.
        assert!(middle.iter().all(|&byte| byte == 1));
        split_code(32 << 20);
        assert_eq!(black_box(middle)[middle.len() / 2], 1);
        let bytes = mapped_bytes(middle);
        assert!(bytes <= page_bytes().max(16 << 10), "reading one byte has mapped {bytes}");
    }
}
