//! Things that are due to happen.

use std::collections::BTreeMap;
use std::time::Duration;

/// A queue by time. Items that fall due together come out in the order that they went in.
pub(crate) struct Agenda<T> {
    items: BTreeMap<(Duration, u64), T>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), added: 0 }
    }

    pub fn add(&mut self, due: Duration, item: T) {
        self.added += 1;
        self.items.insert((due, self.added), item);
    }

    /// When the first item is due. The end of time if there is none.
    pub fn due(&self) -> Duration {
        self.items.first_key_value().map_or(Duration::MAX, |(&(due, _), _)| due)
    }

    /// The first item and its time, unless that is later than `until`.
    pub fn take(&mut self, until: Duration) -> Option<(Duration, T)> {
        let first = self.items.first_entry().filter(|first| first.key().0 <= until)?;
        Some((first.key().0, first.remove()))
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.items.retain(|_, item| keep(item));
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}
