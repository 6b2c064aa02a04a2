//! How a [`Letter`] is laid out.
//!
//! ```text
//! letter = kind (1), source: kernel (4), batch (8), position (4); then by its kind
//! start  = lineage (8), written for (8), account (12), mark (4), flags (1); [trail]; manner; caller; envelope; undos
//! return = task (8), call (4), stamp (4), account (12), flags (1); result; undos
//! other  = any body, as postcard
//! ```
//!
//! Numbers are little-endian, and names and values follow their length. Starts and returns are nearly all that a kernel
//! ever sends, and with these fixed headers each is written in a few stores and read in a few loads.

use crank_abi::{Address, CallId, Caller, Envelope, VatId};
use serde_bytes::{ByteArray, Bytes};

use crate::api::id::{ModuleTag, TaskId};
use crate::api::origin::{Account, Origin};
use crate::collections::encoding::{Reader, append, decode};
use crate::outside::lineage::Lineage;
use crate::queue::message::{
    Body, CallName, Handle, Handover, Letter, Manner, Stamp, Start, Verdict, Waiter,
};
use crate::{Attempt, BatchIndex, DeliveryId, KernelId, Source};

const START: u8 = 0;
const RETURN: u8 = 1;
const OTHER: u8 = 2;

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

/// Appends fields of fixed sizes in one piece.
macro_rules! put {
    ($bytes:expr, $size:literal: $($field:expr),+) => {{
        let (mut piece, mut at) = ([0; $size], 0);
        $(let field = $field; piece[at..at + field.len()].copy_from_slice(&field); at += field.len();)+
        assert!(at == $size);
        $bytes.extend_from_slice(&piece);
    }};
}

impl<'a> Letter<'a> {
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let (kernel, batch, position) = match self.source {
            Source::Request(Attempt { batch, position }) => (NO_KERNEL, batch, position),
            Source::Delivery(DeliveryId { kernel, batch, position }) => (
                kernel.0,
                batch,
                u32::try_from(position).expect("no batch has four billion cranks"),
            ),
        };
        let mut head = |kind: u8| {
            put!(bytes, 17: [kind], kernel.to_le_bytes(), batch.0.to_le_bytes(), position.to_le_bytes());
        };
        match &self.body {
            Body::Start(start) => {
                head(START);
                write_start(start, bytes);
            }
            Body::Reply(
                Waiter::Task(task, call),
                Verdict::Returned { result, handover, account },
            ) => {
                head(RETURN);
                put!(bytes, 29: call_bytes(*task, *call), account_bytes(*account), [flags_of(handover)]);
                append(bytes, &(Bytes::new(result), Bytes::new(handover.undos)));
            }
            other => {
                head(OTHER);
                append(bytes, other);
            }
        }
    }

    /// Reads a letter that fills the bytes exactly, and trusts none of them.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let (head, rest) = bytes.split_first_chunk::<17>()?;
        let (mut head, mut rest) = (Reader(head), Reader(rest));
        let [kind] = head.fixed()?;
        let kernel = u32::from_le_bytes(head.fixed()?);
        let batch = BatchIndex(u64::from_le_bytes(head.fixed()?));
        let position = u32::from_le_bytes(head.fixed()?);
        let source = match kernel {
            NO_KERNEL => Source::Request(Attempt { batch, position }),
            _ => Source::Delivery(DeliveryId {
                kernel: KernelId(kernel),
                batch,
                position: position.into(),
            }),
        };
        let body = match kind {
            START => Body::Start(read_start(&mut rest)?),
            RETURN => {
                let (waiter, account) = (read_call(&mut rest)?, read_account(&mut rest)?);
                let ([flags], result) = (rest.fixed()?, rest.bytes().ok()?);
                let handover = read_handover(flags, &mut rest)?;
                Body::Reply(waiter, Verdict::Returned { result, handover, account })
            }
            OTHER => return Some(Self { source, body: decode(rest.0)? }),
            _ => return None,
        };
        rest.0.is_empty().then_some(Self { source, body })
    }
}

#[inline(always)]
fn write_start(start: &Start<'_>, bytes: &mut Vec<u8>) {
    let Start { caller, envelope, manner, lineage, handover, written_for, origin } = start;
    let Origin { account, is_undo, trail, mark } = origin;
    let is_tasks_call = matches!(manner, Manner::Call(Handle { waiter: Waiter::Task(..), .. }));
    let flags = flags_of(handover)
        | flag(IS_UNDO, *is_undo)
        | flag(HAS_TRAIL, trail.is_some())
        | flag(IS_FROM_CLIENT, matches!(caller, Caller::Client(_)))
        | flag(IS_TASKS_CALL, is_tasks_call);
    put!(bytes, 33: lineage.to_bytes(), written_for.0, account_bytes(*account), mark.to_le_bytes(), [flags]);
    trail.inspect(|trail| append(bytes, trail));
    match manner {
        Manner::Call(Handle { vat, waiter: Waiter::Task(task, call) }) => {
            put!(bytes, 24: vat.0.to_le_bytes(), call_bytes(*task, *call));
        }
        other => append(bytes, other),
    }
    match caller {
        Caller::Client(principal) => append(bytes, principal),
        Caller::Actor(Address { actor_type, id }) => append(bytes, &(actor_type, id)),
    }
    let Envelope { to: Address { actor_type, id }, method, argument } = envelope;
    append(bytes, &(actor_type, id, method, Bytes::new(argument), Bytes::new(handover.undos)));
}

#[inline(always)]
fn read_start<'a>(rest: &mut Reader<'a>) -> Option<Start<'a>> {
    let head = rest.fixed::<33>()?;
    let mut head = Reader(&head);
    let (lineage, written_for) = (Lineage::from_bytes(head.fixed()?), ModuleTag(head.fixed()?));
    let (account, mark) = (read_account(&mut head)?, u32::from_le_bytes(head.fixed()?));
    let [flags] = head.fixed()?;
    let trail = if flags & HAS_TRAIL == 0 { None } else { Some(rest.value()?) };
    let manner = match flags & IS_TASKS_CALL {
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
    let envelope = Envelope {
        to: read_address(rest)?,
        method: rest.text().ok()?,
        argument: rest.bytes().ok()?,
    };
    let origin = Origin { account, is_undo: flags & IS_UNDO != 0, trail, mark };
    let handover = read_handover(flags, rest)?;
    Some(Start { caller, envelope, manner, lineage, handover, written_for, origin })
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
fn read_address<'a>(rest: &mut Reader<'a>) -> Option<Address<'a>> {
    Some(Address { actor_type: rest.text().ok()?, id: rest.text().ok()? })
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
    use crank_abi::{Failure, FailureKind, TimerId};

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
            for manner in [call, Manner::OneWay, Manner::Timer(TimerId(4), 0)] {
                let origin = Origin { account, is_undo: true, trail: None, mark: 6 };
                let (lineage, written_for) = (Lineage::MAX, ModuleTag([2; 8]));
                let start = Start::new(Caller::Actor(actor), envelope, manner);
                bodies.push(Body::Start(Start { origin, lineage, written_for, handover, ..start }));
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
