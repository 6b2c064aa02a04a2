//! What a generation has from the one before it: the old history where that lies, and each node's index up to there.

use std::path::Path;

use crank_audit::Kept;
use crank_control::{Fact, Map};
use crank_index::Index;
use crank_kernel::{BatchIndex, KernelId};
use crank_storage::Inheritance;
use serde::{Deserialize, Serialize};

use crate::crash::catch_panic;
use crate::custody::store_id;

const NOTE: &str = "inherited";

/// A note in the map.
#[derive(Default, Serialize, Deserialize)]
pub struct Inherited {
    /// By kernel.
    kernels: Vec<Kept>,
    store: Inheritance,
}

impl Inherited {
    /// That of a map's generation.
    pub fn of(map: &Map) -> Self {
        map.note(NOTE).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    /// What notes it in the successor of a map, whose nodes have a shared store or not.
    pub fn fact(old: &Map, kernels: Vec<Kept>, has_store: bool) -> Fact {
        let through = kernels.iter().map(|it| it.checkpoint).collect();
        let store =
            Self::of(old).store.passed_on((old.generation().number, store_id(old)), through);
        let next = Self { kernels, store: if has_store { store } else { Inheritance::default() } };
        Fact::Note(
            NOTE.into(),
            Some(postcard::to_allocvec(&next).expect("it is plain data").into()),
        )
    }

    /// What its shared store has from the earlier ones.
    pub fn store(&self) -> &Inheritance {
        &self.store
    }

    /// The last batch of a kernel that only the shared store has.
    pub fn stored(&self, kernel: KernelId) -> BatchIndex {
        self.kernels.get(kernel.0 as usize).map(|it| it.stored).unwrap_or_default()
    }

    /// Takes all that may have been given up out of the index in a folder. Says whether that can be used.
    pub fn rewind_index(&self, folder: &Path) -> bool {
        let ends = Vec::from_iter(self.kernels.iter().map(|it| it.checkpoint));
        let warn = |why: &String| tracing::warn!("the index is built anew: {why}");
        let rewound = catch_panic(|| Index::rewind(folder, &ends).map_err(|it| it.to_string()));
        !ends.is_empty() && rewound.flatten().inspect_err(warn).is_ok()
    }
}
