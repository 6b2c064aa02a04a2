//! What nodes ask of each other's indexes, and how this one answers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crank_index::{
    Audience, Edges, EndsAround, Entry, Index, KeyState, Page, Place, StoreError, Stretch,
    Unanswered,
};
use crank_kernel::{
    ActorId, BatchIndex, BranchBooks, Command, KernelId, KeyDigest, Query, RequestId,
};
use crank_node::{Freshness, Operation, Reply};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Indexer;
use super::backfill::lacks;
use crate::crash::catch_panic;
use crate::timeouts::indexer::{CATCH_UP_LIMIT, CATCH_UP_PAUSE, HURRY_LIMIT, QUIET_AFTER};

/// Leaves room among a node's open questions for those that keep the cluster together.
static QUESTIONS: Semaphore = Semaphore::const_new(128);
/// Reads that may be under way. Each holds a thread.
static READS: Semaphore = Semaphore::const_new(8);
/// An answer takes no further page once it is this large.
const ANSWER_BYTES: usize = 16 << 20;
/// How much of its runs an index gives to another at once.
const STRETCH_BYTES: usize = 2 << 20;

/// For one node's index. It answers only from a kernel that has reached `at_least`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Question {
    Key {
        kernel: KernelId,
        at_least: BatchIndex,
        key: KeyDigest,
    },
    Pages {
        pages: Vec<PageWanted>,
        audience: Audience,
        page_bytes: usize,
        /// The reader waits for every kernel to pass this place.
        awaited: Place,
    },
    /// What an actor's branch owned at the cut after a batch.
    Branch {
        kernel: KernelId,
        batch: BatchIndex,
        actor: ActorId,
    },
    /// The ends of a name on both sides of a place, and since another.
    Ends {
        kernel: KernelId,
        at_least: BatchIndex,
        actor: ActorId,
        since: Place,
        at: Place,
    },
    /// Runs for the asker's gap.
    Stretch(KernelId, Edges),
    /// Whether this node's history has no intact copy of a batch.
    Lacks(KernelId, BatchIndex),
    /// Whether a key was used before the kernel's last upgrade.
    UsedBeforeUpgrade(KernelId, KeyDigest),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PageWanted {
    pub kernel: KernelId,
    pub at_least: BatchIndex,
    pub after: Place,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    Key(Result<KeyState, Unanswered>),
    /// In the order asked, but perhaps not all.
    Pages(Vec<Result<Page, Unanswered>>),
    Busy,
    Branch(Option<BranchBooks>),
    Ends(Result<EndsAround, Unanswered>),
    Stretch(Result<Stretch, Unanswered>),
    Lacks(bool),
    UsedBeforeUpgrade(Result<bool, Unanswered>),
}

impl Indexer {
    pub async fn answer(self: &Arc<Self>, question: Question) -> Answer {
        let Ok(_open) = QUESTIONS.try_acquire() else { return Answer::Busy };
        match question {
            Question::Key { kernel, at_least, key } => {
                self.catch_up(vec![(kernel, at_least)], Place::START).await;
                self.read(move |index| Answer::Key(index.find(kernel, at_least, key))).await
            }
            Question::Branch { kernel, batch, actor } => {
                self.catch_up(vec![(kernel, batch.next())], Place::START).await;
                let read = move |index: &Index| {
                    let books = index.branch_books(kernel, batch).ok().flatten();
                    Answer::Branch(books.map(|books| books.only(&actor)))
                };
                self.read(read).await
            }
            Question::Ends { kernel, at_least, actor, since, at } => {
                self.catch_up(vec![(kernel, at_least)], Place::START).await;
                let history = self.histories.get(kernel);
                let read = move |index: &Index| {
                    let mut found = index.ends_around((kernel, at_least), &actor, since, at);
                    if let Ok(ends) = &mut found
                        && (ends.previous.is_some() || ends.next.is_some())
                        && let Some(summary) = history.and_then(|it| it.summary())
                    {
                        ends.note_upgrade(summary.seam);
                    }
                    Answer::Ends(found)
                };
                self.read(read).await
            }
            Question::Stretch(kernel, edges) => {
                let read =
                    move |it: &Index| Answer::Stretch(it.stretch(kernel, edges, STRETCH_BYTES));
                let answer = self.read(read).await;
                let _ = self.bell.try_send(());
                answer
            }
            Question::Lacks(kernel, batch) => {
                let history = self.histories.get(kernel);
                self.read(move |_| Answer::Lacks(history.is_some_and(|it| lacks(&it, batch)))).await
            }
            Question::UsedBeforeUpgrade(kernel, key) => {
                let history = self.histories.get(kernel);
                let read = move |index: &Index| {
                    let summary = history.and_then(|it| it.summary()).ok_or(Unanswered::Behind);
                    Answer::UsedBeforeUpgrade(
                        summary.and_then(|it| index.was_used_by(kernel, it.seam, key)),
                    )
                };
                self.read(read).await
            }
            Question::Pages { pages, audience, page_bytes, awaited } => {
                self.catch_up(pages.iter().map(|it| (it.kernel, it.at_least)).collect(), awaited)
                    .await;
                let read = move |index: &Index| {
                    let mut bytes = 0;
                    let pages =
                        pages.into_iter().map_while(|PageWanted { kernel, at_least, after }| {
                            let read =
                                || index.page((kernel, at_least), after, &audience, page_bytes);
                            let page = (bytes < ANSWER_BYTES).then(read)?;
                            bytes += page
                                .iter()
                                .flat_map(Page::entries)
                                .map(Entry::weight)
                                .sum::<usize>();
                            Some(page)
                        });
                    Answer::Pages(pages.collect())
                };
                self.read(read).await
            }
        }
    }

    /// Waits a moment for the kernels that lack a batch, and for those that have fallen quiet before the awaited place.
    async fn catch_up(self: &Arc<Self>, mut kernels: Vec<(KernelId, BatchIndex)>, awaited: Place) {
        let is_quiet = |kernel| {
            let head = self.index.head(kernel);
            head.is_none_or(|(head, since)| head < awaited && since.elapsed() >= QUIET_AFTER)
        };
        let is_late = |&(kernel, at_least): &(KernelId, BatchIndex)| {
            is_quiet(kernel)
                || self.index.head(kernel).is_some_and(|(head, _)| head.batch < at_least)
        };
        let deadline = Instant::now() + CATCH_UP_LIMIT;
        kernels.retain(is_late);
        for &(kernel, at_least) in &kernels {
            if self.is_hurried.get(kernel.0 as usize).is_some_and(|it| !it.swap(true, Relaxed)) {
                tokio::spawn(
                    Arc::clone(self).hurry(kernel, (!is_quiet(kernel)).then_some(at_least)),
                );
            }
        }
        while !kernels.is_empty() && Instant::now() < deadline {
            sleep(CATCH_UP_PAUSE).await;
            kernels.retain(is_late);
        }
    }

    /// Has the replica here release a batch soon: the one given, or else a new one that only moves the kernel's time on.
    /// A follower hears of a release with the next heartbeat, but at once if a read waits for it.
    async fn hurry(self: Arc<Self>, kernel: KernelId, mut batch: Option<BatchIndex>) {
        let perform = |operation| self.inbox.perform(kernel, operation, HURRY_LIMIT);
        if batch.is_none()
            && let Reply::Done(tick) = perform(Operation::Command(Command::Tick)).await
        {
            batch = Some(tick);
        }
        match batch {
            Some(batch) => {
                drop(perform(Operation::Read(Query::Ping, Freshness::AtLeast(batch))).await)
            }
            None => sleep(QUIET_AFTER).await,
        }
        self.is_hurried[kernel.0 as usize].store(false, Relaxed);
    }

    /// The actor and method that a request has called, if this index keeps them.
    pub async fn handler(
        self: &Arc<Self>,
        request: RequestId,
    ) -> Result<Option<(ActorId, String)>, Unanswered> {
        self.catch_up(vec![(request.kernel, request.batch)], Place::START).await;
        self.try_read(move |index| index.handler(request)).await.unwrap_or(Err(Unanswered::Behind))
    }

    async fn read(
        self: &Arc<Self>,
        read: impl FnOnce(&Index) -> Answer + Send + 'static,
    ) -> Answer {
        self.try_read(read).await.unwrap_or(Answer::Busy)
    }

    async fn try_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Index) -> T + Send + 'static,
    ) -> Option<T> {
        let (turn, indexer) = (READS.acquire().await, Arc::clone(self));
        let read = move || {
            let answer = catch_panic(|| read(&indexer.index));
            drop(turn);
            answer.map_err(|panic| indexer.index.note_failure(StoreError::Damaged(panic))).ok()
        };
        tokio::task::spawn_blocking(read).await.ok().flatten()
    }
}
