//! What nearly every crank tells its guest and is asked by it, written and read by hand.
//!
//! The bytes are postcard's, and anything rare is left to serde.

use crank_abi::{
    Address, Ask, Caller, Cause, ChangeKind, Entry, Envelope, EscrowAsk, HoldEnd, HoldId, Scene,
};
use smallvec::SmallVec;

use crate::collections::encoding::{NUMBER_BYTES_MAX, Pen, Reader, append, decode, write_within};

const DELIVER: u8 = 1;
const START: u8 = 0;
const RESUME: u8 = 1;

const UNDO_BY_HAND: u8 = 32;
const SET_ROOT: u8 = 0;
const GET: u8 = 1;
const PUT: u8 = 2;
const SEND: u8 = 5;
const CALL: u8 = 6;
const RETURN: u8 = 15;
const LOCATE: u8 = 23;
const ESCROW: u8 = 24;
const WATCH: u8 = 25;
const EMIT_TO: u8 = 29;
const CALL_NOW: u8 = 35;

/// Writes an [`Entry::Deliver`] in place of what the buffer held.
#[inline(always)]
pub(crate) fn write_entry(
    entry: &mut Vec<u8>,
    scene: Scene<'_>,
    cause: &Cause<'_>,
    is_overtaken: bool,
) {
    entry.clear();
    let cause_bytes = match cause {
        Cause::Start { caller, method, argument } => {
            caller_bytes(caller) + method.len() + argument.len()
        }
        Cause::Resume { reply: Ok(reply), .. } => reply.len(),
        _ => return write_rare_entry(entry, scene, cause, is_overtaken),
    };
    let Scene { actor, now_ms, root } = scene;
    let scene_bytes = actor.actor_type.len() + actor.id.len() + root.map_or(0, <[u8]>::len);
    write_within(entry, 9 * NUMBER_BYTES_MAX + scene_bytes + cause_bytes, |pen| {
        let pen =
            pen.byte(DELIVER).text(actor.actor_type).text(actor.id).number(now_ms).optional(root);
        let pen = match cause {
            Cause::Start { caller, method, argument } => {
                let pen = pen.raw(&[START, matches!(caller, Caller::Actor(_)).into()]);
                write_caller(pen, caller).text(method).bytes(argument)
            }
            Cause::Resume { call, reply: Ok(reply) } => {
                pen.byte(RESUME).number(call.0.into()).byte(0).bytes(reply)
            }
            _ => unreachable!("it was written above"),
        };
        pen.byte(is_overtaken.into())
    });
}

#[inline(never)]
fn write_rare_entry(entry: &mut Vec<u8>, scene: Scene<'_>, cause: &Cause<'_>, is_overtaken: bool) {
    append(entry, &Entry::Deliver { scene, cause: cause.clone(), is_overtaken });
}

/// The size of a caller's names.
#[inline(always)]
pub(crate) fn caller_bytes(caller: &Caller<'_>) -> usize {
    match caller {
        Caller::Client(principal) => principal.len(),
        Caller::Actor(actor) => actor.actor_type.len() + actor.id.len(),
    }
}

/// Writes those, but not which kind of caller it is.
#[inline(always)]
pub(crate) fn write_caller<'a>(pen: Pen<'a>, caller: &Caller<'_>) -> Pen<'a> {
    match caller {
        Caller::Client(principal) => pen.text(principal),
        Caller::Actor(actor) => pen.text(actor.actor_type).text(actor.id),
    }
}

/// Reads one of the usual asks, and gives nothing for any other. Where this is inlined, a `match` on the ask costs nothing more.
#[inline(always)]
pub(crate) fn read_usual_ask(question: &[u8]) -> Option<Ask<'_>> {
    let (&tag, rest) = question.split_first()?;
    let rest = &mut Reader(rest);
    macro_rules! whole {
        ($ask:expr) => {{
            let ask = $ask;
            if !rest.0.is_empty() {
                return None;
            }
            ask
        }};
    }
    Some(match tag {
        SET_ROOT => whole!(Ask::SetRoot(rest.bytes().ok()?)),
        UNDO_BY_HAND => whole!(Ask::UndoByHand),
        GET => whole!(Ask::Get { map: rest.text().ok()?, key: rest.bytes().ok()? }),
        PUT => {
            let (map, key) = (rest.text().ok()?, rest.bytes().ok()?);
            let [1] = rest.fixed()? else { return None };
            whole!(Ask::Put { map, key, value: Some(rest.bytes().ok()?) })
        }
        SEND | CALL => match (read_envelope(rest)?, tag, rest.0) {
            (message, SEND, []) => Ask::Send(message),
            (message, CALL, [0]) => Ask::Call { message, timeout_ms: None },
            _ => return None,
        },
        CALL_NOW => whole!(Ask::CallNow(read_envelope(rest)?)),
        WATCH => whole!(Ask::Watch),
        RETURN => Ask::Return(read_result(question)?),
        LOCATE => whole!(Ask::Locate(read_address(rest)?)),
        ESCROW => match rest.0 {
            [0, kind @ 0..3, list @ ..] => {
                rest.0 = list;
                let kind = [ChangeKind::Apply, ChangeKind::ApplyUndoable, ChangeKind::Hold]
                    [usize::from(*kind)];
                whole!(Ask::Escrow(EscrowAsk::Change(kind, rest.bytes().ok()?)))
            }
            [3] => Ask::Escrow(EscrowAsk::Standing),
            &[1, hold @ ..0x80, 0] => {
                Ask::Escrow(EscrowAsk::EndHold(HoldId(hold.into()), HoldEnd::Commit))
            }
            _ => return None,
        },
        _ => return None,
    })
}

/// The type and the ids of an event's recipients, and its topic and data.
pub(crate) type EmitTo<'a> = (&'a str, SmallVec<[&'a str; 2]>, (&'a str, &'a [u8]));

/// Reads an [`Ask::EmitTo`], which would keep its ids on the heap.
#[inline(always)]
pub(crate) fn read_emit_to(question: &[u8]) -> Option<EmitTo<'_>> {
    let rest = &mut Reader(question.strip_prefix(&[EMIT_TO])?);
    let (actor_type, mut ids) = (rest.text().ok()?, SmallVec::new());
    let [count @ ..0x80] = rest.fixed()? else { return None };
    for _ in 0..count {
        ids.push(rest.text().ok()?);
    }
    let event = (rest.text().ok()?, rest.bytes().ok()?);
    rest.0.is_empty().then_some((actor_type, ids, event))
}

/// The result in an [`Ask::Return`].
#[inline(always)]
pub(crate) fn read_result(question: &[u8]) -> Option<&[u8]> {
    let mut rest = Reader(question.strip_prefix(&[RETURN])?);
    rest.bytes().ok().filter(|_| rest.0.is_empty())
}

/// Reads any ask.
#[inline(never)]
pub(crate) fn read_ask(question: &[u8]) -> Option<Ask<'_>> {
    decode(question)
}

#[inline(always)]
pub(crate) fn read_address<'a>(rest: &mut Reader<'a>) -> Option<Address<'a>> {
    Some(Address { actor_type: rest.text().ok()?, id: rest.text().ok()? })
}

#[inline(always)]
pub(crate) fn read_envelope<'a>(rest: &mut Reader<'a>) -> Option<Envelope<'a>> {
    Some(Envelope {
        to: read_address(rest)?,
        method: rest.text().ok()?,
        argument: rest.bytes().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use crank_abi::{CallId, Failure, FailureKind};

    use super::*;

    const ACTOR: Address<'_> = Address { actor_type: "firm", id: "é" };

    #[test]
    fn a_usual_ask_is_read_as_postcard_would_however_it_is_cut_or_altered() {
        fn by_hand(question: &[u8]) -> Option<Ask<'_>> {
            read_usual_ask(question).or_else(|| {
                let (actor_type, ids, (topic, data)) = read_emit_to(question)?;
                Some(Ask::EmitTo { actor_type, ids: ids.to_vec(), topic, data })
            })
        }
        let message = Envelope { to: ACTOR, method: "decide", argument: &[7; 130] };
        for ask in [
            Ask::SetRoot(b"root"),
            Ask::Get { map: "m", key: b"k" },
            Ask::Put { map: "m", key: b"", value: Some(b"v") },
            Ask::Send(message),
            Ask::Call { message, timeout_ms: None },
            Ask::Return(&[0xf6]),
            Ask::Locate(ACTOR),
            Ask::CallNow(message),
            Ask::Watch,
            Ask::EmitTo { actor_type: "t", ids: vec!["a", "é", ""], topic: "news", data: b"d" },
            Ask::Escrow(EscrowAsk::Standing),
            Ask::Escrow(EscrowAsk::Change(ChangeKind::ApplyUndoable, b"list")),
            Ask::Escrow(EscrowAsk::Change(ChangeKind::Apply, b"list")),
            Ask::Escrow(EscrowAsk::Change(ChangeKind::Hold, b"list")),
            Ask::Escrow(EscrowAsk::EndHold(HoldId(5), HoldEnd::Commit)),
        ] {
            let whole = postcard::to_allocvec(&ask).unwrap();
            assert_eq!(by_hand(&whole), Some(ask));
            for (at, byte) in (0..=whole.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                let altered =
                    [&whole[..at], &[byte], whole.get(at + 1..).unwrap_or_default()].concat();
                for question in [&altered[..], &altered[..=at]] {
                    assert!(by_hand(question).is_none_or(|it| Some(it) == read_ask(question)));
                }
            }
        }
    }

    #[test]
    fn an_entry_is_written_as_postcard_would() {
        let start = |caller| Cause::Start { caller, method: "m", argument: &[7; 300] };
        let resume = |reply| Cause::Resume { call: CallId(u32::MAX), reply };
        let failed = Err(Failure::new(FailureKind::Trap, "no"));
        for cause in [
            start(Caller::Client("")),
            start(Caller::Actor(ACTOR)),
            resume(Ok(b"yes")),
            resume(failed),
        ] {
            for (root, is_overtaken) in [(None, true), (Some(&[1; 200][..]), false)] {
                let (scene, mut entry) = (Scene { actor: ACTOR, now_ms: u64::MAX, root }, vec![9]);
                write_entry(&mut entry, scene.clone(), &cause, is_overtaken);
                let expected = Entry::Deliver { scene, cause: cause.clone(), is_overtaken };
                assert_eq!(entry, postcard::to_allocvec(&expected).unwrap());
            }
        }
    }
}
