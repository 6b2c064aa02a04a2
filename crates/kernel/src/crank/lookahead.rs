//! Fetches what a batch's cranks will need, before the first of them runs.
//!
//! A node takes turns among many kernels, each with far more state than a cache holds. A crank that looked
//! for its own task and actor would wait for memory a dozen times in a row, and those waits were most of what
//! a delivery cost. But the inputs name nearly all of it. So each step towards it is taken for the whole
//! batch before the next, and the waits overlap. Nothing here changes a result.

use std::sync::Arc;

use crank_abi::{Address, VatId};

use crate::actors::ActorName;
use crate::admission::keys::Claim;
use crate::api::id::{InVat, TaskId};
use crate::collections::prefetch::{prefetch, prefetch_shared, prefetch_whole};
use crate::crank::task::Task;
use crate::queue::message::{Body, Handle, Waiter};
use crate::state::State;
use crate::{Input, NAME_BYTES_MAX};

/// A batch runs about this many ordinary cranks. What waits behind them would be cold again by its turn.
const NEEDS_MAX: usize = 320;

/// What the messages that a batch has taken in are for.
#[derive(Default)]
pub(crate) struct Needs {
    actors: Vec<(VatId, ActorName)>,
    tasks: Vec<InVat<TaskId>>,
}

impl Needs {
    pub fn with_room_for(messages: usize) -> Self {
        let room = messages.min(NEEDS_MAX);
        Self { actors: Vec::with_capacity(room), tasks: Vec::with_capacity(room) }
    }

    pub fn note(&mut self, vat: VatId, body: &Body<'_>) {
        match body {
            _ if self.actors.len() + self.tasks.len() >= NEEDS_MAX => {}
            Body::Start(start) => self.note_actor(vat, start.envelope.to),
            Body::Reply(Waiter::Task(task, _), _) | Body::Wake(task, _) => {
                self.tasks.push(InVat(*task, vat))
            }
            Body::Reply(..) => {}
        }
    }

    fn note_actor(&mut self, vat: VatId, actor: Address<'_>) {
        if actor.actor_type.len() <= NAME_BYTES_MAX {
            self.actors.push((vat, ActorName::new(vat, actor)));
        }
    }
}

impl State {
    /// Fetches what taking in these inputs will touch. Returns the claims of those that are requests.
    pub fn look_at_inputs(&mut self, inputs: &[Input]) -> (Vec<Claim>, Needs) {
        prefetch_whole(self);
        self.actors.prefetch_tables();
        let packets = inputs.iter().filter_map(|input| match input {
            Input::Packet(packet) => Some(packet),
            _ => None,
        });
        let messages = inputs.len() + packets.clone().map(|it| it.count as usize).sum::<usize>();
        self.mail.streams.prefetch(packets.clone(), messages);
        packets.clone().for_each(|packet| prefetch(&packet.messages[..]));
        let mut claims = Vec::with_capacity(inputs.len());
        for input in inputs {
            if let Input::Request(request) = input {
                claims.push(Claim::of(request));
            }
        }
        claims.iter().for_each(|claim| self.keys.prefetch(claim.digest));
        self.mail.streams.recent.prefetch(packets.clone().map(|packet| packet.from));
        self.mail.streams.prefetch_acknowledged(packets);
        self.mail.make_room(messages.min(NEEDS_MAX));
        (claims, Needs::with_room_for(messages))
    }

    /// Fetches the tasks and the actors that the cranks will run.
    pub fn look_ahead(&mut self, Needs { actors, tasks }: Needs) {
        let mut tags = Vec::with_capacity(2 * actors.len() + tasks.len());
        let mut waiting = Vec::with_capacity(tasks.len());
        waiting.extend(tasks.iter().filter_map(|id| self.tasks.get(id)));
        waiting.iter().for_each(|task| prefetch_shared(task));
        for (vat, actor) in &actors {
            tags.push(self.actors.tag(actor));
            tags.extend(self.neighbor(*vat, actor).map(|neighbor| self.actors.tag(&neighbor)));
        }
        tags.extend(waiting.iter().map(|task| task.prefetch()));
        // A task that ends wakes its caller, which runs in the same batch if it is on this kernel.
        let callers: Vec<_> = waiting.iter().filter_map(|task| self.local_caller(task)).collect();
        callers.iter().for_each(|task| prefetch_shared(task));
        tags.extend(callers.iter().map(|task| task.prefetch()));
        // A busy actor is named many times over.
        tags.sort_unstable();
        tags.dedup();
        self.actors.prefetch(&tags);
    }

    fn local_caller(&self, task: &Task) -> Option<&Arc<Task>> {
        let Handle { vat, waiter: Waiter::Task(caller, _) } = task.handle? else { return None };
        (self.mail.slots.owner(vat) == self.id).then(|| self.tasks.get(&InVat(caller, vat)))?
    }

    /// The actor that this one is placed beside, and so is likely to call within the batch.
    fn neighbor(&self, vat: VatId, actor: &ActorName) -> Option<ActorName> {
        let Address { actor_type, id } = actor.address()?;
        let (id, _) = id.split_once(':')?;
        let beside = &self.apps.active_for(actor_type)?.manifest.actor_type(actor_type)?.beside;
        // It is only fetched, for which any vat will do.
        Some(ActorName::new(vat, Address { actor_type: beside.as_ref()?, id }))
    }
}
