//! Tells Linux how to schedule the server's threads. If it refuses, only latency suffers.

/// How much the batches' threads raise their nice value.
const BATCH_NICENESS: i32 = 10;
/// Shorter than the kernel's default time slice, which is 0.7 ms or more.
const SHORT_SLICE_NANOSECONDS: u64 = 500_000;

/// Gives this thread a small share of a core that other threads want too.
pub(crate) fn run_in_background() {
    change_attributes(|attributes| attributes.sched_nice += BATCH_NICENESS);
}

/// Lets this thread take a busy core as soon as it wakes.
///
/// A higher priority is not enough for that: the running thread may first finish its time slice of
/// several milliseconds. Since Linux 6.12, a thread with a shorter slice need not wait for it.
pub(crate) fn wake_promptly() {
    change_attributes(|attributes| attributes.sched_runtime = SHORT_SLICE_NANOSECONDS);
}

fn change_attributes(change: impl FnOnce(&mut libc::sched_attr)) {
    const THIS_THREAD: libc::pid_t = 0;
    const NO_FLAGS: libc::c_uint = 0;
    let size = size_of::<libc::sched_attr>() as libc::c_uint;
    // SAFETY: zeros are a valid `sched_attr`. The kernel writes at most `size` bytes to it, records
    // that size in it, and keeps no pointer to it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, THIS_THREAD, &raw mut attributes, size, NO_FLAGS)
            == 0
        {
            change(&mut attributes);
            libc::syscall(libc::SYS_sched_setattr, THIS_THREAD, &raw const attributes, NO_FLAGS);
        }
    }
}
