//! Straight-line CBOR, for types whose shape is known when they are built.
//!
//! A *plain* type writes the very bytes that [serde](crate::cbor) would, and what it writes always reads back as it was.
//! So nothing is read back at run time, and a member's name is a constant that is stored or compared.
//!
//! This code reads only what it would write, and has no errors. It gives up with `None`, and [`Codec`](crate::codec::Codec)
//! then has serde do the work, which knows every form and can say what is wrong.

mod reader;
mod standard;
#[cfg(test)]
mod tests;
mod writer;

pub use reader::Reader;
pub use writer::Writer;

/// A type that has such code. `#[data]` and `#[state]` derive it for each type whose attributes they all understand.
///
/// # Safety
///
/// [`write`](Self::write) must write no more than [`bytes_max`](Self::bytes_max) says.
#[allow(unsafe_code, reason = "a value is written with one check for room")]
pub unsafe trait Plain: Sized {
    /// Whether all its parts are plain too, in such a place. If not, nothing else here may be called.
    ///
    /// The compiler makes a constant of this. It is no `const`, since a type may hold itself.
    fn is_plain(place: Place) -> bool;

    /// The most bytes that it can take.
    fn bytes_max(&self) -> u64;

    /// Writes it, unless it would not come back as it is.
    ///
    /// # Safety
    ///
    /// The writer must have room for [`bytes_max`](Self::bytes_max).
    unsafe fn write(&self, to: Writer) -> Option<Writer>;

    /// Reads it, if the bytes are exactly those that it would be written as.
    fn read(from: &mut Reader<'_>) -> Option<Self>;

    /// The same, but a struct's members may come in any order, as a client's do.
    #[inline(always)]
    fn read_sent(from: &mut Reader<'_>) -> Option<Self> {
        Self::read(from)
    }

    /// What a member of this type is if it is left out.
    #[inline(always)]
    fn missing() -> Option<Self> {
        None
    }
}

/// Where in a value a type stands. Serde treats some types otherwise in some places.
#[derive(Clone, Copy)]
pub struct Place {
    /// How many more types may be nested. This ends the search in a type that holds itself.
    levels: u8,
    /// Whether null already has a meaning here.
    is_optional: bool,
    /// Whether it is within a key, or within what serde may read before it knows the type.
    is_restricted: bool,
    /// Whether the value may have parts that are not encoded, other than maps.
    may_skip: bool,
}

impl Place {
    /// A whole value. Plain values thus stay far within the depth that CBOR may have here.
    pub const TOP: Self =
        Self { levels: 16, is_optional: false, is_restricted: false, may_skip: true };
    /// A whole value, of which nothing can change behind a shared reference, since it has nothing but what is encoded.
    pub const WHOLE: Self = Self { may_skip: false, ..Self::TOP };

    /// Asks about the contents of a wrapper that adds no bytes.
    #[inline(always)]
    pub fn wraps(self, is_plain: impl FnOnce(Self) -> bool) -> bool {
        self.levels > 0 && is_plain(Self { levels: self.levels.wrapping_sub(1), ..self })
    }

    /// Asks about elements or members.
    #[inline(always)]
    pub fn holds(self, is_plain: impl FnOnce(Self) -> bool) -> bool {
        Self { is_optional: false, ..self }.wraps(is_plain)
    }

    /// The same place, if it is in an enum with a `tag`.
    #[inline(always)]
    pub fn restricted(self) -> Self {
        Self { is_restricted: true, ..self }
    }

    /// Whether maps, 128-bit integers and members that are left out are plain here.
    #[inline(always)]
    pub fn is_free(self) -> bool {
        !self.is_restricted
    }

    /// Whether a member that is never encoded is.
    #[inline(always)]
    pub fn may_skip(self) -> bool {
        self.may_skip
    }

    /// Whether a type that may be null is.
    #[inline(always)]
    pub fn takes_null(self) -> bool {
        !self.is_optional
    }

    /// Asks about the contents of an `Option`.
    #[inline(always)]
    fn may_hold(self, is_plain: impl FnOnce(Self) -> bool) -> bool {
        self.takes_null() && Self { is_optional: true, ..self }.wraps(is_plain)
    }

    /// Asks about the keys of a map or a set.
    #[inline(always)]
    fn is_keyed_by(self, is_plain: impl FnOnce(Self) -> bool) -> bool {
        Self { is_optional: true, ..self.restricted() }.wraps(is_plain)
    }
}
