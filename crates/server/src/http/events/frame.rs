//! What an event stream says, in the format of server-sent events.

use std::io::Write;

use bytes::Bytes;
use crank_json::{write_json, write_string};
use crank_kernel::{ActorId, Cursor, Event, KernelId, Published};

use crate::http::error::ApiError;

/// A comment, which clients skip.
pub const STILL_HERE: Bytes = Bytes::from_static(b":\n\n");
/// The last words of a stream that is complete. Without them, a client cannot tell it from one that was cut short.
pub const END: Bytes = Bytes::from_static(b": end\n\n");

/// One event, written once for all who listen.
pub struct Frame {
    pub cursor: Cursor,
    pub actor: ActorId,
    pub topic: String,
    pub text: Vec<u8>,
}

impl Frame {
    /// JSON escapes line breaks, so nothing that an actor says can end the frame or forge another.
    pub fn new(kernel: KernelId, Published { cursor, batch, time, event }: Published) -> Self {
        let Event { actor, topic, data, .. } = event;
        let time_ms = time.0;
        let mut text = format!(
            "id: {cursor}\ndata: {{\"cursor\":\"{cursor}\",\"kernel\":{kernel},\"batch\":{batch},\
             \"time_ms\":{time_ms}"
        )
        .into_bytes();
        for (name, value) in [("type", &*actor.actor_type), ("id", &*actor.id), ("topic", &topic)] {
            let _ = write!(text, ",\"{name}\":");
            write_string(&mut text, value);
        }
        text.extend_from_slice(b",\"data\":");
        let start = text.len();
        if write_json(&mut text, &data).is_err() {
            text.truncate(start);
            text.extend_from_slice(b"null,\"cbor_hex\":\"");
            data.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
            text.push(b'"');
        }
        text.extend_from_slice(b"}\n\n");
        Self { cursor, actor, topic, text }
    }
}

/// Moves the client's cursor, with no event.
pub fn progress(cursor: Cursor) -> Bytes {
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
