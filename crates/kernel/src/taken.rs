//! The rows that a task from before an upgrade takes out of a map, and where they go.
//!
//! Such a task sees only part of a row of a later [shape](crate::shape). So the kernel keeps the whole of each that it
//! removes. If the task writes that key again, the migration is shown what was taken.
//!
//! If it adds a row under a new key, that may be the taken row, moved, or another that happens to follow. Both make
//! the same asks. So at the end of the crank the migration is asked. Where it does not know, an unchanged value has
//! moved, and any other is held back like one that cannot be converted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::actors::RowName;
use crate::reader::Halt;
use crate::rules::{ASK_FUEL, ROW_KEY_BYTES_MAX, TAKEN_BYTES_MAX};
use crate::shape::Lens;
use crate::stored::Stored;
use crate::{Fault, NAME_BYTES_MAX};

/// The rows of a later shape that a task has removed in its earlier cranks, and has not put anywhere.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Taken {
    rows: BTreeMap<RowName, Stored>,
    /// What they count against [`TAKEN_BYTES_MAX`].
    bytes: usize,
}

impl Taken {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes in a crank that is committed. Beyond its limit, a task is taken to delete rows for good.
    pub fn keep(&mut self, crank: Moves) {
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
    /// The keys of the rows that it has added, by map.
    added: BTreeMap<String, Vec<Vec<u8>>>,
}

/// Rows that would lose something as new rows, by the value that the old code sees in them.
type Candidates = BTreeMap<Vec<u8>, Vec<(RowName, Stored)>>;

impl Moves {
    pub fn take(&mut self, row: RowName, value: Stored) {
        self.taken.insert(row, Some(value));
    }

    /// Notes a write to a key that has no row, and gives the row that the task took from there.
    pub fn put(&mut self, earlier: &Taken, map: &str, key: &[u8]) -> Option<Stored> {
        let row = RowName::new(map, key);
        let taken = self.taken.get(&row).map_or(earlier.rows.get(&row), Option::as_ref).cloned();
        match taken {
            Some(_) => _ = self.taken.insert(row, None),
            None => self.added.entry(map.into()).or_default().push(key.into()),
        }
        taken
    }

    pub fn has_added(&self) -> bool {
        !self.added.is_empty()
    }

    /// Finds the added rows that were moved, and gives what to store for each.
    #[cold]
    pub fn follow(
        &mut self,
        earlier: &Taken,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<BTreeMap<RowName, Vec<u8>>, Halt> {
        let mut moved = BTreeMap::new();
        for (map, keys) in std::mem::take(&mut self.added) {
            let mut candidates = self.candidates(earlier, lens, &map, fuel)?;
            for key in keys {
                let row = RowName::new(&map, &key);
                let Some(value) = lens.own_row(&map, &key)? else { continue };
                if !moved.contains_key(&row)
                    && let Some((from, taken)) = origin(&mut candidates, lens, &map, value, fuel)?
                {
                    moved.insert(
                        row,
                        lens.keep(Some(&map), value, Some(taken.read()?), fuel)?.into(),
                    );
                    self.taken.insert(from, None);
                }
            }
        }
        Ok(moved)
    }

    fn candidates(
        &self,
        earlier: &Taken,
        lens: Lens<'_>,
        map: &str,
        fuel: &mut u64,
    ) -> Result<Candidates, Halt> {
        let rows = RowName::new(map, &[])..RowName::end_of(map);
        let before = earlier.rows.range(rows.clone()).filter(|it| !self.taken.contains_key(it.0));
        let now = self.taken.range(rows).filter_map(|(row, value)| Some((row, value.as_ref()?)));
        let mut candidates = Candidates::new();
        for (row, taken) in before.chain(now) {
            *fuel += ASK_FUEL;
            if let Some(seen) = lens.show_if_partial(map, taken.read()?, fuel)? {
                candidates.entry(seen).or_default().push((row.clone(), taken.clone()));
            }
        }
        Ok(candidates)
    }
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
