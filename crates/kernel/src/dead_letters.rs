//! The dead letters of a kernel, within a bound in bytes.
//!
//! When they outgrow it, whoever has the most loses its newest: first among principals, and then among a principal's
//! senders and requests. So a flood of failures costs only its own letters. Nor do those go in silence. For each
//! principal, one letter stays to say how many were dropped, until an operator discards it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use crank_abi::Address;

use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::rules::DEAD_LETTER_BYTES_MAX;
use crate::table::Table;
use crate::undo::Receiver;
use crate::usage::{Account, Origin};
use crate::{Fault, Incident};

/// Room is made for many letters at once, since that takes a look at them all.
const BYTES_AFTER_DROP: u64 = DEAD_LETTER_BYTES_MAX / 8 * 7;

pub(crate) struct DeadLetters {
    table: Table<u64, Arc<Incident>>,
    /// Of those that may be dropped. It follows from them, so it is not saved.
    bytes: u64,
    /// The letters' numbers, by request, sender and receiver. It follows from them too.
    routes: BTreeSet<(Route, u64)>,
}

type Route = (Account, Receiver, Receiver);

fn route(origin: Origin, from: Address<'_>, to: Address<'_>) -> Route {
    (origin.account, Receiver::new(to, from), Receiver::new(from, to))
}

fn entry(letter: &Incident) -> Option<(Route, u64)> {
    let (from, to) = (letter.sender.as_ref()?, &letter.invocation.as_ref()?.actor);
    Some((route(letter.origin, from.address(), to.address()), letter.number))
}

impl DeadLetters {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = Table::<u64, Arc<Incident>>::restore(Section::DeadLetters, saved)?;
        let letters = || table.range(..).map(|(_, letter)| &**letter);
        let (bytes, routes) = (letters().map(weight).sum(), letters().filter_map(entry).collect());
        Ok(Self { table, bytes, routes })
    }

    pub fn of_route(&self, origin: Origin, from: Address<'_>, to: Address<'_>) -> Option<u64> {
        let route = route(origin, from, to);
        self.routes.range((route, 0)..=(route, u64::MAX)).next().map(|(_, number)| *number)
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
        let new = letter.as_ref().and_then(entry);
        if let Some(old) = self.table.set(&number, letter.map(Arc::new)) {
            self.bytes -= weight(&old);
            entry(&old).iter().for_each(|old| _ = self.routes.remove(old));
        }
        self.routes.extend(new);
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
                (of_sender.max(add(&mut requests, account, letter)), letter)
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
        let Self { table, bytes, routes } = self;
        listing.unsaved("DeadLetters::routes", || routes);
        table.list(listing);
        listing.unsaved("DeadLetters::bytes", || bytes);
    }
}
