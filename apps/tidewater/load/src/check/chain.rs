//! Whether answers fit one order for each kernel: batches never go back, and each has one hash.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use crank_client::Answer;
use xxhash_rust::xxh3::xxh3_64;

use super::{Verdict, require};

/// How many recent batches of each kernel have their hash remembered.
const HASHES_KEPT: u64 = 1024;
/// The bits of a remembered word that are a digest of the hash. The others tell which batch it is of.
const DIGEST_BITS: u32 = 40;
/// No cluster has more kernels than slots.
const KERNELS_MAX: usize = 1 << 16;

pub(crate) struct Chains {
    /// The latest batch that any answer has named, by kernel. Those from `kernels` on are 0.
    latest: Vec<AtomicU64>,
    kernels: AtomicUsize,
    /// By kernel, and then by the batch's remainder. Zero stands for none.
    hashes: Vec<OnceLock<Box<[AtomicU64]>>>,
}

/// The latest batch that any answer from a kernel had named when a request was sent.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Mark {
    kernel: u32,
    batch: u64,
}

impl Chains {
    pub fn new() -> Self {
        Self {
            latest: (0..KERNELS_MAX).map(|_| AtomicU64::new(0)).collect(),
            kernels: AtomicUsize::new(0),
            hashes: (0..KERNELS_MAX).map(|_| OnceLock::new()).collect(),
        }
    }

    pub fn mark(&self, kernel: u32) -> Mark {
        Mark { kernel, batch: self.latest[kernel as usize].load(SeqCst) }
    }

    /// The latest batch of every kernel, to take before reading an actor that may be split.
    pub fn mark_all(&self) -> Vec<u64> {
        self.latest[..self.kernels.load(SeqCst)].iter().map(|batch| batch.load(SeqCst)).collect()
    }

    /// A combined read reflects at least the marked batch of each kernel that it lists.
    pub fn check_batches(&self, marks: &[u64], answer: &Answer) -> Verdict {
        let mut kernels = Vec::with_capacity(answer.batches.len());
        for listed in &answer.batches {
            let (kernel, batch) = (listed.kernel, listed.batch);
            let seen = marks.get(kernel as usize).copied().unwrap_or(0);
            require!(
                batch >= seen,
                "from batch {batch} of kernel {kernel}, though {seen} had been seen"
            );
            self.note(kernel, batch)?;
            kernels.push(kernel);
        }
        kernels.sort_unstable();
        require!(kernels.is_sorted_by(|a, b| a < b), "`batches` lists a kernel twice");
        let has_home = answer.kernel.is_some_and(|home| kernels.contains(&home));
        require!(has_home || kernels.is_empty(), "`batches` leaves out the home");
        Ok(())
    }

    /// A read reflects at least the marked batch.
    pub fn check_read(&self, mark: Option<Mark>, answer: &Answer) -> Verdict {
        self.check(mark, 0, answer)
    }

    /// A call ends in a batch after the marked one, which was closed before the call was sent.
    pub fn check_call(&self, mark: Option<Mark>, answer: &Answer) -> Verdict {
        require!(answer.request.is_some() && answer.hash.is_some(), "no request or no hash");
        self.check(mark, 1, answer)
    }

    fn check(&self, mark: Option<Mark>, past_mark: u64, answer: &Answer) -> Verdict {
        let (kernel, batch) = answer.kernel.zip(answer.batch).ok_or("no kernel or no batch")?;
        if let Some(Mark { kernel: routed, batch: seen }) = mark {
            require!(kernel == routed, "kernel {kernel} answered for kernel {routed}");
            require!(batch >= seen + past_mark, "from batch {batch}, though {seen} had been seen");
        }
        self.note(kernel, batch)?;
        let Some(hash) = &answer.hash else { return Ok(()) };
        let word = (batch / HASHES_KEPT + 1) << DIGEST_BITS
            | xxh3_64(hash.as_bytes()) >> (64 - DIGEST_BITS);
        let ring = || (0..HASHES_KEPT).map(|_| AtomicU64::new(0)).collect();
        let kept = &self.hashes[kernel as usize].get_or_init(ring)[(batch % HASHES_KEPT) as usize];
        // Most answers repeat what is there, and a write would slow the other threads.
        let earlier = if kept.load(SeqCst) == word { word } else { kept.swap(word, SeqCst) };
        let differs = earlier != word && earlier >> DIGEST_BITS == word >> DIGEST_BITS;
        require!(!differs, "batch {batch} of kernel {kernel} has two hashes");
        Ok(())
    }

    fn note(&self, kernel: u32, batch: u64) -> Verdict {
        let latest = self.latest.get(kernel as usize).ok_or("no kernel has such a number")?;
        // Most answers bring no news, and a write would slow the other threads.
        if batch > latest.load(SeqCst) {
            latest.fetch_max(batch, SeqCst);
            self.kernels.fetch_max(kernel as usize + 1, SeqCst);
        }
        Ok(())
    }
}
