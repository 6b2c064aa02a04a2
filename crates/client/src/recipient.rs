//! Who waits for what one attempt is told.

use std::sync::Arc;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::pipeline::Told;

/// It is told once. If it is dropped instead, whoever waits learns that.
#[derive(Debug)]
pub(crate) enum Recipient {
    Future(oneshot::Sender<Told>),
    Queue(Place),
}

/// What the attempts of one [`Bulk`](crate::Bulk) were told, each with its number. Nothing stands for one that was dropped.
#[derive(Debug, Default)]
pub(crate) struct Queue(Mutex<Waiting>);

#[derive(Debug, Default)]
struct Waiting {
    told: Vec<(usize, Option<Told>)>,
    waker: Option<Waker>,
}

/// One attempt's right to add to a queue.
#[derive(Debug)]
pub(crate) struct Place {
    queue: Option<Arc<Queue>>,
    number: usize,
}

impl Recipient {
    pub fn future() -> (Self, oneshot::Receiver<Told>) {
        let (tell, told) = oneshot::channel();
        (Self::Future(tell), told)
    }

    pub fn queue(queue: &Arc<Queue>, number: usize) -> Self {
        Self::Queue(Place { queue: Some(Arc::clone(queue)), number })
    }

    pub fn tell(self, told: Told) {
        match self {
            Self::Future(tell) => drop(tell.send(told)),
            Self::Queue(mut place) => place.fill(Some(told)),
        }
    }
}

impl Queue {
    /// Takes all that was told, and has the task woken by the next.
    pub fn take(&self, context: &Context<'_>) -> Vec<(usize, Option<Told>)> {
        let mut waiting = self.0.lock();
        waiting.waker = Some(context.waker().clone());
        match waiting.told.len() {
            0 => Vec::new(),
            count => std::mem::replace(&mut waiting.told, Vec::with_capacity(count.min(256))),
        }
    }
}

impl Place {
    fn fill(&mut self, told: Option<Told>) {
        let Some(queue) = self.queue.take() else { return };
        let mut waiting = queue.0.lock();
        waiting.told.push((self.number, told));
        let waker = waiting.waker.take();
        drop(waiting);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.fill(None);
    }
}

#[test]
fn a_queue_learns_of_each_attempt_once_even_if_it_is_dropped() {
    let queue = Arc::default();
    Recipient::queue(&queue, 3).tell(Err(crate::api::Problem::unsent("")));
    drop(Recipient::queue(&queue, 4));
    let told = queue.take(&Context::from_waker(Waker::noop()));
    assert!(matches!(told[..], [(3, Some(Err(_))), (4, None)]));
}
