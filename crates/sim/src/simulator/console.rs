//! What an operator can do by hand, once a cluster has been reopened.

use crank_kernel::{Answer, Code, Command, Incident, Invocation, KernelId, Query, Remedy};
use crank_node::{Freshness, Operation, Reply};
use serde_json::Value;

use super::{QUIET, Run};
use crate::operator::directive;
use crate::probe::Probe;
use crate::workload::decode;
use crate::{Action, Call};

/// Each method returns once it has been answered.
pub struct Console<'a>(pub(super) &'a mut Run);

impl Console<'_> {
    /// Lets all work end.
    pub fn rest(&mut self) {
        self.0.demand("come to rest after a repair", |run| {
            run.world.now() >= run.world.last_write + QUIET
        });
    }

    /// Every kernel's stalled tasks, once all work has ended.
    pub fn incidents(&mut self) -> Vec<(KernelId, Incident)> {
        self.rest();
        let mut all = Vec::new();
        for kernel in Vec::from_iter(self.0.world.shape.placement.kernels()) {
            let mut after = 0;
            let page = |after| Operation::Read(Query::Stalled { after }, Freshness::Linearizable);
            while let Reply::Read(Answer::Stalled(found), _) = self.perform(kernel, page(after))
                && let Some(last) = found.last()
            {
                after = last.number;
                all.extend(found.into_iter().map(|incident| (kernel, incident)));
            }
        }
        for (kernel, Incident { number, failure, invocation, .. }) in &all {
            self.0.world.tell(format_args!("k{kernel} lists {number}: {failure:?} {invocation:?}"));
        }
        all
    }

    /// Gives a remedy with consent, and waits for its work. Says whether it was taken. A call must first be refused without.
    pub fn resolve(&mut self, kernel: KernelId, incident: &Incident, remedy: Remedy) -> bool {
        let (key, is_call) =
            (self.0.chance.between(1..=u64::MAX), matches!(remedy, Remedy::Call(_)));
        let mut give = |accept_repeat| {
            let (incident, remedy) = (incident.number, remedy.clone());
            let command = Command::Resolve { incident, key, remedy, accept_repeat };
            let operation = directive(&mut self.0.chance, command);
            let reply = self.perform(kernel, operation);
            if matches!(&reply, Reply::Refused(problem) if problem.code == Code::MayRepeat) {
                self.reach(Probe::RefusedWithoutConsent);
            }
            matches!(reply, Reply::Done(_))
        };
        assert!(!(is_call && give(false)), "a repair needs no consent after a loss: {incident:?}");
        let is_taken = give(true);
        if is_call {
            self.rest();
        }
        is_taken
    }

    /// A view's result, unless it failed.
    pub fn read(&mut self, view: Call) -> Option<Value> {
        self.0.perform(Action::Read(view))
    }

    /// Calls as a client.
    pub fn call(&mut self, Invocation { actor, method, argument }: Invocation) {
        self.0.perform(Action::Call(Call { actor, method, argument: decode(&argument) }));
    }

    /// Whether the records of the server outside have a payment of this name.
    pub fn was_paid(&self, name: &str) -> bool {
        self.0.world.was_paid(name)
    }

    pub(crate) fn reach(&mut self, probe: Probe) {
        self.0.world.probes.reach(probe);
    }

    fn perform(&mut self, kernel: KernelId, operation: Operation) -> Reply {
        self.0.clients.begin_by_hand(&self.0.world, kernel, operation);
        self.0.demand("answer the operator", |run| run.clients.are_done());
        self.0.clients.answered.take().expect("it is sent until it has an answer")
    }
}
