//! Sends records to one topic.

#![allow(unsafe_code, reason = "it calls a C library")]

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::{null, null_mut};

use super::library::{
    ANSWER_LIMIT_MS, Client, Handle, Message, Role, Settings, TIMED_OUT, is_lasting,
};
use crate::Error;

/// `RD_KAFKA_MSG_F_COPY`.
const COPY: c_int = 2;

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

    /// Queues a record.
    pub fn send(&self, partition: u32, key: &str, value: &[u8]) -> Result<(), Error> {
        let Client { functions, topic, .. } = self.client;
        let (partition, data, length) = (partition.cast_signed(), value.as_ptr(), value.len());
        // SAFETY: the topic is live, and the library copies key and value before it returns.
        let status = unsafe {
            (functions.produce)(
                topic,
                partition,
                COPY,
                data,
                length,
                key.as_ptr(),
                key.len(),
                null_mut(),
            )
        };
        self.client.check_call(status != 0)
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
