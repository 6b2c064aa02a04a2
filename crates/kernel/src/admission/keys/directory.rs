//! Says which runs may hold a key, in three bytes of memory a key.
//!
//! A filter for each run would be smaller, but a new key would have to be tried against hundreds of them. This is one
//! table for all, in the manner of a quotient filter. Of the first four bytes of a key's digest, one chooses the shard
//! and one the bucket, and the other two are kept beside a byte of the run's number.
//!
//! It never misses a key that it was given. Among `n` keys it names a wrong run for one look-up in 2³² / `n`.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::run::Prefix;
use crate::Fault;
use crate::checkpoint::stored::mismatch;
use crate::collections::prefetch::prefetch;

const SHARDS: usize = 256;
const BUCKETS: usize = 256;

/// A chunk grows by blocks of 2 KiB. In one piece it would pass through every size of the allocator's, and leave memory behind in each.
const BLOCK_ENTRIES: usize = 2048 / size_of::<Entry>();
/// To add keys to a chunk is to copy it, and a look-up reads a bucket of each chunk in its shard.
const CHUNK_BLOCKS: usize = 24;
const CHUNK_ENTRIES: usize = CHUNK_BLOCKS * BLOCK_ENTRIES;
/// An entry counts its run from the chunk's first, in one byte.
const CHUNK_RUNS: u64 = 256;
/// A chunk is written anew once this part of its runs has expired.
const STALE_PART: u64 = 8;

/// The third and fourth bytes of a digest, and its run.
type Entry = [u8; 3];

#[derive(Default)]
pub(super) struct Directory {
    /// Each with its chunks, oldest first. There are none before the first key.
    shards: Vec<Vec<Chunk>>,
    next_to_scrub: usize,
}

struct Chunk {
    first_run: u64,
    /// Where each bucket begins and the last one ends.
    starts: [[u8; 2]; BUCKETS + 1],
    /// The entries, bucket after bucket. All blocks before the last entry's are full.
    blocks: [Box<[Entry]>; CHUNK_BLOCKS],
    checksum: u64,
}

impl Directory {
    pub fn shard_of(prefix: Prefix) -> usize {
        prefix.to_be_bytes()[0].into()
    }

    /// The runs that were given a key with this prefix, and perhaps some that have expired.
    pub fn runs(&self, prefix: Prefix) -> Vec<u64> {
        let [shard, bucket, third, fourth] = prefix.to_be_bytes();
        let chunks = self.shards.get(usize::from(shard)).map_or(&[][..], Vec::as_slice);
        chunks.iter().for_each(|chunk| chunk.prefetch(bucket.into()));
        let (wanted, mut runs) = (u16::from_le_bytes([third, fourth]), Vec::new());
        for chunk in chunks {
            for entries in chunk.entries(chunk.bucket(bucket.into())) {
                let found =
                    entries.iter().filter(|it| u16::from_le_bytes([it[0], it[1]]) == wanted);
                runs.extend(found.map(|&[.., run]| chunk.first_run + u64::from(run)));
            }
        }
        runs.dedup();
        runs
    }

    /// Adds keys of one shard, each with its run. No run may be older than one that came before.
    pub fn add(&mut self, mut keys: &[(u64, Prefix)]) -> Result<(), Fault> {
        while let Some(&(run, prefix)) = keys.first() {
            self.shards.resize_with(SHARDS, Vec::new);
            let chunks = &mut self.shards[Self::shard_of(prefix)];
            if !chunks.last().is_some_and(|it| it.len() < CHUNK_ENTRIES && it.can_name(run)) {
                chunks.reserve_exact(1);
                chunks.push(Chunk::empty(run));
            }
            let chunk = chunks.last_mut().expect("there is an open one");
            let named = keys.partition_point(|&(run, _)| chunk.can_name(run));
            let taken;
            (taken, keys) = keys.split_at(named.min(CHUNK_ENTRIES - chunk.len()));
            chunk.add(taken)?;
        }
        Ok(())
    }

    /// Frees one shard's entries of the runs before `oldest`, if they are many. `next` is the run after the newest.
    pub fn forget(&mut self, shard: usize, oldest: u64, next: u64) -> Result<(), Fault> {
        let Some(chunks) = self.shards.get_mut(shard) else { return Ok(()) };
        let stale_max = (next - oldest).min(CHUNK_RUNS) / STALE_PART;
        for chunk in chunks.iter_mut().take_while(|it| it.first_run + stale_max < oldest) {
            chunk.check()?;
            let kept: Vec<_> = chunk.keys().filter(|&(run, _)| run >= oldest).collect();
            *chunk = Chunk::empty(oldest);
            chunk.add(&kept)?;
        }
        chunks.retain(|chunk| chunk.len() > 0);
        Ok(())
    }

    /// Checks further shards while the budget lasts. Returns whether it came to the end.
    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        while let Some(chunks) = self.shards.get(self.next_to_scrub) {
            if *budget == 0 {
                return Ok(false);
            }
            for chunk in chunks {
                chunk.check()?;
                *budget = budget.saturating_sub(chunk.bytes().div_ceil(super::PAGE_BYTES));
            }
            self.next_to_scrub += 1;
        }
        self.next_to_scrub = 0;
        Ok(true)
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.shards.iter().flatten().map(Chunk::bytes).sum()
    }
}

impl Chunk {
    fn empty(first_run: u64) -> Self {
        let chunk =
            Self { first_run, starts: [[0; 2]; _], blocks: Default::default(), checksum: 0 };
        Self { checksum: chunk.sum(), ..chunk }
    }

    fn sum(&self) -> u64 {
        let parts = self.entries(0..self.len()).map(<[Entry]>::as_flattened);
        let parts = parts.chain([self.starts.as_flattened()]);
        parts.fold(self.first_run, |sum, part| xxh3_64_with_seed(part, sum))
    }

    fn check(&self) -> Result<(), Fault> {
        if self.sum() == self.checksum { Ok(()) } else { Err(mismatch()) }
    }

    fn can_name(&self, run: u64) -> bool {
        run - self.first_run < CHUNK_RUNS
    }

    fn len(&self) -> usize {
        self.bucket(BUCKETS - 1).end
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.starts) + self.blocks.iter().map(|it| size_of_val(&**it)).sum::<usize>()
    }

    fn bucket(&self, number: usize) -> Range<usize> {
        let start = |number: usize| usize::from(u16::from_le_bytes(self.starts[number]));
        start(number)..start(number + 1)
    }

    /// Those in some places, block by block.
    fn entries(&self, Range { start, end }: Range<usize>) -> impl Iterator<Item = &[Entry]> {
        (start / BLOCK_ENTRIES..end.div_ceil(BLOCK_ENTRIES)).filter_map(move |number| {
            let (block, first) = (self.blocks.get(number)?, number * BLOCK_ENTRIES);
            Some(&block[start.saturating_sub(first)..BLOCK_ENTRIES.min(end - first)])
        })
    }

    fn prefetch(&self, bucket: usize) {
        self.entries(self.bucket(bucket)).for_each(prefetch);
    }

    /// Their prefixes lack the shard.
    fn keys(&self) -> impl Iterator<Item = (u64, Prefix)> {
        (0..=u8::MAX).flat_map(move |bucket| {
            self.entries(self.bucket(bucket.into())).flatten().map(move |&[third, fourth, run]| {
                (self.first_run + u64::from(run), Prefix::from_be_bytes([0, bucket, third, fourth]))
            })
        })
    }

    /// Places further keys, by a counting sort.
    fn add(&mut self, keys: &[(u64, Prefix)]) -> Result<(), Fault> {
        self.check()?;
        let [mut old, mut new] = [(); 2].map(|()| Vec::<Entry>::with_capacity(CHUNK_ENTRIES));
        self.entries(0..self.len()).for_each(|entries| old.extend_from_slice(entries));
        new.resize(old.len() + keys.len(), [0; 3]);
        let (mut counts, mut places, mut end) = ([0; BUCKETS], [0; BUCKETS], 0);
        keys.iter().for_each(|(_, prefix)| counts[usize::from(prefix.to_be_bytes()[1])] += 1);
        let mut starts = self.starts;
        for bucket in 0..BUCKETS {
            let old = &old[self.bucket(bucket)];
            places[bucket] = end + old.len();
            new[end..places[bucket]].copy_from_slice(old);
            end = places[bucket] + counts[bucket];
            starts[bucket + 1] = (end as u16).to_le_bytes();
        }
        for &(run, prefix) in keys {
            let [_, bucket, third, fourth] = prefix.to_be_bytes();
            let place = &mut places[usize::from(bucket)];
            new[*place] = [third, fourth, (run - self.first_run) as u8];
            *place += 1;
        }
        for (block, entries) in self.blocks.iter_mut().zip(new.chunks(BLOCK_ENTRIES)) {
            match block.len() == entries.len() {
                true => block.copy_from_slice(entries),
                false => *block = entries.into(),
            }
        }
        self.starts = starts;
        self.checksum = self.sum();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER_BYTES: usize = 2 * (BUCKETS + 1);

    /// All are in one shard, and with a small `spread` in one bucket, as a client that searches for such keys could have it.
    fn keys_of(run: u64, count: u64, spread: u64) -> Vec<(u64, Prefix)> {
        let prefix = |nth: u64| (run * count + nth).wrapping_mul(0x9e37_79b9) % spread;
        (0..count).map(|nth| (run, prefix(nth) as Prefix)).collect()
    }

    #[test]
    fn every_kept_key_leads_to_its_run_and_expired_ones_give_back_their_memory() {
        for (count, spread, kept_runs) in [(1, 1 << 24, 700), (200, 1 << 24, 300), (40_000, 99, 3)]
        {
            let mut directory = Directory::default();
            for run in 0..3 * kept_runs {
                let oldest = u64::saturating_sub(run + 1, kept_runs);
                directory.forget(0, oldest, run + 1).unwrap();
                directory.add(&keys_of(run, count, spread)).unwrap();
                for kept in [oldest, oldest.midpoint(run), run] {
                    let keys = keys_of(kept, count, spread).into_iter();
                    let mut some = keys.step_by(count.div_ceil(20) as usize);
                    assert!(some.all(|(_, prefix)| directory.runs(prefix).contains(&kept)));
                }
            }
            let bytes_max = 7 * count * kept_runs / 2 + 4 * HEADER_BYTES as u64;
            assert!(directory.bytes() as u64 <= bytes_max, "{} bytes", directory.bytes());
        }
    }
}
