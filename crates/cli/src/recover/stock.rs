//! How much history the shared store had when a report was made.
//!
//! The nodes get a recovery's files with its report, and those leave old history to the store. So an `--accept` may install
//! them only while the store has lost nothing since.

use anyhow::Result;
use crank_audit::SharedStore;
use crank_kernel::{BatchIndex, KernelId};
use crank_storage::segment::{self, Span};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// For each store and kernel: where its segments ended, and how many there were. They are only ever added.
#[derive(Serialize, Deserialize)]
pub struct Stock(Vec<(BatchIndex, usize)>);

impl Stock {
    /// Its name in the report that the nodes keep.
    pub const MEMBER: &str = "stock";

    pub fn of(stores: &[SharedStore]) -> Result<Self> {
        let count = |spans: Vec<Span>| {
            (spans.iter().map(|it| it.last).max().unwrap_or_default(), spans.len())
        };
        Ok(Self(segments(stores)?.into_iter().map(count).collect()))
    }

    /// Whether the stores have as much still.
    pub fn is_in(&self, stores: &[SharedStore]) -> Result<bool> {
        let has_all = |(spans, &(end, count)): (&Vec<Span>, &(BatchIndex, usize))| {
            spans.iter().filter(|it| it.last <= end).count() >= count
        };
        Ok(segments(stores)?.iter().zip(&self.0).all(has_all))
    }
}

fn segments(stores: &[SharedStore]) -> Result<Vec<Vec<Span>>> {
    let folders = stores.iter().flat_map(|store| {
        (0..store.settings().kernels).map(|kernel| store.kernel(KernelId(kernel)))
    });
    let lists = Vec::from_iter(folders).into_par_iter().map(|folder| {
        Ok(folder.list(segment::FOLDER)?.iter().filter_map(|it| Span::parse(it)).collect())
    });
    lists.collect()
}
