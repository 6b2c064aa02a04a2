//! A replica and the doors: which operations it takes, and how it answers them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{Answer, BatchIndex, Code, Command, Input, Problem, Query, RULES};

use super::Replica;
use super::executor::Asker;
use super::fences::{Reader, Share, Wish};
use super::leader::intake::{Origin, Waiter};
use super::leader::sender::Sender;
use crate::context::Context;
use crate::date::Date;
use crate::message::{Forward, Response, Slip};
use crate::revocations::is_missed_by;
use crate::sizes::{ANSWER_BYTES_MAX, encoded_bytes};
use crate::{Freshness, Instant, NodeId, Operation, Overload, Position, Remark, Reply, Until};

/// The forwards seen in the last term in which this replica led.
///
/// A forward is taken only in the term that it names, and only once. Were a copy of it taken after
/// the original was refused, `refused` would have been a lie.
#[derive(Default)]
pub struct Register {
    term: u64,
    /// The highest number from each boot of each door. One that is overtaken is treated as lost.
    highest: BTreeMap<(NodeId, u64, usize), u64>,
}

impl Register {
    pub fn new(term: u64) -> Self {
        Self { term, highest: BTreeMap::new() }
    }

    fn is_new(&mut self, Origin { node, slip, .. }: Origin) -> bool {
        let highest = self.highest.entry((node, slip.boot, slip.shard)).or_default();
        let is_new = slip.number > *highest;
        *highest = slip.number.max(*highest);
        is_new
    }
}

impl Replica {
    /// Whether this replica can answer a read of that freshness without anyone's help.
    pub fn can_read(&self, cx: &Context, at_least: BatchIndex) -> bool {
        if self.can_read_alone(cx, at_least) {
            return true;
        }
        let notices_come = self.consensus.leader().is_some();
        self.is_serving()
            && self.gate.released() >= at_least
            && (notices_come || self.gate.released() >= self.consensus.committed())
    }

    /// Refuses a client of this node for load, if it leads and would do so anyway. That spares the door its bookkeeping.
    pub fn refuse_early(
        &mut self,
        cx: &mut Context,
        operation: &Operation,
        patience: Duration,
    ) -> Option<Problem> {
        let intake = &mut self.role.lead_mut()?.intake;
        if !intake.is_crowded() || intake.is_known_repeat(operation) {
            return None;
        }
        let overload = intake.admit(operation, patience, &cx.config.limits, cx.now.steady).err()?;
        Some(self.overloaded(cx, overload))
    }

    pub(super) fn overloaded(&self, cx: &mut Context, overload: Overload) -> Problem {
        cx.remark(self.id, Remark::Overloaded);
        overload.into()
    }

    pub fn take_forward(&mut self, cx: &mut Context, from: NodeId, forward: Forward) {
        let until = Instant(cx.now.steady.0.saturating_add(forward.wait));
        let origin = Origin { node: from, slip: forward.slip, until };
        let told = (!self.role.is_leader()).then_some(self.demanded_revocation);
        let demanded = told.unwrap_or_else(|| cx.revocations.demanded(cx.now.steady));
        let is_ignorant = is_missed_by(&forward, demanded);
        let operation = Arc::unwrap_or_clone(forward.operation);
        // These may come through carriers. A copy can only make its pass start again.
        let may_overtake = matches!(
            operation,
            Operation::Read(_, Freshness::Fenced { .. } | Freshness::Lift { .. })
        );
        let response = match (forward.term, operation) {
            (None, Operation::Read(query, Freshness::AtLeast(batch)))
                if !is_ignorant
                    && self.can_read(cx, batch)
                    && !self.has_too_many_reads(cx, &query) =>
            {
                let batch = if self.can_read_alone(cx, batch) { self.pin(cx) } else { batch };
                return self.executor.ask(batch, query, Asker::Client(origin));
            }
            (Some(term), _)
                if term == self.register.term && !may_overtake && !self.register.is_new(origin) =>
            {
                return cx.remark(self.id, Remark::ForwardRepeated);
            }
            (Some(term), _) if term == self.register.term && !self.role.is_leader() => {
                Response::NotTaken
            }
            (Some(term), operation)
                if term == self.register.term
                    && forward.date.is_none()
                    && !matches!(operation, Operation::Read(..))
                    && self.obstacle(cx, true).is_none()
                    && let Some(time) = self.group_time(cx).or(self.clock.kept(cx.now)) =>
            {
                Response::TooOld(time)
            }
            (Some(term), _) if term == self.register.term && is_ignorant => {
                let detail = "this node had not heard of a revocation; retry, or use another";
                Response::Reply(Reply::Refused(Problem::new(Code::Unavailable, detail)))
            }
            (Some(term), operation) if term == self.register.term => {
                let Err(problem) = self.admit(cx, origin, forward.date, operation) else {
                    return;
                };
                Response::Reply(Reply::Refused(problem))
            }
            _ => Response::LostTrack,
        };
        self.respond(cx, origin, response);
    }

    /// Tells a door which of its calls will yet be answered. No earlier try is taken from now on, so all others are lost.
    pub fn take_inquiry(&mut self, cx: &mut Context, from: NodeId, slip: Slip, term: u64) {
        let origin = Origin { node: from, slip, until: cx.now.steady };
        let held = match self.role.lead().filter(|lead| lead.term == term) {
            Some(_) if !self.register.is_new(origin) => return,
            Some(lead) => lead.intake.held_for(origin),
            None => Vec::new(),
        };
        self.respond(cx, origin, Response::Holds(held));
    }

    pub(super) fn respond(&self, cx: &mut Context, origin: Origin, response: Response) {
        let time = self.role.lead().and(self.clock.kept(cx.now));
        cx.respond((origin.node, origin.slip), self.id, response, (self.leading(), time));
    }

    /// Sends a read's answer to its door, unless no frame would hold it.
    pub(super) fn send_answer(
        &self,
        cx: &mut Context,
        origin: Origin,
        answer: Answer,
        wrap: impl FnOnce(Answer) -> Response,
    ) {
        let me = cx.config.me;
        let response = if origin.node == me || encoded_bytes(&answer) <= ANSWER_BYTES_MAX {
            wrap(answer)
        } else {
            let detail = format!("the answer is too large to pass between nodes; ask node {me}");
            Response::Reply(Reply::Refused(Problem::new(Code::TooLarge, detail)))
        };
        self.respond(cx, origin, response);
    }

    /// Tells clients that their queries will not be answered here.
    pub(super) fn disappoint(&self, cx: &mut Context, askers: Vec<Asker>) {
        for origin in askers.iter().filter_map(Asker::origin) {
            self.respond(cx, origin, Response::LostTrack);
        }
    }

    /// Tells rounds that these views must wait for the next.
    pub(super) fn leave_out(&self, cx: &mut Context, views: Vec<Origin>) {
        for origin in views {
            self.respond(cx, origin, Response::Reply(Reply::Refused(Overload::Round.into())));
        }
    }

    fn admit(
        &mut self,
        cx: &mut Context,
        origin: Origin,
        date: Option<Date>,
        operation: Operation,
    ) -> Result<(), Problem> {
        let writes = !matches!(operation, Operation::Read(..));
        if let Some(why) = self.obstacle(cx, writes) {
            cx.remark(self.id, Remark::InputRefused);
            return Err(self.unavailable(why));
        }
        let has_too_many_reads =
            matches!(&operation, Operation::Read(query, _) if self.has_too_many_reads(cx, query));
        let intake = &mut self.role.lead_mut().expect("only a leader admits").intake;
        let (mark, method) = match &operation {
            Operation::Call(request, until) => {
                (intake.mark(request, *until), Sender::of_method(request))
            }
            _ => Default::default(),
        };
        let since = cx.now.steady;
        let waiter = |until| Waiter { origin, until, since, date, method, mark };
        if let Some(saved) = intake.join(waiter(Until::Finished)) {
            self.respond(cx, origin, Response::Reply(saved));
            return Ok(());
        }
        let (patience, limits) = (origin.until - since, &cx.config.limits);
        let admission = match has_too_many_reads {
            true => Err(Overload::Sender),
            false => intake.admit(&operation, patience, limits, since),
        };
        admission.map_err(|overload| self.overloaded(cx, overload))?;

        let last = self.consensus.last().index;
        let lead = self.role.lead_mut().expect("only a leader admits");
        match operation {
            Operation::Call(request, until) => {
                lead.intake.push(Input::Request(request), waiter(until))
            }
            Operation::Command(command) => {
                check_rules(&command)?;
                lead.intake.push(Input::Command(command), waiter(Until::Saved))
            }
            Operation::Directive(mut directive) => {
                check_rules(&directive.command)?;
                directive.given =
                    date.map_or(directive.given, |date| self.steps.correct(date.given));
                lead.intake.push(Input::Directive(directive), waiter(Until::Saved))
            }
            Operation::Read(query, Freshness::Linearizable) => lead.reads.push(query, origin),
            Operation::Read(query, Freshness::Cutting { number, hold }) => {
                lead.intake.push_sequel(Input::Command(Command::Cut { number }));
                let hold = hold.min(crate::longest_hold(self.round_trips.longest()));
                lead.intake.hold_for(hold, since, &cx.config.limits);
                lead.reads.push(query, origin);
            }
            Operation::Read(query, Freshness::Fenced { round, lease }) => {
                lead.fences.set_full(lead.intake.is_full(since));
                let is_question = matches!(query, Query::Branch { .. });
                let share = if is_question { Share::Questions } else { Share::Views };
                if is_question && lead.fences.refuse_question(since) {
                    let rest = lead.fences.rest(share, since).into();
                    cx.remark(self.id, Remark::Overloaded);
                    self.respond(cx, origin, Response::Resting(rest));
                    return Ok(());
                }
                let lease = lease.min(cx.config.timing.longest_lease());
                let wish = Wish { reader: Reader::new(origin, round), lease, share };
                // A later step will prove that it still leads.
                let at = Position { term: lead.term, index: self.started.index };
                if is_question && at.index >= lead.first {
                    lead.fences.raise(wish, at.index, since);
                    self.executor.ask(at.index, query, Asker::Question(origin));
                    if !self.executor.is_idle() {
                        self.respond(cx, origin, Response::Standing(at));
                    }
                } else {
                    self.executor.ask(lead.first, query, Asker::Fence(origin, Box::new(wish)));
                }
            }
            Operation::Read(query, Freshness::InTerm(term)) => {
                if term != lead.term {
                    return Err(Problem::new(Code::Conflict, "the leader has changed"));
                }
                lead.reads.push(query, origin);
            }
            Operation::Read(query, Freshness::Lift { round, at }) => {
                if at.term != lead.term || !lead.fences.lift(Reader::new(origin, round), at.index) {
                    return Err(Problem::new(Code::Conflict, "the fence has fallen"));
                }
                lead.reads.push(query, origin);
            }
            Operation::Read(_, Freshness::Combined(_)) => {
                return Err(Problem::new(Code::BadArgument, "that query cannot be read so"));
            }
            Operation::Read(query, Freshness::AtLeast(batch)) if batch <= last => {
                self.executor.ask(batch, query, Asker::Client(origin));
            }
            Operation::Read(query, Freshness::News(seen)) if seen <= last => {
                self.listen(seen, cx.now.steady + cx.config.timing.listening(), query, origin);
            }
            Operation::Read(_, Freshness::AtLeast(batch) | Freshness::News(batch)) => {
                return Err(self.unavailable(format!("it has not reached batch {batch}")));
            }
        }
        Ok(())
    }

    pub(super) fn unavailable(&self, why: impl Display) -> Problem {
        Problem::new(
            Code::Unavailable,
            format!("kernel {} is unavailable: {why}; retry later", self.id),
        )
    }

    /// There is room in reserve for those who are crowded out by somebody else.
    fn has_too_many_reads(&self, cx: &Context, query: &Query) -> bool {
        let confirming = self.role.lead().map_or(0, |lead| lead.reads.len() + lead.listeners.len());
        let waiting = confirming + self.executor.queries() + self.gate.answers_held();
        let limit = cx.config.limits.queued_requests;
        let reader = || Sender::of_view(query).unwrap_or_default();
        waiting >= 2 * limit
            || (waiting >= limit && self.executor.hog().is_none_or(|hog| hog == reader()))
    }
}

/// Rules that a replica does not know stop it, so a leader logs none that it does not know itself.
fn check_rules(command: &Command) -> Result<(), Problem> {
    match command {
        Command::AdoptRules { rules } if *rules > RULES => {
            let detail = format!("the leader knows rules up to {RULES}; upgrade every node first");
            Err(Problem::new(Code::Conflict, detail))
        }
        _ => Ok(()),
    }
}
