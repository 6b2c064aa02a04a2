//! Names a task by what caused it, and not by when it ran.
//!
//! A restore or a reopening takes a kernel back, and what was saved by then runs again, in other batches and in another
//! order. A server outside may have seen the first run. So the key of a call to it must come out the same: a request
//! gets its lineage as it is logged, and each message gets one from its sender's and from its place among the sender's.
//!
//! Some messages keep an earlier one's lineage, and so its keys: a forward, a repair that is tried again, and an undo of amounts that
//! is sent again with older ones. A redo must still tell them apart, so each has an *alias* too, which no other message has.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::admission::keys::Claim;
use crate::parts::ESCROW;
use crate::{Attempt, FetchKey};

/// No two of the apps' messages in one history have the same, unless one has an alias, or a reopening has had one sent twice.
/// The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lineage(#[serde(with = "crank_abi::words")] u64);

/// How many messages, calls and undos have been made. The escrow's count apart, since they depend on how an actor is split.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offspring([u64; 4]);

/// These numbers go into the keys of calls to the outside, so no format may change them.
#[derive(Clone, Copy)]
enum Kind {
    Message,
    Escrow,
    Fetch,
    Undo,
    Forward,
    Repair,
    Alias,
}

impl Lineage {
    /// One that no other batch of any cluster gives, for the nth thing that a place in this batch starts.
    pub fn fresh(seed: u64, at: Attempt, nth: u64) -> Self {
        Self::hash(&[seed, at.batch.0, at.position.into(), nth], 0)
    }

    /// A UUIDv7 is never admitted twice, so it names its request even if that is lost and sent again. Other keys
    /// may be used anew once the window has passed.
    pub fn of_request(claim: Claim, seed: u64, at: Attempt) -> Self {
        let digest = xxh3_64(&claim.digest.0);
        if claim.made.is_some() { Self(digest) } else { Self::fresh(seed, at, digest) }
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    /// Itself, unless it is none.
    pub fn or(self, other: impl FnOnce() -> Self) -> Self {
        if self == Self::default() { other() } else { self }
    }

    /// Of the next message or timer, after those of earlier cranks and of this one.
    pub fn next_message(self, method: &str, earlier: Offspring, now: &mut Offspring) -> Self {
        let kind = if method == ESCROW { Kind::Escrow } else { Kind::Message };
        self.child(kind, now.count(kind, earlier))
    }

    /// Of the next undo. Those of an app count apart and from 0, as they did in format 5.
    pub fn next_undo(self, method: &str, earlier: Offspring, now: &mut Offspring) -> Self {
        match method {
            ESCROW => self.next_message(method, earlier, now),
            _ => self.child(Kind::Undo, now.count(Kind::Undo, earlier) - 1),
        }
    }

    /// The key of the next call to the outside. It covers the request, so that no key stands for two.
    pub fn next_fetch(self, request: &[u8], earlier: Offspring, now: &mut Offspring) -> FetchKey {
        let Self(call) = self.child(Kind::Fetch, now.count(Kind::Fetch, earlier));
        FetchKey::of(&[&call.to_le_bytes(), request])
    }

    /// Of something that operators do about this task's incident.
    pub fn repair(self, nth: u64) -> Self {
        self.child(Kind::Repair, nth)
    }

    /// Of a forwarded call. One that is only passed on stays the same, since it might have come directly.
    ///
    /// The forwarder `has_other_use` for its own if it runs on, or has drawn random values by it.
    pub fn forward(self, mut made: Offspring, has_other_use: bool) -> Self {
        // Whether a branch has had to ask its home may differ after a restore.
        made.0[Kind::Escrow as usize] = 0;
        let is_passed_on = !has_other_use && made == Offspring::default();
        if is_passed_on { self } else { self.child(Kind::Forward, 0) }
    }

    /// For a message that may have the lineage of the one with this name, and is the nth to follow from that.
    pub fn alias(self, nth: usize) -> Self {
        self.child(Kind::Alias, nth as u64)
    }

    fn child(self, kind: Kind, nth: u64) -> Self {
        Self::hash(&[kind as u64, nth, 0, 0], self.0)
    }

    fn hash(words: &[u64; 4], seed: u64) -> Self {
        Self(xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed))
    }
}

impl Offspring {
    /// What a task begins with. Its forwarder may have had dealings with escrows under the same lineage, so its own count from elsewhere.
    pub fn at_start(alias: Option<Lineage>) -> Self {
        let mut none = Self::default();
        none.0[Kind::Escrow as usize] = alias.map_or(0, |it| it.0 >> 1);
        none
    }

    /// Whether an app has sent a message, made a call or set a timer.
    pub fn has_messages(self) -> bool {
        self.0[Kind::Message as usize] > 0
    }

    pub fn add(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(count, more)| *count += more);
    }

    fn count(&mut self, kind: Kind, earlier: Self) -> u64 {
        self.0[kind as usize] += 1;
        self.0[kind as usize] + earlier.0[kind as usize]
    }
}

#[test]
fn forwards_and_repairs_have_the_lineages_that_format_5_gave_them() {
    let in_format_5 = |kind, nth| Lineage::hash(&[kind, nth, 0, 0], 7);
    assert_eq!(Lineage(7).forward(Offspring::default(), true), in_format_5(4, 0));
    assert_eq!(Lineage(7).repair(9), in_format_5(5, 9));
}

#[test]
fn an_undo_moves_no_later_messages_lineage() {
    let (task, none) = (Lineage(7), Offspring::default());
    let (mut with_undo, mut without) = (none, none);
    assert_eq!(task.next_undo("refund", none, &mut with_undo), Lineage::hash(&[3, 0, 0, 0], 7));
    let next = |made| task.next_message("pay", none, made);
    assert_eq!(next(&mut with_undo), next(&mut without));
}

#[test]
fn a_forward_has_the_same_lineage_whether_or_not_its_branch_has_asked_the_home() {
    let (task, none, mut asked) = (Lineage(7), Offspring::default(), Offspring::default());
    task.next_message(ESCROW, none, &mut asked);
    assert_eq!(task.forward(asked, false), task.forward(none, false));
}
