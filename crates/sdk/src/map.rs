//! Ordered maps that live on the host, so that a crank costs only the rows that it touches.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use schemars::JsonSchema;

use crate::codec::Codec;
use crate::draft::{Draft, FirstRows};
use crate::question::{Question, Tag};
use crate::schema::{plain_schema, schema};
use crate::{Data, Key, Scan, WriteKey, key, root};

/// An ordered map, as a field of a [`state`](crate::state) struct: `rows: Map<String, u64>`.
///
/// The field holds nothing. Rows are read and written one at a time and by value, so a map of a
/// million costs a crank no more than an empty one. `N` is the field's name, which `state` fills in.
///
/// To replace or take the field would clear no rows, so that panics. Remove the rows instead.
///
/// A map that you make keeps its rows in memory. They are stored if its struct becomes the actor's state, as the result of
/// a constructor or the first `Default`. Only an actor's own struct can have maps, and not one that is nested in it.
pub struct Map<K, V, N> {
    /// Its rows, unless the runtime has bound it to the actor's.
    draft: Option<Draft>,
    types: PhantomData<(K, V, N)>,
}

/// The name under which a [`Map`]'s rows are stored.
pub trait MapName {
    /// The name.
    const NAME: &'static str;

    /// How the map's values are encoded, if they are of this type.
    #[doc(hidden)]
    fn codec<V>() -> Codec<V> {
        Codec::SERDE
    }

    /// Makes the `Default` of the map's struct, if that has one, and drops it.
    #[doc(hidden)]
    fn make_default() {}
}

impl<K: Key, V: Data, N: MapName> Map<K, V, N> {
    /// The map, for a constructor to put in its field. A new actor's maps are empty.
    pub fn new() -> Self {
        Self { draft: Some(Draft::default()), types: PhantomData }
    }

    /// A copy of the value under a key.
    pub fn get<Q: WriteKey + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        if let Some(draft) = self.in_memory() {
            return draft.get(key).map(Self::decode);
        }
        Question::of_row(Tag::Get, N::NAME, key).ask(|answer| answer.optional().map(Self::decode))
    }

    /// Writes a row, over any that has the same key.
    pub fn insert<Q: WriteKey + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        if let Some(draft) = &mut self.draft {
            return draft.insert::<N>(key, |bytes| N::codec().store_onto(bytes, value, "row"));
        }
        assert!(
            root::is_lent_and_alive(),
            "this actor was destroyed: to begin it anew, use `ctx.with` after `ctx.destroy`"
        );
        let mut question = Question::of_row(Tag::Put, N::NAME, key);
        question.flag(true);
        question.measured(|bytes| N::codec().store_onto(bytes, value, "row"));
        crate::undo::note_write();
        question.tell();
    }

    /// Removes a row, if it is there.
    pub fn remove<Q: WriteKey + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        if let Some(draft) = &mut self.draft {
            return draft.remove(N::NAME, key);
        }
        // The rows of a destroyed actor are gone, and those of the next with its name are not this map's.
        if !root::is_lent_and_alive() {
            return;
        }
        let mut question = Question::of_row(Tag::Put, N::NAME, key);
        question.flag(false);
        crate::undo::note_write();
        question.tell();
    }

    /// Removes a row and returns its value.
    pub fn take<Q: WriteKey + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.get(key).inspect(|_| self.remove(key))
    }

    /// Every row, in the order of the keys.
    pub fn iter(&self) -> Scan<'_, K, V> {
        self.range(..)
    }

    /// The rows whose keys lie in a range, in order.
    pub fn range(&self, range: impl RangeBounds<K>) -> Scan<'_, K, V> {
        let from = match range.start_bound() {
            Bound::Included(first) => Some(key::encode(first)),
            Bound::Excluded(before) => key::after(key::encode(before)),
            Bound::Unbounded => Some(Vec::new()),
        };
        let until = match range.end_bound() {
            Bound::Included(last) => key::after(key::encode(last)),
            Bound::Excluded(beyond) => Some(key::encode(beyond)),
            Bound::Unbounded => None,
        };
        self.scan(from, until)
    }

    fn scan(&self, from: Option<Vec<u8>>, until: Option<Vec<u8>>) -> Scan<'_, K, V> {
        Scan::new(N::NAME, self.in_memory(), from, until, Self::decode)
    }

    #[inline(always)]
    fn in_memory(&self) -> Option<&Draft> {
        self.draft.as_ref().filter(|it| !it.is_hosted())
    }

    #[inline]
    fn decode(value: &[u8]) -> V {
        N::codec().load(value, N::NAME).0
    }
}

impl<K: JsonSchema, V: Data, N: MapName> Map<K, V, N> {
    /// Its part of the manifest.
    #[doc(hidden)]
    pub fn describe() -> crank_abi::Map {
        let (key_schema, value_schema) = (plain_schema::<K>(), schema::<V>());
        crank_abi::Map { name: N::NAME.into(), key_schema, value_schema }
    }
}

impl<A: Key, B: Key, V: Data, N: MapName> Map<(A, B), V, N> {
    /// The rows whose keys have this first part, in the order of the second.
    pub fn under<Q: WriteKey + ?Sized>(&self, first: &Q) -> Scan<'_, (A, B), V>
    where
        A: Borrow<Q>,
    {
        let prefix = key::encode(first);
        self.scan(Some(prefix.clone()), key::after(prefix))
    }
}

impl<K: Key, V: Data, N: MapName> Default for Map<K, V, N> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K, V, N: MapName> Map<K, V, N> {
    /// Makes it the actor's own.
    #[doc(hidden)]
    #[inline(always)]
    pub fn bind(&mut self, first_rows: FirstRows) {
        self.draft = self.draft.take().and_then(|draft| draft.settle(N::NAME, first_rows));
    }

    /// Panics if a handler has put it in the place of the actor's own.
    #[doc(hidden)]
    pub fn check(&self) {
        assert!(
            self.draft.is_none(),
            "a `Map` cannot be replaced or taken: to empty `{}`, remove its rows",
            N::NAME
        );
    }
}

impl<K, V, N: MapName> std::fmt::Debug for Map<K, V, N> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Map").field(&N::NAME).finish()
    }
}
