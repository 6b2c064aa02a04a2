//! What clients, operators and auditors may ask of a kernel between two batches.

pub mod actor_list;
pub mod branch_books;
pub mod causes;
pub mod cut;
pub mod holdings;
pub mod in_flight;
pub mod open_parts;
pub mod portrait;
pub mod query;
mod queued_key;
pub mod task_list;
pub mod traffic;
pub mod transcript;
pub mod views;

use bytes::Bytes;
use crank_abi::{Envelope, Manifest, VatId};

use crate::actors::shape::bare;
use crate::actors::{ActorName, Place};
use crate::api::id::InVat;
use crate::api::objection::Objection;
use crate::api::rules::{LOOK_UP_FUEL, REPEATED_BYTE_FUEL};
use crate::apps::candidate::Candidate;
use crate::crank::parts::branches::Branches;
use crate::parts::rows::Rows;
use crate::parts::rows::{is_escrows, shown_name, shown_value};
use crate::{
    ActorId, Alarm, Answer, Fault, Finished, Hash, InFlight, Kernel, KernelId, NAME_BYTES_MAX,
    Outcome, Query, RequestId, RequestState, StreamPosition, Version,
};

/// All that an actor has stored.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ActorState {
    /// Its root value, unless it does not exist.
    pub root: Option<Bytes>,
    /// The rows of its maps, each map's in order: the map, the key and the value.
    pub rows: Vec<(String, Bytes, Bytes)>,
}

impl Kernel {
    /// An actor's vat and that vat's kernel, if an installed module has its type.
    pub fn locate(&self, actor: &ActorId) -> Option<(VatId, KernelId)> {
        let is_name = actor.actor_type.len().max(actor.id.len()) <= NAME_BYTES_MAX;
        let vat = self.state.apps.vat_of(actor.address()).filter(|_| is_name)?;
        Some((vat, self.state.mail.slots.owner(vat)))
    }

    /// What one of this kernel's actors has stored, with no more than so many of its rows.
    pub fn actor_state(&self, actor: &ActorId, rows_max: usize) -> Result<ActorState, Fault> {
        self.state_of(actor, rows_max, |_| true)
    }

    /// All that its own code has stored, without the rows of its escrow.
    pub fn app_state(&self, actor: &ActorId) -> Result<ActorState, Fault> {
        self.state_of(actor, usize::MAX, |map| !is_escrows(map))
    }

    fn state_of(
        &self,
        actor: &ActorId,
        rows_max: usize,
        is_wanted: fn(&str) -> bool,
    ) -> Result<ActorState, Fault> {
        let Some((vat, _)) = self.locate(actor) else { return Ok(ActorState::default()) };
        let (actors, name) = (&self.state.actors, ActorName::new(vat, actor.address()));
        let mut rows = Vec::new();
        for place in actors.places(&name).take(rows_max) {
            if let Place::Row(row) = &place
                && is_wanted(row.map())
                && let Some(value) = actors.get(&name, &place)?
            {
                let (map, key) = (row.map(), Bytes::copy_from_slice(row.map_and_key().1));
                rows.push((shown_name(map).into(), key, shown_value(map, value)));
            }
        }
        Ok(ActorState { root: actors.root(&name)?.map(bare), rows })
    }

    /// Every actor and branch that has anything stored, in order.
    pub fn actor_ids(&self) -> Vec<ActorId> {
        let id = |name: ActorName| name.address().map(|it| ActorId::new(it.actor_type, it.id));
        let is_in_use = |name: &ActorName| {
            let is_branch = name.address().is_some_and(|it| crank_abi::home_id(it.id) != it.id);
            is_branch || Rows::new(&self.state.actors, name).is_in_use()
        };
        let mut ids = Vec::from_iter(self.state.actors.names().filter(is_in_use).filter_map(id));
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Shows all work that it has begun and not ended.
    pub fn visit_in_flight(&self, mut visit: impl FnMut(InFlight)) -> Result<(), Fault> {
        self.state.visit_in_flight(in_flight::Wanted::All, &mut visit)
    }

    /// Whether an alarm has neither rung nor been cancelled.
    pub fn awaits(&self, alarm: &Alarm) -> bool {
        self.state.alarms.contains(&InVat((alarm.due, alarm.number), alarm.vat))
    }

    /// The outcome that an operator gave to a stalled request, while the logbook remembers it.
    pub fn decision_on(&self, request: RequestId) -> Option<&Finished> {
        self.state.logbook.decision_on(request).map(|decision| &decision.finished)
    }

    /// The modules that it keeps.
    pub fn versions(&self) -> Vec<Version> {
        self.state.apps.versions(&self.state.tasks)
    }

    /// The manifests of those that were released, the earliest first. Every map that can have rows is in one.
    pub fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.state.apps.manifests().rev()
    }

    /// The file of a module that it keeps.
    pub fn module(&self, module: Hash) -> Result<Option<Bytes>, Fault> {
        Ok(self.state.apps.file(module)?.map(Bytes::copy_from_slice))
    }

    /// Where its streams stand. Those that were never used are left out.
    pub fn streams(&self) -> Vec<StreamPosition> {
        self.state.mail.streams.positions()
    }

    /// From now on, each delivery that is observed says what the candidate would have made of it.
    pub fn try_out(&mut self, candidate: Candidate) {
        self.state.candidate = Some(Box::new(candidate));
    }

    /// Has the candidate begin no more tasks. Returns how many of those that it has begun still wait.
    pub fn retire_candidate(&mut self) -> usize {
        let Some(candidate) = &mut self.state.candidate else { return 0 };
        candidate.retire(|task| self.state.tasks.get(task).is_some())
    }

    /// Adds to the answer of a [`Query::Combine`] which kernels it rests on, if the actor is whole. Others may have been read in vain.
    pub fn name_roots(&self, actor: &ActorId, answer: Answer) -> Result<Answer, Fault> {
        Ok(match (answer, self.state.roots_at_whole(actor.address())?) {
            (Answer::View(result), Some(roots)) => Answer::ViewOfWhole(result, roots),
            (answer, _) => answer,
        })
    }

    /// Answers from the state after the last batch.
    pub fn query(&self, query: &Query) -> Result<Answer, Fault> {
        self.query_counting(query, &mut 0)
    }

    /// The same, and adds what a view has spent to `fuel`.
    pub fn query_counting(&self, query: &Query, fuel: &mut u64) -> Result<Answer, Fault> {
        let answer = self.answer(query, fuel)?;
        if let Answer::Request(RequestState::Finished(finished)) = &answer {
            let bytes = if let Outcome::Returned(it) = &finished.outcome { it.len() } else { 0 };
            *fuel += LOOK_UP_FUEL + REPEATED_BYTE_FUEL * bytes as u64;
        }
        Ok(answer)
    }

    fn answer(&self, query: &Query, fuel: &mut u64) -> Result<Answer, Fault> {
        let state = &self.state;
        Ok(match query {
            Query::View { principal, actor, view, argument }
            | Query::StoredView { principal, actor, view, argument }
                if view == queued_key::VIEW =>
            {
                queued_key::answer(state, (principal, actor.address()), argument, fuel)?
            }
            Query::View { principal, actor, view, argument } => {
                let envelope = Envelope { to: actor.address(), method: view, argument };
                state.view(principal, envelope, Branches::new(None), fuel)?
            }
            Query::StoredView { principal, actor, view, argument } => {
                let envelope = Envelope { to: actor.address(), method: view, argument };
                state.view(principal, envelope, Branches::without_roots(), fuel)?
            }
            Query::Branch { actor, view, argument } => {
                state.view_branch(Envelope { to: actor.address(), method: view, argument }, fuel)?
            }
            Query::Combine { principal, actor, view, argument, branches } => {
                let envelope = Envelope { to: actor.address(), method: view, argument };
                state.combine(principal, envelope, branches, fuel)?
            }
            Query::LastGuard { principal, actor, last_state } => {
                state.last_guard(principal, (actor.address(), last_state), fuel)?
            }
            Query::Roots(subject) => Answer::Roots(state.roots_of(subject)),
            Query::PastUse(key, by) => Answer::PastUse(state.keys.past_use(*key, *by)?),
            Query::LastCommit(peer) => Answer::LastCommit(state.txns.decisions.last_for(*peer)),
            Query::Ping => Answer::Pong,
            Query::Stored => Answer::Stored(state.footprints.large()),
            Query::Cut => match state.last_cut.clone() {
                Some((end, Some(imbalance))) => Answer::CountedCut(end, imbalance),
                last => Answer::Cut(state.head.cut, last.map(|(end, _)| end)),
            },
            Query::Actors(filter) => Answer::Actors(state.list_actors(filter, fuel)),
            Query::Tasks(filter) => Answer::Tasks(state.list_tasks(filter, fuel)?),
            Query::Callees(calls) => Answer::Callees(state.find_callees(calls, fuel)?),
            Query::Logs(filter) => Answer::Logs(state.logs.page(filter)),
            Query::Request(request, principal) if request.batch.0 == 0 => {
                state.key_state(request.key, principal)?
            }
            Query::Request(request, principal) => {
                Answer::Request(state.request_state(*request, principal)?)
            }
            Query::Handler(request, principal) => state.find_handler(*request, principal)?,
            Query::Apps => Answer::Apps(state.apps.active()),
            Query::Versions => Answer::Versions(state.apps.versions(&state.tasks)),
            Query::Streams => Answer::Streams(state.mail.streams.positions()),
            Query::Resend { to, after } => {
                Answer::Resend(state.stamp(state.mail.streams.pack(*to, *after)?))
            }
            Query::DeadLetters { after } => {
                Answer::DeadLetters(state.incidents.dead_letters(*after))
            }
            Query::Stalled { after } => Answer::Stalled(state.incidents.stalled(*after)),
            Query::Registry { after } => Answer::Registry {
                version: state.registry.version(),
                era: state.restores.era,
                news: state.registry.since(*after),
            },
            Query::Parked => Answer::Parked(state.mail.parked()),
            Query::Traffic { most } => Answer::Traffic(state.traffic(*most)?),
            Query::Actor(actor, framing) => match state.portray(actor, framing) {
                Ok(portrait) => Answer::Actor(Box::new(portrait)),
                Err(Objection::Problem(problem)) => Answer::Refused(problem),
                Err(Objection::Fault(fault)) => return Err(fault),
            },
            Query::Standing => Answer::Standing(state.mail.standing(state.head.version())),
            Query::Events(since) => state
                .feed
                .page(*since, state.restores.era)?
                .map_or_else(Answer::Refused, Answer::Events),
            Query::EndedEras => Answer::EndedEras(state.restores.ended_eras.clone()),
            Query::Fetches => Answer::Fetches(state.fetches.all()?),
            Query::Logbook => Answer::Logbook(state.logbook.entries()),
        })
    }
}
