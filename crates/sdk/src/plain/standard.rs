//! The standard library's plain types.
//!
//! Left out are those that need serde's care: an `f32` may overflow, a hash map must be sorted, and a `Cell` can change
//! behind a shared reference.

#![allow(unsafe_code, reason = "a value is written with one check for room")]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::MaybeUninit;

use super::{Place, Plain, Reader, Writer};
use crate::cbor::{major, marker};

/// Room is made for no more elements than this before they are there, since a length may be a lie.
const RESERVED_BYTES_MAX: usize = 16 << 10;

/// Implements [`Plain`] from its four expressions.
macro_rules! plain {
    ($([$($generics:tt)*] $kind:ty {
        is_plain($place:pat_param) $is_plain:expr;
        bytes_max($measured:pat_param) $bytes_max:expr;
        write($value:pat_param, $to:ident) $write:expr;
        read($from:ident) $read:expr;
        $(missing() $missing:expr;)?
    })*) => {$(
        // SAFETY: each bound is the sum of those of the heads and the parts that are written.
        unsafe impl<$($generics)*> Plain for $kind {
            #[inline]
            fn is_plain($place: Place) -> bool {
                $is_plain
            }

            #[inline(always)]
            fn bytes_max(&self) -> u64 {
                let $measured = self;
                $bytes_max
            }

            #[inline(always)]
            unsafe fn write(&self, $to: Writer) -> Option<Writer> {
                let $value = self;
                // SAFETY: the caller has made room for that bound.
                unsafe { $write }
            }

            #[inline(always)]
            fn read($from: &mut Reader<'_>) -> Option<Self> {
                $read
            }

            $(#[inline(always)]
            fn missing() -> Option<Self> {
                $missing
            })?
        }
    )*};
}

macro_rules! integers {
    ($($unsigned:ty, $signed:ty: $is_plain:expr;)*) => {plain! {$(
        [] $unsigned {
            is_plain(place) $is_plain(place);
            bytes_max(_) 1 + size_of::<Self>() as u64;
            write(&number, to) Some(to.head(major::UNSIGNED, u64::try_from(number).ok()?));
            read(from) from.unsigned()?.try_into().ok();
        }
        [] $signed {
            is_plain(place) $is_plain(place);
            bytes_max(_) 1 + size_of::<Self>() as u64;
            // A negative `n` is stored as `-1 - n`, which is `!n`.
            write(&number, to) {
                let (major, number) = if number < 0 { (major::NEGATIVE, !number) } else { (major::UNSIGNED, number) };
                Some(to.head(major, u64::try_from(number).ok()?))
            };
            read(from) {
                let (number, is_negative) = from.signed()?;
                Self::try_from(number).ok().map(|number| if is_negative { !number } else { number })
            };
        }
    )*}};
}

#[allow(clippy::useless_conversion, clippy::unnecessary_fallible_conversions)]
const _: () = {
    const fn anywhere(_: Place) -> bool {
        true
    }

    integers! {
        u8, i8: anywhere;
        u16, i16: anywhere;
        u32, i32: anywhere;
        u64, i64: anywhere;
        usize, isize: anywhere;
        u128, i128: Place::is_free;
    }
};

plain! {
    [] () {
        is_plain(place) place.takes_null();
        bytes_max(_) 1;
        write(_, to) Some(to.constant(&[marker::NULL]));
        read(from) from.expect(&[marker::NULL]);
    }
    [] bool {
        is_plain(_) true;
        bytes_max(_) 1;
        write(&is_true, to) Some(to.constant(&[if is_true { marker::TRUE } else { marker::FALSE }]));
        read(from) match from.byte()? {
            marker::TRUE => Some(true),
            marker::FALSE => Some(false),
            _ => None,
        };
    }
    [] f64 {
        is_plain(_) true;
        bytes_max(_) Writer::HEAD_BYTES_MAX;
        write(number, to) Some(to.constant(&[marker::F64]).constant(&number.to_be_bytes()));
        read(from) from.expect(&[marker::F64]).and_then(|()| from.array()).copied().map(f64::from_be_bytes);
    }
    [] String {
        is_plain(_) true;
        bytes_max(text) Writer::HEAD_BYTES_MAX + text.len() as u64;
        write(text, to) Some(to.text(text));
        read(from) from.text();
    }
    [T: Plain] Option<T> {
        is_plain(place) place.may_hold(T::is_plain);
        bytes_max(option) option.as_ref().map_or(1, T::bytes_max);
        write(option, to) match option {
            Some(value) => value.write(to),
            None => ().write(to),
        };
        read(from) if from.takes(&[marker::NULL]) { Some(None) } else { T::read(from).map(Some) };
        missing() Some(None);
    }
    [T: Plain] Box<T> {
        is_plain(place) place.wraps(T::is_plain);
        bytes_max(boxed) T::bytes_max(boxed);
        write(boxed, to) T::write(boxed, to);
        read(from) T::read(from).map(Self::new);
    }
    [T: Plain] Vec<T> {
        is_plain(place) place.holds(T::is_plain);
        bytes_max(all) all_bytes_max(all, T::bytes_max);
        write(all, to) write_elements(all.iter(), to);
        read(from) read_elements(from);
    }
    [T: Plain] VecDeque<T> {
        is_plain(place) place.holds(T::is_plain);
        bytes_max(all) all_bytes_max(all, T::bytes_max);
        write(all, to) write_elements(all.iter(), to);
        read(from) read_elements(from).map(Self::from);
    }
    [T: Plain, const N: usize] [T; N] {
        is_plain(place) place.holds(T::is_plain);
        bytes_max(all) all_bytes_max(all, T::bytes_max);
        write(all, to) write_elements(all.iter(), to);
        read(from) read_elements(from)?.try_into().ok();
    }
    [K: Plain + Ord] BTreeSet<K> {
        is_plain(place) place.is_keyed_by(K::is_plain);
        bytes_max(all) all_bytes_max(all, K::bytes_max);
        write(all, to) write_elements(all.iter(), to);
        read(from) read_set(from);
    }
    [K: Plain + Ord, V: Plain] BTreeMap<K, V> {
        is_plain(place) place.is_free() && place.is_keyed_by(K::is_plain) && place.holds(V::is_plain);
        bytes_max(all) all_bytes_max(all, |(key, value)| key.bytes_max() + value.bytes_max());
        write(all, to) {
            let to = to.head(major::MAP, all.len() as u64);
            all.iter().try_fold(to, |to, (key, value)| value.write(key.write(to)?))
        };
        read(from) read_map(from);
    }
}

macro_rules! tuples {
    ($($length:literal: $($part:ident $index:tt),*;)*) => {plain! {$(
        [$($part: Plain),*] ($($part,)*) {
            is_plain(place) $(place.holds($part::is_plain))&&*;
            bytes_max(all) 1 $(+ all.$index.bytes_max())*;
            write(all, to) {
                let to = to.constant(&[major::ARRAY | $length]);
                $(let to = all.$index.write(to)?;)*
                Some(to)
            };
            read(from) {
                from.expect(&[major::ARRAY | $length])?;
                Some(($($part::read(from)?,)*))
            };
        }
    )*}};
}

tuples! {
    2: A 0, B 1;
    3: A 0, B 1, C 2;
    4: A 0, B 1, C 2, D 3;
}

/// The sum cannot wrap, since each byte of memory stands for a few bytes at most, and an element of no size for one.
#[inline]
fn all_bytes_max<I: IntoIterator>(all: I, bytes_max: impl Fn(I::Item) -> u64) -> u64 {
    all.into_iter().map(bytes_max).fold(Writer::HEAD_BYTES_MAX, u64::wrapping_add)
}

/// # Safety
///
/// The writer must have room for [`all_bytes_max`].
#[inline]
unsafe fn write_elements<'a, T: Plain + 'a>(
    mut all: impl ExactSizeIterator<Item = &'a T>,
    to: Writer,
) -> Option<Writer> {
    // SAFETY: there is room for the head and for each.
    unsafe {
        let to = to.head(major::ARRAY, all.len() as u64);
        all.try_fold(to, |to, element| element.write(to))
    }
}

#[inline]
fn read_elements<T: Plain>(from: &mut Reader<'_>) -> Option<Vec<T>> {
    let length = from.length(major::ARRAY)?;
    let mut all = Vec::<T>::new();
    while all.len() < length {
        let count = (length - all.len()).min(RESERVED_BYTES_MAX.div_ceil(size_of::<T>().max(1)));
        all.reserve(count);
        // With `push`, each element would load and store the vector too.
        let (room, mut own, mut filled) = (all.spare_capacity_mut().as_mut_ptr(), *from, 0);
        while filled < count
            && let Some(element) = T::read(&mut own)
        {
            // SAFETY: there is room for `count`.
            unsafe { room.add(filled).write(MaybeUninit::new(element)) };
            filled += 1;
        }
        // SAFETY: that many were written.
        unsafe { all.set_len(all.len() + filled) };
        *from = own;
        (filled == count).then_some(())?;
    }
    Some(all)
}

fn read_set<K: Plain + Ord>(from: &mut Reader<'_>) -> Option<BTreeSet<K>> {
    let mut all = BTreeSet::new();
    for _ in 0..from.length(major::ARRAY)? {
        let key = K::read(from)?;
        all.last().is_none_or(|last| *last < key).then_some(())?;
        all.insert(key);
    }
    Some(all)
}

fn read_map<K: Plain + Ord, V: Plain>(from: &mut Reader<'_>) -> Option<BTreeMap<K, V>> {
    let mut all = BTreeMap::new();
    for _ in 0..from.members()? {
        let key = K::read(from)?;
        all.last_key_value().is_none_or(|(last, _)| *last < key).then_some(())?;
        all.insert(key, V::read(from)?);
    }
    Some(all)
}
