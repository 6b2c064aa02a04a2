//! What a step has changed, so that its undo can be seen to leave a part of that.
//!
//! An undo is any code. It may make up for a change in another place, and other deliveries may have come to depend on a change.
//! So it is judged only if it finds all as its step left it, looks at nothing else, and does nothing but put values back.
//! Whatever it then does not put back, it has forgotten.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actors::Place;
use crate::collections::cbor::members;
use crate::collections::encoding::encode;

/// Objects are taken apart to this depth.
const DEPTH_MAX: usize = 4;
/// So much of a member's name is kept.
const NAME_CHARACTERS_MAX: usize = 32;
const CBOR_NULL: &[u8] = &[0xf6];

/// A value before and after a change.
pub(crate) type Change<'v> = [Option<&'v [u8]>; 2];

type Digest = [u8; 8];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StepRecord {
    /// The fields, and each row that the step has written, as it left them.
    values: Vec<(Place, Digest)>,
    /// Each member that it has changed, with the member's name. A row or a member that has come or gone has none, and
    /// need not be put back: an app may take an absent one for a zero.
    changes: Vec<(Digest, Option<String>)>,
}

impl StepRecord {
    /// Adds what has become of one value.
    pub fn add(&mut self, place: Place, change: Change<'_>) {
        let (name, is_row) = match &place {
            Place::Row(row) => (row.map(), true),
            _ => ("state", false),
        };
        self.compare((xxh3_64(encode(&mut Vec::new(), &place)), name), change, (is_row, 0));
        self.values.push((place, digest(0, change[1]).to_le_bytes()));
    }

    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.values.iter().map(|it| &it.0)
    }

    /// Names a change that an undo has forgotten. `undone` has the same places, each going from what the undo left to what it found.
    pub fn forgotten(&self, undone: &Self) -> Option<&str> {
        let only_puts_back = !undone.changes.is_empty()
            && undone.changes.iter().all(|it| self.changes.contains(it))
            && self.values == undone.values;
        let mut left = self.changes.iter().filter(|it| !undone.changes.contains(it));
        left.find_map(|it| it.1.as_deref()).filter(|_| only_puts_back)
    }

    fn compare(
        &mut self,
        (path, name): (u64, &str),
        change: Change<'_>,
        (is_row, depth): (bool, usize),
    ) {
        let [before, after] = change.map(|it| it.filter(|it| depth == 0 || *it != CBOR_NULL));
        if before == after {
            return;
        }
        match [before, after].map(|it| it.filter(|_| depth < DEPTH_MAX).and_then(members)) {
            [Some(before), Some(after)] => {
                let mut both = BTreeMap::<_, Change<'_>>::new();
                for (side, all) in [before, after].into_iter().enumerate() {
                    for [key, value] in all {
                        both.entry(key).or_default()[side] = Some(value);
                    }
                }
                for (key, change) in both {
                    let name = minicbor::Decoder::new(key).str().unwrap_or(name);
                    self.compare((xxh3_64_with_seed(key, path), name), change, (is_row, depth + 1));
                }
            }
            _ if is_row && may_be_rewritten([before, after], depth) => {}
            _ => {
                let name =
                    before.and(after).map(|_| name.chars().take(NAME_CHARACTERS_MAX).collect());
                self.changes.push((digest(digest(path, before), after).to_le_bytes(), name));
            }
        }
    }
}

/// Whether a part of a row may have been only encoded anew. An upgrade adds members, and a set may come out in another order.
fn may_be_rewritten(change: Change<'_>, depth: usize) -> bool {
    const LIST_OR_MAP: [u8; 2] = [4, 5];
    match change.map(|it| it.and_then(<[u8]>::first)) {
        [Some(before), Some(after)] => before == after && LIST_OR_MAP.contains(&(before >> 5)),
        _ => depth > 0,
    }
}

fn digest(seed: u64, value: Option<&[u8]>) -> u64 {
    xxh3_64_with_seed(value.unwrap_or_default(), seed)
}
