//! From JSON to canonical CBOR.
//!
//! Lengths are definite, integers and lengths take their shortest form, and the keys of a map are
//! sorted by their encoded bytes (RFC 8949, section 4.2.1). Floats always take 64 bits, which is as
//! unique as the shortest form and asks less of an actor's decoder.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::{DEPTH_MAX, long_integers};

const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;
const FLOAT: u8 = 0xfb;

/// The argument of a method or view, as canonical CBOR. The default is null.
#[derive(Debug)]
pub struct Argument(pub Bytes);

impl Argument {
    /// Translates a JSON text. An empty one is null.
    pub fn parse(json: &[u8]) -> serde_json::Result<Self> {
        let argument = Self::parse_lossy(json)?;
        argument.check_exact(json)?;
        Ok(argument)
    }

    /// Fails if an integer was rounded as this was deserialized from `json`, or from a part of it.
    pub fn check_exact(&self, json: &[u8]) -> serde_json::Result<()> {
        if self.0.contains(&FLOAT) { long_integers::check(json) } else { Ok(()) }
    }

    /// As [`parse`](Self::parse), but it rounds long integers. Kernels' results depend on what this gives.
    pub fn parse_lossy(json: &[u8]) -> serde_json::Result<Self> {
        if json.trim_ascii().is_empty() {
            Ok(Self::default())
        } else {
            serde_json::from_slice(json)
        }
    }
}

impl Default for Argument {
    fn default() -> Self {
        Self(Bytes::from_static(&[NULL]))
    }
}

impl<'de> Deserialize<'de> for Argument {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let mut out = Vec::with_capacity(64);
        Value { out: &mut out, depth: 0 }.deserialize(json)?;
        Ok(Self(out.into()))
    }
}

/// Appends the one value that it visits.
struct Value<'a> {
    out: &'a mut Vec<u8>,
    depth: usize,
}

/// Where one entry of a map lies in the output.
struct Entry {
    key: Range<usize>,
    end: usize,
}

impl Value<'_> {
    fn inner(&mut self) -> Value<'_> {
        Value { out: self.out, depth: self.depth + 1 }
    }

    /// Leaves one byte for the head of an array or map, whose length is not yet known.
    fn open<E: de::Error>(&mut self) -> Result<usize, E> {
        if self.depth >= DEPTH_MAX {
            return Err(E::custom(format_args!("nested more than {DEPTH_MAX} deep")));
        }
        self.out.push(0);
        Ok(self.out.len() - 1)
    }

    fn close(&mut self, start: usize, major: u8, length: usize) {
        if length < 24 {
            self.out[start] = major | length as u8;
        } else {
            let mut head = Vec::new();
            write_head(&mut head, major, length as u64);
            self.out.splice(start..=start, head);
        }
    }

    /// Puts the entries that were just written in the order of their keys.
    fn sort<E: de::Error>(&mut self, entries: &mut [Entry]) -> Result<(), E> {
        let key = |entry: &Entry| &self.out[entry.key.clone()];
        if entries.is_sorted_by(|left, right| key(left) < key(right)) {
            return Ok(());
        }
        let written = entries[0].key.start..self.out.len();
        entries.sort_unstable_by_key(key);
        if entries.windows(2).any(|pair| key(&pair[0]) == key(&pair[1])) {
            return Err(E::custom("an object has the same key twice"));
        }
        for entry in entries {
            self.out.extend_from_within(entry.key.start..entry.end);
        }
        self.out.drain(written);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Value<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Value<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.out.push(NULL);
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.out.push(if value { TRUE } else { FALSE });
        Ok(())
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        write_head(self.out, UNSIGNED, value);
        Ok(())
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        let (major, magnitude) = if value < 0 { (NEGATIVE, !value) } else { (UNSIGNED, value) };
        write_head(self.out, major, magnitude as u64);
        Ok(())
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.out.push(FLOAT);
        self.out.extend_from_slice(&value.to_be_bytes());
        Ok(())
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        write_head(self.out, TEXT, value.len() as u64);
        self.out.extend_from_slice(value.as_bytes());
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        let start = self.open()?;
        let mut length = 0;
        while items.next_element_seed(self.inner())?.is_some() {
            length += 1;
        }
        self.close(start, ARRAY, length);
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        let start = self.open()?;
        let mut entries = Vec::new();
        let mut next = self.out.len();
        while members.next_key_seed(self.inner())?.is_some() {
            let key = next..self.out.len();
            members.next_value_seed(self.inner())?;
            next = self.out.len();
            entries.push(Entry { key, end: next });
        }
        self.sort(&mut entries)?;
        self.close(start, MAP, entries.len());
        Ok(())
    }
}

fn write_head(out: &mut Vec<u8>, major: u8, value: u64) {
    let (additional, width) = match value {
        0..24 => (value as u8, 0),
        24..=0xff => (24, 1),
        0x100..=0xffff => (25, 2),
        0x1_0000..=0xffff_ffff => (26, 4),
        _ => (27, 8),
    };
    out.push(major | additional);
    out.extend_from_slice(&value.to_be_bytes()[8 - width..]);
}
