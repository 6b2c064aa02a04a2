//! Bounds the age of the map that a node goes by.
//!
//! A node that is cut off cannot tell that from an outage of the control plane, through which it must serve. But it need not
//! do so for ever. Once its map has gone unconfirmed for a whole lease, it honours no token and hears no replica.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use crank_trust::now_ms;

/// In the data folder, so that a restart renews nothing.
const FILE: &str = "map-confirmed";

pub struct Lease {
    length: Duration,
    path: PathBuf,
    confirmed_ms: AtomicU64,
    /// As of the last [review](Self::review), so that no message needs a look at the clock.
    has_lapsed: AtomicBool,
}

impl Lease {
    /// A folder that has never had one begins with a whole lease.
    pub fn load(folder: &Path, length: Duration) -> Self {
        let path = folder.join(FILE);
        let saved_ms = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
        let confirmed_ms = saved_ms.unwrap_or_else(now_ms).into();
        let lease = Self { length, path, confirmed_ms, has_lapsed: false.into() };
        lease.review();
        lease
    }

    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed.load(Relaxed)
    }

    /// Notes that the map was current at that time.
    pub fn renew(&self, as_of_ms: u64) {
        self.confirmed_ms.fetch_max(as_of_ms, Relaxed);
        self.review();
    }

    /// Looks at the clock, and returns how much of the lease has passed, where 1 is all.
    pub fn review(&self) -> f64 {
        // A clock that is set back must not lengthen it by as much.
        let now_ms = now_ms();
        let age_ms = now_ms.saturating_sub(self.confirmed_ms.fetch_min(now_ms, Relaxed));
        let used = Duration::from_millis(age_ms).div_duration_f64(self.length);
        self.has_lapsed.store(used >= 1.0, Relaxed);
        used
    }

    #[cfg(test)]
    pub fn pass_time(&self, span: Duration) {
        self.confirmed_ms.fetch_sub(span.as_millis() as u64, Relaxed);
        self.review();
    }

    /// It blocks.
    pub fn save(&self) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        fs::write(&draft, self.confirmed_ms.load(Relaxed).to_string())?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, &self.path)
    }
}
