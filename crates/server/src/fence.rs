//! Stops a cluster that was taken for dead, once another has been restored from its shared store.
//!
//! An export notes the store that it was taken from. A restore leaves a file there, for which the old nodes keep looking.

use crank_storage::{ObjectStore, SharedStore, Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::timeouts::custody::ROUND;

/// In an export: the store's cluster, and on the next line its place.
const SOURCE: &str = "source";

/// The cluster whose place a restored one takes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    cluster: String,
    store: String,
    successor: String,
}

/// Notes in an export which shared store it was taken from.
pub fn note_source(export: &dyn Store, location: &str) -> Result<(), StoreError> {
    let origin = ObjectStore::open(location)?;
    if !SharedStore::is_in(&origin)? {
        // It is another export.
        return origin.get(SOURCE)?.map_or(Ok(()), |note| export.put(SOURCE, note));
    }
    export.put(SOURCE, format!("{}\n{location}", open(location)?.cluster()).into())
}

impl Predecessor {
    /// The cluster from whose store an export was taken, if it was taken from one.
    pub fn of(export: &str, successor: String) -> Result<Option<Self>, StoreError> {
        let source = ObjectStore::open(export)?.get(SOURCE)?.unwrap_or_default();
        let source = String::from_utf8_lossy(&source);
        let found = source.rsplit_once('\n').map(|(cluster, store)| (cluster.into(), store.into()));
        Ok(found.map(|(cluster, store)| Self { cluster, store, successor }))
    }

    /// Tells it to stop, unless another cluster has that place by now.
    fn fence(&self) -> Result<(), StoreError> {
        let store = open(&self.store)?;
        if store.cluster() == self.cluster && store.why_fenced().is_none() {
            store.fence(&self.successor)?;
            tracing::info!("has told the old cluster to stop, through its shared store");
        }
        Ok(())
    }
}

/// Tries until a cluster is fenced. Its store may have failed together with its nodes, and come back with them.
pub(crate) async fn keep_raising(predecessor: Option<Predecessor>) {
    while let Some(old) = predecessor.clone()
        && let Ok(Err(_)) = spawn_blocking(move || old.fence()).await
    {
        sleep(ROUND).await;
    }
}

/// Ends the process once this node's cluster is fenced.
pub(crate) async fn keep_looking(store: Option<SharedStore>) -> ! {
    while let Some(store) = store.clone() {
        let _ = spawn_blocking(move || exit_if_raised(&store)).await;
        sleep(ROUND).await;
    }
    std::future::pending().await
}

pub(crate) fn exit_if_raised(store: &SharedStore) {
    if let Some(why) = store.why_fenced() {
        exit(&why);
    }
}

/// Nothing is handed over, since that would confirm more requests.
pub(crate) fn exit(why: &str) -> ! {
    tracing::error!("stopping: {why}");
    crate::Stderr::drain();
    std::process::exit(2)
}

fn open(location: &str) -> Result<SharedStore, StoreError> {
    SharedStore::open(std::sync::Arc::new(ObjectStore::open(location)?))
}
