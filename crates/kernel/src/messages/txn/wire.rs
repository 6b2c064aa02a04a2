//! How a [`TxnMessage`] is laid out.
//!
//! ```text
//! calls   = kind (1), attempt, thread, terms, number, side by side (1), count; call ...
//! replies = kind (1), attempt, thread, number; count; reply ...
//! commit  = kind (1), attempt, flags (1), decided (6); [dropped]
//! attempt = vat (8), number, attempt
//! thread  = flags (1), time readers (1), calls, fuel, visited; [branches (8)]; [locked at (6)]; [dropped, waits, deadline, silences, fuel factor, refusals, funded, repeated]
//! terms   = now (6), began, seed (8), mark, fuel factor (1), flags (1); [trail, placing, lessons]
//! call    = [caller's vat (8)], written for (8), lineage (8), depth (1), flags (1), caller, envelope
//! ```
//!
//! Every transaction across kernels sends these three, and every replica of the receiver logs them. So they leave out what their
//! letter says: the terms' account is the letter's. A call has no caller's vat if that is the transaction's.
//!
//! Whatever has no size here is postcard, and so is any other message.

mod format_7;

use crank_abi::{Address, Caller, Envelope, VatId};
use smallvec::SmallVec;

use super::{
    AttemptId, Call, Calls, Commit, Ended, Lessons, LogicalTime, Placing, Replies, Terms, Thread,
    TimeReaders, TxnId, TxnMessage,
};
use crate::api::id::ModuleTag;
use crate::api::origin::{Account, Origin};
use crate::api::rules::SILENCES_MAX;
use crate::collections::encoding::{
    NUMBER_BYTES_MAX, Pen, Reader, append, decode, put, write_within,
};
use crate::guest::wire::{caller_bytes, read_address, read_envelope, write_caller};
use crate::messages::lineage::Lineage;
use crate::{KernelId, Time};

const CALLS: u8 = 0x7a;
const REPLIES: u8 = 0x7b;
const COMMIT: u8 = 0x7c;

/// In the flags of terms, of a thread and of a commit.
const HAS_RARE: u8 = 1;
/// In those of terms.
const IS_FROM_MESSAGE: u8 = 2;
const KEEPS_UNDOS: u8 = 4;
const IS_UNDO: u8 = 8;
const IS_FREE: u8 = 16;
/// In those of a call.
const IS_CLIENTS: u8 = 1;
const IS_ONE_WAY: u8 = 2;
/// In those of a thread. A commit has the first two, and the first then means that it is a leg.
const HAS_SENT: u8 = 2;
const IS_AT_BRANCH: u8 = 4;
const HAS_BRANCHES: u8 = 8;
const HAS_LOCKED: u8 = 16;
const HAS_EVENTS: u8 = 32;
const HAS_CHANGES: u8 = 64;
const HAS_REWRITES: u8 = 128;
/// In place of the flag that says whether calls are side by side: they are from the transaction's own vat.
const ARE_ROOTS: u8 = 2;

/// A time takes six bytes until the year 10889. This stands for any later one, which then follows in full.
const FAR_TIME: u64 = (1 << 48) - 1;
const TIME_BYTES_MAX: usize = 6 + NUMBER_BYTES_MAX;

impl<'a> TxnMessage<'a> {
    pub fn write(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Calls(Calls { terms, thread, number, are_side_by_side, calls }) => {
                write_calls(bytes, (terms, thread), (*number, *are_side_by_side), calls)
            }
            Self::Replies(Replies { id, thread, number, replies }) => {
                write_replies(bytes, (*id, thread), *number, replies.iter().cloned())
            }
            Self::Commit(commit) => commit.write(bytes),
            other => append(bytes, other),
        }
    }

    /// Whether the bytes are those of a prompt one, as far as their kind goes.
    pub fn is_prompt_in(bytes: &[u8]) -> bool {
        Commit::is_in(bytes) || TxnMessage::read(bytes).is_some_and(|it| it.is_prompt())
    }

    /// Reads one that fills the bytes exactly, and trusts none of them. The terms of calls have no account.
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        match *bytes.first()? {
            CALLS | format_7::CALLS => Calls::read(bytes).map(Self::Calls),
            REPLIES | format_7::REPLIES => Replies::read(bytes).map(Self::Replies),
            COMMIT | format_7::COMMIT => Commit::read(bytes).map(Self::Commit),
            _ => decode(bytes),
        }
    }

    /// The vat in which the transaction of one of the three usual messages has begun.
    #[inline]
    pub fn root_in(bytes: &[u8]) -> Option<VatId> {
        let (&[kind, ref vat @ ..], _) = bytes.split_first_chunk::<9>()?;
        matches!(kind, CALLS | REPLIES | COMMIT).then(|| VatId(u64::from_le_bytes(*vat)))
    }
}

impl<'a> Calls<'a> {
    #[inline]
    pub fn is_in(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(CALLS | format_7::CALLS)))
    }

    /// Reads all that comes before the calls themselves, from a letter with this account.
    #[inline]
    pub fn read_head(bytes: &[u8], account: Account) -> Option<(Terms, Thread)> {
        let (mut terms, thread) = read_control(&mut Reader(bytes))?;
        if bytes[0] == CALLS {
            terms.origin.account = account;
        }
        Some((terms, thread))
    }

    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let rest = &mut Reader(bytes);
        let ((terms, thread), mut calls) = (read_control(rest)?, SmallVec::new());
        let (number, [flags], count) = (rest.value()?, rest.fixed()?, rest.value::<u32>()?);
        let from = (flags & ARE_ROOTS != 0).then_some(terms.id.txn.vat);
        for _ in 0..count {
            let caller_vat = from.or_else(|| read_word(rest).map(VatId))?;
            calls.push(Call::read_from(caller_vat, rest)?);
        }
        let are_side_by_side = flags & 1 != 0;
        rest.0.is_empty().then_some(Self { terms, thread, number, are_side_by_side, calls })
    }
}

impl<'a> Replies<'a> {
    #[inline]
    pub fn is_in(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(REPLIES | format_7::REPLIES)))
    }

    /// Reads all but the replies themselves, and gives the bytes of those.
    #[inline(always)]
    pub fn read_head(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let rest = &mut Reader(bytes);
        let ([kind], id) = (rest.fixed()?, read_attempt(rest)?);
        let thread = match kind {
            REPLIES => read_thread(rest)?,
            format_7::REPLIES => format_7::read_thread(rest)?,
            _ => return None,
        };
        Some((Self { id, thread, number: rest.value()?, replies: SmallVec::new() }, rest.0))
    }

    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let (mut all, replies) = Self::read_head(bytes)?;
        let rest = &mut Reader(replies);
        for _ in 0..rest.value::<u32>()? {
            all.replies.push(rest.value()?);
        }
        rest.0.is_empty().then_some(all)
    }
}

impl Commit {
    #[inline]
    pub fn is_in(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(COMMIT | format_7::COMMIT)))
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Self { id, dropped, is_leg, is_at_branch, decided } = self;
        let flags = flag(HAS_RARE, !dropped.0.is_empty())
            | flag(HAS_SENT, *is_leg)
            | flag(IS_AT_BRANCH, *is_at_branch);
        write_within(bytes, ATTEMPT_BYTES_MAX + 1 + TIME_BYTES_MAX, |pen| {
            write_time(write_attempt(pen, COMMIT, *id).byte(flags), *decided)
        });
        if flags & HAS_RARE != 0 {
            append(bytes, dropped);
        }
    }

    #[inline]
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let rest = &mut Reader(bytes);
        let commit = match (rest.fixed()?, read_attempt(rest)?) {
            ([COMMIT], id) => {
                let ([flags], decided) = (rest.fixed()?, read_time(rest)?);
                let dropped =
                    if flags & HAS_RARE != 0 { rest.value()? } else { Default::default() };
                let (is_leg, is_at_branch) = (flags & HAS_SENT != 0, flags & IS_AT_BRANCH != 0);
                Self { id, dropped, is_leg, is_at_branch, decided }
            }
            ([format_7::COMMIT], id) => format_7::read_commit(rest, id)?,
            _ => return None,
        };
        rest.0.is_empty().then_some(commit)
    }
}

impl<'a> Call<'a> {
    /// Writes all of it, as a tape has it.
    #[inline]
    pub fn write(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.caller_vat.0.to_le_bytes());
        self.write_without_vat(bytes);
    }

    fn write_without_vat(&self, bytes: &mut Vec<u8>) {
        let Self { caller, caller_vat: _, envelope, written_for, lineage, depth, is_one_way } =
            self;
        let Envelope { to, method, argument } = envelope;
        let names = caller_bytes(caller) + to.actor_type.len() + to.id.len() + method.len();
        let flags =
            flag(IS_CLIENTS, matches!(caller, Caller::Client(_))) | flag(IS_ONE_WAY, *is_one_way);
        write_within(bytes, 18 + 6 * NUMBER_BYTES_MAX + names + argument.len(), |pen| {
            let pen = put!(pen, 18: written_for.0, lineage.to_bytes(), [*depth, flags]);
            write_caller(pen, caller).text(to.actor_type).text(to.id).text(method).bytes(argument)
        });
    }

    pub fn read(rest: &mut Reader<'a>) -> Option<Self> {
        Self::read_from(VatId(read_word(rest)?), rest)
    }

    #[inline(always)]
    fn read_from(caller_vat: VatId, rest: &mut Reader<'a>) -> Option<Self> {
        let (written_for, lineage) = (ModuleTag(rest.fixed()?), Lineage::from_bytes(rest.fixed()?));
        let [depth, flags] = rest.fixed()?;
        let caller = match flags & IS_CLIENTS {
            0 => Caller::Actor(read_address(rest)?),
            _ => Caller::Client(rest.text().ok()?),
        };
        let (envelope, is_one_way) = (read_envelope(rest)?, flags & IS_ONE_WAY != 0);
        Some(Self { caller, caller_vat, envelope, written_for, lineage, depth, is_one_way })
    }
}

/// Writes a [`Calls`] without making one.
pub(crate) fn write_calls<'a: 'b, 'b>(
    bytes: &mut Vec<u8>,
    (terms, thread): (&Terms, &Thread),
    (number, are_side_by_side): (u32, bool),
    calls: impl IntoIterator<Item = &'b Call<'a>, IntoIter: Clone>,
) {
    let calls = calls.into_iter();
    let are_roots = calls.clone().all(|it| it.caller_vat == terms.id.txn.vat);
    write_thread(bytes, (CALLS, terms.id), thread);
    write_terms(bytes, terms);
    let flags = u8::from(are_side_by_side) | flag(ARE_ROOTS, are_roots);
    append(bytes, &(number, flags, calls.clone().count() as u32));
    calls.for_each(|it| if are_roots { it.write_without_vat(bytes) } else { it.write(bytes) });
}

/// The same for a [`Replies`].
pub(crate) fn write_replies<'a>(
    bytes: &mut Vec<u8>,
    (id, thread): (AttemptId, &Thread),
    number: u32,
    replies: impl ExactSizeIterator<Item = Ended<'a>>,
) {
    write_thread(bytes, (REPLIES, id), thread);
    append(bytes, &(number, replies.len()));
    replies.for_each(|reply| append(bytes, &reply));
}

/// The actor that a message calls first, if it has calls and nothing rare before them. It looks at no number that it can skip.
pub(crate) fn first_callee(bytes: &[u8]) -> Option<Address<'_>> {
    let rest = &mut Reader(bytes.strip_prefix(&[CALLS])?);
    rest.skip(8, 2)?;
    let [flags, _] = rest.fixed().filter(|[flags, _]| flags & (HAS_RARE | HAS_EVENTS) == 0)?;
    rest.skip(0, 2)?;
    let visited = rest.value()?;
    rest.skip(0, visited)?;
    let optional = flag(8, flags & HAS_BRANCHES != 0) + flag(6, flags & HAS_LOCKED != 0);
    rest.skip(usize::from(optional) + 6, 1)?;
    rest.skip(8, 1)?;
    rest.fixed().filter(|[_, flags]| flags & HAS_RARE == 0)?;
    rest.skip(0, 1)?;
    let [flags] = rest.fixed()?;
    rest.skip(0, 1)?;
    rest.skip(usize::from(flag(8, flags & ARE_ROOTS == 0)) + 17, 0)?;
    for _ in 0..if rest.fixed::<1>()?[0] & IS_CLIENTS == 0 { 2 } else { 1 } {
        rest.bytes().ok()?;
    }
    read_address(rest)
}

/// The transaction that a message goes on with, if it has replies or is a commit.
pub(crate) fn resumed_by(bytes: &[u8]) -> Option<TxnId> {
    let ([REPLIES | COMMIT], rest) = bytes.split_first_chunk()? else { return None };
    Some(read_attempt(&mut Reader(rest))?.txn)
}

#[inline(always)]
fn flag(bits: u8, is_set: bool) -> u8 {
    bits * u8::from(is_set)
}

#[inline(always)]
fn read_word(rest: &mut Reader<'_>) -> Option<u64> {
    rest.fixed().map(u64::from_le_bytes)
}

#[inline(always)]
fn write_time(pen: Pen<'_>, time: Time) -> Pen<'_> {
    let pen = pen.raw(&time.0.min(FAR_TIME).to_le_bytes()[..6]);
    if time.0 < FAR_TIME { pen } else { pen.number(time.0) }
}

#[inline(always)]
fn read_time(rest: &mut Reader<'_>) -> Option<Time> {
    let [a, b, c, d, e, f] = rest.fixed()?;
    match u64::from_le_bytes([a, b, c, d, e, f, 0, 0]) {
        FAR_TIME => rest.value(),
        near => Some(Time(near)),
    }
}

const ATTEMPT_BYTES_MAX: usize = 9 + 2 * NUMBER_BYTES_MAX;

#[inline(always)]
fn write_attempt(pen: Pen<'_>, kind: u8, AttemptId { txn, attempt }: AttemptId) -> Pen<'_> {
    put!(pen, 9: [kind], txn.vat.0.to_le_bytes()).number(txn.number).number(attempt.into())
}

#[inline(always)]
fn read_attempt(rest: &mut Reader<'_>) -> Option<AttemptId> {
    let (vat, number, attempt) = (VatId(read_word(rest)?), rest.value()?, rest.value()?);
    Some(AttemptId { txn: TxnId { vat, number }, attempt })
}

/// Reads how a message with calls begins.
#[inline(always)]
fn read_control(rest: &mut Reader<'_>) -> Option<(Terms, Thread)> {
    match (rest.fixed()?, read_attempt(rest)?) {
        ([CALLS], id) => {
            let thread = read_thread(rest)?;
            Some((read_terms(rest, id)?, thread))
        }
        ([format_7::CALLS], id) => {
            Some((format_7::read_terms(rest, id)?, format_7::read_thread(rest)?))
        }
        _ => None,
    }
}

#[inline(always)]
fn write_terms(bytes: &mut Vec<u8>, terms: &Terms) {
    let Terms {
        id: _,
        began,
        now,
        seed,
        origin,
        fuel_factor,
        is_from_message,
        keeps_undos,
        placing,
        lessons,
    } = terms;
    let Origin { account: _, is_undo, trail, mark } = origin;
    let has_rare = trail.is_some()
        || matches!(placing, Placing::MovedFrom(_) | Placing::OnTrial)
        || *lessons != Lessons::default();
    let flags = flag(HAS_RARE, has_rare)
        | flag(IS_FROM_MESSAGE, *is_from_message)
        | flag(KEEPS_UNDOS, *keeps_undos)
        | flag(IS_UNDO, *is_undo)
        | flag(IS_FREE, *placing == Placing::Free);
    write_within(bytes, TIME_BYTES_MAX + 10 + 2 * NUMBER_BYTES_MAX, |pen| {
        // The two mostly differ only by the ticks of one batch.
        let pen = write_time(pen, *now).number(began.0 ^ LogicalTime::at(*now).0);
        pen.raw(&seed.to_le_bytes()).number((*mark).into()).raw(&[*fuel_factor, flags])
    });
    if has_rare {
        append(bytes, &(trail, placing, lessons));
    }
}

#[inline(always)]
fn read_terms(rest: &mut Reader<'_>, id: AttemptId) -> Option<Terms> {
    let now = read_time(rest)?;
    let began = LogicalTime(rest.value::<u64>()? ^ LogicalTime::at(now).0);
    let mut terms = Terms { id, began, now, seed: read_word(rest)?, ..Terms::default() };
    terms.origin.mark = rest.value()?;
    read_rest_of_terms(rest, &mut terms).map(|()| terms)
}

/// From the fuel factor on.
#[inline(always)]
fn read_rest_of_terms(rest: &mut Reader<'_>, terms: &mut Terms) -> Option<()> {
    let [fuel_factor, flags] = rest.fixed()?;
    let has = |flag: u8| flags & flag != 0;
    (terms.fuel_factor, terms.origin.is_undo) = (fuel_factor, has(IS_UNDO));
    (terms.is_from_message, terms.keeps_undos) = (has(IS_FROM_MESSAGE), has(KEEPS_UNDOS));
    terms.placing = if has(IS_FREE) { Placing::Free } else { Placing::Fixed };
    if has(HAS_RARE) {
        std::hint::cold_path();
        (terms.origin.trail, terms.placing, terms.lessons) = rest.value()?;
    }
    Some(())
}

/// Writes a message's kind and attempt, and then its thread.
fn write_thread(bytes: &mut Vec<u8>, (kind, id): (u8, AttemptId), thread: &Thread) {
    let Thread {
        path: super::Path { calls, dropped, branches, waits },
        visited,
        fuel,
        deadline,
        has_sent,
        is_at_branch,
        time_readers,
        locked_at,
        silences,
        fuel_factor,
        events,
        has_changes,
        refusals,
        rewrites,
        funded,
        repeated,
    } = thread;
    let has_rare = !dropped.0.is_empty()
        || *waits > 0
        || deadline.is_some()
        || silences | fuel_factor != 0
        || *refusals != Default::default();
    let flags = flag(HAS_RARE, has_rare)
        | flag(HAS_SENT, *has_sent)
        | flag(IS_AT_BRANCH, *is_at_branch)
        | flag(HAS_CHANGES, *has_changes)
        | flag(HAS_BRANCHES, *branches != 0)
        | flag(HAS_LOCKED, *locked_at != Time::default())
        | flag(HAS_EVENTS, *events != Default::default())
        | flag(HAS_REWRITES, !rewrites.is_empty());
    let room = ATTEMPT_BYTES_MAX + 10 + TIME_BYTES_MAX + (3 + visited.len()) * NUMBER_BYTES_MAX;
    write_within(bytes, room, |pen| {
        let pen = write_attempt(pen, kind, id).raw(&[flags, *time_readers as u8]);
        let pen = pen.number((*calls).into()).number(*fuel).number(visited.len() as u64);
        let pen = visited.iter().fold(pen, |pen, kernel| pen.number(kernel.0.into()));
        let pen = if *branches == 0 { pen } else { pen.raw(&branches.to_le_bytes()) };
        if flags & HAS_LOCKED == 0 { pen } else { write_time(pen, *locked_at) }
    });
    if has_rare {
        append(
            bytes,
            &(dropped, waits, deadline, silences, fuel_factor, refusals, funded, repeated),
        );
    }
    if flags & HAS_EVENTS != 0 {
        append(bytes, events);
    }
    if flags & HAS_REWRITES != 0 {
        append(bytes, rewrites);
    }
}

#[inline(always)]
fn read_thread(rest: &mut Reader<'_>) -> Option<Thread> {
    let ([flags], mut thread) = (rest.fixed()?, Thread::default());
    let has = |flag: u8| flags & flag != 0;
    (thread.has_sent, thread.is_at_branch) = (has(HAS_SENT), has(IS_AT_BRANCH));
    thread.has_changes = has(HAS_CHANGES);
    thread.time_readers = rest.value::<TimeReaders>()?;
    (thread.path.calls, thread.fuel) = (rest.value()?, rest.value()?);
    for _ in 0..rest.value::<u32>()? {
        thread.visited.push(KernelId(rest.value()?));
    }
    if has(HAS_BRANCHES) {
        thread.path.branches = read_word(rest)?;
    }
    if has(HAS_LOCKED) {
        thread.locked_at = read_time(rest)?;
    }
    if has(HAS_RARE) {
        std::hint::cold_path();
        let Thread { path, deadline, silences, fuel_factor, refusals, funded, repeated, .. } =
            &mut thread;
        (path.dropped, path.waits, *deadline, *silences, *fuel_factor, *refusals) = rest.value()?;
        (*funded, *repeated) = rest.value()?;
        (*fuel_factor <= crank_abi::FUEL_FACTOR_MAX && *silences <= SILENCES_MAX).then_some(())?;
    }
    if has(HAS_EVENTS) {
        thread.events = rest.value()?;
    }
    if has(HAS_REWRITES) {
        thread.rewrites = rest.value()?;
    }
    Some(thread)
}

#[cfg(test)]
mod tests {
    use crank_abi::{Failure, FailureKind};

    use super::*;
    use crate::api::name_set::Names;
    use crate::messages::names::EventNames;
    use crate::messages::refusals::Refusals;
    use crate::messages::txn::{Dropped, Need, Path, Returned};

    #[test]
    fn each_message_is_read_as_it_was_written_and_only_from_all_of_its_bytes() {
        let id = AttemptId { txn: TxnId { vat: VatId(u64::MAX), number: 300 }, attempt: 2 };
        let to = Address { actor_type: "firm", id: "é" };
        let call = |caller| Call {
            caller,
            caller_vat: VatId(5),
            envelope: Envelope { to, method: "make", argument: &[7; 200] },
            written_for: ModuleTag([3; 8]),
            lineage: Lineage::from_bytes([9; 8]),
            depth: 4,
            is_one_way: true,
        };
        let mut messages = vec![TxnMessage::Abort(id), TxnMessage::Check(id.txn)];
        for (placing, dropped) in [(Placing::Free, vec![]), (Placing::MovedFrom(id), vec![(1, 3)])]
        {
            let is_rare = placing != Placing::Free;
            let (dropped, visited) = (Dropped(dropped), [KernelId(1), KernelId(200)][..].into());
            let path = Path { calls: 130, dropped: dropped.clone(), branches: 1 << 63, waits: 0 };
            let thread = Thread {
                path,
                visited,
                fuel: 1 << 40,
                deadline: None,
                has_sent: true,
                is_at_branch: true,
                time_readers: TimeReaders::Root,
                locked_at: Time(1 << 41),
                silences: if is_rare { SILENCES_MAX } else { 0 },
                fuel_factor: if is_rare { 64 } else { 0 },
                events: EventNames {
                    ended: if is_rare { Names::of(to) } else { Names::default() },
                    ..EventNames::default()
                },
                has_changes: true,
                refusals: Refusals { pass: is_rare.into(), ..Refusals::default() },
                rewrites: if is_rare { Names::of_hash(63) } else { Names::default() },
                repeated: Vec::from_iter(is_rare.then_some(7)),
                funded: Vec::from_iter(is_rare.then(|| {
                    let party = crate::ActorId::new(to.actor_type, to.id);
                    (Need { party, changes: vec![("cash".into(), -1)] }, Time(5))
                })),
            };
            let (began, now) = (LogicalTime(12), Time(if is_rare { u64::MAX } else { 1 << 40 }));
            let terms =
                Terms { id, began, now, seed: 77, keeps_undos: true, placing, ..Terms::default() };
            let caller_vat = if is_rare { VatId(5) } else { id.txn.vat };
            let calls = [Caller::Actor(to), Caller::Client("ada")].map(call);
            let calls = calls.map(|it| Call { caller_vat, ..it })[..].into();
            let returned = Returned { result: b"yes", handover: Default::default() };
            let replies =
                [Ok(returned), Err(Failure::new(FailureKind::Error, "no"))].into_iter().collect();
            messages.extend([
                TxnMessage::Commit(Commit {
                    id,
                    dropped,
                    is_leg: true,
                    is_at_branch: false,
                    decided: Time(9),
                }),
                TxnMessage::Replies(Replies { id, thread: thread.clone(), number: 1, replies }),
                TxnMessage::Calls(Calls {
                    terms,
                    thread,
                    number: 1,
                    are_side_by_side: true,
                    calls,
                }),
            ]);
        }
        for message in messages {
            let mut bytes = Vec::new();
            message.write(&mut bytes);
            assert_eq!(format!("{:?}", TxnMessage::read(&bytes).unwrap()), format!("{message:?}"));
            let is_usual =
                matches!(&message, TxnMessage::Calls(it) if it.terms.placing == Placing::Free);
            assert_eq!(first_callee(&bytes), is_usual.then_some(to));
            assert!((0..bytes.len()).all(|end| TxnMessage::read(&bytes[..end]).is_none()));
            bytes.push(0);
            assert!(TxnMessage::read(&bytes).is_none());
        }
    }
}
