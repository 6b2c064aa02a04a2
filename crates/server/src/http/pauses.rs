//! Waiting until a pause or a resume has reached the branches of a vat's actors.

use crank_abi::VatId;
use crank_kernel::{Answer, Code, KernelId, Problem, Query, StreamPosition, Subject};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, timeout_at};

use super::ApiState;
use super::error::ApiError;

use crate::timeouts::http_pauses::BETWEEN_LOOKS;

const KERNELS_AT_ONCE: usize = 256;

impl ApiState {
    /// How many kernels have a branch that the pause of this vat covers.
    pub(super) async fn paused_branches(
        &self,
        home: KernelId,
        vat: VatId,
    ) -> Result<u32, ApiError> {
        let (Answer::Standing(standing), _) = self.ask(home, Query::Standing).await? else {
            unreachable!("the answer to another question")
        };
        let pause = standing.paused.iter().find(|(pause, _)| pause.vat.id == vat);
        Ok(pause.map_or(0, |(pause, _)| pause.branches))
    }

    /// Waits until no branch of a vat that has just been paused can run, and no open transaction can change any of it.
    pub(super) async fn confirm_pause(&self, home: KernelId, vat: VatId) -> Result<(), ApiError> {
        let (branches, late) = match self.paused_branches(home, vat).await {
            Ok(branches) => (branches, self.unreached_branches(home, branches).await),
            Err(_) => (0, vec![home.0]),
        };
        if late.is_empty() {
            let kernels = (0..branches).map(KernelId).filter(|it| *it != home).chain([home]);
            let waits = stream::iter(kernels).map(|kernel| self.await_parts(kernel, vat));
            return waits.buffer_unordered(KERNELS_AT_ONCE).try_collect().await;
        }
        let detail = format!(
            "the vat is paused, but the kernels {late:?} did not confirm that its branches are, so those \
             may still spend; each stops as soon as its kernel hears of the pause, so ask again to confirm it"
        );
        Err(ApiError::unknown(Problem::new(Code::Unavailable, detail)))
    }

    /// Waits until the transactions that had voted at a paused vat have been committed there, or dropped.
    async fn await_parts(&self, kernel: KernelId, vat: VatId) -> Result<(), ApiError> {
        let deadline = Instant::now() + self.settings.request_timeout;
        let silent = loop {
            match self.ask(kernel, Query::Roots(Subject::Vat(vat))).await {
                Ok((Answer::Roots(roots), _)) if roots.is_empty() => return Ok(()),
                Ok((Answer::Roots(roots), _)) if Instant::now() >= deadline => {
                    break Vec::from_iter(roots.into_iter().map(|it| it.0));
                }
                Ok(_) => sleep(BETWEEN_LOOKS).await,
                Err(_) => break vec![kernel.0],
            }
        };
        let detail = format!(
            "the vat is paused, but the kernels {silent:?} did not say how a transaction has ended that was open \
             there, so that may still change it; ask again to confirm the pause"
        );
        Err(ApiError::unknown(Problem::new(Code::Unavailable, detail)))
    }

    /// Waits until the first so many kernels have received all that the home's has sent them. Gives those that have not.
    pub(super) async fn unreached_branches(&self, home: KernelId, branches: u32) -> Vec<u32> {
        if branches == 0 {
            return Vec::new();
        }
        let deadline = Instant::now() + self.settings.request_timeout;
        let Some(streams) = self.streams(home).await else { return vec![home.0] };
        let wait = |StreamPosition { peer, sent, .. }| async move {
            let is_reached = timeout_at(deadline, self.has_received(peer, home, sent)).await;
            (is_reached != Ok(true)).then_some(peer.0)
        };
        let streams = streams.into_iter().filter(|stream| stream.peer.0 < branches);
        let waits = stream::iter(streams).map(wait).buffered(KERNELS_AT_ONCE);
        waits.filter_map(std::future::ready).collect().await
    }

    /// Waits until a kernel has received so many frames from another. It gives up if the kernel does not answer.
    async fn has_received(&self, kernel: KernelId, from: KernelId, frames: u64) -> bool {
        while let Some(streams) = self.streams(kernel).await {
            if streams.iter().any(|stream| stream.peer == from && stream.received >= frames) {
                return true;
            }
            sleep(BETWEEN_LOOKS).await;
        }
        false
    }

    async fn streams(&self, kernel: KernelId) -> Option<Vec<StreamPosition>> {
        match self.ask(kernel, Query::Streams).await.ok()? {
            (Answer::Streams(streams), _) => Some(streams),
            other => unreachable!("the answer to another question: {other:?}"),
        }
    }
}
