//! Clients: they turn workloads' actions into operations, and pursue each to its end.
//!
//! They are as awkward as the contract allows. They send to any node, repeat a key while its first
//! use is still under way, reuse one for something else, poll, and sometimes just walk away.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{
    ActorId, Answer, BatchIndex, Code, Directive, KernelId, Key, Outcome, Query, Request,
    RequestState,
};
use crank_node::{Freshness, NodeId, Operation, Reply, Ticket, Until};

use crate::agenda::Agenda;
use crate::judge::Replay;
use crate::probe::Probe;
use crate::rollout::Rollout;
use crate::shape::ms;
use crate::workload::{decode, encode};
use crate::world::true_time;
use crate::{Action, Aftermath, App, Call, Chance, Workload, World};

/// All the clients of one run.
pub(crate) struct Clients {
    chance: Chance,
    workloads: Vec<Activity>,
    agenda: Agenda<Errand>,
    sent: BTreeMap<Ticket, Job>,
    /// When to give up on a node that does not answer at all, as one that is paused does not.
    timeouts: Agenda<Ticket>,
    /// The last key that a workload used with each actor.
    keys: BTreeMap<ActorId, Key>,
    rollout: Rollout,
}

/// A workload, with every call that it has made.
struct Activity {
    workload: Box<dyn Workload>,
    calls: Vec<(Call, Request)>,
}

enum Errand {
    /// Ask a workload what to do.
    Begin,
    Send(Job),
}

#[derive(Clone)]
struct Job {
    kernel: KernelId,
    operation: Operation,
    /// Whether it is sent again until it has an answer.
    persistent: bool,
    attempts: u32,
}

impl Clients {
    pub fn new(chance: Chance, workloads: Vec<Box<dyn Workload>>) -> Self {
        let workloads = workloads
            .into_iter()
            .map(|workload| Activity { workload, calls: Vec::new() })
            .collect();
        let (sent, keys, rollout) = Default::default();
        Self {
            chance,
            workloads,
            agenda: Agenda::new(),
            timeouts: Agenda::new(),
            sent,
            keys,
            rollout,
        }
    }

    /// Takes one step of the deploy, on every kernel.
    pub fn deploy(&mut self, world: &World, step: usize) {
        for kernel in world.shape.placement.kernels() {
            let job = Job::new(kernel, Operation::Command(world.app.deploy()[step].clone()));
            self.agenda.add(world.now(), Errand::Send(job));
        }
    }

    /// Sets an operator to work.
    pub fn roll_out(&mut self, world: &World, rollout: Rollout) {
        self.rollout = rollout;
        self.direct(world);
    }

    fn direct(&mut self, world: &World) {
        let Some((wait, commands)) = self.rollout.advance() else { return };
        for (kernel, command) in commands {
            let directive =
                Directive { principal: "operator".into(), note: String::new(), command };
            let job = Job::new(kernel, Operation::Directive(Box::new(directive)));
            self.agenda.add(world.now() + wait, Errand::Send(job));
        }
    }

    /// Makes every workload's first calls.
    pub fn set_up(&mut self, world: &World) {
        for workload in 0..self.workloads.len() {
            for call in self.workloads[workload].workload.set_up(&mut self.chance) {
                let key = self.fresh_key(world);
                let job = self.call(world, workload, call, key, Until::Finished);
                self.agenda.add(world.now(), Errand::Send(job));
            }
        }
    }

    /// Spreads so many actions over a time, in bursts.
    pub fn plan(&mut self, world: &World, mut actions: u64, span: Duration) {
        let burst_max = self.chance.scale(1..=30);
        while actions > 0 {
            let start = world.now() + self.chance.within(span);
            let burst = self.chance.scale(1..=burst_max).min(actions);
            let length = self.chance.time(ms(1), ms(200));
            (0..burst)
                .for_each(|_| self.agenda.add(start + self.chance.within(length), Errand::Begin));
            actions -= burst;
        }
    }

    pub fn due(&self) -> Duration {
        self.agenda.due().min(self.timeouts.due())
    }

    pub fn are_done(&self) -> bool {
        self.agenda.is_empty() && self.sent.is_empty()
    }

    /// Does all that is due.
    pub fn act(&mut self, world: &mut World) {
        while let Some((_, ticket)) = self.timeouts.take(world.now()) {
            self.hear(world, ticket, None);
        }
        while let Some((_, errand)) = self.agenda.take(world.now()) {
            match errand {
                Errand::Begin => self.begin(world),
                Errand::Send(job) => self.send(world, job),
            }
        }
    }

    /// Takes the end of an operation.
    pub fn hear(&mut self, world: &mut World, ticket: Ticket, reply: Option<Reply>) {
        let Some(job) = self.sent.remove(&ticket) else { return };
        match reply {
            None | Some(Reply::Unknown(_)) => self.retry(world, job),
            Some(Reply::Refused(problem)) => match problem.code {
                Code::Overloaded | Code::Unavailable | Code::Timeout => self.retry(world, job),
                Code::KeyConflict | Code::KeyExpired => {}
                _ => panic!("#{} is refused without cause: {problem:?}", ticket.0),
            },
            Some(Reply::Saved(request, ..)) => {
                let operation = Operation::Read(
                    Query::Request(request, String::new()),
                    Freshness::Linearizable,
                );
                self.send(world, Job { operation, attempts: 0, ..job });
            }
            Some(Reply::Read(Answer::Request(RequestState::Running), _)) => {
                world.probes.reach(Probe::PollFoundRunning);
                self.retry(world, job);
            }
            Some(Reply::Read(Answer::Request(RequestState::Absent), _)) => {
                let expires = world.shape.forgets_keys();
                assert!(expires, "promise 1: a saved request is absent: {:?}", job.operation);
            }
            Some(Reply::Finished(finished)) if self.chance.one_in(4) => {
                // The surest way to meet a stale read is to look at once for what has just happened.
                let operation = Operation::Read(
                    Query::Request(finished.request, String::new()),
                    Freshness::Linearizable,
                );
                self.send(world, Job { persistent: false, ..Job::new(job.kernel, operation) });
            }
            Some(Reply::Done(_)) if matches!(job.operation, Operation::Directive(_)) => {
                self.direct(world);
            }
            Some(Reply::Finished(_) | Reply::Read(..) | Reply::Done(_)) => {}
        }
    }

    /// Has each workload check what the true log made of its calls.
    pub fn check(&self, app: &App, replays: &[Replay]) {
        for Activity { workload, calls } in &self.workloads {
            let mut ended = BTreeMap::new();
            for (call, request) in calls {
                let replay = &replays[app.home(&call.actor, replays.len() as u32).0 as usize];
                let admission = replay.admission(request).filter(|first| first.request == *request);
                let Some(finished) = admission.and_then(|first| replay.finished(first.id)) else {
                    continue;
                };
                let result = match &finished.outcome {
                    Outcome::Returned(result) => Ok(decode(result)),
                    failed => Err(failed.clone()),
                };
                ended.insert(finished.request, (call.clone(), result));
            }
            workload.check(&Aftermath { app, replays, ended: ended.into_values().collect() });
        }
    }

    fn begin(&mut self, world: &mut World) {
        let workload = self.chance.index(self.workloads.len());
        let mut job = match self.workloads[workload].workload.next(&mut self.chance) {
            Action::Read(view) => self.read(world, &view),
            Action::Call(call) => {
                let used = self.keys.get(&call.actor).filter(|_| self.chance.one_in(12)).cloned();
                let key = used.unwrap_or_else(|| self.fresh_key(world));
                self.keys.insert(call.actor.clone(), key.clone());
                let until = if self.chance.one_in(5) { Until::Saved } else { Until::Finished };
                self.call(world, workload, call, key, until)
            }
        };
        job.persistent = !self.chance.one_in(3);
        if self.chance.one_in(8) {
            let twin_at = world.now() + self.chance.time(Duration::from_micros(10), ms(2_000));
            self.agenda.add(twin_at, Errand::Send(job.clone()));
        }
        self.send(world, job);
    }

    fn call(&mut self, world: &World, workload: usize, call: Call, key: Key, until: Until) -> Job {
        let kernel = world.app.home(&call.actor, world.shape.settings.kernels);
        let (actor, method) = (call.actor.clone(), call.method.clone());
        let argument = encode(&call.argument);
        let request = Request { principal: String::new(), key, actor, method, argument };
        self.workloads[workload].calls.push((call, request.clone()));
        Job::new(kernel, Operation::Call(request, until))
    }

    fn read(&mut self, world: &World, view: &Call) -> Job {
        let kernel = world.app.home(&view.actor, world.shape.settings.kernels);
        let shown = world.judge.clients.shown(kernel);
        let freshness = match self.chance.between(1..=6) {
            1 => Freshness::AtLeast(shown),
            2 => Freshness::AtLeast(BatchIndex(self.chance.between(0..=shown.0))),
            _ => Freshness::Linearizable,
        };
        Job::new(kernel, Operation::Read(view.view(), freshness))
    }

    /// Half are version 7 UUIDs, which would be refused as too old if a wrong clock had its way.
    /// Where keys expire, all are, since no other kind is safe to send again after its window.
    fn fresh_key(&mut self, world: &World) -> Key {
        let random = self.chance.between(0..=u64::MAX >> 2);
        if self.chance.one_in(2) && !world.shape.forgets_keys() {
            return Key::Text(format!("{random:x}"));
        }
        let stamp = u128::from(true_time(world.now()).0 << 16 | 0x7000);
        Key::Uuid((stamp << 64 | 1 << 63 | u128::from(random)).to_be_bytes())
    }

    fn send(&mut self, world: &mut World, mut job: Job) {
        job.attempts += 1;
        // Some clients know the leader, some still believe in one that was deposed, and the rest
        // knock anywhere.
        let leader = match self.chance.between(1..=4) {
            1 => world.leader(job.kernel),
            2 => world.claimants(job.kernel).first().copied(),
            _ => None,
        };
        let node = leader.unwrap_or_else(|| NodeId(self.chance.between(1..=world.shape.nodes)));
        let patience = self.chance.time(ms(20), ms(4_000));
        match world.ask(node, job.kernel, job.operation.clone(), patience) {
            Some(ticket) => {
                self.timeouts.add(world.now() + patience + ms(1_000), ticket);
                self.sent.insert(ticket, job);
            }
            None => self.retry(world, job),
        }
    }

    fn retry(&mut self, world: &World, job: Job) {
        if job.persistent {
            let wait = self.chance.within(ms(20 << job.attempts.min(6)));
            self.agenda.add(world.now() + wait, Errand::Send(job));
        }
    }
}

impl Job {
    fn new(kernel: KernelId, operation: Operation) -> Self {
        Self { kernel, operation, persistent: true, attempts: 0 }
    }
}
