//! Adding the members that a value's writer could not see, and dropping those that say nothing.

use std::collections::BTreeMap;

use minicbor::data::Type;

use super::cbor::{items, join, members, name_in};
use super::{DEPTH_MAX, Outline, Part};

impl Outline {
    /// `written` as it is, with the unknown members of `stored` in their places. The two must have the same digest.
    pub(super) fn graft(
        &self,
        part: Option<usize>,
        written: &[u8],
        stored: &[u8],
    ) -> Option<Vec<u8>> {
        let Some(part) = part.filter(|_| written != stored) else { return Some(written.into()) };
        let mut parts = Vec::new();
        if let (Part::Object { keys, .. }, Some(own)) = (&self.parts[part], members(written)) {
            let mut known = BTreeMap::new();
            let mut unknown = Vec::new();
            for member @ [key, _] in members(stored)? {
                match self.part_of_member(part, key) {
                    Some(_) => {
                        _ = known
                            .insert(self.digest_of_key(*keys, key, 0, &mut Vec::new())?, member)
                    }
                    None => unknown.push(member.concat()),
                }
            }
            for member @ [key, value] in own {
                let digest = self.digest_of_key(*keys, key, 0, &mut Vec::new())?;
                let [stored_key, stored] = *known.get(&digest).unwrap_or(&member);
                let value = self.graft(self.part_of_member(part, key), value, stored)?;
                parts.push([self.graft(*keys, key, stored_key)?, value].concat());
            }
            parts.append(&mut unknown);
            return join(Type::Map, &parts);
        }
        let (Part::Array { first, others }, Some(own)) = (&self.parts[part], items(written)) else {
            return Some(written.into());
        };
        for (item, stored) in own.into_iter().zip(items(stored)?) {
            parts.push(self.graft(first.get(parts.len()).copied().or(*others), item, stored)?);
        }
        join(Type::Array, &parts)
    }

    /// A value without the members that are unset.
    pub fn without_unset(&self, value: &[u8]) -> Option<Vec<u8>> {
        self.prune(Some(0), value, (true, 0))
    }

    /// A value with only what the schema's code sees of it.
    pub fn without_unknown(&self, value: &[u8]) -> Option<Vec<u8>> {
        self.prune(Some(0), value, (false, 0))
    }

    fn prune(
        &self,
        part: Option<usize>,
        value: &[u8],
        (keeps_unknown, depth): (bool, usize),
    ) -> Option<Vec<u8>> {
        let Some(part) = part.filter(|_| depth < DEPTH_MAX) else { return Some(value.into()) };
        let (mut parts, below) = (Vec::new(), (keeps_unknown, depth + 1));
        if let (Part::Object { named, keys, .. }, Some(all)) = (&self.parts[part], members(value)) {
            for [key, value] in all {
                let inner = self.part_of_member(part, key);
                let is_field =
                    inner.is_none() || name_in(key).is_some_and(|it| named.contains_key(it));
                if (inner.is_some() || keeps_unknown) && !(is_field && self.is_unset(key, value)) {
                    parts.push(
                        [self.prune(*keys, key, below)?, self.prune(inner, value, below)?].concat(),
                    );
                }
            }
            return join(Type::Map, &parts);
        }
        let (Part::Array { first, others }, Some(all)) = (&self.parts[part], items(value)) else {
            return Some(value.into());
        };
        for item in all {
            parts.push(self.prune(first.get(parts.len()).copied().or(*others), item, below)?);
        }
        join(Type::Array, &parts)
    }

    fn part_of_member(&self, object: usize, key: &[u8]) -> Option<usize> {
        let Part::Object { named, others, .. } = &self.parts[object] else { return None };
        name_in(key).and_then(|name| named.get(name).copied()).or(*others)
    }
}
