//! From CBOR to JSON.
//!
//! What JSON lacks is written as `serde_json` would write it: bytes as an array of numbers, and a key
//! that is a number or a boolean as a string. A float that is not finite has no spelling. Tags are dropped,
//! except that big integers of up to 128 bits stay numbers.

use minicbor::Decoder;
use minicbor::data::Type;
use minicbor::decode::Error;

use super::{DEPTH_MAX, write_hex, write_integer, write_string};

const TAG_BIG_UNSIGNED: u64 = 2;
const TAG_BIG_NEGATIVE: u64 = 3;

// The ways to treat what JSON cannot hold.
const EXACT: u8 = 0;
const LOSSY: u8 = 1;
const WITH_HEX: u8 = 2;

/// Appends one CBOR value as JSON, or nothing if that is not what `cbor` holds.
pub fn write_json(out: &mut Vec<u8>, cbor: &[u8]) -> Result<(), Error> {
    whole::<EXACT>(out, cbor)
}

/// The same, but with null for a float that is not finite. Kernels' results depend on what this writes.
pub fn write_lossy_json(out: &mut Vec<u8>, cbor: &[u8]) -> Result<(), Error> {
    whole::<LOSSY>(out, cbor)
}

/// The same, but with `{"$hex": its CBOR}` for each innermost value that JSON cannot hold.
pub fn write_json_with_hex(out: &mut Vec<u8>, cbor: &[u8]) -> Result<(), Error> {
    whole::<WITH_HEX>(out, cbor)
}

fn whole<const MODE: u8>(out: &mut Vec<u8>, cbor: &[u8]) -> Result<(), Error> {
    let start = out.len();
    let mut decoder = Decoder::new(cbor);
    let mut written = value::<MODE>(out, &mut decoder, 0);
    if written.is_ok() && decoder.position() < cbor.len() {
        written = Err(Error::message("bytes follow the value"));
    }
    written.inspect_err(|_| out.truncate(start))
}

fn value<const MODE: u8>(
    out: &mut Vec<u8>,
    cbor: &mut Decoder<'_>,
    depth: usize,
) -> Result<(), Error> {
    let (start, first) = (out.len(), cbor.position());
    let written = plain_value::<MODE>(out, cbor, depth);
    if MODE != WITH_HEX || written.is_ok() {
        return written;
    }
    out.truncate(start);
    cbor.set_position(first);
    cbor.skip()?;
    out.extend_from_slice(br#"{"$hex":""#);
    write_hex(out, &cbor.input()[first..cbor.position()]);
    out.extend_from_slice(br#""}"#);
    Ok(())
}

#[inline(always)]
fn plain_value<const MODE: u8>(
    out: &mut Vec<u8>,
    cbor: &mut Decoder<'_>,
    depth: usize,
) -> Result<(), Error> {
    if depth > DEPTH_MAX {
        return Err(Error::message("nested too deeply"));
    }
    match cbor.datatype()? {
        Type::Null | Type::Undefined => {
            cbor.skip()?;
            out.extend_from_slice(b"null");
        }
        Type::Bool => out.extend_from_slice(if cbor.bool()? { b"true" } else { b"false" }),
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => write_integer(out, cbor.u64()?),
        Type::I8 | Type::I16 | Type::I32 | Type::I64 | Type::Int => {
            write_integer(out, i128::from(cbor.int()?));
        }
        Type::F16 | Type::F32 | Type::F64 => match cbor.f64()? {
            float if MODE != LOSSY && !float.is_finite() => {
                return Err(Error::message("a float is not finite"));
            }
            float => write_serialized(out, float),
        },
        Type::String => write_string(out, cbor.str()?),
        Type::StringIndef => write_string(out, &cbor.str_iter()?.collect::<Result<String, _>>()?),
        Type::Bytes | Type::BytesIndef => {
            write_serialized(out, cbor.bytes_iter()?.collect::<Result<Vec<_>, _>>()?.concat());
        }
        Type::Array | Type::ArrayIndef => {
            let length = cbor.array()?;
            items(out, cbor, length, *b"[]", |out, cbor| value::<MODE>(out, cbor, depth + 1))?;
        }
        Type::Map | Type::MapIndef => {
            let length = cbor.map()?;
            items(out, cbor, length, *b"{}", |out, cbor| {
                key::<MODE>(out, cbor, depth + 1)?;
                out.push(b':');
                value::<MODE>(out, cbor, depth + 1)
            })?;
        }
        Type::Tag => match cbor.tag()?.as_u64() {
            TAG_BIG_UNSIGNED => write_integer(out, big_integer(cbor)?),
            TAG_BIG_NEGATIVE => {
                write_integer(out, !i128::try_from(big_integer(cbor)?).map_err(Error::message)?);
            }
            _ => value::<MODE>(out, cbor, depth + 1)?,
        },
        other => return Err(Error::type_mismatch(other)),
    }
    Ok(())
}

/// Writes so many items or, if the length is indefinite, all up to the break.
fn items(
    out: &mut Vec<u8>,
    cbor: &mut Decoder<'_>,
    length: Option<u64>,
    [open, close]: [u8; 2],
    mut item: impl FnMut(&mut Vec<u8>, &mut Decoder<'_>) -> Result<(), Error>,
) -> Result<(), Error> {
    out.push(open);
    for index in 0..length.unwrap_or(u64::MAX) {
        if length.is_none() && cbor.datatype()? == Type::Break {
            cbor.set_position(cbor.position() + 1);
            break;
        }
        if index > 0 {
            out.push(b',');
        }
        item(out, cbor)?;
    }
    out.push(close);
    Ok(())
}

fn key<const MODE: u8>(
    out: &mut Vec<u8>,
    cbor: &mut Decoder<'_>,
    depth: usize,
) -> Result<(), Error> {
    let start = out.len();
    value::<MODE>(out, cbor, depth)?;
    match out[start] {
        b'"' => {}
        // Quoting these would double their escapes at every level of nesting.
        b'[' | b'{' => return Err(Error::message("a key is an array or a map")),
        _ => {
            out.insert(start, b'"');
            out.push(b'"');
        }
    }
    Ok(())
}

fn big_integer(cbor: &mut Decoder<'_>) -> Result<u128, Error> {
    let digits = cbor.bytes()?;
    if digits.len() > 16 {
        return Err(Error::message("an integer has more than 128 bits"));
    }
    Ok(digits.iter().fold(0, |sum, &digit| sum << 8 | u128::from(digit)))
}

fn write_serialized(out: &mut Vec<u8>, value: impl serde::Serialize) {
    serde_json::to_writer(out, &value).expect("a Vec takes any write");
}
