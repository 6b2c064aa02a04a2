//! What a [courier](crate::replica) holds for its leader.
//!
//! Packets reach a courier from many kernels, one by one. Passing each on at once would save the leader
//! nothing, so they wait for whatever goes there next, which is usually the acknowledgement of a batch.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::{Effect, Instant, Message, NodeId};

/// Nothing stays for longer than a leader usually takes between two batches, and as long again.
#[derive(Default)]
pub struct Satchel(BTreeMap<NodeId, (Instant, Vec<Message>)>);

impl Satchel {
    pub fn hold(&mut self, cx: &Context, to: NodeId, message: Message) {
        let due = cx.now.steady + cx.config.limits.beat * 2;
        self.0.entry(to).or_insert((due, Vec::new())).1.push(message);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().map(|(due, _)| *due).min()
    }

    /// Sends what is due, and what can ride with the effects so far.
    pub fn empty(&mut self, cx: &mut Context) {
        self.0.retain(|&node, (due, messages)| {
            let goes_there = |effect: &Effect| matches!(effect, Effect::Send(to, _) if *to == node);
            if *due <= cx.now.steady || cx.effects.iter().any(goes_there) {
                cx.effects.extend(messages.drain(..).map(|message| Effect::Send(node, message)));
            }
            !messages.is_empty()
        });
    }
}
