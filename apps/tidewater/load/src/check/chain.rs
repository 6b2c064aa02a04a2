//! Whether answers fit one order for each kernel: batches never go back, and each has one hash.

use std::collections::HashMap;

use crank_client::Answer;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Verdict, require};

/// How many recent batches of each kernel have their hash remembered.
const HASHES_KEPT: u64 = 1024;
/// Kernels share this many locks.
const SHARDS: u32 = 64;

pub(crate) struct Chains {
    shards: Vec<Mutex<HashMap<u32, Chain>>>,
}

#[derive(Default)]
struct Chain {
    latest: u64,
    /// A batch and a digest of its hash, by the batch's remainder.
    hashes: HashMap<u64, (u64, u64)>,
}

/// The latest batch that any answer from a kernel had named when a request was sent.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Mark {
    kernel: u32,
    batch: u64,
}

impl Chains {
    pub fn new() -> Self {
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }

    pub fn mark(&self, kernel: u32) -> Mark {
        Mark { kernel, batch: self.with(kernel, |chain| chain.latest) }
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
        let digest = answer.hash.as_ref().map(|hash| xxh3_64(hash.as_bytes()));
        self.with(kernel, |chain| {
            chain.latest = chain.latest.max(batch);
            let Some(digest) = digest else { return Ok(()) };
            let earlier = chain.hashes.insert(batch % HASHES_KEPT, (batch, digest));
            let differs = earlier.is_some_and(|earlier| earlier.0 == batch && earlier.1 != digest);
            require!(!differs, "batch {batch} of kernel {kernel} has two hashes");
            Ok(())
        })
    }

    fn with<T>(&self, kernel: u32, work: impl FnOnce(&mut Chain) -> T) -> T {
        work(self.shards[(kernel % SHARDS) as usize].lock().entry(kernel).or_default())
    }
}
