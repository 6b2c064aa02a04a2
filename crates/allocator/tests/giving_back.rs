//! This measures its whole process, so it has one to itself.

#![cfg(target_os = "linux")]

#[global_allocator]
static ALLOCATOR: crank_allocator::Allocator = crank_allocator::Allocator;

fn resident_pages() -> u64 {
    let figures = std::fs::read_to_string("/proc/self/statm").unwrap();
    figures.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn a_few_live_blocks_do_not_keep_what_a_burst_has_freed() {
    let mut blocks = Vec::from_iter((0..200_000).map(|_| vec![1_u8; 1000]));
    let peak = resident_pages();
    crank_allocator::give_back_in_small_pieces();
    blocks = blocks.into_iter().step_by(1000).collect();
    mimalloc::collect(true);
    assert!(resident_pages() < peak / 2, "{} pages of {peak}", resident_pages());
    std::hint::black_box(blocks);
}
