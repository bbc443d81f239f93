//! Sets up this process to fit a hard memory budget, and reads how much memory a process uses.

use std::{fs, io, path::Path, time::Duration};

use rotamax_base::Result;
use rotamax_planner::{PLANNED_STACK_BYTES, Threads, allocator_slack_bytes};
use rotamax_runtime::STACK_BYTES;
use tokio::runtime::{Builder, Runtime};

const _: () = assert!(STACK_BYTES as u64 <= PLANNED_STACK_BYTES);

/// See [`trim_heap`]. It makes ten seconds.
const TRIMS_PER_RELEASE_OF_PAGES: u32 = 20;

/// Installs the crash handlers, limits the allocator, and returns a tokio runtime that suits
/// `threads` threads of arithmetic, or as many as fit. Call it before any thread is started. An earlier thread gets
/// a heap of its own, which later threads then share, and which never shrinks as `RLIMIT_DATA` counts.
pub fn prepare(threads: u32, memory_bytes: u64) -> Result<Runtime> {
    debug_assert_eq!(fs::read_dir("/proc/self/task").map_or(1, Iterator::count), 1, "threads");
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
/// allocations leaves would otherwise stay resident, and count against the budget. Every ten
/// seconds it gives back the freed pages that it has not needed in that time.
pub(crate) async fn trim_heap() {
    for turn in (0..TRIMS_PER_RELEASE_OF_PAGES).cycle() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        rotamax_base::trim_heap();
        if turn == 0 {
            tokio::task::spawn_blocking(rotamax_base::release_unused_pages);
        }
    }
}

/// Returns a process's resident memory in bytes, including mapped files: first the present amount,
/// and then the peak.
pub fn resident_bytes(pid: u32) -> io::Result<(u64, u64)> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let field = |name| bytes_in(&status, name);
    field("VmRSS:").zip(field("VmHWM:")).ok_or_else(|| io::Error::other("the process has ended"))
}

/// Returns a process's resident memory without its mapped files, unless it has ended.
pub(crate) fn private_bytes(pid: u32) -> Option<u64> {
    bytes_in(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "RssAnon:")
}

fn bytes_in(status: &str, name: &str) -> Option<u64> {
    let line = status.lines().find_map(|line| line.strip_prefix(name))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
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
    use super::*;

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
}
