//! The inside of an array or a map.

use serde::de::{self, DeserializeSeed};

use super::{Decoder, Error, Item, Reading, Result};

pub(super) struct Contents<'a, 'de> {
    pub decoder: &'a mut Decoder<'de>,
    pub length: usize,
    pub begun: usize,
    /// The input from the latest key on, should an error need that key's name.
    pub key: &'de [u8],
    pub is_map: bool,
}

impl Contents<'_, '_> {
    #[inline(always)]
    fn begin(&mut self) -> bool {
        let more = self.begun < self.length;
        self.begun += usize::from(more);
        more
    }
}

impl<'de> de::SeqAccess<'de> for Contents<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let index = self.begun;
        let element = self.begin().then(|| seed.deserialize(&mut *self.decoder));
        element.transpose().map_err(|error| error.within(index))
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.length - self.begun)
    }
}

impl<'de> de::MapAccess<'de> for Contents<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        if !self.begin() {
            return Ok(None);
        }
        self.key = self.decoder.rest;
        (self.decoder.key_at, self.decoder.in_map) = (self.key.len(), self.is_map);
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    #[inline(always)]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.decoder).map_err(|error| within_member(error, self.key))
    }
}

#[cold]
fn within_member(error: Error, key: &[u8]) -> Error {
    match (Decoder { rest: key, depth: 0, key_at: 0, in_map: false, reading: Reading::Plain })
        .item()
    {
        Ok(Item::Text(name)) => error.within(name),
        Ok(Item::Unsigned(number)) => error.within(number),
        _ => error.within('?'),
    }
}
