//! The rows that a task from before an upgrade takes out of a map, and where they go.
//!
//! Such a task sees only part of a row of a later [shape](crate::apps::shape). So the kernel keeps the whole of each that it
//! removes. If the task writes that key again, the migration is shown what was taken.
//!
//! If it adds a row under a new key, before or after, that may be the taken row, moved, or another that happens to follow. Both make
//! the same asks. So at the end of the crank the migration is asked. Where it does not know, an unchanged value has
//! moved, and any other is held back like one that cannot be converted, unless the taken row's new fields may go.
//!
//! A row that is written where another was is that one, changed, unless the migration says that it is not. Then the one may
//! have come from another key and the other may have gone to one, as in a swap. A swap that the migration does not
//! explain is [looked for](crate::apps::overwritten).
//!
//! A row that the task has read and taken out could go anywhere: to another map, the root value, a message or a result. The
//! kernel does not try to follow it there. While such a row is *out*, the task may only read, remove and sleep. A crank that does
//! more, ends the task or fails is held back, unless the migration lets the row's new fields go. So is the removal itself
//! if the task has done more since it first read such a row, for the copy may have gone ahead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use self::origin::origin;
use crate::actors::{Place, RowName};
use crate::api::rules::{ADDED_ROWS_MAX, ASK_FUEL, ROW_KEY_BYTES_MAX, TAKEN_BYTES_MAX};
use crate::apps::overwritten::{Change, Overwritten};
use crate::apps::shape::{Doubt, Lens};
use crate::collections::stored::Stored;
use crate::crank::reader::Halt;
use crate::{Fault, NAME_BYTES_MAX};

mod origin;

/// The rows of a later shape that a task has removed in its earlier cranks, and has not put anywhere.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Taken {
    rows: BTreeMap<RowName, Stored>,
    /// What they count against [`TAKEN_BYTES_MAX`].
    bytes: usize,
    /// The maps and keys of the last new rows that it has added.
    added: VecDeque<(String, Vec<u8>)>,
    /// The maps in which it has read a row of another shape. It cannot have a part of a row of any other.
    read: BTreeSet<String>,
    /// Those of `rows` that are out.
    out: BTreeSet<RowName>,
    overwritten: Overwritten,
    /// Whether it has done more than read, remove and sleep in a crank by whose end it had read such a row.
    has_outlet: bool,
}

impl Taken {
    pub fn bytes(&self) -> usize {
        let added = self.added.iter().map(|(map, key)| map.len() + key.len());
        let names = added.chain(self.read.iter().map(String::len)).sum::<usize>();
        self.bytes + names + self.overwritten.bytes()
    }

    pub fn has_any_out(&self) -> bool {
        !self.out.is_empty()
    }

    /// Takes in a crank that is committed. Beyond its limit, a row is not kept, and then none is out.
    pub fn keep(&mut self, crank: Moves) {
        self.added.extend(crank.added);
        self.added.drain(..self.added.len().saturating_sub(ADDED_ROWS_MAX));
        self.read.extend(crank.read);
        self.has_outlet |= crank.has_outlet && !self.read.is_empty();
        self.overwritten.keep(crank.overwritten);
        if crank.has_settled {
            self.out.clear();
        }
        for (row, value) in crank.taken {
            self.out.remove(&row);
            self.bytes -= self.rows.remove(&row).as_ref().map_or(0, weight);
            if let Some(value) = value.filter(|_| self.bytes < TAKEN_BYTES_MAX) {
                self.bytes += weight(&value);
                self.out.extend(crank.out.contains(&row).then(|| row.clone()));
                self.rows.insert(row, value);
            }
        }
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.overwritten.check()?;
        self.rows.values().try_for_each(Stored::check)
    }
}

/// A row's name is counted as the longest.
fn weight(value: &Stored) -> usize {
    value.len() + NAME_BYTES_MAX + ROW_KEY_BYTES_MAX
}

/// What one crank of old code has taken out and put in.
#[derive(Default)]
pub(crate) struct Moves {
    /// With nothing for a row that it has put somewhere.
    taken: BTreeMap<RowName, Option<Stored>>,
    /// By map and key. A map from which it has taken a row has an entry too.
    written: BTreeMap<String, BTreeMap<Vec<u8>, Written>>,
    /// The rows that were found under another key.
    moved: BTreeSet<RowName>,
    /// The maps and keys of the rows that were found to be new.
    added: Vec<(String, Vec<u8>)>,
    read: BTreeSet<String>,
    /// The rows that it has taken out of a map which the task had read.
    out: BTreeSet<RowName>,
    overwritten: Overwritten,
    /// Whether it has done more than read, remove and sleep.
    pub has_outlet: bool,
    /// Whether the rows that were out before it need no further watching.
    has_settled: bool,
}

struct Written {
    /// In the code's own shape.
    value: Vec<u8>,
    /// The row that was last there before this crank wrote the key.
    replaced: Option<Stored>,
}

/// Written rows of one map, with their keys.
type Rows = Vec<(Vec<u8>, Written)>;

/// Rows that would lose something as new rows, by the value that the old code sees in them.
type Candidates = BTreeMap<Vec<u8>, Vec<(RowName, Stored)>>;

impl Moves {
    /// Notes that the code was shown a row of another shape.
    #[cold]
    pub fn read(&mut self, map: &str) {
        self.read.insert(map.into());
    }

    pub fn has_read(&self, earlier: &Taken, map: &str) -> bool {
        self.read.contains(map) || earlier.read.contains(map)
    }

    /// Notes a removal, with the row if it has a later shape.
    pub fn take(&mut self, earlier: &Taken, (map, key): (&str, &[u8]), later: Option<Stored>) {
        if later.is_some() {
            if self.has_read(earlier, map) {
                self.out.insert(RowName::new(map, key));
            }
            self.taken.insert(RowName::new(map, key), later);
            self.written.entry(map.into()).or_default();
        }
        if let Some(written) = self.written.get_mut(map) {
            written.remove(key);
        }
    }

    /// Notes that the root value and all these places are to go. Fails if the task may have copied a part of one.
    #[cold]
    pub fn destroy(
        &mut self,
        earlier: &Taken,
        places: &[Place],
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        let actors = &lens.state.actors;
        if let Some(root) = actors.root(lens.name)? {
            lens.check_drop(None, root, Doubt::Removal, fuel)?;
        }
        for place in places {
            if let Place::Row(row) = place
                && self.has_read(earlier, row.map())
                && let Some(whole) = actors.row(lens.name, row.map(), row.map_and_key().1)?
            {
                lens.check_drop(Some(row.map()), whole, Doubt::Removal, fuel)?;
            }
        }
        self.written.clear();
        Ok(())
    }

    /// Notes a write in place of the `stored` row. Gives that, or else the row that the task took from there.
    pub fn put(
        &mut self,
        earlier: &Taken,
        (map, key): (&str, &[u8]),
        value: &[u8],
        stored: Option<Stored>,
    ) -> Option<Stored> {
        let replaced = stored.or_else(|| {
            let row = RowName::new(map, key);
            let taken =
                self.taken.get(&row).map_or(earlier.rows.get(&row), Option::as_ref)?.clone();
            self.taken.insert(row, None);
            Some(taken)
        });
        let written = self.written.entry(map.into()).or_default().entry(key.into());
        written
            .or_insert_with(|| Written { value: Vec::new(), replaced: replaced.clone() })
            .value = value.into();
        replaced
    }

    /// Whether the crank's end has anything to follow or to check.
    pub fn has_any(&self, earlier: &Taken) -> bool {
        !(self.written.is_empty() && self.out.is_empty() && earlier.out.is_empty())
    }

    /// Fails if the crank, whose moves have been followed, could part a row from what the code cannot see of it.
    #[cold]
    pub fn check_drops(
        &mut self,
        earlier: &Taken,
        goes_on: bool,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        self.overwritten.check_room(&earlier.overwritten, goes_on, lens, fuel)?;
        let bytes = earlier.bytes + self.taken.values().flatten().map(weight).sum::<usize>();
        // Other code may have made a row anew, which would now be kept in the place of one that is out.
        let takes_again = self.taken.iter().any(|it| it.1.is_some() && earlier.out.contains(it.0));
        let may_wait = goes_on && !self.has_outlet && !takes_again && bytes < TAKEN_BYTES_MAX;
        if may_wait && (!earlier.has_outlet || self.out.is_empty()) {
            return Ok(());
        }
        let before = earlier.out.iter().filter(|row| !matches!(self.taken.get(row), Some(None)));
        let before = before.filter_map(|row| Some((row, earlier.rows.get(row)?)));
        let now = self.out.iter().filter_map(|row| Some((row, self.taken.get(row)?.as_ref()?)));
        for (row, whole) in before.chain(now) {
            lens.check_drop(Some(row.map()), whole.read()?, Doubt::Removal, fuel)?;
        }
        if !may_wait {
            self.out.clear();
            self.has_settled = true;
        }
        Ok(())
    }

    /// Finds the written rows that were moved, or whose forerunners were, and gives what to store for each.
    #[cold]
    pub fn follow(
        &mut self,
        earlier: &Taken,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<BTreeMap<RowName, Vec<u8>>, Halt> {
        let mut stores = BTreeMap::new();
        for (map, written) in std::mem::take(&mut self.written) {
            let copies =
                earlier.added.iter().filter(|it| it.0 == map && !written.contains_key(&it.1));
            let copies: BTreeSet<_> = copies.map(|(_, key)| key).collect();
            let has_read = self.has_read(earlier, &map);
            let (strangers, unexplained) = sort_out(written, has_read, lens, &map, fuel)?;
            let mut candidates = Candidates::new();
            if !strangers.is_empty() {
                candidates = self.candidates(earlier, &strangers, lens, &map, fuel)?;
            }
            for (key, Written { value, .. }) in &strangers {
                if let Some(whole) = self.complete(&mut candidates, lens, &map, value, fuel)? {
                    stores.insert(RowName::new(&map, key), whole);
                }
            }
            for (key, written) in strangers.iter().chain(&unexplained).filter(|_| has_read) {
                let has_come = stores.contains_key(&RowName::new(&map, key));
                self.watch(earlier, (&map, key), written, has_come, lens, fuel)?;
            }
            for (key, Written { value, replaced }) in strangers {
                let row = RowName::new(&map, &key);
                if stores.contains_key(&row) {
                    continue;
                }
                if replaced.is_none() {
                    self.added.push((map.clone(), key));
                } else if self.moved.contains(&row) {
                    // What has gone to another key does not also stay.
                    stores.insert(row, lens.keep(Some(&map), &value, None, fuel)?.into());
                }
            }

            // A row that was added before an await may be a copy of one that is only now removed.
            if !copies.is_empty() {
                candidates = self.candidates(&Taken::default(), &[], lens, &map, fuel)?;
            }
            for key in copies {
                if !candidates.is_empty()
                    && let Some(value) = lens.own_row(&map, key, fuel)?
                    && let Some(whole) = self.complete(&mut candidates, lens, &map, value, fuel)?
                {
                    stores.insert(RowName::new(&map, key), whole);
                }
            }
        }
        Ok(stores)
    }

    /// Looks at a written row for a move that has not been followed. `has_come` says that its value was followed there.
    fn watch(
        &mut self,
        earlier: &Taken,
        (map, key): (&str, &[u8]),
        Written { value, replaced }: &Written,
        has_come: bool,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        let replaced = replaced.as_ref().filter(|_| !self.moved.contains(&RowName::new(map, key)));
        if has_come {
            // The row that was there has made way for it, with all its fields.
            let drop = |row: &Stored| lens.check_drop(Some(map), row.read()?, Doubt::Removal, fuel);
            return replaced.map_or(Ok(()), drop);
        }
        let (mut before, mut at_stake) = (None, None);
        if let Some(row) = replaced {
            let partial = lens.show_if_partial(map, row.read()?, fuel)?;
            at_stake = partial.is_some().then(|| row.clone());
            before = Some(match partial {
                Some(seen) => seen,
                None => lens.show(Some(map), row.read()?, fuel)?.into_owned(),
            });
        }
        if before.as_ref() == Some(value) {
            return Ok(());
        }
        let change = Change { map, key, before: before.as_deref(), after: value };
        self.overwritten.note(&earlier.overwritten, change, at_stake, lens, fuel)
    }

    /// If a value is one of the candidates, moved, gives it with what the code could not see.
    fn complete(
        &mut self,
        candidates: &mut Candidates,
        lens: Lens<'_>,
        map: &str,
        value: &[u8],
        fuel: &mut u64,
    ) -> Result<Option<Vec<u8>>, Halt> {
        let Some((from, taken)) = origin(candidates, lens, map, value, fuel)? else {
            return Ok(None);
        };
        self.taken.insert(from.clone(), None);
        self.moved.insert(from);
        Ok(Some(lens.keep(Some(map), value, Some(taken.read()?), fuel)?.into()))
    }

    fn candidates(
        &self,
        earlier: &Taken,
        strangers: &[(Vec<u8>, Written)],
        lens: Lens<'_>,
        map: &str,
        fuel: &mut u64,
    ) -> Result<Candidates, Halt> {
        let rows = RowName::new(map, &[])..RowName::end_of(map);
        let before = earlier.rows.range(rows.clone()).filter(|it| !self.taken.contains_key(it.0));
        let now = self.taken.range(rows).filter_map(|(row, value)| Some((row, value.as_ref()?)));
        let replaced = strangers
            .iter()
            .filter_map(|(key, it)| Some((RowName::new(map, key), it.replaced.as_ref()?)));
        let mut candidates = Candidates::new();
        for (row, taken) in before.chain(now).map(|(row, it)| (row.clone(), it)).chain(replaced) {
            *fuel += ASK_FUEL;
            if let Some(seen) = lens.show_if_partial(map, taken.read()?, fuel)? {
                candidates.entry(seen).or_default().push((row, taken.clone()));
            }
        }
        Ok(candidates)
    }
}

/// The written rows that had no forerunner or that the migration says are not their forerunners, and those of which it says nothing.
fn sort_out(
    written: BTreeMap<Vec<u8>, Written>,
    has_read: bool,
    lens: Lens<'_>,
    map: &str,
    fuel: &mut u64,
) -> Result<(Rows, Rows), Halt> {
    let (mut strangers, mut unexplained, mut answers) = (Vec::new(), Vec::new(), true);
    for (key, row) in written {
        let is_same = match &row.replaced {
            None => Some(false),
            // Most migrations have no answer for any row, and a task that has read none has no part of one.
            Some(_) if !answers && !has_read => None,
            Some(replaced) => {
                let answer = lens
                    .show(Some(map), replaced.read()?, fuel)
                    .and_then(|seen| lens.is_move(map, &seen, &row.value, fuel))
                    .or_else(|halt| halt.into_failure().map(|_| None))?;
                answers = answer.is_some();
                answer
            }
        };
        match is_same {
            Some(true) => {}
            Some(false) => strangers.push((key, row)),
            None => unexplained.push((key, row)),
        }
    }
    Ok((strangers, unexplained))
}
