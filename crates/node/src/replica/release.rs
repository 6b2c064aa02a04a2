//! The way out of a replica: through the gate.

use crank_kernel::{Answer, BatchIndex};

use super::Replica;
use super::executor::Asker;
use super::fences::Share;
use super::gate::Held;
use crate::context::Context;
use crate::message::Response;
use crate::{Effect, Position, Reply};

impl Replica {
    /// Holds an answer at the gate. Only a [combined read](crate::combined) gets its answer sooner, since all kernels
    /// wait for that. It shows nobody anything until a later answer has passed the gate.
    pub(super) fn take_answer(&mut self, cx: &mut Context, asker: Asker, answer: Answer) {
        let batch = self.gate.ran();
        let (origin, wish) = match asker {
            Asker::Fence(origin, wish) => (origin, Some(wish)),
            Asker::Question(origin) => (origin, None),
            _ => return self.gate.hold_answer(asker, answer),
        };
        match self.own_entry(batch).zip(self.role.lead_mut()) {
            Some((at, lead)) => {
                let share = wish.as_ref().map_or(Share::Questions, |it| it.share);
                wish.into_iter().for_each(|wish| lead.fences.raise(*wish, batch, cx.now.steady));
                let rest = lead.fences.rest(share, cx.now.steady).into();
                self.send_answer(cx, origin, answer, |answer| Response::Fenced {
                    at,
                    answer,
                    rest,
                });
            }
            None => self.respond(cx, origin, Response::LostTrack),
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
                Asker::Client(origin) | Asker::Fence(origin, _) | Asker::Question(origin),
                answer,
            ) => self.send_answer(cx, origin, answer, |it| Response::Reply(Reply::Read(it, batch))),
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
