//! CBOR (RFC 8949) for serde, shaped exactly like JSON.
//!
//! A client's JSON reaches an actor as CBOR, and the manifest describes it with a JSON Schema. So a
//! value must take the form here that `serde_json` would give it: a struct is a map and never an
//! array, `()` is null, and `10` is a good `f64`. Each library that we measured departs from that
//! somewhere, and all are slower in the sandbox; `journal/encoding.md` has the figures.
//!
//! Left out: indefinite lengths, and tags other than those of 128-bit integers and of `Some(None)`.

mod decode;
mod encode;
mod numbers;
#[cfg(test)]
mod tests;

use std::fmt;

use serde::de::{Expected, Unexpected};

pub use decode::{count_not_finite, decode, decode_sent};
pub use encode::encode_onto;

/// How deep values may nest, well within the guest's stack. It binds the encoder too, or an actor
/// could store a state that it can never read.
const MAX_DEPTH: u32 = 64;

/// The top three bits of an item's first byte.
pub mod major {
    pub const UNSIGNED: u8 = 0x00;
    pub const NEGATIVE: u8 = 0x20;
    pub const BYTES: u8 = 0x40;
    pub const TEXT: u8 = 0x60;
    pub const ARRAY: u8 = 0x80;
    pub const MAP: u8 = 0xa0;
    pub const MASK: u8 = 0xe0;
}

/// First bytes that stand for themselves.
pub mod marker {
    pub const BIG_UNSIGNED: u8 = 0xc2;
    pub const BIG_NEGATIVE: u8 = 0xc3;
    /// A `Some` around what would otherwise be read as `None`. JSON has only null for both.
    pub const SOME: u8 = 0xc6;
    pub const FALSE: u8 = 0xf4;
    pub const TRUE: u8 = 0xf5;
    pub const NULL: u8 = 0xf6;
    /// TypeScript writes it where a value may be either `null` or `undefined`.
    pub const UNDEFINED: u8 = 0xf7;
    pub const F16: u8 = 0xf9;
    pub const F32: u8 = 0xfa;
    pub const F64: u8 = 0xfb;
}

/// What is wrong with a value, and where in it. One word, so that results stay in registers.
#[derive(Debug)]
pub struct Error(Box<Complaint>);

#[derive(Debug)]
struct Complaint {
    /// Member names and array indices, innermost first.
    path: Vec<String>,
    message: String,
}

type Result<T> = std::result::Result<T, Error>;

impl Error {
    #[cold]
    #[inline(never)]
    fn new(message: impl fmt::Display) -> Self {
        let message = message.to_string();
        crate::schema::overhear_complaint(&message);
        Self(Box::new(Complaint { path: Vec::new(), message }))
    }

    #[cold]
    #[inline(never)]
    fn within(mut self, step: impl fmt::Display) -> Self {
        self.0.path.push(step.to_string());
        self
    }

    #[cold]
    fn too_deep() -> Self {
        Self::new(format_args!("nested more than {MAX_DEPTH} deep"))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Complaint { path, message } = &*self.0;
        if path.is_empty() {
            return formatter.write_str(message);
        }
        let path: Vec<_> = path.iter().rev().map(String::as_str).collect();
        write!(formatter, "at `{}`: {message}", path.join("."))
    }
}

impl std::error::Error for Error {}

impl serde::ser::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(message)
    }
}

impl serde::de::Error for Error {
    #[cold]
    #[inline(never)]
    fn custom<T: fmt::Display>(message: T) -> Self {
        let error = Self::new(message);
        crate::schema::overhear_objection(&error.0.message);
        error
    }

    #[cold]
    #[inline(never)]
    fn invalid_type(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        match found {
            Unexpected::Float(_) | Unexpected::Bytes(_) => crate::schema::overhear(expected),
            Unexpected::Str(_) | Unexpected::Unsigned(_) | Unexpected::Signed(_) => {
                decode::HAS_REFUSED.set(true);
            }
            _ => {}
        }
        Self::new(format_args!("invalid type: {found}, expected {expected}"))
    }

    #[cold]
    #[inline(never)]
    fn invalid_value(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        let complaint = format!("invalid value: {found}, expected {expected}");
        let Unexpected::Bytes(_) = found else { return Self::custom(complaint) };
        crate::schema::overhear(expected);
        Self::new(complaint)
    }
}
