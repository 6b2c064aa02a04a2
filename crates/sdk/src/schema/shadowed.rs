//! Finds an untagged variant that serde would read as an earlier one.
//!
//! A schema shows what an alias, an attribute or another type hides from a macro. It lists such variants under `anyOf`.

use serde_json::Value;

use super::{DEPTH_MAX, kinds, list, reference};

/// With these, a string or a number takes less than its type says.
const CHECKS: [&str; 5] = ["x-checked", "pattern", "minLength", "maxLength", "multipleOf"];
/// A search that takes longer finds nothing more.
const STEPS_MAX: u32 = 2_000;

/// Says what to change, if there is such a variant.
pub fn find(root: &Value) -> Option<String> {
    let definitions = root["$defs"].as_object().into_iter().flatten();
    let whole = (root["title"].as_str().unwrap_or_default(), root);
    let mut search = Search { root, steps: 0 };
    definitions.map(|(name, it)| (name.as_str(), it)).chain([whole]).find_map(|(name, schema)| {
        let (earlier, later) = search.within(schema)?;
        Some(format!(
            "serde would read variant {later} of the untagged enum in `{name}` as its variant {earlier}: \
             give the enum a `tag`, or put the variant that takes less first"
        ))
    })
}

struct Search<'a> {
    root: &'a Value,
    steps: u32,
}

impl<'a> Search<'a> {
    /// The two variants, counted from 1.
    fn within(&mut self, schema: &'a Value) -> Option<(usize, usize)> {
        let variants = list(&schema["anyOf"]);
        // That is an `Option`, which has an encoding of its own.
        if !matches!(variants, [_, none] if none["type"] == "null") {
            for (place, later) in variants.iter().enumerate() {
                let takes = |earlier| self.takes(earlier, later, false, 0);
                if let Some(earlier) = variants[..place].iter().position(takes) {
                    return Some((earlier + 1, place + 1));
                }
            }
        }
        let members = schema["properties"].as_object().into_iter().flat_map(|it| it.values());
        let lists = ["anyOf", "oneOf", "allOf", "prefixItems"].map(|word| list(&schema[word]));
        let rest = ["items", "additionalProperties"].map(|word| schema.get(word));
        let mut parts =
            members.chain(lists.into_iter().flatten()).chain(rest.into_iter().flatten());
        parts.find_map(|part| self.within(part))
    }

    /// Whether one schema takes the ordinary values of another. A narrow number may come before a wide one, unless it is
    /// in a field: two records that differ by that alone are too alike.
    fn takes(&mut self, earlier: &'a Value, later: &'a Value, is_field: bool, depth: u32) -> bool {
        let is_named = reference(earlier).is_some();
        let (earlier, later) = (self.resolve(earlier), self.resolve(later));
        if std::ptr::eq(earlier, later) {
            return true;
        }
        let variants = |it: &'a Value| list(it.get("anyOf").unwrap_or(&it["oneOf"]));
        if depth == DEPTH_MAX || self.steps >= STEPS_MAX {
            return false;
        }
        // Variants that differ at a glance cost no step, so that an enum may have many.
        self.steps += u32::from(depth > 1);
        let mut takes = |earlier, later| self.takes(earlier, later, is_field, depth + 1);
        if !variants(later).is_empty() && later.get("properties").is_none() {
            let mut all = variants(later).iter().filter(|it| it["type"] != "null");
            return all.any(|it| takes(earlier, it));
        }
        if !variants(earlier).is_empty() && !variants(earlier).iter().any(|it| takes(it, later)) {
            return false;
        }
        let is_checked = |word: &&str| earlier.get(word).is_some_and(|it| *it != later[word]);
        if *earlier == false || CHECKS.iter().any(is_checked) || earlier.get("allOf").is_some() {
            return false;
        }
        if let Some(own) = constants(earlier) {
            return constants(later).is_some_and(|all| all.iter().any(|it| own.contains(it)));
        }
        let has = |kind: &str| kinds(earlier).iter().any(|it| it == kind);
        if reference(earlier).is_some()
            && !self.takes(self.content(earlier), later, is_field, depth + 1)
        {
            return false;
        }
        if earlier.get("type").is_none() {
            return true;
        }
        match kinds(later).first().and_then(Value::as_str) {
            Some("object") if has("object") && self.takes_by_place(earlier, later, depth) => true,
            Some("object") => {
                // A flattened enum adds the members of one of its variants.
                let mut added = variants(later)
                    .iter()
                    .chain(variants(later).is_empty().then_some(&Value::Null));
                has("object") && added.any(|it| self.takes_members(earlier, later, it, depth))
            }
            Some("array") if is_named && has("object") => {
                self.takes_as_fields(earlier, later, depth)
            }
            Some("array") => has("array") && self.takes_items(earlier, later, is_field, depth),
            Some("integer") => {
                has("number") || has("integer") && (is_field || spans(earlier, later))
            }
            Some("string") => {
                has("string") && earlier.get("format").is_none_or(|it| *it == later["format"])
            }
            Some(kind) => has(kind),
            None => false,
        }
    }

    fn takes_members(
        &mut self,
        earlier: &'a Value,
        later: &'a Value,
        added: &'a Value,
        depth: u32,
    ) -> bool {
        let parts = [later, self.content(later), added, self.content(added)];
        let mut given = parts.into_iter().filter_map(|it| it["properties"].as_object()).flatten();
        let is_given = |name: &Value| given.clone().any(|(it, _)| name == it);
        if !list(&earlier["required"]).iter().all(is_given)
            || earlier.get("patternProperties") != later.get("patternProperties")
                && earlier.get("patternProperties").is_some()
            || earlier.get("x-keys").is_some_and(|keys| *keys != later["x-keys"])
        {
            return false;
        }
        let rest = earlier.get("additionalProperties");
        let mut takes = |own: Option<&'a Value>, given, is_field| {
            own.is_none_or(|own| self.takes(own, given, is_field, depth + 1))
        };
        given.all(|(name, it)| takes(earlier["properties"].get(name).or(rest), it, true))
            && later
                .get("additionalProperties")
                .is_none_or(|it| *it == false || takes(rest, it, false))
    }

    /// Inside an untagged enum, serde also reads a struct from a list of its fields. Their order is not in the schema.
    fn takes_as_fields(&mut self, earlier: &'a Value, later: &'a Value, depth: u32) -> bool {
        let Some(fields) = earlier["properties"].as_object() else { return false };
        let items = || list(&later["prefixItems"]).iter().chain(later.get("items"));
        let needed: Vec<_> = fields.values().filter(|it| it.get("default").is_none()).collect();
        let count = |word| later[word].as_u64().map(|it| it as usize);
        count("minItems").is_none_or(|least| least <= fields.len())
            && count("maxItems").is_none_or(|most| most >= needed.len())
            && needed
                .into_iter()
                .all(|field| items().any(|it| self.takes(field, it, true, depth + 1)))
    }

    /// There it also takes a number for the place of a field, or of a variant, and so reads a struct from a map with number keys.
    fn takes_by_place(&mut self, earlier: &'a Value, later: &'a Value, depth: u32) -> bool {
        let mut values = later["patternProperties"].as_object().into_iter().flatten();
        let names = list(&earlier["required"]).iter().filter_map(Value::as_str);
        let needed = names.map(|name| &earlier["properties"][name]);
        earlier.get("properties").is_some()
            && later.get("properties").is_none()
            && values.any(|(_, it)| needed.clone().all(|own| self.takes(own, it, true, depth + 1)))
    }

    fn takes_items(
        &mut self,
        earlier: &'a Value,
        later: &'a Value,
        is_field: bool,
        depth: u32,
    ) -> bool {
        let item =
            |it: &'a Value, place: usize| it["prefixItems"].get(place).unwrap_or(&it["items"]);
        let count = list(&earlier["prefixItems"]).len().max(list(&later["prefixItems"]).len());
        earlier.get("maxItems").is_none_or(|most| *most == later["maxItems"])
            && (0..count.max(1))
                .all(|at| self.takes(item(earlier, at), item(later, at), is_field, depth + 1))
    }

    /// What a schema refers to beside its own members, as a variant with a tag does to its content.
    fn content(&self, schema: &'a Value) -> &'a Value {
        let target = reference(schema).and_then(|it| self.root.pointer(it));
        target.map_or(&Value::Null, |it| self.resolve(it))
    }

    fn resolve(&self, mut schema: &'a Value) -> &'a Value {
        for _ in 0..DEPTH_MAX {
            // A reference with a check or a tag of its own beside it is no longer what it refers to.
            let is_bare = ["x-checked", "properties"].iter().all(|it| schema.get(it).is_none());
            match reference(schema).filter(|_| is_bare) {
                Some(target) => schema = self.root.pointer(target).unwrap_or(schema),
                None => break,
            }
        }
        schema
    }
}

fn constants(schema: &Value) -> Option<&[Value]> {
    schema.get("const").map(std::slice::from_ref).or(schema.get("enum").map(list))
}

/// Whether one integer has the whole range of another.
fn spans(earlier: &Value, later: &Value) -> bool {
    let range = |it: &Value| {
        let bits = it["format"].as_str().and_then(|format| format.rsplit('t').next()?.parse().ok());
        let (minimum, bits) = (it["minimum"].as_i64(), bits.unwrap_or(32_u32));
        (minimum.unwrap_or(i64::MIN), bits - u32::from(minimum.is_none_or(|least| least < 0)))
    };
    let (earlier, later) = (range(earlier), range(later));
    earlier.0 <= later.0 && earlier.1 >= later.1
}
