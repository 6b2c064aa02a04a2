//! Lets a reader of one kernel see all that answered transactions have done there, whichever kernel decided them.

use crank_kernel::{Answer, BatchIndex, KernelId, Query, Subject};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::ApiState;
use super::error::ApiError;
use crate::timeouts::indexer::CATCH_UP_PAUSE;

impl ApiState {
    /// A batch of a kernel with all that was done to a subject by the requests that had their answers before this was called.
    ///
    /// It waits only for commits that are on their way, and never for a transaction to be decided.
    pub(super) async fn await_commits(
        &self,
        kernel: KernelId,
        subject: Subject,
    ) -> Result<BatchIndex, ApiError> {
        let deadline = Instant::now() + self.settings.request_timeout;
        let (Answer::Roots(roots), batch) = self.ask(kernel, Query::Roots(subject)).await? else {
            unreachable!("the answer to another question")
        };
        if roots.is_empty() {
            return Ok(batch);
        }
        let last_commit = async |root| match self.ask(root, Query::LastCommit(kernel)).await {
            Ok((Answer::LastCommit(number), _)) => Ok((root, number)),
            Ok(_) => unreachable!("the answer to another question"),
            Err(error) => Err(error.about(&format!("an open transaction of kernel {root}"))),
        };
        let awaited = try_join_all(roots.into_iter().map(last_commit)).await?;
        loop {
            let (Answer::Streams(streams), batch) = self.ask(kernel, Query::Streams).await? else {
                unreachable!("the answer to another question")
            };
            let received = |root| streams.iter().find(|it| it.peer == root).map(|it| it.received);
            match awaited.iter().find(|(root, number)| received(*root) < *number) {
                None => return Ok(batch),
                Some(_) if Instant::now() < deadline => sleep(CATCH_UP_PAUSE).await,
                Some((root, _)) => {
                    return Err(ApiError::unavailable(format!(
                        "kernel {root} has committed a transaction, and kernel {kernel} has not heard of that yet; try again"
                    )));
                }
            }
        }
    }
}
