//! How one type is encoded: by its [plain](crate::plain) code if it has any, and by serde wherever that gives up.
//!
//! Generic code cannot ask whether a type has a trait. So the macros ask, wherever they see a type spelled out, and pass
//! the answer on as a constant. The compiler then keeps only the path that is taken.

#![allow(unsafe_code, reason = "a plain value is written with one check for room")]

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cbor;
use crate::encoding::{self, Data, Encoded};
use crate::plain::{Place, Plain, Reader, Writer};

/// `CodecOf::<T>::CODEC` is the codec of a `T`. A constant of its own takes precedence over that of [`NotPlain`].
pub struct CodecOf<T>(PhantomData<T>);

impl<T: Plain> CodecOf<T> {
    /// That of a type with plain code.
    pub const CODEC: Codec<T> = Codec {
        is_plain: T::is_plain,
        bytes_max: T::bytes_max,
        write: T::write,
        read: T::read,
        read_sent: T::read_sent,
        missing: T::missing,
    };
}

/// What [`CodecOf`] says of any other type.
pub trait NotPlain<T> {
    /// Serde's.
    const CODEC: Codec<T> = Codec::SERDE;
}

impl<T> NotPlain<T> for CodecOf<T> {}

/// The functions of [`Plain`], or ones that give up.
pub struct Codec<T> {
    is_plain: fn(Place) -> bool,
    bytes_max: fn(&T) -> u64,
    write: unsafe fn(&T, Writer) -> Option<Writer>,
    read: fn(&mut Reader<'_>) -> Option<T>,
    read_sent: fn(&mut Reader<'_>) -> Option<T>,
    missing: fn() -> Option<T>,
}

/// # For the plain code of a type that holds a `T`
#[allow(missing_docs, clippy::missing_safety_doc, reason = "see `Plain`")]
impl<T> Codec<T> {
    #[inline(always)]
    pub fn is_plain(self, place: Place) -> bool {
        (self.is_plain)(place)
    }

    #[inline(always)]
    pub fn bytes_max(self, value: &T) -> u64 {
        (self.bytes_max)(value)
    }

    #[inline(always)]
    pub unsafe fn write(self, value: &T, to: Writer) -> Option<Writer> {
        // SAFETY: the contract is the same.
        unsafe { (self.write)(value, to) }
    }

    #[inline(always)]
    pub fn read(self, from: &mut Reader<'_>) -> Option<T> {
        (self.read)(from)
    }

    #[inline(always)]
    pub fn read_sent(self, from: &mut Reader<'_>) -> Option<T> {
        (self.read_sent)(from)
    }

    #[inline(always)]
    pub fn missing(self) -> Option<T> {
        (self.missing)()
    }
}

/// # For whole values
impl<T> Codec<T> {
    /// Leaves everything to serde.
    pub const SERDE: Self = Self {
        is_plain: |_| false,
        bytes_max: |_| 0,
        write: |_, _| None,
        read: |_| None,
        read_sent: |_| None,
        missing: || None,
    };

    /// The same codec, for generic code in which `U` is known to be `T`. For another type it is serde's.
    #[inline(always)]
    pub fn cast<U>(self) -> Codec<U> {
        // SAFETY: the types differ in lifetimes at most. A plain type has none, and serde's codec touches no value.
        let cast = || unsafe { std::mem::transmute(self) };
        if typeid::of::<T>() == typeid::of::<U>() { cast() } else { Codec::SERDE }
    }

    /// Whether a value is plain throughout. It then cannot change behind a shared reference.
    #[inline(always)]
    pub(crate) fn is_all_plain(self) -> bool {
        self.is_plain(Place::TOP)
    }

    /// Appends a value that is certain to read back as it is, or else nothing.
    #[inline(always)]
    pub(crate) fn write_plain(self, value: &T, bytes: &mut Vec<u8>) -> bool {
        // SAFETY: both functions are those of one implementation of `Plain`.
        self.is_all_plain()
            && unsafe { Writer::append(bytes, self.bytes_max(value), |to| self.write(value, to)) }
                .is_some()
    }

    #[inline(always)]
    pub(crate) fn read_plain(self, bytes: &[u8]) -> Option<T> {
        self.is_all_plain().then(|| Reader::whole(bytes, self.read))?
    }

    /// Appends an argument or a result. `check` is run if it has an untagged variant.
    #[inline(always)]
    pub(crate) fn send_onto(self, bytes: &mut Vec<u8>, value: &T, check: impl FnOnce(&T))
    where
        T: Serialize,
    {
        if !self.write_plain(value, bytes) && encoding::encode_noting_untagged(bytes, value) {
            check(value);
        }
    }

    /// Decodes a stored value, and says whether it is certain to be written as these very bytes.
    #[inline(always)]
    pub(crate) fn load(self, bytes: &[u8], what: &str) -> (T, bool)
    where
        T: DeserializeOwned,
    {
        match self.read_plain(bytes) {
            Some(value) => (value, true),
            None => (encoding::decode_stored(bytes, what), false),
        }
    }
}

impl<T: Data> Codec<T> {
    /// Decodes an argument or a reply.
    #[inline(always)]
    pub fn receive(self, bytes: &[u8]) -> Result<T, cbor::Error> {
        match self.is_all_plain().then(|| Reader::whole(bytes, self.read_sent)).flatten() {
            Some(value) => Ok(value),
            // No plain type needs its schema to be read, so none brings that into the module.
            None if self.is_all_plain() => cbor::decode(bytes),
            None => cbor::decode_sent(bytes),
        }
    }

    /// Encodes a value that may be stored.
    #[inline(always)]
    pub(crate) fn encode(self, value: &T) -> Encoded<T> {
        let room = if self.is_all_plain() { self.bytes_max(value) } else { 0 };
        let mut bytes = Vec::with_capacity(room.try_into().unwrap_or(0));
        if self.write_plain(value, &mut bytes) { Encoded::plain(bytes) } else { Encoded::of(value) }
    }

    /// Appends a value that is to be stored. Fails the crank unless it can be read again.
    #[inline(always)]
    pub(crate) fn store_onto(self, bytes: &mut Vec<u8>, value: &T, what: &str) {
        if !self.write_plain(value, bytes) {
            bytes.extend_from_slice(&Encoded::of(value).checked(what));
        }
    }
}

impl<T> Clone for Codec<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Codec<T> {}
