//! The dead letters of a kernel, and the calls that leave too many.
//!
//! A letter stays until an operator closes it. What is bounded is the work that makes them: calls that have left too many
//! are refused, and if what was admitted before goes on to leave far more, it is [stopped](crate::crank::admit::room) from sending.
//! Those may run anywhere, so every kernel [is told](crate::admission::limits).
//!
//! The failure of a call whose caller has not waited is listed too, but has no message and no request. Beyond a bound, a
//! vat's further ones are only counted, in one entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use crank_abi::VatId;

use crate::admission::limits::Culprits;
use crate::admission::usage::{Usage, change_sum};
use crate::api::origin::Account;
use crate::api::rules::{
    ADMITTED_LETTER_BYTES_MAX, LETTER_BYTES_MAX, TARGET_LETTER_BYTES, UNHEARD_BYTES_MAX,
};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, Incident};

/// All but the table follows from it, and is not saved.
pub(crate) struct DeadLetters {
    table: Table<u64, Arc<Incident>>,
    /// The bytes of each [target](Account::target), and the targets that have too many.
    targets: BTreeMap<Account, u64>,
    heavy: BTreeSet<Account>,
    /// No target counts here for more than its part, so a flood by way of one actor shuts only that actor's method.
    spread: Usage,
    /// For each vat, the bytes of the entries without a message, and the number of the one that counts the rest.
    unheard: BTreeMap<VatId, u64>,
    tallies: BTreeMap<VatId, u64>,
}

impl DeadLetters {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = Table::<u64, Arc<Incident>>::restore(Section::DeadLetters, saved)?;
        let all: Vec<_> = table.range(..).map(|(_, letter)| letter.clone()).collect();
        let (targets, heavy, unheard, tallies) = Default::default();
        let mut letters = Self { table, targets, heavy, spread: Usage::new(), unheard, tallies };
        all.iter().for_each(|letter| letters.count(letter, 1));
        Ok(letters)
    }

    pub fn add(&mut self, mut letter: Incident) {
        let is_full = |bytes: &u64| *bytes >= UNHEARD_BYTES_MAX;
        if letter.invocation.is_none() && self.unheard.get(&letter.vat).is_some_and(is_full) {
            let tally = self.tallies.get(&letter.vat).and_then(|number| self.table.get(number));
            let is_in_trade = letter.has_changed_escrow;
            letter = tally.map_or(letter, |tally| Incident::clone(tally));
            letter.has_changed_escrow |= is_in_trade;
            letter.dropped += 1;
            letter.failure.message = format!(
                "{} more calls from this vat have failed after their callers had ended; a replay finds them",
                letter.dropped
            );
        }
        self.set(letter.number, Some(letter));
    }

    /// Replaces a letter or, with nothing, closes it.
    pub fn set(&mut self, number: u64, letter: Option<Incident>) {
        let letter = letter.map(Arc::new);
        self.table.set(&number, letter.clone()).inspect(|old| self.count(old, -1));
        letter.inspect(|new| self.count(new, 1));
    }

    /// The calls that are to be refused, and those that are to send no more, until an operator has closed some of their letters.
    pub fn culprits(&self) -> [Culprits; 2] {
        [ADMITTED_LETTER_BYTES_MAX, LETTER_BYTES_MAX].map(|room| {
            let targets = self.heavy.iter().filter(|it| self.targets[it] >= room / 2);
            Culprits {
                methods: self.spread.calls_that_fill(room),
                targets: targets.copied().collect(),
            }
        })
    }

    fn count(&mut self, letter: &Incident, sign: i64) {
        let bytes = sign * letter.weight().cast_signed();
        if letter.dropped > 0 {
            self.tallies.remove(&letter.vat);
            self.tallies.extend((sign > 0).then_some((letter.vat, letter.number)));
        } else if letter.invocation.is_none() {
            change_sum(&mut self.unheard, letter.vat, bytes);
        } else {
            let target = letter.origin.account.target();
            let (before, after) = change_sum(&mut self.targets, target, bytes);
            self.spread.remove(target.into(), before.min(TARGET_LETTER_BYTES));
            self.spread.add(target.into(), after.min(TARGET_LETTER_BYTES));
            self.heavy.remove(&target);
            self.heavy.extend((after >= ADMITTED_LETTER_BYTES_MAX / 2).then_some(target));
        }
    }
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
        let Self { table, targets, heavy, spread, unheard, tallies } = self;
        table.list(listing);
        listing.unsaved("the dead letters' counts", || (targets, heavy, spread.describe()));
        listing.unsaved("the failures that nobody heard", || (unheard, tallies));
    }
}
