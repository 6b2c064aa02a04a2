//! One seed, directed from outside: what an app's own tests run on.
//!
//! A [`Simulator`](crate::Simulator) is there to catch the platform out, so it has the last word on what
//! clients do. Here the test has. It starts [`Errand`]s and asks which ends next, and time passes only
//! while it asks. So the test may be another process, in any language, and a seed is still one run.
//!
//! Its clients are model ones: each call is sent again under its key until it has an answer. What is left
//! for the seed to decide is what an app can feel: the order of deliveries, and how late they are.

mod account;
mod storms;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use crank_kernel::{
    ActorId, Answer, Code, Command, Directive, Incident, Invocation, KernelId, Key, Outcome,
    Problem, Query, Request, Settings,
};
use crank_node::{Combined, Freshness, NodeId, Operation, Reply, Ticket, Until};
use crank_storage::Tuning;

use crate::agenda::Agenda;
use crate::failure::catch;
use crate::shape::ms;
use crate::{App, Chance, Server, Shape, Tracing, World};
pub use account::Happening;
use storms::Storms;

/// How long a test may wait with nothing ending, unless it has asked to sleep.
pub const PATIENCE: Duration = Duration::from_secs(300);

/// A healed cluster has settled once nothing has been written for this long, which outlasts every resend
/// and the slowest server outside.
const QUIET: Duration = Duration::from_secs(4);

/// An app whose timers never stop is taken to have settled after this long.
const SETTLING_MAX: Duration = Duration::from_secs(30);

/// Something that a test waits for.
#[derive(Clone)]
pub enum Errand {
    /// A principal's call of a method.
    Call(String, Invocation),
    /// A principal's linearizable read of a view.
    Read(String, Invocation),
    /// The cancelling of the call that has this number. It ends as `Over` if that is cancelled.
    Cancel(u64),
    /// The deploy of another app or version, which must have the first one's sandbox. Deploys take turns.
    Deploy(Rc<App>),
    /// The passing of time.
    Sleep(Duration),
    /// The end of every other errand, then of the faults, and then of every message.
    Settle,
}

/// How an errand ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ending {
    /// The method or view ran.
    Ran(Outcome),
    /// It was turned away, and would be again.
    Refused(Problem),
    /// There is nothing to say but that it is over.
    Over,
}

/// Why a rehearsal cannot go on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Breakdown {
    /// These errands did not end within [`PATIENCE`].
    Stuck(Vec<u64>),
    /// The platform has broken a promise, which no app can make it do.
    Platform(String),
}

/// A cluster with apps deployed, and faults to come.
pub struct Rehearsal {
    world: World,
    storms: Storms,
    chance: Chance,
    /// Operations that are started together set out within this time of each other.
    spread: Duration,
    agenda: Agenda<Step>,
    /// The calls and reads that have not ended, by the numbers that the test gave them.
    open: BTreeMap<u64, (KernelId, Operation)>,
    calls: BTreeMap<u64, (KernelId, Request)>,
    /// Every version whose deploy has been started, and has not been refused, with that errand's number.
    apps: Vec<(u64, Rc<App>)>,
    /// What deploys have yet to do. The first step is open.
    deploy_steps: VecDeque<(u64, KernelId, Operation)>,
    sent: BTreeMap<Ticket, u64>,
    sleeping: usize,
    settling: Vec<u64>,
    ended: VecDeque<(u64, Ending)>,
    answers: Vec<(Duration, Happening)>,
}

enum Step {
    Send(u64),
    /// A node that is paused does not even say that it does not know.
    GiveUp(Ticket),
    Wake(u64),
}

impl Rehearsal {
    /// Draws a cluster, and gives it this app's sandbox. `outside` plays the servers that actors call.
    pub fn new(app: &App, seed: u64, outside: Server) -> Self {
        let mut chance = Chance::new(seed);
        let drawn = Shape::draw(&mut chance.fork());
        // Tight quotas and tiny files are a test of us, and would only make an app's test slow.
        let settings = Settings::new(drawn.settings.kernels);
        let shape = Shape {
            settings,
            tuning: Tuning::default(),
            encodes: false,
            rules: crank_kernel::RULES,
            ..drawn
        };
        let mut world = World::new(app.abridged(), shape, chance.fork(), Tracing::Off);
        world.serve_outside(outside);
        Self {
            storms: Storms::new(chance.fork(), &world),
            spread: chance.time(Duration::from_micros(100), ms(500)),
            agenda: Agenda::new(),
            open: BTreeMap::new(),
            calls: BTreeMap::new(),
            apps: Vec::new(),
            deploy_steps: VecDeque::new(),
            sent: BTreeMap::new(),
            sleeping: 0,
            settling: Vec::new(),
            ended: VecDeque::new(),
            answers: Vec::new(),
            world,
            chance,
        }
    }

    /// Every app and version that may be deployed, the latest first.
    pub fn apps(&self) -> impl Iterator<Item = &App> {
        self.apps.iter().rev().map(|(_, app)| &**app)
    }

    /// The cluster that the seed drew.
    pub fn shape(&self) -> &Shape {
        &self.world.shape
    }

    /// Starts an errand, under a number that is not used for any other.
    pub fn start(&mut self, number: u64, errand: Errand) -> Result<(), Breakdown> {
        match errand {
            Errand::Call(principal, Invocation { actor, method, argument }) => {
                let (kernel, key) = (self.home(&actor), Key::Text(number.to_string()));
                // Or a short test would be over before the first fault.
                let lead_in = self.storms.brew(&self.world);
                guarded(|| self.pass(lead_in, |_| false))?;
                let request = Request::new(&principal, &key, actor.address(), &method, &argument);
                self.calls.insert(number, (kernel, request.clone()));
                self.pursue(number, kernel, Operation::Call(request, Until::Finished));
            }
            Errand::Read(principal, Invocation { actor, method: view, argument }) => {
                let kernel = self.home(&actor);
                let query = Query::View { principal, actor, view, argument };
                self.pursue(number, kernel, Operation::Read(query, Freshness::Linearizable));
            }
            // A repeat of the call gives its id.
            Errand::Cancel(call) => match self.calls.get(&call).cloned() {
                Some((kernel, request)) => {
                    self.pursue(number, kernel, Operation::Call(request, Until::Saved))
                }
                None => self.end(
                    number,
                    Ending::Refused(Problem::new(Code::AlreadyEnded, "it was refused")),
                ),
            },
            Errand::Deploy(app) => self.deploy(number, app),
            Errand::Sleep(time) => {
                self.sleeping += 1;
                self.agenda.add(self.world.now() + time, Step::Wake(number));
            }
            Errand::Settle => self.settling.push(number),
        }
        Ok(())
    }

    /// Lets time pass until an errand ends.
    pub fn wait(&mut self) -> Result<(u64, Ending), Breakdown> {
        guarded(|| {
            let may_settle = self.open.is_empty() && self.sleeping == 0 && self.ended.is_empty();
            if may_settle && let Some(number) = self.settling.pop() {
                self.settle();
                self.end(number, Ending::Over);
            }
            while !self.pass(PATIENCE, |it| !it.ended.is_empty()) && self.sleeping > 0 {}
        })?;
        self.ended.pop_front().ok_or_else(|| Breakdown::Stuck(self.open.keys().copied().collect()))
    }

    /// Checks all that the cluster has said against a replay. Returns its dead letters, and then its
    /// stalled tasks.
    pub fn audit(&mut self) -> Result<[Vec<Incident>; 2], Breakdown> {
        let replays = guarded(|| self.world.audit())?;
        Ok([Query::DeadLetters { after: 0 }, Query::Stalled { after: 0 }].map(|query| {
            let incidents = replays.iter().flat_map(|replay| match replay.query(&query) {
                Answer::DeadLetters(incidents) | Answer::Stalled(incidents) => incidents,
                other => panic!("a kernel lists its incidents as {other:?}"),
            });
            incidents.collect()
        }))
    }

    fn home(&self, actor: &ActorId) -> KernelId {
        let app = self.apps().find(|it| it.manifest().actor_type(&actor.actor_type).is_some());
        app.unwrap_or(&self.world.app).home(actor, self.shape().settings.kernels)
    }

    /// Kernels switch one after another, so messages cross between the versions.
    fn deploy(&mut self, number: u64, app: Rc<App>) {
        let is_first = self.deploy_steps.is_empty();
        for (step, command) in app.deploy_among_others().into_iter().enumerate() {
            let directive = Directive::new(Key::Text(format!("{number}.{step}")), command);
            let on = |kernel| {
                (number, KernelId(kernel), Operation::Directive(Box::new(directive.clone())))
            };
            self.deploy_steps.extend((0..self.world.shape.settings.kernels).map(on));
        }
        self.apps.push((number, app));
        if is_first {
            self.pursue_deploy();
        }
    }

    fn pursue_deploy(&mut self) {
        if let Some((number, kernel, step)) = self.deploy_steps.front().cloned() {
            self.pursue(number, kernel, step);
        }
    }

    fn end_deploy_step(&mut self, number: u64, ending: Ending) {
        self.deploy_steps.pop_front();
        if ending != Ending::Over {
            self.deploy_steps.retain(|step| step.0 != number);
            self.apps.retain(|app| app.0 != number);
        }
        self.pursue_deploy();
        if !self.open.contains_key(&number) {
            if let Some((_, app)) = self.apps.iter().find(|app| app.0 == number) {
                let name = format!("{} {}", app.manifest().name, app.manifest().version);
                self.answers.push((self.world.now(), Happening::Deployed(name)));
            }
            self.end(number, ending);
        }
    }

    fn settle(&mut self) {
        let calm_since = self.storms.abate(&mut self.world);
        self.pass(SETTLING_MAX, |Self { world, .. }| {
            world.now() >= world.last_write.max(calm_since) + QUIET && world.has_recovered()
        });
    }

    fn pursue(&mut self, number: u64, kernel: KernelId, operation: Operation) {
        self.open.insert(number, (kernel, operation));
        self.agenda.add(self.world.now() + self.chance.within(self.spread), Step::Send(number));
    }

    /// Lets time pass until something is so, or for so long at most. True if it is so.
    fn pass(&mut self, most: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.world.now() + most;
        while !done(self) && self.world.now() < end {
            let glance = self.world.now() + ms(100);
            let until = end.min(glance).min(self.agenda.due()).min(self.storms.due());
            if let Some((ticket, reply)) = self.world.advance(until) {
                self.hear(ticket, reply);
            }
            self.storms.act(&mut self.world);
            while let Some((_, step)) = self.agenda.take(self.world.now()) {
                match step {
                    Step::Send(number) => self.send(number),
                    Step::GiveUp(ticket) => self.hear(ticket, None),
                    Step::Wake(number) => {
                        self.sleeping -= 1;
                        self.end(number, Ending::Over);
                    }
                }
            }
        }
        done(self)
    }

    fn send(&mut self, number: u64) {
        let (kernel, operation) = self.open[&number].clone();
        let node = NodeId(self.chance.between(1..=self.shape().nodes));
        let patience = self.chance.time(ms(200), ms(4_000));
        match self.world.ask(node, kernel, operation, patience) {
            Some(ticket) => {
                self.sent.insert(ticket, number);
                self.agenda.add(self.world.now() + patience + ms(1_000), Step::GiveUp(ticket));
            }
            None => self.retry(number),
        }
    }

    fn retry(&mut self, number: u64) {
        self.agenda.add(self.world.now() + self.chance.within(ms(200)), Step::Send(number));
    }

    fn hear(&mut self, ticket: Ticket, reply: Option<Reply>) {
        let Some(number) = self.sent.remove(&ticket) else { return };
        let ending = match reply {
            Some(Reply::Saved(request, ..))
                if let (kernel, Operation::Call(_, Until::Saved)) = self.open[&number] =>
            {
                let cancel = Directive::new(
                    Key::Text(number.to_string()),
                    Command::Cancel { request, owner: None },
                );
                return self.pursue(number, kernel, Operation::Directive(Box::new(cancel)));
            }
            None | Some(Reply::Unknown(_) | Reply::Saved(..)) => return self.retry(number),
            Some(Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _)) => {
                if matches!(
                    problem.code,
                    Code::Overloaded | Code::Unavailable | Code::Timeout | Code::Overtaken
                ) {
                    return self.retry(number);
                }
                Ending::Refused(problem)
            }
            Some(Reply::Finished(finished)) => Ending::Ran(finished.outcome),
            Some(
                Reply::Read(Answer::View(result), _) | Reply::Combined(Combined { result, .. }),
            ) => Ending::Ran(result.map_or_else(Outcome::Failed, Outcome::Returned)),
            Some(Reply::Done(_)) => Ending::Over,
            Some(other) => panic!("nothing was asked to which the answer is {other:?}"),
        };
        // A call is in the log, but a read leaves no other trace.
        if let Some((_, Operation::Read(Query::View { actor, view, argument, .. }, _))) =
            self.open.remove(&number)
        {
            let view = Invocation { actor, method: view, argument };
            self.answers.push((self.world.now(), Happening::Read(view, ending.clone())));
        }
        match self.deploy_steps.front() {
            Some(step) if step.0 == number => self.end_deploy_step(number, ending),
            _ => self.end(number, ending),
        }
    }

    fn end(&mut self, number: u64, ending: Ending) {
        if let Ending::Refused(_) = ending {
            self.calls.remove(&number);
        }
        self.storms.note_progress();
        self.ended.push_back((number, ending));
    }
}

/// The judge and the nodes say that a promise is broken by panicking.
fn guarded<T>(work: impl FnOnce() -> T) -> Result<T, Breakdown> {
    catch(false, work).map_err(Breakdown::Platform)
}
