//! The places in other variants of untagged enums that the same value leads to.
//!
//! Serde gives a value to each variant in turn, and no complaint says whose it is. But if there are as many complaints
//! as such places, each has made one, and their order tells.

use serde_json::{Value, json};

use super::{DEPTH_MAX, Form, list, reference};

/// More are not followed. Their complaints are then too many to be told apart.
const RIVALS_MAX: usize = 256;

#[derive(Clone)]
pub struct Rivals<'a> {
    root: &'a Value,
    /// The schemas of the places that serde tries earlier, and of those that it tries later.
    sides: [Vec<&'a Value>; 2],
}

impl<'a> Rivals<'a> {
    pub fn none(root: &'a Value) -> Self {
        Self { root, sides: Default::default() }
    }

    /// Those of one of the variants that are in this place.
    pub fn of_variant(&self, variants: &'a [Value], place: usize) -> Self {
        let mut all = self.clone();
        all.sides[0].extend(&variants[..place]);
        all.sides[1].extend(&variants[place + 1..]);
        all
    }

    pub fn of_item(&self, place: usize) -> Self {
        self.within(|form| {
            if form.may_be("array") {
                return Vec::from_iter(
                    (form.lengths()[1] > place as u64).then(|| form.item(place)),
                );
            }
            // Serde also reads a struct from a list, and no schema has the order of its fields.
            let has_place = !is_map(form) && form.properties().count() > place;
            form.properties().filter(|_| has_place).map(|it| it.1).collect()
        })
    }

    pub fn of_member(&self, name: &str) -> Self {
        self.within(|form| {
            let other = || form.others().next().map(|it| it.1);
            form.property(name).or_else(other).or(is_anything(form).then_some(&Value::Null))
        })
    }

    pub fn of_key(&self) -> Self {
        self.within(|form| (is_map(form) || is_anything(form)).then_some(&Value::Null))
    }

    fn within<I: IntoIterator<Item = &'a Value>>(&self, step: impl Fn(&Form<'a>) -> I) -> Self {
        let sides = self.sides.each_ref().map(|side| {
            let tried = side.iter().filter(|it| ***it != json!({}));
            let forms = tried.flat_map(|it| Form::all(self.root, it));
            forms.flat_map(|form| step(&form)).take(RIVALS_MAX).collect()
        });
        Self { sides, ..*self }
    }

    /// The most complaints that can come before that of the place itself, and after it.
    pub fn complaints(&self) -> [usize; 2] {
        self.sides.each_ref().map(|side| side.iter().map(|it| self.count(it, 0)).sum())
    }

    fn count(&self, schema: &Value, depth: u32) -> usize {
        let target = reference(schema).and_then(|it| self.root.pointer(it));
        match target.map_or(list(&schema["anyOf"]), std::slice::from_ref) {
            // A `None` does not complain, and what a unit says is not heard.
            [] => usize::from(schema["type"] != "null" && *schema != json!({})),
            _ if depth == DEPTH_MAX => RIVALS_MAX,
            parts => parts.iter().map(|it| self.count(it, depth + 1)).sum(),
        }
    }
}

fn is_map(form: &Form<'_>) -> bool {
    form.others().next().is_some()
}

fn is_anything(form: &Form<'_>) -> bool {
    form.may_be("object") && form.may_be("array")
}
