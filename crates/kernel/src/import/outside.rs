//! Events, which keep their cursors, and calls to the outside, which keep their keys.

use crank_format_5::{self as format_5, outside as old, section};

use super::message::waiter;
use super::records::{OldRecords, damaged};
use super::values::{origin, save};
use crate::api::fault::decode_own;
use crate::checkpoint::stored::Stored;
use crate::checkpoint::{Saved, Section};
use crate::collections::encoding::encode;
use crate::outside::feed::Feed;
use crate::outside::fetch::Fetches;
use crate::state::State;
use crate::{BatchIndex, Era, Event, Fault, Fetch, FetchKey, Time};

pub(super) fn import(state: &mut State, records: &OldRecords) -> Result<(), Fault> {
    (state.feed, state.fetches) = (feed(records)?, fetches(records)?);
    Ok(())
}

/// Begins where the oldest event that is kept did, and publishes each again.
fn feed(records: &OldRecords) -> Result<Feed, Fault> {
    let old::Extent { last, eras, shift, .. } = records.only(section::FEED_EXTENT)?;
    let events = records.sorted::<u64, &[u8]>(section::FEED)?;
    let forgotten = last.saturating_sub(events.len() as u64);
    if !events.keys().copied().eq((forgotten..last).map(|before| before + 1)) {
        return Err(damaged("the events have a gap"));
    }
    let (saved, earlier) =
        (&mut Saved::default(), eras.iter().filter(|(first, _)| *first <= forgotten));
    let extent =
        old::Extent { last: forgotten, eras: earlier.copied().collect(), weight: 0, shift: 0 };
    save(saved, Section::FeedExtent, &(), &extent);

    let mut feed = Feed::restore(saved)?;
    for (number, event) in events {
        let old::Event { batch, time, actor, topic, data } = decode_own(event)?;
        let era = eras.iter().rfind(|(first, _)| *first <= number).map_or(0, |(_, era)| *era);
        feed.publish(
            &[Event {
                actor: actor.into(),
                topic,
                data,
                recipients: vec![],
                crank: 0,
                request: None,
            }],
            (Era(era), BatchIndex(batch), Time(time)),
        );
    }
    feed.shift_eras(shift);
    Ok(feed)
}

fn fetches(records: &OldRecords) -> Result<Fetches, Fault> {
    let saved = &mut Saved::default();
    for (key, old) in records.sorted(section::FETCHES)? {
        save(saved, Section::Fetches, &FetchKey(key), &fetch(old)?);
    }
    for (turn, (of, old)) in
        records.sorted::<old::Turn, (format_5::id::Origin, _)>(section::WAITING_FETCHES)?
    {
        save(saved, Section::WaitingFetches, &turn, &(origin(of)?, fetch(old)?));
    }
    Fetches::restore(saved)
}

fn fetch(old: &[u8]) -> Result<Stored, Fault> {
    let old::Fetch { key, delivery, opened, app, request, may_be_repeat, vat, waiter: who } =
        decode_own(old)?;
    let (key, delivery, opened) = (FetchKey(key), delivery.into(), BatchIndex(opened));
    let fetch =
        Fetch { key, delivery, opened, app, request, may_be_repeat, requester: Default::default() };
    let waiter = waiter(who)?.ok_or_else(|| damaged("nobody waits for a call to the outside"))?;
    Ok(Stored::new(encode(&mut Vec::new(), &(fetch, vat, waiter))))
}
