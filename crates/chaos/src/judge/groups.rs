//! Which nodes held each kernel, and when.

use std::collections::BTreeMap;

use crate::record::{Entry, Moment};

/// By kernel and from a moment on: the group or, during a move, the two that it may have been.
pub struct Groups<'a>(BTreeMap<u32, BTreeMap<Moment, &'a [Vec<u64>]>>);

impl<'a> Groups<'a> {
    pub fn of(record: &'a [Entry]) -> Self {
        let mut all = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut note = |kernel, at, groups| _ = all.entry(kernel).or_default().insert(at, groups);
        for entry in record {
            match entry {
                Entry::Groups(first) => (0..).zip(first.chunks(1)).for_each(|(kernel, group)| {
                    note(kernel, Moment(i64::MIN), group);
                }),
                Entry::Regrouped { at, kernel, groups } => note(*kernel, *at, groups),
                _ => {}
            }
        }
        Self(all)
    }

    pub fn at(&self, kernel: u32, moment: Moment) -> Option<&'a [Vec<u64>]> {
        Some(self.0.get(&kernel)?.range(..=moment).next_back()?.1)
    }

    /// Each kernel's group at the end.
    pub fn last(&self) -> Vec<Vec<u64>> {
        self.0.values().filter_map(|groups| groups.values().last()?.last().cloned()).collect()
    }
}
