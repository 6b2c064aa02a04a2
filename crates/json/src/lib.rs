//! Clients speak JSON and actors speak CBOR. Values are translated at the door, in one pass.
//!
//! An idempotency key is bound to its argument's bytes, so the CBOR that goes in is canonical: two
//! bodies that decode to the same value give the same bytes, whatever their spacing, escapes or order
//! of keys. The CBOR that comes out was written by an actor, so nothing about it is taken on trust.

mod from_cbor;
mod long_integers;
mod to_cbor;

pub use from_cbor::{write_json, write_json_with_hex, write_lossy_json};
pub use to_cbor::Argument;

/// How deeply arrays and objects may nest. Both translations recurse, and so do most decoders in
/// actors, whose stacks are small.
const DEPTH_MAX: usize = 64;

/// Appends text as a JSON string.
pub fn write_string(out: &mut Vec<u8>, text: &str) {
    serde_json::to_writer(out, text).expect("a Vec takes any write");
}

/// Appends an integer.
pub fn write_integer(out: &mut Vec<u8>, integer: impl itoa::Integer) {
    out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}

/// Appends bytes as pairs of hexadecimal digits.
pub fn write_hex(out: &mut Vec<u8>, bytes: &[u8]) {
    let digit = |nibble: u8| nibble + if nibble < 10 { b'0' } else { b'a' - 10 };
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    for (pair, byte) in out[start..].chunks_exact_mut(2).zip(bytes) {
        pair.copy_from_slice(&[digit(byte >> 4), digit(byte & 15)]);
    }
}

#[cfg(test)]
mod tests;
