//! What a client's read shows of the parts that are open at its actor.
//!
//! A part that has voted may be committed at its root, and its client may have the answer. So the read asks those roots, as it
//! would ask branches: each kernel says which commits it has decided and not had acknowledged, while it and the home stand still.
//! The view sees the state of that moment together with exactly those parts. It waits for no transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use crank_abi::{Address, Ask, Rows, home_id};
use serde::{Deserialize, Serialize};

use crate::actors::{ActorName, Actors, Place, RowName, Span};
use crate::collections::encoding::{append, take};
use crate::crank::parts::branches::Branches;
use crate::escrow::{Part, Sums};
use crate::guest::Halt;
use crate::messages::txn::{AttemptId, Commit, Dropped, TxnMessage};
use crate::state::State;
use crate::txn::locks::{Item, Lock};
use crate::txn::prepared::start_of_dropped;
use crate::txn::record::{Record, Wait};
use crate::{Fault, KernelId};

/// The commits that a kernel has decided, and that other kernels may not have applied yet.
#[derive(Debug, Default)]
pub struct Decisions(pub(crate) Vec<Commit>);

/// What one part that has voted would add to an escrow. Each change has the number of its call.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenChanges {
    id: AttemptId,
    changes: Vec<(u32, String, i64)>,
}

/// What follows a branch's [`Part`] in its result. Either list may be missing, if it is empty.
#[derive(Default)]
pub(crate) struct Outlook {
    pub open: Vec<OpenChanges>,
    pub decided: Vec<Commit>,
}

/// The values that decided parts have written, over those of one actor.
#[derive(Default)]
pub(crate) struct Overlay {
    values: BTreeMap<Place, Option<Vec<u8>>>,
    base: Base,
}

/// What lies in all other places.
#[derive(Default, PartialEq, Eq)]
enum Base {
    #[default]
    Store,
    /// The values are [the last state](crate::crank::last_state) of a destroyed actor.
    Nothing,
    /// They are that state's fields, and its rows were not kept.
    Unknown,
}

impl Outlook {
    /// Reads a whole result.
    pub fn read(result: &[u8]) -> Option<(Part<&str>, Self)> {
        if result.is_empty() {
            return Some(Default::default());
        }
        let (part, rest) = postcard::take_from_bytes(result).ok()?;
        let (open, rest) = take(rest).unwrap_or_default();
        Some((part, Self { open, decided: take(rest).map(|it| it.0).unwrap_or_default() }))
    }
}

impl OpenChanges {
    pub fn root(&self, state: &State) -> KernelId {
        state.mail.slots.owner(self.id.txn.vat)
    }

    /// Adds them to an actor's sums, if their root has committed.
    pub fn add_to(&self, sums: &mut Sums, decided: &BTreeMap<AttemptId, Dropped>) {
        let Some(dropped) = decided.get(&self.id) else { return };
        for (_, asset, change) in self.changes.iter().filter(|it| !dropped.contains(it.0)) {
            sums.add(0, &[(asset, *change)]);
        }
    }
}

impl State {
    /// The parts that hold this lock and have voted, in any order. Any other transaction is certainly undecided.
    fn voters(&self, actor: &ActorName, item: Item<'_>) -> impl Iterator<Item = &Record> {
        let locks = Some(&self.txns.locks).filter(|it| !it.is_empty());
        let holders = locks.map(|it| it.unordered_holders(Lock::of(actor, item)));
        holders
            .into_iter()
            .flatten()
            .filter_map(|it| self.txns.get(it.txn))
            .filter(|it| matches!(it.wait, Wait::Decision))
    }

    /// The other kernels that decide what a view of an actor shows, unless it is split or has no such type.
    pub fn roots_at_whole(&self, actor: Address<'_>) -> Result<Option<BTreeSet<KernelId>>, Fault> {
        let Some(name) = self.apps.vat_of(actor).map(|vat| ActorName::new(vat, actor)) else {
            return Ok(None);
        };
        let status = crate::parts::rows::Rows::new(&self.actors, &name).status()?;
        let voters = self.voters(&name, Item::State).chain(self.voters(&name, Item::Escrow));
        let roots = voters.map(|it| self.mail.slots.owner(it.id().vat)).filter(|it| *it != self.id);
        Ok(status.is_none_or(|it| it.split().branches == 0).then(|| roots.collect()))
    }

    /// What those parts would add to one asset of a home or a branch, or to all.
    pub fn open_changes(&self, part: Address<'_>, only: Option<&str>) -> Vec<OpenChanges> {
        let Some(name) = &self.apps.vat_of(part).map(|vat| ActorName::new(vat, part)) else {
            return Vec::new();
        };
        let of = |record: &Record| {
            let own = record
                .holds
                .iter()
                .filter(|it| it.0 == name && only.is_none_or(|only| only == it.1));
            let assets = BTreeMap::from_iter(own.map(|(_, asset, hold)| (hold.number, asset)));
            let changes = record.prepared.changes();
            let changes = changes.filter_map(|(call, hold, change)| {
                Some((call, (*assets.get(&hold)?).into(), change))
            });
            Some(OpenChanges { id: record.terms.id, changes: changes.collect() })
                .filter(|it| !it.changes.is_empty())
        };
        let mut all = Vec::from_iter(self.voters(name, Item::Escrow).filter_map(of));
        all.sort_unstable_by_key(|it| it.id);
        all
    }

    /// The commits that this kernel has decided, and that some part may lack.
    pub fn decided(&self) -> Vec<&Commit> {
        let by_id = BTreeMap::from_iter(self.txns.decisions.iter().map(|it| (it.id, it)));
        by_id.into_values().collect()
    }

    /// Those of them that a read of this actor needs, or of any actor on this kernel if it names none.
    pub fn decided_for(&self, actor: Option<Address<'_>>) -> Vec<&Commit> {
        let vat = actor.and_then(|it| self.apps.vat_of(Address { id: home_id(it.id), ..it }));
        match vat.map(|it| self.mail.slots.owner(it)).or(actor.is_none().then_some(self.id)) {
            Some(home) => self.txns.decisions.concerning(home).collect(),
            None => self.decided(),
        }
    }

    /// Has this kernel's parts in these commits told of them.
    pub fn queue_commits<'a>(&mut self, commits: impl Iterator<Item = &'a Commit>) {
        for commit in commits {
            if let Some(source) = self.txns.get(commit.id.txn).map(Record::source) {
                let own = self.mail.slots.vat_on(self.id);
                self.signal_for(source, own, &TxnMessage::Commit(commit.clone()));
            }
        }
    }

    /// Ends a branch's result with what it knows of open transactions.
    pub fn add_outlook(&self, result: &mut Vec<u8>, branch: Address<'_>, only: Option<&str>) {
        append(result, &self.open_changes(branch, only));
        append(result, &self.decided_for(Some(branch)));
    }

    /// The result of a kernel that is asked only what it has decided.
    pub fn result_of_root(&self, actor: Address<'_>) -> Vec<u8> {
        let mut result = Vec::new();
        append(
            &mut result,
            &(Part::<&str>::default(), [0_u8; 0].as_slice(), self.decided_for(Some(actor))),
        );
        result
    }

    /// What a client's view must see besides an actor's stored values. It ends the run if roots must be asked first.
    pub fn overlay(&self, actor: &ActorName, branches: &Branches<'_>) -> Result<Overlay, Halt> {
        let has_locked = |it: &&Record| it.holds.is_locked(actor);
        let voters = self
            .voters(actor, Item::State)
            .chain(self.voters(actor, Item::Escrow).filter(has_locked));
        let (voters, mut overlay) = (Vec::from_iter(voters), Overlay::default());
        let root = |record: &Record| self.mail.slots.owner(record.id().vat);
        // The view may go on to its amounts, and must then not have to ask a second time.
        let ask_roots = || {
            let all = self.voters(actor, Item::State).chain(self.voters(actor, Item::Escrow));
            branches.want_roots(self, all.map(root))
        };
        if !branches.has_roots(self, voters.iter().copied().map(root)) {
            return Err(ask_roots());
        }
        for record in voters {
            let Some(dropped) = branches.decided(self)?.get(&record.terms.id) else { continue };
            if has_locked(&record) {
                if !branches.asks_roots() {
                    continue;
                }
                // It makes or destroys the actor, so its commit is on the way and nothing else is.
                return Err(ask_roots());
            }
            let writes = &record.prepared.writes;
            let end = start_of_dropped(&record.prepared.served, dropped)
                .map_or(writes.len(), |it| it.writes);
            for (_, place, value) in writes[..end].iter().filter(|it| it.0 == *actor) {
                let value = value.as_ref().map(|it| it.read().map(|it| it.to_vec())).transpose()?;
                overlay.values.insert(place.clone(), value);
            }
        }
        Ok(overlay)
    }
}

impl Overlay {
    pub fn of_destroyed(values: BTreeMap<Place, Option<Vec<u8>>>, has_rows: bool) -> Self {
        Self { values, base: if has_rows { Base::Nothing } else { Base::Unknown } }
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.base == Base::Store
    }

    /// Fails if a view asks for what a destroyed actor has not left.
    pub fn check(&self, ask: &Ask<'_>) -> Result<(), Halt> {
        match (ask, &self.base) {
            (Ask::Get { .. } | Ask::Range { .. }, Base::Unknown) => Err(Halt::violation(
                "the actor is destroyed, and its rows were too large to keep for its guard",
            )),
            (Ask::Escrow(_), Base::Nothing | Base::Unknown) => {
                Err(Halt::violation("the actor is destroyed, and its guard cannot read its escrow"))
            }
            _ => Ok(()),
        }
    }

    /// The value in a place where the store has this one.
    pub fn over<'a>(&'a self, place: &Place, stored: Option<&'a [u8]>) -> Option<&'a [u8]> {
        self.values.get(place).map_or(stored.filter(|_| self.base == Base::Store), Option::as_deref)
    }

    /// The rows of a span. Like the store, it may give fewer than were asked for.
    pub fn range<'a>(
        &'a self,
        actors: &'a Actors,
        actor: &ActorName,
        span: &Span<'_>,
    ) -> Result<Rows<'a>, Fault> {
        let row = |key| Place::Row(RowName::new(span.map, key));
        let (from, until) =
            (row(span.from), span.until.map_or_else(|| Place::Row(RowName::end_of(span.map)), row));
        if until <= from {
            return Ok(Rows::default());
        }
        let written = self.values.range((Bound::Included(from), Bound::Excluded(until)));
        let written = written.filter_map(|(place, value)| match place {
            Place::Row(row) => Some((row.map_and_key().1, value.as_deref())),
            _ => None,
        });
        let mut rows = BTreeMap::from_iter(written);
        // Stored rows are read until one of them stays, so that the reader can go on after it.
        let (mut rest_from, mut rest_until) = (span.from.to_vec(), span.until);
        let last = loop {
            if self.base != Base::Store {
                break None;
            }
            let stored =
                actors.range(actor, &Span { from: &rest_from, until: rest_until, ..*span })?;
            let mut has_any = false;
            for &(key, value) in &stored.rows {
                has_any |= rows.entry(key).or_insert(Some(value)).is_some();
            }
            match stored.rows.last().filter(|_| stored.more) {
                Some(&(last, _)) if !has_any && span.reverse => rest_until = Some(last),
                Some(&(last, _)) if !has_any => rest_from = [last, &[0]].concat(),
                last => break last.map(|it| it.0),
            }
        };
        let is_reached = |key: &[u8]| {
            last.is_none_or(|last| if span.reverse { key >= last } else { key <= last })
        };
        let mut rows =
            Vec::from_iter(rows.into_iter().filter_map(|(key, value)| Some((key, value?))));
        rows.retain(|row| is_reached(row.0));
        if span.reverse {
            rows.reverse();
        }
        let more = last.is_some() || rows.len() > span.limit as usize;
        rows.truncate(span.limit as usize);
        Ok(Rows { rows, more })
    }
}
