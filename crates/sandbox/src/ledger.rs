//! The second memory, where injected code keeps its accounts and the host reads them.
//!
//! The guest was validated as having one memory, so none of its own instructions can name this one.
//!
//! ```text
//! meter | depth | verdict | a load's price | spare fuel for loads | a pinned value | zero | has grown | the guest's mutable globals, a word each | a mark for each card | ... | fuel for misses | the cache's tags
//! ```
//!
//! The meter holds two counts in one word, so that one subtraction pays for a run of instructions and counts its loads.
//! The account for loads is kept as the number of loads that it can still pay for, and a remainder.
//!
//! A card is 512 bytes of guest memory. A mark says that bytes *may* have changed, from the start of
//! its card up to [`REACH_BYTES`] on. That reach lets a store mark its base address alone, with no
//! addition and no thought of straddling.

use std::ops::Range;

use crate::cards::Cards;
use crate::image::{LINE_BYTES, WORD_BYTES};
use crate::rules::{
    CACHE_LINES, MAX_DEPTH_WEIGHT, MAX_MEMORY_BYTES, MAX_MUTABLE_GLOBALS, PAGE_BYTES, load_fuel,
};
use crate::simd::Simd;

/// The name under which the rewritten module exports the ledger.
pub const EXPORT: &str = "ledger";
/// The ledger's index among the memories.
pub const MEMORY: u32 = 1;

/// An `i64` that is `loads left * ONE_LOAD + fuel left`. Each is an `i32` that is negative once it has run out.
///
/// Neither can wrap round between two checks. The most that code can spend there is 2^29 for one copy, and less than that for
/// all the instructions that the deepest stack can have.
pub const METER: usize = 0;
/// One load, on the meter.
pub const ONE_LOAD: i64 = 1 << 32;
/// The sign bits of the meter's two counts.
pub const OVERDRAWN: i64 = i64::MIN | 1 << 31;
/// The frame weight left: an `i64` that is negative once calls are too deep.
pub const DEPTH: usize = 8;
/// A [`Verdict`], or zero.
pub const VERDICT: usize = 16;
/// The [`load_fuel`] for memory as large as it is now.
pub const LOAD_PRICE: usize = 24;
/// What the account for loads has beyond the price of those on the meter.
pub const LOAD_REMAINDER: usize = 32;
/// Where a [pinned](crate::pins) value passes through. It is always written before it is read.
pub const PINNED: usize = 40;
/// Never written.
pub const ZERO: usize = 48;
/// Not zero once the guest has grown its memory in this run.
pub const HAS_GROWN: usize = 56;
/// The first of the guest's mutable globals.
pub const GLOBALS: usize = 64;
/// The first card's mark.
pub const MARKS: usize = GLOBALS + MAX_MUTABLE_GLOBALS * WORD_BYTES;

pub const CARD_BYTES: usize = 512;
/// A base address within the card, an offset of less than a card, and the widest store, up to a line.
pub const REACH_BYTES: usize = 2 * CARD_BYTES + LINE_BYTES;

/// The ledger's size. An empty copy may mark the card just past the end of memory.
pub const PAGES: u64 = (MARKS + MAX_MEMORY_BYTES / CARD_BYTES + 1).div_ceil(PAGE_BYTES) as u64;
pub const BYTES: usize = PAGES as usize * PAGE_BYTES;

/// A byte for each line of the model of the cache, which says from where in memory that is. Zero for none.
pub const TAGS: usize = BYTES - CACHE_LINES;
/// The account for misses: an `i64` that is negative once it has run out.
pub const MISSES: usize = TAGS - WORD_BYTES;
/// What that was opened with.
const MISSES_OPENED: usize = MISSES - WORD_BYTES;
const _: () = assert!(MARKS + MAX_MEMORY_BYTES / CARD_BYTES < MISSES_OPENED);

/// Marks are searched this many at a time, which is one page's worth.
const PAGE_CARDS: usize = PAGE_BYTES / CARD_BYTES;

/// Why injected code trapped, where neither counter tells.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// The guest asked for more memory than it may have.
    OverMemoryLimit = 1,
    /// The machine could not give memory that the guest may have.
    HostOutOfMemory = 2,
}

/// The host's view of the ledger's bytes.
pub struct Ledger<'a>(pub &'a mut [u8; BYTES]);

impl Ledger<'_> {
    /// Sets the accounts for a new run. While loads are free, theirs allows one for each unit, which the fuel itself cannot exceed.
    pub fn open(&mut self, fuel: i32, memory_bytes: usize) {
        self.write(DEPTH, MAX_DEPTH_WEIGHT);
        self.write(VERDICT, 0);
        self.write(HAS_GROWN, 0);
        let price = load_fuel((memory_bytes / PAGE_BYTES) as u64) as i32;
        let loads = if price > 1 { fuel / price } else { fuel };
        self.set_meter(fuel.into(), loads.into());
        self.write(LOAD_PRICE, price.into());
        self.write(LOAD_REMAINDER, (fuel - loads * price).into());
    }

    /// Sets the account for misses, and empties the model of the cache.
    pub fn open_misses(&mut self, fuel: i64) {
        if self.read(MISSES) != self.read(MISSES_OPENED) {
            self.0[TAGS..].fill(0);
        }
        self.write(MISSES, fuel);
        self.write(MISSES_OPENED, fuel);
    }

    pub fn fuel(&self) -> i64 {
        (self.read(METER) as i32).into()
    }

    /// What is left in the lowest of the three accounts.
    pub fn least_fuel(&self) -> i64 {
        let for_loads = self.loads() * self.read(LOAD_PRICE) + self.read(LOAD_REMAINDER);
        self.fuel().min(for_loads).min(self.read(MISSES))
    }

    /// Returns whether there was that much left.
    #[inline(always)]
    pub fn spend(&mut self, fuel: u64) -> bool {
        let (before, meter) = (self.fuel(), self.read(METER));
        if (0..=before).contains(&fuel.cast_signed()) {
            self.write(METER, meter.wrapping_sub_unsigned(fuel));
            return true;
        }
        std::hint::cold_path();
        let after = (before - fuel.min(u32::MAX.into()) as i64).max(i32::MIN.into());
        self.write(METER, meter - before + after);
        false
    }

    fn loads(&self) -> i64 {
        self.read(METER).wrapping_sub(self.fuel()) >> ONE_LOAD.ilog2()
    }

    fn set_meter(&mut self, fuel: i64, loads: i64) {
        self.write(METER, loads * ONE_LOAD + fuel);
    }

    pub fn has_grown(&self) -> bool {
        self.read(HAS_GROWN) != 0
    }

    /// The weight of the frames of the calls in progress.
    pub fn depth(&self) -> u64 {
        MAX_DEPTH_WEIGHT.wrapping_sub(self.read(DEPTH)).cast_unsigned()
    }

    pub fn is_too_deep(&self) -> bool {
        self.read(DEPTH) < 0
    }

    pub fn says(&self, verdict: Verdict) -> bool {
        self.read(VERDICT) == verdict as i64
    }

    pub fn globals(&mut self, bytes: usize) -> &mut [u8] {
        &mut self.0[GLOBALS..][..bytes]
    }

    /// Records that the host wrote to these bytes of guest memory. The last mark reaches over a card that they end in.
    #[inline]
    pub fn mark(&mut self, bytes: Range<usize>) {
        let marks = MARKS + bytes.start / CARD_BYTES;
        match bytes.len().div_ceil(CARD_BYTES) {
            0 => {}
            1 => self.0[marks] = 1,
            count => self.0[marks..][..count].fill(1),
        }
    }

    /// Moves the marks into `dirty`, and returns how many there were.
    #[inline(always)]
    pub fn sweep(&mut self, simd: Simd, memory_bytes: usize, dirty: &mut Cards) -> u64 {
        let mut count = 0;
        let cards = memory_bytes / CARD_BYTES;
        // That mark covers nothing now, but would if a later run grew the memory.
        self.0[MARKS + cards] = 0;
        let (pages, _) = self.0[MARKS..][..cards].as_chunks_mut::<PAGE_CARDS>();
        for (page, marks) in pages.iter_mut().enumerate() {
            if marks.iter().fold(0, |any, mark| any | mark) == 0 {
                continue;
            }
            for (half, marks) in marks.as_chunks_mut().0.iter_mut().enumerate() {
                let bits = simd.bits_of(marks);
                if bits != 0 {
                    dirty.insert_word(2 * page + half, bits);
                    count += u64::from(bits.count_ones());
                    marks.fill(0);
                }
            }
        }
        count
    }

    fn read(&self, address: usize) -> i64 {
        i64::from_le_bytes(*self.0[address..].first_chunk().expect("accounts are in the ledger"))
    }

    fn write(&mut self, address: usize, value: i64) {
        self.0[address..][..WORD_BYTES].copy_from_slice(&value.to_le_bytes());
    }
}
