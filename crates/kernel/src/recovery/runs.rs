//! Keeps two repairs of one request from doing the same work.
//!
//! A loss can list a call and also its caller, on kernels that know nothing of each other's repairs. Only the actor at which the two
//! meet can tell. So each message of a repair names its [`Run`], and an actor takes a request's messages from one run alone.
//! That of any other is not delivered, until an operator lets its run in.
//!
//! A message that never ran, and whose sender's side stands, overlaps with nothing else that its run does. So its repair goes on with
//! that run, and any number of those may meet. Every other repair begins a run of its own.

use crank_abi::{Address, home_id};

use crate::api::origin::{Account, Origin};
use crate::crank::Crank;
use crate::crank::unwind::{kept_back, orphaned};
use crate::messages::message::{Manner, Message, Start};
use crate::recovery::census::TRACES_MAX;
use crate::recovery::lost_work::{MAY_BE_UNTRUE, NEVER_LEFT};
use crate::recovery::repeats::changes_no_amount;
use crate::state::State;
use crate::streams::era::Run;
use crate::streams::evidence::Sign;
use crate::{Fault, Incident};

/// One request at one actor, whose parts count as one.
#[derive(Clone, Copy)]
pub(crate) struct Visit(Sign);

impl Visit {
    pub fn new(Origin { account, .. }: Origin, actor: Address<'_>) -> Self {
        Self(Sign::of(&(Sign::of_request(account), actor.actor_type, home_id(actor.id))))
    }

    pub fn of_incident(incident: &Incident) -> Option<Self> {
        Some(Self::new(incident.origin, incident.invocation.as_ref()?.actor.address()))
    }

    fn by_any_run(self) -> Sign {
        self.0
    }

    fn by(self, run: Run) -> Sign {
        Sign::of(&("run", self.0, run.0))
    }

    /// Noted once a message is given up that its sender may yet send again by itself.
    pub fn expected(self) -> Sign {
        Sign::of(&("expected", self.0))
    }
}

impl State {
    /// Chooses the run of an incident's first exact repair.
    pub fn run_for_repair(&mut self, incident: &Incident) -> Run {
        let earlier = self.eras.run_of(incident.origin.mark).unwrap_or(Run::FIRST);
        let never_ran = incident.lost_run.is_some() || incident.is_notice(NEVER_LEFT);
        let may_overlap =
            incident.failure == orphaned() || incident.failure.message.ends_with(MAY_BE_UNTRUE);
        let run = match never_ran && !may_overlap {
            true => earlier,
            false => Run::of_incident(self.id, incident.number),
        };
        if let Some(visit) = Visit::of_incident(incident) {
            // The incident has shown the operator what is in the way: another run, or its own task.
            let is_shown = match never_ran {
                true => incident.failure == kept_back(),
                false => self.traces.has(visit.by(earlier)),
            };
            if is_shown {
                self.note_visit(visit, Some(run));
            }
        }
        run
    }

    /// Says whether a run may go on at an actor, and lets it in if it is the first. A kernel with no room to note that lets none in.
    pub fn enter(&mut self, visit: Visit, run: Run) -> bool {
        if !self.traces.has(visit.by_any_run()) && self.has_room_for_visits() {
            self.note_visit(visit, Some(run));
        }
        self.traces.has(visit.by(run))
    }

    /// Notes work that belongs to no run, and so keeps out all that have not come yet.
    pub fn note_other_work(&mut self, visit: Visit) {
        if self.repeats_need_consent() && self.has_room_for_visits() {
            self.note_visit(visit, None);
        }
    }

    fn note_visit(&mut self, visit: Visit, run: Option<Run>) {
        let signs = run.map(|run| visit.by(run)).into_iter().chain([visit.by_any_run()]);
        self.traces.note(signs, self.head.time);
    }

    fn has_room_for_visits(&self) -> bool {
        self.traces.len() < 2 * TRACES_MAX
    }
}

impl Crank<'_> {
    /// Lists a message instead of delivering it if another run of its request has reached its actor, and says whether one has.
    #[cold]
    pub fn keep_runs_apart(&mut self, message: &Message, start: &Start<'_>) -> Result<bool, Fault> {
        let (state, Origin { account, mark, .. }) = (&mut *self.state, start.origin);
        if !state.repeats_need_consent()
            || !matches!(start.manner, Manner::Call(_) | Manner::OneWay)
            || account == Account::default()
            || changes_no_amount(start)
        {
            return Ok(false);
        }
        let visit = Visit::new(start.origin, start.envelope.to);
        if state.may_repeat_anything(mark) {
            state.note_other_work(visit);
            return Ok(false);
        }
        let by_itself = || state.traces.has(visit.expected()).then_some(Run::FIRST);
        let run = state.eras.run_of(mark).or_else(by_itself);
        if run.is_none_or(|run| state.enter(visit, run)) {
            return Ok(false);
        }
        self.keep_back(message, start, kept_back()).map(|()| true)
    }
}
