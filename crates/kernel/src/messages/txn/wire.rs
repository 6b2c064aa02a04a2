//! How a [`TxnMessage`] is laid out.
//!
//! ```text
//! calls   = kind (1), attempt, terms, thread, number, side by side (1), count, call..
//! replies = kind (1), attempt, thread, number, count, reply..
//! commit  = kind (1), attempt, flags (1), is at a branch (1), dropped, decided
//! attempt = vat (8), number, attempt
//! terms   = began (8), now (8), seed (8), account (12), mark (4), fuel factor (1), flags (1), [rare]
//! thread  = flags (1), calls, fuel, count, visited.., [branches (8)], time readers (1), locked at, [rare]
//! call    = caller's vat (8), written for (8), lineage (8), depth (1), flags (1), caller, envelope
//! ```
//!
//! Every transaction across kernels sends these three. Whatever has no size here is postcard, and so is any other message.

use crank_abi::{Address, Caller, Envelope, VatId};
use serde_bytes::ByteArray;
use smallvec::SmallVec;

use super::{
    AttemptId, Call, Calls, Commit, Lessons, LogicalTime, Path, Placing, Replies, Terms, Thread,
    TimeReaders, TxnId, TxnMessage,
};
use crate::api::id::ModuleTag;
use crate::api::origin::Origin;
use crate::collections::encoding::{NUMBER_BYTES_MAX, Reader, append, decode, put, write_within};
use crate::guest::wire::{caller_bytes, read_address, read_envelope, write_caller};
use crate::messages::lineage::Lineage;
use crate::{KernelId, Time};

const CALLS: u8 = 0x7d;
const REPLIES: u8 = 0x7e;
const COMMIT: u8 = 0x7f;

const HAS_RARE: u8 = 1;
const IS_FROM_MESSAGE: u8 = 2;
const KEEPS_UNDOS: u8 = 4;
const IS_UNDO: u8 = 8;
const IS_FREE: u8 = 16;
const IS_CLIENTS: u8 = 1;
const IS_ONE_WAY: u8 = 2;
const HAS_SENT: u8 = 2;
const IS_AT_BRANCH: u8 = 4;
const HAS_BRANCHES: u8 = 8;
/// What format 7 has left on its way lacks this.
const HAS_TIME: u8 = 16;
/// The rest of a thread's flags are its count of silences.
const SILENCES_SHIFT: u32 = 5;

impl<'a> TxnMessage<'a> {
    pub fn write(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Calls(Calls { terms, thread, number, are_side_by_side, calls }) => {
                write_calls(bytes, (terms, thread), (*number, *are_side_by_side), calls)
            }
            Self::Replies(Replies { id, thread, number, replies }) => {
                write_attempt(bytes, REPLIES, *id);
                write_thread(bytes, thread);
                append(bytes, &(number, replies));
            }
            Self::Commit(Commit { id, dropped, is_leg, is_at_branch, decided }) => {
                write_attempt(bytes, COMMIT, *id);
                let flags = u8::from(*is_leg) | HAS_TIME;
                append(bytes, &(flags, is_at_branch, dropped, decided));
            }
            other => append(bytes, other),
        }
    }

    /// Whether the bytes are those of a prompt one, as far as their kind goes.
    pub fn is_prompt_in(bytes: &[u8]) -> bool {
        bytes.first() == Some(&COMMIT) || TxnMessage::read(bytes).is_some_and(|it| it.is_prompt())
    }

    /// Reads one that fills the bytes exactly, and trusts none of them.
    #[inline(always)]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        match *bytes.first()? {
            CALLS => Calls::read(bytes).map(Self::Calls),
            REPLIES => Replies::read(bytes).map(Self::Replies),
            COMMIT => Commit::read(bytes).map(Self::Commit),
            _ => read_other(bytes),
        }
    }
}

impl<'a> Calls<'a> {
    /// Reads all that comes before the calls themselves.
    #[inline(always)]
    pub fn read_head(bytes: &[u8]) -> Option<(Terms, Thread)> {
        let rest = &mut Reader(bytes.strip_prefix(&[CALLS])?);
        let id = read_attempt(rest)?;
        Some((read_terms(rest, id)?, read_thread(rest)?))
    }

    pub fn is_in(bytes: &[u8]) -> bool {
        bytes.first() == Some(&CALLS)
    }

    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let rest = &mut Reader(bytes.strip_prefix(&[CALLS])?);
        let id = read_attempt(rest)?;
        let (terms, thread) = (read_terms(rest, id)?, read_thread(rest)?);
        let ((number, are_side_by_side, count), mut calls) =
            (rest.value::<(_, _, u32)>()?, SmallVec::new());
        for _ in 0..count {
            calls.push(Call::read(rest)?);
        }
        rest.0.is_empty().then_some(Self { terms, thread, number, are_side_by_side, calls })
    }
}

impl<'a> Replies<'a> {
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let rest = &mut Reader(bytes.strip_prefix(&[REPLIES])?);
        let (id, thread) = (read_attempt(rest)?, read_thread(rest)?);
        let (number, replies) = decode(rest.0)?;
        Some(Self { id, thread, number, replies })
    }
}

impl Commit {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let rest = &mut Reader(bytes.strip_prefix(&[COMMIT])?);
        let (id, (flags, is_at_branch, dropped)) =
            (read_attempt(rest)?, rest.value::<(u8, _, _)>()?);
        let decided = if flags & HAS_TIME != 0 { rest.value()? } else { Time(u64::MAX) };
        rest.0.is_empty().then_some(Self {
            id,
            dropped,
            is_leg: flags & 1 != 0,
            is_at_branch,
            decided,
        })
    }
}

impl<'a> Call<'a> {
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Self { caller, caller_vat, envelope, written_for, lineage, depth, is_one_way } = self;
        let Envelope { to, method, argument } = envelope;
        let names = caller_bytes(caller) + to.actor_type.len() + to.id.len() + method.len();
        let flags = (IS_CLIENTS * u8::from(matches!(caller, Caller::Client(_))))
            | (IS_ONE_WAY * u8::from(*is_one_way));
        write_within(bytes, 26 + 6 * NUMBER_BYTES_MAX + names + argument.len(), |pen| {
            let pen = put!(pen, 26: caller_vat.0.to_le_bytes(), written_for.0, lineage.to_bytes(), [*depth, flags]);
            write_caller(pen, caller).text(to.actor_type).text(to.id).text(method).bytes(argument)
        });
    }

    #[inline]
    pub fn read(rest: &mut Reader<'a>) -> Option<Self> {
        let (caller_vat, written_for) = (VatId(read_word(rest)?), ModuleTag(rest.fixed()?));
        let (lineage, [depth, flags]) = (Lineage::from_bytes(rest.fixed()?), rest.fixed()?);
        let caller = match flags & IS_CLIENTS {
            0 => Caller::Actor(read_address(rest)?),
            _ => Caller::Client(rest.text().ok()?),
        };
        Some(Self {
            caller,
            caller_vat,
            envelope: read_envelope(rest)?,
            written_for,
            lineage,
            depth,
            is_one_way: flags & IS_ONE_WAY != 0,
        })
    }
}

/// Writes a [`Calls`] without making one.
pub(crate) fn write_calls<'a: 'b, 'b>(
    bytes: &mut Vec<u8>,
    (terms, thread): (&Terms, &Thread),
    (number, are_side_by_side): (u32, bool),
    calls: impl IntoIterator<Item = &'b Call<'a>, IntoIter: Clone>,
) {
    let calls = calls.into_iter();
    write_attempt(bytes, CALLS, terms.id);
    write_terms(bytes, terms);
    write_thread(bytes, thread);
    append(bytes, &(number, are_side_by_side, calls.clone().count() as u32));
    calls.for_each(|call| call.write(bytes));
}

/// The actor that a message calls first, if it has calls and nothing rare before them.
pub(crate) fn first_callee(bytes: &[u8]) -> Option<Address<'_>> {
    let rest = &mut Reader(bytes.strip_prefix(&[CALLS])?);
    read_attempt(rest)?;
    let [.., flags] = rest.fixed::<42>()?;
    (flags & HAS_RARE == 0).then_some(())?;
    read_thread(rest)?;
    rest.value::<(u32, bool, u32)>()?;
    let [.., flags] = rest.fixed::<26>()?;
    for _ in 0..if flags & IS_CLIENTS == 0 { 2 } else { 1 } {
        rest.bytes().ok()?;
    }
    read_address(rest)
}

/// The transaction that a message goes on with, if it has replies or is a commit.
pub(crate) fn resumed_by(bytes: &[u8]) -> Option<TxnId> {
    let ([REPLIES | COMMIT], rest) = bytes.split_first_chunk()? else { return None };
    Some(read_attempt(&mut Reader(rest))?.txn)
}

#[inline(never)]
fn read_other(bytes: &[u8]) -> Option<TxnMessage<'_>> {
    decode(bytes)
}

#[inline(always)]
fn read_word(rest: &mut Reader<'_>) -> Option<u64> {
    rest.fixed().map(u64::from_le_bytes)
}

fn write_attempt(bytes: &mut Vec<u8>, kind: u8, AttemptId { txn, attempt }: AttemptId) {
    write_within(bytes, 9 + 2 * NUMBER_BYTES_MAX, |pen| {
        put!(pen, 9: [kind], txn.vat.0.to_le_bytes()).number(txn.number).number(attempt.into())
    });
}

#[inline(always)]
fn read_attempt(rest: &mut Reader<'_>) -> Option<AttemptId> {
    let (vat, (number, attempt)) = (VatId(read_word(rest)?), rest.value()?);
    Some(AttemptId { txn: TxnId { vat, number }, attempt })
}

#[inline(always)]
fn write_terms(bytes: &mut Vec<u8>, terms: &Terms) {
    let Terms {
        id: _,
        began,
        now,
        seed,
        origin,
        fuel_factor,
        is_from_message,
        keeps_undos,
        placing,
        lessons,
    } = terms;
    let Origin { account, is_undo, trail, mark } = origin;
    let has_rare = trail.is_some()
        || matches!(placing, Placing::MovedFrom(_) | Placing::OnTrial)
        || *lessons != Lessons::default();
    let flags = (HAS_RARE * u8::from(has_rare))
        | (IS_FROM_MESSAGE * u8::from(*is_from_message))
        | (KEEPS_UNDOS * u8::from(*keeps_undos))
        | (IS_UNDO * u8::from(*is_undo))
        | (IS_FREE * u8::from(*placing == Placing::Free));
    let account = ByteArray::from(*account).into_array();
    write_within(
        bytes,
        42,
        |pen| put!(pen, 42: began.0.to_le_bytes(), now.0.to_le_bytes(), seed.to_le_bytes(), account, mark.to_le_bytes(), [*fuel_factor, flags]),
    );
    if has_rare {
        append(bytes, &(trail, placing, lessons));
    }
}

#[inline(always)]
fn read_terms(rest: &mut Reader<'_>, id: AttemptId) -> Option<Terms> {
    let (began, now, seed) =
        (LogicalTime(read_word(rest)?), Time(read_word(rest)?), read_word(rest)?);
    let (account, mark) = (ByteArray::new(rest.fixed()?).into(), u32::from_le_bytes(rest.fixed()?));
    let [fuel_factor, flags] = rest.fixed()?;
    let has = |flag: u8| flags & flag != 0;
    let (trail, placing, lessons) = match has(HAS_RARE) {
        true => rest.value()?,
        false => {
            (None, if has(IS_FREE) { Placing::Free } else { Placing::Fixed }, Lessons::default())
        }
    };
    let origin = Origin { account, is_undo: has(IS_UNDO), trail, mark };
    let (is_from_message, keeps_undos) = (has(IS_FROM_MESSAGE), has(KEEPS_UNDOS));
    Some(Terms {
        id,
        began,
        now,
        seed,
        origin,
        fuel_factor,
        is_from_message,
        keeps_undos,
        placing,
        lessons,
    })
}

#[inline(always)]
fn write_thread(bytes: &mut Vec<u8>, thread: &Thread) {
    let Thread {
        path: Path { calls, dropped, branches, waits },
        visited,
        fuel,
        deadline,
        has_sent,
        is_at_branch,
        time_readers,
        locked_at,
        silences,
    } = thread;
    let has_rare = !dropped.0.is_empty() || *waits > 0 || deadline.is_some();
    let flags = (HAS_RARE * u8::from(has_rare))
        | (HAS_SENT * u8::from(*has_sent))
        | (IS_AT_BRANCH * u8::from(*is_at_branch))
        | (HAS_BRANCHES * u8::from(*branches != 0))
        | (silences << SILENCES_SHIFT)
        | HAS_TIME;
    write_within(bytes, 10 + (4 + visited.len()) * NUMBER_BYTES_MAX, |pen| {
        let pen =
            pen.byte(flags).number((*calls).into()).number(*fuel).number(visited.len() as u64);
        let pen = visited.iter().fold(pen, |pen, kernel| pen.number(kernel.0.into()));
        let pen = if *branches == 0 { pen } else { pen.raw(&branches.to_le_bytes()) };
        pen.byte(*time_readers as u8).number(locked_at.0)
    });
    if has_rare {
        append(bytes, &(dropped, waits, deadline));
    }
}

#[inline(always)]
fn read_thread(rest: &mut Reader<'_>) -> Option<Thread> {
    let [flags] = rest.fixed()?;
    let ((calls, fuel, count), mut visited) = (rest.value::<(_, _, u32)>()?, SmallVec::new());
    for _ in 0..count {
        visited.push(KernelId(rest.value()?));
    }
    let branches = if flags & HAS_BRANCHES != 0 { read_word(rest)? } else { 0 };
    let (time_readers, locked_at) =
        if flags & HAS_TIME != 0 { rest.value()? } else { (TimeReaders::Parts, Time::default()) };
    let (dropped, waits, deadline) =
        if flags & HAS_RARE != 0 { rest.value()? } else { Default::default() };
    let (path, has_sent) = (Path { calls, dropped, branches, waits }, flags & HAS_SENT != 0);
    Some(Thread {
        path,
        visited,
        fuel,
        deadline,
        has_sent,
        is_at_branch: flags & IS_AT_BRANCH != 0,
        time_readers,
        locked_at,
        silences: flags >> SILENCES_SHIFT,
    })
}

#[cfg(test)]
mod tests {
    use crank_abi::{Failure, FailureKind};

    use super::*;
    use crate::messages::txn::{Dropped, Returned};

    #[test]
    fn each_message_is_read_as_it_was_written_and_only_from_all_of_its_bytes() {
        let id = AttemptId { txn: TxnId { vat: VatId(u64::MAX), number: 300 }, attempt: 2 };
        let to = Address { actor_type: "firm", id: "é" };
        let call = |caller| Call {
            caller,
            caller_vat: VatId(5),
            envelope: Envelope { to, method: "make", argument: &[7; 200] },
            written_for: ModuleTag([3; 8]),
            lineage: Lineage::from_bytes([9; 8]),
            depth: 4,
            is_one_way: true,
        };
        let mut messages = vec![TxnMessage::Abort(id), TxnMessage::Check(id.txn)];
        for (placing, dropped) in [(Placing::Free, vec![]), (Placing::MovedFrom(id), vec![(1, 3)])]
        {
            let (dropped, visited) = (Dropped(dropped), [KernelId(1), KernelId(200)][..].into());
            let path = Path { calls: 130, dropped: dropped.clone(), branches: 1 << 63, waits: 0 };
            let thread = Thread {
                path,
                visited,
                fuel: 1 << 40,
                deadline: None,
                has_sent: true,
                is_at_branch: true,
                time_readers: TimeReaders::Root,
                locked_at: Time(1 << 41),
                silences: crate::api::rules::SILENCES_MAX,
            };
            let terms = Terms { id, seed: 77, keeps_undos: true, placing, ..Terms::default() };
            let calls = [Caller::Actor(to), Caller::Client("ada")].map(call)[..].into();
            let returned = Returned { result: b"yes", handover: Default::default() };
            let replies =
                [Ok(returned), Err(Failure::new(FailureKind::Error, "no"))].into_iter().collect();
            messages.extend([
                TxnMessage::Commit(Commit {
                    id,
                    dropped,
                    is_leg: true,
                    is_at_branch: false,
                    decided: Time(9),
                }),
                TxnMessage::Replies(Replies { id, thread: thread.clone(), number: 1, replies }),
                TxnMessage::Calls(Calls {
                    terms,
                    thread,
                    number: 1,
                    are_side_by_side: true,
                    calls,
                }),
            ]);
        }
        for message in messages {
            let mut bytes = Vec::new();
            message.write(&mut bytes);
            assert_eq!(format!("{:?}", TxnMessage::read(&bytes).unwrap()), format!("{message:?}"));
            let is_usual =
                matches!(&message, TxnMessage::Calls(it) if it.terms.placing == Placing::Free);
            assert_eq!(first_callee(&bytes), is_usual.then_some(to));
            assert!((0..bytes.len()).all(|end| TxnMessage::read(&bytes[..end]).is_none()));
            bytes.push(0);
            assert!(TxnMessage::read(&bytes).is_none());
        }
    }
}
