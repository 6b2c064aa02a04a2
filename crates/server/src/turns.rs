//! A bound on work under way, at which no principal waits behind another's backlog.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// Each principal has a line of its own, of which only the first few stand in the common one.
///
/// Invariant: a principal has a line exactly while it has a [`Turn`], whether that has come or not.
pub struct Turns {
    at_once: usize,
    common: Semaphore,
    lines: Mutex<BTreeMap<String, Line>>,
}

struct Line {
    front: Arc<Semaphore>,
    length: usize,
}

/// Lasts until it is dropped.
pub struct Turn<'a> {
    turns: &'a Turns,
    principal: String,
    permits: Option<(SemaphorePermit<'a>, OwnedSemaphorePermit)>,
}

impl Turns {
    pub const fn new(at_once: usize) -> Self {
        Self { at_once, common: Semaphore::const_new(at_once), lines: Mutex::new(BTreeMap::new()) }
    }

    /// How many turns a principal has or waits for.
    pub fn wanted_by(&self, principal: &str) -> usize {
        self.lines.lock().get(principal).map_or(0, |line| line.length)
    }

    pub async fn take(&self, principal: &str) -> Turn<'_> {
        let front = {
            let mut lines = self.lines.lock();
            let empty = || Line { front: Arc::new(Semaphore::new(self.at_once)), length: 0 };
            let line = lines.entry(principal.to_owned()).or_insert_with(empty);
            line.length += 1;
            Arc::clone(&line.front)
        };
        let mut turn = Turn { turns: self, principal: principal.to_owned(), permits: None };
        let own = front.acquire_owned().await.ok();
        turn.permits = self.common.acquire().await.ok().zip(own);
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        drop(self.permits.take());
        let mut lines = self.turns.lines.lock();
        let line = lines.get_mut(&self.principal).expect("it stands in that line");
        line.length -= 1;
        if line.length == 0 {
            lines.remove(&self.principal);
        }
    }
}

#[tokio::test]
async fn a_principal_does_not_wait_behind_the_backlog_of_another() {
    let (turns, served) = (Turns::new(2), Mutex::new(Vec::new()));
    let work = async |principal| {
        let _turn = turns.take(principal).await;
        served.lock().push(principal);
        tokio::task::yield_now().await;
    };
    futures_util::future::join_all(["busy"; 20].into_iter().chain(["other"]).map(work)).await;
    assert!(served.lock()[..4].contains(&"other"), "{served:?}");
    assert!(turns.lines.lock().is_empty());
}
