//! Linearizable reads of split actors, which need an answer from every kernel.
//!
//! A view that answers [`Answer::NeedsBranches`] is sent to the node that leads
//! the home's kernel, and finished by that node's door in a *pass*. Each step is a read that goes through the door:
//!
//! 1. The leader of each other kernel answers for its branch, as of the last batch that it has run, and raises a fence behind
//!    that. Until it is lifted, nothing that follows from a later batch leaves the kernel: see `replica/fences.rs`.
//! 2. When all have answered, the home's view runs with their results. Its leader says on which batch, as soon as that is settled.
//! 3. Each fence is then lifted, by a linearizable read that says whether it was still standing. One more says whether the home's
//!    leader still led. If any says no, the pass is made again. These reads wait at the gates, and behind the fences of other
//!    actors. The first two steps did not, so their results are shown to nobody before.
//!
//! So at the moment at which the home's batch was settled, every branch was, to all the world, just as it was read. The
//! whole read takes effect at that moment. No two readers disagree on the order of changes either, since a leader shows
//! no reader a later state of a branch than one that is fenced for another. And no fence waits for a commit, so as a rule
//! it is lifted before the next batch could leave.
//!
//! A view of an actor at which other kernels' transactions have voted is read in the same way. Their roots take the place of
//! the branches, and say which of them have committed. But at most actors such parts are soon over. So while there are
//! few, the plain view is first tried a few more times, which needs no other kernel and holds up nobody.
//!
//! That holds whichever doors make passes. But one door for each actor can have them [take turns](rounds), so that they
//! do not spoil each other. Identical reads share a pass, though only one that begins after they have arrived.
//!
//! A read that has lately needed branches goes straight into a pass. The actor may have merged since, so a
//! pass also runs the plain view, beside the branches. If that has an answer, nobody waits for the branches.

mod pass;
mod rounds;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, BranchRead, BranchResults, Code, KernelId, Problem, Query};

use self::pass::{Pass, Progress};
use self::rounds::Rounds;
use crate::context::Context;
use crate::message::{Response, Slip};
use crate::step::{Step, StepId, Unproven};
use crate::{Freshness, Instant, NodeId, Position, Remark, Reply};

/// Results that all passes together may hold.
const HELD_BYTES_MAX: usize = 128 << 20;
/// Reads that nobody waits for are remembered for this long, up to this many, if their argument is small.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
const REMEMBERED_MAX: usize = 1024;
const REMEMBERED_ARGUMENT_BYTES_MAX: usize = 1024;

/// A view is tried so many times before any root is asked, unless more roots than this have parts at its actor.
const CHECKS_MAX: u32 = 4;
const ROOTS_AWAITED_MAX: usize = 3;

/// All that makes two reads identical.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewRead {
    pub home: KernelId,
    pub actor: ActorId,
    pub view: String,
    pub principal: String,
    pub argument: Bytes,
}

/// A door that waits for a client.
#[derive(Debug, Clone, Copy)]
pub struct Reader {
    pub node: NodeId,
    pub slip: Slip,
    pub deadline: Instant,
}

/// A read for the door to make. It must get exactly one reply, by about the deadline.
pub struct StepRead {
    pub id: StepId,
    pub kernel: KernelId,
    pub query: Query,
    pub freshness: Freshness,
    pub deadline: Instant,
}

/// The combined reads of one door.
///
/// Invariant: an actor with waiting readers is in `due`, unless a round of its passes is under way.
#[derive(Default)]
pub struct CombinedReads {
    actors: BTreeMap<ActorId, Split>,
    due: BTreeSet<(Instant, ActorId)>,
    running: BTreeMap<u64, Running>,
    last_pass: u64,
    unsent: Vec<StepRead>,
    readers: usize,
    /// Steps without a reply, even of passes that have ended.
    steps: usize,
    held_bytes: usize,
}

/// The reads of one actor.
#[derive(Default)]
struct Split {
    queues: BTreeMap<Arc<ViewRead>, Queue>,
    rounds: Rounds,
}

/// Those who wait for the next pass of one read.
#[derive(Default)]
struct Queue {
    /// What the view last asked for. Nothing if it last answered without branches, or has yet to run.
    wanted: Option<BranchRead>,
    readers: Vec<Reader>,
    last_joined: Instant,
    /// How often in a row the view has asked for roots in vain.
    checks: u32,
}

struct Running {
    read: Arc<ViewRead>,
    readers: Vec<Reader>,
    /// The last of the readers' deadlines.
    deadline: Instant,
    /// Whether its round waits for it.
    is_fencing: bool,
    pass: Pass,
}

impl CombinedReads {
    /// How many clients wait.
    pub fn readers(&self) -> usize {
        self.readers
    }

    pub fn steps(&self) -> usize {
        self.steps
    }

    /// Whether the same read has lately needed branches, so that a new one may as well go straight into a pass.
    ///
    /// It says no while the actor's passes are stuck, since the plain view may have an answer.
    pub fn needs_branches(&self, home: KernelId, query: &Query, now: Instant) -> bool {
        let Query::View { actor, .. } = query else { return false };
        let split = self.actors.get(actor).filter(|split| !split.rounds.is_stuck(now));
        let queue = split.and_then(|split| split.queues.get(&ViewRead::new(home, query)?));
        queue.is_some_and(|queue| queue.wanted.is_some())
    }

    /// Takes a read whose view has asked for branches.
    pub fn join(&mut self, cx: &Context, read: ViewRead, reader: Reader) {
        self.readers += 1;
        self.enqueue(cx, Arc::new(read), [reader]);
    }

    /// A step has ended.
    pub fn hear(&mut self, cx: &mut Context, id: StepId, reply: Reply) {
        self.steps -= 1;
        if id.step != Step::Tidy {
            self.advance(cx, id, |pass, spare| pass.hear(id.step, reply, spare));
        }
    }

    /// A leader has spoken ahead of its gate. Returns whether the step goes on.
    pub fn hear_unproven(&mut self, cx: &mut Context, id: StepId, word: Unproven) -> bool {
        match (id.step, word) {
            (Step::Branch(number), Unproven::Branch(at, result)) => {
                let fence = (KernelId(number), at);
                if !self.running.get_mut(&id.pass).is_some_and(|it| it.pass.keep_fence(fence)) {
                    self.lift(cx, (id.pass, Step::Tidy), [fence]);
                }
                self.hear(cx, id, Reply::Read(Answer::Branch(result), at.index));
                return false;
            }
            (Step::Combine, Unproven::Home(at)) => self.advance(cx, id, |pass, _| pass.settle(at)),
            _ => {}
        }
        true
    }

    /// Tells a pass something, if it is still running, and does what it then wants.
    fn advance(
        &mut self,
        cx: &mut Context,
        id: StepId,
        tell: impl FnOnce(&mut Pass, &mut Vec<(KernelId, Position)>) -> Progress,
    ) {
        let Some(running) = self.running.get_mut(&id.pass) else { return };
        let (before, mut spare) = (running.pass.bytes(), Vec::new());
        let mut progress = tell(&mut running.pass, &mut spare);
        self.held_bytes += running.pass.bytes() - before;
        if self.held_bytes > HELD_BYTES_MAX && running.pass.bytes() > before {
            progress = Progress::End(overloaded());
        }
        let (read, deadline) = (Arc::clone(&running.read), running.deadline);
        self.lift(cx, (id.pass, Step::Tidy), spare);
        match progress {
            Progress::Wait => {}
            Progress::Combine(results) => {
                let (id, query) = (StepId { step: Step::Combine, ..id }, read.with(results));
                let freshness = Freshness::Prompt;
                self.send(StepRead { id, kernel: read.home, query, freshness, deadline });
            }
            Progress::Answered => self.leave_round(cx, id.pass),
            Progress::Lift { fences, term } => {
                self.split(&read.actor).rounds.lift(cx.now.steady);
                self.lift(cx, (id.pass, Step::Lift), fences);
                let (id, freshness) = (StepId { step: Step::Lift, ..id }, Freshness::InTerm(term));
                let (kernel, query) = (read.home, Query::Ping);
                self.send(StepRead { id, kernel, query, freshness, deadline });
            }
            Progress::Again(wanted) => {
                if id.step != Step::Check {
                    cx.remark(read.home, Remark::BranchesReadAgain);
                }
                let readers = self.end(cx, id.pass);
                self.enqueue(cx, read, readers).want(wanted);
            }
            Progress::Refused(reply) => {
                let waits = self.split(&read.actor).rounds.pause(cx.now.steady);
                let readers = self.end(cx, id.pass);
                match waits {
                    true => _ = self.enqueue(cx, read, readers),
                    false => self.answer(cx, read.home, readers, &reply),
                }
            }
            Progress::Plain(reply) => {
                let readers = self.end(cx, id.pass);
                let queue = self.enqueue(cx, Arc::clone(&read), []);
                (queue.wanted, queue.checks) = (None, 0);
                self.answer(cx, read.home, readers, &reply);
            }
            Progress::End(reply) => {
                let readers = self.end(cx, id.pass);
                // A kernel that has failed may have been read only as the root of a transaction that is over.
                if !matches!(reply, Reply::Combined(_)) {
                    self.enqueue(cx, Arc::clone(&read), []).wanted.take_if(|it| it.only.is_some());
                }
                self.answer(cx, read.home, readers, &reply);
            }
        }
    }

    /// Starts the rounds that are due, and gives the reads that are to be made.
    pub fn poll(&mut self, cx: &mut Context) -> Vec<StepRead> {
        while self.deadline().is_some_and(|due| due <= cx.now.steady) {
            let (_, actor) = self.due.pop_first().expect("one is due");
            self.start_round(cx, &actor);
        }
        std::mem::take(&mut self.unsent)
    }

    /// When the next round is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|(due, _)| *due)
    }

    /// Forgets old reads, and the readers whose time is up. Their own doors tell them so.
    pub fn tick(&mut self, now: Instant) {
        let queues = self.actors.values_mut().flat_map(|split| split.queues.values_mut());
        let running = self.running.values_mut().map(|running| &mut running.readers);
        for readers in queues.map(|queue| &mut queue.readers).chain(running) {
            self.readers -= readers.extract_if(.., |reader| reader.deadline <= now).count();
        }
        let remembered: usize = self.actors.values().map(|split| split.queues.len()).sum();
        self.actors.retain(|_, Split { queues, rounds }| {
            queues.retain(|read, queue| {
                let is_small = read.argument.len() <= REMEMBERED_ARGUMENT_BYTES_MAX;
                let is_recent = now < queue.last_joined + REMEMBERED_FOR;
                !queue.readers.is_empty() || (is_small && is_recent && remembered <= REMEMBERED_MAX)
            });
            !queues.is_empty() || rounds.next_start().is_none_or(|it| now < it + REMEMBERED_FOR)
        });
    }

    fn enqueue(
        &mut self,
        cx: &Context,
        read: Arc<ViewRead>,
        readers: impl IntoIterator<Item = Reader>,
    ) -> &mut Queue {
        let split = self.actors.entry(read.actor.clone()).or_default();
        self.due.extend(split.rounds.next_start().map(|start| (start, read.actor.clone())));
        let queue = split.queues.entry(read).or_default();
        queue.readers.extend(readers);
        queue.last_joined = cx.now.steady;
        queue
    }

    fn start_round(&mut self, cx: &mut Context, actor: &ActorId) {
        let now = cx.now.steady;
        let Some(Split { queues, rounds }) = self.actors.get_mut(actor) else { return };
        if rounds.next_start().is_none_or(|start| now < start) {
            return;
        }
        let waiting = queues.iter_mut().filter(|(_, queue)| !queue.readers.is_empty());
        let passes: Vec<_> = waiting
            .map(|(read, it)| {
                (Arc::clone(read), it.wanted.clone(), std::mem::take(&mut it.readers))
            })
            .collect();
        let lease = rounds.start(now, cx.config.timing);
        for (read, wanted, readers) in passes {
            // Until the view has said what it wants, the check is all that there is to do.
            let none = || BranchRead {
                branches: 0,
                view: String::new(),
                argument: Bytes::new(),
                only: None,
            };
            self.start_pass(cx, read, wanted.unwrap_or_else(none), readers, lease);
        }
    }

    fn start_pass(
        &mut self,
        cx: &mut Context,
        read: Arc<ViewRead>,
        wanted: BranchRead,
        readers: Vec<Reader>,
        lease: Duration,
    ) {
        // Steps take room at the door, and must leave most of it for calls.
        if self.steps > 0 && self.steps >= cx.config.limits.operations / 4 {
            return self.answer(cx, read.home, readers, &overloaded());
        }
        let deadline = readers.iter().map(|reader| reader.deadline).max().expect("one waits");
        cx.tally.passes += 1;
        self.last_pass += 1;

        let pass = self.last_pass;
        let step_read = |step, kernel, query, freshness| StepRead {
            id: StepId { pass, step },
            kernel,
            query,
            freshness,
            deadline,
        };
        let check = ViewRead::clone(&read).into();
        self.send(step_read(Step::Check, read.home, check, Freshness::Linearizable));
        for number in (0..wanted.branches).filter(|it| *it != read.home.0 && wanted.needs(*it)) {
            let (view, argument) = (wanted.view.clone(), wanted.argument.clone());
            let query = Query::Branch { actor: read.actor.clone(), view, argument };
            let fenced = Freshness::Fenced { pass, lease };
            self.send(step_read(Step::Branch(number), KernelId(number), query, fenced));
        }
        let is_fencing = wanted.branches > 0;
        if is_fencing {
            self.split(&read.actor).rounds.add_pass(wanted.branches);
        }
        let running =
            Running { pass: Pass::new(read.home, wanted), read, readers, deadline, is_fencing };
        self.running.insert(pass, running);
    }

    /// Lifts any fences that a pass still has, and lets its round go on without it.
    fn leave_round(&mut self, cx: &Context, pass: u64) {
        let running = self.running.get_mut(&pass).expect("only a running pass has fences");
        if !std::mem::take(&mut running.is_fencing) {
            return;
        }
        let (actor, bytes) = (running.read.actor.clone(), running.pass.bytes());
        let fences = running.pass.take_fences();
        self.lift(cx, (pass, Step::Tidy), fences);
        let rounds = &mut self.split(&actor).rounds;
        rounds.end_pass(cx.now.steady, bytes);
        let next_start = rounds.next_start();
        self.due.extend(next_start.map(|start| (start, actor)));
    }

    fn lift(
        &mut self,
        cx: &Context,
        (pass, step): (u64, Step),
        fences: impl IntoIterator<Item = (KernelId, Position)>,
    ) {
        let soon = cx.now.steady + cx.config.timing.election;
        let deadline = self.running.get(&pass).map_or(soon, |running| running.deadline);
        for (kernel, at) in fences {
            let (id, freshness) = (StepId { pass, step }, Freshness::Lift { pass, at });
            self.send(StepRead { id, kernel, query: Query::Ping, freshness, deadline });
        }
    }

    fn split(&mut self, actor: &ActorId) -> &mut Split {
        self.actors.get_mut(actor).expect("an actor is kept while its round is under way")
    }

    fn send(&mut self, step: StepRead) {
        self.steps += 1;
        self.unsent.push(step);
    }

    /// Ends a pass, and gives its readers.
    fn end(&mut self, cx: &Context, pass: u64) -> Vec<Reader> {
        self.leave_round(cx, pass);
        let running = self.running.remove(&pass).expect("only a running pass ends");
        self.held_bytes -= running.pass.bytes();
        running.readers
    }

    fn answer(&mut self, cx: &mut Context, home: KernelId, readers: Vec<Reader>, reply: &Reply) {
        self.readers -= readers.len();
        if matches!(reply, Reply::Combined(_)) {
            cx.tally.combined_reads += readers.len() as u64;
        }
        readers.into_iter().for_each(|reader| reader.answer(cx, home, reply.clone()));
    }
}

impl Queue {
    /// Notes what the view has asked for, unless it is to be tried again without.
    fn want(&mut self, wanted: BranchRead) {
        let is_soon_over = wanted.only.as_ref().is_some_and(|it| it.len() <= ROOTS_AWAITED_MAX);
        match self.wanted.is_none() && is_soon_over && self.checks < CHECKS_MAX {
            true => self.checks += 1,
            false => self.wanted = Some(wanted),
        }
    }
}

impl Reader {
    pub fn answer(self, cx: &mut Context, home: KernelId, reply: Reply) {
        cx.respond((self.node, self.slip), home, Response::Reply(reply), (None, None));
    }
}

impl ViewRead {
    /// Gives nothing if the query is not a client's view.
    pub fn new(home: KernelId, query: &Query) -> Option<Self> {
        let Query::View { principal, actor, view, argument } = query else { return None };
        let (actor, view, principal) = (actor.clone(), view.clone(), principal.clone());
        Some(Self { home, actor, view, principal, argument: argument.clone() })
    }

    fn with(&self, results: BranchResults) -> Query {
        let Self { actor, view, principal, argument, .. } = self.clone();
        Query::Combine { principal, actor, view, argument, branches: Box::new(results) }
    }
}

impl From<ViewRead> for Query {
    fn from(ViewRead { actor, view, principal, argument, .. }: ViewRead) -> Self {
        Self::View { principal, actor, view, argument }
    }
}

pub fn overloaded() -> Reply {
    let detail = "this node has too many reads of split actors in progress; retry after a pause";
    Reply::Refused(Problem::new(Code::Overloaded, detail))
}
