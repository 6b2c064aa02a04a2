//! The less usual forms of numbers, for the decoder.

use std::str::FromStr;

use serde::de::Visitor;

use super::Result;

pub fn from_half(bits: u16) -> f64 {
    let (exponent, fraction) = ((bits >> 10) & 0x1f, f64::from(bits & 0x3ff));
    let magnitude = match exponent {
        0 => fraction / f64::from(1 << 24),
        31 if fraction == 0.0 => f64::INFINITY,
        31 => f64::NAN,
        _ => (1024.0 + fraction) * f64::from(1 << exponent) / f64::from(1 << 25),
    };
    if bits >> 15 == 0 { magnitude } else { -magnitude }
}

/// Gives a visitor the narrowest type that will do, since most know no 128-bit integers.
#[inline]
pub fn visit_integer<'de, V: Visitor<'de>>(number: i128, visitor: V) -> Result<V::Value> {
    match (u64::try_from(number), i64::try_from(number)) {
        (Ok(number), _) => visitor.visit_u64(number),
        (_, Ok(number)) => visitor.visit_i64(number),
        _ => visitor.visit_i128(number),
    }
}

/// The integer that a key spells in the usual way. To take `01` or `+1` too would make one key of two.
pub fn spelled<T: FromStr>(key: &str) -> Option<T> {
    let is_usual = matches!(key.as_bytes(), [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
    key.parse().ok().filter(|_| is_usual)
}

/// Gives a visitor a key as the number that it spells, if it does.
#[cold]
pub fn visit_key<'de, V: Visitor<'de>>(key: &'de str, visitor: V) -> Result<V::Value> {
    match (spelled(key), spelled(key)) {
        (Some(number), _) => visit_integer(number, visitor),
        (_, Some(number)) => visitor.visit_u128(number),
        _ => visitor.visit_borrowed_str(key),
    }
}
