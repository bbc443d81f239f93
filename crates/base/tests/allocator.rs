//! This test measures its whole process, so it has a program to itself.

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
