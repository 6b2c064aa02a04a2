//! Keeps a replica out of Raft until it knows what it may have forgotten.
//!
//! Raft trusts a disk to remember two kinds of promise: "I voted in this term" and "I hold this
//! entry". An empty or old disk breaks both, and an old one looks exactly like a good one. So every
//! start is treated as a loss of memory, and the replica's peers are the witnesses of what it may
//! have promised:
//!
//! 1. It **abstains** (no vote, acknowledgement or campaign) and asks them how far they have got.
//! 2. Once enough have answered to overlap every majority that it may have been in, it **joins**,
//!    as if it had voted in the highest term heard. The furthest log heard is its **floor**.
//! 3. Until its log reaches the floor it stores entries as usual, but helps elect no log that is
//!    behind the floor, its own included. After that it is an ordinary Raft replica, and silent.
//!
//! `verdict.rs` says which answers are enough.
//! `roster.rs` makes sure that a promise of an earlier
//! boot, still in flight or in a leader's tally, is not counted after the witnesses have spoken.
//! `docs/internals/rejoin.md` has the argument, the cost and the limits, and `model/` checks
//! this very code.
//!
//! # What the caller must do
//!
//! - Give each Raft message a [`Rejoin::stamp`], and drop any that [`Rejoin::accepts`] refuses.
//! - Drop a request for a vote or pre-vote unless [`Rejoin::may_vote_for`] its log. Start no
//!   election, by timeout or by transfer, unless [`Rejoin::may_campaign`].
//! - After every call that takes `&mut self`, carry out each [`Directive`] before stepping Raft
//!   again, and then send each [`Hello`].
//! - Count a majority by the last members that the log names, committed or not, and name new ones only
//!   once those are committed, and an entry of the leader's own term too.

mod directive;
mod inquiry;
#[cfg(test)]
mod model;
mod roster;
mod standing;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use crank_kernel::{BatchIndex, Era};
use serde::{Deserialize, Serialize};

use crate::{Members, NodeId, Position};
pub use directive::Directive;
use inquiry::Inquiry;
use roster::Roster;
pub use roster::{Boot, Greeting, Stamp};
pub use standing::{REMEDY, Standing};
use verdict::Verdict;
pub(crate) use verdict::name_nodes;
pub use verdict::{Disk, Log, Loss, Testimony, Tip};

/// How many ticks peers get to answer before a replica settles for fewer than all of them. One
/// that is merely the slowest would otherwise be suspected, and have to be introduced again.
const PATIENCE_TICKS: u8 = 2;

/// One replica's side of the protocol, from one start to the next.
///
/// Invariant: `floor` is set once, and afterwards only falls.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Rejoin {
    roster: Roster,
    /// As it is saved.
    disk: Disk,
    /// A [`Directive::MarkWhole`] has been given, and is not yet saved.
    marking: bool,
    /// `None` while it abstains, and the start of the log once the log has reached it.
    floor: Option<Tip>,
    /// Until it has caught up: the members that are named by the furthest log or floor heard of.
    latest: Arc<Members>,
    /// Where its replicas are wanted. They are asked too, in case all that it remembers have gone.
    hints: Vec<NodeId>,
    /// Nodes whose disks an operator has given up. Each counts as a witness with a blank disk.
    lost: BTreeSet<NodeId>,
    /// Until it has caught up: the furthest entry that any witness has known to be committed.
    committed: Position,
    /// What was known to be committed when it last asked afresh because no log seemed to hold that.
    sought: Position,
    inquiry: Inquiry,
    /// Why the last full round of answers left it shut, if it did.
    loss: Option<Loss>,
    patience_ticks: u8,
    /// Bounded by the caller, who empties it after every call.
    directives: VecDeque<Directive>,
}

/// The protocol's only message: question, answer and introduction at once. It may be lost,
/// repeated or delayed without limit.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    /// Who the sender is, and whom it has met.
    pub greeting: Greeting,
    /// How far the sender has got.
    pub testimony: Testimony,
    /// Whether it takes the receiver for a member, which must then have a replica to answer with.
    pub summons: bool,
}

impl Rejoin {
    /// Starts out abstaining.
    pub fn new(me: NodeId, boot: Boot, disk: Disk) -> Self {
        Self {
            roster: Roster::new(me, boot),
            disk,
            marking: false,
            floor: None,
            latest: Arc::default(),
            hints: Vec::new(),
            lost: BTreeSet::new(),
            committed: Position::default(),
            sought: Position::default(),
            inquiry: Inquiry::default(),
            loss: None,
            patience_ticks: PATIENCE_TICKS,
            directives: VecDeque::new(),
        }
    }

    /// The same, for a process that has just started. It is not the first to join until the cluster has been asked.
    pub fn after_restart(me: NodeId, boot: Boot, disk: Disk) -> Self {
        Self { inquiry: Inquiry::Unasked, ..Self::new(me, boot, disk) }
    }

    /// Whether the caller must now ask the cluster how far the kernel had got, and then call [`Self::reached`].
    pub fn poll_inquiry(&mut self) -> bool {
        (self.inquiry == Inquiry::Wanted).then(|| self.inquiry = Inquiry::Open).is_some()
    }

    /// The latest batch of which the cluster holds proof. A caller that knows it need not wait to be asked.
    pub fn reached(&mut self, (era, batch): (Era, BatchIndex), log: &Log) {
        let is_known = matches!(self.inquiry, Inquiry::Answered(e, b) if (e, b) >= (era, batch));
        if self.inquiry != Inquiry::Waived
            && !is_known
            && std::mem::replace(&mut self.inquiry, Inquiry::Answered(era, batch)).is_awaited()
        {
            self.judge(log);
        }
    }

    /// Notes where the group is wanted. Nothing but time is lost if that is wrong.
    pub fn hint(&mut self, wanted: &[NodeId]) {
        self.hints = wanted.to_vec();
    }

    /// Notes whose disks an operator has given up. Their processes must be barred here, and at any witness before it next answers.
    pub fn count_as_blank(&mut self, lost: &BTreeSet<NodeId>) {
        if std::mem::replace(&mut self.lost, lost.clone()) != *lost && !self.has_reached_floor() {
            // An earlier answer may be from a witness that has made promises to such a process since.
            self.ask_afresh();
        }
    }

    /// Greets a peer that has no replica to hear Raft's messages with.
    pub fn summon(&mut self, peer: NodeId) {
        self.roster.ask(peer);
    }

    /// Voids all that a peer has promised or testified, because another process has taken its place.
    pub fn doubt(&mut self, peer: NodeId) {
        let renewed = self.roster.renew(peer);
        self.forget(renewed);
    }

    /// Takes another replica's message, whether or not that is known to be a member.
    pub fn handle(&mut self, from: NodeId, hello: &Hello, log: &Log) {
        let met_before = self.roster.edition();
        self.answer(from, hello);
        if self.has_reached_floor() {
            return;
        }
        if self.roster.edition() != met_before {
            // Answers must all date from one time, or disks that were bad one after another could
            // each be asked at its worst.
            self.ask_afresh();
        }
        self.roster.hear(from, hello);
        self.judge(log);
    }

    /// Takes a message as a witness only, for a replica that has left its group and has no wish to join.
    pub fn answer(&mut self, from: NodeId, hello: &Hello) {
        let renewed = self.roster.greet(from, hello);
        self.forget(renewed);
    }

    /// Asks again, unless it has caught up. Call it at the start, and then about once a heartbeat.
    pub fn tick(&mut self, log: &Log) {
        self.turn_to_members(log);
        self.patience_ticks = self.patience_ticks.saturating_sub(1);
        self.judge(log);
        if !self.has_reached_floor() {
            self.roster.ask_all();
        }
    }

    /// The mark that [`Directive::MarkWhole`] asked for is synced. Only now do peers hear of it.
    pub fn marked(&mut self, log: &Log) {
        self.marking = false;
        if self.disk != Disk::Whole {
            self.disk = Disk::Whole;
            self.roster.tell_all();
            self.judge(log);
        }
    }

    /// The next thing to do.
    pub fn poll_directive(&mut self) -> Option<Directive> {
        self.directives.pop_front()
    }

    /// The next message to send, and to whom.
    pub fn poll_hello(&mut self, log: &Log) -> Option<(NodeId, Hello)> {
        assert!(self.directives.is_empty(), "directives come first, as they change the testimony");
        let (to, greeting) = self.roster.poll_greeting()?;
        let summons = log.members.contains(to) || self.latest.contains(to);
        Some((to, Hello { greeting, testimony: self.testimony(log), summons }))
    }

    /// What a Raft message for `to` must carry.
    pub fn stamp(&self, to: NodeId) -> Stamp {
        self.roster.stamp(to)
    }

    /// Whether Raft may see a message that came with this stamp. A refusal may leave a [`Hello`] to
    /// send, which puts the sender right.
    pub fn accepts(&mut self, from: NodeId, stamp: Stamp) -> bool {
        // It may know none of the present members, and they have no other cause to greet it.
        if !self.has_joined() && !self.roster.is_peer(from) {
            self.roster.ask(from);
        }
        self.has_joined() && self.roster.check(from, stamp)
    }

    /// Whether it may vote, or pre-vote, for a log that ends at `last`. Raft's rules still apply.
    pub fn may_vote_for(&self, last: Position) -> bool {
        self.floor.as_ref().is_some_and(|floor| last >= floor.last)
    }

    /// Whether it may stand for election, with a log that ends at `last`.
    pub fn may_campaign(&self, last: Position) -> bool {
        self.may_vote_for(last)
    }

    /// Whether it takes part in Raft.
    pub fn has_joined(&self) -> bool {
        self.floor.is_some()
    }

    /// Whether its disk holds all that it ever helped to commit, so that another may safely fail.
    pub fn is_caught_up(&self) -> bool {
        self.has_reached_floor() && !self.marking
    }

    /// Where it stands, for reports.
    pub fn standing(&self) -> Standing {
        match (&self.loss, &self.floor) {
            _ if self.is_caught_up() => Standing::CaughtUp,
            _ if self.has_reached_floor() => Standing::Saving,
            (Some(loss), _) => Standing::Shut(loss.clone()),
            (None, Some(floor)) => {
                let is_held =
                    self.roster.testimonies().iter().any(|it| it.1.log.last >= floor.last);
                let demoted = self.latest.demoted.filter(|&it| !is_held && self.awaited() == [it]);
                Standing::Behind { floor: floor.last, demoted }
            }
            (None, None) if self.inquiry.is_awaited() => Standing::Inquiring,
            (None, None) if !self.latest.is_known() => Standing::Unclaimed,
            (None, None) => Standing::Waiting { unheard: self.awaited() },
        }
    }

    fn has_reached_floor(&self) -> bool {
        self.floor.as_ref().is_some_and(|floor| floor.last == Position::default())
    }

    /// Those whom it waits for: the voters, or else one that is demoted.
    fn awaited(&self) -> Vec<NodeId> {
        let voters = self.unheard(&[]);
        if voters.is_empty() { self.unheard(self.latest.demoted.as_slice()) } else { voters }
    }

    /// The voters that have not answered, and any of `others`.
    fn unheard(&self, others: &[NodeId]) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.latest.halves().flatten().chain(others).collect();
        nodes.sort();
        nodes.dedup();
        let is_heard = |node| self.roster.has_heard(node) || self.lost.contains(&node);
        nodes.into_iter().copied().filter(|&node| !is_heard(node)).collect()
    }

    fn turn_to_members(&mut self, log: &Log) {
        let hints = if self.has_reached_floor() { &[] } else { &self.hints[..] };
        let hints = hints.iter().copied();
        self.roster.turn_to(log.members.all().chain(self.latest.all()).chain(hints));
    }

    fn testimony(&self, log: &Log) -> Testimony {
        let committed = log.committed.max(self.committed);
        Testimony {
            log: Log { committed, ..log.clone() },
            disk: self.disk,
            floor: self.floor.clone(),
        }
    }

    /// Voids every answer so far, and any that is on its way.
    fn ask_afresh(&mut self) {
        self.patience_ticks = PATIENCE_TICKS;
        let renewed = self.roster.renew_all();
        self.forget(renewed);
    }

    fn forget(&mut self, peers: Vec<NodeId>) {
        if self.has_joined() {
            self.directives.extend(peers.into_iter().map(Directive::Forget));
        }
    }

    /// Draws what follows from the answers so far.
    fn judge(&mut self, log: &Log) {
        if self.has_reached_floor() {
            return;
        }
        let mut heard = self.roster.testimonies();
        let lost = self.lost.iter().filter(|&&node| !self.roster.has_heard(node));
        heard.extend(lost.map(|&node| (node, Testimony::default())));
        heard.push((self.roster.me(), self.testimony(log)));
        self.committed = verdict::furthest(&heard, |witness| witness.log.committed);
        let proven = self.inquiry.committed_beyond(verdict::furthest(&heard, |it| it.log.last));
        self.committed = self.committed.max(proven.unwrap_or_default());
        heard.last_mut().expect("it hears itself").1.log.committed = self.committed;
        let is_first = heard.iter().all(|(_, witness)| witness.floor.is_none());

        self.latest = verdict::furthest_tip(&heard, Testimony::reach).members;
        self.turn_to_members(log);
        // It judges as a new start would, or its own floor could never fall.
        heard.last_mut().expect("it hears itself").1.floor = None;

        let is_patient = !self.unheard(&self.hints).is_empty() && self.patience_ticks > 0;
        let verdict = match self.latest.is_known() {
            _ if is_patient => Verdict::Wait,
            true => verdict::on_evidence(&heard),
            false => verdict::on_silence(&heard, &self.hints),
        };
        self.loss = None;
        match verdict {
            Verdict::Wait => {}
            Verdict::Found if self.marking || self.disk == Disk::Whole => {}
            Verdict::Found => self.mark_whole(),
            // It has joined, and some log reaches its floor: catching up needs no operator.
            Verdict::Shut(loss) if self.may_vote_for(loss.survives()) => {}
            // A log's answer may be older than the news of the commit. Only a later one proves a loss.
            Verdict::Shut(Loss::Batches { committed, survives }) if self.sought <= survives => {
                self.sought = committed;
                self.ask_afresh();
            }
            Verdict::Shut(loss) => self.loss = Some(loss),
            Verdict::Join { .. } if is_first && self.inquiry.demand() => {}
            Verdict::Join { term, .. } if self.inquiry.outdates(term) => {}
            Verdict::Join { term, floor } => self.join(term, floor),
        }
        if self.may_campaign(log.last) {
            self.finish();
        }
    }

    fn join(&mut self, term: u64, floor: Tip) {
        if !self.has_joined() {
            self.directives.push_back(Directive::Join { term });
            self.roster.tell_all();
        }
        // Each verdict is safe by itself, so the lowest is. A floor that an uncommitted entry set,
        // on a disk that has lost it since, would otherwise never be reached.
        self.floor = Some(self.floor.take().filter(|it| it.last < floor.last).unwrap_or(floor));
    }

    fn finish(&mut self) {
        self.floor = Some(Tip::default());
        (self.committed, self.sought, self.latest) = Default::default();
        self.loss = None;
        self.roster.drop_testimonies();
        // Even a disk that bears the mark is marked again, to learn when its entries are synced.
        self.mark_whole();
    }

    fn mark_whole(&mut self) {
        self.marking = true;
        self.directives.push_back(Directive::MarkWhole);
    }
}
