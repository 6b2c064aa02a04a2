//! Transactions that block their lanes, and wait for each other's.
//!
//! All other waits for messages are for older ones. Only a message that is [delivered within its transaction](super::sends) waits for younger
//! ones too, and those may in turn wait for the lane that this transaction blocks. The youngest in such a circle waits for older messages.
//!
//! So a transaction that a message has begun never sleeps behind a younger one, but looks again and again. If that one has stood still for
//! [`FOLLOW_MS`] and waits for older messages, it fails. To pass that lane would reorder its messages.

use crank_abi::FailureKind;

use crate::Time;
use crate::api::rules::FOLLOW_MS;
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::Lane;
use crate::messages::txn::{Barrier, Call, LogicalTime};
use crate::state::State;
use crate::txn::locks::Lock;
use crate::txn::record::{Record, Wait};

/// What a record notes once its wait for the message that was sent at this time may be in a circle.
fn in_circle(lane: Lane, oldest: LogicalTime) -> Lock {
    Lock::of_lane(lane).with_note(oldest.0)
}

/// What the root that blocks a lane notes as it lets go because of older messages.
fn follows_older(blocked: Lane) -> Lock {
    Lock::of_lane(blocked).with_note(1)
}

impl Record {
    /// Has a root that has let go wait for this barrier. Says whether the barrier's kernel is to wake it.
    pub(super) fn sleep_behind(&mut self, barrier: &Barrier, now: Time) -> bool {
        self.wait = Wait::Wake;
        let blocked = self.root.as_ref().filter(|it| it.blocks_lane).map(|it| it.message.lane);
        let (Some(blocked), Barrier::Messages(_, until)) = (blocked, barrier) else { return true };
        if *until > self.terms.began {
            self.wait = Wait::Time(Time(now.0.saturating_add(FOLLOW_MS)));
            return false;
        }
        self.flushed.push(follows_older(blocked));
        true
    }
}

impl State {
    fn blocker_of(&self, lane: Lane) -> Option<&Record> {
        let blocks = |record: &&Record| {
            record.root.as_ref().is_some_and(|it| it.blocks_lane && it.message.lane == lane)
        };
        self.txns.unordered().find(blocks)
    }

    /// What a record lets go for, which has waited long enough for a whole lane.
    pub(super) fn barrier_in(&self, lane: Lane, oldest: LogicalTime, record: &Record) -> Barrier {
        let began = record.terms.began;
        let is_older = record.terms.is_from_message && oldest < began;
        Barrier::Messages(lane, if is_older { began } else { self.txns.next_tick(self.head.time) })
    }
}

impl Crank<'_> {
    /// Follows a long wait for a whole lane. If that may be in a circle, the record in the scope notes that, and is to run again.
    pub(super) fn finds_circle(&mut self) -> bool {
        let record = &mut self.work.scope.record;
        let Wait::Lane(lane, oldest) = record.wait else { return false };
        let waits_for_older = |blocker: &Record| match blocker.wait {
            Wait::Messages(_) => true,
            Wait::Wake => blocker.flushed.contains(&follows_older(lane)),
            _ => false,
        };
        let is_circle = record.terms.is_from_message
            && oldest >= record.terms.began
            && self.state.blocker_of(lane).is_some_and(waits_for_older);
        record.flushed.extend(is_circle.then(|| in_circle(lane, oldest)));
        is_circle
    }

    /// Fails the transaction if the wait of this message for its lane has been found in a circle.
    pub(super) fn check_circle(
        &mut self,
        call: &Call<'_>,
        lane: Lane,
        oldest: LogicalTime,
    ) -> Result<(), Halt> {
        if !self.work.scope.record.flushed.contains(&in_circle(lane, oldest)) {
            return Ok(());
        }
        let (to, method) = (call.envelope.to, call.envelope.method);
        let words = format!(
            "a call must follow the message `{method}` that its transaction has sent to {}/{}, but earlier \
             ones on that path may be waiting for this transaction to end; send that after the call",
            to.actor_type, to.id
        );
        Err(self.fail_whole(FailureKind::Error, words))
    }
}
