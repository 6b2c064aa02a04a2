//! Reads the calls, replies and commits that format 7 has left on tapes, in queues and in streams.
//!
//! ```text
//! terms  = began (8), now (8), seed (8), account (12), mark (4), fuel factor (1), flags (1); [trail, placing, lessons]
//! thread = flags (1), calls, fuel, visited; [branches (8)]; [dropped, waits, deadline]
//! ```
//!
//! Its calls have the terms before the thread. None of its messages says who has read the time, so every part may have.

use serde_bytes::ByteArray;

use super::{HAS_BRANCHES, HAS_RARE, HAS_SENT, IS_AT_BRANCH, read_rest_of_terms, read_word};
use crate::Time;
use crate::collections::encoding::Reader;
use crate::messages::txn::{AttemptId, Commit, LogicalTime, Path, Terms, Thread, TimeReaders};

pub(super) const CALLS: u8 = 0x7d;
pub(super) const REPLIES: u8 = 0x7e;
pub(super) const COMMIT: u8 = 0x7f;

#[cold]
pub(super) fn read_terms(rest: &mut Reader<'_>, id: AttemptId) -> Option<Terms> {
    let (began, now, seed) =
        (LogicalTime(read_word(rest)?), Time(read_word(rest)?), read_word(rest)?);
    let (account, mark) = (ByteArray::new(rest.fixed()?).into(), u32::from_le_bytes(rest.fixed()?));
    let mut terms = Terms { id, began, now, seed, ..Terms::default() };
    (terms.origin.account, terms.origin.mark) = (account, mark);
    read_rest_of_terms(rest, &mut terms).map(|()| terms)
}

#[cold]
pub(super) fn read_thread(rest: &mut Reader<'_>) -> Option<Thread> {
    let ([flags], (calls, fuel, visited)) = (rest.fixed()?, rest.value()?);
    let branches = if flags & HAS_BRANCHES != 0 { read_word(rest)? } else { 0 };
    let (dropped, waits, deadline) =
        if flags & HAS_RARE != 0 { rest.value()? } else { Default::default() };
    Some(Thread {
        path: Path { calls, dropped, branches, waits },
        visited,
        fuel,
        deadline,
        has_sent: flags & HAS_SENT != 0,
        is_at_branch: flags & IS_AT_BRANCH != 0,
        time_readers: TimeReaders::Parts,
        ..Thread::default()
    })
}

#[cold]
pub(super) fn read_commit(rest: &mut Reader<'_>, id: AttemptId) -> Option<Commit> {
    let (is_leg, is_at_branch, dropped) = rest.value()?;
    Some(Commit { id, dropped, is_leg, is_at_branch, decided: Time(u64::MAX) })
}
