//! What a sink whose folder is lost, or put back from a copy, has left in the topic.

use std::time::{Duration, UNIX_EPOCH};

use crank_client::Event;
use serde::{Deserialize, Serialize};

use crate::retraction::Retraction;
use crate::{Error, Feed, Source};

/// The cursor of each partition's last record, for as long as the new sink has not come as far.
///
/// A feed retracts lost batches only to a cursor that has passed them. So until then a recovery would leave the earlier sink's
/// records standing, unless the feed is shown these.
#[derive(Default, Serialize, Deserialize)]
pub struct EarlierRecords(pub Vec<(u32, String)>);

impl EarlierRecords {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the records of a partition must say, so that a further sink knows of these too.
    pub fn ahead_in(&self, partition: u32) -> Option<&str> {
        furthest(self.0.iter().filter(|it| it.0 == partition).map(|it| it.1.as_str()))
    }

    /// Asks the feed which of them a recovery has lost. A partition that gets its retractions is then forgotten.
    pub async fn take_retractions(
        &mut self,
        feed: &Feed<'_, impl Source>,
    ) -> Result<Vec<(u32, Event)>, Error> {
        let mut due = Vec::new();
        for (partition, cursor) in &self.0 {
            let mut events = feed.after(Some(cursor)).so_far();
            loop {
                match events.next().await {
                    Ok(Some(it))
                        if matches!(Retraction::of(&it), Some(Retraction::After { .. })) =>
                    {
                        due.push((*partition, it));
                    }
                    Ok(_) => break,
                    Err(it) if it.problem.code == "bad_cursor" => break,
                    Err(it) if it.problem.code == "cursor_expired" => {
                        break check_is_old(feed, cursor).await?;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        }
        self.0.retain(|(partition, _)| due.iter().all(|it| it.0 != *partition));
        Ok(due)
    }

    /// Adds the last records that lie beyond a folder's cursor, which is then an old copy.
    pub fn add_beyond(&mut self, last: Vec<(u32, String)>, own: Option<&str>) {
        let is_new =
            |it: &(u32, String)| time_ms(&it.1) > own.and_then(time_ms) && !self.0.contains(it);
        let new = Vec::from_iter(last.into_iter().filter(is_new));
        self.0.extend(new);
    }

    /// Forgets those for which the sink's own cursor now stands.
    pub fn pass(&mut self, own: &str) {
        self.0.retain(|(_, cursor)| cursor != own && time_ms(cursor) >= time_ms(own));
    }
}

/// A cursor that is refused though the feed has its time is of another history, whose events would stay and come again.
async fn check_is_old(feed: &Feed<'_, impl Source>, cursor: &str) -> Result<(), Error> {
    let time = UNIX_EPOCH + Duration::from_millis(time_ms(cursor).unwrap_or(0));
    let time = humantime::format_rfc3339_millis(time).to_string();
    match feed.after(Some(&time)).so_far().next().await {
        Err(error) if error.problem.code == "cursor_expired" => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => Err(Error::Lasting(
            "the topic has events that this cluster's history lacks, as after a restore from an \
             export; use a new topic and folder"
                .into(),
        )),
    }
}

/// The cursor with the latest time. Of several, it is the last.
pub fn furthest<T: AsRef<str>>(cursors: impl Iterator<Item = T>) -> Option<T> {
    cursors.max_by_key(|it| time_ms(it.as_ref()))
}

pub fn time_ms(cursor: &str) -> Option<u64> {
    cursor.split('-').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_is_forgotten_once_the_sink_has_come_as_far() {
        let last = ["90-1-5-0", "100-0-7-0", "100-1-8-0", "1000-0-9-0"];
        let mut earlier = EarlierRecords((0..).zip(last.map(Into::into)).collect());
        earlier.pass("100-0-7-0");
        assert_eq!(earlier.0, [(2, "100-1-8-0".into()), (3, "1000-0-9-0".into())]);
    }
}
