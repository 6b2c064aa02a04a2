//! Runs a module that was built for format 5, by translating what it is told and what it asks.
//!
//! Most asks are the same as today's. The module never asks to watch its actor, so its tasks overlap. Its undos were written for
//! a rule that guessed what each was for, so they are [only listed](crate::tasks::undo::Undos::list_only). Its escrow was a library
//! that kept [rows of its own](old_rows).

use crank_abi::{Ask, Cause, Conversion, Direction, Entry, EscrowAsk, Failure, FailureKind};
use crank_format_5::escrow;
use crank_format_5::guest::{self as old, KEPT_ASKS, LibraryAsk};
use crank_sandbox::{Module, Paused};

use crate::Fault;
use crate::api::fault::decode_own;
use crate::api::rules::EFFECT_FUEL;
use crate::collections::encoding::{append, decode, encode};
use crate::crank::parts::old_rows;
use crate::crank::writer::{Writer, check_envelope};
use crate::guest::{Answers, Halt, Ran, malformed_question, run_guest};
use crate::tasks::undo::Status;

/// What an old module asks.
enum OldAsk<'a> {
    Kept(Ask<'a>),
    Library(LibraryAsk<'a>),
}

/// Answers an ask whose meaning has changed, and says whether it was one.
type Translate<A> = fn(&mut A, &OldAsk<'_>, &mut Vec<u8>) -> Result<bool, Halt>;

struct Adapter<'a, A> {
    answers: &'a mut A,
    translate: Translate<A>,
}

/// Runs a view or a migration.
#[cold]
pub(crate) fn run_view(
    module: &Module,
    entry: &[u8],
    answers: &mut impl Answers,
) -> Result<Ran, Fault> {
    let Some(entry) = old_entry(entry)? else {
        // An old migration judged each value, and so never lets all of them be removed.
        return match answers.answer(Ask::Return(&[false.into()]), &[], &mut Vec::new(), &mut 0) {
            Ok(fuel) => Ok((fuel, Ok(None))),
            Err(halt) => Ok((0, Err(halt.into_failure()?))),
        };
    };
    run_guest(module, &entry, None, &mut Adapter { answers, translate: |_, _, _| Ok(false) })
}

/// Runs a method.
#[cold]
pub(crate) fn run_method(
    entry: &[u8],
    memory: Option<Paused>,
    writer: &mut Writer<'_, '_>,
) -> Result<Ran, Fault> {
    let (program, entry) = (writer.program, old_entry(entry)?.expect("it is a delivery"));
    run_guest(&program.module, &entry, memory, &mut Adapter { answers: writer, translate })
}

/// Gives nothing for [`Direction::Removal`], which an old module cannot be asked.
fn old_entry(entry: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
    let entry = match decode_own(entry)? {
        Entry::Describe => old::Entry::Describe,
        Entry::Deliver { scene, mut cause, .. } => {
            match &mut cause {
                Cause::Start { .. } => {}
                Cause::Resume { reply, .. } => use_old_kind(reply),
                Cause::ResumeAll(replies) => {
                    replies.iter_mut().for_each(|(_, reply)| use_old_kind(reply))
                }
            }
            old::Entry::Deliver { scene, cause }
        }
        Entry::Migrate(Conversion { actor_type, migration, value, direction }) => {
            let direction = match direction {
                Direction::Up => old::Direction::Up { replaced: None },
                Direction::Merge { stored } => old::Direction::Up { replaced: Some(stored) },
                Direction::Down => old::Direction::Down,
                Direction::Removal => return Ok(None),
            };
            old::Entry::Migrate { actor_type, migration, value, direction }
        }
    };
    Ok(Some(encode(&mut Vec::new(), &entry).to_vec()))
}

/// A kind of failure that has been added since is a plain error.
fn use_old_kind(reply: &mut Result<&[u8], Failure>) {
    if let Err(failure) = reply
        && failure.kind as u8 > FailureKind::Unsent as u8
    {
        failure.kind = FailureKind::Error;
    }
}

fn translate(
    writer: &mut Writer<'_, '_>,
    ask: &OldAsk<'_>,
    answer: &mut Vec<u8>,
) -> Result<bool, Halt> {
    let program = writer.program;
    let has_escrow = program.has_escrow(writer.actor.actor_type);
    let is_librarys = |map| has_escrow && escrow::MAPS.contains(&map);
    match *ask {
        OldAsk::Kept(Ask::Undo(undo)) => {
            check_envelope(undo)?;
            writer.register_undo(undo, Status::Old(None))?;
        }
        OldAsk::Kept(Ask::AttachUndo(undo)) => {
            check_envelope(undo)?;
            let call = writer.crank.work.effects.calls.last().map(|call| call.id);
            writer.register_undo(undo, Status::Old(call))?;
        }
        OldAsk::Kept(Ask::Get { map, key }) if is_librarys(map) => {
            append(
                answer,
                &old_rows::get(writer, (map, key))?.as_deref().map(serde_bytes::Bytes::new),
            );
        }
        OldAsk::Kept(Ask::Put { map, key, value }) if is_librarys(map) => {
            old_rows::put(writer, (map, key), value)?
        }
        // The library of a whole actor scans only in order to split it.
        OldAsk::Kept(Ask::Range { map, .. }) if is_librarys(map) => {
            return Err(old_rows::needs_whole_actor());
        }
        // It sends a probe when the actor is hot, and the news of a `destroy`. The kernel now sees to both.
        OldAsk::Kept(Ask::Send(it))
            if it.method == escrow::METHOD && program.has_escrow(it.to.actor_type) => {}
        OldAsk::Library(LibraryAsk::Interlude) => {}
        OldAsk::Library(LibraryAsk::Kernels) => {
            append(answer, &writer.crank.state.mail.slots.kernels)
        }
        OldAsk::Library(LibraryAsk::Name) => {
            let number = writer.crank.state.head.next_number() as u32;
            append(answer, &format!("{:016x}{number:016x}", writer.task.id.0));
        }
        _ => return Ok(false),
    }
    Ok(true)
}

impl<A: Answers> Answers for Adapter<'_, A> {
    fn counts_misses(&self) -> bool {
        self.answers.counts_misses()
    }

    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.answers.answer(ask, question, answer, converted)
    }

    fn answer_encoded(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let renumbered;
        let ask = match question {
            [number @ KEPT_ASKS..=u8::MAX, rest @ ..] => {
                renumbered = [&[number - KEPT_ASKS], rest].concat();
                decode(&renumbered).map(OldAsk::Library)
            }
            _ => decode(question).map(OldAsk::Kept),
        };
        let ask = ask.ok_or_else(malformed_question)?;
        if (self.translate)(self.answers, &ask, answer)? {
            return Ok(EFFECT_FUEL);
        }
        let ask = match ask {
            OldAsk::Kept(ask) => ask,
            OldAsk::Library(LibraryAsk::Total(asset)) => Ask::Escrow(EscrowAsk::Total(asset)),
            OldAsk::Library(LibraryAsk::Totals(first)) => Ask::Escrow(EscrowAsk::Totals(first)),
            OldAsk::Library(_) => return Err(old_rows::needs_whole_actor()),
        };
        self.answer(ask, question, answer, converted)
    }

    fn fuel(&self) -> u64 {
        self.answers.fuel()
    }
}

#[test]
fn an_old_module_hears_of_a_conflict_as_an_error() {
    let mut reply = Err(Failure::new(FailureKind::Conflict, "why"));
    use_old_kind(&mut reply);
    assert_eq!(reply, Err(Failure::new(FailureKind::Error, "why")));
}
