//! The rows of a map that is not, or not yet, part of the actor's state.
//!
//! On the host a map is only a name, so every value of the actor's type would share its rows. A map therefore reaches the
//! host only once the runtime has bound it, as it loads or constructs the actor.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;

use crank_abi::{Ask, Rows};

use crate::{WriteKey, host, key};

thread_local! {
    static IS_MIGRATING: Cell<bool> = const { Cell::new(false) };
}

/// Says that a migration is running. Its result is stored without its maps, so rows that it inserted would be lost.
pub fn begin_migration() {
    IS_MIGRATING.set(true);
}

/// What becomes of a map's own rows when its struct becomes the actor's state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FirstRows {
    /// The actor exists, so they are only those of a `#[serde(default)]`.
    Dropped,
    /// The actor is new, and is only looked at.
    Shown,
    /// The actor begins as its `Default`, which is no effect of the handler's.
    Begun,
    /// A constructor has written them.
    Constructed,
}

/// Encoded rows by their encoded keys. Every map is loaded with an empty one, which must cost nothing.
#[derive(Default)]
pub struct Draft(Option<Box<Sorted>>);

#[derive(Default)]
struct Sorted(BTreeMap<Vec<u8>, Vec<u8>>);

impl Draft {
    #[cold]
    #[inline(never)]
    pub fn get(&self, key: &(impl WriteKey + ?Sized)) -> Option<&[u8]> {
        self.0.as_ref()?.0.get(&key::encode(key)).map(Vec::as_slice)
    }

    #[cold]
    #[inline(never)]
    pub fn insert(&mut self, key: &(impl WriteKey + ?Sized), write: impl FnOnce(&mut Vec<u8>)) {
        assert!(!IS_MIGRATING.get(), "a migration cannot write rows");
        let mut value = Vec::new();
        write(&mut value);
        self.0.get_or_insert_default().0.insert(key::encode(key), value);
    }

    #[cold]
    #[inline(never)]
    pub fn remove(&mut self, key: &(impl WriteKey + ?Sized)) {
        if let Some(rows) = &mut self.0 {
            rows.0.remove(&key::encode(key));
        }
    }

    /// What the host would answer to [`Ask::Range`].
    #[cold]
    #[inline(never)]
    pub fn page(&self, from: &[u8], until: Option<&[u8]>, reverse: bool, limit: u32) -> Rows<'_> {
        let bounds = (Bound::Included(from), until.map_or(Bound::Unbounded, Bound::Excluded));
        let mut range = self.0.iter().flat_map(|rows| rows.0.range::<[u8], _>(bounds));
        let mut rest =
            std::iter::from_fn(|| if reverse { range.next_back() } else { range.next() });
        let page = rest.by_ref().take(limit as usize);
        let rows = page.map(|(key, value)| (&key[..], &value[..])).collect();
        Rows { rows, more: rest.next().is_some() }
    }

    /// Returns itself if the map must go on reading from it.
    #[inline(always)]
    pub fn settle(self, map: &str, first_rows: FirstRows) -> Option<Self> {
        self.0?.settle(map, first_rows)
    }
}

impl Sorted {
    #[cold]
    #[inline(never)]
    fn settle(self: Box<Self>, map: &str, first_rows: FirstRows) -> Option<Draft> {
        match first_rows {
            FirstRows::Dropped => {}
            FirstRows::Shown => return Some(Draft(Some(self))),
            FirstRows::Begun => {
                host::tell(&Ask::Bookkeeping(true));
                self.store(map);
                host::tell(&Ask::Bookkeeping(false));
            }
            FirstRows::Constructed => self.store(map),
        }
        None
    }

    fn store(&self, map: &str) {
        for (key, value) in &self.0 {
            host::tell(&Ask::Put { map, key, value: Some(value) });
        }
    }
}
