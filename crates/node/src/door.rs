//! Where clients' operations come in, and wait for their answer.
//!
//! The door sends each operation to its kernel's leader, here or on another node, and sends it again
//! when it may be lost. That is safe because calls and directives have keys. What the door
//! must get right is the word `refused`: it says so only if *every* try is known to have come to nothing.
//!
//! Silence is no evidence of loss, and a copy of a call would make a slow leader slower. So the door asks a silent
//! leader, in one message, which of its calls it holds, and sends only the others again. Reads and commands are simply repeated.
//!
//! A key protects only while it is kept. So every try of a call or command has the [date](crate::date) of its arrival,
//! and a leader logs none that is too old, wherever it was held up. A door that does not know the kernel's
//! time first sends a try without a date, which the leader answers with the time.
//!
//! Calls can wait long for a kernel that is down, and must not keep out those that have no need of it. So when
//! the door is full, a call that has gone unanswered ends early, as it would at its deadline, and the newcomer has its place.
//!
//! A leader says so when a call that it has saved runs for long. If its time is then up, the call ends as saved, and not as unknown.
//!
//! A view that needs other kernels goes on as one of the [`CombinedReads`] of the door
//! beside its kernel's leader. One that asks only for a batch does without the roots of open transactions, if they do not answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{Answer, BatchIndex, Code, KernelId, Problem, Query};
use rustc_hash::FxHashMap;

use crate::combined::{CombinedReads, Reader, StepRead, ViewRead, overloaded};
use crate::context::Context;
use crate::date::{Arrival, Date};
use crate::message::{Body, Forward, Response, Slip};
use crate::rejoin::REMEDY;
use crate::revocations::is_missed_by;
use crate::sizes::encoded_bytes;
use crate::step::StepId;
use crate::way::Way;
use crate::{Effect, Freshness, Instant, NodeId, Operation, Remark, Reply, Ticket, Until};

/// The longest pause between tries of anything but a module, in election timeouts. Leaders forget a try some time after this.
const LONGEST_RETRY: u32 = 4;

/// What a slow link carries, there and back, in an election timeout.
const SLOW_BYTES_PER_ELECTION: usize = 64 << 10;

/// Steps of rounds are sent directly if so many rounds like theirs would fit in a second's direct packets. Carriers are slower.
const ROUNDS_A_SECOND: usize = 125;

/// How an operation sets out.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// It is a read that this node's own replica can answer.
    Here,
    /// It is one of many steps.
    Carried,
    Usual,
}

#[derive(Default)]
pub struct Door {
    /// By kernel, then by a number that rises in the order of arrival.
    pending: FxHashMap<KernelId, FxHashMap<u64, Pending>>,
    count: usize,
    /// The calls that may have to make room, oldest first. Some have ended since the last tick.
    lingering: BTreeSet<(u64, KernelId)>,
    last_number: u64,
    combined: CombinedReads,
}

/// Who gets an operation's reply.
#[derive(Clone, Copy)]
enum Waiter {
    Client(Ticket),
    Step(StepId),
}

struct Pending {
    waiter: Waiter,
    operation: Arc<Operation>,
    deadline: Instant,
    arrival: Arrival,
    /// Until it has one, no try can take effect. A read never has.
    date: Option<Date>,
    revocation: u64,
    /// The latest try, while it is unanswered.
    sent: Option<Sent>,
    /// An earlier try went unanswered, so it may yet take effect.
    maybe_saved: bool,
    /// A leader's word that the call is saved.
    saved: Option<Box<Reply>>,
    tries: u32,
    fallback: Option<Box<Fallback>>,
}

/// How a read that asks only for a batch is made if the roots that it has turned to do not answer. It asks them first, so
/// that it shows no less than an earlier read of that batch.
struct Fallback {
    at: Instant,
    batch: BatchIndex,
    /// Whether this node's own replica can answer.
    is_here: bool,
}

struct Sent {
    number: u64,
    /// The node that it was handed to, and the route's edition then.
    first_hop: NodeId,
    edition: u64,
    is_carried: bool,
    term: Option<u64>,
    /// When to ask about a call, or to repeat anything else.
    retry_at: Instant,
    /// If it was refused for load, no copy follows before then.
    rests_until: Instant,
}

impl Sent {
    /// Whether the route that it took still holds.
    fn is_current(&self, cx: &Context, kernel: KernelId) -> bool {
        self.term.is_none() || self.edition == cx.routes.edition(kernel)
    }
}

impl Door {
    /// Takes an operation in. With `here`, it is a read that this node's own replica can answer.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        (ticket, arrival): (Ticket, Arrival),
        kernel: KernelId,
        operation: Operation,
        here: bool,
    ) {
        let refusal = if cx.config.placement.wanted(kernel).is_none() {
            Some(Problem::new(Code::WrongKernel, format!("there is no kernel {kernel}")))
        } else if self.count >= cx.config.limits.operations && !self.make_room(cx) {
            cx.remark(kernel, Remark::DoorFull);
            Some(Problem::new(Code::Overloaded, "this node is full; retry after a pause"))
        } else {
            operation.check_sizes().err()
        };
        if let Some(problem) = refusal {
            return cx.effects.push(Effect::Reply(ticket, Reply::Refused(problem)));
        }

        let operation = match operation {
            Operation::Read(query, Freshness::Linearizable)
                if self.combined.needs_branches(kernel, &query) =>
            {
                Operation::Read(query, Freshness::Combined(arrival.patience))
            }
            other => other,
        };
        let start = if here { Start::Here } else { Start::Usual };
        self.begin(cx, (Waiter::Client(ticket), arrival), kernel, operation, start);
    }

    /// Ends the oldest call that lingers, if there is one. It runs on, and its key leads to its answer.
    fn make_room(&mut self, cx: &mut Context) -> bool {
        while let Some((id, kernel)) = self.lingering.pop_first() {
            if let Some(mut pending) = self.pending.get_mut(&kernel).and_then(|it| it.remove(&id)) {
                pending.abandon_try();
                let detail = "this request has not ended yet, and this node is full; retry with the same key";
                pending.give_up(cx, kernel, Problem::new(Code::Timeout, detail));
                self.count -= 1;
                return true;
            }
        }
        false
    }

    /// Ends every client's operation. A call that is saved is sent on to another node too, since "saved" would tell its
    /// client that its time is up.
    pub fn dismiss_clients(&mut self, cx: &mut Context) {
        for (&kernel, queue) in &mut self.pending {
            for (_, mut pending) in queue.extract_if(|_, it| matches!(it.waiter, Waiter::Client(_)))
            {
                pending.abandon_try();
                pending.saved = None;
                let code = if pending.maybe_saved { Code::Timeout } else { Code::Unavailable };
                let detail = "this node is stopping; retry at another with the same key";
                pending.give_up(cx, kernel, Problem::new(code, detail));
                self.count -= 1;
            }
        }
    }

    /// Takes a try from some door if it is for a combined read, and otherwise gives it back.
    pub fn combine(
        &mut self,
        cx: &mut Context,
        (node, kernel): (NodeId, KernelId),
        forward: Forward,
    ) -> Option<Forward> {
        if let Operation::Read(Query::Branch { .. }, Freshness::Fenced { .. }) = *forward.operation
        {
            self.combined.hear_wave(cx, kernel);
        }
        let Operation::Read(query, Freshness::Combined(patience)) = &*forward.operation else {
            return Some(forward);
        };
        // The replica refuses the read of a door that has missed a revocation.
        let is_ignorant = is_missed_by(&forward, cx.revocations.demanded(cx.now.steady));
        let read = ViewRead::new(kernel, query).filter(|_| !is_ignorant);
        let Some(read) = read else { return Some(forward) };
        let deadline = Instant(cx.now.steady.0.saturating_add(*patience));
        let reader = Reader { node, slip: forward.slip, deadline };
        if self.combined.readers() < cx.config.limits.operations {
            self.combined.join(cx, read, reader);
        } else {
            reader.answer(cx, kernel, overloaded());
        }
        None
    }

    /// Moves combined reads on.
    pub fn poll(&mut self, cx: &mut Context) {
        while let Some((id, reply)) = cx.step_replies.pop_front() {
            self.combined.hear(cx, id, reply);
        }
        let steps = self.combined.poll(cx);
        let is_far = |it: &&StepRead| {
            cx.routes.leader(it.id.kernel).is_some_and(|leader| leader.node != cx.config.me)
        };
        let are_many = steps.iter().filter(is_far).count() * ROUNDS_A_SECOND
            > cx.config.limits.direct_packets as usize;
        let start = if are_many { Start::Carried } else { Start::Usual };
        for StepRead { id, query, freshness, deadline } in steps {
            let read = Operation::Read(query, freshness);
            let patience = deadline - cx.now.steady;
            let arrival = Arrival { at: cx.now, age: Duration::ZERO, patience };
            self.begin(cx, (Waiter::Step(id), arrival), id.kernel, read, start);
        }
    }

    pub fn read_steps(&self) -> usize {
        self.combined.steps()
    }

    /// When to poll if nothing happens before.
    pub fn deadline(&self) -> Option<Instant> {
        self.combined.deadline()
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        (waiter, arrival): (Waiter, Arrival),
        kernel: KernelId,
        operation: Operation,
        start: Start,
    ) {
        self.last_number += 1;
        let id = self.last_number;
        let deadline = arrival.at.steady + arrival.patience;
        let mut pending = Pending {
            waiter,
            arrival,
            date: None,
            revocation: cx.revocations.heeded(),
            operation: Arc::new(operation),
            deadline,
            sent: None,
            maybe_saved: false,
            saved: None,
            tries: 0,
            fallback: None,
        };
        if start == Start::Here {
            pending.send(cx, kernel, id, &mut self.last_number, (cx.config.me, None, Way::Direct));
        } else if let Some(to) = pending.way_of_step(cx, kernel, start) {
            pending.send(cx, kernel, id, &mut self.last_number, to);
        } else if !pending.pursue(cx, kernel, id, &mut self.last_number) {
            return;
        }
        self.count += 1;
        self.pending.entry(kernel).or_default().insert(id, pending);
    }

    /// A replica says what became of a try.
    pub fn returned(&mut self, cx: &mut Context, kernel: KernelId, slip: Slip, response: Response) {
        let queue = self.pending.get_mut(&kernel).filter(|_| slip.boot == cx.config.boot);
        let Some(queue) = queue else { return };
        if let Response::Holds(held) = response {
            for pending in queue.values_mut() {
                pending.check_held(cx, slip.number, &held);
            }
            return self.review(cx, kernel);
        }
        let Some(pending) = queue.get_mut(&slip.operation) else { return };
        let latest = pending.sent.as_ref().is_some_and(|sent| sent.number == slip.number);

        let waits = match response {
            Response::Reply(Reply::Refused(_)) | Response::NotTaken | Response::LostTrack
                if !latest =>
            {
                true
            }
            Response::Holds(_) => true,
            Response::Standing(at) => {
                if let Waiter::Step(id) = pending.waiter {
                    self.combined.hear_standing(cx, id, at);
                }
                true
            }
            Response::Fenced { at, answer, rest } => match pending.waiter {
                Waiter::Step(id) => {
                    self.combined.hear_fenced(cx, id, (at, answer), rest.into());
                    false
                }
                Waiter::Client(_) => true,
            },
            Response::Resting(rest) => match pending.waiter {
                Waiter::Step(id) if latest => {
                    self.combined.hear_resting(cx, id, rest.into());
                    false
                }
                _ => true,
            },
            Response::TooOld(time) if pending.date.is_none() => {
                let arrival = cx.kernel_times.arrival_of(&pending.operation, pending.arrival);
                pending.date = Some(arrival.date(time, cx.now));
                pending.sent = None;
                pending.pursue(cx, kernel, slip.operation, &mut self.last_number)
            }
            // If an earlier try may have taken effect, only its answer can end the wait.
            Response::TooOld(_) if !latest || pending.maybe_saved => true,
            Response::TooOld(_) => {
                let detail = "this request was held up for too long to run; send it again";
                pending.give_up(cx, kernel, Problem::new(Code::Timeout, detail))
            }
            // A word that was held up dates a command too early, so one that came before it seems later.
            Response::Reply(Reply::Refused(Problem { code: Code::Overtaken, .. }))
                if let Some(date) = cx.kernel_times.date(cx, kernel, pending.arrival)
                    && pending.date.is_some_and(|old| date.is_better_than(old)) =>
            {
                (pending.date, pending.sent) = (Some(date), None);
                pending.pursue(cx, kernel, slip.operation, &mut self.last_number)
            }
            // Every try of a cancel is told the same.
            Response::Reply(
                reply @ Reply::Refused(Problem {
                    code: Code::TooLate | Code::AlreadyEnded | Code::UndoFailed,
                    ..
                }),
            ) => pending.end(cx, reply),
            // The earlier try may still answer, or a later one get through.
            Response::Reply(Reply::Refused(problem)) if pending.maybe_saved => {
                if problem.code == Code::Overloaded {
                    pending.rest(cx);
                }
                matches!(
                    problem.code,
                    Code::Overloaded | Code::Unavailable | Code::Paused | Code::MigrationFailed
                ) || pending.saved.is_some()
                    || pending.give_up(cx, kernel, problem)
            }
            Response::Reply(Reply::Read(Answer::NeedsBranches(wanted), _))
                if wanted.branches as usize > cx.config.placement.kernels().len() =>
            {
                let detail = "the view asks for more branches than there are kernels";
                pending.give_up(cx, kernel, Problem::new(Code::WrongKernel, detail))
            }
            Response::Reply(Reply::Read(Answer::NeedsBranches(wanted), _))
                if let Some(combined) = pending.combined(cx) =>
            {
                if let Some(fallback) = pending.fallback_from(cx) {
                    pending.fallback = wanted.is_of_roots().then_some(fallback);
                }
                (pending.operation, pending.sent) = (Arc::new(combined), None);
                pending.pursue(cx, kernel, slip.operation, &mut self.last_number)
            }
            Response::Reply(Reply::Refused(Problem {
                code: Code::Unavailable | Code::Timeout,
                ..
            })) if pending.fallback.is_some() => {
                pending.fall_back(cx, kernel, slip.operation, &mut self.last_number)
            }
            Response::Reply(saved @ Reply::Saved(..))
                if matches!(*pending.operation, Operation::Call(_, Until::Finished)) =>
            {
                (pending.maybe_saved, pending.saved) = (true, Some(Box::new(saved)));
                self.lingering.insert((slip.operation, kernel));
                true
            }
            Response::Reply(reply) => pending.end(cx, reply),
            Response::NotTaken | Response::LostTrack => {
                if let Some(term) = pending.sent.as_ref().and_then(|sent| sent.term) {
                    cx.routes.ended(kernel, term);
                }
                match response {
                    Response::NotTaken => pending.sent = None,
                    _ => pending.abandon_try(),
                }
                pending.pursue(cx, kernel, slip.operation, &mut self.last_number)
            }
        };
        if !waits {
            queue.remove(&slip.operation);
            self.count -= 1;
        }
    }

    /// What was sent to a node, or its answers, may have gone down with the connection.
    pub fn lost(&mut self, cx: &mut Context, kernel: KernelId, node: NodeId) {
        for pending in self.pending.get_mut(&kernel).into_iter().flat_map(FxHashMap::values_mut) {
            if pending.sent.as_ref().is_some_and(|sent| sent.first_hop == node) {
                pending.abandon_try();
            }
        }
        self.review(cx, kernel);
    }

    /// Sends again, or gives up on, whatever needs it among one kernel's operations.
    pub fn review(&mut self, cx: &mut Context, kernel: KernelId) {
        let Some(queue) = self.pending.get_mut(&kernel) else { return };
        let mut ids: Vec<_> = queue.keys().copied().collect();
        ids.sort_unstable();
        for id in ids {
            let pending = queue.get_mut(&id).expect("it was just listed");
            if !pending.pursue(cx, kernel, id, &mut self.last_number) {
                queue.remove(&id);
                self.count -= 1;
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.combined.tick(cx.now.steady);
        self.pending.retain(|_, queue| {
            queue.shrink_to(4 * queue.len().max(64));
            !queue.is_empty()
        });
        for kernel in self.pending.keys().copied().collect::<Vec<_>>() {
            self.review(cx, kernel);
            self.inquire(cx, kernel);
        }
        let lingering = self.pending.iter().flat_map(|(&kernel, queue)| {
            queue
                .iter()
                .filter(|(_, pending)| pending.lingers(cx))
                .map(move |(&id, _)| (id, kernel))
        });
        self.lingering = lingering.collect();
    }

    /// Asks a leader which calls it holds, if some have gone unanswered for long.
    fn inquire(&mut self, cx: &mut Context, kernel: KernelId) {
        let (now, mut is_due) = (cx.now.steady, false);
        let Some(leader) = cx.routes.live_leader(kernel, now) else { return };
        let calls = self.pending.get_mut(&kernel).into_iter().flat_map(FxHashMap::values_mut);
        for sent in calls.filter_map(Pending::call_in_flight).filter(|it| it.retry_at <= now) {
            (is_due, sent.retry_at) = (true, now + cx.config.timing.inquiry_pause());
        }
        if is_due {
            self.last_number += 1;
            let inquiry = Body::Inquiry { slip: slip(cx, 0, self.last_number), term: leader.term };
            cx.send_by(cx.routes.way(kernel), leader.node, kernel, inquiry);
        }
    }
}

fn slip(cx: &Context, operation: u64, number: u64) -> Slip {
    Slip { boot: cx.config.boot, shard: cx.config.shard.index, operation, number }
}

const CANCEL_WAITS: &str = "the cancel is not decided yet: it waits for a kernel that is down, a paused \
                            handler, or a call to another server that is open or withheld; cancel again later";

/// Methods that return a `bool` say whether the operation is still pending.
impl Pending {
    fn pursue(&mut self, cx: &mut Context, kernel: KernelId, id: u64, numbers: &mut u64) -> bool {
        let now = cx.now.steady;
        if self.fallback.as_ref().is_some_and(|it| now >= it.at) {
            return self.fall_back(cx, kernel, id, numbers);
        }
        if now >= self.deadline {
            self.abandon_try();
            let detail = match *self.operation {
                Operation::Read(_, Freshness::Combined(_)) => {
                    "the actor's branches, or the kernels of its open transactions, were not read in time; retry later".into()
                }
                Operation::Directive(ref it)
                    if matches!(it.command, crank_kernel::Command::Cancel { .. }) =>
                {
                    CANCEL_WAITS.into()
                }
                _ => format!("kernel {kernel} did not answer in time; retry with the same key"),
            };
            return self.give_up(cx, kernel, Problem::new(Code::Timeout, detail));
        }
        // To keep the route fresh would take more packets than the carriers save.
        if self.sent.as_ref().is_some_and(|sent| {
            sent.is_carried && sent.is_current(cx, kernel) && now < sent.retry_at
        }) && cx.routes.leader(kernel).is_some()
        {
            return true;
        }
        cx.routes.want(kernel, now);
        match cx.routes.live_leader(kernel, now) {
            Some(leader) => {
                let awaited = |sent: &Sent| {
                    sent.is_current(cx, kernel) && (now < sent.retry_at || self.is_call())
                };
                if !self.sent.as_ref().is_some_and(awaited) {
                    self.abandon_try();
                    let to = (leader.node, Some(leader.term), cx.routes.way(kernel));
                    self.send(cx, kernel, id, numbers, to);
                }
                true
            }
            // This node's own replica has it, and needs no leader.
            None if self.sent.as_ref().is_some_and(|sent| sent.term.is_none()) => true,
            None if cx.routes.is_hopeless(kernel, now) && self.fallback.is_some() => {
                self.fall_back(cx, kernel, id, numbers)
            }
            None if cx.routes.is_hopeless(kernel, now) && !self.may_take_effect() => {
                let detail = format!(
                    "kernel {kernel} has no leader; retry when its nodes are up, or {REMEDY}"
                );
                self.give_up(cx, kernel, Problem::new(Code::Unavailable, detail))
            }
            None => true,
        }
    }

    fn send(
        &mut self,
        cx: &mut Context,
        kernel: KernelId,
        id: u64,
        numbers: &mut u64,
        (to, term, way): (NodeId, Option<u64>, Way),
    ) {
        if self.maybe_saved {
            cx.remark(kernel, Remark::ForwardedAgain);
        }
        *numbers += 1;
        self.tries += 1;

        let (first_hop, edition) = (way.first_hop(to), cx.routes.edition(kernel));
        // Nothing is lost on the way to this node's own leader, and it says so if it loses track of a call.
        let retry_at = match *self.operation {
            Operation::Call(..) if to == cx.config.me && way == Way::Direct => self.deadline,
            _ => cx.now.steady + cx.config.timing.election * self.elections_to_wait(),
        };
        self.sent = Some(Sent {
            number: *numbers,
            first_hop,
            edition,
            is_carried: way.is_carried(),
            term,
            retry_at,
            rests_until: cx.now.steady,
        });
        let slip = slip(cx, id, *numbers);
        if self.date.is_none() && self.is_call() {
            let arrival = cx.kernel_times.arrival_of(&self.operation, self.arrival);
            self.date = cx.kernel_times.date(cx, kernel, arrival);
        }
        let (date, revocation, operation) =
            (self.date, self.revocation, Arc::clone(&self.operation));
        let until = if self.is_call() { self.deadline } else { retry_at.min(self.deadline) };
        let wait = until - cx.now.steady;
        let forward = Forward { slip, term, date, revocation, wait, operation };
        cx.send_by(way, to, kernel, Body::Forward(forward));
    }

    /// A read of a split actor has a step for every kernel at once, and fences stand until the last is answered. Carriers send those
    /// side by side. A read is never `refused` wrongly, so its leader need not have been heard lately.
    fn way_of_step(
        &self,
        cx: &Context,
        kernel: KernelId,
        start: Start,
    ) -> Option<(NodeId, Option<u64>, Way)> {
        use Freshness::{Fenced, Lift};
        let Operation::Read(_, Fenced { .. } | Lift { .. }) = *self.operation else { return None };
        let (leader, carrier) = cx.routes.leader(kernel).zip(cx.carrier_to(kernel))?;
        let is_plain =
            cx.routes.way(kernel) == Way::Direct && ![cx.config.me, carrier].contains(&leader.node);

        let way = if start == Start::Carried { Way::Carried(carrier, None) } else { Way::Direct };
        is_plain.then_some((leader.node, Some(leader.term), way))
    }

    fn is_call(&self) -> bool {
        matches!(*self.operation, Operation::Call(..))
    }

    fn call_in_flight(&mut self) -> Option<&mut Sent> {
        let is_call = self.is_call();
        self.sent.as_mut().filter(|_| is_call)
    }

    /// A leader holds these of the tries that were sent before an inquiry.
    fn check_held(&mut self, cx: &Context, inquiry: u64, held: &[u64]) {
        let Some(sent) = self.call_in_flight().filter(|it| it.number < inquiry) else { return };
        match held.binary_search(&sent.number) {
            Ok(_) => sent.retry_at = cx.now.steady + cx.config.timing.held_call_trusted_for(),
            Err(_) if cx.now.steady < sent.rests_until => sent.retry_at = sent.rests_until,
            Err(_) => self.abandon_try(),
        }
    }

    /// Or each inquiry would bring a leader that is full all that it has refused once more.
    fn rest(&mut self, cx: &Context) {
        let until = cx.now.steady + cx.config.timing.election * self.elections_to_wait();
        self.sent.iter_mut().for_each(|sent| sent.rests_until = until);
    }

    /// A copy of a module would only wait behind the first on a slow link, and then hold up everything else.
    fn elections_to_wait(&self) -> u32 {
        let bytes = match *self.operation {
            Operation::Command(_) | Operation::Directive(_) => encoded_bytes(&*self.operation),
            _ => 0,
        };
        self.tries.min(LONGEST_RETRY).max((bytes / SLOW_BYTES_PER_ELECTION).min(16) as u32)
    }

    /// A client's view, as a combined read.
    fn combined(&self, cx: &Context) -> Option<Operation> {
        let (Waiter::Client(_), Operation::Read(query, _)) = (self.waiter, &*self.operation) else {
            return None;
        };
        let (Query::View { principal, actor, view, argument }
        | Query::StoredView { principal, actor, view, argument }) = query.clone()
        else {
            return None;
        };
        let view = Query::View { principal, actor, view, argument };
        Some(Operation::Read(view, Freshness::Combined(self.deadline - cx.now.steady)))
    }

    /// It waits long enough for a root to elect a leader.
    fn fallback_from(&self, cx: &Context) -> Option<Box<Fallback>> {
        let Operation::Read(_, Freshness::AtLeast(batch)) = *self.operation else { return None };
        let wait = ((self.deadline - cx.now.steady) / 2).min(cx.config.timing.election * 2);
        let is_here = self.sent.as_ref().is_some_and(|sent| sent.term.is_none());
        Some(Box::new(Fallback { at: cx.now.steady + wait, batch, is_here }))
    }

    fn fall_back(
        &mut self,
        cx: &mut Context,
        kernel: KernelId,
        id: u64,
        numbers: &mut u64,
    ) -> bool {
        if let (Some(it), Operation::Read(view, _)) = (self.fallback.take(), &*self.operation) {
            let read = Operation::Read(view.clone().into_stored(), Freshness::AtLeast(it.batch));
            (self.operation, self.sent) = (Arc::new(read), None);
            if it.is_here {
                self.send(cx, kernel, id, numbers, (cx.config.me, None, Way::Direct));
            }
        }
        self.pursue(cx, kernel, id, numbers)
    }

    /// A command never does, since its door's deadline is what keeps it from being logged late.
    fn lingers(&self, cx: &Context) -> bool {
        let is_slow = cx.since(self.arrival.at.steady) >= cx.config.timing.election;
        (self.maybe_saved || is_slow) && self.is_call()
    }

    fn may_take_effect(&self) -> bool {
        self.maybe_saved || (self.sent.is_some() && self.date.is_some())
    }

    fn abandon_try(&mut self) {
        self.maybe_saved = self.may_take_effect();
        self.sent = None;
    }

    fn give_up(&self, cx: &mut Context, kernel: KernelId, problem: Problem) -> bool {
        if let Some(saved) = &self.saved {
            self.end(cx, Reply::clone(saved))
        } else if self.maybe_saved {
            cx.remark(kernel, Remark::OutcomeUnknown);
            self.end(cx, Reply::Unknown(problem))
        } else {
            self.end(cx, Reply::Refused(problem))
        }
    }

    fn end(&self, cx: &mut Context, reply: Reply) -> bool {
        match self.waiter {
            Waiter::Client(ticket) => cx.effects.push(Effect::Reply(ticket, reply)),
            Waiter::Step(id) => cx.step_replies.push_back((id, reply)),
        }
        false
    }
}
