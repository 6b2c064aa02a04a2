//! Asks a feed what its recoveries have lost.

use std::time::{Duration, UNIX_EPOCH};

use crank_client::Event;

use super::cursor::time_ms;
use crate::retraction::is_for_batches;
use crate::{Error, Feed, Source};

pub trait History {
    /// The `retracted:*` events with which a connection from this cursor would begin. They all have one cursor.
    async fn retractions(&self, cursor: &str) -> Result<Vec<Event>, Error>;
}

impl<S: Source> History for Feed<'_, S> {
    async fn retractions(&self, cursor: &str) -> Result<Vec<Event>, Error> {
        let (mut events, mut due) = (self.after(Some(cursor)).so_far(), Vec::new());
        loop {
            match events.next().await {
                Ok(Some(it)) if is_for_batches(&it) => due.push(it),
                Ok(_) => return Ok(due),
                Err(it) if it.problem.code == "bad_cursor" => return Ok(due),
                Err(it) if it.problem.code == "cursor_expired" => {
                    return check_is_old(self, cursor).await.map(|()| due);
                }
                Err(error) => return Err(error.into()),
            }
        }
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
