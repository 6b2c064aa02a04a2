//! What [old code](crate::crank::old_writes) has been shown of newer values in the crank under way.

use std::collections::{BTreeMap, BTreeSet};

use crate::Hash;
use crate::actors::Place;
use crate::actors::shape::Shape;

/// Rows of which the code may have seen only a part. They go by the fingerprint of that part.
pub(crate) type ReadRows = BTreeMap<Hash, BTreeSet<Place>>;

#[derive(Default)]
pub(crate) struct Shown {
    pub rows: ReadRows,
    /// All the rows that it has read of those maps.
    pub places: BTreeSet<Place>,
    /// The migration by which the root value is ambiguous.
    pub ambiguous_from: Option<Shape>,
    /// Whether the code has had that value in hand for writing, and has given it back as it was.
    pub is_root_given_back: bool,
}
