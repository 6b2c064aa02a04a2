//! The kernel.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_abi::Envelope;
use crank_sandbox::Sandbox;

use crate::admin::obey::Objection;
use crate::checkpoint::{Listing, Part};
use crate::state::State;
use crate::{
    Answer, Batch, BatchIndex, Delta, Fault, Hash, KernelId, Mark, Observer, Outputs, Pressure,
    Query, Restorer, Settings,
};

/// Hosts vats, and runs one crank at a time.
pub struct Kernel {
    pub(crate) state: State,
}

impl Kernel {
    /// A kernel before its first batch. As a checkpoint it is the empty set of records.
    pub fn new(id: KernelId, settings: Settings, sandbox: Sandbox) -> Self {
        Self::restore(id, settings, sandbox, std::iter::empty()).expect("no records, no damage")
    }

    /// A kernel from all the records of a checkpoint, in the order of their keys.
    pub fn restore(
        id: KernelId,
        settings: Settings,
        sandbox: Sandbox,
        mut records: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<Self, Fault> {
        let mut restorer = Restorer::default();
        records.try_for_each(|(key, value)| restorer.add(&key, &value))?;
        restorer.finish(id, &settings, sandbox)
    }

    /// Runs the next batch.
    pub fn run(&mut self, batch: &Batch) -> Result<Outputs, Fault> {
        self.state.run(batch, None)
    }

    /// The same as [`run`](Self::run), and tells the observer what each crank did.
    pub fn run_observed(
        &mut self,
        batch: &Batch,
        observer: &mut dyn Observer,
    ) -> Result<Outputs, Fault> {
        self.state.run(batch, Some(observer))
    }

    /// Answers from the state after the last batch.
    pub fn query(&self, query: &Query) -> Result<Answer, Fault> {
        self.query_counting(query, &mut 0)
    }

    /// The same, and adds what a view has spent to `fuel`.
    pub fn query_counting(&self, query: &Query, fuel: &mut u64) -> Result<Answer, Fault> {
        let state = &self.state;
        Ok(match query {
            Query::View { principal, actor, view, argument } => {
                let envelope = Envelope { to: actor.address(), method: view, argument };
                state.view(principal, envelope, None, fuel)?
            }
            Query::Branch { actor, view, argument } => {
                state.view_branch(Envelope { to: actor.address(), method: view, argument }, fuel)?
            }
            Query::Combine { principal, actor, view, argument, branches } => {
                let envelope = Envelope { to: actor.address(), method: view, argument };
                state.combine(principal, envelope, branches, fuel)?
            }
            Query::Ping => Answer::Pong,
            Query::Cut => Answer::Cut(state.head.cut, state.last_cut.clone()),
            Query::Actors(filter) => Answer::Actors(state.list_actors(filter, fuel)),
            Query::Tasks(filter) => Answer::Tasks(state.list_tasks(filter)?),
            Query::Callees(calls) => Answer::Callees(state.find_callees(calls)?),
            Query::Logs(filter) => Answer::Logs(state.logs.page(filter)),
            Query::Request(request, principal) => {
                Answer::Request(state.request_state(*request, principal)?)
            }
            Query::Apps => Answer::Apps(state.apps.active()),
            Query::Versions => Answer::Versions(state.apps.versions(&state.tasks)),
            Query::Streams => Answer::Streams(state.mail.streams.positions()),
            Query::Resend { to, after } => {
                Answer::Resend(state.stamp(state.mail.streams.pack(*to, *after)?))
            }
            Query::DeadLetters { after } => {
                Answer::DeadLetters(state.incidents.dead_letters(*after))
            }
            Query::LostMessages(request) => {
                Answer::Stalled(state.incidents.lost_messages(*request))
            }
            Query::Stalled { after } => Answer::Stalled(state.incidents.stalled(*after)),
            Query::Recoveries => Answer::Recoveries(state.eras.recoveries.clone()),
            Query::Registry { after } => Answer::Registry {
                version: state.registry.version(),
                era: state.eras.own,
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
                .page(*since, state.eras.own)?
                .map_or_else(Answer::Refused, Answer::Events),
            Query::Fetches => Answer::Fetches(state.fetches.all()?),
            Query::Logbook => Answer::Logbook(state.logbook.entries()),
        })
    }

    /// What has changed since the last call, or since the kernel was made or restored.
    pub fn checkpoint(&mut self) -> Delta {
        let mut delta = Delta::new(self.batch());
        self.state.checkpoint(&mut delta);
        delta
    }

    /// About how many bytes [`checkpoint`](Self::checkpoint) would now copy or hand over, which is what it takes time and memory for.
    /// It depends on when this replica was restored, so no result may depend on it.
    pub fn changed_bytes(&self) -> u64 {
        self.state.actors.changed_bytes() + self.state.tasks.grown_bytes()
    }

    /// Every record of the state, read from the state itself. This costs as much as the state is
    /// large: it is for tests and tools, and must equal all checkpoints laid over each other.
    pub fn records(&self) -> BTreeMap<Bytes, Bytes> {
        let mut listing = Listing::default();
        self.state.list(&mut listing);
        listing.records
    }

    /// The first thing in which two kernels differ, saved or not, if it could change a result. A kernel must
    /// never differ from one that is restored from its records. This is for tests, and as costly as `records`.
    pub fn difference(&self, other: &Self) -> Option<String> {
        let [ours, theirs] = [self, other].map(|kernel| {
            let mut listing = Listing { unsaved: Some(Vec::new()), ..Listing::default() };
            kernel.state.list(&mut listing);
            listing
        });
        let mut keys = ours.records.keys().chain(theirs.records.keys());
        if let Some(key) = keys.find(|key| ours.records.get(*key) != theirs.records.get(*key)) {
            return Some(format!("the record {key:?} differs"));
        }
        let mut unsaved =
            ours.unsaved.into_iter().flatten().zip(theirs.unsaved.into_iter().flatten());
        unsaved.find(|(one, other)| one != other).map(|(one, other)| format!("{one}, but {other}"))
    }

    /// Checks the next so many stored values against their checksums, going round and round.
    pub fn scrub(&mut self, values: usize) -> Result<(), Fault> {
        self.state.scrub(values)
    }

    /// For fault drills: silently alters the next write to an actor's state, each salt differently.
    pub fn diverge(&mut self, salt: u64) {
        self.state.diverge = Some(salt);
    }

    /// The last batch that was run.
    pub fn batch(&self) -> BatchIndex {
        self.state.head.batch
    }

    /// Its chain hash.
    pub fn hash(&self) -> Hash {
        self.state.head.hash
    }

    /// Where it stands.
    pub fn mark(&self) -> Mark {
        let State { head, feed, eras, .. } = &self.state;
        let era = feed.shifted(eras.own);
        Mark { batch: head.batch, time: head.time, hash: head.hash, era }
    }

    /// How many cranks have run since the first batch.
    pub fn deliveries(&self) -> u64 {
        self.state.head.deliveries
    }

    /// What the last batch left to do.
    pub fn pressure(&self) -> Pressure {
        self.state.pressure()
    }
}
