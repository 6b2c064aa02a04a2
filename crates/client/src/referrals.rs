//! What nodes say, between their answers, of who leads the kernels that they had to forward to.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Deserialize;

/// A stream with this header gets such lines.
pub(crate) const HEADER: &str = "crank-referrals";

/// Those that the routes have yet to take up: each kernel's leader, as last named.
#[derive(Debug, Default)]
pub(crate) struct Referrals {
    leaders: Mutex<BTreeMap<u32, u64>>,
    /// Spares most requests the lock.
    has_news: AtomicBool,
}

impl Referrals {
    /// Takes a line of a response, and says whether it was a referral.
    pub fn hear(&self, line: &[u8]) -> bool {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Line {
            kernel: u32,
            leader: u64,
        }

        let read = line.starts_with(br#"{"kernel":"#).then(|| serde_json::from_slice(line));
        let Some(Ok(Line { kernel, leader })) = read else { return false };
        let mut leaders = self.leaders.lock();
        leaders.insert(kernel, leader);
        self.has_news.store(true, Relaxed);
        true
    }

    pub fn take(&self) -> Option<BTreeMap<u32, u64>> {
        let mut leaders = self.has_news.load(Relaxed).then(|| self.leaders.lock())?;
        self.has_news.store(false, Relaxed);
        Some(std::mem::take(&mut leaders))
    }
}
