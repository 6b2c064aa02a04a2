//! An index that costs nothing until somebody looks something up.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;

/// The keys of a table's entries. They are gathered for the first look-up, and are dropped once keeping them up has cost more than
/// gathering them again would. So a series of look-ups takes one pass over the table, however large that is.
///
/// Invariant: no key stands for two entries.
pub(crate) struct LazyIndex<K>(OnceCell<Box<Built<K>>>);

struct Built<K> {
    keys: BTreeSet<K>,
    /// How many entries were read for them.
    cost: usize,
    changes_since_use: Cell<usize>,
}

impl<K> Default for LazyIndex<K> {
    fn default() -> Self {
        Self(OnceCell::new())
    }
}

impl<K: Ord> LazyIndex<K> {
    /// `all` gives the keys of each entry, and is read only if they are not at hand.
    pub fn get(&self, all: impl Iterator<Item = impl IntoIterator<Item = K>>) -> &BTreeSet<K> {
        let built = self.0.get_or_init(|| {
            let mut cost = 0;
            let keys = all.inspect(|_| cost += 1).flatten().collect();
            Box::new(Built { keys, cost, changes_since_use: Cell::new(0) })
        });
        built.changes_since_use.set(0);
        &built.keys
    }

    /// Takes note of an entry that has entered or left the table.
    #[inline(always)]
    pub fn note<I: IntoIterator<Item = K>>(&mut self, has_entered: bool, keys: impl FnOnce() -> I) {
        if self.0.get().is_some() {
            self.change(has_entered, keys);
        }
    }

    #[cold]
    fn change<I: IntoIterator<Item = K>>(&mut self, has_entered: bool, keys: impl FnOnce() -> I) {
        let Some(built) = self.0.get_mut() else { return };
        for key in keys() {
            _ = if has_entered { built.keys.insert(key) } else { built.keys.remove(&key) };
        }
        *built.changes_since_use.get_mut() += 1;
        if built.changes_since_use.get() > built.cost.max(built.keys.len()) {
            self.0.take();
        }
    }
}

#[test]
fn it_reads_its_table_once_for_many_look_ups_and_is_not_kept_up_for_none() {
    let (mut index, mut table, reads) =
        (LazyIndex::default(), Vec::from_iter(0..100), Cell::new(0));
    for new in 100..1000 {
        let all = table.iter().inspect(|_| reads.set(reads.get() + 1)).map(|it| [*it]);
        assert!(index.get(all).iter().eq(&table));
        index.note(false, || [table.remove(0)]);
        table.push(new);
        index.note(true, || [new]);
    }
    assert_eq!(reads.get(), 100);
    (0..200).for_each(|turn| index.note(turn % 2 == 0, || [5000]));
    assert!(index.0.get().is_none());
}
