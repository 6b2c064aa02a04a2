//! The way to one peer on one channel, over whichever connection is the current one.
//!
//! Either end dials when it has something to send and no connection, and both ends then use that
//! connection, so TCP's acknowledgements ride on replies. If both dial at once, both keep the one that
//! the lower id dialled.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Frame;
use super::connection::{Connection, Queue};
use super::socket::Writing;
use crate::cluster::control::Incarnations;

/// Takes frames for one peer, connected or not.
#[derive(Default)]
pub struct Link {
    state: Mutex<State>,
    /// How dials have failed, unless there has been a connection since.
    failure: Mutex<Option<Failure>>,
}

struct Failure {
    since: Instant,
    /// The reason that the operator was last given.
    told: Option<String>,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Dialling(Queue),
    Open(Arc<Connection>, Origin),
}

/// Where a connection came from.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The run of the peer at its other end.
    pub boot: u64,
    pub dialled_by_lower_id: bool,
}

/// What became of a frame.
pub enum Pushed {
    Queued,
    /// It is queued, and the caller must dial.
    NeedsDial,
    Dropped,
}

impl Link {
    /// Queues a frame until the next flush.
    pub fn push(&self, frame: &Frame) -> Pushed {
        let mut state = self.state.lock();
        let taken = match &mut *state {
            State::Open(connection, _) => connection.push(frame),
            State::Dialling(queue) => queue.push(frame),
            State::Idle => {
                let mut queue = Queue::default();
                queue.push(frame);
                *state = State::Dialling(queue);
                return Pushed::NeedsDial;
            }
        };
        if taken { Pushed::Queued } else { Pushed::Dropped }
    }

    /// Sends what is queued, if there is a connection.
    pub fn flush(&self) {
        if let State::Open(connection, _) = &*self.state.lock() {
            connection.flush();
        }
    }

    /// Makes a connection of a socket that has shaken hands. It becomes the current one, unless it
    /// crossed with a better.
    pub fn adopt(
        &self,
        socket: Writing,
        origin: Origin,
        news: Arc<Incarnations>,
    ) -> Arc<Connection> {
        *self.failure.lock() = None;
        let mut state = self.state.lock();
        let queue = match &mut *state {
            State::Idle => Queue::default(),
            State::Dialling(queue) => std::mem::take(queue),
            State::Open(_, current) if current.outranks(origin) => {
                let loser = Connection::new(socket, Queue::default(), news);
                loser.retire();
                return Arc::new(loser);
            }
            State::Open(current, _) => {
                current.retire();
                Queue::default()
            }
        };
        let connection = Arc::new(Connection::new(socket, queue, news));
        *state = State::Open(Arc::clone(&connection), origin);
        connection
    }

    /// A connection has ended. Whether it was the current one.
    pub fn closed(&self, connection: &Arc<Connection>) -> bool {
        self.reset_if(|state| state.has(connection))
    }

    pub fn is_current(&self, connection: &Arc<Connection>) -> bool {
        self.state.lock().has(connection)
    }

    /// A dial has failed, so what waited for it is dropped. False if the peer has connected meanwhile.
    pub fn abandon_dial(&self) -> bool {
        self.reset_if(|state| matches!(state, State::Dialling(_)))
    }

    /// Whether it has a connection.
    pub fn is_open(&self) -> bool {
        matches!(*self.state.lock(), State::Open(..))
    }

    /// Whether frames wait for a dial.
    pub fn is_dialling(&self) -> bool {
        matches!(*self.state.lock(), State::Dialling(_))
    }

    /// Whether the last dial failed.
    pub fn is_failing(&self) -> bool {
        self.failure.lock().is_some()
    }

    /// Whether the operator has been told that they fail.
    pub fn is_known_to_fail(&self) -> bool {
        self.failure.lock().as_ref().is_some_and(|failure| failure.told.is_some())
    }

    /// Notes why a dial failed. Whether dials have failed for longer than `grace`, and that reason is news.
    pub fn note_failure(&self, why: &str, grace: Duration) -> bool {
        let mut failure = self.failure.lock();
        let Failure { since, told } =
            failure.get_or_insert_with(|| Failure { since: Instant::now(), told: None });
        since.elapsed() >= grace && told.replace(why.to_owned()).as_deref() != Some(why)
    }

    fn reset_if(&self, condition: impl FnOnce(&State) -> bool) -> bool {
        let mut state = self.state.lock();
        let holds = condition(&state);
        if holds {
            *state = State::Idle;
        }
        holds
    }
}

impl State {
    fn has(&self, connection: &Arc<Connection>) -> bool {
        matches!(self, Self::Open(open, _) if Arc::ptr_eq(open, connection))
    }
}

impl Origin {
    fn outranks(self, newer: Self) -> bool {
        self.boot == newer.boot && self.dialled_by_lower_id && !newer.dialled_by_lower_id
    }
}
