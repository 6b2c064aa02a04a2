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
    disk: u64,
    address: String,
    boot: u64,
}

/// What the store says of a [`Residence`].
#[derive(Debug, PartialEq, Eq)]
pub enum Tenure {
    /// It knows of no other address.
    Undisputed,
    /// The node has run elsewhere. It has been asked whether it still does, and has not answered so far.
    Unanswered,
    /// This process must stop, for this reason.
    Lost(String),
}

#[derive(Serialize, Deserialize)]
struct Record {
    disk: u64,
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
    /// `disk` rises with each move or replacement, and `boot` tells this process from any other.
    pub fn new(store: SharedStore, node: NodeId, disk: u64, address: String, boot: u64) -> Self {
        Self { store, node, disk, address, boot }
    }

    /// Looks at the record, and asks the process that it names if that is at another address.
    pub fn ask(&self) -> Result<Tenure, StoreError> {
        self.dispute(self.store.read_note(&self.name())?)
    }

    /// The same for a process that runs. It also answers whoever asks, and sees that there is a record.
    pub fn hold(&self) -> Result<Tenure, StoreError> {
        match self.store.read_note::<Record>(&self.name())? {
            Some(record) if record.address != self.address => return self.dispute(Some(record)),
            Some(Record { asker: Some(asker), .. }) if self.answered()? != Some(asker) => {
                self.write(&self.answer_name(), &Answer { asker })?;
            }
            Some(_) => {}
            None => self.record(false)?,
        }
        Ok(Tenure::Undisputed)
    }

    /// Records the move, if the question is still unanswered. Call it only once the other has had its time.
    pub fn take(&self) -> Result<Tenure, StoreError> {
        match self.ask()? {
            Tenure::Unanswered => self.record(true).map(|()| Tenure::Undisputed),
            tenure => Ok(tenure),
        }
    }

    fn dispute(&self, record: Option<Record>) -> Result<Tenure, StoreError> {
        let Some(record) = record.filter(|it| it.address != self.address) else {
            return Ok(Tenure::Undisputed);
        };
        let (node, address, name) = (self.node, &record.address, self.name());
        if record.has_moved && record.disk >= self.disk {
            return Ok(Tenure::Lost(format!(
                "node {node} has moved to {address}, as the shared store shows, since this folder was copied \
                 or left behind; to move it, copy the folder that it has there; if that is lost or will never \
                 run again, delete the file `{name}` in the store"
            )));
        }
        if self.answered()? == Some(self.boot) {
            return Ok(Tenure::Lost(format!(
                "node {node} still runs at {address}, and has answered through the shared store; to \
                 move the node, stop it there first, and then copy its folder"
            )));
        }
        if record.asker != Some(self.boot) {
            self.write(&name, &Record { asker: Some(self.boot), ..record })?;
        }
        Ok(Tenure::Unanswered)
    }

    fn record(&self, has_moved: bool) -> Result<(), StoreError> {
        let (disk, address) = (self.disk, self.address.clone());
        self.write(&self.name(), &Record { disk, address, has_moved, asker: None })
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
fn only_a_process_that_has_asked_in_vain_bars_another() {
    let memory = std::sync::Arc::new(crate::MemoryStore::default());
    let store = SharedStore::new(memory, "test".into(), crank_kernel::Settings::new(1));
    store.claim().unwrap();
    let at = |address: &str, disk, boot| {
        Residence::new(store.clone(), NodeId(1), disk, address.into(), boot)
    };
    let is_lost = |tenure| matches!(tenure, Ok(Tenure::Lost(_)));
    assert_eq!(at("drill", 2, 1).hold().unwrap(), Tenure::Undisputed);
    let (original, copy, moved) = (at("here", 1, 2), at("there", 2, 3), at("there", 2, 4));
    assert_eq!(original.take().unwrap(), Tenure::Undisputed);

    assert_eq!(copy.ask().unwrap(), Tenure::Unanswered);
    assert_eq!(original.hold().unwrap(), Tenure::Undisputed);
    assert!(is_lost(copy.take()));

    assert_eq!(moved.take().unwrap(), Tenure::Undisputed);
    assert!(is_lost(original.hold()) && is_lost(at("elsewhere", 2, 5).ask()));
    assert_eq!(at("there", 1, 6).ask().unwrap(), Tenure::Undisputed);
    assert_eq!(at("here", 3, 7).ask().unwrap(), Tenure::Unanswered);
}
