//! Loads a recovery's export as the nodes will, while a failure still costs nothing.

use std::error::Error;
use std::sync::Arc;

use crank_kernel::{BatchIndex, Hash, KernelId, Sandbox};
use crank_storage::{Archive, ArchiveConfig, ObjectStore, Store};
use rayon::prelude::*;

use super::RecoveryError;
use crate::{Export, ExportError, Sequel};

/// Fails unless each kernel can be restored from the export, and then stands at its batch and hash among `ends`.
pub fn load(
    store: Arc<dyn Store>,
    ends: &[(BatchIndex, Hash)],
    sandbox: &Sandbox,
) -> Result<(), RecoveryError> {
    let export = Export::open(store).map_err(ExportError::Index)?;
    ends.par_iter().enumerate().with_max_len(1).try_for_each(|(id, &end)| {
        let kernel = KernelId(id as u32);
        load_kernel(&export, kernel, end, sandbox)
            .map_err(|error| RecoveryError::Unusable(kernel, error.to_string()))
    })
}

fn load_kernel(
    export: &Export,
    kernel: KernelId,
    end: (BatchIndex, Hash),
    sandbox: &Sandbox,
) -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let store: Arc<dyn Store> = Arc::new(ObjectStore::create(folder.path())?);
    let (settings, tuning) = (export.settings().clone(), Default::default());
    let config = ArchiveConfig { kernel, settings, sandbox: sandbox.clone(), tuning };
    let archive = Archive::new(config, Arc::clone(&store));
    let restored = export.restore_into(kernel, &store, archive, sandbox)?;
    let (batch, hash) = restored.end();
    if (batch, hash) != end {
        let (its_batch, its_hash) = end;
        let words = format!(
            "it ends at batch {batch} with hash {hash}, and the redo at batch {its_batch} with hash {its_hash}"
        );
        return Err(words.into());
    }
    restored.begin(&Sequel::of_recovery(0))?;
    Ok(())
}
