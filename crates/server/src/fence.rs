//! Stops a cluster that was taken for dead, once another has been restored from its shared store.
//!
//! An export notes the store that it was taken from. A restore leaves a file there, for which the old nodes keep looking.

use crank_storage::{ObjectStore, SharedStore, Store, StoreError};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::timeouts::custody::ROUND;

/// In an export: the store's cluster, and on the next line its place.
const SOURCE: &str = "source";

/// Notes in an export which shared store it was taken from.
pub fn note_source(export: &dyn Store, location: &str) -> Result<(), StoreError> {
    let origin = ObjectStore::open(location)?;
    if !SharedStore::is_in(&origin)? {
        // It is another export.
        return origin.get(SOURCE)?.map_or(Ok(()), |note| export.put(SOURCE, note));
    }
    export.put(SOURCE, format!("{}\n{location}", open(location)?.cluster()).into())
}

/// Fences the cluster from whose store an export was taken. Returns whether there was one.
pub(crate) fn raise(export: &str, successor: &str) -> Result<bool, StoreError> {
    let source = ObjectStore::open(export)?.get(SOURCE)?.unwrap_or_default();
    let source = String::from_utf8_lossy(&source);
    let Some((cluster, location)) = source.rsplit_once('\n') else { return Ok(false) };
    let store = open(location)?;
    if store.cluster() == cluster { store.fence(successor).map(|()| true) } else { Ok(false) }
}

/// Returns once this node's cluster is fenced, and says so.
pub(crate) async fn until_raised(store: Option<SharedStore>) -> String {
    while let Some(store) = store.clone() {
        if let Ok(Some(why)) = spawn_blocking(move || store.why_fenced()).await {
            return why;
        }
        sleep(ROUND).await;
    }
    std::future::pending().await
}

fn open(location: &str) -> Result<SharedStore, StoreError> {
    SharedStore::open(std::sync::Arc::new(ObjectStore::open(location)?))
}
