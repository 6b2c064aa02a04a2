//! Whose messages wait, because others like them have turned out to be costly.
//!
//! A vat [rests](super::rests) after a costly crank, but nothing is known of it before its first. So such a surprise is
//! also charged to the request that caused it, whose lanes on this kernel rest for as long as the vat. If different
//! requests spring one surprise after another, so do the lanes of all their principal's calls of that method.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;
use crate::api::origin::Account;
use crate::api::rules::SUSPECT_BATCHES;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::encode;

/// A hash that stands for a vat, a request or a method. Two that collide only share their rests.
type Suspect = u64;

/// Both are by the clock of the rests.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    rests_until: u64,
    known_until: u64,
}

pub(super) struct Suspects {
    records: Table<Suspect, Record>,
    /// Derived: when the last of their rests ends.
    last_end: u64,
}

impl Suspects {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let records = Table::restore(Section::Suspects, saved)?;
        Ok(Self { last_end: last_end(&records), records })
    }

    /// A request's costly crank has made a vat rest from `now` until `end`.
    pub fn charge(&mut self, vat: VatId, account: Account, (now, end): (u64, u64)) {
        let forgotten = self.records.range(..).filter(|(_, record)| record.known_until <= now);
        for suspect in forgotten.map(|(suspect, _)| *suspect).collect::<Vec<_>>() {
            self.records.remove(&suspect);
        }
        let known_until = end + SUSPECT_BATCHES;
        let mut is_new = |suspect, rests_until| {
            self.records.insert(suspect, Record { rests_until, known_until }).is_none()
        };
        let [request, method] = request_and_method(account);
        if is_new(vat.0, 0)
            && account != Account::default()
            && is_new(request, end)
            && !is_new(method, 0)
        {
            is_new(method, end);
        }
        self.last_end = last_end(&self.records);
    }

    #[inline]
    pub fn do_any_rest(&self, now: u64) -> bool {
        self.last_end > now
    }

    pub fn rests(&self, suspect: Suspect, now: u64) -> bool {
        self.records.get(&suspect).is_some_and(|record| record.rests_until > now)
    }

    /// The suspect for whom a request's lanes must rest, if there is one.
    pub fn resting(&self, account: Account, now: u64) -> Option<Suspect> {
        request_and_method(account).into_iter().find(|suspect| self.rests(*suspect, now))
    }
}

fn request_and_method(account: Account) -> [Suspect; 2] {
    let scratch = &mut Vec::new();
    [xxh3_64(encode(scratch, &account)), xxh3_64(encode(scratch, &account.calls()))]
}

fn last_end(records: &Table<Suspect, Record>) -> u64 {
    records.range(..).map(|(_, record)| record.rests_until).max().unwrap_or(0)
}

impl Part for Suspects {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.records.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { records, last_end } = self;
        records.list(listing);
        listing.unsaved("Suspects::last_end", || last_end);
    }
}
