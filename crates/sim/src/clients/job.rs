//! One operation of a client, and how it finds a node and is sent again.

use std::time::Duration;

use crank_kernel::{Code, KernelId};
use crank_node::{NodeId, Operation, Reply};

use super::{Clients, Errand};
use crate::shape::ms;
use crate::{Call, World};

/// How long the operator waits for each answer.
const OPERATOR_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Job {
    pub purpose: Purpose,
    pub kernel: KernelId,
    pub operation: Operation,
    /// Whether it is sent again until it has an answer.
    pub persistent: bool,
    pub attempts: u32,
    /// The workload and its view, if this is a read of one.
    pub view: Option<(usize, Box<Call>)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Work,
    Rollout,
    /// It is a call that its client cancels once it is saved.
    Regretted,
    /// It is the [`Operator`]'s, who gives up on any other refusal than that of a full node.
    Operator,
    /// It must be refused.
    Oversized,
    /// Its result is wanted at once.
    Check,
    /// It is a step of a repair, whose reply is wanted even if that is a refusal.
    ByHand,
}

impl Job {
    pub fn new(kernel: KernelId, operation: Operation) -> Self {
        Self { persistent: true, ..Self::once(Purpose::Work, kernel, operation) }
    }

    pub fn once(purpose: Purpose, kernel: KernelId, operation: Operation) -> Self {
        Self { purpose, kernel, operation, persistent: false, attempts: 0, view: None }
    }
}

impl Clients {
    pub(super) fn hear_by_hand(&mut self, world: &World, job: Job, reply: Reply) {
        match reply {
            Reply::Refused(it)
                if matches!(
                    it.code,
                    Code::Overloaded | Code::Unavailable | Code::Timeout | Code::Overtaken
                ) =>
            {
                self.retry(world, job);
            }
            reply => self.answered = Some(reply),
        }
    }

    /// Some clients know the leader, some still believe in one that was deposed, and the rest knock
    /// anywhere.
    pub(super) fn any_node(&mut self, world: &World, kernel: KernelId) -> NodeId {
        let leader = match self.chance.between(1..=4) {
            1 => world.leader(kernel),
            2 => world.claimants(kernel).first().copied(),
            _ => None,
        };
        leader.unwrap_or_else(|| NodeId(self.chance.between(1..=world.shape.nodes)))
    }

    pub(super) fn send(&mut self, world: &mut World, job: Job) {
        let is_informed = job.purpose == Purpose::Operator && self.chance.one_in(2);
        let leader = is_informed.then(|| world.leader(job.kernel)).flatten();
        let node = leader.unwrap_or_else(|| self.any_node(world, job.kernel));
        self.send_to(world, node, job);
    }

    pub(super) fn send_to(&mut self, world: &mut World, node: NodeId, mut job: Job) {
        job.attempts += 1;
        let patience = match job.purpose {
            Purpose::Operator => OPERATOR_PATIENCE,
            _ => self.chance.time(ms(20), ms(4_000)),
        };
        match world.ask(node, job.kernel, job.operation.clone(), patience) {
            Some(ticket) => {
                self.timeouts.add(world.now() + patience + ms(1_000), ticket);
                self.sent.insert(ticket, job);
            }
            None => self.retry(world, job),
        }
    }

    pub(super) fn retry(&mut self, world: &World, job: Job) {
        if job.persistent {
            let wait = self.chance.within(ms(20 << job.attempts.min(6)));
            self.agenda.add(world.now() + wait, Errand::Send(job));
        }
    }
}
