//! Clients: they turn workloads' actions into operations, and pursue each to its end.
//!
//! They are as awkward as the contract allows. They send to any node, repeat a key while its first
//! use is still under way, reuse one for something else, poll, and sometimes just walk away.

mod job;

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{
    ActorId, Answer, BatchIndex, Code, Command, Finished, Key, Outcome, Problem, Query, Request,
    RequestParts, RequestState,
};
use crank_node::{Combined, Freshness, Operation, Reply, Ticket, Until};
use serde_json::Value;

use self::job::{Job, Purpose};
use crate::agenda::Agenda;
use crate::judge::Replay;
use crate::operator::{Operator, directive};
use crate::oversized::swell;
use crate::probe::Probe;
use crate::rollout::Rollout;
use crate::shape::ms;
use crate::workload::{decode, encode};
use crate::{
    Action, Aftermath, Call, Chance, Ended, Fault, Faults, Reading, Times, Workload, World,
};

/// How often the operator tries a node that is full.
const OPERATOR_ATTEMPTS: u32 = 20;

/// About how many of a workload's calls may be sent again after a recovery. A shut kernel can collect thousands.
const SENT_AGAIN_USUAL: f64 = 150.0;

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
    has_set_up: bool,
    pub operator: Operator,
    /// The odds that a call comes with a burst of oversized ones.
    oversized_odds: f64,
    /// The result of the last [`check`](Self::begin_check), unless it failed.
    pub checked: Option<Value>,
    /// The reply to what was last done [by hand](Self::begin_by_hand).
    pub answered: Option<Reply>,
}

/// A workload, with every call that it has made and every read that was answered.
struct Activity {
    workload: Box<dyn Workload>,
    calls: Vec<(Call, Request)>,
    /// How many of those have set it up.
    set_up: usize,
    readings: Vec<Reading>,
}

enum Errand {
    /// Ask a workload what to do.
    Begin,
    Send(Job),
}

impl Clients {
    pub fn new(mut chance: Chance, workloads: Vec<Box<dyn Workload>>, faults: &Faults) -> Self {
        let workloads = workloads
            .into_iter()
            .map(|workload| Activity {
                workload,
                calls: Vec::new(),
                set_up: 0,
                readings: Vec::new(),
            })
            .collect();
        let (sent, keys, rollout) = Default::default();
        Self {
            operator: Operator::new(chance.fork(), faults.clone()),
            oversized_odds: if faults.contains(&Fault::Oversized) { 0.05 } else { 0.0 },
            has_set_up: false,
            checked: None,
            answered: None,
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
        self.command_all(world, &world.app.deploy()[step]);
    }

    fn command_all(&mut self, world: &World, command: &crank_kernel::Command) {
        for kernel in world.shape.placement.kernels() {
            let job = Job::new(kernel, Operation::Command(command.clone()));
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
            let job = Job {
                purpose: Purpose::Rollout,
                ..Job::new(kernel, directive(&mut self.chance, command))
            };
            self.agenda.add(world.now() + wait, Errand::Send(job));
        }
    }

    /// Makes every workload's first calls.
    pub fn set_up(&mut self, world: &World) {
        self.has_set_up = true;
        for workload in 0..self.workloads.len() {
            for call in self.workloads[workload].workload.set_up(&mut self.chance) {
                // A UUID would be refused if a storm made it outlive its window.
                let key = self.text_key();
                self.workloads[workload].set_up += 1;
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

    /// Spreads so many actions evenly over a time. Keys age only while their kernel is in use.
    pub fn plan_steady(&mut self, world: &World, actions: u32, span: Duration) {
        (0..actions).for_each(|n| self.agenda.add(world.now() + span * n / actions, Errand::Begin));
    }

    pub fn workloads(&self) -> impl Iterator<Item = &dyn Workload> {
        self.workloads.iter().map(|it| &*it.workload)
    }

    /// Gives up on all that is planned or under way.
    pub fn abandon(&mut self) {
        (self.agenda, self.rollout) = (Agenda::new(), Rollout::default());
        self.sent.clear();
        self.operator.stop();
    }

    /// After a recovery, sends again with their keys the calls that it has lost, and a few that it has not. Those that set the
    /// workloads up go if `sets_up`, and otherwise the rest. Says whether any was lost that later calls may have needed.
    pub fn send_again(&mut self, world: &World, replays: &[Replay], sets_up: bool) -> bool {
        // An earlier generation's tickets are given out again.
        (self.timeouts, self.operator.minds_withheld_calls) = (Agenda::new(), true);
        let mut was_needed = false;
        for Activity { calls, set_up, readings, .. } in &mut self.workloads {
            readings.clear();
            let (first, later) = calls.split_at(*set_up);
            let odds = if sets_up { 1.0 } else { SENT_AGAIN_USUAL / later.len().max(1) as f64 };
            for (call, request) in if sets_up { first } else { later } {
                let kernel = world.home(&call.actor);
                let (replay, until) = (&replays[kernel.0 as usize], Until::Finished);
                let admissions = replay.admissions_of(request);
                let has_ended = admissions.iter().any(|it| replay.finished(it.id).is_some());
                let is_lost = admissions.iter().all(|it| replay.has_not_run(it.id));
                was_needed |= sets_up && is_lost && !later.is_empty();
                let is_due = !has_ended && (admissions.is_empty() || sets_up);
                let is_repeated = !world.shape.forgets_keys() && self.chance.one_in(8);
                if (is_due || is_repeated) && self.chance.odds(odds.min(1.0)) {
                    let job = Job::new(kernel, Operation::Call(request.clone(), until));
                    self.agenda.add(world.now() + self.chance.within(ms(500)), Errand::Send(job));
                }
            }
        }
        was_needed
    }

    /// Whether the workloads' first calls have been made.
    pub fn has_set_up(&self) -> bool {
        self.has_set_up
    }

    pub fn due(&self) -> Duration {
        self.agenda.due().min(self.timeouts.due()).min(self.operator.due())
    }

    pub fn are_done(&self) -> bool {
        self.agenda.is_empty() && self.sent.values().all(|job| job.purpose == Purpose::Operator)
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
        while let Some((kernel, operation)) = self.operator.take(world) {
            self.send(world, Job::once(Purpose::Operator, kernel, operation));
        }
    }

    /// Whether an operation is a step of the rollout.
    pub fn is_rollout(&self, ticket: Ticket) -> bool {
        self.sent.get(&ticket).is_some_and(|job| job.purpose == Purpose::Rollout)
    }

    /// Takes the end of an operation.
    pub fn hear(&mut self, world: &mut World, ticket: Ticket, reply: Option<Reply>) {
        let Some(job) = self.sent.remove(&ticket) else { return };
        if let (Some(reply @ (Reply::Read(..) | Reply::Combined(_))), Some((workload, view))) =
            (&reply, &job.view)
        {
            let is_linearizable =
                matches!(job.operation, Operation::Read(_, Freshness::Linearizable));
            self.workloads[*workload].readings.push(Reading {
                view: Call::clone(view),
                result: match reply {
                    Reply::Read(Answer::View(Ok(result)), _)
                    | Reply::Combined(Combined { result: Ok(result), .. }) => Some(decode(result)),
                    _ => None,
                },
                is_linearizable,
                sent: world.judge.clients.sent_at(ticket),
                answered: world.now(),
            });
        }
        match reply {
            Some(
                Reply::Read(Answer::View(Ok(result)), _)
                | Reply::Combined(Combined { result: Ok(result), .. })
                | Reply::Finished(Finished { outcome: Outcome::Returned(result), .. }),
            ) if job.purpose == Purpose::Check => self.checked = Some(decode(&result)),
            // It has yet to end, and its key makes a repeat harmless.
            Some(Reply::Saved(..))
                if job.purpose == Purpose::Check
                    || matches!(job.operation, Operation::Call(_, Until::Finished)) =>
            {
                self.retry(world, job)
            }
            None | Some(Reply::Unknown(_)) => self.retry(world, job),
            Some(reply) if job.purpose == Purpose::ByHand => self.hear_by_hand(world, job, reply),
            Some(Reply::Read(answer, _)) if job.purpose == Purpose::Operator => {
                self.operator.hear(world, job.kernel, answer);
            }
            // Clients that wait for a paused vat can fill the node that the operator needs to resume it.
            Some(Reply::Refused(Problem { code: Code::Overloaded, .. }))
                if job.purpose == Purpose::Operator && job.attempts < OPERATOR_ATTEMPTS =>
            {
                self.agenda.add(world.now() + self.chance.within(ms(30)), Errand::Send(job));
            }
            Some(_) if job.purpose == Purpose::Operator => {}
            Some(reply) if job.purpose == Purpose::Oversized => {
                assert!(
                    matches!(reply, Reply::Refused(_)),
                    "#{} is oversized: {reply:?}",
                    ticket.0
                );
            }
            Some(Reply::Refused(problem)) => match problem.code {
                Code::Overloaded | Code::Unavailable | Code::Timeout | Code::Paused => {
                    self.retry(world, job);
                }
                Code::Overtaken if job.purpose == Purpose::Rollout => self.retry(world, job),
                Code::KeyConflict | Code::KeyExpired => {}
                Code::TooLate | Code::AlreadyEnded => {}
                Code::UnknownRequest if world.shape.forgets_keys() || world.has_lost_batches() => {}
                Code::UndoFailed if world.has_lost_batches() => {}
                _ => panic!("#{} is refused without cause: {problem:?}", ticket.0),
            },
            Some(Reply::Saved(request, ..)) => {
                if job.purpose == Purpose::Regretted {
                    let command = Command::Cancel { request, owner: Some(String::new()) };
                    let cancel = Job::new(job.kernel, directive(&mut self.chance, command));
                    for _ in 0..self.chance.between(1..=2) {
                        let at =
                            world.now() + self.chance.time(Duration::from_micros(10), ms(2_000));
                        self.agenda.add(at, Errand::Send(cancel.clone()));
                    }
                }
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
                let expires = world.shape.forgets_keys() || world.has_lost_batches();
                assert!(expires, "promise 1: a saved request is absent: {:?}", job.operation);
            }
            Some(Reply::Finished(finished)) if self.chance.one_in(4) => {
                // The surest way to meet a stale read is to look at once for what has just happened.
                let operation = Operation::Read(
                    Query::Request(finished.request, String::new()),
                    Freshness::Linearizable,
                );
                self.send(world, Job::once(Purpose::Work, job.kernel, operation));
            }
            Some(Reply::Done(_)) if job.purpose == Purpose::Rollout => self.direct(world),
            Some(Reply::Finished(_) | Reply::Read(..) | Reply::Combined(_) | Reply::Done(_)) => {}
        }
    }

    /// Has each workload check what the true log made of its calls.
    pub fn check(&self, world: &World, replays: &[Replay]) {
        for Activity { workload, calls, readings, .. } in &self.workloads {
            let mut ended = BTreeMap::new();
            for (call, request) in calls {
                let kernel = world.home(&call.actor);
                let replay = &replays[kernel.0 as usize];
                let admissions = replay.admissions_of(request).iter();
                let own = admissions.filter(|admission| {
                    admission.request == *request && !replay.has_not_run(admission.id)
                });
                for admission in own {
                    let Some(finished) = replay.finished(admission.id) else { continue };
                    let times = Times {
                        began: admission.cut_at,
                        ended: replay.cut_at(finished.batch),
                        crank: (finished.batch, replay.last_crank(finished.request)),
                        confirmed: world.judge.clients.first_shown(kernel, finished.batch),
                    };
                    let result = match &finished.outcome {
                        Outcome::Returned(result) => Ok(decode(result)),
                        failed => Err(failed.clone()),
                    };
                    ended.insert(finished.request, Ended { call: call.clone(), result, times });
                }
            }
            let ended = ended.into_values().collect();
            workload.check(&Aftermath { world, replays, ended, readings });
        }
    }

    /// Has every workload judge a recovered cluster.
    pub fn check_recovered(&self, recovered: &crate::Recovered<'_>) {
        self.workloads.iter().for_each(|it| it.workload.check_recovered(recovered));
    }

    fn begin(&mut self, world: &mut World) {
        let workload = self.chance.index(self.workloads.len());
        let action = self.workloads[workload].workload.next(&mut self.chance);
        if let Action::Call(call) = &action
            && self.chance.one_in(30)
        {
            return self.send_pipeline(world, workload, call.clone());
        }
        let (Action::Read(call) | Action::Call(call)) = &action;
        self.operator.notice(world, &call.actor, 1);
        let mut job = match action {
            Action::Read(view) => {
                Job { view: Some((workload, Box::new(view.clone()))), ..self.read(world, &view) }
            }
            Action::Call(call) => {
                let used = self.keys.get(&call.actor).filter(|_| self.chance.one_in(12)).cloned();
                let key = used.unwrap_or_else(|| self.fresh_key(world));
                self.keys.insert(call.actor.clone(), key.clone());
                let until = if self.chance.one_in(5) { Until::Saved } else { Until::Finished };
                self.call(world, workload, call, key, until)
            }
        };
        if let Operation::Call(_, until) = &mut job.operation
            && self.workloads[workload].workload.is_cancelled()
            && self.chance.one_in(2)
        {
            (*until, job.purpose) = (Until::Saved, Purpose::Regretted);
        }
        job.persistent = !self.chance.one_in(3);
        if self.chance.one_in(8) {
            let twin_at = world.now() + self.chance.time(Duration::from_micros(10), ms(2_000));
            self.agenda.add(twin_at, Errand::Send(job.clone()));
        }
        if let Operation::Call(request, until) = &job.operation
            && self.chance.odds(self.oversized_odds)
        {
            let mut request = RequestParts { key: self.text_key(), ..request.parts() };
            let copies = swell(&mut self.chance, &mut request);
            let node = self.any_node(world, job.kernel);
            let job =
                Job::once(Purpose::Oversized, job.kernel, Operation::Call(request.into(), *until));
            (0..copies).for_each(|_| self.send_to(world, node, job.clone()));
        }
        self.send(world, job);
    }

    /// Sends one node many calls of one actor, and then all of them again, as a client does whose
    /// connection has broken.
    fn send_pipeline(&mut self, world: &mut World, workload: usize, first: Call) {
        let (actor, key) = (&first.actor.clone(), self.fresh_key(world));
        let node = self.any_node(world, world.home(actor));
        let mut jobs = vec![self.call(world, workload, first, key, Until::Finished)];
        for _ in 0..self.chance.scale(16..=255) {
            if let Some(call) = self.workloads[workload].workload.another(&mut self.chance, actor) {
                let key = self.fresh_key(world);
                jobs.push(self.call(world, workload, call, key, Until::Finished));
            }
        }
        for job in jobs.iter().chain(&jobs) {
            self.send_to(world, node, job.clone());
        }
        self.operator.notice(world, actor, 2 * jobs.len() as u64);
    }

    fn call(&mut self, world: &World, workload: usize, call: Call, key: Key, until: Until) -> Job {
        let kernel = world.home(&call.actor);
        let (actor, method) = (call.actor.clone(), call.method.clone());
        let argument = encode(&call.argument);
        let request = Request::new("", &key, actor.address(), &method, &argument);
        self.workloads[workload].calls.push((call, request.clone()));
        Job::new(kernel, Operation::Call(request, until))
    }

    fn read(&mut self, world: &World, view: &Call) -> Job {
        let kernel = world.home(&view.actor);
        let shown = world.judge.clients.shown(kernel);
        let freshness = match self.chance.between(1..=6) {
            _ if world.has_lost_batches() => Freshness::Linearizable,
            1 => Freshness::AtLeast(shown),
            2 => Freshness::AtLeast(BatchIndex(self.chance.between(0..=shown.0))),
            _ => Freshness::Linearizable,
        };
        Job::new(kernel, Operation::Read(view.view(), freshness))
    }

    /// Half are version 7 UUIDs, which would be refused as too old if a wrong clock had its way.
    fn fresh_key(&mut self, world: &World) -> Key {
        if self.chance.one_in(2) {
            return self.text_key();
        }
        let random = self.chance.between(0..=u64::MAX >> 2);
        let stamp = u128::from(world.true_time().0 << 16 | 0x7000);
        Key::Uuid((stamp << 64 | 1 << 63 | u128::from(random)).to_be_bytes())
    }

    fn text_key(&mut self) -> Key {
        Key::Text(format!("{:x}", self.chance.between(0..=u64::MAX)))
    }
}
