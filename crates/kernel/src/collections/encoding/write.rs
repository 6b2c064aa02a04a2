//! Values to postcard's bytes, straight into a vector.

use serde::ser::{self, Serialize};

use super::Malformed;

type Result<T = ()> = std::result::Result<T, Malformed>;

/// Passed by value: it is one pointer.
pub(super) struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn number(self, number: u64) -> Result<Self> {
        match u8::try_from(number) {
            Ok(byte @ ..0x80) => self.0.push(byte),
            _ => long_number(self.0, number),
        }
        Ok(self)
    }

    #[inline(always)]
    fn raw(self, bytes: &[u8]) -> Result {
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}

/// Spreads seven bits to a byte with no loop, writes all eight, and takes back the spare ones.
fn long_number(bytes: &mut Vec<u8>, number: u64) {
    const MORE: u64 = u64::from_le_bytes([0x80; 8]);
    let spread = (number & 0x0fff_ffff) | (number & 0x00ff_ffff_f000_0000) << 4;
    let spread = (spread & 0x0000_3fff_0000_3fff) | (spread & 0x0fff_c000_0fff_c000) << 2;
    let spread = (spread & 0x007f_007f_007f_007f) | (spread & 0x3f80_3f80_3f80_3f80) << 1;
    let (start, length) = (bytes.len(), number.ilog2() as usize / 7 + 1);
    if length > 8 {
        bytes.extend_from_slice(&(spread | MORE).to_le_bytes());
        _ = Writer(bytes).number(number >> 56);
        return;
    }
    bytes.extend_from_slice(&(spread | MORE >> (72 - 8 * length)).to_le_bytes());
    bytes.truncate(start + length);
}

macro_rules! methods {
    ($($method:ident($($name:tt: $type:ty),*) -> $result:ty = |$this:ident| $body:expr;)*) => {$(
        #[inline(always)]
        fn $method(self, $($name: $type),*) -> Result<$result> {
            let $this = self;
            $body
        }
    )*};
}

impl ser::Serializer for Writer<'_> {
    type Ok = ();
    type Error = Malformed;
    type SerializeSeq = Self;
    type SerializeMap = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    methods! {
        serialize_bool(value: bool) -> () = |it| it.raw(&[value.into()]);
        serialize_u8(value: u8) -> () = |it| it.raw(&[value]);
        serialize_u16(value: u16) -> () = |it| it.serialize_u64(value.into());
        serialize_u32(value: u32) -> () = |it| it.serialize_u64(value.into());
        serialize_u64(value: u64) -> () = |it| it.number(value).map(drop);
        serialize_i8(value: i8) -> () = |it| it.raw(&value.to_le_bytes());
        serialize_i16(value: i16) -> () = |it| it.serialize_i64(value.into());
        serialize_i32(value: i32) -> () = |it| it.serialize_i64(value.into());
        serialize_i64(value: i64) -> () = |it| it.serialize_u64(((value << 1) ^ (value >> 63)) as u64);
        serialize_f32(value: f32) -> () = |it| it.raw(&value.to_le_bytes());
        serialize_f64(value: f64) -> () = |it| it.raw(&value.to_le_bytes());
        serialize_char(value: char) -> () = |it| it.serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_str(value: &str) -> () = |it| it.serialize_bytes(value.as_bytes());
        serialize_bytes(value: &[u8]) -> () = |it| it.number(value.len() as u64)?.raw(value);
        serialize_none() -> () = |it| it.raw(&[0]);
        serialize_unit() -> () = |_it| Ok(());
        serialize_unit_struct(_: &str) -> () = |_it| Ok(());
        serialize_unit_variant(_: &str, index: u32, _: &str) -> () = |it| it.serialize_u32(index);
        serialize_seq(length: Option<usize>) -> Self = |it| it.number(length.ok_or(Malformed)? as u64);
        serialize_map(length: Option<usize>) -> Self = |it| it.serialize_seq(length);
        serialize_tuple(_: usize) -> Self = |it| Ok(it);
        serialize_tuple_struct(_: &str, _: usize) -> Self = |it| Ok(it);
        serialize_struct(_: &str, _: usize) -> Self = |it| Ok(it);
        serialize_tuple_variant(_: &str, index: u32, _: &str, _: usize) -> Self = |it| it.number(index.into());
        serialize_struct_variant(_: &str, index: u32, _: &str, _: usize) -> Self = |it| it.number(index.into());
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self.number(1)?)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T>(self, _: &str, index: u32, _: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.number(index.into())?)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Members follow each other with nothing between.
macro_rules! members {
    ($($trait:ident: $($method:ident($($name:ty)?))+;)*) => {$(
        impl ser::$trait for Writer<'_> {
            type Ok = ();
            type Error = Malformed;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result {
                value.serialize(Writer(self.0))
            })+

            #[inline(always)]
            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

members! {
    SerializeSeq: serialize_element();
    SerializeMap: serialize_key() serialize_value();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(&str);
    SerializeStructVariant: serialize_field(&str);
}
