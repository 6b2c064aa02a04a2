//! Values that a type takes, if it checks what it is given.
//!
//! A decoder gets to a place only if it takes all that comes before. No schema says what a `try_from` takes, so
//! some usual values are tried. If none will do and something is hidden by that, the author is asked for an example.

use std::cell::{Cell, RefCell};

use schemars::Schema;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{OVERHEARD, list};
use crate::encoding::{decode, encode};

/// How serde's own complaints start. They are about a value's shape, which a trial gets wrong on purpose.
const OF_SHAPE: [&str; 5] =
    ["missing field", "unknown field", "unknown variant", "duplicate field", "data did not match"];

thread_local! {
    /// The examples of the checked types in the schema that is being made. A map's schema leaves out that of its keys.
    static KNOWN: RefCell<Vec<Value>> = const { RefCell::new(Vec::new()) };
    /// While a decoder is being tried: what types have said against values that have the right shape.
    static OBJECTIONS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
    /// What to add to the message of a panic, while a `try_from` is given made-up values. A guest cannot catch one.
    pub static ADVICE: Cell<&'static str> = const { Cell::new("") };
}

/// Hears from `#[data]` that this is the schema of a type with a `try_from`, and gives it an example if it needs one.
pub fn find_example<T: DeserializeOwned>(schema: &mut Schema) {
    let own = list(&schema.as_value()["examples"]).to_vec();
    let mut values = own.iter().cloned().chain(guesses());
    ADVICE.set(
        ": the deploy check gave a made-up value to a `try_from`, so have that return an error, or give its type \
         an example that it takes, as in `#[schemars(example = &\"USD\")]`",
    );
    let taken = values.find(|it| decode::<T>(&encode(it)).is_ok());
    ADVICE.take();
    let Some(taken) = taken else { return };
    if own.is_empty() && taken != 1 && taken != "1" {
        schema.insert("examples".into(), json!([taken]));
    }
    KNOWN.with_borrow_mut(|all| all.push(taken));
}

/// What may be the key of a map in the schema that has just been made.
pub fn take_keys() -> Vec<Value> {
    KNOWN.take().into_iter().chain(guesses()).collect()
}

/// Drops the examples of a schema that is not probed.
pub fn forget() {
    KNOWN.take();
}

fn guesses() -> impl Iterator<Item = Value> {
    let numbers = [1, 0, 2, 10, 100, 1_000, 10_000, 1_000_000, -1].map(Value::from);
    let words = ["1", "USD", "a@example.com", "https://example.com/", "2000-01-01", "1.00", "a/a"];
    let formats = ["uuid", "date-time", "ip", "socket address"]
        .map(|it| super::unreadable::text(&json!({"format": it})));
    let lengths = [1, 2, 3, 4, 5, 6, 8, 9, 10, 12, 16, 20, 32, 40, 64];
    let runs = lengths.into_iter().flat_map(|length| ["A", "a", "1"].map(|it| it.repeat(length)));
    numbers.into_iter().chain(words.map(Value::from)).chain(formats).chain(runs.map(Value::from))
}

/// Notes a complaint that a type has made by itself, if a decoder is being tried.
pub fn overhear_objection(complaint: &str) {
    let overheard = OVERHEARD.take();
    let is_short = complaint.starts_with("invalid length")
        && ["tuple", "struct", "array", "element"].iter().any(|it| complaint.contains(it));
    if overheard.is_some() && !is_short && !OF_SHAPE.iter().any(|it| complaint.starts_with(it)) {
        OBJECTIONS.with_borrow_mut(|all| all.push(complaint.into()));
    }
    OVERHEARD.set(overheard);
}

/// Such complaints since this was last called.
pub fn take_objections() -> Vec<String> {
    OBJECTIONS.take()
}
