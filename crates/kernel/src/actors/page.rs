//! Some of one actor's values, in order, in one piece of memory.
//!
//! ```text
//! page  = count, the length of the actor's name, that name, the table, the entries, spare room
//! table = for each entry, where it ends and 16 bits of its path's hash
//! entry = kind, flag and length of the path; checksum of the value; path; value
//! ```
//!
//! Most actors are a single page, so all that a crank can want of one can be fetched before it runs,
//! without knowing what it will ask for. There is no slack inside: a write moves what lies after it.

use std::cmp::Ordering;
use std::mem;

use serde::{Serialize, Serializer};

use super::place::Path;
use crate::Fault;
use crate::checkpoint::stored::{Stored, checksum, mismatch};

/// The longest name or path that a page can spell. Those that pass the rules are far shorter.
pub(super) const SPELLING_BYTES_MAX: usize = (1 << LENGTH_BITS) - 1;

const HEAD_BYTES: usize = 4;
const TABLE_ITEM_BYTES: usize = 4;
const ENTRY_HEAD_BYTES: usize = 6;
const LENGTH_BITS: usize = 13;
const ELSEWHERE: usize = 1 << LENGTH_BITS;

/// An actor's value, with the checksum that it was stored with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Value<'a> {
    pub(super) checksum: u32,
    pub(super) bytes: &'a [u8],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry<'a> {
    pub path: Path<'a>,
    /// Of the path. It differs between replicas.
    pub hash: u16,
    /// Nothing if it is too large for a page, and is kept elsewhere.
    pub value: Option<Value<'a>>,
}

/// Where an entry's bytes lie in its page, until something there is added, removed or changes its length.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    start: u16,
    end: u16,
}

/// A page to read.
#[derive(Clone, Copy)]
pub(super) struct Page<'a> {
    pub actor: &'a [u8],
    table: &'a [[u8; TABLE_ITEM_BYTES]],
    entries: &'a [u8],
}

impl<'a> Value<'a> {
    pub fn size(self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { checksum: checksum(bytes) as u32, bytes }
    }

    pub(super) fn of(stored: &'a Stored) -> Self {
        Self { checksum: stored.checksum() as u32, bytes: stored.unchecked() }
    }

    /// The bytes, if they are still what was written.
    #[inline]
    pub fn read(self) -> Result<&'a [u8], Fault> {
        if Self::new(self.bytes).checksum != self.checksum {
            return Err(mismatch());
        }
        Ok(self.bytes)
    }
}

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes)
    }
}

impl<'a> Page<'a> {
    #[inline(always)]
    pub fn open(bytes: &'a [u8]) -> Self {
        let (head, rest) = bytes.split_first_chunk::<HEAD_BYTES>().expect("a page has a head");
        let (actor, rest) = rest.split_at(number(&head[2..]));
        let (table, entries) = rest.split_at(TABLE_ITEM_BYTES * number(head));
        Self { actor, table: table.as_chunks().0, entries }
    }

    pub fn len(self) -> usize {
        self.table.len()
    }

    /// Its size, without the spare room.
    pub fn bytes(self) -> usize {
        self.entries_at() + self.start(self.len())
    }

    #[inline(always)]
    fn entries_at(self) -> usize {
        HEAD_BYTES + self.actor.len() + TABLE_ITEM_BYTES * self.len()
    }

    #[inline(always)]
    pub fn entry(self, at: usize) -> Entry<'a> {
        let entry = &self.entries[self.start(at)..number(&self.table[at])];
        Entry::read(entry, number(&self.table[at][2..]) as u16)
    }

    pub fn entries(self) -> impl Iterator<Item = Entry<'a>> {
        (0..self.len()).map(move |at| self.entry(at))
    }

    /// Which of its entries lies there.
    pub fn place_of(self, extent: Extent) -> usize {
        let start = usize::from(extent.start) - self.entries_at();
        self.table.partition_point(|end| number(end) <= start)
    }

    /// Where a path is, or else where it would go.
    pub fn find(self, path: Path<'_>) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            match compare(self.entry(middle).path, path) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    #[inline(always)]
    fn start(self, at: usize) -> usize {
        at.checked_sub(1).map_or(0, |before| number(&self.table[before]))
    }
}

/// The entry with this path, which has this hash. It reads no other entry, unless two hashes are the same.
#[inline(always)]
pub(super) fn get<'a>(page: &'a [u8], path: Path<'_>, hash: u16) -> Option<(Extent, Entry<'a>)> {
    let head = page.first_chunk::<HEAD_BYTES>()?;
    let (count, table_at) = (number(head), HEAD_BYTES + number(&head[2..]));
    let entries_at = table_at + TABLE_ITEM_BYTES * count;
    let table = page.get(table_at..entries_at)?.as_chunks::<TABLE_ITEM_BYTES>().0;
    let mut at = 0;
    loop {
        // The root value comes first.
        if path.kind != 0 {
            at += first_with_hash(table.get(at..)?, hash)?;
        }
        let end = entries_at + number(table.get(at)?);
        let start = entries_at + table[..at].last().map_or(0, |before| number(before));
        let entry = Entry::read(&page[start..end], hash);
        if entry.path.is(path) {
            return Some((Extent { start: start as u16, end: end as u16 }, entry));
        } else if path.kind == 0 {
            return None;
        }
        at += 1;
    }
}

#[inline(always)]
fn first_with_hash(table: &[[u8; TABLE_ITEM_BYTES]], hash: u16) -> Option<usize> {
    let matches =
        |item: &[u8; TABLE_ITEM_BYTES]| u32::from_le_bytes(*item) >> 16 == u32::from(hash);
    let mut rest = table;
    // With no branch between them, eight are compared by two vector instructions.
    while let Some((eight, later)) = rest.split_first_chunk::<8>()
        && !eight.iter().fold(false, |any, item| any | matches(item))
    {
        rest = later;
    }
    Some(table.len() - rest.len() + rest.iter().position(matches)?)
}

/// The order of paths, eight bytes at a time. They are too short to be worth a call of `memcmp`.
#[inline(always)]
fn compare(left: Path<'_>, right: Path<'_>) -> Ordering {
    let common = left.name.len().min(right.name.len());
    if left.kind != right.kind || common < 8 {
        return (left.kind.cmp(&right.kind)).then_with(|| left.name.iter().cmp(right.name));
    }
    let word =
        |name: &[u8], at: usize| u64::from_be_bytes(*name[at..].first_chunk().expect("it fits"));
    let mut at = 0;
    loop {
        let order = word(left.name, at).cmp(&word(right.name, at));
        if order.is_ne() || at + 8 == common {
            return order.then(left.name.len().cmp(&right.name.len()));
        }
        at = (at + 8).min(common - 8);
    }
}

/// A page of these entries, which are in order.
pub(super) fn write<'a>(
    actor: &[u8],
    entries: impl Iterator<Item = Entry<'a>> + Clone,
) -> Box<[u8]> {
    let (count, bytes) =
        entries.clone().fold((0, 0), |(count, bytes), entry| (count + 1, bytes + entry.bytes()));
    let used = HEAD_BYTES + actor.len() + TABLE_ITEM_BYTES * count + bytes;
    // Millions of actors have only their root value, and are never written again.
    let room = if count == 1 { used.next_multiple_of(16) } else { with_slack(used) };
    let mut page = Vec::with_capacity(room);
    page.extend([count, actor.len()].map(spelt).as_flattened());
    page.extend(actor);
    let mut end = 0;
    for entry in entries.clone() {
        end += entry.bytes();
        page.extend([spelt(end), entry.hash.to_le_bytes()].as_flattened());
    }
    let mut at = page.len();
    page.resize(room, 0);
    for entry in entries {
        entry.write(&mut page[at..][..entry.bytes()]);
        at += entry.bytes();
    }
    page.into()
}

/// Replaces or removes the entry at an `Ok` position, or adds one at an `Err`, as [`Page::find`] gives them.
pub(super) fn edit(page: &mut Box<[u8]>, found: Result<usize, usize>, entry: Option<Entry<'_>>) {
    let (old, Ok(at) | Err(at)) = (Page::open(page), found);
    let (table_at, count) = (HEAD_BYTES + old.actor.len(), old.len());
    let (start, end) = (old.start(at), old.start(at + usize::from(found.is_ok())));
    let (entries_at, bytes) = (table_at + TABLE_ITEM_BYTES * count, entry.map_or(0, Entry::bytes));
    let (was, is) = (usize::from(found.is_ok()), usize::from(entry.is_some()));
    let (new_count, old_bytes) = (count + is - was, old.bytes());
    let new_entries_at = table_at + TABLE_ITEM_BYTES * new_count;
    let new_bytes = new_entries_at + (old_bytes - entries_at) + bytes - (end - start);

    if (new_count, new_bytes) != (count, old_bytes) {
        if new_bytes > page.len() {
            resize(page, with_slack(new_bytes));
        }
        // The rest of the table and the earlier entries lie together, and move if the count changes.
        let middle = (
            table_at + TABLE_ITEM_BYTES * (at + was)..entries_at + start,
            table_at + TABLE_ITEM_BYTES * (at + is),
        );
        let tail = (entries_at + end..old_bytes, new_entries_at + start + bytes);
        for (from, to) in if is > was { [tail, middle] } else { [middle, tail] } {
            if from.start != to && !from.is_empty() {
                page.copy_within(from, to);
            }
        }
        page[..2].copy_from_slice(&spelt(new_count));
        let table = &mut page[table_at + TABLE_ITEM_BYTES * at..new_entries_at];
        let (own, later) = table.as_chunks_mut::<TABLE_ITEM_BYTES>().0.split_at_mut(is);
        if let ([own], Some(entry)) = (own, entry) {
            own.copy_from_slice([spelt(start + bytes), entry.hash.to_le_bytes()].as_flattened());
        }
        // Each end stays within its 16 bits, so the hash beside it is not touched.
        let shift = bytes.wrapping_sub(end - start) as u32;
        for item in later {
            *item = u32::from_le_bytes(*item).wrapping_add(shift).to_le_bytes();
        }
        if 4 * new_bytes < page.len() {
            resize(page, with_slack(new_bytes));
        }
    }
    if let Some(entry) = entry {
        entry.write(&mut page[new_entries_at + start..][..bytes]);
    }
}

fn resize(page: &mut Box<[u8]>, bytes: usize) {
    let mut resized = mem::take(page).into_vec();
    resized.reserve_exact(bytes.saturating_sub(resized.len()));
    resized.resize(bytes, 0);
    *page = resized.into();
}

impl Extent {
    #[inline(always)]
    pub fn to_bits(self) -> u32 {
        u32::from(self.start) | u32::from(self.end) << 16
    }

    #[inline(always)]
    pub fn from_bits(bits: u32) -> Self {
        Self { start: bits as u16, end: (bits >> 16) as u16 }
    }

    #[inline(always)]
    pub fn entry(self, page: &[u8]) -> Entry<'_> {
        Entry::read(&page[self.start.into()..self.end.into()], 0)
    }

    /// Replaces the entry's value by one of the same length.
    #[inline(always)]
    pub fn overwrite(self, page: &mut [u8], Value { checksum, bytes }: Value<'_>) {
        let entry = &mut page[self.start.into()..self.end.into()];
        let (head, value) = entry.split_at_mut(entry.len() - bytes.len());
        head[2..ENTRY_HEAD_BYTES].copy_from_slice(&checksum.to_le_bytes());
        value.copy_from_slice(bytes);
    }
}

/// Takes the upper half, by size, out of a page of two entries or more.
pub(super) fn split(page: &mut Box<[u8]>) -> Box<[u8]> {
    let whole = Page::open(page);
    let lower = whole.table.partition_point(|end| number(end) <= whole.start(whole.len()) / 2);
    let lower = lower.clamp(1, whole.len() - 1);
    let [lower, upper] = [0..lower, lower..whole.len()]
        .map(|half| write(whole.actor, half.map(|at| whole.entry(at))));
    *page = lower;
    upper
}

impl<'a> Entry<'a> {
    #[inline(always)]
    fn read(entry: &'a [u8], hash: u16) -> Self {
        let ([low, high, checksum @ ..], rest) =
            entry.split_first_chunk::<ENTRY_HEAD_BYTES>().expect("an entry has a head");
        let (head, checksum) = (number(&[*low, *high]), u32::from_le_bytes(*checksum));
        let (name, bytes) = rest.split_at(head & SPELLING_BYTES_MAX);
        let path = Path { kind: (head >> (LENGTH_BITS + 1)) as u8, name };
        Self { path, hash, value: (head & ELSEWHERE == 0).then_some(Value { checksum, bytes }) }
    }

    fn bytes(self) -> usize {
        ENTRY_HEAD_BYTES + self.path.name.len() + self.value.map_or(0, |value| value.bytes.len())
    }

    fn write(self, room: &mut [u8]) {
        let Value { checksum, bytes } = self.value.unwrap_or(Value { checksum: 0, bytes: &[] });
        let kind = usize::from(self.path.kind) << (LENGTH_BITS + 1);
        let flag = if self.value.is_some() { 0 } else { ELSEWHERE };
        room[..2].copy_from_slice(&spelt(kind | flag | self.path.name.len()));
        room[2..ENTRY_HEAD_BYTES].copy_from_slice(&checksum.to_le_bytes());
        let (name, value) = room[ENTRY_HEAD_BYTES..].split_at_mut(self.path.name.len());
        name.copy_from_slice(self.path.name);
        value.copy_from_slice(bytes);
    }
}

/// Numbers lengthen as they grow, and rows come and go. A little room saves moving the page for that.
fn with_slack(bytes: usize) -> usize {
    (bytes + bytes / 16).next_multiple_of(16)
}

#[inline(always)]
fn number(bytes: &[u8]) -> usize {
    u16::from_le_bytes(*bytes.first_chunk().expect("a number has two bytes")).into()
}

fn spelt(number: usize) -> [u8; 2] {
    u16::try_from(number).expect("a page is split long before it is that large").to_le_bytes()
}
