//! The state root: a hash of a set.
//!
//! Each record is stretched into 1,024 numbers of 16 bits, and the set's sum is theirs, lane by
//! lane (the lattice hash of Bellare and Micciancio, at the size known as LtHash16). Sums commute
//! and can be undone, so the root costs what changed and does not depend on when, or how often,
//! checkpoints were taken.
//!
//! The numbers are AES-256 in counter mode, under the record's BLAKE3 hash as the key. BLAKE3's own long output
//! takes four times as long on a processor without AVX-512.

use std::fmt;

use aes::Aes256Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};

use crate::{Hash, file_name};

const LANES: usize = 1024;

/// The blocks to encrypt: their numbers, low byte first.
const COUNTERS: [[u8; 16]; LANES / 8] = {
    let (mut blocks, mut number) = ([[0; 16]; _], 0);
    while number < LANES / 8 {
        blocks[number] = (number as u128).to_le_bytes();
        number += 1;
    }
    blocks
};

/// Up to this size, copying a record into one piece costs less than a hasher's bookkeeping.
const SHORT_BYTES: usize = 256;

/// A hash of a set of records that can be updated one record at a time, in any order.
#[derive(Clone, PartialEq, Eq)]
pub struct RootSum(Box<[u16; LANES]>);

impl RootSum {
    /// Counts a record in, unless it stands for a [file](crate::Files).
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.combine(key, value, u16::wrapping_add);
    }

    /// Takes out a record that was counted in.
    pub fn remove(&mut self, key: &[u8], value: &[u8]) {
        self.combine(key, value, u16::wrapping_sub);
    }

    /// Counts in all the records of another sum.
    pub fn join(&mut self, other: &Self) {
        self.0.iter_mut().zip(&*other.0).for_each(|(lane, more)| *lane = lane.wrapping_add(*more));
    }

    /// The state root.
    pub fn root(&self) -> Hash {
        Hash::of(self.0.map(u16::to_le_bytes).as_flattened())
    }

    fn combine(&mut self, key: &[u8], value: &[u8], operation: impl Fn(u16, u16) -> u16) {
        if file_name(key).is_some() {
            return;
        }
        let mut blocks = COUNTERS;
        let cipher = Aes256Enc::new(hash(key, value).as_bytes().into());
        cipher.encrypt_blocks(Array::cast_slice_from_core_mut(&mut blocks));
        for (lane, bytes) in self.0.iter_mut().zip(blocks.as_flattened().as_chunks().0) {
            *lane = operation(*lane, u16::from_le_bytes(*bytes));
        }
    }
}

fn hash(key: &[u8], value: &[u8]) -> blake3::Hash {
    // BLAKE3 hashes chunks side by side only if it is given them at once, so the long part comes first.
    let parts = [value, key, &(key.len() as u64).to_le_bytes()];
    let (mut whole, mut end) = ([0; SHORT_BYTES], 0);
    for part in parts {
        let Some(room) = whole.get_mut(end..end + part.len()) else {
            return parts
                .into_iter()
                .fold(&mut blake3::Hasher::new(), blake3::Hasher::update)
                .finalize();
        };
        room.copy_from_slice(part);
        end += part.len();
    }
    blake3::hash(&whole[..end])
}

impl Default for RootSum {
    fn default() -> Self {
        Self(Box::new([0; LANES]))
    }
}

impl fmt::Debug for RootSum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RootSum({})", self.root())
    }
}

#[test]
fn short_and_long_records_are_hashed_alike() {
    for value in (SHORT_BYTES - 20..SHORT_BYTES + 2).map(|bytes| vec![7; bytes]) {
        let whole = [&value[..], b"key", &3_u64.to_le_bytes()].concat();
        assert_eq!(hash(b"key", &value), blake3::hash(&whole));
    }
}
