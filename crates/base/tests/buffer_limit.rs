//! This test measures its whole process, so it has a program to itself.
#![cfg(target_os = "linux")]

use rotamax_base::Buffer;

/// What Linux counts against `RLIMIT_DATA`.
fn data_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmData:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn a_buffer_counts_against_the_memory_limit_for_little_more_than_its_length() {
    let (before, len) = (data_bytes(), (3 << 20) + 1);
    let mut buffers = Vec::from_iter((0..20).map(|_| Buffer::zeroed(len)));
    buffers.iter_mut().for_each(|buffer| buffer.fill(1));
    let each = (data_bytes() - before) / buffers.len();
    assert!((len..len + (128 << 10)).contains(&each), "{each} bytes");
}
