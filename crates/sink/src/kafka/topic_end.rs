//! Tells a `retracted:*` that is due from one that comes too late.
//!
//! The feed cannot tell a reader that only passes the time of lost batches from one that had them. So a sink that repeats its
//! history may get a retraction for a recovery that the topic is already beyond, where it would take back all later events.

use super::earlier::time_ms;

/// The cursor of the furthest record that earlier processes have sent, until this one has come as far.
#[derive(Default)]
pub struct TopicEnd(pub Option<String>);

impl TopicEnd {
    /// Whether the topic has a record from after the recovery, given the cursor of its retraction.
    pub fn is_beyond(&self, retraction: &str) -> bool {
        let is_later = |end: &str| time_ms(end) >= time_ms(retraction);
        self.0.as_deref().is_some_and(|end| stamp_of(end) != stamp_of(retraction) && is_later(end))
    }

    /// Notes an event that is sent.
    pub fn pass(&mut self, cursor: &str) {
        self.0.take_if(|end| time_ms(cursor) > time_ms(end));
    }

    /// Notes a retraction that is sent. If the end was lost, its time says nothing of what follows.
    pub fn retract(&mut self, retraction: &str) {
        self.0.take_if(|end| stamp_of(end) == stamp_of(retraction));
    }
}

/// The end of a cursor. Each recovery changes it, but not in any order.
pub fn stamp_of(cursor: &str) -> u32 {
    cursor.split_once('.').and_then(|it| it.1.parse().ok()).unwrap_or(0)
}

#[test]
fn only_a_retraction_from_before_the_topics_end_is_too_late_whatever_its_stamp() {
    for other in [1, 9] {
        let mut end = TopicEnd(Some("200-0-7-0.5".into()));
        assert!(end.is_beyond(&format!("100-0-0-0.{other}")));
        assert!(!end.is_beyond(&format!("300-0-0-0.{other}")));
        assert!(!end.is_beyond("150-0-0-0.5"));
        end.retract("150-0-0-0.5");
        assert!(!end.is_beyond(&format!("160-0-0-0.{other}")));
    }
}
