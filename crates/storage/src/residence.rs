//! Where each node runs, as the shared store has it.
//!
//! Two processes of one node may reach no common peer: the folders that a whole cluster has left behind, or copies that are tried
//! on another network. They still meet at the store. A process at a new address asks there whether the node still runs, and gives
//! way if it is answered. Otherwise it records the move, and the folder that it has left behind gives way from then on.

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
        if record.map(|it| it.start) <= self.own.moves_from {
            self.record(true)?;
        }
        Ok(Tenure::Undisputed)
    }

    /// For a process that runs, and has no question open. It answers whoever asks, and records its start.
    pub fn hold(&self) -> Result<Tenure, StoreError> {
        match self.store.read_note::<Record>(&self.name())? {
            Some(record) if self.is_barred_by(&record) => {
                return Ok(Tenure::LeftFor(record.address));
            }
            Some(Record { asker: Some(asker), .. }) if self.answered()? != Some(asker) => {
                self.write(&self.answer_name(), &Answer { asker })?;
            }
            Some(record) if record.start >= self.own.start => {}
            Some(record) => self.record(record.has_moved && record.address == self.own.address)?,
            None => self.record(false)?,
        }
        Ok(Tenure::Undisputed)
    }

    fn is_barred_by(&self, record: &Record) -> bool {
        record.has_moved && record.address != self.own.address && record.disk >= self.own.disk
    }

    fn record(&self, has_moved: bool) -> Result<(), StoreError> {
        let Resident { disk, start, address, .. } = self.own.clone();
        self.write(&self.name(), &Record { disk, start, address, has_moved, asker: None })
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

#[test]
fn only_a_copy_of_the_latest_start_that_has_asked_in_vain_bars_another() {
    let memory = std::sync::Arc::new(crate::MemoryStore::default());
    let store = SharedStore::new(memory, "test".into(), crank_kernel::Settings::new(1));
    store.claim().unwrap();
    let at = |address: &str, disk, start, moves_from| {
        let own = Resident { disk, start, boot: start, address: address.into(), moves_from };
        Residence::new(store.clone(), NodeId(1), own)
    };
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
