//! mimalloc, behind a few blocks of each size that this thread has just freed.
//!
//! mimalloc is quick, and good at freeing on one thread what another allocated, which a node does all day.
//! But it goes once through all of a page's holes before it uses a block again. In a heap of gigabytes those
//! holes are cold, so a message that lives for a microsecond would wait for main memory as it is made. The
//! block that was freed last is still in the cache, and is handed out first.

#![allow(unsafe_code, reason = "an allocator")]

mod fresh;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use mimalloc::MiMalloc;

use crate::fresh::note;
pub use crate::fresh::{give_back_in_small_pieces, start_memory_thread};

/// Every kept block is aligned to this, and a multiple of it.
const GRAIN: usize = 16;
const LARGEST_BYTES: usize = 64 << 10;
const CLASSES: usize = class_of(LARGEST_BYTES) + 1;
/// A thread keeps no more blocks of one size than this...
const DEPTH: usize = 256;
/// ...nor, unless that is less than two, more than make this. Under 2 MiB in all, and mostly far less.
const KEPT_BYTES: usize = 32 << 10;

/// Name this as a program's `#[global_allocator]`.
pub struct Allocator;

/// Freed blocks of one size, the newest first.
///
/// Invariant: each is a block of the class, which nobody else has, and begins with the address of the next or with null.
struct Shelf {
    newest: Cell<*mut u8>,
    /// How many more it takes. It is zero until the thread has a [`Sweeper`], and once that has run.
    room: Cell<usize>,
}

/// Empties the shelves of a thread that ends.
struct Sweeper;

thread_local! {
    // It has nothing to drop, so no use of it needs to ask whether the thread is ending.
    static SHELVES: [Shelf; CLASSES] = const { [const { Shelf::new() }; CLASSES] };
    static SWEEPER: Sweeper = const { Sweeper };
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
}

/// Sizes are rounded up to the grain, and from 128 bytes on to four steps a doubling, as mimalloc's are.
#[inline(always)]
const fn class_of(size: usize) -> usize {
    let grains = (size - 1) / GRAIN;
    let shift = (grains | 4).ilog2() as usize - 2;
    4 * shift + (grains >> shift)
}

#[inline(always)]
const fn layout_of(class: usize) -> Layout {
    let grains = if class < 4 { class + 1 } else { (class % 4 + 5) << (class / 4 - 1) };
    // SAFETY: the grain is a power of two, and no class is large.
    unsafe { Layout::from_size_align_unchecked(grains * GRAIN, GRAIN) }
}

#[inline(always)]
fn class_for(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST_BYTES && layout.align() <= GRAIN).then(|| class_of(layout.size()))
}

impl Shelf {
    const fn new() -> Self {
        Self { newest: Cell::new(null_mut()), room: Cell::new(0) }
    }

    #[inline(always)]
    fn take(&self) -> Option<*mut u8> {
        let block = Some(self.newest.get()).filter(|block| !block.is_null())?;
        // SAFETY: by the invariant.
        let next = unsafe { block.cast::<*mut u8>().read() };
        self.newest.set(next);
        // A block deep in the list has gone cold, and to take it would be to wait for its link.
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 has the instruction.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(if next.is_null() { block } else { next }.cast());
        }
        self.room.set(self.room.get().wrapping_add(1));
        Some(block)
    }

    /// Says whether there was room.
    ///
    /// # Safety
    ///
    /// The block is of this shelf's class, and its owner is done with it.
    #[inline(always)]
    unsafe fn keep(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else { return false };
        self.room.set(room);
        // SAFETY: a block is aligned, and at least a grain long.
        unsafe { block.cast::<*mut u8>().write(self.newest.replace(block)) };
        true
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        SHELVES.with(|shelves| {
            for (class, shelf) in shelves.iter().enumerate() {
                while let Some(block) = shelf.take() {
                    // SAFETY: by the invariant on `Shelf`.
                    unsafe { MiMalloc.dealloc(block, layout_of(class)) }
                }
                shelf.room.set(0);
            }
        });
    }
}

/// What mimalloc is asked for.
#[inline(always)]
fn rounded(layout: Layout) -> Layout {
    class_for(layout).map_or(layout, layout_of)
}

/// # Safety
///
/// The layout is not empty.
#[inline(never)]
unsafe fn allocate_anew(layout: Layout) -> *mut u8 {
    // SAFETY: nor is it once rounded up.
    note(unsafe { MiMalloc.alloc(rounded(layout)) })
}

/// Frees a block that no shelf has room for. It takes the place of the newest, since it is warmer. A thread's first opens its shelves.
///
/// # Safety
///
/// As for [`GlobalAlloc::dealloc`].
#[inline(never)]
unsafe fn give_back(block: *mut u8, layout: Layout) {
    if !HAS_BEGUN.replace(true) && SWEEPER.try_with(|_| {}).is_ok() {
        for class in 0..CLASSES {
            let room = (KEPT_BYTES / layout_of(class).size()).clamp(2, DEPTH);
            SHELVES.with(|shelves| shelves[class].room.set(room));
        }
    }
    let exchange = |shelf: &Shelf| {
        // SAFETY: by this function's contract. To take one block has made room for another.
        shelf.take().inspect(|_| _ = unsafe { shelf.keep(block) })
    };
    let spare = class_for(layout).and_then(|class| SHELVES.with(|it| exchange(&it[class])));
    // SAFETY: mimalloc gave it out for this layout.
    unsafe { MiMalloc.dealloc(spare.unwrap_or(block), rounded(layout)) }
}

// SAFETY: a layout with a class always gets a block of that class's whole layout, which is at least as large
// and as aligned. Such a block has one owner: the program, or one thread's shelf. All else is mimalloc's.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = class_for(layout).and_then(|class| SHELVES.with(|it| it[class].take()));
        // SAFETY: by this trait's contract.
        kept.unwrap_or_else(|| unsafe { allocate_anew(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        note(unsafe { MiMalloc.alloc_zeroed(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: by this trait's contract.
        unsafe {
            if !class_for(layout).is_some_and(|class| SHELVES.with(|it| it[class].keep(block))) {
                give_back(block, layout);
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: by this trait's contract; and a new block never overlaps a live one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (class_for(layout), class_for(wanted)) {
                (None, None) => note(MiMalloc.realloc(block, layout, size)),
                (before, after) if before == after => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn every_size_has_the_smallest_class_that_holds_it() {
        for size in 1..=LARGEST_BYTES {
            let class = class_of(size);
            assert!(size <= layout_of(class).size());
            assert!(class == 0 || size > layout_of(class - 1).size());
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        let blocks: Vec<_> = (0..3 * DEPTH).map(|_| Box::new([1_u8; 100])).collect();
        let last = blocks[blocks.len() - 1].as_ptr();
        drop(blocks);
        let next = Box::new([2_u8; 110]);
        assert_eq!(next.as_ptr(), last);
    }

    #[test]
    fn blocks_keep_their_contents_as_they_are_resized_and_passed_between_threads() {
        let (to_check, made) = channel::<(Vec<u8>, u8)>();
        for seed in 0..8 {
            let (to_check, mut rng) = (to_check.clone(), fastrand::Rng::with_seed(seed));
            std::thread::spawn(move || {
                let mut live: Vec<_> = (0..200).map(|_| (Vec::new(), rng.u8(1..))).collect();
                for _ in 0..5000 {
                    let (block, mark) = &mut live[rng.usize(..200)];
                    assert!(block.iter().all(|byte| byte == mark));
                    let size = rng.usize(..4 * LARGEST_BYTES) >> rng.u8(..18);
                    if rng.bool() {
                        to_check.send((std::mem::replace(block, vec![0; size]), *mark)).unwrap();
                        assert!(block.iter().all(|&byte| byte == 0));
                        block.fill(*mark);
                    }
                    block.resize(size, *mark);
                    block.shrink_to_fit();
                }
                to_check.send((Vec::new(), 0)).unwrap();
            });
        }
        drop(to_check);
        let sound = |(block, mark): &(Vec<u8>, u8)| assert!(block.iter().all(|byte| byte == mark));
        assert_eq!(made.iter().inspect(sound).filter(|(_, mark)| *mark == 0).count(), 8);
    }
}
