//! How a [`Letter`] is laid out.
//!
//! ```text
//! letter = kind (1), source: kernel (4), batch (8), position (4); then by its kind
//! start  = lineage (8), written for (8), account (12), mark (4), flags (1); [alias (8)]; [trail]; [premise]; manner; caller; envelope; undos
//! return = task (8), call (4), stamp (4), account (12), flags (1); result; undos
//! other  = any body, as postcard
//!
//! txn    = kind (1), account (12), the length of the source (1), that as three numbers; a [transaction's message](crate::messages::txn::wire)
//! ```
//!
//! The last is mostly sent to other kernels, so its head is short. In format 7 it began like the others, and the account came next.
//!
//! If the first bit of the kind is set, the letter ends with the logical time at which it was sent (8).
//!
//! Numbers are little-endian, and names and values follow their length. Starts and returns are nearly all that a kernel
//! ever sends, and with these fixed headers each is written in a few stores and read in a few loads.

use crank_abi::{CallId, Caller, Envelope, VatId};
use serde_bytes::ByteArray;

use crate::admission::keys::Claim;
use crate::api::id::{ModuleTag, TaskId};
use crate::api::origin::{Account, Origin};
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{
    NUMBER_BYTES_MAX, Pen, Reader, append, decode, put, write_within,
};
use crate::guest::wire::{caller_bytes, read_address, read_envelope, write_caller};
use crate::messages::lineage::Lineage;
use crate::messages::message::{
    Body, CallName, Handle, Handover, Letter, Manner, Stamp, Start, Verdict, Waiter, not_a_letter,
};
use crate::messages::txn::LogicalTime;
use crate::{Attempt, BatchIndex, DeliveryId, Fault, KernelId, Source, Time};

const START: u8 = 0;
const RETURN: u8 = 1;
const OTHER: u8 = 2;
const TXN_OF_FORMAT_7: u8 = 3;
const TXN: u8 = 4;
const HAS_TIME: u8 = 0x80;
/// In a start's kind: its manner is a request. That has its attempt (12), digest (16), fingerprint (8), time of making (8), owner (8) and arrival (8).
const IS_REQUEST: u8 = 0x40;
/// In the kind of any other start.
const HAS_ALIAS: u8 = 0x20;

/// In place of a kernel's number: the source is an input of the log.
const NO_KERNEL: u32 = u32::MAX;

const HAS_EFFECTS: u8 = 1;
const IS_MARKED: u8 = 2;
const IS_UNDO: u8 = 4;
const HAS_TRAIL: u8 = 8;
const IS_FROM_CLIENT: u8 = 16;
/// The manner is a call from a task: its vat (8), task (8), call (4) and stamp (4). Any other is postcard.
const IS_TASKS_CALL: u8 = 32;
const HAS_CHANGED_ESCROW: u8 = 64;
const HAS_PREMISE: u8 = 128;

/// More than the fixed fields and the lengths that are written together.
const FIXED_BYTES_MAX: usize = 24 + 7 * NUMBER_BYTES_MAX;

/// How every letter begins.
struct Head {
    kind: u8,
    kernel: u32,
    batch: BatchIndex,
    position: u32,
}

impl Head {
    #[inline(always)]
    fn of(kind: u8, source: Source) -> Self {
        let (kernel, batch, position) = match source {
            Source::Request(Attempt { batch, position }) => (NO_KERNEL, batch, position),
            Source::Delivery(DeliveryId { kernel, batch, position }) => (
                kernel.0,
                batch,
                u32::try_from(position).expect("no batch has four billion cranks"),
            ),
        };
        Self { kind, kernel, batch, position }
    }

    #[inline(always)]
    fn read(rest: &mut Reader<'_>) -> Option<Self> {
        let [kind] = rest.fixed()?;
        if kind & !HAS_TIME == TXN {
            rest.skip(12, 0)?;
            let (kernel, batch, position) = decode(rest.bytes().ok()?)?;
            return Some(Self { kind, kernel, batch, position });
        }
        let head = rest.fixed::<16>()?;
        let head = &mut Reader(&head);
        let kernel = u32::from_le_bytes(head.fixed()?);
        let batch = BatchIndex(u64::from_le_bytes(head.fixed()?));
        Some(Self { kind, kernel, batch, position: u32::from_le_bytes(head.fixed()?) })
    }

    #[inline(always)]
    fn source(&self) -> Source {
        let Self { batch, position, .. } = *self;
        match self.kernel {
            NO_KERNEL => Source::Request(Attempt { batch, position }),
            kernel => Source::Delivery(DeliveryId {
                kernel: KernelId(kernel),
                batch,
                position: position.into(),
            }),
        }
    }

    #[inline(always)]
    fn write(self, pen: Pen<'_>) -> Pen<'_> {
        put!(pen, 17: [self.kind], self.kernel.to_le_bytes(), self.batch.0.to_le_bytes(), self.position.to_le_bytes())
    }
}

impl<'a> Start<'a> {
    /// Reads a letter that is a start, but not its source.
    #[inline(never)]
    pub fn read(letter: &'a [u8]) -> Option<Self> {
        let ([kind, ..], rest) = without_time(letter)?.split_first_chunk::<17>()?;
        Letter::is_start(letter).then(|| read_start(*kind, &mut Reader(rest)))?
    }
}

impl<'a> Letter<'a> {
    #[inline(always)]
    pub fn is_start(letter: &[u8]) -> bool {
        letter.first().is_some_and(|kind| kind & !(HAS_TIME | IS_REQUEST | HAS_ALIAS) == START)
    }

    /// Reads only that of a start.
    pub fn alias_of(letter: &[u8]) -> Option<Lineage> {
        let alias = letter.get(17 + 33..)?.first_chunk().filter(|_| letter[0] & HAS_ALIAS != 0);
        alias.copied().map(Lineage::from_bytes)
    }

    /// Whether it goes between the parts of a transaction.
    #[inline(always)]
    pub fn is_txn(letter: &[u8]) -> bool {
        letter.first().is_some_and(|kind| matches!(kind & !HAS_TIME, TXN | TXN_OF_FORMAT_7))
    }

    /// The message in such a letter.
    #[inline]
    pub fn txn_message(letter: &'a [u8]) -> Option<&'a [u8]> {
        Self::txn_body(letter).map(|(_, message)| message)
    }

    /// The same with its account.
    #[inline(always)]
    pub fn txn_body(letter: &'a [u8]) -> Option<(Account, &'a [u8])> {
        let rest = &mut Reader(without_time(letter)?);
        match rest.fixed::<1>()?[0] & !HAS_TIME {
            TXN => {
                let account = read_account(rest)?;
                rest.bytes().ok().map(|_| (account, rest.0))
            }
            TXN_OF_FORMAT_7 => rest.skip(16, 0).and_then(|()| Some((read_account(rest)?, rest.0))),
            _ => None,
        }
    }

    /// Writes what comes before a transaction's message.
    #[inline]
    pub fn begin_txn(bytes: &mut Vec<u8>, source: Source, account: Account) {
        let (Head { kernel, batch, position, .. }, start) = (Head::of(TXN, source), bytes.len());
        write_within(bytes, 14 + 3 * NUMBER_BYTES_MAX, |pen| {
            let pen = put!(pen, 14: [TXN], account_bytes(account), [0]);
            pen.number(kernel.into()).number(batch.0).number(position.into())
        });
        bytes[start + 13] = (bytes.len() - start - 14) as u8;
    }

    /// Adds the time of its sending to a letter that has just been written.
    #[inline(always)]
    pub fn add_time(letter: &mut Vec<u8>, time: LogicalTime) {
        letter[0] |= HAS_TIME;
        letter.extend_from_slice(&time.0.to_le_bytes());
    }

    /// One that has none counts as older than all others.
    #[inline(always)]
    pub fn time_of(letter: &[u8]) -> LogicalTime {
        let time = letter.last_chunk().filter(|_| letter[0] & HAS_TIME != 0);
        LogicalTime(time.copied().map_or(0, u64::from_le_bytes))
    }

    /// The same letter, with another time if it has one.
    pub fn with_time(letter: &Stored, time: LogicalTime) -> Result<Stored, Fault> {
        let mut bytes = letter.read()?.to_vec();
        if bytes[0] & HAS_TIME != 0 {
            *bytes.last_chunk_mut().ok_or_else(not_a_letter)? = time.0.to_le_bytes();
        }
        Ok(Stored::new(bytes))
    }

    /// The same letter, as sent by another crank.
    pub fn with_source(letter: &Stored, crank: DeliveryId) -> Result<Stored, Fault> {
        let (letter, mut bytes) = (letter.read()?, Vec::new());
        if let Some((account, message)) = Letter::txn_body(letter) {
            Self::begin_txn(&mut bytes, Source::Delivery(crank), account);
            bytes.extend_from_slice(message);
            Self::add_time(&mut bytes, Self::time_of(letter));
            return Ok(Stored::new(bytes));
        }
        let (&[kind, ..], rest) = letter.split_first_chunk::<17>().ok_or_else(not_a_letter)?;
        let (kernel, batch, position) = (crank.kernel.0, crank.batch, crank.position as u32);
        write_within(&mut bytes, FIXED_BYTES_MAX + rest.len(), |pen| {
            Head { kind, kernel, batch, position }.write(pen).raw(rest)
        });
        Ok(Stored::new(bytes))
    }

    #[inline(always)]
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let head = |kind| Head::of(kind, self.source);
        match &self.body {
            Body::Start(start) => write_start(head(START), start, bytes),
            Body::Reply(
                Waiter::Task(task, call),
                Verdict::Returned { result, handover, account },
            ) => {
                write_within(bytes, FIXED_BYTES_MAX + result.len() + handover.undos.len(), |pen| {
                    let pen = head(RETURN).write(pen);
                    let pen = put!(pen, 29: call_bytes(*task, *call), account_bytes(*account), [flags_of(handover)]);
                    pen.bytes(result).bytes(handover.undos)
                })
            }
            Body::Txn(account, message) => {
                Self::begin_txn(bytes, self.source, *account);
                bytes.extend_from_slice(message);
            }
            other => {
                write_within(bytes, FIXED_BYTES_MAX, |pen| head(OTHER).write(pen));
                append(bytes, other);
            }
        }
    }

    /// Reads a letter that fills the bytes exactly, and trusts none of them.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = Reader(without_time(bytes)?);
        let head = Head::read(&mut rest)?;
        let source = head.source();
        let body = match head.kind & !HAS_TIME {
            START | IS_REQUEST | HAS_ALIAS => {
                return Some(Self { source, body: Body::Start(Start::read(bytes)?) });
            }
            RETURN => {
                let (waiter, account) = (read_call(&mut rest)?, read_account(&mut rest)?);
                let ([flags], result) = (rest.fixed()?, rest.bytes().ok()?);
                let handover = read_handover(flags, &mut rest)?;
                rest.0.is_empty().then_some(())?;
                Body::Reply(waiter, Verdict::Returned { result, handover, account })
            }
            TXN | TXN_OF_FORMAT_7 => {
                let (account, message) = Self::txn_body(bytes)?;
                Body::Txn(account, message)
            }
            OTHER => return Some(Self { source, body: read_other(rest.0)? }),
            _ => return None,
        };
        Some(Self { source, body })
    }
}

#[inline(always)]
fn without_time(letter: &[u8]) -> Option<&[u8]> {
    if letter.first()? & HAS_TIME == 0 {
        Some(letter)
    } else {
        Some(letter.split_last_chunk::<8>()?.0)
    }
}

#[inline(always)]
fn write_start(mut head: Head, start: &Start<'_>, bytes: &mut Vec<u8>) {
    let Start { caller, envelope, manner, lineage, alias, handover, written_for, origin, premise } =
        start;
    let Origin { account, is_undo, trail, mark } = origin;
    let is_tasks_call = matches!(manner, Manner::Call(Handle { waiter: Waiter::Task(..), .. }));
    head.kind |=
        flag(IS_REQUEST, matches!(manner, Manner::Request(..))) | flag(HAS_ALIAS, alias.is_some());
    let flags = flags_of(handover)
        | flag(IS_UNDO, *is_undo)
        | flag(HAS_TRAIL, trail.is_some())
        | flag(HAS_PREMISE, premise.is_some())
        | flag(IS_FROM_CLIENT, matches!(caller, Caller::Client(_)))
        | flag(IS_TASKS_CALL, is_tasks_call);
    write_within(
        bytes,
        FIXED_BYTES_MAX,
        |pen| put!(head.write(pen), 33: lineage.to_bytes(), written_for.0, account_bytes(*account), mark.to_le_bytes(), [flags]),
    );
    alias.inspect(|alias| bytes.extend(alias.to_bytes()));
    trail.inspect(|trail| append(bytes, trail));
    premise.inspect(|premise| append(bytes, premise));
    if let Manner::Request(attempt, claim, arrived) = manner {
        write_within(
            bytes,
            60,
            |pen| put!(pen, 60: attempt.batch.0.to_le_bytes(), attempt.position.to_le_bytes(), claim.to_bytes(), arrived.0.to_le_bytes()),
        );
    } else if !is_tasks_call {
        append(bytes, manner);
    }
    let Envelope { to, method, argument } = envelope;
    let names = caller_bytes(caller) + to.actor_type.len() + to.id.len() + method.len();
    write_within(
        bytes,
        FIXED_BYTES_MAX + names + argument.len() + handover.undos.len(),
        |mut pen| {
            if let Manner::Call(Handle { vat, waiter: Waiter::Task(task, call) }) = manner {
                pen = put!(pen, 24: vat.0.to_le_bytes(), call_bytes(*task, *call));
            }
            let pen = write_caller(pen, caller).text(to.actor_type).text(to.id);
            pen.text(method).bytes(argument).bytes(handover.undos)
        },
    );
}

/// These have their own layouts, and no other.
#[inline(never)]
fn read_other(bytes: &[u8]) -> Option<Body<'_>> {
    decode(bytes).filter(|body| !matches!(body, Body::Start(_) | Body::Txn(..)))
}

#[inline(always)]
fn read_start<'a>(kind: u8, rest: &mut Reader<'a>) -> Option<Start<'a>> {
    let head = rest.fixed::<33>()?;
    let mut head = Reader(&head);
    let (lineage, written_for) = (Lineage::from_bytes(head.fixed()?), ModuleTag(head.fixed()?));
    let (account, mark) = (read_account(&mut head)?, u32::from_le_bytes(head.fixed()?));
    let [flags] = head.fixed()?;
    let alias = if kind & HAS_ALIAS == 0 { None } else { Some(Lineage::from_bytes(rest.fixed()?)) };
    let trail = if flags & HAS_TRAIL == 0 { None } else { Some(rest.value()?) };
    let premise = if flags & HAS_PREMISE == 0 { None } else { Some(rest.value()?) };
    let manner = match flags & IS_TASKS_CALL {
        _ if kind & IS_REQUEST != 0 => {
            let batch = BatchIndex(u64::from_le_bytes(rest.fixed()?));
            let attempt = Attempt { batch, position: u32::from_le_bytes(rest.fixed()?) };
            let claim = Claim::from_bytes(rest.fixed()?);
            Manner::Request(attempt, claim, Time(u64::from_le_bytes(rest.fixed()?)))
        }
        0 => rest.value()?,
        _ => Manner::Call(Handle {
            vat: VatId(u64::from_le_bytes(rest.fixed()?)),
            waiter: read_call(rest)?,
        }),
    };
    let caller = match flags & IS_FROM_CLIENT {
        0 => Caller::Actor(read_address(rest)?),
        _ => Caller::Client(rest.text().ok()?),
    };
    let envelope = read_envelope(rest)?;
    let origin = Origin { account, is_undo: flags & IS_UNDO != 0, trail, mark };
    let handover = read_handover(flags, rest)?;
    rest.0.is_empty().then_some(())?;
    Some(Start { caller, envelope, manner, lineage, alias, handover, written_for, origin, premise })
}

#[inline(always)]
fn flag(bit: u8, is_set: bool) -> u8 {
    bit * u8::from(is_set)
}

#[inline(always)]
fn flags_of(handover: &Handover<'_>) -> u8 {
    flag(HAS_EFFECTS, handover.has_effects)
        | flag(IS_MARKED, handover.is_marked)
        | flag(HAS_CHANGED_ESCROW, handover.has_changed_escrow)
}

#[inline(always)]
fn read_handover<'a>(flags: u8, rest: &mut Reader<'a>) -> Option<Handover<'a>> {
    let (has_effects, is_marked) = (flags & HAS_EFFECTS != 0, flags & IS_MARKED != 0);
    let has_changed_escrow = flags & HAS_CHANGED_ESCROW != 0;
    Some(Handover { has_effects, is_marked, has_changed_escrow, undos: rest.bytes().ok()? })
}

#[inline(always)]
fn account_bytes(account: Account) -> [u8; 12] {
    ByteArray::from(account).into_array()
}

#[inline(always)]
fn read_account(rest: &mut Reader<'_>) -> Option<Account> {
    Some(ByteArray::new(rest.fixed()?).into())
}

#[inline(always)]
fn call_bytes(task: TaskId, CallName { id, stamp }: CallName) -> [u8; 16] {
    let stamp = u32::from_le_bytes(stamp.0);
    (u128::from(task.0) | u128::from(id.0) << 64 | u128::from(stamp) << 96).to_le_bytes()
}

#[inline(always)]
fn read_call(rest: &mut Reader<'_>) -> Option<Waiter> {
    let all = u128::from_le_bytes(rest.fixed()?);
    let (id, stamp) = (CallId((all >> 64) as u32), Stamp(((all >> 96) as u32).to_le_bytes()));
    Some(Waiter::Task(TaskId(all as u64), CallName { id, stamp }))
}

#[cfg(test)]
mod tests {
    use crank_abi::{Address, Failure, FailureKind, TimerId};

    use super::*;
    use crate::KeyDigest;

    fn bodies() -> Vec<Body<'static>> {
        let actor =
            Address { actor_type: "firm", id: "é, and then far more than thirty-two bytes" };
        let envelope = Envelope { to: actor, method: "decide", argument: &[7; 300] };
        let account = Account::new(5, envelope, KeyDigest([9; 16]));
        let task = Waiter::Task(
            TaskId(u64::MAX - 1),
            CallName { id: CallId(3), stamp: Stamp::of_batch(77) },
        );
        let handover = Handover {
            has_effects: true,
            is_marked: false,
            has_changed_escrow: true,
            undos: b"undos",
        };
        let mut bodies = vec![Body::Wake(TaskId(1), CallId(2))];
        for waiter in [task, Waiter::Client(KeyDigest([1; 16]))] {
            bodies
                .push(Body::Reply(waiter, Verdict::Returned { result: b"yes", handover, account }));
            bodies
                .push(Body::Reply(waiter, Verdict::Failed(Failure::new(FailureKind::Error, "no"))));
            let call = Manner::Call(Handle { vat: VatId(8), waiter });
            let claim = Claim::from_bytes(std::array::from_fn(|it| it as u8));
            let request =
                Manner::Request(Attempt { batch: BatchIndex(2), position: 3 }, claim, Time(4));
            for manner in [call, request, Manner::OneWay, Manner::Timer(TimerId(4), 0)] {
                let origin = Origin { account, is_undo: true, trail: None, mark: 6 };
                let (lineage, written_for) = (Lineage::from_bytes([255; _]), ModuleTag([2; 8]));
                let start = Start::new(Caller::Actor(actor), envelope, manner);
                let alias = (!matches!(manner, Manner::Request(..))).then(|| lineage.alias(0));
                bodies.push(Body::Start(Start {
                    origin,
                    lineage,
                    alias,
                    written_for,
                    handover,
                    ..start
                }));
                let start = Start::new(Caller::Client("ada"), envelope, manner);
                bodies.push(Body::Start(Start { handover: Handover::MARKED, ..start }));
            }
        }
        bodies
    }

    #[test]
    fn every_kind_of_letter_is_read_as_it_was_written_and_only_from_all_of_its_bytes() {
        let batch = BatchIndex(1 << 40);
        let delivery = DeliveryId { kernel: KernelId(3), batch, position: 9 };
        for source in
            [Source::Delivery(delivery), Source::Request(Attempt { batch, position: u32::MAX })]
        {
            for body in bodies() {
                let (letter, mut bytes) = (Letter { source, body }, Vec::new());
                letter.write(&mut bytes);
                assert_eq!(format!("{:?}", Letter::read(&bytes).unwrap()), format!("{letter:?}"));
                assert!((0..bytes.len()).all(|end| Letter::read(&bytes[..end]).is_none()));
                bytes.push(0);
                assert!(Letter::read(&bytes).is_none());
            }
        }
    }
}
