//! Our own account of what the log should hold, kept beside the engine's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use crank_kernel::KernelId;
use crank_node::sizes::ENGINE_WRITE_BYTES_MAX;
use crank_node::{Entry, Write};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// More than the engine wraps around an entry.
const ENTRY_FRAME_BYTES: usize = 64;

/// More than a head takes besides its label.
const HEAD_FRAME_BYTES: usize = 32;

/// A checksum of every live entry and label.
#[derive(Default)]
pub(super) struct Ledger(BTreeMap<KernelId, Account>);

#[derive(Default)]
struct Account {
    /// The index of the first entry or, if there is none, of the one that would come next.
    first: u64,
    /// Each entry's checksum and size.
    entries: VecDeque<(u64, u64)>,
    /// The sums of those, so that a write costs nothing for the entries it leaves alone.
    entries_sum: u64,
    bytes: u64,
    head_checksum: u64,
    /// Whether the engine's entries are known to end where ours do. If the log was found empty they may
    /// not: the engine forgets a cut along with its file, and brings back entries that it had moved.
    in_step: bool,
}

/// Stored beside a kernel's entries. The engine may bring back entries that were cut; this says which count.
#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub first: u64,
    pub count: u64,
    pub label: Option<Bytes>,
    /// Set in a log that replaces a damaged one, until the replica has written a label of its own.
    pub damaged: bool,
}

/// A [`Write`] in the engine's terms, in the order of its fields.
pub(super) struct Change {
    pub kernel: KernelId,
    pub clean: bool,
    pub compact_to: Option<u64>,
    pub entries: Vec<Entry>,
    pub head: Vec<u8>,
    /// Whether it does anything to the entries but add to their end and cut from their start.
    pub rewinds: bool,
}

impl Ledger {
    pub fn apply(&mut self, write: &Write) -> Change {
        let account = self.0.entry(write.kernel).or_default();
        let (mut clean, mut overwrites) = (write.clear, false);
        if clean {
            account.drop_from(account.first);
        }
        let cut = write.cut.map(|last| account.drop_until(last.0));
        if let Some(start) = write.entries.first().map(|entry| entry.position.index.0) {
            overwrites = start < account.end();
            account.drop_from(start);
            // The engine takes no entry below a cut, nor after a gap, unless it starts afresh.
            if account.entries.is_empty() && !(account.in_step && start == account.first) {
                account.first = start;
                clean = true;
            }
            write.entries.iter().for_each(|entry| account.push(entry));
        }
        Change {
            kernel: write.kernel,
            clean,
            compact_to: cut.filter(|_| !clean),
            entries: write.entries.clone(),
            head: account.head(Some(write.label.clone()), false),
            rewinds: clean || overwrites,
        }
    }

    pub fn mark_damaged(&mut self, kernel: KernelId) -> Change {
        let head = self.0.entry(kernel).or_default().head(None, true);
        Change { kernel, clean: false, compact_to: None, entries: Vec::new(), head, rewinds: false }
    }

    /// A change that writes a whole log again, if these are its very entries and one write can hold them.
    pub fn repeat(&self, kernel: KernelId, head: &Head, entries: Vec<Entry>) -> Option<Change> {
        let account = self.0.get(&kernel)?;
        let bytes = entries.iter().map(|it| it.batch.len() + ENTRY_FRAME_BYTES);
        let head = postcard::to_allocvec(head).expect("a head encodes");
        let is_same = entries.iter().map(checksum).eq(account.entries.iter().map(|it| it.0))
            && xxh3_64_with_seed(&head, 0) == account.head_checksum;
        (is_same && bytes.sum::<usize>() <= ENGINE_WRITE_BYTES_MAX).then_some(Change {
            kernel,
            clean: true,
            compact_to: None,
            entries,
            head,
            rewinds: true,
        })
    }

    /// Takes in a log as it was found. Its entries are contiguous from `head.first`.
    pub fn recover(&mut self, kernel: KernelId, head: &Head, entries: &[Entry]) {
        let mut account = Account { first: head.first, ..Account::default() };
        entries.iter().for_each(|entry| account.push(entry));
        account.head(head.label.clone(), head.damaged);
        self.0.insert(kernel, account);
    }

    /// About how much room the live entries take in the files.
    pub fn live_bytes(&self) -> u64 {
        self.0.values().map(|account| account.bytes).sum()
    }

    /// Changes if any live entry or label of any kernel does.
    pub fn digest(&self) -> u64 {
        self.0.iter().fold(0, |digest, (kernel, account)| {
            let parts = [kernel.0.into(), account.entries_sum, account.head_checksum];
            xxh3_64_with_seed(parts.map(u64::to_le_bytes).as_flattened(), digest)
        })
    }
}

impl Account {
    fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    fn push(&mut self, entry: &Entry) {
        let index = entry.position.index.0;
        assert_eq!(index, self.end(), "a log has no gaps");
        let checksum = checksum(entry);
        self.in_step = true;
        let bytes = (entry.batch.len() + ENTRY_FRAME_BYTES) as u64;
        self.entries.push_back((checksum, bytes));
        self.bytes += bytes;
        self.entries_sum = self.entries_sum.wrapping_add(checksum);
    }

    /// Returns the first index that is left.
    fn drop_until(&mut self, last: u64) -> u64 {
        while self.first <= last
            && let Some((checksum, bytes)) = self.entries.pop_front()
        {
            self.entries_sum = self.entries_sum.wrapping_sub(checksum);
            self.bytes -= bytes;
            self.first += 1;
        }
        self.first
    }

    fn drop_from(&mut self, index: u64) {
        while self.end() > index
            && let Some((checksum, bytes)) = self.entries.pop_back()
        {
            self.entries_sum = self.entries_sum.wrapping_sub(checksum);
            self.bytes -= bytes;
        }
    }

    fn head(&mut self, label: Option<Bytes>, damaged: bool) -> Vec<u8> {
        let head = Head { first: self.first, count: self.end() - self.first, label, damaged };
        let mut bytes =
            Vec::with_capacity(head.label.as_ref().map_or(0, Bytes::len) + HEAD_FRAME_BYTES);
        crank_kernel::append_encoded(&mut bytes, &head);
        self.head_checksum = xxh3_64_with_seed(&bytes, 0);
        bytes
    }
}

fn checksum(entry: &Entry) -> u64 {
    xxh3_64_with_seed(&entry.batch, entry.position.index.0 ^ entry.position.term.rotate_left(40))
}

#[test]
fn a_log_that_is_larger_than_an_ordinary_write_can_be_written_anew() {
    use crank_kernel::BatchIndex;
    use crank_node::sizes::LOG_WRITE_BYTES_MAX;

    let batch = Bytes::from(vec![0; LOG_WRITE_BYTES_MAX / 16]);
    let entry = |index| {
        let position = crank_node::Position { term: 1, index: BatchIndex(index) };
        Entry { position, batch: batch.clone() }
    };
    let (kernel, entries) = (KernelId(0), Vec::from_iter((1..=17).map(entry)));
    let head = Head { first: 1, count: 17, label: None, damaged: false };
    let mut ledger = Ledger::default();
    ledger.recover(kernel, &head, &entries);
    assert!(ledger.repeat(kernel, &head, entries).is_some());
}
