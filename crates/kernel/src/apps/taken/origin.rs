//! Which of the rows that a task has taken out is the one that it adds.

use super::Candidates;
use crate::actors::RowName;
use crate::apps::shape::{Doubt, Lens};
use crate::collections::stored::Stored;
use crate::crank::reader::Halt;

/// Takes out the candidate that has become a value. One that looks the same is the likeliest, so it is tried first.
pub(super) fn origin(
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
        if !is_in_doubt && found.is_empty() {
            return Ok(None);
        }
        return give_up(candidates.values().flatten(), lens, map, fuel);
    };
    let mut rows = candidates.remove(seen).expect("it was just found");
    let last = rows.pop().expect("no list is empty");
    for (_, other) in &rows {
        *fuel += 1 + other.len() as u64 / 8;
        if other.read()? != last.1.read()? {
            return give_up(rows.iter().chain([&last]), lens, map, fuel);
        }
    }
    if !rows.is_empty() {
        candidates.insert(seen.clone(), rows);
    }
    Ok(Some(last))
}

/// Takes a value for a new row, though it may be any of these. Fails unless their new fields may go.
fn give_up<'a>(
    rows: impl Iterator<Item = &'a (RowName, Stored)>,
    lens: Lens<'_>,
    map: &str,
    fuel: &mut u64,
) -> Result<Option<(RowName, Stored)>, Halt> {
    for (_, row) in rows {
        lens.check_drop(Some(map), row.read()?, Doubt::Move, fuel)?;
    }
    Ok(None)
}
