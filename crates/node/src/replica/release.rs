//! The way out of a replica: through the gate and, at a leader, past the fences.

use crank_kernel::{Answer, BatchIndex, Code, Problem};

use super::Replica;
use super::executor::Asker;
use super::gate::Held;
use crate::context::Context;
use crate::message::Response;
use crate::{Effect, Reply};

impl Replica {
    /// Sends everything that the gate has released on its way. This is the only place where anything
    /// that a kernel computed leaves the replica.
    pub(super) fn pass_gate(&mut self, cx: &mut Context) {
        while let Some((batch, held)) = self.gate.pass() {
            let held = match self.role.lead_mut() {
                Some(lead) if heeds_fences(&held) => lead.fences.admit(batch, held),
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
            Held::Answer(Asker::Fence(origin, wish), answer @ Answer::Branch(_)) => {
                // After a batch of an earlier term, another leader may have let later ones go.
                let lead = self.role.lead_mut().filter(|lead| batch >= lead.first);
                match lead.map(|lead| lead.fences.raise(*wish, batch, cx.now.steady)) {
                    Some(true) => self.send_answer(cx, origin, answer, batch),
                    Some(false) => {
                        let problem = Problem::new(Code::Conflict, "the branch is being read");
                        self.respond(cx, origin, Response::Reply(Reply::Refused(problem)));
                    }
                    None => self.respond(cx, origin, Response::LostTrack),
                }
            }
            Held::Answer(
                Asker::Client(origin) | Asker::Step(origin) | Asker::Fence(origin, _),
                answer,
            ) => self.send_answer(cx, origin, answer, batch),
            Held::Answer(Asker::Streams { term }, answer) => {
                let Some(lead) = self.role.lead_mut().filter(|lead| lead.term == term) else {
                    return;
                };
                match answer {
                    Answer::Streams(positions) => {
                        for packet in lead.streams.take_over(
                            cx,
                            positions,
                            (batch, self.executor.pressure().cut),
                        ) {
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
