//! What an event stream says, in the format of server-sent events.

use std::fmt::Display;
use std::io::Write;

use bytes::Bytes;
use crank_index::Place;
use crank_json::{write_json, write_string};
use crank_kernel::{ActorId, BatchIndex, Cursor, Event, KernelId, Published, Time};

use crate::http::ends::Occurrence;
use crate::http::error::ApiError;

const FRAME_BYTES_USUAL: usize = 384;

/// A comment, which clients skip.
pub const STILL_HERE: Bytes = Bytes::from_static(b":\n\n");
/// The last words of a stream that is complete. Without them, a client cannot tell it from one that was cut short.
pub const END: Bytes = Bytes::from_static(b": end\n\n");

/// One event, written once for all who listen.
pub struct Frame {
    pub cursor: Cursor,
    pub occurrence: Occurrence,
    pub actor: ActorId,
    pub topic: String,
    pub text: Vec<u8>,
}

impl Frame {
    pub fn new(
        kernel: KernelId,
        Published { cursor, batch, time, position, backdate, event }: Published,
    ) -> Self {
        let mut text = begin(cursor, (kernel, batch, time));
        finish(&mut text, &event);
        // A kernel's feed keeps no crank.
        let event = Event { crank: Event::NO_CRANK, ..event };
        Self {
            cursor,
            occurrence: Occurrence::new(
                Place { time, kernel, batch, position },
                (backdate, None),
                &event,
            ),
            actor: event.actor,
            topic: event.topic,
            text,
        }
    }
}

/// An event's frame, as far as it says where the event stands.
pub fn begin(
    cursor: impl Display,
    (kernel, batch, Time(time_ms)): (KernelId, BatchIndex, Time),
) -> Vec<u8> {
    let mut text = Vec::with_capacity(FRAME_BYTES_USUAL);
    let _ = write!(
        text,
        "id: {cursor}\ndata: {{\"cursor\":\"{cursor}\",\"kernel\":{kernel},\"batch\":{batch},\
         \"time_ms\":{time_ms}"
    );
    text
}

/// Adds the actors that an event is addressed to, if there are any.
pub fn name_recipients(text: &mut Vec<u8>, recipients: &[ActorId]) {
    let (mut lead, mut name) = (&b",\"recipients\":["[..], String::new());
    for ActorId { actor_type, id } in recipients {
        name.clear();
        name.extend([actor_type, "/", id]);
        text.extend_from_slice(std::mem::replace(&mut lead, b","));
        write_string(text, &name);
    }
    text.extend((!recipients.is_empty()).then_some(b']'));
}

/// Adds the rest. JSON escapes line breaks, so nothing that an actor says can end the frame or forge another.
pub fn finish(text: &mut Vec<u8>, Event { actor, topic, data, .. }: &Event) {
    for (name, value) in [("type", &actor.actor_type), ("id", &actor.id), ("topic", topic)] {
        let _ = write!(text, ",\"{name}\":");
        write_string(text, value);
    }
    text.extend_from_slice(b",\"data\":");
    let start = text.len();
    if write_json(text, data).is_err() {
        text.truncate(start);
        text.extend_from_slice(b"null,\"cbor_hex\":\"");
        data.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
        text.push(b'"');
    }
    text.extend_from_slice(b"}\n\n");
}

/// Moves the client's cursor, with no event.
pub fn progress(cursor: impl Display) -> Bytes {
    format!("id: {cursor}\n\n").into()
}

/// The last words of a stream that cannot go on.
pub fn problem(problem: &ApiError) -> Bytes {
    let status = problem.status().as_u16();
    let mut text = format!("event: error\ndata: {{\"status\":{status},").into_bytes();
    problem.write_members(&mut text);
    text.extend_from_slice(b"}\n\n");
    text.into()
}
