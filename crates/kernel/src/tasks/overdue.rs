//! Calls to the outside that have timed out, and that their server may yet carry out.
//!
//! A handler may answer the timeout with a refund of its own, which must not overtake the call. So its task notes the call,
//! and passes the note on with its messages and its reply. Whoever has the note has its calls to that server wait.

use serde::{Deserialize, Serialize};

use crate::{Fetch, Time};

/// The server of several calls that went to more than one.
const ANY_SERVER: u16 = 0;

/// When the last [grace period](Fetch::grace_ms) ends, and below that a short hash of its server. It is zero if there is none.
///
/// It has a time and not a length, since work that passed a length to and fro would never see it end.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Overdue(u64);

impl Overdue {
    pub fn new(fetch: &Fetch, until: Time) -> Self {
        Self(until.0 << u16::BITS | u64::from(server_of(fetch)))
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub fn is_none(self) -> bool {
        self.0 == 0
    }

    pub fn is_open(self, now: Time) -> bool {
        self.until_ms() > now.0
    }

    /// A note that covers both.
    pub fn and(self, other: Self) -> Self {
        let (earlier, later) = if self.0 < other.0 { (self, other) } else { (other, self) };
        let may_overlap = later.until_ms() - earlier.until_ms() < Fetch::GRACE_MS_MAX;
        if may_overlap && !earlier.is_none() && earlier.server() != later.server() {
            return Self(later.until_ms() << u16::BITS | u64::from(ANY_SERVER));
        }
        later
    }

    /// How long a new call must wait. That has a bound, since the note may come from a kernel whose clock is ahead.
    pub fn delay_ms(self, fetch: &Fetch, now: Time) -> u16 {
        if !self.is_open(now) || ![ANY_SERVER, server_of(fetch)].contains(&self.server()) {
            return 0;
        }
        (self.until_ms() - now.0).min(Fetch::GRACE_MS_MAX) as u16
    }

    fn until_ms(self) -> u64 {
        self.0 >> u16::BITS
    }

    fn server(self) -> u16 {
        self.0 as u16
    }
}

fn server_of(fetch: &Fetch) -> u16 {
    fetch.server().map_or(ANY_SERVER, |it| it as u16)
}
