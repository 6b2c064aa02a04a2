//! The dead letters of a kernel, within a bound in bytes.
//!
//! A letter that is kept stays until an operator closes it. A sender or a request that has very many loses its further
//! ones, which costs nobody else a letter. Letters from many senders are all kept, and the calls that cause them are
//! [refused](crate::limits) instead. Only if work that was admitted before goes on to fill many times that room are its letters
//! dropped too. None goes in silence: for each principal, one stays to say how many were dropped.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use crank_abi::VatId;

use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::rules::{ADMITTED_LETTER_BYTES_MAX, LETTER_BYTES_MAX, OWN_LETTER_BYTES_MAX};
use crate::table::Table;
use crate::usage::{Account, Calls, Usage};
use crate::{ActorId, Fault, Incident};

/// A principal, and the actor that sent for it. Where that is not known, the letter's vat stands in.
type Sender = ([u8; 4], Result<ActorId, VatId>);

/// All but the table follows from it, and is not saved.
pub(crate) struct DeadLetters {
    table: Table<u64, Arc<Incident>>,
    usage: Usage,
    senders: BTreeMap<Sender, u64>,
    /// For each principal, the number of the letter that says how many were dropped. It counts for nothing above.
    notes: BTreeMap<[u8; 4], u64>,
}

impl DeadLetters {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = Table::<u64, Arc<Incident>>::restore(Section::DeadLetters, saved)?;
        let all: Vec<_> = table.range(..).map(|(_, letter)| letter.clone()).collect();
        let (senders, notes) = Default::default();
        let mut letters = Self { table, usage: Usage::new(), senders, notes };
        all.iter().for_each(|letter| letters.count(letter));
        Ok(letters)
    }

    pub fn add(&mut self, letter: Incident) {
        let letter = if self.has_room_for(&letter) { letter } else { self.note_of(letter) };
        self.set(letter.number, Some(letter));
    }

    /// Replaces a letter or, with nothing, closes it.
    pub fn set(&mut self, number: u64, letter: Option<Incident>) {
        let letter = letter.map(Arc::new);
        self.table.set(&number, letter.clone()).inspect(|old| self.discount(old));
        letter.inspect(|new| self.count(new));
    }

    /// The calls that are to be refused, until an operator has closed some of their letters.
    pub fn calls_with_too_many(&self) -> Vec<Calls> {
        self.usage.calls_that_fill(ADMITTED_LETTER_BYTES_MAX)
    }

    fn has_room_for(&self, letter: &Incident) -> bool {
        let (account, weight) = (letter.origin.account, letter.weight());
        let held = self.usage.held(account);
        let of_sender = self.senders.get(&sender(letter)).copied().unwrap_or(0);
        let of_request = if account == Account::default() { 0 } else { held.request };
        of_sender.max(of_request) < OWN_LETTER_BYTES_MAX
            && (held.total < LETTER_BYTES_MAX
                || held.has_modest_principal(weight, LETTER_BYTES_MAX)
                || held.is_apart_from_floods(weight, LETTER_BYTES_MAX))
    }

    /// Its principal's note, with one more letter dropped. The first such letter becomes that note.
    fn note_of(&self, letter: Incident) -> Incident {
        let note = self.notes.get(&letter.origin.account.principal);
        let note = note.and_then(|number| self.table.get(number));
        let mut note = note.map_or(letter, |note| Incident::clone(note));
        note.dropped += 1;
        note.invocation.iter_mut().for_each(|call| call.argument = Bytes::new());
        note.failure.message = format!(
            "{} dead letters of this one's principal were dropped, since it had too many; a replay finds them",
            note.dropped
        );
        note
    }

    fn count(&mut self, letter: &Incident) {
        if letter.dropped > 0 {
            self.notes.insert(letter.origin.account.principal, letter.number);
            return;
        }
        self.usage.add(letter.origin, letter.weight());
        *self.senders.entry(sender(letter)).or_default() += letter.weight();
    }

    fn discount(&mut self, letter: &Incident) {
        if letter.dropped > 0 {
            self.notes.remove(&letter.origin.account.principal);
            return;
        }
        self.usage.remove(letter.origin, letter.weight());
        let left = self.senders.remove(&sender(letter)).expect("it was counted") - letter.weight();
        self.senders.extend((left > 0).then(|| (sender(letter), left)));
    }
}

fn sender(letter: &Incident) -> Sender {
    (letter.origin.account.principal, letter.sender.clone().ok_or(letter.vat))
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
        let Self { table, usage, senders, notes } = self;
        table.list(listing);
        listing.unsaved("the dead letters' counts", || (usage.describe(), senders, notes));
    }
}
