//! A replica and the doors: which operations it takes, and how it answers them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use crank_kernel::{Answer, BatchIndex, Code, Command, Input, Problem, Query, RULES};

use super::Replica;
use super::executor::Asker;
use super::fences::{Reader, Wish};
use super::leader::hog::{Sender, majority};
use super::leader::intake::{Origin, Waiter};
use super::leader::lead::Lead;
use crate::context::Context;
use crate::date::Date;
use crate::message::{Forward, Response};
use crate::revocations::is_missed_by;
use crate::sizes::{ANSWER_BYTES_MAX, encoded_bytes};
use crate::{Freshness, Instant, NodeId, Operation, Remark, Reply, Until};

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
    pub fn can_read(&self, at_least: BatchIndex) -> bool {
        let verdicts_come = self.consensus.leader().is_some();
        self.is_serving()
            && self.gate.released() >= at_least
            && (verdicts_come || self.gate.released() >= self.consensus.committed())
    }

    pub fn take_forward(&mut self, cx: &mut Context, from: NodeId, forward: Forward) {
        let until = Instant(cx.now.steady.0.saturating_add(forward.wait));
        let origin = Origin { node: from, slip: forward.slip, until };
        let sender = Sender::of(&forward.operation);
        let told = self.lead.is_none().then_some(self.demanded_revocation);
        let demanded = told.unwrap_or_else(|| cx.revocations.demanded(cx.now.steady));
        let is_ignorant = is_missed_by(&forward, demanded);
        let operation = Arc::unwrap_or_clone(forward.operation);
        let response = match (forward.term, operation) {
            (None, Operation::Read(query, Freshness::AtLeast(batch)))
                if !is_ignorant && self.can_read(batch) && !self.has_too_many_reads(cx, sender) =>
            {
                return self.executor.ask(batch, query, Asker::Client(origin));
            }
            (Some(term), _) if term == self.register.term && !self.register.is_new(origin) => {
                return cx.remark(self.id, Remark::ForwardRepeated);
            }
            (Some(term), _) if term == self.register.term && self.lead.is_none() => {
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
                let Err(problem) = self.admit(cx, (origin, sender), forward.date, operation) else {
                    return;
                };
                Response::Reply(Reply::Refused(problem))
            }
            _ => Response::LostTrack,
        };
        self.respond(cx, origin, response);
    }

    pub(super) fn respond(&self, cx: &mut Context, origin: Origin, response: Response) {
        let time = self.lead.as_ref().and(self.clock.kept(cx.now));
        cx.respond((origin.node, origin.slip), self.id, response, (self.leading(), time));
    }

    /// Sends a read's answer to its door, unless no frame would hold it.
    pub(super) fn send_answer(
        &self,
        cx: &mut Context,
        origin: Origin,
        answer: Answer,
        batch: BatchIndex,
    ) {
        let me = cx.config.me;
        let reply = if origin.node == me || encoded_bytes(&answer) <= ANSWER_BYTES_MAX {
            Reply::Read(answer, batch)
        } else {
            let detail = format!("the answer is too large to pass between nodes; ask node {me}");
            Reply::Refused(Problem::new(Code::TooLarge, detail))
        };
        self.respond(cx, origin, Response::Reply(reply));
    }

    /// Tells clients that their queries will not be answered here.
    pub(super) fn disappoint(&self, cx: &mut Context, askers: Vec<Asker>) {
        for asker in askers {
            if let Asker::Client(origin) | Asker::Step(origin) | Asker::Fence(origin, _) = asker {
                self.respond(cx, origin, Response::LostTrack);
            }
        }
    }

    fn admit(
        &mut self,
        cx: &mut Context,
        (origin, sender): (Origin, Sender),
        date: Option<Date>,
        operation: Operation,
    ) -> Result<(), Problem> {
        let writes = !matches!(operation, Operation::Read(..));
        if let Some(why) = self.obstacle(cx, writes) {
            cx.remark(self.id, Remark::InputRefused);
            return Err(self.unavailable(why));
        }
        let callee = Sender::of_callee(&operation);
        let is_in_reserve = writes && self.has_too_much_input(cx);
        let intake = &mut self.lead.as_mut().expect("only a leader admits").intake;
        let mark = match &operation {
            Operation::Call(request, Until::Finished) => intake.mark(request),
            _ => None,
        };
        let (since, ahead) = (cx.now.steady, intake.queued());
        let waiter = |until| Waiter {
            origin,
            until,
            since,
            ahead,
            date,
            sender,
            callee,
            mark,
            is_in_reserve,
        };
        if let Some(saved) = intake.join(waiter(Until::Finished)) {
            self.respond(cx, origin, Response::Reply(saved));
            return Ok(());
        }
        let is_full = match writes {
            true => is_in_reserve && !self.is_crowded_out(cx, sender, callee),
            false => self.has_too_many_reads(cx, sender),
        };
        if is_full {
            cx.remark(self.id, Remark::Overloaded);
            let detail = format!("kernel {} has too much waiting; retry after a pause", self.id);
            return Err(Problem::new(Code::Overloaded, detail));
        }

        let last = self.consensus.last().index;
        let lead = self.lead.as_mut().expect("only a leader admits");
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
            Operation::Read(
                ref query @ Query::Branch { ref actor, .. },
                Freshness::Fenced { pass, lease },
            ) => {
                let lease = lease.min(cx.config.timing.longest_lease());
                let wish = Wish { reader: Reader::new(origin, pass), actor: actor.clone(), lease };
                // The lift will prove that it still leads.
                self.executor.ask(lead.first, query.clone(), Asker::Fence(origin, Box::new(wish)));
            }
            Operation::Read(query, Freshness::Lift { pass, batch }) => {
                if !lead.fences.lift(Reader::new(origin, pass), batch) {
                    return Err(Problem::new(Code::Conflict, "the fence has fallen"));
                }
                lead.reads.push(query, origin);
            }
            Operation::Read(_, Freshness::Fenced { .. } | Freshness::Combined(_)) => {
                return Err(Problem::new(Code::BadArgument, "that query cannot be read so"));
            }
            Operation::Read(query, Freshness::AtLeast(batch)) if batch <= last => {
                self.executor.ask(batch, query, Asker::Client(origin));
            }
            Operation::Read(query, Freshness::News(seen)) if seen <= last => {
                self.listen(seen, cx.now.steady + cx.config.timing.election / 2, query, origin);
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

    fn has_too_much_input(&self, cx: &Context) -> bool {
        let limits = &cx.config.limits;
        self.lead.as_ref().is_some_and(|lead| {
            lead.intake.undecided() >= limits.queued_requests
                || lead.intake.queued_bytes() >= limits.queued_bytes()
                || is_too_slow(lead, cx)
        })
    }

    /// Whether there is too much input only because of another principal or of calls to others, and some room in reserve.
    fn is_crowded_out(&self, cx: &Context, sender: Sender, callee: [Sender; 2]) -> bool {
        let (Some(lead @ Lead { intake, .. }), limits) = (&self.lead, &cx.config.limits) else {
            return false;
        };
        // Some always have less waiting than others, so by turns they would keep the queue too long for any answer to be in time.
        let patience = cx.config.timing.election / 2;
        if intake.first_queued().is_some_and(|it| it.is_in_reserve && cx.since(it.since) > patience)
        {
            return false;
        }
        // At twice the limit of bytes, packets from other kernels are dropped. A queue that is full by its age may be
        // far below both limits, and must not grow to them, or its calls would wait many times as long.
        let has_room = |halves: usize| {
            intake.undecided() < limits.queued_requests * (2 + halves) / 2
                && intake.queued_bytes() < limits.queued_bytes() * (4 + halves) / 4
                && !(is_too_slow(lead, cx) && intake.has_grown_by(halves))
        };
        // A principal can call other actors too, so half of the reserve is for other principals alone.
        (has_room(2) && majority(intake.sample()).is_some_and(|hog| hog != sender))
            || (has_room(1) && intake.is_crowded_out(callee, limits.queued_requests * 3 / 2))
    }

    /// There is room in reserve for those who are crowded out by somebody else.
    fn has_too_many_reads(&self, cx: &Context, reader: Sender) -> bool {
        let confirming = self
            .lead
            .as_ref()
            .map_or(0, |lead| lead.reads.len() + lead.listeners.len() + lead.fences.waiting());
        let waiting = confirming + self.executor.queries() + self.gate.answers_held();
        let limit = cx.config.limits.queued_requests;
        waiting >= 2 * limit
            || (waiting >= limit && self.executor.hog().is_none_or(|hog| hog == reader))
    }
}

/// Whether a newcomer would wait for over half an election timeout. After a whole one, doors on other nodes send copies.
fn is_too_slow(lead: &Lead, cx: &Context) -> bool {
    lead.intake.expected_wait(cx.now.steady, lead.credits.get()) > cx.config.timing.election / 2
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
