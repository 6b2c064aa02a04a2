//! Postcard's bytes to values, trusting none of them.

use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use super::Malformed;

type Result<T> = std::result::Result<T, Malformed>;

/// What is left to read.
pub(crate) struct Reader<'de>(pub &'de [u8]);

impl<'de> Reader<'de> {
    /// The next so many bytes.
    #[inline(always)]
    pub fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.array().ok()
    }

    /// The next value. It is read by a copy, so that the caller's reader can stay in registers.
    #[inline(always)]
    pub fn value<T: de::Deserialize<'de>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = super::take(self.0)?;
        Some(value)
    }

    /// Passes over so many bytes, and then so many numbers.
    #[inline(always)]
    pub fn skip(&mut self, bytes: usize, numbers: usize) -> Option<()> {
        self.0 = self.0.get(bytes..)?;
        for _ in 0..numbers {
            while *self.0.split_off_first()? >= 0x80 {}
        }
        Some(())
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(*bytes)
    }

    /// A number may be padded with zeros, but only to the length that the largest of its type has.
    #[inline(always)]
    fn number<T: TryFrom<u64>>(&mut self) -> Result<T> {
        if let &[byte @ ..0x80, ref rest @ ..] = self.0 {
            self.0 = rest;
            return u64::from(byte).try_into().map_err(|_| Malformed);
        }
        std::hint::cold_path();
        let (number, length) = long_number(self.0);
        if length > (8 * size_of::<T>()).div_ceil(7) {
            return Err(Malformed);
        }
        self.0 = self.0.get(length..).ok_or(Malformed)?;
        number.try_into().map_err(|_| Malformed)
    }

    #[inline(always)]
    fn signed<U: TryFrom<u64> + Into<u64>>(&mut self) -> Result<i64> {
        let number: u64 = self.number::<U>()?.into();
        Ok((number >> 1).cast_signed() ^ -(number & 1).cast_signed())
    }

    #[inline(always)]
    fn flag(&mut self) -> Result<bool> {
        bool::try_from(self.array::<1>()?[0]).map_err(|_| Malformed)
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'de [u8]> {
        let length: usize = self.number()?;
        self.0.split_off(..length).ok_or(Malformed)
    }

    #[inline(always)]
    pub fn text(&mut self) -> Result<&'de str> {
        text(self.bytes()?).ok_or(Malformed)
    }
}

/// The same as `str::from_utf8`, but quick for short names.
#[inline(never)]
pub(crate) fn text(bytes: &[u8]) -> Option<&str> {
    if is_short_ascii(bytes) {
        #[allow(unsafe_code, reason = "the full check is slow for short names")]
        // SAFETY: ASCII is UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    any_text(bytes)
}

#[inline(never)]
fn any_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok()
}

/// The number and its length, which is too great for any type if there is no such number.
#[inline(never)]
fn long_number(bytes: &[u8]) -> (u64, usize) {
    let mut number = 0;
    for (at, &byte) in bytes.iter().take(10).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * at);
        if byte < if at < 9 { 0x80 } else { 2 } {
            return (number, at + 1);
        }
    }
    (0, usize::MAX)
}

#[inline(always)]
fn is_short_ascii(bytes: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize>(bytes: &[u8]) -> [[u8; N]; 2] {
        [bytes.first_chunk(), bytes.last_chunk()].map(|end| *end.expect("it is that long"))
    }
    let words = |[first, last]: [u128; 2]| (first | last) & u128::from_ne_bytes([0x80; 16]) == 0;
    match bytes.len() {
        1..=3 => bytes[0] | bytes[bytes.len() / 2] | bytes[bytes.len() - 1] < 0x80,
        4..=8 => words(ends(bytes).map(|it| u32::from_ne_bytes(it).into())),
        9..=16 => words(ends(bytes).map(|it| u64::from_ne_bytes(it).into())),
        17..=32 => words(ends(bytes).map(u128::from_ne_bytes)),
        length => length == 0,
    }
}

macro_rules! methods {
    ($($method:ident($($name:tt: $type:ty),*) = |$this:ident, $visitor:ident| $body:expr;)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* $visitor: V) -> Result<V::Value> {
            let $this = self;
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Malformed;

    methods! {
        deserialize_bool() = |it, to| to.visit_bool(it.flag()?);
        deserialize_u8() = |it, to| to.visit_u8(u8::from_le_bytes(it.array()?));
        deserialize_u16() = |it, to| to.visit_u16(it.number()?);
        deserialize_u32() = |it, to| to.visit_u32(it.number()?);
        deserialize_u64() = |it, to| to.visit_u64(it.number()?);
        deserialize_i8() = |it, to| to.visit_i8(i8::from_le_bytes(it.array()?));
        deserialize_i16() = |it, to| to.visit_i64(it.signed::<u16>()?);
        deserialize_i32() = |it, to| to.visit_i64(it.signed::<u32>()?);
        deserialize_i64() = |it, to| to.visit_i64(it.signed::<u64>()?);
        deserialize_f32() = |it, to| to.visit_f32(f32::from_le_bytes(it.array()?));
        deserialize_f64() = |it, to| to.visit_f64(f64::from_le_bytes(it.array()?));
        deserialize_char() = |it, to| it.deserialize_str(to);
        deserialize_str() = |it, to| to.visit_borrowed_str(it.text()?);
        deserialize_string() = |it, to| it.deserialize_str(to);
        deserialize_bytes() = |it, to| to.visit_borrowed_bytes(it.bytes()?);
        deserialize_byte_buf() = |it, to| it.deserialize_bytes(to);
        deserialize_option() = |it, to| if it.flag()? { to.visit_some(it) } else { to.visit_none() };
        deserialize_unit() = |_it, to| to.visit_unit();
        deserialize_unit_struct(_: &str) = |_it, to| to.visit_unit();
        deserialize_newtype_struct(_: &str) = |it, to| to.visit_newtype_struct(it);
        deserialize_seq() = |it, to| to.visit_seq(Members { left: it.number()?, reader: it });
        deserialize_map() = |it, to| to.visit_map(Members { left: it.number()?, reader: it });
        deserialize_tuple(left: usize) = |it, to| to.visit_seq(Members { left, reader: it });
        deserialize_tuple_struct(_: &str, left: usize) = |it, to| it.deserialize_tuple(left, to);
        deserialize_struct(_: &str, all: &[&str]) = |it, to| it.deserialize_tuple(all.len(), to);
        deserialize_enum(_: &str, _: &[&str]) = |it, to| to.visit_enum(it);
        // The bytes do not say what they are.
        deserialize_any() = |_it, _to| Err(Malformed);
        deserialize_identifier() = |_it, _to| Err(Malformed);
        deserialize_ignored_any() = |_it, _to| Err(Malformed);
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Members<'a, 'de> {
    left: usize,
    reader: &'a mut Reader<'de>,
}

impl<'de> de::SeqAccess<'de> for Members<'_, 'de> {
    type Error = Malformed;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        T::deserialize(&mut *self.reader).map(Some)
    }

    /// No more than there are bytes, so that a lie allocates nothing.
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.reader.0.len()))
    }
}

impl<'de> de::MapAccess<'de> for Members<'_, 'de> {
    type Error = Malformed;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Malformed;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        Ok((seed.deserialize(self.number::<u32>()?.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Malformed;

    #[inline(always)]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    methods! {
        tuple_variant(left: usize) = |it, to| to.visit_seq(Members { left, reader: it });
        struct_variant(all: &[&str]) = |it, to| it.tuple_variant(all.len(), to);
    }
}
