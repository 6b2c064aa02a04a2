//! One kernel's true log, run on a lone kernel: what every replica should have computed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{
    ActorId, Answer, Attempt, Batch, BatchIndex, Command, Delivery, Event, Fetch, Finished, Hash,
    Input, Kernel, KernelId, Key, Notice, Packet, Pressure, Query, Quotas, Request, RequestId,
    Role, RootSum, StreamPosition, Time,
};
use crank_node::NodeId;
use crank_node::archive::Recorded;

use super::commands::Obeyed;
use super::escrow;
use super::twin::Twin;
use crate::probe::Probe;
use crate::trace::brief;
use crate::{App, Probes, Shape};

/// A log may hold this many times the bytes that call for a checkpoint, before it takes one. Replicas
/// keep all of that in memory, and it becomes one segment of history.
const CHECKPOINT_OVERDUE_MAX: u64 = 16;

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
type Scope = (ActorId, Vec<u8>);

/// A request that the log admits.
pub(crate) struct Admission {
    pub request: Request,
    pub id: RequestId,
    /// When the batch that carried it was cut.
    pub cut_at: Duration,
    /// Whether it is from before a recovery, so that no client of this generation has caused it.
    pub is_inherited: bool,
    /// A recovery has run it again. That was cut at the recovery, but at the batch time of its first run.
    pub is_redone: bool,
    /// The time of the batch that ended it.
    pub ended_at: Option<Time>,
}

/// An input that has had no notice yet.
struct Waiting {
    input: Input,
    cut_at: Duration,
    /// The time of its batch.
    logged_at: Time,
}

/// The reference for one kernel.
pub(crate) struct Replay {
    id: KernelId,
    kernel: Kernel,
    twin: Twin,
    /// The last batch that a recovery has installed.
    inherited: BatchIndex,
    /// The requests that a recovery has only given their answers.
    not_run: BTreeSet<RequestId>,
    /// Every batch so far, with its hash.
    history: Vec<Recorded>,
    /// When each of them was cut.
    cuts: Vec<Duration>,
    sum: RootSum,
    /// The root, if the last batch asked for a checkpoint.
    root: Option<Hash>,
    /// The inputs that have had no notice yet.
    waiting: BTreeMap<Attempt, Waiting>,
    /// There are several only for a key that was used again after its window.
    admitted: BTreeMap<Scope, Vec<Admission>>,
    scopes: BTreeMap<RequestId, Scope>,
    key_window_ms: u64,
    quotas: Quotas,
    checkpoint_bytes: u64,
    /// The size of the batches since the last checkpoint. None counts for more than `checkpoint_bytes`.
    bytes_since_checkpoint: u64,
    finished: BTreeMap<RequestId, Finished>,
    done: Vec<Command>,
    /// The place in its batch of the crank that has ended each request.
    last_cranks: BTreeMap<RequestId, u64>,
    events: Vec<(BatchIndex, Event)>,
    /// The directives that are in the logbook, in order.
    pub obeyed: Vec<Obeyed>,
    /// The messages sent, by receiver, first number and count.
    sent: BTreeMap<(KernelId, u64, u32), Bytes>,
    /// The calls to the outside that the last batch asked for.
    fetches: Vec<Fetch>,
    /// The highest message number in the log from each sender.
    offered: BTreeMap<KernelId, u64>,
}

impl Replay {
    pub fn new(id: KernelId, app: &App, shape: &Shape, inherited: BatchIndex) -> Self {
        let Shape { settings, limits, .. } = shape;
        Self {
            id,
            kernel: Kernel::new(id, settings.clone(), app.sandbox.clone()),
            twin: Twin::new(id, settings.clone(), app.sandbox.clone()),
            inherited,
            not_run: BTreeSet::new(),
            history: Vec::new(),
            cuts: Vec::new(),
            sum: RootSum::default(),
            root: Some(RootSum::default().root()),
            waiting: BTreeMap::new(),
            admitted: BTreeMap::new(),
            scopes: BTreeMap::new(),
            key_window_ms: settings.key_window_ms,
            quotas: settings.quotas,
            checkpoint_bytes: limits.checkpoint_bytes,
            bytes_since_checkpoint: 0,
            finished: BTreeMap::new(),
            done: Vec::new(),
            last_cranks: BTreeMap::new(),
            events: Vec::new(),
            obeyed: Vec::new(),
            sent: BTreeMap::new(),
            offered: BTreeMap::new(),
            fetches: Vec::new(),
        }
    }

    pub fn run(&mut self, bytes: &Bytes, cut_at: Duration, probes: &mut Probes) {
        let batch = Batch::decode(bytes).expect("a committed batch decodes");
        let (index, mut emitted) = (self.batch().next(), Vec::new());
        let outputs = self.kernel.run_observed(&batch, &mut |mut delivery: Delivery| {
            self.last_cranks.extend(delivery.finished.map(|it| (it, delivery.id.position)));
            escrow::probe(&delivery, probes);
            emitted.extend(delivery.events.extract_if(.., |it| it.recipients.is_empty()));
        });
        let outputs = outputs.expect("a lone kernel has no faults");
        self.cuts.push(cut_at);
        self.twin.follow(&batch, &self.kernel, &outputs);
        let (hash, is_inherited) = (outputs.hash, index <= self.inherited);
        self.history.push(Recorded { index, batch: bytes.clone(), hash });
        self.check_checkpoint_comes(bytes.len() as u64, batch.checkpoint || is_inherited);
        self.check_parked(probes);
        if !is_inherited {
            self.check_backlogs(outputs.pressure);
        }
        self.root = batch.checkpoint.then(|| {
            self.twin.restore(self.kernel.checkpoint().seal(&mut self.sum), &self.kernel);
            self.sum.root()
        });
        for (position, input) in (0..).zip(batch.inputs) {
            if let Input::Packet(Packet { from, first, count, .. }) = input {
                let offered = self.offered.entry(from).or_default();
                probes.reach_if(count > 0 && first <= *offered, Probe::PacketRepeatedInLog);
                *offered = (*offered).max((first + u64::from(count)).saturating_sub(1));
            } else if !matches!(input, Input::Fetched(_) | Input::Recovery(_)) {
                let logged_at = outputs.pressure.time;
                let attempt = Attempt { batch: index, position };
                self.waiting.insert(attempt, Waiting { input, cut_at, logged_at });
            }
        }
        for Packet { to, first, count, messages, .. } in outputs.packets {
            self.sent.insert((to, first, count), messages);
        }
        self.fetches = outputs.fetches;
        // A recovery publishes events in other places than it emits them.
        let events = if is_inherited { emitted } else { outputs.events };
        self.events.extend(events.into_iter().map(|event| (index, event)));
        outputs.notices.into_iter().for_each(|notice| self.note(notice, probes));
        if is_inherited {
            self.obeyed.clear();
        }
    }

    fn check_checkpoint_comes(&mut self, bytes: u64, is_checkpoint: bool) {
        self.bytes_since_checkpoint += bytes.min(self.checkpoint_bytes);
        assert!(
            self.bytes_since_checkpoint <= CHECKPOINT_OVERDUE_MAX * self.checkpoint_bytes,
            "kernel {} has logged {} bytes by batch {} without a checkpoint, which is due after {}",
            self.id,
            self.bytes_since_checkpoint,
            self.batch(),
            self.checkpoint_bytes,
        );
        if is_checkpoint {
            self.bytes_since_checkpoint = 0;
        }
    }

    /// An operator only lowers the quotas that a kernel was born with.
    fn check_backlogs(&self, Pressure { queued_requests, .. }: Pressure) {
        let (id, batch, most) = (self.id, self.batch(), self.quotas.kernel_backlog);
        assert!(
            queued_requests <= most,
            "batch {batch} of kernel {id} leaves {queued_requests} requests waiting, of {most} that may"
        );
    }

    /// A vat is woken as its messages go, so one that is parked with none waiting would stay so.
    fn check_parked(&self, probes: &mut Probes) {
        let Answer::Parked(parked) = self.query(&Query::Parked) else { return };
        probes.reach_if(!parked.is_empty(), Probe::VatParked);
        for vat in parked {
            let (id, batch) = (self.id, self.batch());
            assert!(vat.sent > 0, "batch {batch} of kernel {id} leaves {vat:?} for no reason");
        }
    }

    fn note(&mut self, notice: Notice, probes: &mut Probes) {
        let mut take = |attempt| self.waiting.remove(attempt).expect("one notice for each input");
        match &notice {
            Notice::Refused(attempt, _) => drop(take(attempt)),
            Notice::Done(attempt) => match take(attempt) {
                Waiting { input: Input::Command(command), .. } => self.done.push(command),
                Waiting { input: Input::Directive(directive), cut_at, logged_at } => {
                    let Answer::Logbook(logbook) = self.query(&Query::Logbook) else { return };
                    if logbook.iter().any(|entry| entry.attempt == *attempt) {
                        let directive = (*directive).clone();
                        self.obeyed.push(Obeyed { directive, cut_at, logged_at });
                    }
                    let resolves = matches!(directive.command, Command::Resolve { .. });
                    probes.reach_if(resolves, Probe::IncidentResolved);
                    self.done.push(directive.command);
                    let Answer::Versions(kept) = self.query(&Query::Versions) else { return };
                    let drains = kept.iter().any(|it| it.role == Role::Previous && it.tasks > 0);
                    probes.reach_if(drains, Probe::TaskOutlivedItsRelease);
                }
                _ => panic!("{notice:?} is for no command"),
            },
            &Notice::Saved(ref attempt, id) => {
                let Waiting { input, cut_at, logged_at } = take(attempt);
                let request = input
                    .request()
                    .unwrap_or_else(|| panic!("{notice:?} is for no request"))
                    .clone();
                let is_redone = matches!(input, Input::Redo(_));
                if matches!(input, Input::Redo(redo) if redo.outcome.is_some() && redo.admitted == id.batch)
                {
                    self.not_run.insert(id);
                }
                let is_inherited = attempt.batch <= self.inherited;
                self.admit(
                    Admission { request, id, cut_at, is_inherited, is_redone, ended_at: None },
                    logged_at,
                    probes,
                );
            }
            Notice::Finished(finished) => {
                let first = self.finished.entry(finished.request).or_insert(finished.clone());
                assert_eq!(first, finished, "one key has two answers");
                let admissions = self.admitted.get_mut(&self.scopes[&finished.request]);
                let admission = admissions.and_then(|all| all.last_mut()).expect("it was saved");
                admission.ended_at.get_or_insert(self.kernel.pressure().time);
            }
        }
    }

    /// Checks that one key is one request. Only a key of text may stand for a second, and only in an
    /// attempt that was logged more than the window after the first had ended.
    fn admit(&mut self, new: Admission, logged_at: Time, probes: &mut Probes) {
        let admissions = self.admitted.entry(scope(&new.request)).or_default();
        if let Some(last) = admissions.last() {
            probes.reach(Probe::KeyRepeatedInLog);
            if (last.id, &last.request) == (new.id, &new.request) {
                return;
            }
            let is_late = last.ended_at.is_some_and(|end| logged_at.0 > end.0 + self.key_window_ms);
            assert!(
                is_late && matches!(new.request.key(), Key::Text(_)),
                "promise 1: one key is two requests, {} and {}: {:?}",
                last.id,
                new.id,
                new.request,
            );
            probes.reach(Probe::ExpiredKeyAdmitted);
        }
        self.scopes.insert(new.id, scope(&new.request));
        admissions.push(new);
    }

    /// Checks a claim about the batch that was run last.
    pub fn check(&self, claim: &Claim) {
        let saved = |request, id| {
            self.admissions_of(request).iter().any(|it| it.id == id && it.request == *request)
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

    pub fn id(&self) -> KernelId {
        self.id
    }

    pub fn kernel(&self) -> &Kernel {
        &self.kernel
    }

    /// The place in its batch of the crank that has ended a request.
    pub fn last_crank(&self, request: RequestId) -> u64 {
        self.last_cranks.get(&request).copied().unwrap_or(0)
    }

    /// Its feed, with each event's batch.
    pub fn events(&self) -> &[(BatchIndex, Event)] {
        &self.events
    }

    pub fn batch(&self) -> BatchIndex {
        self.kernel.batch()
    }

    pub fn cut_at(&self, batch: BatchIndex) -> Duration {
        self.cuts[batch.0 as usize - 1]
    }

    pub fn history(&self) -> &[Recorded] {
        &self.history
    }

    /// The requests that have held the same key as this one.
    pub fn admissions_of(&self, request: &Request) -> &[Admission] {
        self.admitted.get(&scope(request)).map_or(&[], Vec::as_slice)
    }

    pub fn admissions(&self) -> impl Iterator<Item = &Admission> {
        self.admitted.values().flatten()
    }

    /// Whether a recovery has given a request its answer without running it, so that it has no effect.
    pub fn has_not_run(&self, request: RequestId) -> bool {
        self.not_run.contains(&request)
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

fn scope(request: &Request) -> Scope {
    let key = request.key();
    let key = match &key {
        Key::Uuid(uuid) => uuid.as_slice(),
        Key::Text(text) => text.as_bytes(),
    };
    (request.actor(), key.to_vec())
}

impl fmt::Display for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let statement = brief(format_args!("{:?}", self.statement));
        write!(formatter, "n{}'s word at {:.6}, {statement},", self.by, self.at.as_secs_f64())
    }
}
