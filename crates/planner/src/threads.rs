//! How many threads a node has the memory for.
//!
//! A stack counts in full against `RLIMIT_DATA`, and the C library keeps it after its thread has ended.

/// The size of a stack. `rotamax_runtime::STACK_BYTES` must not be larger.
pub const PLANNED_STACK_BYTES: u64 = 512 << 10;
/// What a thread of arithmetic takes: its own stack, those of a step that reads files or orders
/// classes, and its share of a network thread's.
const THREAD_BYTES: u64 = 5 * PLANNED_STACK_BYTES / 2;
/// Even the smallest node has the memory for this many blocking threads.
const LEAST_BLOCKING_THREADS: u64 = 7;
/// This many of those are left to the disk, so that a few slow fsyncs do not hold up a read.
const LEAST_DISK_THREADS: u64 = 3;
/// One network thread can encrypt and copy the class blocks for about this many threads of arithmetic.
const THREADS_PER_NETWORK_THREAD: u64 = 6;
/// A node up to this size keeps nothing for further stacks.
const SMALL_NODE_BYTES: u64 = 128 << 20;

/// The part of [`process_bytes`](crate::process_bytes) for stacks beyond those of the smallest node.
/// It does not depend on `--threads`, so the memory that a refusal advises is enough for any node.
pub(crate) fn further_stack_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(SMALL_NODE_BYTES) / 16).min((64 << 20) + memory_bytes / 128)
}

/// The threads that a node may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Threads {
    /// How many do arithmetic at once.
    pub arithmetic: u32,
    /// The pool that does the arithmetic and waits for the disk.
    pub blocking: usize,
    /// Those that serve the connections.
    pub network: usize,
}

impl Threads {
    /// As many of the `wanted` threads of arithmetic as this `--memory` has the stacks for.
    pub fn within(wanted: u32, memory_bytes: u64) -> Self {
        let (room_bytes, free) =
            (further_stack_bytes(memory_bytes), LEAST_BLOCKING_THREADS - LEAST_DISK_THREADS);
        let arithmetic = u64::from(wanted).min(free + room_bytes / THREAD_BYTES);
        let further = arithmetic.saturating_sub(free);
        let spare = (room_bytes - further * THREAD_BYTES) / PLANNED_STACK_BYTES;
        // For each thread, ingest may be saving two example blocks and indexing a third.
        let useful = 3 * arithmetic.saturating_sub(1);
        Self {
            arithmetic: arithmetic as u32,
            blocking: (LEAST_BLOCKING_THREADS + useful.min(further + spare)) as usize,
            network: arithmetic.div_ceil(THREADS_PER_NETWORK_THREAD) as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stacks_fit_in_what_is_kept_for_them() {
        for memory_bytes in (32..5000).step_by(7).map(|it| it << 20) {
            for wanted in 1..=256 {
                let threads = Threads::within(wanted, memory_bytes);
                let further = (threads.blocking + threads.network - 1) as u64 - 7;
                assert!(further * PLANNED_STACK_BYTES <= further_stack_bytes(memory_bytes));
                assert!(threads.blocking >= threads.arithmetic as usize + 3);
                assert!((wanted.min(4)..=wanted).contains(&threads.arithmetic));
            }
        }
    }

    #[test]
    fn an_ordinary_machine_uses_all_its_cores() {
        for cores in [8, 32, 128, 256] {
            assert_eq!(Threads::within(cores, u64::from(cores) << 28).arithmetic, cores);
        }
    }
}
