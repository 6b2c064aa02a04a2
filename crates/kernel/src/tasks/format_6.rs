//! Reads the undos and the notes that format 6 has left in tasks and in messages.
//!
//! They are converted as they are read, and not by the upgrade, since a message that is under way is part of its stream's hash.
//! A detailed mark, a note of dropped undos and an undo in doubt all become the one bit.

use crank_abi::{CallId, Cause, Failure};
use minicbor::Decoder;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Fault;
use crate::messages::message::Verdict;
use crate::tasks::task::{Phase, Task};
use crate::tasks::undo::{Status, Undo};
use crate::tasks::unwinding::Unwinding;

/// The method of the note that stood in a list for undos that did not fit.
const DROPPED: &str = "#dropped";

/// Reads a mark. A `bool` has the bytes of the first two variants.
pub(super) fn read_mark<'d, D: Deserializer<'d>>(from: D) -> Result<bool, D::Error> {
    #[derive(Deserialize)]
    enum Mark {
        Clear,
        Set,
        Detailed(u8, #[expect(dead_code)] Vec<([u8; 8], usize, Call)>),
    }
    #[derive(Deserialize)]
    #[expect(dead_code)]
    enum Call {
        Made,
        Open,
        Timer(u64),
        Cancel(u64),
    }
    Ok(match Mark::deserialize(from)? {
        Mark::Clear => false,
        Mark::Set => true,
        Mark::Detailed(bits, _) => bits & 1 != 0,
    })
}

/// Whether this entry of a list marks its task.
pub(super) fn is_mark(undo: &Undo) -> bool {
    matches!(undo.status, Status::InDoubt { .. }) || is_note(undo)
}

pub(super) fn is_note(undo: &Undo) -> bool {
    undo.status == Status::Received && undo.envelope().is_ok_and(|it| it.method == DROPPED)
}

/// Ends the notes by which format 6 followed rows through old code's replies.
const END_OF_NOTES: &[u8] = b"\xffrows\xff";

/// A reply's result, without such notes.
#[inline]
pub(crate) fn bare_result(reply: &[u8]) -> &[u8] {
    let Some(both) = reply.strip_suffix(END_OF_NOTES) else { return reply };
    let mut result = Decoder::new(both);
    if result.skip().is_ok() { &both[..result.position()] } else { reply }
}

/// What a guest is told, if that is not the cause itself.
#[inline]
pub(crate) fn without_notes<'a>(cause: &Cause<'a>) -> Option<Cause<'a>> {
    let bare = |reply: &Result<&'a [u8], Failure>| reply.clone().map(bare_result);
    let has_notes =
        |reply: &Result<&[u8], _>| matches!(reply, Ok(it) if it.ends_with(END_OF_NOTES));
    match cause {
        Cause::Resume { call, reply } if has_notes(reply) => {
            Some(Cause::Resume { call: *call, reply: bare(reply) })
        }
        Cause::ResumeAll(all) if all.iter().any(|it| has_notes(&it.1)) => {
            Some(Cause::ResumeAll(all.iter().map(|(call, reply)| (*call, bare(reply))).collect()))
        }
        _ => None,
    }
}

/// A task that was sending its undos one at a time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct InTurn {
    failure: Failure,
    left: Vec<u32>,
    refused: Vec<u32>,
    has_hope: bool,
    failed: Vec<u32>,
    withheld: usize,
    has_stalled: bool,
    reasons: Vec<(u32, String)>,
    joint: Vec<u32>,
}

/// Precedes a reply to a task that was sending its undos at the upgrade, and lets it go on with those that it had not sent.
pub(crate) fn resume_undoing(
    task: &mut Task,
    call: CallId,
    verdict: &Verdict<'_>,
) -> Result<(), Fault> {
    let unwinding = match &mut task.phase {
        Phase::UndoingInTurn(old) => {
            let InTurn { failure, mut left, mut failed, has_stalled, joint, .. } = (**old).clone();
            let under_way = left.pop().map_or(joint, |it| vec![it]);
            failed.retain(|it| !under_way.contains(it) && !left.contains(it));
            Unwinding::midway(failure, under_way, left, failed, has_stalled)
        }
        Phase::UndoingAtOnce(failure, failed) => {
            // The last call that the task made is its first undo.
            let place = task.next_call - 1 - call.0;
            if !task.calls.is_empty() {
                if verdict.failure().is_some() {
                    task.undos.mark();
                    failed.extend((!verdict.has_stalled()).then_some(place));
                }
                return Ok(());
            }
            // All went out together, but a transfer's went alone, and those before it later.
            let (list, mut end) = (task.undos.list(), place);
            if !list[place as usize].is_transfer()? {
                while end > 0 && !list[end as usize - 1].is_transfer()? {
                    end -= 1;
                }
            }
            let is_sent = |it: &u32| !matches!(list[*it as usize].status, Status::AwaitsFetch(_));
            failed.sort_unstable_by(|one, other| other.cmp(one));
            let left = (0..end).filter(is_sent).collect();
            Unwinding::midway(failure.clone(), vec![place], left, failed.clone(), false)
        }
        _ => return Ok(()),
    };
    task.phase = Phase::Unwinding(unwinding.into());
    Ok(())
}

#[test]
fn a_detailed_mark_is_read_as_its_one_bit() {
    #[derive(Deserialize)]
    struct Saved(#[serde(deserialize_with = "read_mark")] bool, u8);
    let read = |bytes: &[u8]| {
        crate::collections::encoding::decode::<Saved>(bytes).map(|it| (it.0, it.1)).unwrap()
    };
    assert_eq!([read(&[0, 7]), read(&[1, 7])], [(false, 7), (true, 7)]);
    // It only follows undos.
    assert_eq!(read(&[2, 8, 0, 7]), (false, 7));
    // It has made a credit, and set a timer.
    assert_eq!(read(&[2, 3, 1, 1, 2, 3, 4, 5, 6, 7, 8, 0, 2, 9, 7]), (true, 7));
}
