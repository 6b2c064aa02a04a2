//! The numbers that decide results.
//!
//! A history must replay for ever, so none of them may simply be changed. Make it depend on the version in force,
//! and raise [`RULES`]. A kernel goes on under the version that it has until its log says otherwise, which
//! an operator has it say once every replica runs a build that knows the new one.
//!
//! The kernel's own work is priced in the guest's fuel, at about five units a nanosecond.

use std::ops::RangeInclusive;

/// The latest version of the rules that this build knows. It knows all since [`FIRST_RULES`].
pub const RULES: u8 = 3;
/// The version under which every kernel is born. Earlier ones belong to earlier formats.
pub const FIRST_RULES: u8 = 3;
/// The number of the format of all that is stored: batches, packets, records, and the files that hold them.
///
/// A build reads only its own format. Raise this with any change to those bytes, or to a result under rules
/// that already exist.
pub const FORMAT: u8 = 8;

/// The most that one crank or view may spend: about 100 ms of work.
pub const CRANK_FUEL: u64 = 500_000_000;
/// The same for a view of a split actor. To read and add up its parts costs more than to read it whole.
pub(crate) const SPLIT_VIEW_FUEL: u64 = 4 * CRANK_FUEL;
const _: () = assert!(SPLIT_VIEW_FUEL <= crank_sandbox::rules::MAX_FUEL);
/// What the migrations of one crank or view may spend besides.
pub(crate) const CONVERSION_FUEL: u64 = 4 * CRANK_FUEL;
/// How many ticks the logical clock has for each millisecond, as a power of two.
pub(crate) const TICK_BITS: u32 = 20;
/// A good budget for a batch: 1 to 2 ms of work. It is advice; the logged budget is what counts.
pub const BATCH_FUEL: u64 = 8_000_000;
/// What a vat or a lane may spend before the next one's turn: a few ordinary deliveries.
pub const TURN_FUEL: u64 = 100_000;
/// A turn that has spent this much makes no further [direct delivery](crate::queue::mail).
pub(crate) const DIRECT_FUEL: u64 = 2 * TURN_FUEL;
/// A crank that costs more than this, and more than its batch's budget, makes its vat rest.
pub(crate) const COSTLY_FUEL: u64 = 8_000_000;
/// For a rest, a batch with nothing to do counts as so many. The longest crank is then followed by a few of them,
/// which is more than a leader had cut before it could know of the inputs that came meanwhile.
pub(crate) const IDLE_BATCH_WORTH: u64 = 16;
/// For how many batches after its rest a costly crank is remembered, so that the next of its kind is no surprise.
pub(crate) const SUSPECT_BATCHES: u64 = 256;

/// New work is refused if it would join a queue that takes longer than this to drain. A client then has its answer well
/// within a second, and a queue still has enough to keep its receiver busy while the news of its state travels.
pub const DRAIN_TIME_MS: u64 = 200;
/// A peer that has acknowledged nothing for this long is [overdue](crate::admission::liveness). It is more than any round trip.
pub(crate) const SILENCE_MS: u64 = 2 * DRAIN_TIME_MS;
/// One that has lately been slow is given longer, but never more than this.
pub(crate) const LAPSE_MS: u64 = 5_000;
/// A peer that a transaction waits for is asked whether it is up, once nothing has come from it for this long.
pub(crate) const QUIET_MS: u64 = 300;
/// However slow a peer is, all kernels together may have one window waiting for it, and each at least so many frames.
pub(crate) const FRAME_CREDITS_MIN: u64 = 64;
/// So many may wait for a vat's locks however slowly those pass on, and so many until that is known.
pub(crate) const LOCK_CREDITS_MIN: u64 = 32;
pub(crate) const LOCK_CREDITS_FIRST: u64 = 256;
/// However slow a queue is, so many may wait for their turn. A stall of its kernel must not shut out a trickle.
pub(crate) const CREDITS_MIN: u64 = 256;
/// However few they are, a vat is busy once it has so many times its credits waiting, which is two seconds of work.
pub(crate) const LANE_LENGTH_MAX: u64 = 10;

/// What every crank costs, even one that runs no code, so that every budget runs out.
pub(crate) const BASE_FUEL: u64 = 4_000;
/// What a batch pays for moving one timer, sleep or timeout into its lane, so that many which fall due together do not
/// make it outlast its budget.
pub(crate) const ALARM_FUEL: u64 = 1_000;
/// What an ask costs, and each row that it passes over.
pub(crate) const ASK_FUEL: u64 = 500;
/// What an ask that has an effect costs on top.
pub(crate) const EFFECT_FUEL: u64 = 2_000;
/// What each byte of an ask or answer costs. This bounds a crank's effects to about 60 MB.
pub(crate) const BYTE_FUEL: u64 = 8;
/// For each byte of a row that is compared with what its step found.
pub(crate) const COMPARED_BYTE_FUEL: u64 = 1;
/// For each byte of its schema, if that must be read.
pub(crate) const SCHEMA_BYTE_FUEL: u64 = 64;
/// For each call, undo or queued message that a cancel looks at.
pub(crate) const GLANCE_FUEL: u64 = 200;

/// What a call inside a transaction costs besides its callee's code, and what a lock costs to take.
pub(crate) const CALL_FUEL: u64 = 2_000;
pub(crate) const LOCK_FUEL: u64 = 300;
/// A root or a part becomes [long](crate::crank::txn::long) once its tape has more entries than this, of which a call makes two.
pub(crate) const LONG_TAPE_ENTRIES: usize = 32;
/// A long one gives up its turn at its first step after it has spent so much.
pub(crate) const SLICE_FUEL: u64 = CRANK_FUEL / 4;
/// How many handlers of a transaction may wait around one call.
pub(crate) const CALL_DEPTH_MAX: u8 = 64;
/// How much memory those on one kernel may have together.
pub(crate) const CALLERS_BYTES_MAX: u64 = 512 << 20;
/// A join's calls go out side by side only if they have no more than this together, and so have the replies from each kernel.
pub(crate) const SIDE_BY_SIDE_BYTES_MAX: usize = 4 << 20;
/// What each of them counts for besides its argument.
pub(crate) const CALL_BYTES: usize = 256;
/// What a transaction's calls to and from one kernel may have together, and all that it changes or keeps there.
pub(crate) const TAPE_BYTES_MAX: u64 = 64 << 20;
pub(crate) const PART_BYTES_MAX: u64 = 256 << 20;
/// A kernel admits no request that would leave a further open transaction, while those that it has take this much.
pub(crate) const OPEN_BYTES_MAX: u64 = 512 << 20;
/// A vat is full once so many transactions wait for its actors' locks or amounts.
pub(crate) const WAITING_MAX: u64 = 1024;
/// A lock is crowded once so many wait for it.
pub(crate) const CROWD_MIN: usize = 2;
/// A root that has waited for a lock so often keeps the locks that it gets.
pub(crate) const WAITS_BEFORE_LOCKING: u8 = 3;
/// How long an older transaction waits for a younger one that waits for nobody, and how often those are looked at that wait for a silent kernel.
pub(crate) const CHECK_MS: u64 = 1_000;
/// For how long a call waits behind older messages, before its transaction lets go of everything.
pub(crate) const FOLLOW_MS: u64 = 300;
/// A kernel is silent too while it runs one very large call. So an attempt bears silence for this much longer if an earlier one
/// has let go for it, and twice as much more each further time, up to so many.
pub(crate) const PATIENCE_MS: u64 = 2_000;
pub(crate) const SILENCES_MAX: u8 = 7;
/// Requests stay on trial because of a pause or an outage for this long after the last transaction has met one.
pub(crate) const TRIAL_MS: u64 = 2_000;
/// How many [restarts](crate::txn::restarts) all kernels together may have under way, and how many each may in any case.
pub(crate) const RESTARTS_MAX: u64 = 4096;
pub(crate) const OWN_RESTARTS_MIN: u64 = 128;
/// For how long a party of a transfer that is paused or down may take to say whether it was short at the deadline.
pub(crate) const LAST_TRY_MS: u64 = 1_000;
/// A refusal that rests on open debits waits so long for them, before it bars younger ones. That is several round trips, even between sites.
pub(crate) const DOUBT_MS: u64 = 250;

/// The largest argument, result, event or stored value.
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// A larger outcome counts against its principal's quota, and is not spelt out in a transcript when it is repeated.
pub(crate) const SMALL_OUTCOME_BYTES: usize = 256;
/// What each byte of it then costs.
pub(crate) const REPEATED_BYTE_FUEL: u64 = 2;
/// How many old keys one principal may repeat in a batch. The kernel may wait for two reads of the disk for each.
pub(crate) const OLD_REPEATS_MAX: u32 = 128;
/// What a look-up that finds an outcome takes of its reader's turn, besides the bytes. A turn then has about as many.
pub(crate) const LOOK_UP_FUEL: u64 = 2 * BATCH_FUEL / OLD_REPEATS_MAX as u64;
/// The largest module.
pub const MODULE_BYTES_MAX: usize = crank_sandbox::rules::MAX_MODULE_BYTES;
/// The longest name: of an app, type, actor, method, map, topic, principal or idempotency key.
pub const NAME_BYTES_MAX: usize = 255;
/// The longest key of a row.
pub(crate) const ROW_KEY_BYTES_MAX: usize = 1024;
/// An actor's value that is larger is kept apart from its page.
pub(crate) const PAGED_VALUE_BYTES_MAX: usize = 1024;
/// What a stored value weighs besides its bytes, when [memory](crate::crank::admit::memory) is short.
pub(crate) const VALUE_ENTRY_BYTES: i64 = 64;
/// While memory is full, a task that has made no more calls than this may still add so many bytes in a step, so that it can end.
pub(crate) const SHORT_TASK_CALLS: u32 = 16;
pub(crate) const SMALL_STEP_BYTES: i64 = 4096;
/// How long a [restraint](crate::admission::footprints) lasts, unless a node renews it.
pub(crate) const RESTRAINT_MS: u64 = 15_000;
/// So much of others' state may be removed before it is taken off their footprints.
pub(crate) const UNCLAIMED_BYTES_MAX: u64 = 4 << 20;
/// A failure's message is cut to this length.
pub(crate) const FAILURE_BYTES_MAX: usize = 4096;
/// A range scan stops once it has gathered this much.
pub(crate) const RANGE_BYTES_MAX: usize = 64 << 10;
/// How many calls and sleeps a task may have open, and how many undo calls it may keep.
pub(crate) const TASK_CALLS_MAX: usize = 4096;
/// How large a task's undo calls may be together. A task is one record, which must fit a checkpoint's piece.
pub(crate) const UNDO_BYTES_MAX: usize = 16 << 20;
/// How many of a join's replies wait in the kernel, and how large one may be. Beyond that the handler runs.
pub(crate) const EARLY_REPLIES_MAX: usize = 64;
pub(crate) const EARLY_REPLY_BYTES_MAX: usize = 4096;
/// How many rows and timers one `Destroy` removes: what a crank's fuel can pay for.
pub(crate) const DESTROY_ROWS_MAX: usize = 100_000;

/// How many timers, sleeps and timeouts one batch moves into lanes. The rest wait for the next.
pub(crate) const ALARMS_PER_BATCH_MAX: usize = 2048;
/// A packet takes no further message once it is this large.
pub const PACKET_BYTES_MAX: usize = 256 << 10;
/// The room for [dead letters](crate::admin::dead_letters): what calls may fill before they are refused, and what those that were
/// admitted may before they are stopped. The calls of one method of one actor count for at most the third.
pub(crate) const ADMITTED_LETTER_BYTES_MAX: u64 = 128 << 20;
pub(crate) const LETTER_BYTES_MAX: u64 = 512 << 20;
pub(crate) const TARGET_LETTER_BYTES: u64 = 16 << 20;
/// The room for the messages that wait on a kernel: what calls may fill before they are refused, and before those that were admitted
/// are put off. Towards their method, the calls to one actor count for at most the second number.
pub(crate) const BACKLOG_BYTES_MAX: [u64; 2] = [512 << 20, 1024 << 20];
pub(crate) const TARGET_BACKLOG_BYTES: u64 = 16 << 20;
/// What they may fill before they are [stopped on all kernels](crate::admission::ceilings). A flood that the stop has ended stays below it.
pub(crate) const BACKLOG_CEILING_BYTES: u64 = 1280 << 20;
/// How much a kernel lists of the failed calls of one vat whose callers had ended.
pub(crate) const UNHEARD_BYTES_MAX: u64 = 12 << 20;
/// What an incident, or a call in one, weighs besides its bytes.
pub(crate) const INCIDENT_ENTRY_BYTES: u64 = 256;
/// How much a kernel [holds for unfinished work](crate::admission::usage) before it admits no more, before that work may
/// grow no further, and before its undos may not either.
pub(crate) const ADMITTED_BYTES_MAX: u64 = 512 << 20;
pub(crate) const HELD_BYTES_MAX: u64 = 640 << 20;
pub(crate) const UNDOING_BYTES_MAX: u64 = 768 << 20;
/// How much more room the [favoured](crate::crank::admit::room) request has, and for how long it is that.
pub(crate) const FAVOUR_BYTES: u64 = 64 << 20;
pub(crate) const FAVOUR_MS: u64 = 3_600_000;
/// For how long a crank is put off. Within that range, vain tries get this much fuel a millisecond: about a tenth of a kernel.
pub(crate) const PUT_OFF_MS: RangeInclusive<u64> = 1000..=600_000;
pub(crate) const PUT_OFF_FUEL_PER_MS: u64 = 500_000;

/// How many conditions may be awaited on one actor. A write to its fields wakes them all, which takes that crank about 10 ms.
pub(crate) const ACTOR_CONDITIONS_MAX: usize = 10_000;
/// A condition that reads more rows is woken by a write to any.
pub(crate) const CONDITION_ROWS_MAX: usize = 16;

/// How many commands wait for the cancel of one request. They are mostly repeats of one that has timed out.
pub(crate) const CANCEL_ASKERS_MAX: usize = 256;
/// A task that has made so many calls may never come to rest by itself, so a cancel keeps its further replies back.
pub(crate) const CANCEL_PATIENCE_CALLS: u32 = 16;
/// How often a cancel looks for a call that it has not found.
pub(crate) const CANCEL_SEARCH_MS: u64 = 1_000;
/// A call that has timed out is looked for as soon, and then ever less often, down to once in this time.
pub(crate) const WITHDRAWAL_SEARCH_MS_MAX: u64 = 60_000;
/// A request that holds no more than this is small, and small ones together have so much more room.
pub(crate) const SMALL_REQUEST_BYTES: u64 = 64 << 10;
pub(crate) const KEPT_FOR_SMALL_BYTES: u64 = 192 << 20;
/// How much of that one request may have. The upper end is divided among a cluster's kernels.
pub(crate) const REQUEST_BYTES: RangeInclusive<u64> = 16 << 20..=256 << 20;
/// What a task weighs besides its bytes, and what a timer, an open call or an undo does.
pub(crate) const TASK_ENTRY_BYTES: u64 = 512;
pub(crate) const ALARM_ENTRY_BYTES: u64 = 192;
/// How many actors one event may be addressed to.
pub(crate) const RECIPIENTS_MAX: usize = 16;

/// How much of its latest events a kernel keeps for readers, and what each weighs besides its bytes.
pub(crate) const FEED_BYTES_MAX: u64 = 16 << 20;
pub(crate) const FEED_ENTRY_BYTES: u64 = 64;
/// How much a kernel may have open in calls to the outside, and what each weighs besides its bytes.
/// Undos have as much again.
pub(crate) const OPEN_FETCH_BYTES_MAX: u64 = 16 << 20;
pub(crate) const FETCH_ENTRY_BYTES: u64 = 16 << 10;
/// Beyond that bound, so much is kept for the servers whose calls, open or waiting, weigh no more than the second number.
pub(crate) const SPARE_FETCH_BYTES: u64 = OPEN_FETCH_BYTES_MAX / 2;
pub(crate) const SERVER_FETCH_BYTES: u64 = SPARE_FETCH_BYTES / 4;
/// How long a module that was installed waits for its release, once another of its app has been released: far longer than any deploy takes.
pub const OFFER_MS: u64 = 3_600_000;
/// How many directives its logbook keeps, likewise.
pub(crate) const LOGBOOK_ENTRIES_MAX: usize = 1000;
/// Commands that are given within this time of each other may take effect in either order. Nodes' clocks
/// cannot tell which came first.
pub(crate) const OVERTAKING_MS: u64 = 100;
/// The longest note on a directive.
pub const NOTE_BYTES_MAX: usize = 1024;
/// The largest argument or result that an operator can give, and that the record of a repair keeps.
pub const REMEDY_BYTES_MAX: usize = 16 << 10;

/// The longest list of types, methods, maps or other names in a manifest.
pub(crate) const MANIFEST_LIST_MAX: usize = 512;
/// How large the manifests of an app's old versions may be that no later one can stand in for, and what each counts as at least.
pub(crate) const HEIRLESS_BYTES_MAX: usize = 8 << 20;
pub(crate) const MANIFEST_BYTES_LEAST: usize = 64 << 10;
