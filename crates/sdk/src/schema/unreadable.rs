//! Finds a 128-bit integer in a place where serde writes one and cannot read it.
//!
//! No schema shows `flatten`. So the type's own decoder is given a sample for each way to such an integer.

use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::{OVERHEARD, kinds, list, reference};
use crate::encoding::encode;

/// How serde's complaint ends.
pub const UNSUPPORTED: &str = "128 is not supported";
/// A search that takes longer, or finds more, ends there.
const STEPS_MAX: u32 = 2_000;
const SAMPLES_MAX: usize = 64;

/// Says what to change, if there is such an integer.
pub fn find(root: &Value, complain: fn(&[u8]) -> Option<String>) -> Option<String> {
    let is_unreadable = |sample: &Sample| {
        OVERHEARD.set(Some(Default::default()));
        complain(&encode(sample));
        OVERHEARD.take().is_some_and(|all| all.iter().any(|it| it == UNSUPPORTED))
    };
    let samples = Search { root, open: Vec::new(), steps: 0 }.samples(root)?;
    let sample = samples.wide.into_iter().find(is_unreadable)?;
    Some(format!(
        "serde cannot read a `{}` such as {}, since it has a 128-bit integer inside `flatten`, `untagged`, \
         or `tag` alone: use 64 bits, give the enum both `tag` and `content`, or do not flatten",
        root["title"].as_str().unwrap_or_default(),
        json!(sample)
    ))
}

/// Unlike JSON's values, it keeps a map's order. Serde reads content that comes before its tag through the same buffer.
#[derive(Clone)]
enum Sample {
    Plain(Value),
    List(Vec<Sample>),
    Map(Vec<(Value, Sample)>),
}

impl Serialize for Sample {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Plain(value) => value.serialize(to),
            Self::List(items) => items.serialize(to),
            Self::Map(members) => to.collect_map(members.iter().map(|(name, it)| (name, it))),
        }
    }
}

struct Samples {
    any: Sample,
    /// One for each way to a 128-bit integer.
    wide: Vec<Sample>,
}

impl Samples {
    fn of(any: Sample) -> Self {
        Self { any, wide: Vec::new() }
    }

    /// Gives each sample a further part.
    fn with(self, part: Self, join: impl Fn(Sample, Sample) -> Sample) -> Self {
        let earlier = self.wide.into_iter().map(|it| join(it, part.any.clone()));
        let later = part.wide.into_iter().map(|it| join(self.any.clone(), it));
        let wide = earlier.chain(later).take(SAMPLES_MAX).collect();
        Self { any: join(self.any, part.any), wide }
    }
}

struct Search<'a> {
    root: &'a Value,
    /// The references that are being followed. A type that holds itself is entered twice.
    open: Vec<&'a str>,
    steps: u32,
}

impl<'a> Search<'a> {
    fn samples(&mut self, schema: &'a Value) -> Option<Samples> {
        self.steps += 1;
        if self.steps > STEPS_MAX || *schema == false {
            return None;
        }
        let mut all = self.own(schema)?;
        if let Some(target) = reference(schema) {
            if self.open.iter().filter(|open| **open == target).count() == 2 {
                return None;
            }
            self.open.push(target);
            let inner = self.root.pointer(target).and_then(|it| self.samples(it));
            self.open.pop();
            all = all.with(inner?, merge);
        }
        for part in list(&schema["allOf"]) {
            all = all.with(self.samples(part)?, merge);
        }
        for variants in [&schema["anyOf"], &schema["oneOf"]].into_iter().filter_map(Value::as_array)
        {
            let either =
                variants.iter().filter_map(|it| self.samples(it)).reduce(|mut all, next| {
                    all.wide.extend(next.wide);
                    all
                });
            all = all.with(either?, merge);
        }
        Some(all)
    }

    /// The samples for what a schema says by itself.
    fn own(&mut self, schema: &'a Value) -> Option<Samples> {
        let plain = |value| Some(Samples::of(Sample::Plain(value)));
        if let Some(constant) = schema.get("const").or(schema["enum"].get(0)) {
            return plain(constant.clone());
        }
        let format = schema["format"].as_str().unwrap_or_default();
        match kinds(schema).first().and_then(Value::as_str) {
            Some("integer") if format.ends_with("int128") => {
                Some(Samples { any: Sample::Plain(json!(1)), wide: vec![Sample::Plain(json!(1))] })
            }
            Some("integer" | "number") => plain(json!(1)),
            Some("boolean") => plain(json!(false)),
            Some("string") => plain(text(schema)),
            Some("array") => self.items(schema),
            Some("object") => self.members(schema),
            _ => plain(Value::Null),
        }
    }

    fn items(&mut self, schema: &'a Value) -> Option<Samples> {
        let mut all = Samples::of(Sample::List(Vec::new()));
        let push = |list, item| merge(list, Sample::List(vec![item]));
        for item in list(&schema["prefixItems"]) {
            all = all.with(self.samples(item)?, push);
        }
        if let Some(item) = schema.get("items").and_then(|it| self.samples(it)) {
            let count = schema["minItems"].as_u64().unwrap_or(1).min(32) as usize;
            all = all.with(item, |list, item| merge(list, Sample::List(vec![item; count])));
        }
        Some(all)
    }

    fn members(&mut self, schema: &'a Value) -> Option<Samples> {
        let named = |word| schema[word].as_object().into_iter().flatten();
        let mut members: Vec<_> = named("properties").map(|(name, it)| (&**name, it)).collect();
        members.sort_by_key(|(_, it)| it.get("const").is_none());

        let mut all = Samples::of(Sample::Map(Vec::new()));
        for (name, member) in members {
            match self.samples(member) {
                Some(part) => {
                    all =
                        all.with(part, |map, it| merge(map, Sample::Map(vec![(name.into(), it)])));
                }
                None if list(&schema["required"]).iter().any(|it| it == name) => return None,
                None => {}
            }
        }

        // A map's usual sample is empty, since it may not take the key. No schema says how wide a key that cannot be read is.
        let numbered = named("patternProperties").map(|(_, it)| (json!(1), it));
        let others = schema.get("additionalProperties").map(|it| (text(&schema["x-keys"]), it));
        for (key, value) in numbered.chain(others) {
            let Some(Samples { any, mut wide }) = self.samples(value) else { continue };
            wide.extend(key.is_number().then_some(any));
            let wide = wide.into_iter().map(|it| Sample::Map(vec![(key.clone(), it)])).collect();
            all = all.with(Samples { any: Sample::Map(Vec::new()), wide }, merge);
        }
        Some(all)
    }
}

/// A string that a schema probably takes.
pub fn text(schema: &Value) -> Value {
    if let Some(variant) = schema["enum"].get(0).or(schema["examples"].get(0)) {
        return variant.clone();
    }
    json!(match schema["format"].as_str().unwrap_or_default() {
        "ip" | "ipv4" | "IP address" | "IPv4 address" => "0.0.0.0",
        "ipv6" | "IPv6 address" => "::",
        "socket address" | "IPv4 socket address" => "0.0.0.0:1",
        "IPv6 socket address" => "[::]:1",
        "uuid" => "00000000-0000-4000-8000-000000000000",
        "date" => "2000-01-01",
        "date-time" => "2000-01-01T00:00:00Z",
        "partial-date-time" => "2000-01-01T00:00:00",
        "time" | "partial-time" => "00:00:00",
        "uri" => "https://example.com/",
        _ => "1",
    })
}

fn merge(one: Sample, other: Sample) -> Sample {
    match (one, other) {
        (Sample::Map(one), Sample::Map(other)) => Sample::Map([one, other].concat()),
        (Sample::List(one), Sample::List(other)) => Sample::List([one, other].concat()),
        (one, Sample::Plain(Value::Null)) => one,
        (_, other) => other,
    }
}
