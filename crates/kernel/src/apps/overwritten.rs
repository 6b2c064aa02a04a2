//! Whether a task from before an upgrade has put a row under another key, and written over it where it was.
//!
//! A row that is written in place keeps what the old shape cannot say of it. That is right for a change, such as either
//! half of a transfer, and wrong if the row has gone elsewhere, as in a swap. Where the migration does not say that it is a
//! change, the kernel watches what has left each such row and what has come to the others. It holds the task back if a
//! whole value has gone from one to another, or if two have exchanged a member.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::api::rules::{ASK_FUEL, OVERWRITTEN_BYTES_MAX};
use crate::apps::shape::{Doubt, Lens};
use crate::collections::stored::Stored;
use crate::crank::reader::Halt;

/// What a pair of digests counts against [`OVERWRITTEN_BYTES_MAX`].
const MARK_BYTES: usize = 20;

/// The digests of something that a row has lost or gained, and of that row's key. A collision can only hold a task back.
type Mark = (u64, u64);

/// What a task, or one of its cranks, has changed in rows that it has not been found to move.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Overwritten {
    /// What has left rows that the task saw in part, each with its place in `rows`.
    left: BTreeMap<Mark, u32>,
    /// Those rows, whole, as they were, with their maps.
    rows: Vec<(String, Stored)>,
    came: BTreeSet<Mark>,
    /// Beyond its limit, nothing more is remembered.
    bytes: usize,
}

/// One row's change, in the code's own shape.
pub(crate) struct Change<'a> {
    pub map: &'a str,
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: &'a [u8],
}

impl Overwritten {
    pub fn bytes(&self) -> usize {
        self.bytes.min(OVERWRITTEN_BYTES_MAX)
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.rows.iter().try_for_each(|(_, row)| row.check())
    }

    /// Notes a change of this crank, with the whole row if it has fields at stake. Fails if those would be left behind.
    pub fn note(
        &mut self,
        earlier: &Self,
        Change { map, key, before, after }: Change<'_>,
        at_stake: Option<Stored>,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        let mark = |parts: &[&[u8]]| (digest(map, parts), digest(map, &[key]));
        let (mut left, mut came) = (Vec::new(), vec![mark(&[after])]);
        if let Some(before) = before {
            left.push(mark(&[before]));
            let was: BTreeMap<_, _> = members(before).into_iter().collect();
            let is = members(after);
            *fuel += ASK_FUEL * (was.len() + is.len()) as u64;
            for (name, is) in is {
                if let Some(was) = was.get(&name).filter(|was| **was != is) {
                    left.push(mark(&[&name, was, is]));
                    came.push(mark(&[&name, is, was]));
                }
            }
        }
        *fuel += ASK_FUEL + after.len() as u64;
        lens.check_budget(*fuel)?;

        let elsewhere = |(what, _): Mark| (what, 0)..=(what, u64::MAX);
        for known in [earlier, self] {
            for mark in &came {
                for (_, row) in known.left.range(elsewhere(*mark)).filter(|it| it.0 != mark) {
                    let (_, row) = &known.rows[*row as usize];
                    lens.check_drop(Some(map), row.read()?, Doubt::Swap, fuel)?;
                }
            }
        }
        if let Some(row) = at_stake {
            let has_come = |known: &Self| {
                left.iter().any(|mark| known.came.range(elsewhere(*mark)).any(|it| it != mark))
            };
            if has_come(earlier) || has_come(self) {
                lens.check_drop(Some(map), row.read()?, Doubt::Swap, fuel)?;
            } else {
                self.bytes += map.len() + row.len() + MARK_BYTES * left.len();
                self.left.extend(left.into_iter().map(|mark| (mark, self.rows.len() as u32)));
                self.rows.push((map.into(), row));
            }
        }
        self.bytes += MARK_BYTES * came.len();
        self.came.extend(came);
        Ok(())
    }

    /// Fails if a row of this crank cannot be compared with all that the task has written or will write.
    pub fn check_room(
        &self,
        earlier: &Self,
        goes_on: bool,
        lens: Lens<'_>,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        if earlier.bytes > OVERWRITTEN_BYTES_MAX || goes_on && !self.has_room_after(earlier) {
            for (map, row) in &self.rows {
                lens.check_drop(Some(map), row.read()?, Doubt::TooMany, fuel)?;
            }
        }
        Ok(())
    }

    fn has_room_after(&self, earlier: &Self) -> bool {
        earlier.bytes + self.bytes <= OVERWRITTEN_BYTES_MAX
    }

    /// Takes in a crank that is committed.
    pub fn keep(&mut self, crank: Self) {
        let has_room = crank.has_room_after(self);
        self.bytes = self.bytes.saturating_add(crank.bytes).min(OVERWRITTEN_BYTES_MAX + 1);
        if has_room {
            let first = self.rows.len() as u32;
            self.left.extend(crank.left.into_iter().map(|(mark, row)| (mark, first + row)));
            self.rows.extend(crank.rows);
            self.came.extend(crank.came);
        }
    }
}

fn digest(map: &str, parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for part in [map.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The members of a CBOR map by their names, or those of an array by their places. Anything else has none.
fn members(value: &[u8]) -> Vec<(Vec<u8>, &[u8])> {
    let Some((major @ (ARRAY | MAP), count, mut rest)) = head(value) else { return Vec::new() };
    let member = |place: u64| {
        let name = if major == MAP { item(&mut rest)?.into() } else { place.to_le_bytes().into() };
        Some((name, item(&mut rest)?))
    };
    (0..count).map_while(member).collect()
}

const BYTES: u8 = 2;
const TEXT: u8 = 3;
const ARRAY: u8 = 4;
const MAP: u8 = 5;
const TAG: u8 = 6;

/// Takes one item off the front.
fn item<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (mut rest, mut awaited) = (*bytes, 1_u64);
    while awaited > 0 {
        let (major, number, after) = head(rest)?;
        let (length, within) = match major {
            BYTES | TEXT => (number, 0),
            ARRAY => (0, number),
            MAP => (0, number.checked_mul(2)?),
            TAG => (0, 1),
            _ => (0, 0),
        };
        rest = after.get(usize::try_from(length).ok()?..)?;
        awaited = (awaited - 1).checked_add(within)?;
    }
    bytes.split_off(..bytes.len() - rest.len())
}

/// An item's major type and number, and what follows them.
fn head(bytes: &[u8]) -> Option<(u8, u64, &[u8])> {
    let (first, rest) = bytes.split_first()?;
    let (major, short) = (first >> 5, first & 31);
    if short < 24 {
        return Some((major, short.into(), rest));
    }
    let (number, rest) = rest.split_at_checked(1 << (short - 24)).filter(|_| short < 28)?;
    Some((major, number.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte)), rest))
}
