//! Sets up this process to fit a hard memory budget, and reads how much memory a process uses.

use std::{
    ffi::{c_int, c_void},
    fs, io, ptr, slice,
    time::Duration,
};

use libc::{PF_W, PT_LOAD};
use rotamax_base::Result;
use rotamax_planner::allocator_slack_bytes;
use rotamax_runtime::STACK_BYTES;
use tokio::runtime::{Builder, Runtime};

/// The blocking threads that are allowed besides those for arithmetic. They are enough that a few
/// slow fsyncs do not hold up a read.
const DISK_THREADS: usize = 6;
/// One network thread can encrypt and copy the class blocks for about this many threads of
/// arithmetic.
const THREADS_PER_NETWORK_THREAD: usize = 6;

/// See [`trim_heap`]. It makes ten seconds.
const TRIMS_PER_RELEASE_OF_CODE: u32 = 20;
/// The code takes about 20 MiB, so a node that has this much to spare gains nothing by releasing it.
const RELEASE_CODE_WITHIN_BYTES: u64 = 48 << 20;
/// With only this much to spare, a node releases its code at every trim.
const RELEASE_CODE_ALWAYS_WITHIN_BYTES: u64 = 6 << 20;

/// Installs the crash handlers, limits the allocator, and returns a tokio runtime that suits
/// `threads` threads of arithmetic. Call it before any thread is started.
pub fn prepare(threads: usize, memory_bytes: u64) -> Result<Runtime> {
    crate::crash::install()?;
    rotamax_base::limit_allocator_slack(allocator_slack_bytes(memory_bytes));
    rotamax_base::job_memory::keep_accounts();
    allow_many_sockets();
    let mut builder = match threads.div_ceil(THREADS_PER_NETWORK_THREAD) {
        0 | 1 => Builder::new_current_thread(),
        network_threads => {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(network_threads);
            builder
        }
    };
    builder.enable_all().max_blocking_threads(threads + DISK_THREADS);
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
/// A node that is near its `memory_bytes` also gives back the program's own pages now and then.
pub(crate) async fn trim_heap(memory_bytes: u64) {
    for turn in (0..TRIMS_PER_RELEASE_OF_CODE).cycle() {
        let margin_bytes =
            if turn == 0 { RELEASE_CODE_WITHIN_BYTES } else { RELEASE_CODE_ALWAYS_WITHIN_BYTES };
        let is_short = |(bytes, _)| bytes + margin_bytes > memory_bytes;
        if resident_bytes(std::process::id()).is_ok_and(is_short) {
            release_code();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        // SAFETY: `malloc_trim` takes no pointer, and locks the heap itself.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}

/// Unmaps the pages of code and constants. Those that are used again come back from the page cache,
/// but most have been used only to start the node or for an earlier job.
fn release_code() {
    unsafe extern "C" fn release(file: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid list of a file's segments. One that is not writable has
        // only the file's bytes, so it reads the same afterwards, and only its own pages are named.
        unsafe {
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let segments = slice::from_raw_parts((*file).dlpi_phdr, (*file).dlpi_phnum.into());
            for it in segments.iter().filter(|it| it.p_type == PT_LOAD && it.p_flags & PF_W == 0) {
                let start = ((*file).dlpi_addr + it.p_vaddr) as usize;
                let (first, end) =
                    (start.next_multiple_of(page_bytes), start + it.p_filesz as usize);
                let bytes = end.saturating_sub(first) / page_bytes * page_bytes;
                libc::madvise(first as *mut c_void, bytes, libc::MADV_DONTNEED);
            }
        }
        // The first file is the program itself, and the libraries are left alone.
        1
    }
    // SAFETY: the callback has the signature that the loader expects, and uses no data of ours.
    unsafe { libc::dl_iterate_phdr(Some(release), ptr::null_mut()) };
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

/// Returns this machine's host name.
pub fn host_name() -> Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned())
}
