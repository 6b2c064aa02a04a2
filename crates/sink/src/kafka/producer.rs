//! Sends records to one topic.

#![allow(unsafe_code, reason = "it calls a C library")]

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null;

use super::library::{
    ANSWER_LIMIT_MS, Client, FURTHEST, Handle, Message, Role, Settings, TIMED_OUT, is_lasting,
};
use crate::Error;

/// `RD_KAFKA_MSG_F_COPY`.
const COPY: c_int = 2;

// `RD_KAFKA_VTYPE_*`, which say what a record's next arguments are.
const END: c_int = 0;
const TOPIC: c_int = 2;
const PARTITION: c_int = 3;
const VALUE: c_int = 4;
const KEY: c_int = 5;
const FLAGS: c_int = 7;
const HEADER: c_int = 9;

pub struct Producer {
    /// It comes first, so it is dropped before `failure`.
    client: Client,
    /// The first error of a delivery, or else one that lasts. The library reports to it, but only within `flush`.
    failure: Box<Cell<c_int>>,
}

extern "C" fn note_delivery(_: Handle, report: *const Message, failure: Handle) {
    // SAFETY: the library gives a valid report, and the producer's `failure`, on the thread that has called `flush`.
    let (error, failure) = unsafe { ((*report).error, &*failure.cast::<Cell<c_int>>()) };
    if failure.get() == 0 || is_lasting(error) {
        failure.set(error);
    }
}

impl Producer {
    pub fn new(settings: &Settings, topic: &str) -> Result<Self, Error> {
        let failure = Box::new(Cell::new(0));
        // SAFETY: the configuration is live, and `failure` outlives the client.
        let client = Client::new(Role::Producer, settings, topic, |functions, config| unsafe {
            (functions.conf_set_dr_msg_cb)(config, note_delivery);
            (functions.conf_set_opaque)(config, (&raw const *failure).cast_mut().cast());
        })?;
        Ok(Self { client, failure })
    }

    /// Asks the brokers how many the topic has.
    pub fn partitions(&self) -> Result<u32, Error> {
        let (client @ Client { functions, handle, topic }, mut found) = (&self.client, null());
        // SAFETY: the handles are live, and the answer is read only between a success and its destruction.
        let described = unsafe {
            client.check((functions.metadata)(*handle, 0, *topic, &mut found, ANSWER_LIMIT_MS))?;
            let topic = ((*found).topic_count == 1).then(|| &*(*found).topics);
            let described = topic.map(|it| (it.error, it.partition_count));
            (functions.metadata_destroy)(found);
            described
        };
        let (error, count) = described.unwrap_or_default();
        client.check(error)?;
        let none = || Error::Passing("Kafka: the topic has no partitions".into());
        u32::try_from(count).ok().filter(|&it| it > 0).ok_or_else(none)
    }

    /// Queues a record. `furthest` is the cursor of an earlier sink's last record there, if that is still ahead.
    pub fn send(
        &self,
        (partition, furthest): (u32, Option<&str>),
        key: &str,
        value: &[u8],
    ) -> Result<(), Error> {
        let Client { functions, handle, topic } = self.client;
        let (header, furthest) = furthest.map_or((END, ""), |it| (HEADER, it));
        // SAFETY: the handles are live, each tag is followed by the types that it stands for, and the library copies all before it returns.
        #[rustfmt::skip]
        let code = unsafe {
            (functions.producev)(
                handle,
                TOPIC, topic,
                PARTITION, partition.cast_signed(),
                FLAGS, COPY,
                KEY, key.as_ptr(), key.len(),
                VALUE, value.as_ptr(), value.len(),
                header, FURTHEST.as_ptr(), furthest.as_ptr(), furthest.len().cast_signed(),
                END,
            )
        };
        self.client.check(code)
    }

    /// Waits until the brokers have confirmed all that was queued, or have refused some of it.
    pub fn flush(&self) -> Result<(), Error> {
        loop {
            // SAFETY: the client is live.
            let ended = unsafe { (self.client.functions.flush)(self.client.handle, 1000) };
            self.client.check(self.failure.get())?;
            if ended != TIMED_OUT {
                return self.client.check(ended);
            }
        }
    }
}
