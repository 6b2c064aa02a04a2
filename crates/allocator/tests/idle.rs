//! This measures its whole process, so it is the only test in it.

#![cfg(target_os = "linux")]

use std::thread;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: crank_allocator::Allocator = crank_allocator::Allocator;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10
}

#[test]
fn a_process_that_falls_idle_gives_back_what_it_has_freed() {
    crank_allocator::start_memory_thread().unwrap();
    let work = thread::spawn(|| {
        let blocks = vec![vec![1_u8; 32 << 10]; 6 << 10];
        std::hint::black_box(&blocks);
        resident_mib()
    });
    let most = work.join().unwrap();
    let has_shrunk = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(100));
        resident_mib() < most / 2
    });
    assert!(has_shrunk, "it still has {} of {most} MiB", resident_mib());
}
