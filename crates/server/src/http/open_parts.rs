//! Lets a reader of one kernel see all that answered transactions have done there, whichever kernel decided them.

use crank_kernel::{Answer, BatchIndex, KernelId, Query, StreamPosition, Subject};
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
        self.await_frames(kernel, &awaited, "committed a transaction").await
    }

    /// Waits until a peer has had all that a kernel has sent to it, and the kernel has had the answers.
    pub(super) async fn await_round_trip(
        &self,
        kernel: KernelId,
        peer: KernelId,
    ) -> Result<(), ApiError> {
        for (from, to, deed) in [(kernel, peer, "destroyed an actor"), (peer, kernel, "answered")] {
            let sent =
                self.streams_of(from).await?.0.iter().find(|it| it.peer == to).map(|it| it.sent);
            self.await_frames(to, &[(from, sent)], deed).await?;
        }
        Ok(())
    }

    async fn streams_of(
        &self,
        kernel: KernelId,
    ) -> Result<(Vec<StreamPosition>, BatchIndex), ApiError> {
        let (Answer::Streams(streams), batch) = self.ask(kernel, Query::Streams).await? else {
            unreachable!("the answer to another question")
        };
        Ok((streams, batch))
    }

    /// A batch of a kernel that has had the frames of some peers up to these numbers.
    async fn await_frames(
        &self,
        kernel: KernelId,
        awaited: &[(KernelId, Option<u64>)],
        deed: &str,
    ) -> Result<BatchIndex, ApiError> {
        let deadline = Instant::now() + self.settings.request_timeout;
        loop {
            let (streams, batch) = self.streams_of(kernel).await?;
            let received =
                |peer| streams.iter().find(|it| it.peer == peer).map_or(0, |it| it.received);
            match awaited.iter().find(|(peer, number)| received(*peer) < number.unwrap_or(0)) {
                None => return Ok(batch),
                Some(_) if Instant::now() < deadline => sleep(CATCH_UP_PAUSE).await,
                Some((peer, _)) => {
                    return Err(ApiError::unavailable(format!(
                        "kernel {peer} has {deed}, and kernel {kernel} has not heard of that yet; try again"
                    )));
                }
            }
        }
    }
}
