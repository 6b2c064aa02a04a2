//! Messages, wherever they wait. A sender and a receiver that both have one convert it to the same bytes.

use std::borrow::Cow;
use std::collections::BTreeSet;

use crank_abi::{Address, Envelope};
use crank_format_5::{escrow as old_escrow, message as old};

use super::values::{origin, unchanged};
use crate::admission::keys::Claim;
use crate::api::fault::decode_own;
use crate::api::id::{ModuleTag, TaskId};
use crate::crank::parts::old_rows;
use crate::messages::lineage::Lineage;
use crate::messages::message::{
    Body, CallName, Handle, Handover, Lane, Letter, Manner, Message, Sender, Start, Verdict, Waiter,
};
use crate::parts::ESCROW;
use crate::{Fault, KeyDigest, Time};

/// A method's name, and its argument.
type Call<'a> = (&'a str, Cow<'a, [u8]>);

pub(super) struct MessageConverter {
    /// The types that had an escrow in any old module.
    escrow_types: BTreeSet<String>,
}

impl MessageConverter {
    pub fn new(escrow_types: BTreeSet<String>) -> Self {
        Self { escrow_types }
    }

    pub fn had_escrow(&self, actor: Address<'_>) -> bool {
        self.escrow_types.contains(actor.actor_type)
    }

    /// Gives nothing for a message that today's kernel has no use for: a receipt, or a probe before a split.
    pub fn message(&self, message: old::Message<'_>) -> Result<Option<Message>, Fault> {
        let old::Letter { source, body } = decode_own(message.letter)?;
        let from = match message.from {
            old::Sender::Client(principal) => Sender::Client(principal),
            old::Sender::Vat(vat) => Sender::Vat(vat),
            old::Sender::Clock => Sender::Clock,
            old::Sender::Kernel => Sender::Kernel,
        };
        let write = |body: Body<'_>| {
            let letter = Letter { source: source.into(), body };
            Message::new(Lane { to: message.to, from }, &letter, &mut Vec::new())
        };
        Ok(match body {
            old::Body::Start(old) => match self.call(old.envelope)? {
                Some((method, argument)) => {
                    let envelope = Envelope { to: old.envelope.to, method, argument: &argument };
                    Some(write(Body::Start(start(
                        &old,
                        envelope,
                        self.handover(old.after_effects),
                    )?)))
                }
                None => None,
            },
            old::Body::Reply(to, it) => {
                waiter(to)?.map(|to| write(Body::Reply(to, self.verdict(it))))
            }
            old::Body::Wake(task, call) => Some(write(Body::Wake(TaskId(task), call))),
        })
    }

    /// Only calls between the parts of an actor change.
    pub fn call<'a>(
        &self,
        Envelope { to, method, argument }: Envelope<'a>,
    ) -> Result<Option<Call<'a>>, Fault> {
        if method == old_escrow::METHOD && self.had_escrow(to) {
            return Ok(old_rows::argument(argument)?.map(|argument| (ESCROW, argument.into())));
        }
        Ok(Some((method, argument.into())))
    }

    fn verdict<'a>(&self, verdict: old::Verdict<'a>) -> Verdict<'a> {
        match verdict {
            old::Verdict::Returned { result, effects, account } => Verdict::Returned {
                result,
                handover: self.handover(effects),
                account: account.into(),
            },
            old::Verdict::Failed(failure) => Verdict::Failed(failure),
            old::Verdict::Stalled(failure) => Verdict::Stalled(failure),
            old::Verdict::FailedAtOnce(failure, lineage) => {
                Verdict::FailedAtOnce(failure, Lineage::from_bytes(lineage))
            }
        }
    }

    /// No undo travelled with an effect, and nothing said whether it was a change to an escrow.
    fn handover(&self, has_effects: bool) -> Handover<'static> {
        let has_changed_escrow = !self.escrow_types.is_empty();
        if has_effects {
            Handover { has_changed_escrow, ..Handover::MARKED }
        } else {
            Handover::default()
        }
    }
}

fn start<'a>(
    old: &old::Start<'a>,
    envelope: Envelope<'a>,
    handover: Handover<'a>,
) -> Result<Start<'a>, Fault> {
    let manner = match old.manner {
        old::Manner::Request(attempt, claim, arrived) => {
            let claim = Claim {
                digest: KeyDigest(claim.digest),
                fingerprint: u64::from_le_bytes(claim.fingerprint),
                made: claim.made.map(Time),
                owner: unchanged(&claim.owner)?,
            };
            Manner::Request(attempt.into(), claim, Time(arrived))
        }
        old::Manner::Call(it) => handle(it)?.map_or(Manner::OneWay, Manner::Call),
        old::Manner::OneWay => Manner::OneWay,
        old::Manner::Timer(timer, split) => Manner::Timer(timer, split),
        old::Manner::BranchTimer(split) => Manner::BranchTimer(split),
    };
    Ok(Start {
        premise: None,
        lineage: Lineage::from_bytes(old.lineage),
        handover,
        written_for: ModuleTag(old.written_for),
        origin: origin(old.origin)?,
        ..Start::new(old.caller, envelope, manner)
    })
}

pub(super) fn handle(handle: old::Handle) -> Result<Option<Handle>, Fault> {
    Ok(waiter(handle.waiter)?.map(|waiter| Handle { vat: handle.vat, waiter }))
}

/// A receipt decided whether an undo was sent. An old task now sends none, so its message is plainly one-way.
pub(super) fn waiter(waiter: old::Waiter) -> Result<Option<Waiter>, Fault> {
    Ok(match waiter {
        old::Waiter::Client(key) => Some(Waiter::Client(KeyDigest(key))),
        old::Waiter::Task(task, id, stamp) => {
            Some(Waiter::Task(TaskId(task), CallName { id, stamp: unchanged(&stamp)? }))
        }
        old::Waiter::Repair(incident, repair, stamp) => {
            Some(Waiter::Repair(incident, repair, unchanged(&stamp)?))
        }
        old::Waiter::Receipt(..) => None,
    })
}
