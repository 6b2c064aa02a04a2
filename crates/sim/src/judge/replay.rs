//! One kernel's true log, run on a lone kernel: what every replica should have computed.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{
    ActorId, Answer, Attempt, Batch, BatchIndex, Command, Fetch, Finished, Hash, Input, Kernel,
    KernelId, Key, Notice, Packet, Query, Request, RequestId, Role, RootSum, Settings,
    StreamPosition,
};
use crank_node::NodeId;
use crank_node::archive::Recorded;

use super::ledger::Proposal;
use super::twin::Twin;
use crate::probe::Probe;
use crate::trace::brief;
use crate::{App, Probes};

/// Something that a node said about the state after one batch.
pub(crate) struct Claim {
    pub at: Duration,
    pub by: NodeId,
    pub statement: Statement,
}

#[derive(Debug)]
pub(crate) enum Statement {
    Saved(Request, RequestId, Hash),
    Finished(Request, Finished),
    Read(Query, Answer),
    Done(Command),
    /// The chain hash.
    Hash(Hash),
    /// The root of the checkpoint.
    Root(Hash),
    /// What goes into the history.
    Recorded(Recorded),
    /// This packet has left the kernel, by this batch at the latest.
    Sent(Packet),
    /// This call to the outside was asked for in this batch.
    CalledOut(Fetch),
}

/// What makes two calls one request.
pub(crate) type Scope = (ActorId, Vec<u8>);

/// A request that the log admits.
pub(crate) struct Admission {
    pub request: Request,
    pub id: RequestId,
    /// When the batch that carried it was cut.
    pub cut_at: Duration,
}

/// The reference for one kernel.
pub(crate) struct Replay {
    id: KernelId,
    kernel: Kernel,
    twin: Twin,
    /// Every batch so far, with its hash.
    history: Vec<Recorded>,
    sum: RootSum,
    /// The root, if the last batch asked for a checkpoint.
    root: Option<Hash>,
    /// The inputs that have had no notice yet.
    waiting: BTreeMap<Attempt, (Input, Duration)>,
    admitted: BTreeMap<Scope, Admission>,
    finished: BTreeMap<RequestId, Finished>,
    done: Vec<Command>,
    /// The messages sent, by receiver, first number and count.
    sent: BTreeMap<(KernelId, u64, u32), Bytes>,
    /// The calls to the outside that the last batch asked for.
    fetches: Vec<Fetch>,
    /// The highest message number in the log from each sender.
    offered: BTreeMap<KernelId, u64>,
}

impl Replay {
    pub fn new(id: KernelId, app: &App, settings: &Settings) -> Self {
        Self {
            id,
            kernel: Kernel::new(id, settings.clone(), app.sandbox.clone()),
            twin: Twin::new(id, settings.clone(), app.sandbox.clone()),
            history: Vec::new(),
            sum: RootSum::default(),
            root: Some(RootSum::default().root()),
            waiting: BTreeMap::new(),
            admitted: BTreeMap::new(),
            finished: BTreeMap::new(),
            done: Vec::new(),
            sent: BTreeMap::new(),
            offered: BTreeMap::new(),
            fetches: Vec::new(),
        }
    }

    pub fn run(&mut self, proposal: &Proposal, probes: &mut Probes) {
        let batch = Batch::decode(&proposal.batch).expect("a committed batch decodes");
        let outputs = self.kernel.run(&batch).expect("a lone kernel has no faults");
        self.twin.follow(&batch, &self.kernel, &outputs);
        let (index, hash) = (outputs.batch, outputs.hash);
        self.history.push(Recorded { index, batch: proposal.batch.clone(), hash });
        self.root = batch.checkpoint.then(|| {
            self.twin.restore(self.kernel.checkpoint().seal(&mut self.sum), &self.kernel);
            self.sum.root()
        });
        for (position, input) in (0..).zip(batch.inputs) {
            if let Input::Packet(Packet { from, first, count, .. }) = input {
                let offered = self.offered.entry(from).or_default();
                probes.reach_if(count > 0 && first <= *offered, Probe::PacketRepeatedInLog);
                *offered = (*offered).max((first + u64::from(count)).saturating_sub(1));
            } else if !matches!(input, Input::Fetched(_)) {
                self.waiting.insert(Attempt { batch: index, position }, (input, proposal.cut_at));
            }
        }
        for Packet { to, first, count, messages, .. } in outputs.packets {
            self.sent.insert((to, first, count), messages);
        }
        self.fetches = outputs.fetches;
        outputs.notices.into_iter().for_each(|notice| self.note(notice, probes));
    }

    fn note(&mut self, notice: Notice, probes: &mut Probes) {
        let mut input = |attempt| self.waiting.remove(attempt).expect("one notice for each input");
        match &notice {
            Notice::Refused(attempt, _) => drop(input(attempt)),
            Notice::Done(attempt) => match input(attempt) {
                (Input::Command(command), _) => self.done.push(command),
                (Input::Directive(directive), _) => {
                    self.done.push(directive.command);
                    let Answer::Versions(kept) = self.query(&Query::Versions) else { return };
                    let drains = kept.iter().any(|it| it.role == Role::Previous && it.tasks > 0);
                    probes.reach_if(drains, Probe::TaskOutlivedItsRelease);
                }
                _ => panic!("{notice:?} is for no command"),
            },
            &Notice::Saved(ref attempt, id) => {
                let (Input::Request(request), cut_at) = input(attempt) else {
                    panic!("{notice:?} is for no request");
                };
                probes.reach_if(self.admission(&request).is_some(), Probe::KeyRepeatedInLog);
                let admission = Admission { request: request.clone(), id, cut_at };
                let first = self.admitted.entry(scope(&request)).or_insert(admission);
                assert_eq!((first.id, &first.request), (id, &request), "one key is two requests");
            }
            Notice::Finished(finished) => {
                let first = self.finished.entry(finished.request).or_insert(finished.clone());
                assert_eq!(first, finished, "one key has two answers");
            }
        }
    }

    /// Checks a claim about the batch that was run last.
    pub fn check(&self, claim: &Claim) {
        let saved = |request, id| {
            self.admission(request).is_some_and(|first| first.id == id && first.request == *request)
        };
        let (promise, holds) = match &claim.statement {
            Statement::Saved(request, id, hash) => {
                (1, saved(request, *id) && *hash == self.kernel.hash())
            }
            Statement::Finished(request, finished) => {
                let same = self.finished.get(&finished.request) == Some(finished);
                (2, saved(request, finished.request) && same && finished.hash == self.kernel.hash())
            }
            Statement::Read(query, answer) => (4, self.query(query) == *answer),
            Statement::Done(command) => (1, self.done.contains(command)),
            Statement::Hash(hash) => (2, *hash == self.kernel.hash()),
            Statement::Root(root) => (2, self.root == Some(*root)),
            Statement::Recorded(recorded) => (2, self.history.last() == Some(recorded)),
            Statement::Sent(packet) => (3, self.could_send(packet)),
            Statement::CalledOut(fetch) => (2, self.fetches.contains(fetch)),
        };
        assert!(
            holds,
            "promise {promise}: {claim} is not what a replay of kernel {} gives at batch {}",
            self.id,
            self.batch(),
        );
    }

    fn could_send(&self, packet: &Packet) -> bool {
        let stream = self.streams().into_iter().find(|stream| stream.peer == packet.to);
        let (sent, received) = stream.map_or((0, 0), |stream| (stream.sent, stream.received));
        // A packet that was cut differently for a resend is left to the workloads' checks.
        let original = self.sent.get(&(packet.to, packet.first, packet.count));
        packet.ack <= received
            && packet.first + u64::from(packet.count) <= sent + 1
            && original.is_none_or(|messages| *messages == packet.messages)
    }

    /// Panics if the log leaves any work undone.
    pub fn assert_finished(&self) {
        let (id, pressure) = (self.id, self.kernel.pressure());
        assert!(!pressure.runnable, "kernel {id} is at rest with work to do: {pressure:?}");
        assert!(self.waiting.is_empty(), "kernel {id} never decides on {:?}", self.waiting.keys());
        assert_eq!(self.query(&Query::Fetches), Answer::Fetches(Vec::new()), "never answered");
        for stream in self.streams() {
            assert_eq!(stream.acked, stream.sent, "promise 3: kernel {id} is left with {stream:?}");
        }
        for Admission { request, id, .. } in self.admissions() {
            assert!(self.finished.contains_key(id), "promise 1: {id} never ends: {request:?}");
        }
    }

    pub fn query(&self, query: &Query) -> Answer {
        self.kernel.query(query).expect("a lone kernel has no faults")
    }

    pub fn batch(&self) -> BatchIndex {
        self.kernel.batch()
    }

    pub fn history(&self) -> &[Recorded] {
        &self.history
    }

    /// The request that holds the same key as this one, if any does.
    pub fn admission(&self, request: &Request) -> Option<&Admission> {
        self.admitted.get(&scope(request))
    }

    pub fn admissions(&self) -> impl Iterator<Item = &Admission> {
        self.admitted.values()
    }

    pub fn finished(&self, request: RequestId) -> Option<&Finished> {
        self.finished.get(&request)
    }

    fn streams(&self) -> Vec<StreamPosition> {
        match self.query(&Query::Streams) {
            Answer::Streams(streams) => streams,
            other => panic!("a kernel lists its streams as {other:?}"),
        }
    }
}

pub(crate) fn scope(request: &Request) -> Scope {
    let key = match &request.key {
        Key::Uuid(uuid) => uuid.as_slice(),
        Key::Text(text) => text.as_bytes(),
    };
    (request.actor.clone(), key.to_vec())
}

impl fmt::Display for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let statement = brief(format_args!("{:?}", self.statement));
        write!(formatter, "n{}'s word at {:.6}, {statement},", self.by, self.at.as_secs_f64())
    }
}
