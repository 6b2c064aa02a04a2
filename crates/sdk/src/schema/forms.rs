//! The forms that a schema's values can take, with its references followed and its unions spread out.

use serde_json::Value;

use super::{DEPTH_MAX, kinds, list, reference};

/// A schema with more forms is taken to say nothing.
const FORMS_MAX: usize = 4_096;

/// Schemas that all hold of one value, as a tag's and its content's do. With none, the value may be anything.
#[derive(Clone, Default)]
pub struct Form<'a>(Vec<&'a Value>);

impl<'a> Form<'a> {
    /// In the order in which serde tries them.
    pub fn all(root: &'a Value, schema: &'a Value) -> Vec<Self> {
        Self::spread(root, schema, 0).unwrap_or_else(|| vec![Self::default()])
    }

    fn spread(root: &'a Value, schema: &'a Value, depth: u32) -> Option<Vec<Self>> {
        if *schema == false {
            return Some(Vec::new());
        }
        (depth < DEPTH_MAX).then_some(())?;
        let target = reference(schema).and_then(|it| root.pointer(it));
        let parts = target.into_iter().chain(list(&schema["allOf"])).map(std::slice::from_ref);
        let unions = [list(&schema["anyOf"]), list(&schema["oneOf"])];
        let mut all = vec![Self(vec![schema])];
        for choices in parts.chain(unions).filter(|it| !it.is_empty()) {
            let choices = choices.iter().map(|it| Self::spread(root, it, depth + 1));
            let choices = choices.collect::<Option<Vec<_>>>()?.concat();
            (all.len() * choices.len() <= FORMS_MAX).then_some(())?;
            let join = |one: &Self, other: &Self| Self([&one.0[..], &other.0].concat());
            all = all.iter().flat_map(|one| choices.iter().map(move |it| join(one, it))).collect();
        }
        Some(all)
    }

    /// The value of a keyword, or null.
    pub fn get(&self, keyword: &str) -> &'a Value {
        self.0.iter().find_map(|it| it.get(keyword)).unwrap_or(&Value::Null)
    }

    pub fn may_be(&self, kind: &str) -> bool {
        let allows = |it: &&Value| it["type"].is_null() || kinds(it).iter().any(|it| it == kind);
        self.0.iter().all(allows)
    }

    pub fn constants(&self) -> Option<&'a [Value]> {
        let constant = self.0.iter().find_map(|it| it.get("const")).map(std::slice::from_ref);
        constant.or(self.get("enum").as_array().map(Vec::as_slice))
    }

    pub fn required(&self) -> impl Iterator<Item = &'a str> {
        self.0.iter().flat_map(|it| list(&it["required"])).filter_map(Value::as_str)
    }

    pub fn property(&self, name: &str) -> Option<&'a Value> {
        self.0.iter().find_map(|it| it["properties"].get(name))
    }

    pub fn properties(&self) -> impl Iterator<Item = (&'a String, &'a Value)> {
        self.0.iter().filter_map(|it| it["properties"].as_object()).flatten()
    }

    /// The schemas of the members that it does not name, each with the pattern of their keys.
    pub fn others(&self) -> impl Iterator<Item = (&'a str, &'a Value)> {
        self.0.iter().flat_map(|it| {
            let patterns = it["patternProperties"].as_object().into_iter().flatten();
            let rest = ["additionalProperties", "unevaluatedProperties"].map(|word| it.get(word));
            let rest = rest.into_iter().flatten().filter(|it| **it != false).map(|it| ("", it));
            patterns.map(|(pattern, it)| (pattern.as_str(), it)).chain(rest)
        })
    }

    pub fn item(&self, place: usize) -> &'a Value {
        self.get("prefixItems").get(place).unwrap_or(self.get("items"))
    }

    /// The least and the greatest length of a list.
    pub fn lengths(&self) -> [u64; 2] {
        [self.get("minItems").as_u64().unwrap_or(0), self.get("maxItems").as_u64().unwrap_or(!0)]
    }
}
