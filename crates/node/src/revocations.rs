//! Keeps a door that was cut off from passing on what it admitted with a token that had been revoked.
//!
//! The node knows nothing of tokens. It is only told a number that rises with every revocation that its door
//! heeds. An operation carries the number from when it was admitted, and a leader refuses one whose number is below
//! what the leader had some seconds ago. The client tries again, and is then judged anew.
//! A leader tells its followers that number too, and they leave such a door's reads to it.

use std::collections::VecDeque;

use crank_kernel::Query;

use crate::message::Forward;
use crate::timing::REVOCATION_GRACE;
use crate::{Instant, Operation};

/// Whether a door has admitted this on a token, without knowing of the revocation that is `demanded`.
pub fn is_missed_by(forward: &Forward, demanded: u64) -> bool {
    forward.revocation < demanded && rests_on_a_token(&forward.operation)
}

/// Whether an operation changes a kernel or shows an actor's data for a client. A node's own must get through, since it
/// learns of revocations by them.
fn rests_on_a_token(operation: &Operation) -> bool {
    match operation {
        Operation::Call(..) | Operation::Directive(_) => true,
        Operation::Command(_) => false,
        Operation::Read(query, _) => matches!(
            query,
            Query::View { .. }
                | Query::StoredView { .. }
                | Query::Branch { .. }
                | Query::Combine { .. }
                | Query::LastGuard { .. }
                | Query::Request(..)
                | Query::Handler(..)
                | Query::Actor(..)
                | Query::Events(_)
                | Query::DeadLetters { .. }
                | Query::Stalled { .. }
        ),
    }
}

#[derive(Default)]
pub struct Revocations {
    heeded: u64,
    demanded: u64,
    /// Numbers that are demanded from a later moment on, earliest first. All came within one grace.
    coming: VecDeque<(Instant, u64)>,
}

impl Revocations {
    pub fn heed(&mut self, number: u64, now: Instant) {
        self.advance(now);
        self.heeded = number;
        self.coming.push_back((now + REVOCATION_GRACE, number));
    }

    /// What a call that is admitted now carries.
    pub fn heeded(&self) -> u64 {
        self.heeded
    }

    /// The last revocation that is no longer news.
    pub fn demanded(&mut self, now: Instant) -> u64 {
        self.advance(now);
        self.demanded
    }

    fn advance(&mut self, now: Instant) {
        while let Some((_, number)) = self.coming.pop_front_if(|(due, _)| *due <= now) {
            self.demanded = number;
        }
    }
}
