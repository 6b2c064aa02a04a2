//! One file in a shared store, through which a successor learns that a generation is dead, and the generation that it has ended.
//!
//! ```text
//!            ask                 a node that runs
//! (nothing) ─────▶ Asked ──────────────────────────▶ Answered     the successor gives up
//!                    └─────────────────────────────▶ Ended        nodes that come back stop
//!                         nobody has answered in time
//! ```
//!
//! Each step replaces only the very file that was read. So a cluster that answers is never ended by that question.
//! Nodes only read the file, and an idle cluster writes nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{SharedStore, Store, StoreError, Whereabouts, envelope};

/// Between two looks for an answer.
const POLL_PAUSE: Duration = Duration::from_millis(100);

/// The file of one generation's store. Every call blocks.
pub struct Succession {
    store: Arc<dyn Store>,
}

/// What came of a question.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Liveness {
    /// This node has answered.
    Alive(NodeId),
    /// Nobody has.
    Silent,
    /// The generation had ended before, and this one follows it.
    Succeeded(Whereabouts),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    /// Of these nodes, or of all.
    Asked(Option<Vec<NodeId>>),
    Answered(NodeId),
    Ended(Whereabouts),
}

impl Succession {
    /// Its name in the store.
    pub const FILE: &str = "succession.json";

    /// That of a store.
    pub fn at(shared: SharedStore) -> Self {
        Self { store: Arc::new(shared.root()) }
    }

    /// That of a cluster's store, which may be in an earlier format. Fails if the store is not that cluster's.
    pub fn of(cluster: &str, store: Arc<dyn Store>) -> Result<Self, StoreError> {
        match SharedStore::cluster_in(&*store)? {
            Some(owner) if owner == cluster => Ok(Self { store }),
            Some(owner) => Err(StoreError::Failed(format!("it is the store of {owner}"))),
            None => Err(StoreError::Failed("no cluster archives there".into())),
        }
    }

    /// The generation that has taken this one's place, if any has. It writes nothing.
    pub fn successor(&self) -> Result<Option<Whereabouts>, StoreError> {
        Ok(self.read()?.and_then(Entry::into_successor))
    }

    /// The same for a node that runs, which also answers a question that is put to it.
    pub fn attend(&self, me: NodeId) -> Result<Option<Whereabouts>, StoreError> {
        let is_for_me = |entry: Option<&Entry>| matches!(entry, Some(Entry::Asked(nodes)) if nodes.as_ref().is_none_or(|it| it.contains(&me)));
        let entry = self.read()?;
        if !is_for_me(entry.as_ref()) {
            return Ok(entry.and_then(Entry::into_successor));
        }
        self.replace_if(&Entry::Answered(me), is_for_me)?;
        self.successor()
    }

    /// Asks whether any of these nodes runs, or any at all, and waits so long for an answer.
    pub fn ask(
        &self,
        nodes: Option<Vec<NodeId>>,
        patience: Duration,
    ) -> Result<Liveness, StoreError> {
        let question = Entry::Asked(nodes);
        self.replace_if(&question, Entry::is_open)?;
        let asked_at = Instant::now();
        loop {
            let is_last_look = asked_at.elapsed() >= patience;
            match self.liveness(&question)? {
                Liveness::Silent if !is_last_look => std::thread::sleep(POLL_PAUSE),
                liveness => return Ok(liveness),
            }
        }
    }

    /// Ends the generation if the question to all its nodes is still open. Gives `Silent` if it did.
    pub fn end_if_silent(&self, successor: &Whereabouts) -> Result<Liveness, StoreError> {
        let ended = Entry::Ended(successor.clone());
        self.replace_if(&ended, |entry| entry == Some(&Entry::Asked(None)))?;
        self.liveness(&ended)
    }

    /// Ends the generation for a successor that serves already, unless another has.
    pub fn end(&self, successor: &Whereabouts) -> Result<(), StoreError> {
        self.replace_if(&Entry::Ended(successor.clone()), Entry::is_open)
    }

    /// Names another successor in place of one that is dead too.
    pub fn pass_on(&self, dead: &Whereabouts, successor: &Whereabouts) -> Result<(), StoreError> {
        let before = Entry::Ended(dead.clone());
        self.replace_if(&Entry::Ended(successor.clone()), |entry| entry == Some(&before))
    }

    /// What has become of an entry that the caller has written.
    fn liveness(&self, own: &Entry) -> Result<Liveness, StoreError> {
        match self.read()? {
            Some(entry) if entry == *own => Ok(Liveness::Silent),
            Some(Entry::Answered(node)) => Ok(Liveness::Alive(node)),
            Some(Entry::Ended(successor)) => Ok(Liveness::Succeeded(successor)),
            _ => Err(StoreError::Failed(format!("another command has changed {}", Self::FILE))),
        }
    }

    /// A damaged file says nothing, and is replaced like none.
    fn read(&self) -> Result<Option<Entry>, StoreError> {
        Ok(self.store.get(Self::FILE)?.and_then(|it| envelope::unwrap_json(&it).ok()))
    }

    fn replace_if(
        &self,
        entry: &Entry,
        is_outdated: impl Fn(Option<&Entry>) -> bool,
    ) -> Result<(), StoreError> {
        let is_outdated = |file: &[u8]| is_outdated(envelope::unwrap_json(file).ok().as_ref());
        self.store.replace_if(Self::FILE, envelope::wrap_json(entry), &is_outdated)
    }
}

impl Entry {
    fn is_open(entry: Option<&Self>) -> bool {
        !matches!(entry, Some(Self::Ended(_)))
    }

    fn into_successor(self) -> Option<Whereabouts> {
        match self {
            Self::Ended(successor) => Some(successor),
            Self::Asked(_) | Self::Answered(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    fn succession() -> Succession {
        let settings =
            crank_kernel::Settings { kernels: 1, key_window_ms: 1, quotas: Default::default() };
        let shared = SharedStore::new(Arc::new(MemoryStore::default()), "old".into(), settings);
        shared.claim().unwrap();
        Succession::at(shared)
    }

    fn cluster(name: &str) -> Whereabouts {
        Whereabouts {
            cluster: name.into(),
            ancestor: None,
            generation: 0,
            store: None,
            peers: Vec::new(),
            heeds: None,
            predecessors: Vec::new(),
        }
    }

    #[test]
    fn a_node_that_answers_at_the_last_moment_is_not_ended() {
        let file = succession();
        assert_eq!(file.ask(None, Duration::ZERO), Ok(Liveness::Silent));
        assert_eq!(file.attend(NodeId(2)), Ok(None));
        assert_eq!(file.end_if_silent(&cluster("new")), Ok(Liveness::Alive(NodeId(2))));
        assert_eq!(file.attend(NodeId(2)), Ok(None));
    }

    #[test]
    fn a_node_that_comes_too_late_learns_of_the_first_successor() {
        let file = succession();
        assert_eq!(file.ask(None, Duration::ZERO), Ok(Liveness::Silent));
        assert_eq!(file.end_if_silent(&cluster("new")), Ok(Liveness::Silent));
        let taken = Ok(Liveness::Succeeded(cluster("new")));
        assert_eq!(file.end_if_silent(&cluster("rival")), taken);
        assert_eq!(file.ask(None, Duration::ZERO), taken);
        file.end(&cluster("rival")).unwrap();
        assert_eq!(file.attend(NodeId(2)), Ok(Some(cluster("new"))));
    }

    #[test]
    fn only_the_nodes_that_are_asked_answer() {
        let (file, question) = (succession(), Entry::Asked(Some(vec![NodeId(3)])));
        file.ask(Some(vec![NodeId(3)]), Duration::ZERO).unwrap();
        file.attend(NodeId(2)).unwrap();
        assert_eq!(file.liveness(&question), Ok(Liveness::Silent));
        file.attend(NodeId(3)).unwrap();
        assert_eq!(file.liveness(&question), Ok(Liveness::Alive(NodeId(3))));
    }
}
