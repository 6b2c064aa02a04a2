//! Reads how far an earlier sink has come in a topic.

#![allow(unsafe_code, reason = "it calls a C library")]

use std::ffi::c_int;
use std::ptr::{null, null_mut};

use crank_client::Event;

use super::cursor::furthest;
use super::library::{ANSWER_LIMIT_MS, Client, FORBIDDEN, FURTHEST, Role, Settings, TIMED_OUT};
use crate::Error;

/// `RD_KAFKA_OFFSET_TAIL(1)`, and `RD_KAFKA_RESP_ERR__PARTITION_EOF`.
const LAST: i64 = -2001;
const END: c_int = -191;
const SETTINGS: [(&str, &str); 3] = [
    ("enable.partition.eof", "true"),
    ("enable.auto.commit", "false"),
    ("fetch.wait.max.ms", "10"),
];

/// How far each partition has come, if its last record is an event. There are none for a sink that may only write.
pub fn last_cursors(
    settings: &Settings,
    topic: &str,
    partitions: u32,
) -> Result<Vec<(u32, String)>, Error> {
    let client = Client::new(Role::Consumer, &settings.and(&SETTINGS)?, topic, |_, _| {})?;
    let (Client { functions, topic, .. }, mut cursors) = (&client, Vec::new());
    let mut started = 0..0;
    let mut read = || {
        for partition in 0..partitions.cast_signed() {
            // SAFETY: the topic is live.
            let status = unsafe { (functions.consume_start)(*topic, partition, LAST) };
            client.check_call(status != 0)?;
            started.end += 1;
        }
        for partition in started.clone() {
            match next_cursor(&client, partition) {
                Ok(last) => cursors.extend(last.map(|it| (partition.cast_unsigned(), it))),
                Err(code) if code == END || FORBIDDEN.contains(&code) => {}
                Err(code) => client.check(code)?,
            }
        }
        Ok(())
    };
    let read = read();
    // SAFETY: the topic is live, and each of these was started.
    started.for_each(|partition| _ = unsafe { (functions.consume_stop)(*topic, partition) });
    read.map(|()| cursors)
}

fn next_cursor(
    Client { functions, topic, .. }: &Client,
    partition: i32,
) -> Result<Option<String>, c_int> {
    // SAFETY: the topic is live, and the message is read only before its destruction.
    unsafe {
        let found = (functions.consume)(*topic, partition, ANSWER_LIMIT_MS);
        let message = found.as_ref().ok_or(TIMED_OUT)?;
        let has_value = message.error == 0 && !message.value.is_null();
        let value =
            has_value.then(|| std::slice::from_raw_parts(message.value, message.value_bytes));
        let event = value.and_then(|it| serde_json::from_slice::<Event>(it).ok());
        let (mut headers, mut ahead, mut bytes) = (null_mut(), null(), 0);
        let is_repeat = has_value
            && (functions.message_headers)(found, &raw mut headers) == 0
            && (functions.header_get_last)(
                headers,
                FURTHEST.as_ptr(),
                &raw mut ahead,
                &raw mut bytes,
            ) == 0
            && !ahead.is_null();
        let ahead = is_repeat.then(|| {
            String::from_utf8_lossy(std::slice::from_raw_parts(ahead, bytes)).into_owned()
        });
        let error = message.error;
        (functions.message_destroy)(found);
        if error == 0 {
            Ok(furthest(event.map(|it| it.cursor).into_iter().chain(ahead)))
        } else {
            Err(error)
        }
    }
}
