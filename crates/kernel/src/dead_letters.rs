//! The dead letters of a kernel, within a bound in bytes.
//!
//! When they outgrow it, whoever has the most loses its newest: first among principals, and then among a principal's
//! senders and requests. So a flood of failures costs only its own letters. Nor do those go in silence. For each
//! principal, one letter stays to say how many were dropped, until an operator discards it.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;

use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::rules::DEAD_LETTER_BYTES_MAX;
use crate::table::Table;
use crate::{Fault, Incident};

/// Room is made for many letters at once, since that takes a look at them all.
const BYTES_AFTER_DROP: u64 = DEAD_LETTER_BYTES_MAX / 8 * 7;
/// Senders and requests that have no more than this rank by age alone. Or a flood of smaller letters, each from another
/// sender, would push out the ones that were there before it.
const MODEST_BYTES: u64 = DEAD_LETTER_BYTES_MAX / 64;

pub(crate) struct DeadLetters {
    table: Table<u64, Arc<Incident>>,
    /// Of those that may be dropped. It follows from them, so it is not saved.
    bytes: u64,
}

impl DeadLetters {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = Table::<u64, Arc<Incident>>::restore(Section::DeadLetters, saved)?;
        let bytes = table.range(..).map(|(_, letter)| weight(letter)).sum();
        Ok(Self { table, bytes })
    }

    pub fn add(&mut self, letter: Incident) {
        self.set(letter.number, Some(letter));
        if self.bytes > DEAD_LETTER_BYTES_MAX {
            self.make_room();
        }
    }

    /// Replaces a letter or, with nothing, closes it.
    pub fn set(&mut self, number: u64, letter: Option<Incident>) {
        self.bytes += letter.as_ref().map_or(0, weight);
        if let Some(old) = self.table.set(&number, letter.map(Arc::new)) {
            self.bytes -= weight(&old);
        }
    }

    #[cold]
    fn make_room(&mut self) {
        let notes = self.table.range(..).filter(|(_, letter)| letter.dropped > 0);
        let mut notes: BTreeMap<_, _> =
            notes.map(|(_, note)| (note.origin.account.principal, Incident::clone(note))).collect();
        let mut order = self.in_order_of_claim();
        while self.bytes > BYTES_AFTER_DROP
            && let Some(letter) = order.pop()
        {
            self.set(letter.number, None);
            let note = notes.entry(letter.origin.account.principal);
            let note = note.or_insert_with(|| Incident::clone(&letter));
            note.dropped += 1;
            note.repairs.clear();
            note.invocation.iter_mut().for_each(|call| call.argument = Bytes::new());
            note.failure.message = format!(
                "{} dead letters of this one's principal were dropped, since it had too many; a replay finds them",
                note.dropped
            );
        }
        notes.into_values().for_each(|note| self.set(note.number, Some(note)));
    }

    /// The letters that may be dropped, with the last to go first.
    fn in_order_of_claim(&self) -> Vec<Arc<Incident>> {
        fn add<K: Ord>(sums: &mut BTreeMap<K, u64>, key: K, letter: &Incident) -> u64 {
            let sum = sums.entry(key).or_default();
            *sum += weight(letter);
            *sum
        }
        let (mut senders, mut requests, mut principals) = Default::default();
        let letters = self.table.range(..).map(|(_, letter)| letter).filter(|it| it.dropped == 0);
        let mut letters: Vec<_> = letters
            .map(|letter| {
                let account = letter.origin.account;
                let of_sender = add(&mut senders, (account.principal, &letter.sender), letter);
                let of_request = add(&mut requests, account, letter);
                (of_sender.max(of_request).max(MODEST_BYTES), letter)
            })
            .collect();
        letters.sort_by_key(|(depth, _)| *depth);
        for (depth, letter) in &mut letters {
            *depth = add(&mut principals, letter.origin.account.principal, letter);
        }
        letters.sort_by_key(|(depth, _)| *depth);
        letters.into_iter().map(|(_, letter)| letter.clone()).collect()
    }
}

fn weight(letter: &Incident) -> u64 {
    if letter.dropped > 0 { 0 } else { letter.weight() }
}

impl Deref for DeadLetters {
    type Target = Table<u64, Arc<Incident>>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl Part for DeadLetters {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.table.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { table, bytes } = self;
        table.list(listing);
        listing.unsaved("DeadLetters::bytes", || bytes);
    }
}
