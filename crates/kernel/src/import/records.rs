//! The records of a checkpoint in format 5, and which of them have been read.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::Deserialize;

use crate::Fault;
use crate::api::fault::decode_own;
use crate::collections::encoding::take;

#[derive(Default)]
pub(super) struct OldRecords {
    sections: BTreeMap<u8, Section>,
    last_key: Vec<u8>,
}

#[derive(Default)]
struct Section {
    /// All keys and values, end to end.
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize)>,
    is_read: Cell<bool>,
}

impl OldRecords {
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let Some((section, name)) = key.split_first().filter(|_| *key > *self.last_key) else {
            return Err(damaged("the records are not in the order of their keys"));
        };
        key.clone_into(&mut self.last_key);
        let Section { bytes, lengths, .. } = self.sections.entry(*section).or_default();
        bytes.extend_from_slice(name);
        bytes.extend_from_slice(value);
        lengths.push((name.len(), value.len()));
        Ok(())
    }

    /// A section's records, in the order of their bytes.
    pub fn each<'a, K: Deserialize<'a>, V: Deserialize<'a>>(
        &'a self,
        section: u8,
    ) -> impl Iterator<Item = Result<(K, V), Fault>> {
        self.sections.get(&section).into_iter().flat_map(|Section { bytes, lengths, is_read }| {
            is_read.set(true);
            let mut rest = &bytes[..];
            lengths.iter().map(move |&(key_bytes, value_bytes)| {
                let record;
                (record, rest) = rest.split_at(key_bytes + value_bytes);
                Ok((decode_own(&record[..key_bytes])?, decode_own(&record[key_bytes..])?))
            })
        })
    }

    /// The same, in the order of their decoded keys.
    pub fn sorted<'a, K: Deserialize<'a> + Ord, V: Deserialize<'a>>(
        &'a self,
        section: u8,
    ) -> Result<BTreeMap<K, V>, Fault> {
        self.each(section).collect()
    }

    /// The value of a section that has one record, or none for the default.
    pub fn only<'a, V: Deserialize<'a> + Default>(&'a self, section: u8) -> Result<V, Fault> {
        Ok(self.sorted::<(), V>(section)?.remove(&()).unwrap_or_default())
    }

    /// Leaves sections behind on purpose.
    pub fn leave(&self, sections: &[u8]) {
        sections.iter().filter_map(|it| self.sections.get(it)).for_each(|it| it.is_read.set(true));
    }

    /// Fails if any section was neither read nor left.
    pub fn finish(&self) -> Result<(), Fault> {
        match self.sections.iter().find(|(_, section)| !section.is_read.get()) {
            Some((number, _)) => {
                Err(damaged(&format!("there are records of unknown kind {number}")))
            }
            None => Ok(()),
        }
    }
}

/// Decodes values that lie end to end.
pub(super) fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<Vec<T>, Fault> {
    let mut all = Vec::new();
    while !bytes.is_empty() {
        let malformed = || damaged(&format!("not a valid {}", std::any::type_name::<T>()));
        let (next, rest) = take(bytes).ok_or_else(malformed)?;
        all.push(next);
        bytes = rest;
    }
    Ok(all)
}

pub(super) fn damaged(what: &str) -> Fault {
    Fault::Damaged(format!("not a state in format 5: {what}"))
}
