//! The way out of a replica: through the gate and, at a leader, past the fences.

use crank_kernel::{Answer, BatchIndex, Code, Problem};

use super::Replica;
use super::executor::Asker;
use super::gate::Held;
use super::leader::intake::Origin;
use crate::context::Context;
use crate::message::Response;
use crate::step::Unproven;
use crate::{Effect, Position, Reply};

impl Replica {
    /// Holds an answer at the gate. Only a [combined read](crate::combined) hears of its batch sooner, since all kernels
    /// wait for that. It shows nobody anything until a later answer has passed the gate.
    pub(super) fn take_answer(&mut self, cx: &mut Context, asker: Asker, answer: Answer) {
        let batch = self.gate.ran();
        match (asker, answer) {
            (Asker::Fence(origin, wish), Answer::Branch(result)) => {
                let response = match self.own_entry(batch).zip(self.role.lead_mut()) {
                    None => Response::LostTrack,
                    Some((at, lead)) => match lead.fences.raise(*wish, batch, cx.now.steady) {
                        true => Response::Unproven(Unproven::Branch(at, result)),
                        false => {
                            let problem = Problem::new(Code::Conflict, "the branch is being read");
                            Response::Reply(Reply::Refused(problem))
                        }
                    },
                };
                self.respond(cx, origin, response);
            }
            (asker, answer) => {
                if let Asker::Step(origin) = asker {
                    self.name_homes_batch(cx, origin, batch);
                }
                self.gate.hold_answer(asker, answer);
            }
        }
    }

    /// Tells a combined read on which batch its home's view runs. No later one may have run yet.
    pub(super) fn name_homes_batch(&self, cx: &mut Context, origin: Origin, batch: BatchIndex) {
        if let Some(at) = self.own_entry(batch) {
            self.respond(cx, origin, Response::Unproven(Unproven::Home(at)));
        }
    }

    /// A batch's position, if this replica has cut it and still leads. After one of an earlier term, another leader
    /// may have let later ones go.
    fn own_entry(&self, index: BatchIndex) -> Option<Position> {
        let lead = self.role.lead().filter(|lead| index >= lead.first)?;
        Some(Position { term: lead.term, index })
    }

    /// Sends everything that the gate has released on its way. This is the only place from which anything
    /// that a kernel computed reaches a client or a log.
    pub(super) fn pass_gate(&mut self, cx: &mut Context) {
        while let Some((batch, held)) = self.gate.pass() {
            let held = match self.role.lead_mut() {
                Some(lead) if heeds_fences(&held) => lead.fences.admit(batch, held, cx.now.steady),
                _ => Some(held),
            };
            if let Some(held) = held {
                self.let_go(cx, batch, held);
            }
        }
        let now = cx.now.steady;
        while let Some((batch, held)) = self.role.lead_mut().and_then(|lead| lead.fences.pass(now))
        {
            self.let_go(cx, batch, held);
        }
    }

    fn let_go(&mut self, cx: &mut Context, batch: BatchIndex, held: Held) {
        match held {
            Held::Outputs(outputs) => {
                while let Some(excerpt) = self.gate.pass_excerpt(batch) {
                    cx.effects.push(Effect::Index(self.id, excerpt));
                }
                self.publish(cx, outputs);
            }
            Held::Checkpoint(delta) => self.seal(cx, delta),
            Held::Answer(
                Asker::Client(origin) | Asker::Step(origin) | Asker::Fence(origin, _),
                answer,
            ) => self.send_answer(cx, origin, answer, batch),
            Held::Answer(Asker::Streams { term }, answer) => {
                let Some(lead) = self.role.lead_mut().filter(|lead| lead.term == term) else {
                    return;
                };
                match answer {
                    Answer::Cut(number, _) => lead.streams.hear_of_cut(number),
                    Answer::CountedCut(end, _) => lead.streams.hear_of_cut(end.number),
                    Answer::Streams(positions) => {
                        let hash = self.gate.hash(batch).map_or(0, crank_kernel::Hash::short);
                        for packet in lead.streams.take_over(cx, positions, (batch, hash)) {
                            self.take_packet(cx, packet);
                        }
                    }
                    Answer::Fetches(open) => self.inherit_calls(cx, open),
                    Answer::Resend(packets) => {
                        packets.into_iter().for_each(|packet| lead.streams.send(cx, packet))
                    }
                    _ => {}
                }
            }
        }
    }
}

/// The steps that a combined read makes while its own fences stand do not, or two reads could wait for each other.
fn heeds_fences(held: &Held) -> bool {
    !matches!(
        held,
        Held::Checkpoint(_)
            | Held::Answer(Asker::Step(_) | Asker::Fence(..), _)
            | Held::Answer(_, Answer::NeedsBranches(_))
    )
}
