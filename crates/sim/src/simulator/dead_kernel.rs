//! One kernel runs nothing for a long time. What waits for it must stay bounded, and nothing else may wait.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{ActorId, KernelId, Key, Quotas, Request};
use crank_node::{NodeId, Operation, Reply, Ticket, Until};

use super::{PATIENCE, Run};
use crate::probe::Probe;
use crate::shape::ms;
use crate::workload::encode;
use crate::{Call, Chance, World};

/// So many calls that need the dead kernel are made, so far apart. A call that does not comes with every tenth.
const DOOMED_CALLS: u64 = 600;
const INTERVAL: Duration = ms(20);
/// How long one of the others may take, with its retries.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// Clients who send a call again until it has finished, unless they want only to have it saved.
struct Callers<'a> {
    world: &'a mut World,
    chance: Chance,
    keys: u64,
    sent: BTreeMap<Ticket, Errand>,
    again: Vec<Errand>,
    /// How many of those may have been saved.
    saved: u64,
}

struct Errand {
    request: Request,
    until: Until,
    began: Duration,
}

impl Run {
    pub(super) fn outlast_dead_kernel(&mut self) {
        let kernels = self.world.shape.settings.kernels;
        if kernels == 1 || !self.nemesis.shut.is_empty() {
            return;
        }
        let dead = KernelId(self.chance.index(kernels as usize) as u32);
        let (mut set_up, mut doomed, mut healthy) = (Vec::new(), Vec::new(), Vec::new());
        let is_dead = |actor: &ActorId| self.world.home(actor) == dead;
        for calls in self.clients.workloads().map(|it| it.calls_for_outage(&mut self.chance)) {
            set_up.extend(calls.set_up);
            for (call, others) in calls.calls.into_iter().filter(|it| !is_dead(&it.0.actor)) {
                if others.iter().any(is_dead) { &mut doomed } else { &mut healthy }.push(call);
            }
        }
        if doomed.is_empty() || healthy.is_empty() {
            return;
        }
        let most = u64::from(kernels - 1) * most_waiting(self.world.shape.settings.quotas);
        let (chance, (keys, sent, again, saved)) = (self.chance.fork(), Default::default());
        let mut callers = Callers { world: &mut self.world, chance, keys, sent, again, saved };
        set_up.iter().for_each(|call| callers.call(call, Until::Finished));
        callers.finish(PATIENCE);

        callers.world.tell(format_args!("kernel {dead} is dead"));
        callers.world.dead_kernel = Some(dead);
        for number in 0..DOOMED_CALLS {
            callers.call(&self.chance.pick(&doomed), Until::Saved);
            if number % 10 == 0 {
                callers.call(&self.chance.pick(&healthy), Until::Finished);
            }
            callers.pass(WAIT_MAX);
        }
        callers.finish(WAIT_MAX);
        let saved = callers.saved;
        assert!(
            saved <= most,
            "{saved} calls wait for kernel {dead}, which is dead, of {most} that may"
        );
        self.world.probes.reach(Probe::WorkedBesideDeadKernel);

        self.world.dead_kernel = None;
        self.demand("come to rest after a dead kernel's return", Self::is_at_rest);
    }
}

/// How many of one kernel's requests may wait for a dead one. As many again may come before it hears that its queue is full.
fn most_waiting(quotas: Quotas) -> u64 {
    2 * quotas.window_messages.max(64).min(quotas.kernel_backlog) + 16
}

impl Callers<'_> {
    fn call(&mut self, Call { actor, method, argument }: &Call, until: Until) {
        self.keys += 1;
        let key = Key::Text(format!("outage {}", self.keys));
        let request = Request::new("", &key, actor.address(), method, &encode(argument));
        self.send(Errand { request, until, began: self.world.now() });
    }

    fn send(&mut self, errand: Errand) {
        let node = NodeId(self.chance.between(1..=self.world.shape.nodes));
        let kernel = self.world.home(&errand.request.actor());
        let call = Operation::Call(errand.request.clone(), errand.until);
        match self.world.ask(node, kernel, call, ms(2_000)) {
            Some(ticket) => _ = self.sent.insert(ticket, errand),
            None => self.again.push(errand),
        }
    }

    /// Lets one interval pass. No call that is to finish may then be older than this.
    fn pass(&mut self, most: Duration) {
        std::mem::take(&mut self.again).into_iter().for_each(|errand| self.send(errand));
        let until = self.world.now() + INTERVAL;
        while let Some((ticket, reply)) = self.world.advance(until) {
            let Some(errand) = self.sent.remove(&ticket) else { continue };
            match (errand.until, reply) {
                (Until::Saved, Some(Reply::Refused(_))) => {}
                (Until::Saved, _) => self.saved += 1,
                (_, Some(Reply::Finished(_))) => {}
                (_, reply) => {
                    let (actor, waited) = (errand.request.actor(), self.world.now() - errand.began);
                    assert!(
                        waited <= most,
                        "a call of {actor} needs no dead kernel, yet after {waited:?} it gets {reply:?}"
                    );
                    self.again.push(errand);
                }
            }
        }
    }

    fn finish(&mut self, most: Duration) {
        while !self.sent.is_empty() || !self.again.is_empty() {
            self.pass(most);
        }
    }
}
