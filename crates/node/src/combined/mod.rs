//! Linearizable reads that need other kernels: the branches of a split actor, or the roots of the transactions that have voted at it.
//!
//! Most actors seldom have a part open. So a view that needs only roots first [waits](History) for a moment without one, which stops no kernel.
//!
//! A view that answers [`Answer::NeedsBranches`] is sent to the node that leads its home's kernel. That node's door serves all
//! waiting reads of the kernel in one *round*, with one *pass* for each view. Each step is a read that goes through the door:
//!
//! 1. Each view runs behind a [fence](crate::replica::fences), which stops the home's kernel, and says which kernels it needs.
//! 2. Each of those is asked, which raises a fence there too. One that is busy says so at once, and answers after its run.
//! 3. Once all those fences stand, they are lifted, by linearizable reads that say whether they were still standing. One more says
//!    whether the home's leader still led. If any says no, the passes that rest on it are made again.
//! 4. Once all have answered, the views run with the results, on the same batch of the home. Then its fence is lifted too.
//!
//! So between steps 2 and 3 all of those kernels stood as they were read, and had begun nothing more. Each read shows exactly the
//! batches that leaders had begun to run by one moment, as a plain read does. That puts all reads in one order with all transactions.
//!
//! The fences of other kernels last one round trip, however busy any kernel is. A round waits only briefly for a
//! kernel. The reads that need a silent one raise no further fence until it answers.
//!
//! The views of steps 1 and 4 each get one run of the kernel. Those that it has no time for come first in the next round.
//!
//! Identical reads share a pass, though only one that begins after they have arrived.

mod history;
mod pace;
mod pass;
mod round;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, BranchRead, BranchResults, Code, KernelId, Problem, Query};

use self::history::History;
use self::pace::Pace;
use self::pass::{Heard, Outcome, Pass};
use self::round::{Plan, Round, Shared};
pub use self::steps::StepRead;
use self::steps::Steps;
use crate::context::Context;
use crate::message::{Response, Slip};
use crate::replica::Sender;
use crate::step::{Step, StepId};
use crate::{Instant, NodeId, Overload, Position, Remark, Reply};

/// Results that all rounds together may hold.
const HELD_BYTES_MAX: usize = 128 << 20;
/// Reads that nobody waits for are remembered for this long, up to this many, if their argument is small.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
const REMEMBERED_MAX: usize = 1024;
const REMEMBERED_ARGUMENT_BYTES_MAX: usize = 1024;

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

/// The combined reads of one door.
///
/// Invariant: a home with readers who wait for no silent kernel is in `due`, unless a round of it is fencing.
#[derive(Default)]
pub struct CombinedReads {
    homes: BTreeMap<KernelId, Home>,
    /// When each home's next round starts.
    due: BTreeMap<KernelId, Instant>,
    /// Those that have steps without a reply.
    rounds: BTreeMap<u64, Round>,
    last_round: u64,
    steps: Steps,
    readers: usize,
}

/// The reads of one kernel's actors.
#[derive(Default)]
struct Home {
    queues: BTreeMap<Arc<ViewRead>, Queue>,
    pace: Pace,
    /// The round that may have a fence standing.
    fencing: Option<u64>,
    /// Whose view came first in the last round that had views left out before.
    went_first: Option<Sender>,
}

/// Those who wait for the next pass of one read.
#[derive(Default)]
struct Queue {
    readers: Vec<Reader>,
    /// What the view has lately wanted of its actor's branches.
    hint: Option<BranchRead>,
    /// The silent kernel that they wait for.
    awaits: Option<KernelId>,
    last_joined: Instant,
    history: History,
}

impl CombinedReads {
    /// How many clients wait.
    pub fn readers(&self) -> usize {
        self.readers
    }

    pub fn steps(&self) -> usize {
        self.steps.unanswered()
    }

    /// Whether the same read has lately needed other kernels, so that a new one may as well go straight into a round.
    pub fn needs_branches(&self, home: KernelId, query: &Query) -> bool {
        let queues = self.homes.get(&home).map(|it| &it.queues).filter(|it| !it.is_empty());
        let queue = queues.and_then(|queues| queues.get(&ViewRead::new(home, query)?));
        queue.is_some_and(|queue| queue.needs_rounds() && queue.awaits.is_none())
    }

    /// Takes a read whose view has asked for other kernels.
    pub fn join(&mut self, cx: &Context, read: ViewRead, reader: Reader) {
        let home = read.home;
        self.readers += 1;
        // It may need other kernels than those before it.
        let queue = self.enqueue(cx, Arc::new(read), [reader]);
        queue.awaits = None;
        // With thousands waiting, to plan anew for each would take their square.
        let is_planned = queue.readers.len() > 1 || queue.needs_rounds();
        match self.due.get_mut(&home) {
            Some(_) if is_planned => {}
            Some(start) => *start = self.homes[&home].pace.next_start().min(*start),
            None => self.plan_round(cx, home),
        }
    }

    /// The fence of another home's round has come for a kernel.
    pub fn hear_wave(&mut self, cx: &Context, id: KernelId) {
        if self.homes.get_mut(&id).is_some_and(|home| home.pace.hear_wave(cx.now.steady)) {
            self.plan_round(cx, id);
        }
    }

    /// A step has raised a fence, and has no answer yet.
    pub fn hear_standing(&mut self, cx: &mut Context, id: StepId, at: Position) {
        let now = cx.now.steady;
        self.tell_round(cx, id.round, |round, pace, steps| {
            round.note_fence(id, at, now);
            round.advance(now, pace, steps);
        });
    }

    /// A step has ended with an answer from behind a fence, whose kernel asks for this rest.
    pub fn hear_fenced(
        &mut self,
        cx: &mut Context,
        id: StepId,
        (at, answer): (Position, Answer),
        rest: Duration,
    ) {
        let held = self.rounds.values().map(Round::bytes).sum::<usize>();
        let is_too_much = matches!(&answer, Answer::Branch(it) if held + it.len() > HELD_BYTES_MAX);
        self.note_rest(cx, id, rest);
        if let Some(round) = self.rounds.get_mut(&id.round) {
            round.note_fence(id, at, cx.now.steady);
        }
        self.end_step(cx, id, if is_too_much { Err(too_many()) } else { Ok((at, answer)) });
    }

    /// A step has ended without a fence, since its kernel needs this rest first.
    pub fn hear_resting(&mut self, cx: &mut Context, id: StepId, rest: Duration) {
        self.note_rest(cx, id, rest);
        let home = self.rounds.get(&id.round).and_then(|it| self.homes.get_mut(&it.home()));
        home.into_iter().for_each(|home| home.pace.note_bar(cx.now.steady, rest));
        self.end_step(cx, id, Err(Overload::Sender.into()));
    }

    /// A step has ended in any other way.
    pub fn hear(&mut self, cx: &mut Context, id: StepId, reply: Reply) {
        let heard = match reply {
            Reply::Read(Answer::Pong, _) => Ok((Position::default(), Answer::Pong)),
            Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _) => Err(problem),
            _ => Err(Problem::new(Code::Unavailable, "a fence was asked for, and none was raised")),
        };
        self.end_step(cx, id, heard);
    }

    /// Moves the rounds on, and gives the reads that are to be made.
    pub fn poll(&mut self, cx: &mut Context) -> Vec<StepRead> {
        let now = cx.now.steady;
        let is_late = |(_, round): &(_, &Round)| round.deadline().is_some_and(|it| it <= now);
        for number in Vec::from_iter(self.rounds.iter().filter(is_late).map(|it| *it.0)) {
            self.tell_round(cx, number, |round, pace, steps| round.advance(now, pace, steps));
        }
        for (home, _) in Vec::from_iter(self.due.extract_if(.., |_, start| *start <= now)) {
            self.start_round(cx, home);
        }
        self.steps.take_unsent()
    }

    /// When to poll if nothing happens before.
    pub fn deadline(&self) -> Option<Instant> {
        self.rounds.values().filter_map(Round::deadline).chain(self.due.values().copied()).min()
    }

    /// Forgets old reads, and the readers whose time is up. Their own doors tell them so.
    pub fn tick(&mut self, now: Instant) {
        let remembered: usize = self.homes.values().map(|home| home.queues.len()).sum();
        for home in self.homes.values_mut() {
            home.queues.retain(|read, queue| {
                self.readers -= queue.readers.extract_if(.., |it| it.deadline <= now).count();
                let is_small = read.argument.len() <= REMEMBERED_ARGUMENT_BYTES_MAX;
                let is_recent = queue.needs_rounds() && now < queue.last_joined + REMEMBERED_FOR;
                !queue.readers.is_empty() || (is_small && is_recent && remembered <= REMEMBERED_MAX)
            });
        }
    }

    fn note_rest(&mut self, cx: &Context, id: StepId, rest: Duration) {
        if let Some(round) = self.rounds.get_mut(&id.round).filter(|_| !rest.is_zero()) {
            round.note_rest();
            self.homes.entry(round.home()).or_default().pace.note_rest(cx.now.steady + rest);
        }
    }

    fn enqueue(
        &mut self,
        cx: &Context,
        read: Arc<ViewRead>,
        readers: impl IntoIterator<Item = Reader>,
    ) -> &mut Queue {
        let queue = self.homes.entry(read.home).or_default().queues.entry(read).or_default();
        queue.readers.extend(readers);
        queue.last_joined = cx.now.steady;
        queue
    }

    fn plan_round(&mut self, cx: &Context, id: KernelId) {
        let (home, now) = (&self.homes[&id], cx.now.steady);
        let ready = || home.queues.values().filter(|it| it.is_ready());
        if home.fencing.is_some() || ready().next().is_none() {
            return;
        }
        let start = if home.pace.is_in_wave(now) && ready().any(Queue::needs_rounds) {
            now
        } else if ready().all(Queue::needs_rounds) {
            home.pace.next_asking()
        } else {
            home.pace.next_start()
        };
        self.due.insert(id, start.max(now));
    }

    fn start_round(&mut self, cx: &mut Context, id: KernelId) {
        let most = (cx.config.limits.operations / 4).max(1);
        self.steps.limit_to(most);
        let home = self.homes.get_mut(&id).expect("homes are kept");
        let (start, is_in_wave) = (cx.now.steady, home.pace.is_in_wave(cx.now.steady));
        let may_ask = is_in_wave || start >= home.pace.next_asking();
        let takes = |queue: &Queue| queue.is_ready() && (may_ask || queue.hint.is_none());
        let waiting = home.queues.iter_mut().filter(|(_, queue)| takes(queue));
        let mut passes = Vec::from_iter(waiting.map(|(read, queue)| Shared {
            read: Arc::clone(read),
            readers: std::mem::take(&mut queue.readers),
            pass: Pass::new(id, queue.hint.clone()),
            history: queue.history,
        }));
        // The first view of a run is sure to be answered, so senders take turns at that place.
        if passes.iter().any(|it| it.history.left_out_since.is_some()) {
            let sender = |it: &Shared| Sender::of_view(&ViewRead::clone(&it.read).into());
            let since = |it: &Shared| it.history.left_out_since.unwrap_or(cx.now.steady);
            passes.sort_by_cached_key(|it| (sender(it) == home.went_first, since(it)));
            home.went_first = sender(&passes[0]);
        }
        let refused =
            passes.split_off(most.saturating_sub(self.steps.unanswered()).min(passes.len()));
        if !passes.is_empty() {
            cx.tally.passes += 1;
            self.last_round += 1;
            let patience = home.pace.patience(cx.config.timing);
            home.pace.start_round(start);
            let plan = Plan { start, patience, may_ask, is_in_wave };
            let round = Round::start((self.last_round, id), passes, plan, &mut self.steps);
            home.fencing = Some(self.last_round);
            self.rounds.insert(self.last_round, round);
        }
        refused.into_iter().for_each(|it| self.answer(cx, id, it.readers, &overloaded()));
        self.plan_round(cx, id);
    }

    fn end_step(&mut self, cx: &mut Context, id: StepId, heard: Heard) {
        let was_silent = self.steps.is_silent(id.kernel);
        self.steps.end(id, heard.is_ok());
        if id.step == Step::Probe || (was_silent && heard.is_ok()) {
            // Readers who came later than the probe have more time.
            let refusal = heard.as_ref().err().filter(|it| it.code != Code::Timeout);
            self.wake(cx, id.kernel, refusal);
        }
        let now = cx.now.steady;
        self.tell_round(cx, id.round, |round, pace, steps| round.hear(id, heard, now, pace, steps));
    }

    /// Ends the wait of the reads that need a silent kernel, with a refusal or with another pass.
    fn wake(&mut self, cx: &mut Context, kernel: KernelId, refusal: Option<&Problem>) {
        for id in Vec::from_iter(self.homes.keys().copied()) {
            let queues = self.homes.get_mut(&id).into_iter().flat_map(|it| it.queues.values_mut());
            let mut refused = Vec::new();
            for queue in queues.filter(|it| it.awaits == Some(kernel)) {
                queue.awaits = None;
                if refusal.is_some() {
                    refused.append(&mut queue.readers);
                }
            }
            if let Some(problem) = refusal {
                self.answer(cx, id, refused, &Reply::Refused(problem.clone()));
            }
            self.plan_round(cx, id);
        }
    }

    /// Tells a round something, and sees to the passes that end thereby.
    fn tell_round(
        &mut self,
        cx: &mut Context,
        number: u64,
        tell: impl FnOnce(&mut Round, &mut Pace, &mut Steps),
    ) {
        let Some(round) = self.rounds.get_mut(&number) else { return };
        let id = round.home();
        let home = self.homes.get_mut(&id).expect("homes are kept");
        tell(round, &mut home.pace, &mut self.steps);
        let is_free = home.fencing.take_if(|it| *it == number && !round.is_fencing()).is_some();
        let (ended, may_retry) = (round.take_ended(), round.may_retry());
        if round.is_over() {
            self.rounds.remove(&number);
        }
        let is_news = is_free || !ended.is_empty();
        ended.into_iter().for_each(|shared| self.end_pass(cx, shared, may_retry));
        if is_news {
            self.plan_round(cx, id);
        }
    }

    fn end_pass(&mut self, cx: &mut Context, shared: Shared, may_retry: bool) {
        let Shared { read, mut readers, pass, mut history } = shared;
        let (home, (outcome, hint)) = (read.home, pass.into_outcome());
        let (now, mut awaits) = (cx.now.steady, None);
        history.note(&outcome, now);
        match outcome {
            Outcome::Later => self.homes.entry(home).or_default().pace.wait_for_parts(),
            Outcome::LeftOut if history.is_overdue(now) => {
                history.left_out_since = None;
                let refusal = Reply::Refused(Overload::Round.into());
                self.answer(cx, home, std::mem::take(&mut readers), &refusal)
            }
            Outcome::Reply(reply) => self.answer(cx, home, std::mem::take(&mut readers), &reply),
            Outcome::Overloaded(problem) if !may_retry => {
                self.answer(cx, home, std::mem::take(&mut readers), &Reply::Refused(problem))
            }
            Outcome::Silent(kernel) if self.steps.is_silent(kernel) => {
                let deadline = readers.iter().map(|it| it.deadline).max();
                self.steps.probe(kernel, deadline.expect("a pass is for somebody"));
                awaits = Some(kernel);
            }
            _ => cx.remark(home, Remark::BranchesReadAgain),
        }
        let queue = self.enqueue(cx, read, readers);
        (queue.hint, queue.awaits, queue.history) = (hint, awaits, history);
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
    fn needs_rounds(&self) -> bool {
        self.hint.is_some() || self.history.is_busy
    }

    fn is_ready(&self) -> bool {
        !self.readers.is_empty() && self.awaits.is_none()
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
    Reply::Refused(too_many())
}

fn too_many() -> Problem {
    let detail = "this node has too many reads of split actors in progress; retry after a pause";
    Problem::new(Code::Overloaded, detail)
}
