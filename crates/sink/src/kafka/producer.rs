//! A producer of the system's librdkafka, which is opened only when it is needed.
//!
//! Linking it would make every build compile it, and every user install it. See `journal/sinks.md`.

#![allow(unsafe_code, reason = "it calls a C library")]

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use libloading::Library;

use crate::Error;

const LIBRARY_NAMES: [&str; 2] = ["librdkafka.so.1", "librdkafka.1.dylib"];
const METADATA_LIMIT_MS: c_int = 15_000;
/// `RD_KAFKA_PRODUCER`, `RD_KAFKA_MSG_F_COPY`, and `RD_KAFKA_RESP_ERR__TIMED_OUT`.
const PRODUCER: c_int = 0;
const COPY: c_int = 2;
const TIMED_OUT: c_int = -185;

type Handle = *mut c_void;
type Text = *const c_char;

/// Declares the functions that are used, as `rdkafka.h` does without their prefix.
macro_rules! functions {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        struct Functions {
            $($name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _library: Library,
        }

        impl Functions {
            fn of(library: Library) -> Result<Self, libloading::Error> {
                // SAFETY: the types are those of version 1 of its ABI, and it stays loaded for as long as they are kept.
                unsafe {
                    $(let $name = *library.get(concat!("rd_kafka_", stringify!($name)))?;)*
                    Ok(Self { $($name,)* _library: library })
                }
            }
        }
    };
}

functions! {
    conf_new() -> Handle;
    conf_set(Handle, Text, Text, *mut c_char, usize) -> c_int;
    conf_set_dr_msg_cb(Handle, extern "C" fn(Handle, *const Report, Handle));
    conf_set_opaque(Handle, Handle);
    conf_destroy(Handle);
    new(c_int, Handle, *mut c_char, usize) -> Handle;
    destroy(Handle);
    topic_new(Handle, Text, Handle) -> Handle;
    topic_destroy(Handle);
    metadata(Handle, c_int, Handle, *mut *const Metadata, c_int) -> c_int;
    metadata_destroy(*const Metadata);
    produce(Handle, i32, c_int, *const u8, usize, *const u8, usize, Handle) -> c_int;
    flush(Handle, c_int) -> c_int;
    last_error() -> c_int;
    err2str(c_int) -> Text;
}

// Only the starts of the library's structures, which it alone allocates.
#[repr(C)]
struct Report {
    error: c_int,
}

#[repr(C)]
struct Metadata {
    broker_count: c_int,
    brokers: Handle,
    topic_count: c_int,
    topics: *const TopicMetadata,
}

#[repr(C)]
struct TopicMetadata {
    name: Text,
    partition_count: c_int,
    partitions: Handle,
    error: c_int,
}

/// For one topic.
pub struct Producer {
    functions: &'static Functions,
    client: Handle,
    /// Null only while it is being made.
    topic: Handle,
    /// The first error of a delivery. The library reports to it, but only within `flush`.
    failure: Box<Cell<c_int>>,
}

extern "C" fn note_delivery(_: Handle, report: *const Report, failure: Handle) {
    // SAFETY: the library gives a valid report, and the producer's `failure`, on the thread that has called `flush`.
    let (error, failure) = unsafe { ((*report).error, &*failure.cast::<Cell<c_int>>()) };
    if failure.get() == 0 {
        failure.set(error);
    }
}

impl Functions {
    fn load() -> Result<&'static Self, Error> {
        static LOADED: OnceLock<Option<Functions>> = OnceLock::new();
        // SAFETY: it runs nothing as it is loaded.
        let open = |name| Self::of(unsafe { Library::new(name) }.ok()?).ok();
        LOADED.get_or_init(|| LIBRARY_NAMES.into_iter().find_map(open)).as_ref().ok_or_else(|| {
            let words = "Kafka needs librdkafka: install it, as with `apt install librdkafka1`";
            Error::Lasting(words.into())
        })
    }

    fn check(&self, code: c_int) -> Result<(), Error> {
        // SAFETY: it gives a string for every code, which lasts until this thread's next call.
        let words = || unsafe { CStr::from_ptr((self.err2str)(code)) }.to_string_lossy();
        if code == 0 { Ok(()) } else { Err(Error::Lasting(format!("Kafka: {}", words()))) }
    }
}

impl Producer {
    /// Later settings override earlier ones.
    pub fn new(settings: &[(&str, &str)], topic: &str) -> Result<Self, Error> {
        let text =
            |it: &str| CString::new(it).map_err(|_| Error::Usage("a setting has a NUL".into()));
        let pair = |&(name, value): &(&str, &str)| Ok((text(name)?, text(value)?));
        let settings = settings.iter().map(pair).collect::<Result<Vec<_>, Error>>()?;
        let (functions, topic, failure) =
            (Functions::load()?, text(topic)?, Box::new(Cell::new(0)));
        let mut why = [0_u8; 512];
        let (buffer, room) = (why.as_mut_ptr().cast(), why.len());
        // SAFETY: the strings and the buffer outlive these calls, and `failure` the client. `new` takes over the
        // configuration only if it succeeds.
        unsafe {
            let config = (functions.conf_new)();
            (functions.conf_set_dr_msg_cb)(config, note_delivery);
            (functions.conf_set_opaque)(config, (&raw const *failure).cast_mut().cast());
            let are_set = settings.iter().all(|(name, value)| {
                (functions.conf_set)(config, name.as_ptr(), value.as_ptr(), buffer, room) == 0
            });
            let client = are_set.then(|| (functions.new)(PRODUCER, config, buffer, room));
            let Some(client) = client.filter(|it| !it.is_null()) else {
                (functions.conf_destroy)(config);
                let why = CStr::from_bytes_until_nul(&why).unwrap_or_default();
                return Err(Error::Usage(format!("Kafka: {}", why.to_string_lossy())));
            };
            let topic = (functions.topic_new)(client, topic.as_ptr(), null_mut());
            let producer = Self { functions, client, topic, failure };
            functions.check(if topic.is_null() { (functions.last_error)() } else { 0 })?;
            Ok(producer)
        }
    }

    /// Asks the brokers how many the topic has.
    pub fn partitions(&self) -> Result<u32, Error> {
        let (Self { functions, client, topic, .. }, mut found) = (self, null());
        // SAFETY: the handles are live, and the answer is read only between a success and its destruction.
        let described = unsafe {
            functions.check((functions.metadata)(
                *client,
                0,
                *topic,
                &mut found,
                METADATA_LIMIT_MS,
            ))?;
            let topic = ((*found).topic_count == 1).then(|| &*(*found).topics);
            let described = topic.map(|it| (it.error, it.partition_count));
            (functions.metadata_destroy)(found);
            described
        };
        let (error, count) = described.unwrap_or_default();
        functions.check(error)?;
        let none = || Error::Lasting("Kafka: the topic has no partitions".into());
        u32::try_from(count).ok().filter(|&it| it > 0).ok_or_else(none)
    }

    /// Queues a record.
    pub fn send(&self, partition: u32, key: &str, value: &[u8]) -> Result<(), Error> {
        let (Functions { produce, last_error, .. }, partition) =
            (self.functions, partition.cast_signed());
        // SAFETY: the topic is live, and the library copies key and value before it returns.
        let error = unsafe {
            let (data, length) = (value.as_ptr(), value.len());
            match produce(
                self.topic,
                partition,
                COPY,
                data,
                length,
                key.as_ptr(),
                key.len(),
                null_mut(),
            ) {
                0 => 0,
                _ => last_error(),
            }
        };
        self.functions.check(error)
    }

    /// Waits until the brokers have confirmed all that was queued, or have refused some of it for good.
    pub fn flush(&self) -> Result<(), Error> {
        loop {
            // SAFETY: the client is live.
            let ended = unsafe { (self.functions.flush)(self.client, 1000) };
            self.functions.check(self.failure.get())?;
            if ended != TIMED_OUT {
                return self.functions.check(ended);
            }
        }
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        // SAFETY: each handle is destroyed once, and the topic before its client.
        unsafe {
            if !self.topic.is_null() {
                (self.functions.topic_destroy)(self.topic);
            }
            (self.functions.destroy)(self.client);
        }
    }
}
