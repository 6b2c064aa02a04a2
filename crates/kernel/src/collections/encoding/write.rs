//! Values to postcard's bytes, straight into a vector.

use serde::ser::{self, Serialize};

use super::{Malformed, NUMBER_BYTES_MAX, write_within};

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
    fn bytes(self, bytes: &[u8]) -> Result {
        write_within(self.0, NUMBER_BYTES_MAX + bytes.len(), |pen| pen.bytes(bytes));
        Ok(())
    }

    #[inline(always)]
    fn raw(self, bytes: &[u8]) -> Result {
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}

#[inline(never)]
fn long_number(bytes: &mut Vec<u8>, number: u64) {
    write_within(bytes, NUMBER_BYTES_MAX, |pen| pen.any_number(number));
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
        serialize_bytes(value: &[u8]) -> () = |it| it.bytes(value);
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
