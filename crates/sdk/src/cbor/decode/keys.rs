//! Gives each map's keys the kind that a schema wants.
//!
//! JSON has only strings for keys. Inside `tag`, `untagged` or `flatten`, serde takes a key before it knows whether
//! a number is wanted, and later turns neither kind into the other. The schema knows that for each map.

use serde_json::Value;

use super::{Decoder, Item, MAX_DEPTH, Reading};
use crate::encoding::encode_onto;
use crate::schema::Form;

/// How `schemars` describes number keys.
const NUMBERS: [&str; 2] = [r"^\d+$", r"^-?\d+$"];

/// The same value with such keys, unless the schema has no number keys or the value plainly does not fit it.
#[cold]
pub fn with_keys_of(root: &Value, bytes: &[u8]) -> Option<Vec<u8>> {
    root.to_string().contains("patternProperties").then_some(())?;
    let mut from =
        Decoder { rest: bytes, depth: 0, key_at: 0, in_map: false, reading: Reading::Plain };
    let mut copier = Copier { root, copy: Vec::new() };
    copier.value(&mut from, root, 0)?;
    from.rest.is_empty().then_some(copier.copy)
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
                form.may_be("object") && self.members(from, length, form, depth + 1).is_some()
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
            let schema = match numbered.zip(name.parse::<i128>().ok()) {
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
