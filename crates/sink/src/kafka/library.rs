//! The system's librdkafka, which is opened only when it is needed.
//!
//! Linking it would make every build compile it, and every user install it. See `journal/sinks.md`.

#![allow(unsafe_code, reason = "it calls a C library")]

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use libloading::Library;

use crate::Error;

const LIBRARY_NAMES: [&str; 2] = ["librdkafka.so.1", "librdkafka.1.dylib"];
/// How long the brokers have to answer a question.
pub const ANSWER_LIMIT_MS: c_int = 15_000;

// The codes are `RD_KAFKA_RESP_ERR_*`.
pub const TIMED_OUT: c_int = -185;
const FATAL: c_int = -150;
/// No broker answers, or none has the topic: `_TRANSPORT`, `_RESOLVE`, `_UNKNOWN_TOPIC`, `_ALL_BROKERS_DOWN`, `_TIMED_OUT`, `_SSL`
/// and `UNKNOWN_TOPIC_OR_PART`.
const ABSENT: [c_int; 7] = [-195, -193, -188, -187, TIMED_OUT, -181, 3];
/// A right is lacking: `_AUTHENTICATION`, `TOPIC_`, `GROUP_` and `CLUSTER_AUTHORIZATION_FAILED`, and `SASL_AUTHENTICATION_FAILED`.
pub const FORBIDDEN: [c_int; 5] = [-169, 29, 30, 31, 58];
/// `MSG_SIZE_TOO_LARGE` and `RECORD_LIST_TOO_LARGE`.
const TOO_LARGE: [c_int; 2] = [10, 18];
/// A record or a setting does not suit the brokers: `_INVALID_ARG`, `_UNSUPPORTED_FEATURE`, `TOPIC_EXCEPTION`, `INVALID_REQUIRED_ACKS`,
/// `INVALID_TIMESTAMP`, `UNSUPPORTED_SASL_MECHANISM`, `_VERSION` and `_FOR_MESSAGE_FORMAT`, `POLICY_VIOLATION`,
/// `UNSUPPORTED_COMPRESSION_TYPE` and `INVALID_RECORD`.
const UNFIT: [c_int; 11] = [-186, -165, 17, 21, 32, 33, 35, 43, 44, 76, 87];

/// The header in which a repeat says how far its partition had come before.
pub const FURTHEST: &CStr = c"crank-furthest";

pub type Handle = *mut c_void;
type Text = *const c_char;

/// Declares the functions that are used, as `rdkafka.h` does without their prefix.
macro_rules! functions {
    ($($name:ident $arguments:tt $(-> $result:ty)?;)*) => {
        pub struct Functions {
            $(pub $name: unsafe extern "C" fn $arguments $(-> $result)?,)*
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
    conf_set_dr_msg_cb(Handle, extern "C" fn(Handle, *const Message, Handle));
    conf_set_opaque(Handle, Handle);
    conf_destroy(Handle);
    new(c_int, Handle, *mut c_char, usize) -> Handle;
    destroy(Handle);
    topic_new(Handle, Text, Handle) -> Handle;
    topic_destroy(Handle);
    metadata(Handle, c_int, Handle, *mut *const Metadata, c_int) -> c_int;
    metadata_destroy(*const Metadata);
    producev(Handle, ...) -> c_int;
    flush(Handle, c_int) -> c_int;
    consume_start(Handle, i32, i64) -> c_int;
    consume(Handle, i32, c_int) -> *mut Message;
    consume_stop(Handle, i32) -> c_int;
    message_headers(*const Message, *mut Handle) -> c_int;
    header_get_last(Handle, Text, *mut *const u8, *mut usize) -> c_int;
    message_destroy(*mut Message);
    last_error() -> c_int;
    fatal_error(Handle, *mut c_char, usize) -> c_int;
    err2str(c_int) -> Text;
}

// Only the starts of the library's structures, which it alone allocates.
#[repr(C)]
pub struct Message {
    pub error: c_int,
    topic: Handle,
    partition: i32,
    pub value: *const u8,
    pub value_bytes: usize,
}

#[repr(C)]
pub struct Metadata {
    broker_count: c_int,
    brokers: Handle,
    pub topic_count: c_int,
    pub topics: *const TopicMetadata,
}

#[repr(C)]
pub struct TopicMetadata {
    name: Text,
    pub partition_count: c_int,
    partitions: Handle,
    pub error: c_int,
}

/// Later ones override earlier ones. It has no `Debug`, since it may hold a password.
#[derive(Default)]
pub struct Settings(Vec<(CString, CString)>);

/// `rd_kafka_type_t`.
#[derive(Clone, Copy)]
pub enum Role {
    Producer,
    Consumer,
}

/// One of the library's clients, with one topic.
pub struct Client {
    pub functions: &'static Functions,
    pub handle: Handle,
    /// Null only while it is being made.
    pub topic: Handle,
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
}

fn text(words: &str) -> Result<CString, Error> {
    CString::new(words).map_err(|_| Error::Usage("a setting has a NUL".into()))
}

impl Settings {
    pub fn and(&self, more: &[(&str, &str)]) -> Result<Self, Error> {
        let more = more.iter().map(|&(name, value)| Ok((text(name)?, text(value)?)));
        self.0.iter().cloned().map(Ok).chain(more).collect::<Result<_, _>>().map(Self)
    }
}

impl Client {
    /// `prepare` is given the configuration, before the client takes it.
    pub fn new(
        role: Role,
        settings: &Settings,
        topic: &str,
        prepare: impl FnOnce(&Functions, Handle),
    ) -> Result<Self, Error> {
        let (functions, topic, mut why) = (Functions::load()?, text(topic)?, [0_u8; 512]);
        let (buffer, room) = (why.as_mut_ptr().cast(), why.len());
        // SAFETY: the strings and the buffer outlive these calls. `new` takes over the configuration only if it succeeds.
        unsafe {
            let config = (functions.conf_new)();
            prepare(functions, config);
            let are_set = settings.0.iter().all(|(name, value)| {
                (functions.conf_set)(config, name.as_ptr(), value.as_ptr(), buffer, room) == 0
            });
            let handle = are_set.then(|| (functions.new)(role as c_int, config, buffer, room));
            let Some(handle) = handle.filter(|it| !it.is_null()) else {
                (functions.conf_destroy)(config);
                let why = CStr::from_bytes_until_nul(&why).unwrap_or_default();
                return Err(Error::Usage(format!("Kafka: {}", why.to_string_lossy())));
            };
            let topic = (functions.topic_new)(handle, topic.as_ptr(), null_mut());
            let client = Self { functions, handle, topic };
            client.check_call(topic.is_null()).map(|()| client)
        }
    }

    /// For the calls that leave their error with the thread.
    pub fn check_call(&self, has_failed: bool) -> Result<(), Error> {
        // SAFETY: it only reads a variable of this thread.
        self.check(if has_failed { unsafe { (self.functions.last_error)() } } else { 0 })
    }

    pub fn check(&self, code: c_int) -> Result<(), Error> {
        // SAFETY: the client is live, and is given no buffer. There is a string for every code, which lasts until this thread's next call.
        let (code, words) = unsafe {
            let code = match code {
                0 => return Ok(()),
                FATAL => (self.functions.fatal_error)(self.handle, null_mut(), 0),
                code => code,
            };
            (code, CStr::from_ptr((self.functions.err2str)(code)).to_string_lossy())
        };
        Err(match code {
            _ if TOO_LARGE.contains(&code) => {
                Error::Lasting(format!("Kafka: {words}; raise the topic's max.message.bytes"))
            }
            _ if is_lasting(code) => Error::Lasting(format!("Kafka: {words}")),
            _ if ABSENT.contains(&code) => Error::Absent(format!("Kafka: {words}")),
            _ => Error::Passing(format!("Kafka: {words}")),
        })
    }
}

/// Whether a new client that sent the same would be told the same.
pub fn is_lasting(code: c_int) -> bool {
    [&FORBIDDEN[..], &TOO_LARGE, &UNFIT].iter().any(|codes| codes.contains(&code))
}

impl Drop for Client {
    fn drop(&mut self) {
        // SAFETY: each handle is destroyed once, and the topic before its client.
        unsafe {
            if !self.topic.is_null() {
                (self.functions.topic_destroy)(self.topic);
            }
            (self.functions.destroy)(self.handle);
        }
    }
}
