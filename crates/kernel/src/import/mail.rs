//! Alarms, queues and streams.

use std::collections::BTreeMap;

use crank_format_5::{self as old, section};

use super::apps::check_route;
use super::message::MessageConverter;
use super::records::{OldRecords, damaged, decode_all};
use super::values::save;
use super::{Obstacle, Obstacles};
use crate::apps::Apps;
use crate::checkpoint::{Saved, Section};
use crate::messages::message::{Body, Message};
use crate::state::State;
use crate::streams::parcel::{Frame, Parcel};
use crate::streams::stream::Streams;
use crate::{Fault, Hash, KernelId, Release, Time};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    messages: &MessageConverter,
    obstacles: &mut Obstacles,
) -> Result<(), Fault> {
    for record in records.each::<old::id::Due, _>(section::ALARMS) {
        let ((time, number), alarm) = record?;
        let alarm = messages.message(alarm)?.ok_or_else(|| damaged("an alarm is a probe"))?;
        obstacles.extend(check_message(&state.apps, &alarm)?);
        state.alarms.insert((Time(time), number), alarm);
    }
    for ((kernel, _), message) in records.sorted::<(u32, u64), _>(section::MESSAGES)? {
        if let Some(message) = messages.message(message)? {
            obstacles.extend(check_message(&state.apps, &message)?);
            state.mail.enqueue(KernelId(kernel), message);
        }
    }

    let saved = &mut Saved::default();
    let mut unacknowledged_bytes = BTreeMap::<_, u64>::new();
    for ((peer, _), old) in
        records.sorted::<(u32, u64), old::message::Parcel<'_>>(section::UNACKNOWLEDGED)?
    {
        for frame in decode_all(old.frames)? {
            obstacles.extend(check_frame(&state.apps, frame, messages)?);
        }
        for parcel in parcels(KernelId(peer), &old, messages)? {
            *unacknowledged_bytes.entry(peer).or_default() += parcel.letter_bytes;
            save(saved, Section::Unacknowledged, &(KernelId(peer), parcel.last), &parcel);
        }
    }
    for (peer, position) in records.sorted::<u32, old::message::Position>(section::STREAMS)? {
        let unacknowledged_bytes = unacknowledged_bytes.remove(&peer).unwrap_or(0);
        save(
            saved,
            Section::Streams,
            &KernelId(peer),
            &old::message::Position { unacknowledged_bytes, ..position },
        );
    }
    state.mail.streams = Streams::restore(state.id, state.mail.slots, saved)?;
    Ok(())
}

/// The same frames under the same numbers. They may have grown, and then need a further parcel.
fn parcels(
    peer: KernelId,
    old: &old::message::Parcel<'_>,
    messages: &MessageConverter,
) -> Result<Vec<Parcel>, Fault> {
    let frames = decode_all(old.frames)?.into_iter().map(|it| Ok((peer, frame(it, messages)?)));
    let frames: Vec<_> = frames.collect::<Result<_, Fault>>()?;
    if frames.len() != old.count as usize || old.last < old.count.into() {
        return Err(damaged("a parcel's frames do not match their numbers"));
    }
    let (mut rest, mut parcels) = (&frames[..], Vec::new());
    while !rest.is_empty() {
        parcels.push(Parcel::wrap(old.last - (rest.len() as u64 - 1), &mut rest, &mut Vec::new())?);
    }
    Ok(parcels)
}

/// One that is left behind becomes a ping, which takes its number.
fn frame(frame: old::message::Frame<'_>, messages: &MessageConverter) -> Result<Frame, Fault> {
    use old::message::Frame as Old;
    Ok(match frame {
        Old::Message(message) => messages.message(message)?.map_or(Frame::Ping, Frame::Message),
        Old::Release(app, it) => {
            Frame::Release(app, Release { module: Hash(it.module), number: it.number })
        }
        Old::Pause(pause) => Frame::Pause(Box::new(pause.into())),
        Old::Resume(vat) => Frame::Resume(vat),
        Old::Loss(_)
        | Old::Taken(_)
        | Old::NotPaused(_)
        | Old::Load(..)
        | Old::Limits(_)
        | Old::Jam(..)
        | Old::Roll(_) => Frame::Ping,
    })
}

/// Objects to a frame that must arrive before the conversion.
fn check_frame(
    apps: &Apps,
    frame: old::message::Frame<'_>,
    messages: &MessageConverter,
) -> Result<Option<Obstacle>, Fault> {
    use old::message::Frame as Old;
    match frame {
        Old::Message(message) => {
            messages.message(message)?.map_or(Ok(None), |it| check_message(apps, &it))
        }
        // Its receiver would give the rebuilt module another number.
        Old::Release(app, _) => Ok(Some(Obstacle::DeployUnderWay { app })),
        Old::Loss(_) | Old::Roll(_) => Ok(Some(Obstacle::RecoveryUnderWay)),
        _ => Ok(None),
    }
}

fn check_message(apps: &Apps, message: &Message) -> Result<Option<Obstacle>, Fault> {
    let Body::Start(start) = message.open()?.body else { return Ok(None) };
    Ok(check_route(apps, start.written_for, start.envelope))
}
