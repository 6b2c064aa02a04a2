//! Holds the cluster to its promises, without taking its word for anything.
//!
//! The judge watches the world's side of every node: what is written, what is synced, what clients
//! are told. Whatever rests on a batch is checked twice:
//!
//! 1. At once, against the [`Ledger`]: that batch must be durable on a majority.
//! 2. At the end, as a [`Claim`], against a [`Replay`] of the true log on a lone kernel that never
//!    stopped, took no checkpoint from anyone and never diverged.
//!
//! It shares the kernel's code with the cluster, so a kernel that is wrong in the same way everywhere
//! gets past it. That is for the workloads' own checks to find.

mod absentee;
mod archives;
mod attempts;
mod cancels;
mod combined;
mod commands;
mod contact;
mod escrow;
mod ledger;
mod members;
mod memory;
mod outbound;
mod replay;
mod replicas;
mod twin;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Code, FetchKey, Hash, Input, KernelId, Key, Problem};
use crank_node::{Event, Instant, Members, NodeId, Operation, ReplicaState, Reply, Ticket, Write};
use crank_storage::segment::Span;

use crate::probe::Probe;
use crate::world::{Machine, true_time};
use crate::{App, Probes, Shape};
pub(crate) use absentee::Absentee;
use attempts::{Attempt, Attempts};
use combined::CombinedRead;
use contact::Contact;
use ledger::Ledger;
use memory::Memory;
pub(crate) use replay::Replay;
use replay::{Claim, Statement};
use replicas::Replicas;

/// How far ahead of the true time a batch may be. Good clocks differ by 40 ms, and steady clocks
/// that run fast add to that for as long as a peer's reading is carried forward.
const EARLY_MS_MAX: u64 = 3_000;

/// How far behind it may be: a reading can be as stale as the oldest message. Wrong clocks are off by
/// ten times this or more.
const LATE_MS_MAX: u64 = 120_000;

/// Sees everything, and asserts.
pub(crate) struct Judge {
    pub clients: Attempts,
    pub replicas: Replicas,
    contact: Contact,
    dockets: BTreeMap<KernelId, Docket>,
    combined_reads: Vec<CombinedRead>,
    key_window_ms: u64,
    memory: Memory,
    /// When a stream last carried a message that it had never carried before.
    pub last_news: Duration,
    /// How much time has passed while the whole cluster was off.
    pub skipped: Duration,
    /// An operator has written off part of a true log, so nothing more is held against the ledgers.
    pub adjourned: bool,
    /// More disks were wiped than the promises allow for, so history may be gone.
    pub expects_loss: bool,
    /// The latest members of each kernel that each node has been referred to since it started.
    pub referrals: BTreeMap<(NodeId, KernelId), BatchIndex>,
    /// The terms in which each call to the outside was made, and whether as an inherited one.
    calls: BTreeMap<FetchKey, BTreeMap<u64, bool>>,
}

/// All that is known and claimed of one kernel.
struct Docket {
    ledger: Ledger,
    claims: BTreeMap<BatchIndex, Vec<Claim>>,
    /// The latest batch time so far.
    time_ms: u64,
    /// The highest number that each other kernel was ever offered.
    offered: BTreeMap<KernelId, u64>,
    /// The root that each node's archive last computed for each checkpoint.
    sealed: BTreeMap<(NodeId, BatchIndex), Hash>,
    /// The most history that each node's archive has ever held.
    histories: BTreeMap<NodeId, BatchIndex>,
    /// A segment that has been taken from every replica, and that none is therefore held to.
    gap: Option<Span>,
    /// The last batch that a recovery has installed.
    inherited: BatchIndex,
}

impl Judge {
    pub fn new(shape: &Shape) -> Self {
        let docket = |kernel| Docket {
            ledger: Ledger::new(kernel, Members::founders(shape.placement.group(kernel))),
            claims: BTreeMap::new(),
            time_ms: 0,
            offered: BTreeMap::new(),
            sealed: BTreeMap::new(),
            histories: BTreeMap::new(),
            gap: None,
            inherited: BatchIndex(0),
        };
        Self {
            clients: Attempts::default(),
            replicas: Replicas::default(),
            contact: Contact::default(),
            dockets: shape.placement.kernels().map(|kernel| (kernel, docket(kernel))).collect(),
            combined_reads: Vec::new(),
            key_window_ms: shape.settings.key_window_ms,
            memory: Memory::new(shape),
            last_news: Duration::ZERO,
            skipped: Duration::ZERO,
            adjourned: false,
            expects_loss: false,
            referrals: BTreeMap::new(),
            calls: BTreeMap::new(),
        }
    }

    /// A kernel begins with the history that a recovery has made. Each batch comes with when it was cut.
    pub fn inherit(&mut self, kernel: KernelId, history: impl Iterator<Item = (Duration, Bytes)>) {
        let docket = self.docket(kernel);
        docket.ledger.inherit(history);
        docket.inherited = docket.ledger.frontier();
    }

    /// The last batch of a kernel that could be committed by now.
    pub fn frontier(&self, kernel: KernelId) -> BatchIndex {
        self.dockets[&kernel].ledger.frontier()
    }

    /// When the last batch that the cluster has stood behind was cut.
    pub fn last_cut(&self, kernel: KernelId) -> Duration {
        self.dockets[&kernel].ledger.pinned().last().map_or(Duration::ZERO, |last| last.cut_at)
    }

    /// The batches of a kernel that the cluster has stood behind, each with when it was cut.
    pub fn true_log(&self, kernel: KernelId) -> impl Iterator<Item = (Duration, &Bytes)> {
        self.dockets[&kernel].ledger.pinned().iter().map(|it| (it.cut_at, &it.batch))
    }

    /// How late the time of any of a kernel's batches is that the cluster is held to.
    #[cfg(test)]
    pub fn worst_lateness_ms(&self, kernel: KernelId) -> u64 {
        let lateness = self.dockets[&kernel].ledger.pinned().iter().filter_map(|proposal| {
            let batch = Batch::decode(&proposal.batch).ok()?;
            // An election's batch has no time, and nor has a change of members.
            let batch = Some(batch).filter(|it| it.time.0 > 0 || !it.inputs.is_empty())?;
            true_time(proposal.cut_at, self.skipped).0.checked_sub(batch.time.0)
        });
        lateness.max().unwrap_or(0)
    }

    /// A segment has been taken from every replica.
    #[cfg(test)]
    pub fn lose(&mut self, kernel: KernelId, span: Span) {
        (self.docket(kernel).gap, self.expects_loss) = (Some(span), true);
    }

    pub fn started(&mut self, node: NodeId, steady: Instant) {
        self.contact.started(node, steady);
        self.memory.started(node);
        self.referrals.retain(|&(referred, _), _| referred != node);
    }

    /// A node is about to handle an event.
    pub fn handling(&mut self, now: Duration, node: NodeId, steady: Instant, event: &Event) {
        match event {
            Event::Message(peer, message) if *peer != node => {
                self.contact.heard(node, *peer, message, steady);
                if let Some((kernel, since)) = message.referral() {
                    let known = self.referrals.entry((node, kernel)).or_default();
                    *known = since.max(*known);
                }
            }
            Event::Client { ticket, patience, .. } => {
                self.clients.taken(now, *ticket, steady, *patience);
            }
            _ => {}
        }
    }

    /// A node has been polled, and its effects are about to be carried out.
    pub fn polled(&mut self, node: NodeId, steady: Instant) {
        self.clients.polled(node, self.contact.polled(node, steady));
    }

    /// A node has asked for a write.
    pub fn writing(
        &mut self,
        now: Duration,
        machine: &Machine,
        write: &Write,
        probes: &mut Probes,
    ) {
        if self.adjourned {
            let batches = write.entries.iter().filter_map(|it| Batch::decode(&it.batch).ok());
            return batches.flat_map(|batch| batch.inputs).for_each(|it| self.note_news(now, &it));
        }
        let (node, kernel) = (machine.id, write.kernel);
        probes.reach_if(write.clear, Probe::LogCleared);
        if let Some(cut) = write.cut.filter(|_| !write.clear) {
            probes.reach(Probe::LogCut);
            self.memory.cut(kernel, cut);
            let docket @ Docket { histories, .. } = &self.dockets[&kernel];
            assert!(
                docket.holders(cut).next().is_some(),
                "n{node} cuts kernel {kernel}'s log at {cut}, with histories up to {histories:?}"
            );
        }
        let saved = machine.log.synced.get(&kernel).map_or(&[][..], |log| &log.entries);
        for entry in &write.entries {
            if let Some(members) = self.docket(kernel).ledger.propose(now, entry, saved) {
                let batch = Batch::decode(&entry.batch).expect("a leader's batch decodes");
                self.cut(now, (node, &members), kernel, batch);
            }
        }
    }

    /// A leader has cut a new batch.
    fn cut(&mut self, now: Duration, by: (NodeId, &Members), kernel: KernelId, batch: Batch) {
        let (node, members) = by;
        // An election's, or a change of members.
        if batch.time == Batch::default().time && batch.inputs.is_empty() {
            return;
        }
        let (true_ms, docket) = (true_time(now, self.skipped).0, self.docket(kernel));
        docket.time_ms = docket.time_ms.max(batch.time.0);
        assert!(
            (true_ms - LATE_MS_MAX..=true_ms + EARLY_MS_MAX).contains(&docket.time_ms),
            "one wrong clock: n{node} sets kernel {kernel}'s time {:+} ms from the true time",
            docket.time_ms as i64 - true_ms as i64,
        );
        for input in batch.inputs {
            self.note_news(now, &input);
            match input {
                Input::Request(_) | Input::Command(_) | Input::Directive(_) => assert!(
                    self.contact
                        .may_have_majority(node, &self.dockets[&kernel].ledger.counted(members)),
                    "promise 5: n{node} takes input for kernel {kernel} long after it last heard \
                     from a majority"
                ),
                Input::Fetched(_) => {}
                Input::Redo(_) | Input::Recovery(_) => panic!("only a recovery redoes a request"),
                // It has left its kernel, so all that it says must be in that one's durable log.
                Input::Packet(packet) => {
                    assert_eq!(packet.to, kernel, "a packet is in the wrong kernel's log");
                    let sender = self.docket(packet.from);
                    let claim = Claim { at: now, by: node, statement: Statement::Sent(packet) };
                    sender.claims.entry(sender.ledger.frontier()).or_default().push(claim);
                }
            }
        }
    }

    fn note_news(&mut self, now: Duration, input: &Input) {
        match input {
            Input::Fetched(_) => self.last_news = now,
            Input::Packet(packet) => {
                let end = packet.first + u64::from(packet.count);
                let offered = self.docket(packet.from).offered.entry(packet.to).or_default();
                if end > *offered {
                    *offered = end;
                    self.last_news = now;
                }
            }
            Input::Redo(_)
            | Input::Recovery(_)
            | Input::Request(_)
            | Input::Command(_)
            | Input::Directive(_) => {}
        }
    }

    /// A write has become durable.
    pub fn synced(&mut self, node: NodeId, write: &Write) {
        if self.adjourned {
            return;
        }
        let ledger = &mut self.docket(write.kernel).ledger;
        write.entries.iter().for_each(|entry| ledger.sync(node, entry.position));
    }

    /// A node has answered a client.
    pub fn answered(
        &mut self,
        now: Duration,
        node: NodeId,
        ticket: Ticket,
        reply: &Reply,
        probes: &mut Probes,
    ) {
        self.clients.close(node, ticket);
        if self.adjourned {
            return;
        }
        let attempt = self.clients.answered(ticket, reply, probes);
        let &Attempt { kernel, taken_at, sent_at, .. } = attempt;
        let operation = attempt.operation.clone();
        let named = self.dockets[&kernel].ledger.named();
        if matches!(operation, Operation::Call(..)) && self.contact.alone(node, named, taken_at) {
            probes.reach(Probe::RefusedWithoutMajority);
            assert!(
                matches!(reply, Reply::Refused(_)),
                "promise 5: n{node} had long been cut off from kernel {kernel}, yet says {reply:?}"
            );
        }
        let (batch, statement) = match (operation, reply.clone()) {
            (
                Operation::Call(request, _),
                Reply::Refused(Problem { code: Code::KeyExpired, .. }),
            ) => {
                probes.reach(Probe::RefusedKeyExpired);
                let age_ms = match request.key() {
                    Key::Uuid(uuid) => {
                        true_time(now, self.skipped).0 - (u128::from_be_bytes(uuid) >> 80) as u64
                    }
                    // It has no age but the time that a copy of the request has waited.
                    Key::Text(_) => (now + self.skipped - sent_at).as_millis() as u64,
                };
                let early = age_ms + EARLY_MS_MAX < self.key_window_ms;
                return assert!(!early, "#{} has a key that expires after {age_ms} ms", ticket.0);
            }
            (_, Reply::Refused(_) | Reply::Unknown(_)) => return,
            (Operation::Call(request, _), Reply::Saved(id, batch, hash)) => {
                (batch, Statement::Saved(request, id, hash))
            }
            (Operation::Call(request, _), Reply::Finished(finished)) => {
                (finished.batch, Statement::Finished(request, finished))
            }
            (
                Operation::Read(query, crank_node::Freshness::AtLeast(_)),
                Reply::Read(answer, batch),
            ) => (batch, Statement::Read(query.into_stored(), answer)),
            (Operation::Read(query, _), Reply::Read(answer, batch)) => {
                (batch, Statement::Read(query, answer))
            }
            (Operation::Read(view, _), Reply::Combined(answer)) => {
                probes.reach(Probe::ReadCombined);
                let read = CombinedRead { at: now, by: node, home: kernel, view, answer };
                for (kernel, batch) in read.batches() {
                    self.clients.reflected(now, ticket, (kernel, batch), probes);
                    let claim = format_args!("n{node}'s combined read #{}", ticket.0);
                    self.docket(kernel).ledger.pin(batch, &claim);
                }
                return self.combined_reads.push(read);
            }
            (Operation::Command(command), Reply::Done(batch)) => (batch, Statement::Done(command)),
            (Operation::Directive(directive), Reply::Done(batch)) => {
                (batch, Statement::Done(directive.command))
            }
            _ => panic!("n{node} gives #{} an answer of the wrong kind: {reply:?}", ticket.0),
        };
        self.clients.reflected(now, ticket, (kernel, batch), probes);
        self.docket(kernel).claim(batch, Claim { at: now, by: node, statement });
    }

    /// An operator has given up a node's disk.
    pub fn give_up(&mut self, node: NodeId) {
        self.dockets.values_mut().for_each(|docket| docket.ledger.give_up(node));
    }

    /// Checks what a machine's replicas say of themselves.
    pub fn inspect(&mut self, at: Duration, machine: &Machine, probes: &mut Probes) {
        for status in machine.statuses() {
            let (by, statement) = (machine.id, Statement::Hash(status.hash));
            let news = self.replicas.inspect(machine, &status, probes);
            if self.adjourned {
                continue;
            }
            self.memory.inspect(at, machine, status.kernel);
            let is_alone = ledger::is_quorum(&status.members, |node| node == by);
            let docket = self.docket(status.kernel);
            // Beyond a gap an archive's reports do not say what it holds, so its files must.
            let store = &machine.stores[&status.kernel];
            let mut history = status.history;
            if let Some(gap) = docket.gap {
                history = store.history_across(gap);
                docket.histories.entry(by).and_modify(|most| *most = history.max(*most));
            }
            assert!(
                status.state != ReplicaState::Serving || history >= status.checkpoint || is_alone,
                "n{by} is said to serve, and lacks history that its peers have: {status:?}"
            );
            docket.ledger.pin(status.committed, &format_args!("the commit index of n{by}"));
            if news && status.batch > BatchIndex(0) {
                docket.claim(status.batch, Claim { at, by, statement });
            }
            probes.reach_if(docket.ledger.has_rivals(), Probe::EntriesOverwritten);
        }
    }

    /// Replays every kernel's true log, and checks all that was said against it.
    pub fn audit(&self, app: &App, shape: &Shape, probes: &mut Probes) -> Vec<Replay> {
        let replays = self.dockets.iter().map(|(&kernel, docket)| {
            let mut replay = Replay::new(kernel, app, shape, docket.inherited);
            let check = |replay: &Replay| {
                let claims = docket.claims.get(&replay.batch()).into_iter().flatten();
                claims.for_each(|claim| replay.check(claim));
            };
            check(&replay);
            for proposal in docket.ledger.pinned() {
                replay.run(&proposal.batch, proposal.cut_at, probes);
                check(&replay);
            }
            self.audit_commands(kernel, &replay.obeyed);
            replay
        });
        let replays: Vec<Replay> = replays.collect();
        self.clients.audit(&replays, self.key_window_ms, probes);
        self.audit_cancels(&replays, probes);
        self.audit_combined_reads(app, shape);
        replays
    }

    fn docket(&mut self, kernel: KernelId) -> &mut Docket {
        self.dockets.get_mut(&kernel).expect("there is such a kernel")
    }
}

impl Docket {
    fn claim(&mut self, batch: BatchIndex, claim: Claim) {
        self.ledger.pin(batch, &claim);
        self.claims.entry(batch).or_default().push(claim);
    }
}
