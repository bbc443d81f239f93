//! These checks measure their whole process, so they run in turn, in a program of their own.

use std::sync::atomic::{AtomicBool, Ordering};

use rotamax_base::{
    Buffer, JobScope, MappingAllocator, job_memory, keep_freed_mappings, lend_unreserved_memory,
    release_unused_pages,
};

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
    unreserved_memory_is_kept_only_until_it_is_reserved_or_goes_unused();
    kept_mappings_are_given_up_before_an_allocation_fails();
    large_allocations_get_the_memory_that_small_ones_have_left();
    a_forked_child_can_allocate_whatever_the_other_threads_were_doing();
    a_refusal_is_blamed_on_the_job_that_took_the_memory_in_small_pieces_or_on_none();
}

fn large_allocations_are_reused_and_take_little_more_than_their_length() {
    let (before, len) = (data_bytes(), (3 << 20) + 1);
    let mut buffers = Vec::from_iter((0..20).map(|_| Buffer::zeroed(len)));
    buffers.iter_mut().for_each(|buffer| buffer.fill(1));
    let each = (data_bytes() - before) / buffers.len();
    assert!((len..len + (128 << 10)).contains(&each), "{each} bytes");

    // Of 60 MiB that are freed, no more than the limit stays.
    keep_freed_mappings(16 << 20);
    drop(buffers);
    assert!((len..17 << 20).contains(&(data_bytes() - before)));

    // What is reused is zeroed, and leaves the pages that it does not need to others.
    let kept = data_bytes();
    let reused = Vec::from_iter((0..20).map(|_| Buffer::zeroed(512 << 10)));
    assert!(reused.iter().all(|buffer| buffer.iter().all(|&byte| byte == 0)));
    assert!(data_bytes() <= kept + (256 << 10));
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

fn unreserved_memory_is_kept_only_until_it_is_reserved_or_goes_unused() {
    let before = data_bytes();
    let kept_mib = || data_bytes().saturating_sub(before) >> 20;
    keep_freed_mappings(1 << 20);
    lend_unreserved_memory(400 << 20);
    drop(Vec::from_iter((0..200).map(|_| Buffer::zeroed(1 << 20))));
    // The pages of many small buffers make a large one.
    let large = Buffer::with_any_contents(30 << 20);
    assert!((200..=203).contains(&kept_mib()), "{} MiB", kept_mib());
    drop(large);
    lend_unreserved_memory(100 << 20);
    assert!((100..=102).contains(&kept_mib()), "{} MiB", kept_mib());
    release_unused_pages();
    drop(Vec::from_iter((0..20).map(|_| Buffer::zeroed(1 << 20))));
    release_unused_pages();
    assert!((20..=21).contains(&kept_mib()), "{} MiB", kept_mib());
    release_unused_pages();
    assert!(kept_mib() <= 2);
    lend_unreserved_memory(0);
    keep_freed_mappings(0);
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

/// A node does this when it stops leading, and then runs tasks.
fn large_allocations_get_the_memory_that_small_ones_have_left() {
    let under_a_limit = || {
        let bytes = (data_bytes() + (48 << 20)) as u64;
        // SAFETY: the pointer is to a whole `rlimit`.
        unsafe {
            libc::setrlimit(libc::RLIMIT_DATA, &libc::rlimit { rlim_cur: bytes, rlim_max: bytes })
        };
        let mut small = Vec::from_iter((0..40_000).map(|number| vec![number; 250]));
        small.retain(|it: &Vec<u32>| it[0] % 4000 == 3999);
        let mut large = [const { Vec::<u8>::new() }; 32];
        for length in [400 << 10, 1 << 20] {
            for (number, it) in (0..).zip(&mut large) {
                if it.try_reserve_exact(length - it.len()).is_err() {
                    return false;
                }
                it.resize(length, number);
            }
        }
        std::hint::black_box(small);
        (0..).zip(&large).all(|(number, it)| it.iter().all(|&byte| byte == number))
            && Buffer::zeroed(1 << 20).iter().all(|&byte| byte == 0)
    };
    assert!(succeeds_in_a_child(under_a_limit));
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

fn a_refusal_is_blamed_on_the_job_that_took_the_memory_in_small_pieces_or_on_none() {
    /// Takes this much memory in pieces of 100 bytes, or as much as there is.
    fn take(bytes: usize) {
        for _ in 0..bytes / 100 {
            let mut piece = Vec::<u8>::new();
            if piece.try_reserve_exact(50).and_then(|()| piece.try_reserve_exact(100)).is_err() {
                return;
            }
            std::mem::forget(std::hint::black_box(piece));
        }
    }
    // Who has taken nearly all the memory, who is then refused, and who is to blame. Jobs 1 and 2
    // have permits of 8 MiB. Job 3 has ended, and the leader is looking at its 12 MiB of metadata.
    for (taker, asker, culprit) in
        [(Some(1), 1, Some(1)), (Some(1), 2, Some(1)), (None, 2, None), (None, 3, None)]
    {
        let blames_the_culprit = || {
            job_memory::keep_accounts();
            job_memory::set_metadata_bytes(8 << 20);
            [1, 2].into_iter().for_each(|job| job_memory::resize_permit(job, 0, 8 << 20));
            let for_job_3 =
                |work: &dyn Fn()| job_memory::as_metadata(|| JobScope::enter(Some(3), work));
            for_job_3(&|| take(6 << 20));
            for_job_3(&|| std::mem::forget(std::hint::black_box(vec![0_u8; 6 << 20])));
            // What has been freed does not count, whoever has freed it.
            drop(JobScope::enter(Some(2), || vec![vec![0_u8; 1000]; 20_000]));
            JobScope::enter(taker, || take(60 << 20));
            let bytes = data_bytes() as u64;
            // SAFETY: the pointer is to a whole `rlimit`.
            unsafe {
                libc::setrlimit(
                    libc::RLIMIT_DATA,
                    &libc::rlimit { rlim_cur: bytes, rlim_max: bytes },
                )
            };
            match asker {
                3 => for_job_3(&|| take(usize::MAX)),
                _ => JobScope::enter(Some(asker), || take(usize::MAX)),
            }
            job_memory::last_refusal() == Some(job_memory::Refusal { culprit })
        };
        assert!(succeeds_in_a_child(blames_the_culprit), "{taker:?} took it, and {asker} asked");
    }
}
