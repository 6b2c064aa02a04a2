//! The guest's allocator, made for memory that is thrown away after a crank or kept as a diff.
//!
//! A handler that never waits begins in the [nursery](crate::nursery). The heap behind that
//! starts from all zeroes, with nothing to set up, and mostly bumps a pointer. Freed blocks go on one
//! list for each size, and are never split or merged: a heap lasts only as long as one handler.
//!
//! A waiting task is stored as the words that differ from the pristine image, where the heap is
//! zero. So a block is zeroed as it is freed, and a task is no larger than what is live in it.

#![allow(unsafe_code, reason = "an allocator")]

use std::alloc::Layout;
use std::ptr::{self, null_mut};

/// Every block is aligned to this, and a multiple of it.
const GRAIN: usize = 16;
/// Up to here a block is rounded to the grain; beyond, to a power of two.
const SMALL_BYTES: usize = 256;
const CLASSES: usize = SMALL_BYTES / GRAIN + (usize::BITS - SMALL_BYTES.ilog2()) as usize;

/// The bytes from `top` to `end` have never been handed out, or were given back.
///
/// Invariant: outside the live blocks every byte is zero, but for the first word of each listed
/// block, which points to the next one on its list.
struct Heap {
    top: *mut u8,
    end: *mut u8,
    free: [*mut u8; CLASSES],
}

/// The list for blocks of `size` bytes, and the size that its blocks have.
#[inline(always)]
fn class_of(size: usize) -> (usize, usize) {
    if size <= SMALL_BYTES {
        // No size is zero. The remainder shows the compiler that the list exists.
        let class = size.wrapping_sub(1) % SMALL_BYTES / GRAIN;
        (class, (class + 1) * GRAIN)
    } else {
        // A layout's size is at most `isize::MAX`, so this cannot overflow.
        let block = size.next_power_of_two();
        (SMALL_BYTES / GRAIN + (block.ilog2() - SMALL_BYTES.ilog2() - 1) as usize, block)
    }
}

impl Heap {
    const fn new(top: *mut u8, end: *mut u8) -> Self {
        Self { top, end, free: [null_mut(); CLASSES] }
    }

    #[inline(always)]
    fn room(&self) -> usize {
        self.end.addr().wrapping_sub(self.top.addr())
    }

    /// Returns a zeroed block, or null if the heap needs more capacity.
    #[inline(always)]
    fn allocate(&mut self, layout: Layout) -> *mut u8 {
        let (class, bytes) = class_of(layout.size());
        let listed = self.free[class];
        // Nearly always a constant zero, and then the compiler drops all that depends on it.
        let misfit = (layout.align() - 1) & !(GRAIN - 1);
        if !listed.is_null() && listed.addr() & misfit == 0 {
            // SAFETY: a listed block is ours, aligned, and starts with a pointer.
            self.free[class] = unsafe { listed.cast::<*mut u8>().replace(null_mut()) };
            return listed;
        }
        let padding = self.top.addr().wrapping_neg() & misfit;
        if padding.saturating_add(bytes) > self.room() {
            return null_mut();
        }
        let block = self.top.wrapping_add(padding);
        self.top = block.wrapping_add(bytes);
        block
    }

    /// Says whether a block could be made larger where it is.
    #[inline(always)]
    fn grow(&mut self, block: *mut u8, size: usize, new_size: usize) -> bool {
        let (bytes, new_bytes) = (class_of(size).1, class_of(new_size).1);
        let is_last = block.wrapping_add(bytes) == self.top;
        if is_last && new_bytes.wrapping_sub(bytes) <= self.room() {
            self.top = block.wrapping_add(new_bytes);
            return true;
        }
        bytes == new_bytes
    }

    /// # Safety
    ///
    /// `block` came from [`allocate`](Self::allocate) for this size, and is not used again.
    unsafe fn release(&mut self, block: *mut u8, size: usize) {
        let (class, bytes) = class_of(size);
        // SAFETY: the block is ours again, and is aligned to whole grains.
        unsafe {
            match bytes / GRAIN {
                1 => block.cast::<u128>().write(0),
                2 => block.cast::<[u128; 2]>().write([0; 2]),
                // This one is a call out of the guest's code.
                _ => ptr::write_bytes(block, 0, size),
            }
        }
        if block.wrapping_add(bytes) == self.top {
            self.top = block;
        } else {
            // SAFETY: a block is aligned, and at least a grain long.
            unsafe { block.cast::<*mut u8>().write(self.free[class]) };
            self.free[class] = block;
        }
    }
}

/// The nursery and the heap as the guest's global allocator: from the end of its data to the end of its memory.
#[cfg(target_arch = "wasm32")]
pub mod guest {
    use std::alloc::{GlobalAlloc, Layout};
    use std::arch::wasm32;
    use std::cell::UnsafeCell;
    use std::ptr::{self, NonNull};

    use super::{Heap, class_of};
    use crate::nursery::{NURSERY_BYTES, Nursery};

    const PAGE_BYTES: usize = 65536;

    unsafe extern "C" {
        /// Defined by the linker, which aligns it to the grain.
        static mut __heap_base: u8;
        /// The end of the memory that the guest starts with.
        static mut __heap_end: u8;
    }

    struct Allocator {
        nursery: UnsafeCell<Nursery>,
        heap: UnsafeCell<Heap>,
    }

    // SAFETY: the sandbox allows no threads.
    unsafe impl Sync for Allocator {}

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator {
        nursery: UnsafeCell::new(Nursery::new(&raw mut __heap_base)),
        heap: UnsafeCell::new(Heap::new(nursery_end(), &raw mut __heap_end)),
    };

    #[inline(always)]
    const fn nursery_end() -> *mut u8 {
        (&raw mut __heap_base).wrapping_add(NURSERY_BYTES)
    }

    #[inline(always)]
    pub fn open_nursery() {
        // SAFETY: there is one thread, and it is not inside the allocator.
        unsafe { (*ALLOCATOR.nursery.get()).open(nursery_end().addr()) }
    }

    #[cold]
    #[inline(never)]
    fn allocate_in_heap(layout: Layout) -> NonNull<u8> {
        // SAFETY: there is one thread, and the heap never calls back into the allocator.
        let heap = unsafe { &mut *ALLOCATOR.heap.get() };
        NonNull::new(heap.allocate(layout)).unwrap_or_else(|| extend_and_allocate(heap, layout))
    }

    /// # Safety
    ///
    /// That of [`Heap::release`].
    #[cold]
    #[inline(never)]
    unsafe fn release_in_heap(block: *mut u8, size: usize) {
        // SAFETY: as above, and the contract is the same.
        unsafe { (*ALLOCATOR.heap.get()).release(block, size) }
    }

    /// Grows the memory. The sandbox ends a run that asks for too much, so no allocation fails.
    #[cold]
    #[inline(never)]
    fn extend_and_allocate(heap: &mut Heap, layout: Layout) -> NonNull<u8> {
        let wanted = class_of(layout.size()).1.saturating_add(layout.align());
        let pages = wanted.saturating_sub(heap.room()).div_ceil(PAGE_BYTES);
        wasm32::memory_grow::<0>(pages);
        heap.end = heap.end.with_addr(wasm32::memory_size::<0>() * PAGE_BYTES);
        NonNull::new(heap.allocate(layout)).unwrap_or_else(|| wasm32::unreachable())
    }

    // SAFETY: both hand out disjoint, aligned blocks, and each method is their only user.
    unsafe impl GlobalAlloc for Allocator {
        #[inline(always)]
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: there is one thread, and the nursery calls nothing.
            match unsafe { (*self.nursery.get()).allocate(layout) } {
                // SAFETY: it lies behind the guest's data. Callers can then leave out their test.
                Some(block) => unsafe { NonNull::new_unchecked(block) },
                None => allocate_in_heap(layout),
            }
            .as_ptr()
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the contract is the same, and every block comes zeroed.
            unsafe { self.alloc(layout) }
        }

        #[inline(always)]
        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            if block >= nursery_end() {
                // SAFETY: by this trait's contract.
                unsafe { release_in_heap(block, layout.size()) }
            }
        }

        unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
            // SAFETY: as in `alloc`.
            let (nursery, heap) = unsafe { (&mut *self.nursery.get(), &mut *self.heap.get()) };
            let stays = match block < nursery_end() {
                true => nursery.resize(block, layout.size(), size),
                // A block that shrank in place would keep a tail that is never zeroed.
                false => size >= layout.size() && heap.grow(block, layout.size(), size),
            };
            if stays {
                return block;
            }
            // SAFETY: by this trait's contract; and a new block never overlaps a live one.
            unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                self.dealloc(block, layout);
                moved
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    #[test]
    fn a_class_has_one_size_and_that_is_large_enough() {
        let mut sizes = [None; CLASSES];
        for size in (1..5000).chain([1 << 20, isize::MAX as usize]) {
            let (class, bytes) = class_of(size);
            assert!(size <= bytes && bytes.is_multiple_of(GRAIN));
            assert_eq!(*sizes[class].get_or_insert(bytes), bytes);
        }
    }

    #[test]
    fn blocks_keep_their_contents_and_freed_ones_leave_only_links() {
        for seed in 0..50 {
            let mut rng = Rng::with_seed(seed);
            let mut memory = vec![0_u128; 4096];
            let capacity = size_of_val(&memory[..]);
            let base: *mut u8 = memory.as_mut_ptr().cast();
            let mut heap = Heap::new(base, base.wrapping_add(capacity));
            let mut live: Vec<(&mut [u8], u8)> = Vec::new();

            for step in 0..3000 {
                if step < 2000 && rng.u8(..5) < 3 {
                    let size = 1 + (rng.usize(..4096) >> rng.u8(..8));
                    let layout = Layout::from_size_align(size, 1 << rng.u8(..8)).unwrap();
                    let block = heap.allocate(layout);
                    if !block.is_null() {
                        let larger = size + rng.usize(..size);
                        let size = if heap.grow(block, size, larger) { larger } else { size };
                        assert!(block.addr().is_multiple_of(layout.align()));
                        assert!(block.addr() + size <= base.addr() + capacity);
                        // SAFETY: the block is within `memory`, and is the test's alone.
                        let block = unsafe { std::slice::from_raw_parts_mut(block, size) };
                        assert!(block.iter().all(|&byte| byte == 0), "seed {seed}");
                        let mark = rng.u8(1..);
                        block.fill(mark);
                        live.push((block, mark));
                    }
                } else if !live.is_empty() {
                    let (block, mark) = live.remove(rng.usize(..live.len()).max(live.len() / 2));
                    assert!(block.iter().all(|&byte| byte == mark), "seed {seed}");
                    // SAFETY: it came from this heap, with this size.
                    unsafe { heap.release(block.as_mut_ptr(), block.len()) };
                }
            }

            assert!(live.is_empty());
            let listed = base.addr() as u128..heap.top.addr() as u128;
            assert!(
                memory.iter().all(|grain| *grain == 0 || listed.contains(grain)),
                "seed {seed}"
            );
        }
    }
}
