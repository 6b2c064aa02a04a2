//! Many requests in flight for one task.
//!
//! With thousands in flight, a request's future has left the cache by the time that its answer comes, and fetching it is most
//! of what the request costs. So here the first attempt has no future: the links put what it was told in one queue. Only a
//! request that needs more than that attempt gets a task, which goes on as [`Client::send`] would.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use slab::Slab;
use tokio::task::JoinSet;

use crate::client::{Begun, FirstAttempt};
use crate::recipient::{Queue, Recipient};
use crate::{Answer, Client, Error, Request};

/// Requests that are in flight together, each with a tag of the caller's. [`Client::bulk`] makes one.
///
/// Each is sent and retried as by [`Client::send`], for less CPU. It has no bound of its own, and failed attempts are repeated
/// only while [`next_ended`](Self::next_ended) is being called. To drop it is to drop the sending of all that are left.
pub struct Bulk<T> {
    client: Client,
    first_attempts: Slab<(Request, Begun, T)>,
    told: Arc<Queue>,
    /// The tags of the requests that have a task.
    tags: Slab<T>,
    tasks: JoinSet<Ended<usize>>,
}

/// A request of a [`Bulk`] that has ended.
#[derive(Debug)]
pub struct Ended<T> {
    /// The request, which may be sent again if its outcome is unknown.
    pub request: Request,
    /// What it was pushed with.
    pub tag: T,
    /// What [`Client::send`] would have returned.
    pub result: Result<Answer, Box<Error>>,
}

impl<T> Bulk<T> {
    pub(crate) fn new(client: Client) -> Self {
        let (first_attempts, told, tags, tasks) = Default::default();
        Self { client, first_attempts, told, tags, tasks }
    }

    /// How many requests were pushed and have not come back.
    pub fn len(&self) -> usize {
        self.first_attempts.len() + self.tags.len()
    }

    /// Whether all have come back.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Begins to send a request. Its line leaves once this task waits for something.
    pub fn push(&mut self, request: Request, tag: T) {
        let place = self.first_attempts.vacant_entry();
        match self.client.begin(&request, || Recipient::queue(&self.told, place.key())) {
            Some(begun) => _ = place.insert((request, begun, tag)),
            None => self.spawn(request, tag, None),
        }
    }

    /// Waits until some requests have ended, and appends them to `ended`. It waits for ever if none is in flight.
    /// Nothing is lost if it is dropped.
    pub async fn next_ended(&mut self, ended: &mut Vec<Ended<T>>) {
        poll_fn(|context| self.poll_ended(context, ended)).await
    }

    fn poll_ended(&mut self, context: &mut Context<'_>, ended: &mut Vec<Ended<T>>) -> Poll<()> {
        let (before, all_told) = (ended.len(), self.told.take(context));
        // Touched in a row, they are all on their way from memory at once.
        for (place, _) in &all_told {
            std::hint::black_box(self.first_attempts[*place].0.may_be_saved());
        }
        for (place, told) in all_told {
            let (request, begun, tag) = self.first_attempts.remove(place);
            match told {
                Some(Ok(answer)) if self.client.ends_with(&request, &begun, &answer) => {
                    ended.push(Ended { request, tag, result: Ok(answer) })
                }
                told => self.spawn(request, tag, Some(Box::new(FirstAttempt { begun, told }))),
            }
        }
        while let Poll::Ready(Some(joined)) = self.tasks.poll_join_next(context) {
            let Ended { request, tag, result } = joined.expect("the runtime outlives its client");
            ended.push(Ended { request, tag: self.tags.remove(tag), result });
        }
        if ended.len() > before { Poll::Ready(()) } else { Poll::Pending }
    }

    fn spawn(&mut self, request: Request, tag: T, first: Option<Box<FirstAttempt>>) {
        let (client, tag) = (self.client.clone(), self.tags.insert(tag));
        self.tasks.spawn(async move {
            let result = client.send_after(&request, first).await.map_err(Box::new);
            Ended { request, tag, result }
        });
    }
}
