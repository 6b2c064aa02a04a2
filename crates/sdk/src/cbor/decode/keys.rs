//! Gives each map's keys the kind that a schema wants.
//!
//! JSON has only strings for keys. Inside `tag`, `untagged` or `flatten`, serde takes a key before it knows whether
//! a number is wanted, and later turns neither kind into the other. The schema knows that for each map.

use std::cell::Cell;

use serde_json::Value;

use super::{Decoder, Item, MAX_DEPTH, Reading, Result, decode, decode_with, floats};
use crate::cbor;
use crate::encoding::{Data, encode_onto};
use crate::schema::{Form, bare_schema};

/// How `schemars` describes number keys.
const NUMBERS: [&str; 2] = [r"^\d+$", r"^-?\d+$"];

thread_local! {
    /// Whether a string or an integer has been refused. An untagged enum or a flattened `Option` hides that, and reads less.
    pub static HAS_REFUSED: Cell<bool> = const { Cell::new(false) };
}

/// Decodes what may have been JSON, in which a number key looks like a string.
pub fn decode_sent<T: Data>(bytes: &[u8]) -> Result<T> {
    let first = decode(bytes);
    let read = if first.is_err() || HAS_REFUSED.get() { read_again(bytes, first) } else { first };
    floats::check_range(bytes, read?)
}

/// Keeps the first reading, unless it failed or dropped keys that spell numbers, and the schema's reading has more of them.
#[cold]
#[inline(never)]
fn read_again<T: Data>(bytes: &[u8], mut best: Result<T>) -> Result<T> {
    HAS_REFUSED.set(false);
    let Some(sent @ 1..) = number_keys(&mut start(bytes), 0) else { return best };
    let kept = |read: &Result<T>| {
        let (value, mut bytes) = (read.as_ref().ok()?, Vec::new());
        let is_written = cbor::encode_onto(&mut bytes, value).is_ok();
        is_written.then(|| number_keys(&mut start(&bytes), 0)).flatten().or(Some(sent))
    };
    let mut most = kept(&best);
    let copy = (most < Some(sent)).then(|| with_keys_of(&bare_schema::<T>(), bytes));
    let Some(copy) = copy.flatten() else { return best };
    for reading in [Reading::Plain, Reading::WithKeysAsWritten] {
        let other = decode_with(&copy, reading);
        let count = kept(&other).min(Some(sent));
        if count > most {
            (best, most) = (other, count);
        }
    }
    best
}

pub(super) fn start(bytes: &[u8]) -> Decoder<'_> {
    Decoder { rest: bytes, depth: 0, key_at: usize::MAX, in_map: false, reading: Reading::Plain }
}

/// Passes over a value, and counts its keys that are numbers or spell them.
fn number_keys(from: &mut Decoder<'_>, depth: u32) -> Option<usize> {
    (depth <= MAX_DEPTH).then_some(())?;
    let (length, is_map) = match from.item().ok()? {
        Item::Array(length) => (length, false),
        Item::Map(length) => (length, true),
        _ => return Some(0),
    };
    (0..length).try_fold(0, |count, _| {
        let is_number = is_map
            && match from.item().ok()? {
                Item::Text(key) => key.parse::<i128>().is_ok(),
                Item::Array(_) | Item::Map(_) => return None,
                _ => true,
            };
        Some(count + usize::from(is_number) + number_keys(from, depth + 1)?)
    })
}

/// The same value with the keys that a schema wants, unless it plainly does not fit.
fn with_keys_of(root: &Value, bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut from, mut copier) = (start(bytes), Copier { root, copy: Vec::new() });
    copier.value(&mut from, root, 0)?;
    from.rest.is_empty().then_some(copier.copy)
}

/// Whether a map has no other tag than a form's. To find out by copying what precedes the tag would take exponential time.
fn has_tags_of(form: &Form<'_>, mut from: Decoder<'_>, length: usize) -> bool {
    let mut fits = || {
        let tag = match from.item().ok()? {
            Item::Text(name) => form.property(name).and_then(|it| it["const"].as_str()),
            _ => None,
        };
        match tag {
            Some(tag) => matches!(from.item(), Ok(Item::Text(it)) if it == tag).then_some(()),
            None => number_keys(&mut from, 0).map(drop),
        }
    };
    !form.properties().any(|it| it.1["const"].is_string()) || (0..length).all(|_| fits().is_some())
}

struct Copier<'a> {
    root: &'a Value,
    copy: Vec<u8>,
}

impl Copier<'_> {
    /// Copies a value as the first form that it fits.
    fn value(&mut self, from: &mut Decoder<'_>, schema: &Value, depth: u32) -> Option<()> {
        (depth <= MAX_DEPTH).then_some(())?;
        let (start, copied) = (*from, self.copy.len());
        Form::all(self.root, schema).iter().find_map(|form| {
            *from = start;
            self.copy.truncate(copied);
            self.as_form(from, form, depth)
        })
    }

    fn as_form(&mut self, from: &mut Decoder<'_>, form: &Form<'_>, depth: u32) -> Option<()> {
        let start = from.rest;
        let item = from.item().ok()?;
        self.copy.extend(&start[..start.len() - from.rest.len()]);
        let fits = match item {
            Item::Null => form.may_be("null"),
            Item::Bool(_) => form.may_be("boolean"),
            Item::Unsigned(_) | Item::Negative(_) => {
                form.may_be("integer") || form.may_be("number")
            }
            Item::Float(_) => form.may_be("number"),
            Item::Bytes(_) => true,
            Item::Text(text) => {
                form.may_be("string")
                    && form.constants().is_none_or(|all| all.iter().any(|it| it == text))
            }
            Item::Array(length) => {
                let [least, most] = form.lengths();
                form.may_be("array")
                    && (least..=most).contains(&(length as u64))
                    && (0..length).all(|at| self.value(from, form.item(at), depth + 1).is_some())
            }
            Item::Map(length) => {
                form.may_be("object")
                    && has_tags_of(form, *from, length)
                    && self.members(from, length, form, depth + 1).is_some()
            }
        };
        fits.then_some(())
    }

    fn members(
        &mut self,
        from: &mut Decoder<'_>,
        length: usize,
        form: &Form<'_>,
        depth: u32,
    ) -> Option<()> {
        let mut missing: Vec<_> = form.required().collect();
        for _ in 0..length {
            let name = match from.item().ok()? {
                Item::Text(name) => name.to_owned(),
                Item::Unsigned(number) => number.to_string(),
                Item::Negative(number) => number.to_string(),
                _ => return None,
            };
            missing.retain(|it| *it != name);
            let named = form.property(&name);
            let numbered = form.others().find(|it| named.is_none() && NUMBERS.contains(&it.0));
            let number = name.parse::<i128>().ok().filter(|it| it.to_string() == name);
            let schema = match numbered.zip(number) {
                Some(((_, schema), number)) => {
                    encode_onto(&mut self.copy, &number);
                    schema
                }
                None => {
                    encode_onto(&mut self.copy, &name);
                    let other = form.others().find(|it| !NUMBERS.contains(&it.0)).map(|it| it.1);
                    named.or(other).unwrap_or(form.get("additionalProperties"))
                }
            };
            self.value(from, schema, depth)?;
        }
        missing.is_empty().then_some(())
    }
}
