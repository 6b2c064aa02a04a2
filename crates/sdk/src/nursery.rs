//! The first memory that a handler gets, if it will never wait.
//!
//! The host resets all memory when such a handler ends, and most need only a few hundred bytes. So here a block costs an addition,
//! and to free it costs nothing. A handler that needs more goes on in [the heap](crate::allocator), which uses blocks again.

use std::alloc::Layout;

/// How much a handler can take before it has to use the heap.
pub const NURSERY_BYTES: usize = 16 << 10;

/// Hands out the bytes from `top` to `end`, each only once. They are all zero.
pub struct Nursery {
    top: *mut u8,
    /// Zero while it is closed.
    end: usize,
}

impl Nursery {
    /// One that begins there, and is closed.
    pub const fn new(start: *mut u8) -> Self {
        Self { top: start, end: 0 }
    }

    /// Lets it hand out the bytes up to this address.
    #[inline(always)]
    pub fn open(&mut self, end: usize) {
        self.end = end;
    }

    #[inline(always)]
    pub fn allocate(&mut self, layout: Layout) -> Option<*mut u8> {
        let slack = layout.align().wrapping_sub(1);
        let block = self.top.map_addr(|top| top.wrapping_add(slack) & !slack);
        self.end_at(block, layout.size()).then_some(block)
    }

    /// Says whether one of its blocks could be given a new size where it is.
    #[inline(always)]
    pub fn resize(&mut self, block: *mut u8, size: usize, new_size: usize) -> bool {
        new_size <= size || block.wrapping_add(size) == self.top && self.end_at(block, new_size)
    }

    #[inline(always)]
    fn end_at(&mut self, block: *mut u8, size: usize) -> bool {
        // A layout's size and alignment together are at most half of all addresses, so this does not wrap.
        let top = block.wrapping_add(size);
        let fits = top.addr() <= self.end;
        if fits {
            self.top = top;
        }
        fits
    }
}

#[test]
fn blocks_are_aligned_and_apart_and_end_with_the_nursery() {
    let (mut rng, mut memory) = (fastrand::Rng::with_seed(1), vec![0_u8; NURSERY_BYTES]);
    let range = memory.as_mut_ptr_range();
    let mut nursery = Nursery::new(range.start);
    assert_eq!(nursery.allocate(Layout::new::<u8>()), None);
    nursery.open(range.end.addr());
    let mut used_to = range.start.addr();
    for _ in 0..2000 {
        let layout = Layout::from_size_align(rng.usize(1..40), 1 << rng.u8(..6)).unwrap();
        let Some(block) = nursery.allocate(layout) else { continue };
        assert!(block.addr() >= used_to && block.addr().is_multiple_of(layout.align()));
        assert!(!nursery.resize(range.start.wrapping_sub(1), 1, 2));
        let wanted = rng.usize(1..60);
        let size = if nursery.resize(block, layout.size(), wanted) { wanted } else { 0 };
        used_to = block.addr() + size.max(layout.size());
    }
    assert!((range.end.addr() - 40..=range.end.addr()).contains(&used_to));
}
