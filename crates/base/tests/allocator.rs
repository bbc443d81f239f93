//! These checks measure their whole process, so they run in turn, in a program of their own.

use std::sync::atomic::{AtomicBool, Ordering};

use rotamax_base::{Buffer, MappingAllocator, keep_freed_mappings};

#[global_allocator]
static ALLOCATOR: MappingAllocator = MappingAllocator;

/// What Linux counts against `RLIMIT_DATA`.
fn data_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmData:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn the_allocator_keeps_its_promises() {
    large_allocations_are_reused_and_take_little_more_than_their_length();
    kept_mappings_are_given_up_before_an_allocation_fails();
    a_forked_child_can_allocate_whatever_the_other_threads_were_doing();
}

fn large_allocations_are_reused_and_take_little_more_than_their_length() {
    let (before, len) = (data_bytes(), (3 << 20) + 1);
    let mut buffers = Vec::from_iter((0..20).map(|_| Buffer::zeroed(len)));
    buffers.iter_mut().for_each(|buffer| buffer.fill(1));
    let each = (data_bytes() - before) / buffers.len();
    assert!((len..len + (128 << 10)).contains(&each), "{each} bytes");

    // Of 60 MiB that are freed, no more than the limit stays.
    keep_freed_mappings(16 << 20);
    let last = buffers[19].as_ptr();
    drop(buffers);
    assert!((len..17 << 20).contains(&(data_bytes() - before)));

    // What is reused is zeroed, and gives back the pages that it does not need.
    let kept = data_bytes();
    let reused = Vec::from_iter((0..5).map(|_| Buffer::zeroed(2 << 20)));
    assert!(reused.iter().any(|buffer| buffer.as_ptr() == last));
    assert!(reused.iter().all(|buffer| buffer.iter().all(|&byte| byte == 0)));
    assert!(data_bytes() < kept - (4 << 20));
    drop(reused);

    // A vector keeps its contents as it moves from the heap to a kept mapping, to new ones and back.
    let mut numbers = Vec::new();
    for number in 0..3_000_000_u32 {
        numbers.push(number);
    }
    for length in [3_000_000, 100_000, 10] {
        numbers.truncate(length);
        numbers.shrink_to_fit();
        assert!(numbers.iter().copied().eq(0..length as u32));
    }
    keep_freed_mappings(0);
    assert!(data_bytes() < before + (1 << 20));
}

/// Whether `work` returns true in a forked child, within ten seconds.
fn succeeds_in_a_child(work: impl FnOnce() -> bool) -> bool {
    let mut status = 0;
    // SAFETY: the child only allocates, and it ends without returning to the test harness.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(10);
            libc::_exit(i32::from(!work()));
        }
        libc::waitpid(child, &raw mut status, 0) == child && status == 0
    }
}

fn kept_mappings_are_given_up_before_an_allocation_fails() {
    fn reserves(vector: &mut Vec<u8>, bytes: usize) -> bool {
        std::hint::black_box(vector).try_reserve(bytes).is_ok()
    }
    // Each takes 40 MiB: in a new mapping, in one that grows, and in the heap.
    let ways: [fn() -> bool; 3] = [
        || reserves(&mut Vec::new(), 40 << 20),
        || reserves(&mut vec![0; 300 << 10], 40 << 20),
        || [const { Vec::new() }; 640].iter_mut().all(|it| reserves(it, 64 << 10)),
    ];
    for (way, allocate) in ways.into_iter().enumerate() {
        let under_a_limit = || {
            let bytes = (data_bytes() + (64 << 20)) as u64;
            // SAFETY: the pointer is to a whole `rlimit`.
            unsafe {
                libc::setrlimit(
                    libc::RLIMIT_DATA,
                    &libc::rlimit { rlim_cur: bytes, rlim_max: bytes },
                )
            };
            keep_freed_mappings(48 << 20);
            drop(Vec::from_iter((0..48).map(|_| Buffer::zeroed(1 << 20))));
            allocate()
        };
        assert!(succeeds_in_a_child(under_a_limit), "way {way}");
    }
}

/// Python programs fork while their other threads use models.
fn a_forked_child_can_allocate_whatever_the_other_threads_were_doing() {
    keep_freed_mappings(16 << 20);
    let allocate = || std::hint::black_box(Vec::<u8>::with_capacity(1 << 20)).is_empty();
    let is_over = AtomicBool::new(false);
    let all_succeeded = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                allocate();
            }
        });
        let all_succeeded = (0..100).all(|_| succeeds_in_a_child(allocate));
        is_over.store(true, Ordering::Relaxed);
        all_succeeded
    });
    assert!(all_succeeded);
}
