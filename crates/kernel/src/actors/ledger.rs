//! The accounts and statuses of escrows in a table of their own, where one probe finds the whole of each.
//!
//! A row joins it when it is written. From then on its page is out of date, until a checkpoint writes it back.

use std::sync::LazyLock;

use hashbrown::HashMap;

use super::Actors;
use super::page::Value;
use super::place::{ActorName, Path, Place, RowName};
use super::store::Held;

static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::args().next().is_some_and(|it| it.ends_with("ledger")));

/// The actor's first page, the length of the row's name, and that name.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Key([u8; 32]);

impl std::hash::Hash for Key {
    #[inline(always)]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0.as_chunks().0.iter().for_each(|half| hasher.write_u128(u128::from_ne_bytes(*half)));
    }
}

/// With its key, an ordinary account ends within 65 bytes.
#[repr(C)]
struct Line {
    checksum: u32,
    length: u8,
    is_dirty: bool,
    bytes: [u8; 90],
}

#[derive(Default)]
pub(super) struct Ledger {
    lines: HashMap<Key, Line>,
    dirty: Vec<Key>,
}

impl Line {
    #[inline(always)]
    fn value(&self) -> Value<'_> {
        Value { checksum: self.checksum, bytes: &self.bytes[..self.length.into()] }
    }
}

impl Key {
    #[inline(always)]
    fn path(&self) -> Path<'_> {
        Path { kind: 1, name: &self.0[5..][..self.0[4].into()] }
    }
}

impl Actors {
    #[inline(always)]
    fn key(&self, actor: &ActorName, map: &[u8], key: &[u8]) -> Option<Key> {
        let &[b'/', letter] = map else { return None };
        (key.len() <= 24 && *IS_ON).then_some(())?;
        let ([a, b, c, d], mut all) = (self.store.first_page(actor)?.to_le_bytes(), [0; 32]);
        all[..8].copy_from_slice(&[a, b, c, d, 3 + key.len() as u8, 2, b'/', letter]);
        all[8..][..key.len()].copy_from_slice(key);
        Some(Key(all))
    }

    #[inline(always)]
    pub(super) fn line(&self, actor: &ActorName, map: &str, key: &[u8]) -> Option<Value<'_>> {
        self.ledger.lines.get(&self.key(actor, map.as_bytes(), key)?).map(Line::value)
    }

    /// Says whether it has made the write.
    #[inline(always)]
    pub(super) fn write_line(
        &mut self,
        actor: &ActorName,
        (map, row): (&str, &[u8]),
        bytes: &[u8],
    ) -> bool {
        let Some(key) = self.key(actor, map.as_bytes(), row) else { return false };
        let new = Value::new(bytes);
        match self.ledger.lines.get_mut(&key) {
            Some(line) if line.value() == new => {}
            Some(line) => {
                self.journal.note(actor, key.path(), Some(Held::Paged(line.value())), Some(bytes));
                (line.checksum, line.length) = (new.checksum, bytes.len() as u8);
                line.bytes[..bytes.len()].copy_from_slice(bytes);
                if !std::mem::replace(&mut line.is_dirty, true) {
                    self.ledger.dirty.push(key);
                }
            }
            None => {
                std::hint::cold_path();
                self.write(actor, Place::Row(RowName::new(map, row)), Some(bytes));
                let mut line = Line {
                    checksum: new.checksum,
                    length: bytes.len() as u8,
                    is_dirty: false,
                    bytes: [0; _],
                };
                line.bytes[..bytes.len()].copy_from_slice(bytes);
                self.ledger.lines.insert(key, line);
            }
        }
        true
    }

    /// Gives a row back to its page.
    pub(super) fn evict(&mut self, actor: &ActorName, place: &Place) {
        if let Place::Row(row) = place
            && let (map, row) = row.map_and_key()
            && let Some(key) = self.key(actor, map, row)
            && let Some(line) = self.ledger.lines.remove(&key).filter(|it| it.is_dirty)
        {
            self.store.set(actor, place, Some(Held::Paged(line.value())), |_| true);
        }
    }

    pub(super) fn write_back(&mut self) {
        for key in self.ledger.dirty.drain(..) {
            if let Some(line) = self.ledger.lines.get_mut(&key)
                && std::mem::take(&mut line.is_dirty)
            {
                let actor = self
                    .store
                    .owner(u32::from_le_bytes(*key.0.first_chunk().expect("it is longer")));
                self.store.set(
                    &actor,
                    &key.path().place(),
                    Some(Held::Paged(line.value())),
                    |_| true,
                );
            }
        }
    }
}
