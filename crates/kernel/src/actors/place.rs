//! The names of actors, and of the places where each keeps its values.

use crank_abi::{Address, TimerId, VatId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::id::{from_slot_first, slot_first};
use crate::collections::encoding::{Pen, text};
use crate::collections::name::{Name, are_equal_inline, join};

/// An actor's vat, with the slot first; its type after its length; its id.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ActorName(Name);

/// Six bits of the hash of an actor's id. A vat that has grown too large can be divided by them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slice(pub u8);

impl Slice {
    pub const BITS: u32 = 6;

    pub fn of(id: &[u8]) -> Self {
        Self((xxh3_64(id) >> (u64::BITS - Self::BITS)) as u8)
    }
}

/// Names a row among those of its actor: the map's name after its length, and then the key.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RowName(Name);

/// Where an actor keeps one value.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Place {
    Root,
    Row(RowName),
    /// Holds when the timer is due, for as long as it is still to be delivered.
    Timer(TimerId),
}

/// A place as a page spells it. Paths are in the same order as their places.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Path<'a> {
    pub kind: u8,
    pub name: &'a [u8],
}

/// The name of a row, as [`RowName`] has it, for one read or write.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a>(&'a [u8]);

/// Where such a name is put together.
pub(crate) struct RowRoom {
    short: [u8; 64],
    long: Vec<u8>,
}

impl ActorName {
    pub fn new(vat: VatId, Address { actor_type, id }: Address<'_>) -> Self {
        Self::from_parts(slot_first(vat), actor_type.as_bytes(), id.as_bytes())
    }

    #[inline(always)]
    pub(super) fn from_parts(
        [a, b, c, d, e, f, g, h]: [u8; 8],
        actor_type: &[u8],
        id: &[u8],
    ) -> Self {
        let length =
            u8::try_from(actor_type.len()).expect("names are checked before they are used");
        Self(Name::of([&[a, b, c, d, e, f, g, h, length], actor_type, id]))
    }

    /// Its vat, its type and its id.
    #[inline]
    pub(super) fn parts(&self) -> Option<([u8; 8], &[u8], &[u8])> {
        let ([vat @ .., length], names) = self.bytes().split_first_chunk::<9>()?;
        let (actor_type, id) = names.split_at_checked(usize::from(*length))?;
        Some((*vat, actor_type, id))
    }

    pub(super) fn of(bytes: &[u8]) -> Self {
        Self(Name::of([bytes]))
    }

    pub fn vat(&self) -> VatId {
        from_slot_first(self.bytes().first_chunk().copied().unwrap_or_default())
    }

    pub fn address(&self) -> Option<Address<'_>> {
        let (_, actor_type, id) = self.parts()?;
        Some(Address { actor_type: text(actor_type)?, id: text(id)? })
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.bytes()
    }
}

impl RowName {
    pub fn new(map: &str, key: &[u8]) -> Self {
        let length = u8::try_from(map.len()).expect("names are checked before they are used");
        Self(Name::of([&[length], map.as_bytes(), key]))
    }

    /// The first name after all of a map's rows.
    pub fn end_of(map: &str) -> Self {
        let mut end = Self::new(map, &[]).0.bytes().to_vec();
        // The last byte is of the name, or the length of an empty one, and UTF-8 has no 0xff.
        *end.last_mut().expect("it starts with a length") += 1;
        Self(Name::of([&end]))
    }

    pub fn map(&self) -> &str {
        str::from_utf8(self.map_and_key().0).expect("it was made of a string")
    }

    pub fn map_and_key(&self) -> (&[u8], &[u8]) {
        map_and_key(self.0.bytes())
    }
}

#[inline(always)]
pub(super) fn map_and_key(row: &[u8]) -> (&[u8], &[u8]) {
    let (length, rest) = row.split_first().expect("it starts with a length");
    rest.split_at(usize::from(*length))
}

impl Place {
    /// A timer's number is spelt into `room`.
    #[inline]
    pub(super) fn path<'a>(&'a self, room: &'a mut [u8; 8]) -> Path<'a> {
        match self {
            Self::Root => Path::ROOT,
            Self::Row(row) => Path { kind: 1, name: row.0.bytes() },
            Self::Timer(timer) => {
                *room = timer.0.to_be_bytes();
                Path { kind: 2, name: room }
            }
        }
    }
}

impl RowRoom {
    #[inline(always)]
    pub fn new() -> Self {
        Self { short: [0; _], long: Vec::new() }
    }

    /// The row whose key is these two parts, end to end.
    #[inline(always)]
    pub fn row(&mut self, map: &str, [start, end]: [&[u8]; 2]) -> Row<'_> {
        let length = u8::try_from(map.len()).expect("names are checked before they are used");
        let parts = [&[length], map.as_bytes(), start, end];
        Row(join(&mut self.short, parts).unwrap_or_else(|| {
            std::hint::cold_path();
            self.long = parts.concat();
            &self.long
        }))
    }
}

impl<'a> From<Row<'a>> for Path<'a> {
    #[inline(always)]
    fn from(Row(name): Row<'a>) -> Self {
        Self { kind: 1, name }
    }
}

impl<'a> Path<'a> {
    pub const ROOT: Self = Self { kind: 0, name: &[] };

    /// The same as `==`, and quicker for short names.
    #[inline(always)]
    pub fn is(self, other: Path<'_>) -> bool {
        self.kind == other.kind && are_equal_inline(self.name, other.name)
    }

    /// Writes what its [`Place`] encodes to.
    #[inline(always)]
    pub fn spell(self, pen: Pen<'_>) -> Pen<'_> {
        let pen = pen.byte(self.kind);
        match self.kind {
            0 => pen,
            1 => pen.bytes(self.name),
            _ => pen.number(self.timer().0),
        }
    }

    pub fn is_timer(self) -> bool {
        self.kind == 2
    }

    fn timer(self) -> TimerId {
        TimerId(u64::from_be_bytes(self.name.try_into().expect("a timer's number has eight bytes")))
    }

    pub fn place(self) -> Place {
        match self.kind {
            0 => Place::Root,
            1 => Place::Row(RowName(Name::of([self.name]))),
            _ => Place::Timer(self.timer()),
        }
    }
}
