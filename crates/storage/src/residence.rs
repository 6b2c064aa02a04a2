//! Which process is each node, as the shared store has it.
//!
//! Two processes of one node may reach no common peer: the folders that a whole cluster has left behind, or copies that are tried
//! on another network. They still meet at the store, where one rule holds:
//!
//! **A process becomes the node's holder once it serves and has asked for any other in vain. Only the holder writes history.**
//!
//! So a start that never serves changes nothing, and a move is recorded by whichever start first serves at the new address.
//! `journal/the-store-as-witness.md` has the table of cases.

use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{SharedStore, Store, StoreError, envelope};

/// For how many looks a question must stand. Whoever could answer it looks as often.
pub const UNANSWERED_LOOKS: u32 = 5;

/// The oldest are dropped. A process that still waits then asks again.
const QUESTIONS_MAX: usize = 16;

/// One process's claim to be a node.
#[derive(Clone)]
pub struct Residence {
    store: SharedStore,
    node: NodeId,
    own: Resident,
    /// Its folder's start before this one.
    previous_start: u64,
    /// How often it has found its question open.
    unanswered: u32,
    /// Its question, once that was answered. This is final, or a copy would take over at the next restart of its original.
    answered: Option<Question>,
}

/// One start of a node.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Resident {
    /// Rises with each move or replacement.
    pub disk: u64,
    /// Rises with each start, and follows the clock.
    pub start: u64,
    /// Tells this process from any other.
    #[serde(default)]
    pub boot: u64,
    /// Where its peers dial it.
    pub address: String,
}

/// What a process does at the moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Its start is neither saved nor announced.
    Starts,
    /// None of its kernels has a leader.
    Runs,
    /// It may confirm calls, or is about to.
    Serves,
}

/// What the store says of a [`Residence`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Tenure {
    /// It is the holder.
    Holds,
    /// Nothing stands in its way so far.
    Waits,
    /// The same, but the holder is an earlier disk at another address.
    WaitsToMove,
    /// It serves together with a process of this other node that was answered, so it may be a copy too.
    WaitsFor(NodeId),
    /// A process at this address has answered.
    RunsAt(String),
    /// The node has served at this address since this folder was copied from there.
    Outdated(String),
    /// The node has moved to this address, so this folder was left behind.
    LeftFor(String),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    #[serde(flatten)]
    holder: Resident,
    /// Whether an earlier address was asked in vain. The first process to come has asked nobody, and so bars nobody.
    has_moved: bool,
    #[serde(default)]
    questions: Vec<Question>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Question {
    asker: Resident,
    stage: Stage,
    answered_at: Option<String>,
}

impl Residence {
    /// Nothing is asked of the store yet.
    pub fn new(store: SharedStore, node: NodeId, own: Resident, previous_start: u64) -> Self {
        Self { store, node, own, previous_start, unanswered: 0, answered: None }
    }

    /// Asks, answers others, and becomes the holder if it may. Call it about once a second.
    ///
    /// `fellows` are some nodes with which it shares kernels, each with the boot that it knows.
    pub fn look(&mut self, stage: Stage, fellows: &[(NodeId, u64)]) -> Result<Tenure, StoreError> {
        let found = self.read(self.node)?;
        if let Some(lost) = found.as_ref().and_then(|it| self.loss(it)) {
            return Ok(lost);
        } else if let Some(address) = self.rival() {
            return Ok(Tenure::RunsAt(address));
        }
        // An answer would refuse this start, and a plain restart is not to be kept from serving.
        if stage == Stage::Starts && !found.as_ref().is_some_and(|it| self.moves_from(&it.holder)) {
            return Ok(Tenure::Waits);
        }
        let has_asked = found.as_ref().is_some_and(|it| it.question_of(self.own.boot).is_some());
        self.unanswered = if has_asked { self.unanswered.saturating_add(1) } else { 0 };
        let stage = match found.as_ref().and_then(|it| self.outdated_by(it)) {
            Some(at) if self.unanswered >= UNANSWERED_LOOKS => return Ok(Tenure::Outdated(at)),
            // It outranks nobody, and asks only to tell its operator whether the node runs.
            Some(_) => Stage::Starts,
            None => stage,
        };
        let holds = |record: &Record| record.holder == self.own;
        let Some(next) = self.revise(found.clone(), stage) else { return Ok(Tenure::Waits) };
        if found.as_ref() != Some(&next) {
            let is_contender = stage == Stage::Serves && !found.as_ref().is_some_and(holds);
            if is_contender && let Some(fellow) = self.answered_among(fellows)? {
                return Ok(Tenure::WaitsFor(fellow));
            }
            let is_unchanged = |file: &[u8]| envelope::unwrap_json(file).ok() == found;
            let (name, file) = (name(self.node), envelope::wrap_json(&next));
            self.store.root().replace_if(&name, file, &is_unchanged)?;
            // Another's write may have come first.
            if is_contender && holds(&next) && !self.read(self.node)?.as_ref().is_some_and(holds) {
                return Ok(Tenure::Waits);
            }
        }
        Ok(match &next.holder {
            holder if *holder == self.own => Tenure::Holds,
            holder if self.moves_from(holder) => Tenure::WaitsToMove,
            _ => Tenure::Waits,
        })
    }

    /// Only reads whether it has lost its claim, and how.
    pub fn glance(&mut self) -> Result<Option<Tenure>, StoreError> {
        Ok(self.read(self.node)?.and_then(|record| self.loss(&record)))
    }

    fn loss(&mut self, record: &Record) -> Option<Tenure> {
        let answered = record.question_of(self.own.boot).filter(|it| it.answered_at.is_some());
        self.answered = self.answered.take().or(answered.cloned());
        let (holder, own) = (&record.holder, &self.own);
        // Nothing shows which of two that served at once is the copy, so neither stops the other.
        let served_beside = self.answered.as_ref().is_some_and(|it| it.stage == Stage::Serves);
        let is_left = record.has_moved && holder.address != own.address && holder.disk >= own.disk;
        match is_left && !served_beside {
            true => Some(Tenure::LeftFor(holder.address.clone())),
            false => self.rival().map(Tenure::RunsAt),
        }
    }

    /// The address at which the node has served since this folder was copied, if it has.
    fn outdated_by(&self, record: &Record) -> Option<String> {
        let has_served = |it: &&Question| it.stage == Stage::Serves && it.answered_at.is_none();
        let served = record.questions.iter().filter(has_served).map(|it| &it.asker);
        let is_later = |it: &&Resident| self.moves_from(it) && it.start > self.previous_start;
        // One that has started after this process, and has yet to hold, is outranked instead.
        let mut starts = served.filter(|it| it.start < self.own.start).chain([&record.holder]);
        starts.find(is_later).map(|it| it.address.clone())
    }

    /// The record as this process wants it.
    fn revise(&self, found: Option<Record>, stage: Stage) -> Option<Record> {
        let (own, serves) = (&self.own, stage == Stage::Serves);
        let first = || Record { holder: own.clone(), has_moved: false, questions: Vec::new() };
        let Record { mut holder, mut has_moved, mut questions } = found.or(serves.then(first))?;
        if serves && self.unanswered >= UNANSWERED_LOOKS {
            has_moved |= holder.address != own.address;
            holder = own.clone();
            questions.retain(|it| it.asker != *own);
        }
        let holds = holder == *own;
        match questions.iter_mut().find(|it| it.asker == *own) {
            Some(asked) => asked.stage = stage,
            None if holds => {}
            None => questions.push(Question { asker: own.clone(), stage, answered_at: None }),
        }
        for question in questions.iter_mut().filter(|it| self.outranks(it, stage, holds)) {
            question.answered_at.get_or_insert_with(|| own.address.clone());
        }
        questions.drain(..questions.len().saturating_sub(QUESTIONS_MAX));
        Some(Record { holder, has_moved, questions })
    }

    /// The holder comes first, then whoever has got further, and of two that serve the one that has run longer.
    /// But nobody outranks a disk that an operator has put in its place.
    fn outranks(&self, question: &Question, stage: Stage, holds: bool) -> bool {
        let (asker, own) = (&question.asker, &self.own);
        let is_replaced = asker.address == own.address && asker.disk > own.disk;
        let is_elder = stage == Stage::Serves && own.start < asker.start;
        !is_replaced && (holds || stage > question.stage || is_elder)
    }

    fn moves_from(&self, holder: &Resident) -> bool {
        holder.address != self.own.address && holder.disk < self.own.disk
    }

    fn rival(&self) -> Option<String> {
        self.answered.as_ref()?.answered_at.clone()
    }

    fn answered_among(&self, fellows: &[(NodeId, u64)]) -> Result<Option<NodeId>, StoreError> {
        for &(node, boot) in fellows {
            if self.read(node)?.and_then(|it| it.question_of(boot)?.answered_at.clone()).is_some() {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    fn read(&self, node: NodeId) -> Result<Option<Record>, StoreError> {
        self.store.read_note(&name(node))
    }
}

impl Record {
    fn question_of(&self, boot: u64) -> Option<&Question> {
        self.questions.iter().find(|it| it.asker.boot == boot)
    }
}

fn name(node: NodeId) -> String {
    format!("nodes/{node}")
}
