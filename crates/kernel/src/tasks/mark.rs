//! What a request has done that has no [undo](crate::tasks::undo), and which undos that makes unsafe.
//!
//! There is one rule: *a stalled request does not do a second time what it has already done with no undo.* The kernel knows an
//! app's undo only as a call, and an escrow's as amounts. So the mark has the calls that were made, and the directions in which
//! amounts have moved. It travels with every reply, forward and stall, so it does not matter which handler did what.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOrAssign;

use crank_abi::{Address, Envelope, TimerId, home_id};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Fault;
use crate::api::rules::TASK_CALLS_MAX;
use crate::collections::encoding::{append, decode};
use crate::tasks::joint_undo::JointUndo;
use crate::tasks::undo::Undo;

const EFFECT: u8 = 1;
const CREDIT: u8 = 2;
const DEBIT: u8 = 4;
/// Another task of the request holds undos. Until one does, no call is worth noting.
const FOLLOWS_UNDOS: u8 = 8;

/// For each set of those bits, an empty list of undos that they follow.
static EMPTY_LISTS: [[u8; 2]; 16] = {
    let (mut lists, mut bits) = ([[0; 2]; 16], 0);
    while bits < lists.len() {
        lists[bits][1] = bits as u8;
        bits += 1;
    }
    lists
};

/// Whether there is such an effect, and what is known of it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "SavedMark", into = "SavedMark")]
pub(crate) struct Mark {
    bits: u8,
    calls: Vec<MadeCall>,
}

/// Before version 3 of the rules a mark was a `bool`, which has the bytes of the first two.
#[derive(Serialize, Deserialize)]
enum SavedMark {
    Clear,
    Set,
    Detailed(u8, Vec<MadeCall>),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct MadeCall {
    digest: [u8; 8],
    /// So many of the task's undos are older. Only one of those can it have stood in for.
    older_undos: usize,
    kind: Kind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A call or a message, or one change to an escrow.
    Made,
    /// A call that has not been answered yet, and may still get an undo.
    Open,
    /// A timer, by a hash of its actor and its id.
    Timer(u64),
    /// The cancel of that timer.
    Cancel(u64),
}

impl Kind {
    pub fn timer_key(actor: Address<'_>, timer: TimerId) -> u64 {
        u64::from_le_bytes(digest(Envelope {
            to: actor,
            method: "",
            argument: &timer.0.to_le_bytes(),
        }))
    }
}

impl Mark {
    /// For changes of which nothing is known.
    pub const ANY_AMOUNTS: Self = Self::of_bits(EFFECT | CREDIT | DEBIT);
    /// What a task that holds undos, or follows any, hands to its callees.
    pub const FOR_CALLEES: &[u8] = &[0, FOLLOWS_UNDOS];

    const fn of_bits(bits: u8) -> Self {
        Self { bits, calls: Vec::new() }
    }

    pub fn of_amounts(changes: impl Iterator<Item = i128>) -> Self {
        let sign = |change| if change > 0 { CREDIT } else { DEBIT };
        Self::of_bits(changes.filter(|it| *it != 0).fold(0, |bits, it| bits | EFFECT | sign(it)))
    }

    pub fn is_set(&self) -> bool {
        self.bits & EFFECT != 0
    }

    pub fn follows_undos(&self) -> bool {
        self.bits & FOLLOWS_UNDOS != 0
    }

    pub fn has_details(&self) -> bool {
        self.bits > EFFECT || !self.calls.is_empty()
    }

    /// What its calls weigh.
    pub fn bytes(&self) -> u64 {
        32 * self.calls.len() as u64
    }

    /// Notes a call that has no undo.
    pub fn add_call(&mut self, call: Envelope<'_>, older_undos: usize, kind: Kind) {
        if self.calls.len() < TASK_CALLS_MAX {
            self.calls.push(MadeCall { digest: digest(call), older_undos, kind });
        }
    }

    /// Notes a change to an escrow as if it were one.
    pub fn add_change(&mut self, to: Address<'_>, (asset, amount): (&str, i64)) {
        let argument = &i128::from(amount).to_le_bytes();
        self.add_call(Envelope { to, method: asset, argument }, usize::MAX, Kind::Made);
    }

    /// What the changes of these undos leave, if the undos are dropped.
    pub fn of_dropped<'u>(undos: impl Iterator<Item = &'u Undo>) -> Self {
        let mut sum = JointUndo::default();
        undos.filter(|it| it.is_due()).flat_map(Undo::envelope).for_each(|it| _ = sum.add(it));
        Self::of_amounts(sum.totals().map(|it| -it))
    }

    /// Ends the open calls, as a task that holds so many undos answers. One that has brought any can be undone.
    pub fn answer_calls(&mut self, undos: usize) {
        let is_set = self.is_set();
        self.calls.retain(|it| it.kind != Kind::Open || is_set && it.older_undos >= undos);
        self.calls
            .iter_mut()
            .filter(|it| it.kind == Kind::Open)
            .for_each(|it| it.kind = Kind::Made);
    }

    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    /// Lets the calls from this one on stand in for undos that are still on their way.
    pub fn await_undos(&mut self, first: usize) {
        self.calls.iter_mut().skip(first).for_each(|it| it.older_undos = usize::MAX);
    }

    /// Ends that, now that so many have come.
    pub fn stop_awaiting(&mut self, undos: usize) {
        self.calls.iter_mut().for_each(|it| it.older_undos = it.older_undos.min(undos));
    }

    /// Adds a mark whose undos come after so many.
    #[inline]
    pub fn add(&mut self, other: &Self, older_undos: impl FnOnce() -> usize) {
        self.bits |= other.bits;
        if !other.calls.is_empty() {
            let (before, room) = (older_undos(), TASK_CALLS_MAX.saturating_sub(self.calls.len()));
            let shifted = |it: &MadeCall| MadeCall {
                older_undos: it.older_undos.saturating_add(before),
                ..*it
            };
            self.calls.extend(other.calls.iter().take(room).map(shifted));
        }
    }

    /// The same mark for the caller of a stalled task, which gets none of its undos.
    pub fn after_stall(&self) -> Self {
        let calls = self.calls.iter().map(|it| MadeCall { older_undos: 0, ..*it }).collect();
        Self { bits: self.bits, calls }
    }

    /// Writes what follows the undos of a handover.
    pub fn append_to(&self, undos: &mut Vec<u8>) {
        undos.extend(self.has_details().then_some(self.bits));
        if !self.calls.is_empty() {
            append(undos, &self.calls);
        }
    }

    /// The same after an empty list, or else nothing.
    #[inline]
    pub fn without_undos<'b>(&self, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        if !self.calls.is_empty() {
            buffer.push(0);
            self.append_to(buffer);
            return buffer;
        }
        if self.has_details() { &EMPTY_LISTS[usize::from(self.bits) % 16] } else { &[] }
    }

    /// Reads that. The handover itself says whether there is an effect.
    pub fn from_trailer(trailer: &[u8]) -> Self {
        let Some((&bits, calls)) = trailer.split_first() else { return Self::default() };
        Self { bits: bits & !EFFECT, calls: decode(calls).unwrap_or_default() }
    }

    /// The places of the undos whose work may be done already. Each call that was made accounts for one, and is then forgotten.
    pub fn take_repeats<'u>(
        &mut self,
        undos: impl Iterator<Item = (u32, &'u Undo)>,
    ) -> Result<BTreeSet<u32>, Fault> {
        let (mut sum, mut amounts) = (JointUndo::default(), Vec::new());
        let mut by_digest = BTreeMap::<_, Vec<_>>::new();
        for (nth, (place, undo)) in undos.enumerate().filter(|it| it.1.1.is_due()) {
            match undo.envelope()? {
                call if sum.add(call) => amounts.push((place, call)),
                _ if self.calls.is_empty() => {}
                call => by_digest.entry(digest(call)).or_default().push((nth, place)),
            }
        }
        let kinds = BTreeSet::from_iter(self.calls.iter().map(|it| it.kind));
        self.calls.retain(
            |it| !matches!(it.kind, Kind::Timer(key) if kinds.contains(&Kind::Cancel(key))),
        );
        let mut repeats = BTreeSet::new();
        self.calls.retain(|call| {
            let Some(alike) = by_digest.get_mut(&call.digest) else { return true };
            let newest = alike.partition_point(|it| it.0 < call.older_undos).checked_sub(1);
            repeats.extend(newest.map(|it| alike.remove(it).1));
            newest.is_none()
        });
        if self.bits & Self::of_amounts(sum.totals()).bits & (CREDIT | DEBIT) != 0 {
            repeats.extend(amounts.iter().map(|it| it.0));
        } else if !self.calls.is_empty() {
            repeats.extend(self.paid_back(&amounts));
        }
        Ok(repeats)
    }

    /// Those undos of amounts whose very changes have been made, if they are whole payments together.
    fn paid_back(&self, undos: &[(u32, Envelope<'_>)]) -> Vec<u32> {
        let (mut made, mut sum, mut places) = (BTreeMap::new(), JointUndo::default(), Vec::new());
        self.calls.iter().for_each(|it| *made.entry(it.digest).or_insert(0) += 1);
        for &(place, undo) in undos.iter().rev() {
            let mut own = JointUndo::default();
            own.add(undo);
            let changes = Vec::from_iter(own.changes().map(|(to, method, amount)| {
                digest(Envelope { to, method, argument: &amount.to_le_bytes() })
            }));
            if changes.iter().all(|it| made.get(it) > Some(&0)) {
                changes.into_iter().for_each(|it| *made.entry(it).or_default() -= 1);
                sum.add(undo);
                places.push(place);
            }
        }
        if sum.totals().all(|it| it == 0) { places } else { Vec::new() }
    }
}

fn digest(Envelope { to, method, argument }: Envelope<'_>) -> [u8; 8] {
    let parts = [to.actor_type.as_bytes(), home_id(to.id).as_bytes(), method.as_bytes(), argument];
    parts.into_iter().fold(0, |seed, part| xxh3_64_with_seed(part, seed)).to_le_bytes()
}

impl From<bool> for Mark {
    fn from(has_effect: bool) -> Self {
        Self::of_bits(has_effect.into())
    }
}

impl BitOrAssign<bool> for Mark {
    #[inline]
    fn bitor_assign(&mut self, has_effect: bool) {
        self.bits |= u8::from(has_effect);
    }
}

impl From<SavedMark> for Mark {
    fn from(saved: SavedMark) -> Self {
        match saved {
            SavedMark::Clear => false.into(),
            SavedMark::Set => true.into(),
            SavedMark::Detailed(bits, calls) => Self { bits, calls },
        }
    }
}

impl From<Mark> for SavedMark {
    fn from(mark: Mark) -> Self {
        match mark.is_set() {
            _ if mark.has_details() => Self::Detailed(mark.bits, mark.calls),
            true => Self::Set,
            false => Self::Clear,
        }
    }
}
