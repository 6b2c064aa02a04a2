//! Where each node runs, as the shared store has it.
//!
//! Two processes of one node may reach no common peer: the folders that a whole cluster has left behind, or copies that are tried
//! on another network. They still meet at the store. A process at a new address asks there whether the node still runs, and gives
//! way if it is answered. Otherwise it records the move, and the folder that it has left behind gives way from then on.
//! A start that turns out shut before it has served does not count, and puts back the record that it replaced.

use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{SharedStore, Store, StoreError, envelope};

/// One process's claim to be a node.
#[derive(Clone)]
pub struct Residence {
    store: SharedStore,
    node: NodeId,
    own: Resident,
}

/// One start of a node.
#[derive(Clone)]
pub struct Resident {
    /// Rises with each move or replacement.
    pub disk: u64,
    /// Rises with each start.
    pub start: u64,
    /// Tells this process from any other.
    pub boot: u64,
    /// Where its peers dial it.
    pub address: String,
    /// Its folder's last start, if that was at another address.
    pub moves_from: Option<u64>,
}

/// What the store says of a [`Residence`].
#[derive(Debug, PartialEq, Eq)]
pub enum Tenure {
    /// Nothing stands in its way.
    Undisputed,
    /// The node has run elsewhere. It has been asked whether it still does, and has not answered so far.
    Unanswered,
    /// It has answered, and was last recorded at this address.
    RunsAt(String),
    /// It has moved to this address, so this folder was left behind.
    LeftFor(String),
}

#[derive(Serialize, Deserialize)]
struct Record {
    disk: u64,
    start: u64,
    address: String,
    /// Whether an earlier address was asked in vain. The first process to come has asked nobody, and so bars nobody.
    has_moved: bool,
    /// The boot of a process that waits for an answer.
    asker: Option<u64>,
    /// The record before this one.
    replaced: Option<Box<Record>>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    asker: u64,
}

impl Residence {
    /// Nothing is asked of the store yet.
    pub fn new(store: SharedStore, node: NodeId, own: Resident) -> Self {
        Self { store, node, own }
    }

    /// Looks at the record. A process that moves also asks whether the node runs elsewhere.
    pub fn ask(&self) -> Result<Tenure, StoreError> {
        let record = self.store.read_note::<Record>(&self.name())?;
        let Some(record) = record.filter(|it| it.address != self.own.address) else {
            return Ok(Tenure::Undisputed);
        };
        if self.is_barred_by(&record) {
            return Ok(Tenure::LeftFor(record.address));
        } else if self.own.moves_from.is_none() {
            return Ok(Tenure::Undisputed);
        } else if self.answered()? == Some(self.own.boot) {
            return Ok(Tenure::RunsAt(record.address));
        } else if record.asker != Some(self.own.boot) {
            self.write(&self.name(), &Record { asker: Some(self.own.boot), ..record })?;
        }
        Ok(Tenure::Unanswered)
    }

    /// Records the move, if the question is still unanswered and the folder is of the node's latest start.
    /// Call it only once the other has had its time.
    pub fn take(&self) -> Result<Tenure, StoreError> {
        let tenure = self.ask()?;
        if tenure != Tenure::Unanswered {
            return Ok(tenure);
        }
        let record = self.store.read_note::<Record>(&self.name())?;
        if record.as_ref().map(|it| it.start) <= self.own.moves_from {
            self.record(true, record)?;
        }
        Ok(Tenure::Undisputed)
    }

    /// For a process that runs, and has no question open. It answers whoever asks, and records its start.
    pub fn hold(&self) -> Result<Tenure, StoreError> {
        self.answer_or(|record| match record {
            Some(it) if it.start >= self.own.start => Ok(()),
            Some(it) => self.record(it.has_moved && it.address == self.own.address, Some(it)),
            None => self.record(false, None),
        })
    }

    /// For one that is shut and has never served. It answers too, but takes its start out of the record.
    pub fn withdraw(&self) -> Result<Tenure, StoreError> {
        let is_own = |it: &Record| it.start == self.own.start && it.address == self.own.address;
        self.answer_or(|record| match record.filter(is_own) {
            Some(Record { replaced: Some(replaced), .. }) => self.write(&self.name(), &replaced),
            Some(_) => self.store.root().delete(&self.name()),
            None => Ok(()),
        })
    }

    fn answer_or(
        &self,
        update: impl FnOnce(Option<Record>) -> Result<(), StoreError>,
    ) -> Result<Tenure, StoreError> {
        match self.store.read_note::<Record>(&self.name())? {
            Some(record) if self.is_barred_by(&record) => {
                return Ok(Tenure::LeftFor(record.address));
            }
            Some(Record { asker: Some(asker), .. })
                if asker != self.own.boot && self.answered()? != Some(asker) =>
            {
                self.write(&self.answer_name(), &Answer { asker })?;
            }
            record => update(record)?,
        }
        Ok(Tenure::Undisputed)
    }

    fn is_barred_by(&self, record: &Record) -> bool {
        record.has_moved && record.address != self.own.address && record.disk >= self.own.disk
    }

    fn record(&self, has_moved: bool, replaced: Option<Record>) -> Result<(), StoreError> {
        let replaced = replaced.map(|it| Box::new(Record { asker: None, replaced: None, ..it }));
        let Resident { disk, start, address, .. } = self.own.clone();
        self.write(&self.name(), &Record { disk, start, address, has_moved, asker: None, replaced })
    }

    fn answered(&self) -> Result<Option<u64>, StoreError> {
        Ok(self.store.read_note::<Answer>(&self.answer_name())?.map(|it| it.asker))
    }

    fn write(&self, name: &str, note: &impl Serialize) -> Result<(), StoreError> {
        self.store.root().put(name, envelope::wrap_json(note))
    }

    fn name(&self) -> String {
        format!("nodes/{}", self.node)
    }

    fn answer_name(&self) -> String {
        format!("nodes/{}-answer", self.node)
    }
}

#[cfg(test)]
fn starts_at_one_store() -> impl Fn(&str, u64, u64, Option<u64>) -> Residence {
    let memory = std::sync::Arc::new(crate::MemoryStore::default());
    let store = SharedStore::new(memory, "test".into(), crank_kernel::Settings::new(1));
    store.claim().unwrap();
    move |address: &str, disk, start, moves_from| {
        let own = Resident { disk, start, boot: start, address: address.into(), moves_from };
        Residence::new(store.clone(), NodeId(1), own)
    }
}

#[test]
fn a_move_is_recorded_after_an_attempt_that_stayed_shut() {
    let at = starts_at_one_store();
    at("here", 1, 2, None).hold().unwrap();
    for stale in [at("there", 2, 3, Some(1)), at("there", 2, 4, None)] {
        stale.take().and(stale.hold()).and(stale.withdraw()).unwrap();
    }
    at("there", 2, 5, Some(2)).take().unwrap();
    assert_eq!(at("here", 1, 6, None).ask(), Ok(Tenure::LeftFor("there".into())));
}

#[test]
fn a_start_that_stays_shut_takes_back_its_own_move_and_no_other() {
    let at = starts_at_one_store();
    at("first", 1, 1, None).hold().and(at("here", 2, 2, Some(1)).take()).unwrap();
    let (snapshot, live) = (at("there", 3, 3, Some(2)), at("here", 2, 4, None));
    snapshot.take().and(snapshot.withdraw()).and(snapshot.withdraw()).unwrap();
    assert_eq!(live.ask(), Ok(Tenure::Undisputed));

    live.hold().and(live.withdraw()).unwrap();
    assert_eq!(at("first", 1, 5, None).ask(), Ok(Tenure::LeftFor("here".into())));
}

#[test]
fn only_a_copy_of_the_latest_start_that_has_asked_in_vain_bars_another() {
    let at = starts_at_one_store();
    let (original, undisputed) = (at("here", 1, 2, None), Ok(Tenure::Undisputed));
    assert_eq!(at("drill", 2, 1, Some(0)).hold(), undisputed);
    assert_eq!(original.hold(), undisputed);

    let copy = at("there", 2, 3, Some(2));
    assert_eq!(copy.ask(), Ok(Tenure::Unanswered));
    assert_eq!(original.hold(), undisputed);
    assert_eq!(copy.take(), Ok(Tenure::RunsAt("here".into())));

    for stale in [at("there", 2, 4, Some(1)), at("there", 2, 5, None)] {
        assert!([stale.take(), stale.hold(), stale.hold()].iter().all(|it| *it == undisputed));
        assert_eq!(original.hold(), undisputed);
    }

    assert_eq!(at("here", 1, 6, None).hold(), undisputed);
    assert_eq!(at("there", 2, 7, Some(6)).take(), undisputed);
    for left in [original.hold(), original.ask(), at("elsewhere", 2, 8, Some(6)).ask()] {
        assert_eq!(left, Ok(Tenure::LeftFor("there".into())));
    }
    assert_eq!(at("here", 3, 9, Some(7)).ask(), Ok(Tenure::Unanswered));
}
