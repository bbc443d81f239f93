//! What a process under a memory cap needs from its allocator.

/// By default glibc reserves 64 MiB of addresses for each thread, and after freeing one big
/// allocation it keeps the next ones in a heap that it seldom gives back.
pub fn tame_allocator() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 256 << 10),
        (libc::M_TRIM_THRESHOLD, 1 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointer, and locks the heap itself.
        unsafe { libc::mallopt(setting, value) };
    }
}
