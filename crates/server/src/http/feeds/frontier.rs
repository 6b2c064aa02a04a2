//! How far the kernels have come, on their leaders' word.
//!
//! An index that is cut off says for ever that there is no news. So a reader that finds none holds the indexes to this.

use std::sync::Arc;

use crank_index::Place;
use crank_kernel::{Command, KernelId, Subject};
use crank_node::Operation;
use futures_util::future::{join_all, try_join_all};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::reader::last_places;
use crate::http::ApiState;
use crate::http::error::ApiError;
use crate::indexer::{PageWanted, wall_time};
use crate::timeouts::indexer::{FRONTIER_PAUSE, FRONTIER_RETRY_PAUSE, HURRY_LIMIT, IDLE_MAX_MS};

type Ends = Result<Arc<[Place]>, ApiError>;

/// The last [`ends`] that this node's readers have shared, and until when they serve.
#[derive(Default)]
pub struct Frontier(Mutex<Option<(Instant, Ends)>>);

impl Frontier {
    pub async fn recent(&self, api: &Arc<ApiState>) -> Ends {
        let (asked, mut last) = (Instant::now(), self.0.lock().await);
        if let Some((_, ends)) = last.as_ref().filter(|(until, _)| asked < *until) {
            return ends.clone();
        }
        let ends = ends(api, None).await.map(Arc::from);
        let pause = if ends.is_ok() { FRONTIER_PAUSE } else { FRONTIER_RETRY_PAUSE };
        last.insert((Instant::now() + pause, ends)).1.clone()
    }
}

/// Where each kernel's last batch ends. If a client asks, all that anyone had an answer of lies before these places.
///
/// No cursor gets past the idlest kernel, so one that has long been idle logs a batch first. Or else cursors would expire there.
pub async fn ends(api: &Arc<ApiState>, principal: Option<&str>) -> Result<Vec<Place>, ApiError> {
    let ends = ends_as_they_are(api, principal).await?;
    let now = ends.iter().map(|end| end.time).fold(wall_time(), Ord::max);
    let idle = ends.iter().filter(|end| now.0 - end.time.0 > IDLE_MAX_MS);
    let tick =
        |end: &Place| api.inbox.perform(end.kernel, Operation::Command(Command::Tick), HURRY_LIMIT);
    let ticks = Vec::from_iter(idle.map(tick));
    if join_all(ticks).await.is_empty() { Ok(ends) } else { ends_as_they_are(api, principal).await }
}

async fn ends_as_they_are(
    api: &Arc<ApiState>,
    principal: Option<&str>,
) -> Result<Vec<Place>, ApiError> {
    let last_page = async |kernel| {
        let at_least = match principal {
            Some(_) => api.await_commits(kernel, Subject::Events).await?,
            None => api.latest_batch(kernel).await?,
        };
        Ok::<_, ApiError>(PageWanted { kernel, at_least, after: Place::END })
    };
    let wanted =
        try_join_all((0..api.settings.kernel.kernels).map(KernelId).map(last_page)).await?;
    last_places(api, wanted, principal).await
}
