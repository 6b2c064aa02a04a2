//! One reader for all the clients of this node that are level with their feeds.
//!
//! The hub waits for nobody. It drops a subscriber that falls behind, and all of them if it fails. Each then goes on
//! from its own cursor with a reader of its own.

use std::collections::HashMap;
use std::sync::Arc;

use crank_index::{Audience, Cursor, Place};
use crank_kernel::ActorId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::reader::{Frame, Reader};
use crate::http::ApiState;
use crate::http::guard::{Outbox, Places};
use crate::timeouts::indexer::PROGRESS_PAUSE;

/// How many rounds a subscriber may be behind.
const UPDATES_MAX: usize = 16;

/// All of a feed's events since the last update, the cursor that they lead to, and the subscriber's charge for them.
type Update = (Vec<Arc<Frame>>, Cursor, Places);

/// Those who wait to be taken in. None while no hub runs.
#[derive(Default)]
pub struct Hub(Mutex<Option<Vec<Newcomer>>>);

struct Newcomer {
    actor: ActorId,
    start: oneshot::Sender<Place>,
    subscriber: Subscriber,
}

struct Subscriber {
    updates: mpsc::Sender<Update>,
    outbox: Outbox,
}

pub struct Subscription {
    start: oneshot::Receiver<Place>,
    updates: mpsc::Receiver<Update>,
}

#[derive(Default)]
struct Subscribers(HashMap<ActorId, Vec<Subscriber>>);

impl Hub {
    /// If no hub runs, one starts at the given cursor.
    pub fn subscribe(
        api: &Arc<ApiState>,
        actor: ActorId,
        cursor: Cursor,
        outbox: Outbox,
    ) -> Subscription {
        let (start, updates) = (oneshot::channel(), mpsc::channel(UPDATES_MAX));
        let mut newcomers = api.feeds.0.lock();
        if newcomers.is_none() {
            tokio::spawn(Self::run(Arc::clone(api), cursor));
        }
        newcomers.get_or_insert_default().push(Newcomer {
            actor,
            start: start.0,
            subscriber: Subscriber { updates: updates.0, outbox },
        });
        Subscription { start: start.1, updates: updates.1 }
    }

    async fn run(api: Arc<ApiState>, cursor: Cursor) {
        let mut reader = Reader::new(Arc::clone(&api), Audience::default(), Some(cursor));
        let (mut subscribers, mut last_progress) = (Subscribers::default(), Instant::now());
        loop {
            reader.rest().await;
            let Some(newcomers) = api.feeds.newcomers(subscribers.0.is_empty()) else { return };
            let is_progress_due = last_progress.elapsed() >= PROGRESS_PAUSE;
            if is_progress_due {
                subscribers.tell_all(reader.cursor());
                last_progress = Instant::now();
            }
            if is_progress_due || !newcomers.is_empty() {
                for Newcomer { actor, start, subscriber } in newcomers {
                    let _ = start.send(reader.cursor().place());
                    subscribers.0.entry(actor).or_default().push(subscriber);
                }
                reader.share(Audience::of(subscribers.0.keys()));
            }
            let round = reader.next().await;
            let Ok(frames) = round.and_then(|it| it.into_frames().collect::<Result<Vec<_>, _>>())
            else {
                break;
            };
            subscribers.tell(&frames, reader.cursor());
        }
        *api.feeds.0.lock() = None;
    }

    /// Gives nothing, and so ends the hub, if it has no subscriber and is to get none.
    fn newcomers(&self, is_deserted: bool) -> Option<Vec<Newcomer>> {
        let mut newcomers = self.0.lock();
        newcomers.take_if(|newcomers| is_deserted && newcomers.is_empty());
        newcomers.as_mut().map(std::mem::take)
    }
}

impl Subscription {
    /// The place after which its updates begin, unless the hub has failed.
    pub async fn start(&mut self) -> Option<Place> {
        (&mut self.start).await.ok()
    }

    pub async fn next(&mut self) -> Option<Update> {
        self.updates.recv().await
    }
}

impl Subscriber {
    /// Says whether it has room for the update.
    fn tell(&self, frames: &[Arc<Frame>], through: Cursor) -> bool {
        let held = self.outbox.hold(frames.iter().map(|frame| frame.weight()).sum());
        held.is_ok_and(|held| self.updates.try_send((frames.to_vec(), through, held)).is_ok())
    }
}

impl Subscribers {
    fn tell(&mut self, frames: &[Arc<Frame>], through: Cursor) {
        let mut by_feed = HashMap::<&ActorId, Vec<_>>::new();
        for frame in frames {
            for actor in frame.event.feeds().iter().filter(|&actor| self.0.contains_key(actor)) {
                by_feed.entry(actor).or_default().push(Arc::clone(frame));
            }
        }
        for (actor, frames) in by_feed {
            let senders = self.0.get_mut(actor).expect("only its own were gathered");
            senders.retain(|sender| sender.tell(&frames, through));
        }
    }

    /// Moves the cursors of quiet feeds, and finds out who has left.
    fn tell_all(&mut self, through: Cursor) {
        self.0.retain(|_, senders| {
            senders.retain(|sender| sender.tell(&[], through));
            !senders.is_empty()
        });
    }
}
