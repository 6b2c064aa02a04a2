//! How far apart a group's members are.
//!
//! Every message echoes the last reading of its receiver's clock. A follower answers a heartbeat at once, so the youngest
//! echo that its leader gets in a second or two shows the round trip, without any time in queues. The leader tells its
//! followers the longest. None of this bears on safety.

use std::time::Duration;

use crate::by_node::ByNode;
use crate::{Instant, NodeId};

/// A link that seems longer is congested, and longer waits would not help.
const LONGEST: Duration = Duration::from_millis(150);

/// No round trip within a site is longer.
const NEAR: Duration = Duration::from_millis(6);

/// In two round trips of one millisecond, at the shortest beat.
const BATCHES_A_MILLISECOND: u64 = 1;

/// A replica's knowledge of them. It outlasts a leader.
#[derive(Default)]
pub struct RoundTrips {
    /// The shortest to each follower in this window, and in the last.
    current: ByNode<Duration>,
    previous: ByNode<Duration>,
    longest: Duration,
}

impl RoundTrips {
    /// The round trip between the leader and the furthest follower that has lately answered.
    pub fn longest(&self) -> Duration {
        self.longest
    }

    /// For a leader, whether a follower seems to be in another site.
    pub fn is_distant(&self, follower: NodeId) -> bool {
        self.previous.get(follower).is_some_and(|&shortest| shortest > NEAR)
    }

    /// By how many batches that follower's word may trail. A near majority goes on while news goes there and back twice.
    pub fn batches(&self) -> u64 {
        self.longest.as_millis() as u64 * BATCHES_A_MILLISECOND
    }

    /// Takes the echo in a follower's report.
    pub fn measure(&mut self, follower: NodeId, echo_ms: Option<u64>, now: Instant) {
        let age_ms = echo_ms.and_then(|echo_ms| now.ms().checked_sub(echo_ms));
        if let Some(age) = age_ms.map(Duration::from_millis)
            && self.current.get(follower).is_none_or(|&shortest| age < shortest)
        {
            self.current.insert(follower, age);
        }
    }

    /// Takes the leader's word.
    pub fn follow(&mut self, longest: Duration) {
        self.longest = longest.min(LONGEST);
    }

    /// Ends a window. Only a follower that has answered in two counts, since its first reports may be overdue.
    pub fn tidy(&mut self, followers: &[NodeId]) {
        let shortest = |&node| Some(*self.current.get(node)?.min(self.previous.get(node)?));
        if let Some(longest) = followers.iter().filter_map(shortest).max() {
            self.follow(longest);
        }
        self.previous = std::mem::take(&mut self.current);
    }
}

#[test]
fn it_is_the_youngest_echo_of_the_furthest_follower_and_outlasts_silence() {
    let (mut trips, followers) = (RoundTrips::default(), [NodeId(1), NodeId(2)]);
    let mut window = |ages: &[(u64, u64)]| {
        for &(node, age_ms) in ages {
            trips.measure(NodeId(node), Some(5_000 - age_ms), Instant(Duration::from_secs(5)));
        }
        trips.tidy(&followers);
        trips.longest().as_millis()
    };
    assert_eq!(window(&[(1, 2), (2, 900), (2, 70)]), 0);
    assert_eq!(window(&[(1, 400), (2, 95)]), 70);
    assert_eq!(window(&[]), 70);
    window(&[(1, 3)]);
    assert_eq!(window(&[(1, 3), (2, 800)]), 3);
    assert_eq!(followers.map(|it| trips.is_distant(it)), [false, true]);
}
