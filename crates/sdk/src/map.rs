//! Ordered maps that live on the host, so that a crank costs only the rows that it touches.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use schemars::JsonSchema;

use crate::codec::Codec;
use crate::question::{Question, Tag};
use crate::schema::{plain_schema, schema};
use crate::{Data, Key, Scan, WriteKey, key, root};

/// An ordered map, as a field of a [`state`](crate::state) struct: `rows: Map<String, u64>`.
///
/// The field holds nothing. Rows are read and written one at a time and by value, so a map of a
/// million costs a crank no more than an empty one. `N` is the field's name, which `state` fills in.
///
/// To replace or take the field would clear no rows, so that panics. Remove the rows instead.
pub struct Map<K, V, N> {
    /// Whether it came with the state that is lent to a handler, and was not made by that handler.
    is_loaded: bool,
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
}

impl<K: Key, V: Data, N: MapName> Map<K, V, N> {
    /// The map, for a constructor to put in its field. A new actor's maps are empty.
    pub fn new() -> Self {
        Self { is_loaded: false, types: PhantomData }
    }

    /// A copy of the value under a key.
    pub fn get<Q: WriteKey + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        Question::of_row(Tag::Get, N::NAME, key).ask(|answer| answer.optional().map(Self::decode))
    }

    /// Writes a row, over any that has the same key.
    pub fn insert<Q: WriteKey + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        assert!(
            !root::is_void(),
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
        Scan::new(N::NAME, from, until, Self::decode)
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
        Scan::new(N::NAME, Some(prefix.clone()), key::after(prefix), Self::decode)
    }
}

impl<K: Key, V: Data, N: MapName> Default for Map<K, V, N> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K, V, N: MapName> Map<K, V, N> {
    /// Marks it as the one that came with the state.
    #[doc(hidden)]
    pub fn mark(&mut self) {
        self.is_loaded = true;
    }

    /// Panics if a handler has put it in that one's place.
    #[doc(hidden)]
    pub fn check(&self) {
        assert!(
            self.is_loaded,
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
