//! The first byte of a record's key. Each comment gives the rest of the key, and then the value.

/// `()`, [`Head`](crate::state::Head).
pub const HEAD: u8 = 0;
/// A module's hash, its file.
pub const MODULES: u8 = 1;
/// A module's hash, [`Career`](crate::state::Career).
pub const CAREERS: u8 = 2;
/// [`ActorName`](crate::state::ActorName), bytes.
pub const ROOTS: u8 = 3;
/// That and a [`RowName`](crate::state::RowName), bytes.
pub const ROWS: u8 = 4;
/// That and a timer's number, the bytes of a [`Due`](crate::id::Due).
pub const TIMERS: u8 = 5;
/// A task's number, [`Task`](crate::task::Task).
pub const TASKS: u8 = 6;
/// [`Due`](crate::id::Due), [`Message`](crate::message::Message).
pub const ALARMS: u8 = 7;
/// A key's digest, [`Running`](crate::keys::Running).
pub const RUNNING_KEYS: u8 = 8;
/// A page's number in eight bytes with the highest first, [`Page`](crate::keys::Page).
pub const KEY_PAGES: u8 = 9;
/// `()`, [`OpenPage`](crate::keys::OpenPage).
pub const OPEN_KEY_PAGE: u8 = 10;
/// The receiver's kernel and a number that gives the order, [`Message`](crate::message::Message).
pub const MESSAGES: u8 = 14;
/// A peer, [`Position`](crate::message::Position).
pub const STREAMS: u8 = 16;
/// A peer and the number of the last frame, [`Parcel`](crate::message::Parcel).
pub const UNACKNOWLEDGED: u8 = 17;
/// An incident's number, [`Incident`](crate::admin::Incident).
pub const DEAD_LETTERS: u8 = 19;
/// The same.
pub const STALLED: u8 = 20;
/// `()`, [`Eras`](crate::recovery::Eras).
pub const ERAS: u8 = 22;
/// [`Attempt`](crate::id::Attempt), [`LogbookEntry`](crate::admin::LogbookEntry).
pub const LOGBOOK: u8 = 23;
/// `()`, an optional [`Quotas`](crate::admin::Quotas).
pub const QUOTAS: u8 = 24;
/// A vat's id, that [`Vat`](crate::id::Vat) and its limit.
pub const VAT_LIMITS: u8 = 25;
/// A vat's id, [`Pause`](crate::admin::Pause).
pub const PAUSES: u8 = 26;
/// An app's name, [`Release`](crate::admin::Release).
pub const PENDING_RELEASES: u8 = 27;
/// The tag of a module that was dropped, that of its heir.
pub const HEIRS: u8 = 28;
/// [`ActorName`](crate::state::ActorName) and [`Place`](crate::state::Place), bytes.
pub const LARGE_VALUES: u8 = 30;
/// A peer, whether the stream comes from it, and the number of the last frame; [`Parcel`](crate::message::Parcel).
pub const RECENT: u8 = 35;
/// The first two of those, [`Marks`](crate::recovery::Marks).
pub const RECENT_MARKS: u8 = 36;
/// Bytes, a version and bytes.
pub const REGISTRY: u8 = 40;
/// An event's number, the bytes of an [`Event`](crate::outside::Event).
pub const FEED: u8 = 50;
/// `()`, [`Extent`](crate::outside::Extent).
pub const FEED_EXTENT: u8 = 51;
/// A call's key, the bytes of a [`Fetch`](crate::outside::Fetch).
pub const FETCHES: u8 = 52;
/// [`Turn`](crate::outside::Turn), an [`Origin`](crate::id::Origin) and the bytes of a [`Fetch`](crate::outside::Fetch).
pub const WAITING_FETCHES: u8 = 53;

/// Whose turn it is in each queue, and who is suspended or rests.
pub const SCHEDULING: [u8; 7] = [11, 12, 13, 15, 41, 46, 47];
/// What kernels have told each other of busy vats, jams and their own limits.
pub const BACKPRESSURE: [u8; 8] = [18, 21, 42, 43, 70, 71, 72, 73];
