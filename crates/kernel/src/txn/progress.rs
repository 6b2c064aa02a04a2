//! How far [a long transaction](crate::crank::txn::long) has got on one kernel. What it has changed so far is in its record.

use crank_sandbox::Resumable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Time;
use crate::messages::txn::Thread;
use crate::tasks::effects::OwnEffects;
use crate::txn::locks::Lock;
use crate::txn::outcome::Outcomes;
use crate::txn::prepared::Savepoint;
use crate::txn::scope::Frame;
use crate::txn::sends::Sends;
use crate::txn::underlay::{Underlay, WriteIndex};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The loops that it is in, the innermost first.
    pub loops: Vec<Loop>,
    /// Stands for the modules that were active.
    pub releases: u64,
    pub sends: Sends,
    pub ahead: Vec<Lock>,
    #[serde(skip)]
    pub index: WriteIndex,
}

/// A series of steps, which can go on from the start of any: a handler's asks, a join's calls, or the arrivals on a tape.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Loop {
    /// How many loops the transaction had entered here before it.
    pub number: u32,
    pub kind: LoopKind,
    pub mark: Mark,
    pub position: Position,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum LoopKind {
    Handler,
    /// With their number.
    Calls(usize),
    Sends,
    Arrivals,
}

/// The state of the whole run as a step began. Of its lists, only the lengths are here.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub savepoint: Savepoint,
    /// From here on, writes are still to be compared with the values that they replaced.
    pub stretch: usize,
    pub vats: usize,
    pub ahead: usize,
    pub thread: Thread,
    pub cursor: usize,
    pub asks: u32,
    pub timers: u64,
    pub loops: u32,
    pub changed_bytes: u64,
    /// For each of the handlers that wait around it.
    pub are_called_back: Vec<bool>,
    pub has_read_time: bool,
    pub latest_time: Time,
    pub has_fallible_send: bool,
}

/// What a loop needs besides its mark.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Position {
    /// Nothing.
    Mark,
    /// The number of the next call, and the outcomes of the earlier ones.
    Call(usize, Outcomes),
    Ask(Box<Handler>, Guest),
    /// The guest has ended.
    Forward(Box<Handler>),
}

/// The kernel's side of a handler.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Handler {
    pub frame: Frame,
    pub effects: OwnEffects,
}

#[derive(Debug, Clone)]
pub(crate) struct Guest(pub Resumable);

/// One run of a long transaction.
#[derive(Default)]
pub(crate) struct LongRun {
    /// That of the last run, without the loops that this one has come back to.
    pub last: Progress,
    /// The loops that it is in, the outermost first.
    pub open: Vec<Loop>,
    /// Those that it has left since it was interrupted.
    pub paused: Vec<Loop>,
    pub loops: u32,
    /// How much it has taken over of the last run's changes.
    pub restored: Savepoint,
    pub underlay: Underlay,
}

impl Progress {
    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        let of_position = |it: &Position| match it {
            Position::Call(_, outcomes) => {
                size_of_val(&outcomes[..])
                    + outcomes.iter().flatten().map(|it| it.result.len()).sum::<usize>()
            }
            Position::Ask(_, guest) => guest.0.parts().2.len(),
            Position::Mark | Position::Forward(_) => 0,
        };
        self.loops.iter().map(|it| (size_of::<Loop>() + of_position(&it.position)) as u64).sum()
    }
}

impl Serialize for Guest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (fuel, fuel_used, log) = self.0.parts();
        (fuel, fuel_used, serde_bytes::Bytes::new(log)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Guest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Deserialize::deserialize(deserializer).map(|it| Self(Resumable::from_parts(it)))
    }
}
