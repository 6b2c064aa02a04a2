//! Sums by asset. Each amount costs the same to add, however many assets there are.
//!
//! The standard maps would take several times the fuel and memory, and a read may add half a million amounts.

use crate::bytes::equal;

/// Marks a slot that has no asset.
const EMPTY: u32 = u32::MAX;
/// An odd number whose multiples spread evenly: 2^64 divided by the golden ratio.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// A list of amounts, with a hash table of their places.
pub struct Sums {
    amounts: Vec<(String, i64)>,
    /// So many of the first are in the order of their names.
    sorted: usize,
    /// Invariant: it is empty until the first amount is added, and from then on a power of two and at most half full.
    slots: Vec<u32>,
}

impl Sums {
    /// Begins with amounts that are in the order of their names.
    pub fn new(amounts: Vec<(String, i64)>) -> Self {
        Self { sorted: amounts.len(), amounts, slots: Vec::new() }
    }

    /// Adds some amounts. The sums wrap around.
    pub fn add(&mut self, amounts: &[(impl AsRef<str>, i64)]) {
        for (asset, amount) in amounts {
            if self.slots.len() / 2 <= self.amounts.len() {
                self.grow();
            }
            let slot = self.find(asset.as_ref());
            match self.amounts.get_mut(self.slots[slot] as usize) {
                Some((_, sum)) => *sum = sum.wrapping_add(*amount),
                None => {
                    self.slots[slot] = self.amounts.len() as u32;
                    self.amounts.push((asset.as_ref().to_owned(), *amount));
                }
            }
        }
    }

    /// All sums, in the order of their names.
    pub fn into_sorted(mut self) -> Vec<(String, i64)> {
        if self.amounts.len() > self.sorted {
            self.amounts.sort_by(|left, right| left.0.cmp(&right.0));
        }
        self.amounts
    }

    /// The slot that has an asset, or the empty one where it belongs.
    fn find(&self, asset: &str) -> usize {
        let (words, rest) = asset.as_bytes().as_chunks();
        let last = rest.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
        let words = words.iter().copied().map(u64::from_le_bytes).chain([last]);
        let hash =
            words.fold(0, |hash: u64, word| (hash.rotate_left(32) ^ word).wrapping_mul(SPREAD));
        let mut slot = (hash >> (u64::BITS - self.slots.len().ilog2())) as usize;
        while let Some((name, _)) = self.amounts.get(self.slots[slot] as usize)
            && !equal(name.as_bytes(), asset.as_bytes())
        {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    fn grow(&mut self) {
        self.slots = vec![EMPTY; (2 * self.amounts.len() + 2).next_power_of_two()];
        for place in 0..self.amounts.len() {
            let slot = self.find(&self.amounts[place].0);
            self.slots[slot] = place as u32;
        }
    }
}
