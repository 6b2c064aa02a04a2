//! Resumes a reader whose cursor lies in batches that a recovery has lost.
//!
//! Nobody knows what those batches emitted. So the reader is told to take back all that it has had from them, and goes on from
//! where the events that survive end. A reader that has not been so far is told nothing.

use bytes::Bytes;
use crank_index::{Cursor, Place};
use crank_kernel::{
    ActorId, Answer, BatchIndex, EndedEra, Event, KernelId, Query, RETRACTED, Time,
};
use crank_node::{Freshness, Operation, Reply};

use super::ApiState;
use super::answer::turned_away;
use super::error::ApiError;
use super::events::frame;

/// Where a reader goes on, and the frames that it must have first.
pub type Resumed<C> = (C, Bytes);

/// For a cursor of an actor's feed. Any kernel can be asked.
pub async fn resume_feed(
    api: &ApiState,
    asked: KernelId,
    given: Cursor,
) -> Result<Resumed<Cursor>, ApiError> {
    let eras = ended_eras(api, asked).await?;
    let Some(EndedEra { end, .. }) = eras.into_iter().find(|it| given.has_stamp(it.end.stamp))
    else {
        return Ok((given, Bytes::new()));
    };
    let cursor = given.no_later_than(end.time);
    let ends = (0..).map(KernelId).zip(end.kernels);
    let passed = ends.filter(|&(kernel, (batch, time))| {
        given.place() > Place { time, kernel, batch, position: u32::MAX }
    });
    Ok((cursor, passed.flat_map(|(kernel, last)| retraction(cursor, kernel, last)).collect()))
}

/// For a cursor of a kernel's own events.
pub async fn resume_events(
    api: &ApiState,
    kernel: KernelId,
    given: crank_kernel::Cursor,
) -> Result<Resumed<crank_kernel::Cursor>, ApiError> {
    let has_passed = |it: &EndedEra| it.era == given.era && given.number > it.last.number;
    Ok(match ended_eras(api, kernel).await?.into_iter().find(has_passed) {
        Some(EndedEra { end, last, .. }) => {
            (last, retraction(last, kernel, end.kernels[kernel.0 as usize]).into())
        }
        None => (given, Bytes::new()),
    })
}

async fn ended_eras(api: &ApiState, kernel: KernelId) -> Result<Vec<EndedEra>, ApiError> {
    if !crate::restoring::is_restored(&api.control.map()) {
        return Ok(Vec::new());
    }
    let read = Operation::Read(Query::EndedEras, Freshness::Linearizable);
    match api.inbox.perform(kernel, read, api.settings.request_timeout).await {
        Reply::Read(Answer::EndedEras(eras), _) => Ok(eras),
        other => Err(turned_away(other)),
    }
}

/// Takes back all of a kernel's events after a batch.
fn retraction(
    cursor: impl std::fmt::Display,
    kernel: KernelId,
    (batch, time): (BatchIndex, Time),
) -> Vec<u8> {
    let data =
        serde_cbor_2::to_vec(&serde_json::json!({"after_batch": batch})).expect("it is plain data");
    let (actor, topic, recipients) = (ActorId::new("", ""), format!("{RETRACTED}*"), Vec::new());
    let mut text = frame::begin(cursor, (kernel, batch, time));
    frame::finish(
        &mut text,
        &Event { actor, topic, data: data.into(), recipients, crank: 0, request: None },
    );
    text
}
