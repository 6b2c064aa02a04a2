//! Which parts of an instance's memory may differ from the pristine module's.

use std::ops::Range;

use crate::image::LINE_BYTES;
use crate::ledger::{CARD_BYTES, REACH_BYTES};

const WORD_CARDS: usize = u64::BITS as usize;

/// A set of marked cards, one bit each. Like a mark, each stands for the [`REACH_BYTES`] from its start.
#[derive(Default)]
pub struct Cards {
    words: Vec<u64>,
    /// Invariant: the words outside this range are zero. Most runs mark a few cards where the stack, the data and the heap meet.
    used: Range<usize>,
}

impl Cards {
    /// Makes room for all the cards of a memory, which never shrinks.
    pub fn cover(&mut self, memory_bytes: usize) {
        self.words.resize(memory_bytes / CARD_BYTES / WORD_CARDS, 0);
    }

    /// Adds the card of an address, and says whether it is new.
    #[inline(always)]
    pub fn insert(&mut self, address: usize) -> bool {
        let card = address / CARD_BYTES;
        let (word, bit) = (card / WORD_CARDS, 1 << (card % WORD_CARDS));
        let is_new = self.words[word] & bit == 0;
        if is_new {
            self.insert_word(word, bit);
        }
        is_new
    }

    /// Adds some of the 64 cards that follow `64 * word` others.
    #[inline(always)]
    pub fn insert_word(&mut self, word: usize, bits: u64) {
        self.words[word] |= bits;
        let Range { start, end } = self.used;
        self.used = if end == 0 { word } else { start.min(word) }..end.max(word + 1);
    }

    /// Removes the cards that reach no further than this address.
    #[inline(always)]
    pub fn remove_below(&mut self, address: usize) {
        let count = (address + CARD_BYTES).saturating_sub(REACH_BYTES) / CARD_BYTES;
        let whole = count / WORD_CARDS;
        if self.used.start < whole {
            self.words[self.used.start..whole].fill(0);
        }
        if let Some(word) = self.words.get_mut(whole) {
            *word &= u64::MAX << (count % WORD_CARDS);
        }
    }

    /// Empties the set, and visits each card that its [`parts`](Self::parts) reach.
    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(usize, Reached)) {
        const { assert!(REACH_BYTES == 2 * CARD_BYTES + LINE_BYTES) };
        let used = std::mem::take(&mut self.used);
        // A word's last cards reach into the next.
        let (end, mut before) = (self.words.len().min(used.end + 1), 0);
        for (word, bits) in (used.start..end).zip(&mut self.words[used.start..end]) {
            let bits = std::mem::take(bits);
            let mut whole = bits | bits << 1 | before >> 63;
            let mut begun = (bits << 2 | before >> 62) & !whole;
            let first = word.wrapping_mul(WORD_CARDS);
            while whole != 0 {
                visit(first | whole.trailing_zeros() as usize, Reached::Whole);
                whole &= whole - 1;
            }
            while begun != 0 {
                visit(first | begun.trailing_zeros() as usize, Reached::FirstLine);
                begun &= begun - 1;
            }
            before = bits;
        }
    }

    /// At least as many bytes as the [`parts`](Self::parts) have, in a time that depends only on the size of memory.
    #[inline(always)]
    pub fn bytes_max(&self) -> usize {
        let (mut cards, mut runs) = (0, 0);
        for &word in &self.words[self.used.clone()] {
            if word != 0 {
                cards += word.count_ones() as usize;
                runs += (word & !(word >> 1)).count_ones() as usize;
            }
        }
        cards * CARD_BYTES + runs * (REACH_BYTES - CARD_BYTES)
    }

    /// The parts of memory that the cards stand for: in order, apart from each other, and in whole lines.
    #[inline(always)]
    pub fn parts(&self) -> Parts<'_> {
        let (Range { start, end }, bytes) =
            (self.used.clone(), self.words.len() * WORD_CARDS * CARD_BYTES);
        Parts { words: &self.words[..end], next_word: start, bits: 0, memory_bytes: bytes }
    }
}

/// How much of a card may have changed.
#[derive(Clone, Copy)]
pub enum Reached {
    Whole,
    FirstLine,
}

pub struct Parts<'a> {
    words: &'a [u64],
    next_word: usize,
    /// What is left of the word before that.
    bits: u64,
    memory_bytes: usize,
}

impl Parts<'_> {
    /// The address of the next card.
    #[inline(always)]
    fn peek(&mut self) -> Option<usize> {
        while self.bits == 0 {
            self.bits = *self.words.get(self.next_word)?;
            self.next_word += 1;
        }
        // The narrow type shows the compiler that nothing here can overflow.
        let word = self.next_word.wrapping_sub(1) as u32 as usize;
        Some((word * WORD_CARDS + self.bits.trailing_zeros() as usize) * CARD_BYTES)
    }
}

impl Iterator for Parts<'_> {
    type Item = Range<usize>;

    #[inline(always)]
    fn next(&mut self) -> Option<Range<usize>> {
        let start = self.peek()?;
        let mut end = start;
        while let Some(card) = self.peek().filter(|&card| card <= end) {
            end = card + REACH_BYTES;
            self.bits &= self.bits - 1;
        }
        Some(start..end.min(self.memory_bytes))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::rules::PAGE_BYTES;

    const MEMORY_BYTES: usize = 2 * PAGE_BYTES;

    fn covered(parts: impl Iterator<Item = Range<usize>>) -> Vec<bool> {
        let mut covered = vec![false; MEMORY_BYTES];
        parts.for_each(|part| covered[part].fill(true));
        covered
    }

    #[test]
    fn the_parts_are_what_the_remaining_cards_reach() {
        let mut random = SmallRng::seed_from_u64(0);
        for count in 0..300 {
            let (mut cards, mut reaches) = (Cards::default(), Vec::new());
            cards.cover(MEMORY_BYTES);
            for _ in 0..count {
                let address = random.random_range(0..MEMORY_BYTES);
                let start = address / CARD_BYTES * CARD_BYTES;
                let reach = start..start + REACH_BYTES;
                assert_eq!(cards.insert(address), !reaches.contains(&reach));
                reaches.push(reach);
            }
            let below = random.random_range(0..=MEMORY_BYTES / 64) * 64;
            cards.remove_below(below);
            let kept = reaches.into_iter().filter(|it| it.end > below);
            let expected = covered(kept.map(|it| it.start..it.end.min(MEMORY_BYTES)));
            assert!(covered(cards.parts()) == expected);
            assert!(cards.parts().is_sorted_by(|one, next| one.end < next.start));
            assert!(cards.parts().map(|part| part.len()).sum::<usize>() <= cards.bytes_max());

            let mut drained = Vec::new();
            cards.drain(|card, reached| {
                let bytes = if let Reached::Whole = reached { CARD_BYTES } else { LINE_BYTES };
                drained.push(card * CARD_BYTES..card * CARD_BYTES + bytes);
            });
            assert!(covered(drained.into_iter()) == expected && cards.parts().next().is_none());
        }
    }
}
