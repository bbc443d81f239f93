//! Sets up this process to fit a hard memory budget, and reads how much memory a process uses.

use std::{fs, io, time::Duration};

use rotamax_base::Result;
use rotamax_planner::{allocator_slack_bytes, process_bytes};
use rotamax_runtime::STACK_BYTES;
use tokio::runtime::{Builder, Runtime};

/// The blocking threads that are allowed besides those for arithmetic. They are enough that a few
/// slow fsyncs do not hold up a read.
const DISK_THREADS: usize = 6;
/// One network thread can encrypt and copy the class blocks for about this many threads of
/// arithmetic.
const THREADS_PER_NETWORK_THREAD: usize = 6;

/// Installs the crash handlers, limits the allocator, and returns a tokio runtime that suits
/// `threads` threads of arithmetic. Call it before any thread is started.
pub fn prepare(threads: usize, memory_bytes: u64) -> Result<Runtime> {
    crate::crash::install()?;
    rotamax_base::limit_allocator_slack(allocator_slack_bytes(memory_bytes));
    let stack_bytes = ((threads + DISK_THREADS) * STACK_BYTES) as u64;
    rotamax_base::job_memory::keep_accounts(process_bytes(memory_bytes) + stack_bytes);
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
pub(crate) async fn trim_heap() {
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        // SAFETY: `malloc_trim` takes no pointer, and locks the heap itself.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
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
