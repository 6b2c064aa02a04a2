//! The rows that a task from before an upgrade takes out of a map, and where they go.
//!
//! Such a task sees only part of a row of a later [shape](crate::shape). So the kernel keeps the whole of each that it
//! removes. If the task writes that key again, the migration is shown what was taken.
//!
//! If it adds a row under a new key, before or after, that may be the taken row, moved, or another that happens to follow. Both make
//! the same asks. So at the end of the crank the migration is asked. Where it does not know, an unchanged value has
//! moved, and any other is held back like one that cannot be converted.
//!
//! A row that is written where another was is that one, changed, unless the migration says that it is not. Then the one may
//! have come from another key and the other may have gone to one, as in a swap.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::actors::RowName;
use crate::reader::Halt;
use crate::rules::{ADDED_ROWS_MAX, ASK_FUEL, ROW_KEY_BYTES_MAX, TAKEN_BYTES_MAX};
use crate::shape::Lens;
use crate::stored::Stored;
use crate::{Fault, NAME_BYTES_MAX};

/// The rows of a later shape that a task has removed in its earlier cranks, and has not put anywhere.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Taken {
    rows: BTreeMap<RowName, Stored>,
    /// What they count against [`TAKEN_BYTES_MAX`].
    bytes: usize,
    /// The maps and keys of the last new rows that it has added.
    added: VecDeque<(String, Vec<u8>)>,
}

impl Taken {
    pub fn bytes(&self) -> usize {
        self.bytes + self.added.iter().map(|(map, key)| map.len() + key.len()).sum::<usize>()
    }

    /// Takes in a crank that is committed. Beyond its limit, a task is taken to delete rows for good.
    pub fn keep(&mut self, crank: Moves) {
        self.added.extend(crank.added);
        self.added.drain(..self.added.len().saturating_sub(ADDED_ROWS_MAX));
        for (row, value) in crank.taken {
            self.bytes -= self.rows.remove(&row).as_ref().map_or(0, weight);
            if let Some(value) = value.filter(|_| self.bytes < TAKEN_BYTES_MAX) {
                self.bytes += weight(&value);
                self.rows.insert(row, value);
            }
        }
    }

    pub fn check(&self) -> Result<(), Fault> {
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
}

struct Written {
    /// In the code's own shape.
    value: Vec<u8>,
    /// The row that was last there before this crank wrote the key.
    replaced: Option<Stored>,
}

/// Rows that would lose something as new rows, by the value that the old code sees in them.
type Candidates = BTreeMap<Vec<u8>, Vec<(RowName, Stored)>>;

impl Moves {
    /// Notes a removal, with the row if it has a later shape.
    pub fn take(&mut self, map: &str, key: &[u8], later: Option<Stored>) {
        if later.is_some() {
            self.taken.insert(RowName::new(map, key), later);
            self.written.entry(map.into()).or_default();
        }
        if let Some(written) = self.written.get_mut(map) {
            written.remove(key);
        }
    }

    /// Notes that every row is gone.
    pub fn destroy(&mut self) {
        self.written.clear();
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

    pub fn has_any(&self) -> bool {
        !self.written.is_empty()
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
            let strangers = strangers(written, lens, &map, fuel)?;
            let mut candidates = Candidates::new();
            if !strangers.is_empty() {
                candidates = self.candidates(earlier, &strangers, lens, &map, fuel)?;
            }
            for (key, Written { value, .. }) in &strangers {
                if let Some(whole) = self.complete(&mut candidates, lens, &map, value, fuel)? {
                    stores.insert(RowName::new(&map, key), whole);
                }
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

/// The written rows that had no forerunner, or that the migration says are not their forerunners.
fn strangers(
    written: BTreeMap<Vec<u8>, Written>,
    lens: Lens<'_>,
    map: &str,
    fuel: &mut u64,
) -> Result<Vec<(Vec<u8>, Written)>, Halt> {
    let (mut strangers, mut answers) = (Vec::new(), true);
    for (key, row) in written {
        let is_same = match &row.replaced {
            None => false,
            // Most migrations have no answer for any row, and to ask for each would double the cost of every write.
            Some(_) if !answers => true,
            Some(replaced) => {
                let answer = lens
                    .show(Some(map), replaced.read()?, fuel)
                    .and_then(|seen| lens.is_move(map, &seen, &row.value, fuel))
                    .or_else(|halt| halt.into_failure().map(|_| None))?;
                answers = answer.is_some();
                answer != Some(false)
            }
        };
        if !is_same {
            strangers.push((key, row));
        }
    }
    Ok(strangers)
}

/// Takes out the candidate that has become a value. One that looks the same is the likeliest, so it is tried first.
fn origin(
    candidates: &mut Candidates,
    lens: Lens<'_>,
    map: &str,
    value: &[u8],
    fuel: &mut u64,
) -> Result<Option<(RowName, Stored)>, Halt> {
    let (mut found, mut is_in_doubt) = (Vec::new(), false);
    let others = candidates.keys().filter(|seen| *seen != value);
    for seen in candidates.get_key_value(value).map(|(seen, _)| seen).into_iter().chain(others) {
        match lens.is_move(map, seen, value, fuel)? {
            Some(true) | None if seen == value => {
                found.push(seen.clone());
                break;
            }
            Some(true) => found.push(seen.clone()),
            Some(false) => {}
            None => is_in_doubt = true,
        }
    }
    let [seen] = &found[..] else {
        return if is_in_doubt || !found.is_empty() { Err(lens.doubt_move(map)) } else { Ok(None) };
    };
    let mut rows = candidates.remove(seen).expect("it was just found");
    let last = rows.pop().expect("no list is empty");
    for (_, other) in &rows {
        *fuel += 1 + other.len() as u64 / 8;
        if other.read()? != last.1.read()? {
            return Err(lens.doubt_move(map));
        }
    }
    if !rows.is_empty() {
        candidates.insert(seen.clone(), rows);
    }
    Ok(Some(last))
}
