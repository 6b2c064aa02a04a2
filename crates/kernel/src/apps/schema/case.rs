//! One alternative of a schema: what it allows, how to name it, and what it costs to look at.

use serde_json::Value;

/// A difference names this many of a schema's alternatives.
pub(super) const SHOWN_MAX: usize = 12;

/// One of the alternatives that a schema allows.
#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub schema: &'a Value,
    /// Nothing if any will do.
    pub kind: Option<&'a str>,
    pub constant: Option<&'a Value>,
}

impl Case<'_> {
    pub fn weight(&self) -> usize {
        weight(self.schema) + self.constant.map_or(0, whole_weight)
    }

    pub fn may_take(&self, write: &Self) -> bool {
        let is_kind = self.kind.is_none()
            || self.kind == write.kind
            || (self.kind, write.kind) == (Some("number"), Some("integer"));
        is_kind && self.constant.is_none_or(|constant| Some(constant) == write.constant)
    }

    /// A format can say more than bounds do: which strings parse, and which numbers are kept exactly.
    pub fn has_format_for(&self, write: &Self) -> bool {
        let (format, [least, most]) = (&self.schema["format"], write.bounds());
        let exact = 1 << if self.is_f32() { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
        match (self.kind, write.kind) {
            (Some("string"), _) => format.is_null() || *format == write.schema["format"],
            (Some("number"), Some("integer")) => -exact <= least && most <= exact,
            (Some("number"), _) => !self.is_f32() || write.is_f32(),
            // The bounds of both end at the greatest `i128`.
            _ => !(*format == "int128" && write.schema["format"] == "uint128"),
        }
    }

    fn is_f32(&self) -> bool {
        self.kind == Some("number") && self.schema["format"] == "float"
    }

    /// On a number, or on the length of a string or an array. Fractions are rounded outwards.
    pub fn bounds(&self) -> [i128; 2] {
        let bound = |value: &Value, round: fn(f64) -> f64| {
            value
                .as_number()
                .and_then(|it| it.as_i128().or(it.as_f64().map(|it| round(it) as i128)))
        };
        let length = self.constant.and_then(Value::as_str).map(|text| text.chars().count() as i128);
        if let Some(exact) = length.or(self.constant.and_then(|it| bound(it, f64::floor))) {
            return [exact; 2];
        }
        let (keywords, [least, most]) = match self.kind {
            // An optional number has its bounds beside both of its types.
            Some("null" | "boolean" | "object") => return [i128::MIN, i128::MAX],
            Some("string") => (["minLength", "maxLength"], [0, i128::MAX]),
            Some("array") => (["minItems", "maxItems"], [0, i128::MAX]),
            _ => (["minimum", "maximum"], self.range_of_format().unwrap_or([i128::MIN, i128::MAX])),
        };
        let stated = |end: usize, round| bound(&self.schema[keywords[end]], round);
        [
            stated(0, f64::floor).map_or(least, |it| it.max(least)),
            stated(1, f64::ceil).map_or(most, |it| it.min(most)),
        ]
    }

    /// Rust's integers are `uint8` to `int64`, and its sizes `uint` and `int`.
    fn range_of_format(&self) -> Option<[i128; 2]> {
        let format = self.schema["format"].as_str().filter(|_| self.kind == Some("integer"))?;
        let (sign, bits) = format.split_once("int")?;
        let bits = if bits.is_empty() {
            32
        } else {
            bits.parse().ok().filter(|it| (1..=64).contains(it))?
        };
        let count = 1_i128 << bits as u32;
        Some(if sign == "u" { [0, count - 1] } else { [-count / 2, count / 2 - 1] })
    }

    pub fn describe(&self) -> String {
        let (kind, [least, most]) = (self.kind.unwrap_or("anything"), self.bounds());
        let format = self.schema["format"].as_str().unwrap_or_default();
        match self.constant {
            Some(constant) => constant.to_string(),
            None if self.is_f32() => "number (32 bits)".to_owned(),
            None if kind == "string" && !format.is_empty() => format!("string ({format})"),
            None if most < i128::MAX => format!("{kind} ({least} to {most})"),
            None if least > 0 => format!("{kind} (from {least})"),
            None => kind.to_owned(),
        }
    }
}

pub(super) fn describe(cases: &[Case<'_>]) -> String {
    let words: Vec<_> = cases.iter().take(SHOWN_MAX).map(Case::describe).collect();
    if words.is_empty() { "nothing".into() } else { words.join(" or ") }
}

pub(super) fn kind_of(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if number.is_f64() => "number",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    }
}

/// About how much work it is to go through a value once, if it is a schema without its definitions and constants.
pub(super) fn weight(value: &Value) -> usize {
    let is_read =
        |(keyword, _): &(&String, _)| !["$defs", "definitions", "enum"].contains(&&***keyword);
    match value {
        Value::Object(members) => {
            1 + members.iter().filter(is_read).map(member_weight).sum::<usize>()
        }
        other => whole_weight(other),
    }
}

pub(super) fn whole_weight(value: &Value) -> usize {
    1 + match value {
        Value::String(text) => text.len() / 64,
        Value::Array(items) => items.iter().map(whole_weight).sum(),
        Value::Object(members) => members.iter().map(member_weight).sum(),
        _ => 0,
    }
}

fn member_weight((name, value): (&String, &Value)) -> usize {
    name.len() / 64 + whole_weight(value)
}
