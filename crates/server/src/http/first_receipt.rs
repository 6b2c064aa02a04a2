//! Gives the repeat of a running call the receipt that its first attempt got.
//!
//! A leader has only recent hashes in memory, and otherwise names the batch of the repeat. The index has the first.

use crank_index::KeyState;
use crank_node::Reply;
use tokio::time::Instant;

use super::ApiState;
use super::lookup::find;
use crate::timeouts::indexer::RECEIPT_PATIENCE;

/// Whether it says that a call is saved, but names another batch than the one that saved it.
pub fn is_missing_from(reply: &Reply) -> bool {
    matches!(reply, Reply::Saved(request, batch, _) if request.batch != *batch)
}

/// If no index answers in time, the reply stays as it is. The client then hears that its call is saved, but gets no hash.
pub async fn restore(api: &ApiState, principal: &str, reply: Reply) -> Reply {
    let Reply::Saved(request, ..) = reply else { return reply };
    let deadline = Instant::now() + RECEIPT_PATIENCE;
    match find(api, (request.kernel, request.batch), (principal, request.key), deadline).await {
        Ok(KeyState::Running(first, hash)) if first == request => {
            Reply::Saved(request, request.batch, hash)
        }
        _ => reply,
    }
}
