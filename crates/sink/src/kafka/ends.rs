//! How far each partition has come, while that is beyond the sink's own cursor.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cursor::{place_of, stamp_of};

/// The cursor of each partition's furthest record. A sink whose folder is new, or an old copy, is behind these.
#[derive(Default, Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, String)>", into = "Vec<(u32, String)>")]
pub struct PartitionEnds(BTreeMap<u32, End>);

#[derive(Clone)]
struct End {
    cursor: String,
    /// Whether the partition has had the retractions of the recovery that followed it.
    is_retracted: bool,
}

impl PartitionEnds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, partition: u32) -> Option<&str> {
        self.0.get(&partition).map(|it| it.cursor.as_str())
    }

    /// Takes what the topic says in place of what the folder does, which may be old.
    pub fn update(&mut self, last: Vec<(u32, String)>) {
        let end = |(partition, cursor)| (partition, End { cursor, is_retracted: false });
        self.0.extend(last.into_iter().map(end));
    }

    /// Those that a recovery may have lost.
    pub fn unretracted(&self) -> Vec<(u32, String)> {
        let open = self.0.iter().filter(|it| !it.1.is_retracted);
        open.map(|(partition, end)| (*partition, end.cursor.clone())).collect()
    }

    /// Moves an end back to its retraction's cursor. The partition still has the events up to there.
    pub fn retract(&mut self, partition: u32, cursor: &str) {
        self.0.insert(partition, End { cursor: cursor.into(), is_retracted: true });
    }

    /// Whether a partition has a record from after a recovery, given the cursor of its retraction.
    pub fn is_past_recovery(&self, partition: u32, retraction: &str) -> bool {
        self.of(partition).is_some_and(|end| {
            stamp_of(end) != stamp_of(retraction) && place_of(end) > place_of(retraction)
        })
    }

    /// Forgets those for which the sink's own cursor now stands.
    pub fn pass(&mut self, own: &str) {
        self.0.retain(|_, end| place_of(&end.cursor) > place_of(own));
    }
}

impl From<Vec<(u32, String)>> for PartitionEnds {
    fn from(saved: Vec<(u32, String)>) -> Self {
        let mut ends = Self::default();
        ends.update(saved);
        ends
    }
}

impl From<PartitionEnds> for Vec<(u32, String)> {
    fn from(ends: PartitionEnds) -> Self {
        ends.0.into_iter().map(|(partition, end)| (partition, end.cursor)).collect()
    }
}

#[test]
fn a_partition_is_forgotten_once_the_sink_has_come_as_far() {
    let last = ["90-1-5-0", "100-0-7-0", "100-1-8-0", "1000-0-9-0"];
    let mut ends = PartitionEnds::from(Vec::from_iter((0..).zip(last.map(String::from))));
    ends.pass("100-0-7-0");
    assert_eq!(Vec::from(ends), [(2, "100-1-8-0".into()), (3, "1000-0-9-0".into())]);
}
