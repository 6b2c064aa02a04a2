//! Fetches what a batch's cranks will need, before the first of them runs.
//!
//! A node takes turns among many kernels, each with far more state than a cache holds. A crank that looked
//! for its own task and actor would wait for memory a dozen times in a row, and those waits were most of what
//! a delivery cost. But the inputs name nearly all of it. So each step towards it is taken for the whole
//! batch before the next, and the waits overlap. Nothing here changes a result.

use std::hint::black_box;
use std::mem;
use std::sync::Arc;

use crank_abi::{Address, prefix_of};
use smallvec::SmallVec;

use crate::Input;
use crate::actors::ActorName;
use crate::admission::keys::Claim;
use crate::api::id::{InVat, TaskId};
use crate::collections::index::Tag;
use crate::collections::prefetch::{prefetch, prefetch_lines, prefetch_shared};
use crate::crank::work::Work;
use crate::messages::message::{Handle, Start, Waiter};
use crate::messages::needs::{NEEDS_MAX, Needs};
use crate::messages::txn::TxnId;
use crate::state::State;
use crate::tasks::task::Task;
use crate::txn::record::Record;

/// Of a large transaction, only the first so many locks and actors are fetched.
const FETCHED_MAX: usize = 16;

impl State {
    /// Fetches what taking in these inputs will touch. Adds the claims of those that are requests.
    #[inline(never)]
    pub fn look_at_inputs(&mut self, inputs: &[Input], work: &mut Work) {
        let Work { claims, owners, needs, .. } = work;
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
                if claims.len() <= NEEDS_MAX {
                    self.note_receiver(request.address(), &mut needs.tags);
                }
            }
        }
        self.keys.make_room(claims.len());
        claims.iter().for_each(|claim| self.keys.prefetch(claim.digest));
        self.mail.streams.prefetch_acknowledged(packets);
        self.mail.expect_arrivals(messages.min(NEEDS_MAX));
    }

    /// Fetches the tasks, the transactions and the actors that the cranks will run.
    #[inline(never)]
    pub fn look_ahead(&mut self, needs: &mut Needs) {
        let mut tags = mem::take(&mut needs.tags);
        for actor in needs.actors().iter().filter_map(ActorName::address) {
            self.note_receiver(actor, &mut tags);
        }
        if !needs.transactions().is_empty() {
            self.fetch_transactions(needs.transactions(), &mut tags);
        }
        if !needs.tasks().is_empty() {
            self.fetch_tasks(needs.tasks(), &mut tags);
        }
        // A busy actor is named many times over.
        tags.sort_unstable();
        tags.dedup();
        self.actors.prefetch(&tags);
        needs.tags = tags;
    }

    /// Fetches open transactions, and adds the actors at which they will run again or commit.
    #[inline(never)]
    fn fetch_transactions(&self, txns: &[TxnId], tags: &mut Vec<Tag>) {
        let mut records = SmallVec::<[&Record; 64]>::new();
        txns.iter().filter_map(|txn| self.txns.get(*txn)).for_each(|it| records.push(it));
        records.iter().for_each(|record| prefetch_lines(*record));
        records.iter().for_each(|record| record.prefetch_lists());
        for record in &records {
            record.tape.prefetch_entries();
            record.key().inspect(|key| self.keys.prefetch(*key));
            let written = record.prepared.writes.iter().map(|it| &it.0);
            let actors = record.holds.iter().map(|it| it.0).chain(written).take(FETCHED_MAX);
            actors.for_each(|actor| tags.push(self.actors.tag(actor)));
            if let Some(start) =
                record.root.iter().find_map(|it| Start::read(it.message.letter.unchecked()))
            {
                self.note_receiver(start.envelope.to, tags);
            }
        }
        // Only a search can find their places. These do not wait for each other, as those of the cranks would.
        let locks = records.iter().flat_map(|record| record.locks.iter().take(FETCHED_MAX));
        black_box(locks.filter(|(lock, _)| self.txns.locks.is_held(*lock)).count());
    }

    /// Fetches waiting tasks, and adds their actors.
    #[inline(never)]
    fn fetch_tasks(&self, tasks: &[InVat<TaskId>], tags: &mut Vec<Tag>) {
        let waiting =
            SmallVec::<[_; 32]>::from_iter(tasks.iter().filter_map(|id| self.tasks.get(id)));
        waiting.iter().for_each(|task| prefetch_shared(task));
        tags.extend(waiting.iter().filter_map(|task| Some(self.actors.tag(task.prefetch()?))));
        // A task that ends wakes its caller, which runs in the same batch if it is on this kernel.
        let callers = waiting.into_iter().filter_map(|task| self.local_caller(task));
        let callers = SmallVec::<[_; 32]>::from_iter(callers);
        callers.iter().for_each(|task| prefetch_shared(task));
        tags.extend(callers.into_iter().filter_map(|task| Some(self.actors.tag(task.prefetch()?))));
    }

    fn local_caller(&self, task: &Task) -> Option<&Arc<Task>> {
        let Handle { vat, waiter: Waiter::Task(caller, _) } = task.handle? else { return None };
        (self.mail.slots.owner(vat) == self.id).then(|| self.tasks.get(&InVat(caller, vat)))?
    }

    /// Adds an actor, and the one that it is placed beside, which it is likely to call within the batch.
    #[inline(never)]
    fn note_receiver(&self, actor: Address<'_>, tags: &mut Vec<Tag>) {
        tags.push(self.actors.tag_of(actor));
        if let Some((own_type, _)) = self.apps.recent_type(actor.actor_type)
            && let Some(actor_type) = &own_type.beside
            && let Some(id) = prefix_of(actor.id)
        {
            tags.push(self.actors.tag_of(Address { actor_type, id }));
        }
    }
}
