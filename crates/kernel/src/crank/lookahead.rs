//! Fetches what a batch's cranks will need, before the first of them runs.
//!
//! A node takes turns among many kernels, each with far more state than a cache holds. A crank that looked
//! for its own task and actor would wait for memory a dozen times in a row, and those waits were most of what
//! a delivery cost. But the inputs name nearly all of it. So each step towards it is taken for the whole
//! batch before the next, and the waits overlap. Nothing here changes a result.

use std::sync::Arc;

use crank_abi::{Address, VatId, prefix_of};
use smallvec::SmallVec;

use crate::Input;
use crate::actors::ActorName;
use crate::admission::keys::Claim;
use crate::api::id::InVat;
use crate::collections::prefetch::{prefetch, prefetch_shared};
use crate::crank::work::Work;
use crate::messages::message::{Handle, Waiter};
use crate::messages::needs::{NEEDS_MAX, Needs};
use crate::state::State;
use crate::tasks::task::Task;

impl State {
    /// Fetches what taking in these inputs will touch. Adds the claims of those that are requests.
    #[inline(never)]
    pub fn look_at_inputs(&mut self, inputs: &[Input], work: &mut Work) {
        let Work { claims, owners, .. } = work;
        self.actors.prefetch_tables();
        let packets = inputs.iter().filter_map(|input| match input {
            Input::Packet(packet) => Some(packet),
            _ => None,
        });
        let messages = inputs.len() + packets.clone().map(|it| it.count as usize).sum::<usize>();
        self.mail.streams.prefetch(packets.clone(), messages);
        packets.clone().for_each(|packet| prefetch(&packet.messages[..]));
        for input in inputs {
            if let Input::Request(request) = input {
                claims.push_back(Claim::of(request, owners));
            }
        }
        self.keys.make_room(claims.len());
        claims.iter().for_each(|claim| self.keys.prefetch(claim.digest));
        self.mail.streams.prefetch_acknowledged(packets);
        self.mail.expect_arrivals(messages.min(NEEDS_MAX));
    }

    /// Fetches the tasks and the actors that the cranks will run.
    #[inline(never)]
    pub fn look_ahead(&mut self, needs: &Needs) {
        let (actors, tasks, mut tags) = (needs.actors(), needs.tasks(), SmallVec::<[_; 64]>::new());
        let waiting =
            SmallVec::<[_; 32]>::from_iter(tasks.iter().filter_map(|id| self.tasks.get(id)));
        waiting.iter().for_each(|task| prefetch_shared(task));
        for actor in actors {
            tags.push(self.actors.tag(actor));
            tags.extend(self.neighbor(actor).map(|neighbor| self.actors.tag(&neighbor)));
        }
        tags.extend(waiting.iter().filter_map(|task| Some(self.actors.tag(task.prefetch()?))));
        // A task that ends wakes its caller, which runs in the same batch if it is on this kernel.
        let callers = waiting.into_iter().filter_map(|task| self.local_caller(task));
        let callers = SmallVec::<[_; 32]>::from_iter(callers);
        callers.iter().for_each(|task| prefetch_shared(task));
        tags.extend(callers.into_iter().filter_map(|task| Some(self.actors.tag(task.prefetch()?))));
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
    fn neighbor(&self, actor: &ActorName) -> Option<ActorName> {
        let Address { actor_type, id } = actor.address()?;
        let id = prefix_of(id)?;
        let beside = &self.apps.recent_type(actor_type)?.0.beside;
        // It is only fetched, for which any vat will do.
        Some(ActorName::new(VatId(0), Address { actor_type: beside.as_ref()?, id }))
    }
}
