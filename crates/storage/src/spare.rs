//! Second copies of the shared store's small files.
//!
//! Nodes write a damaged file again, but a restore often comes when none runs. So they keep a spare of each for it.

use bytes::Bytes;
use serde::de::IgnoredAny;

use crate::{Store, StoreError, envelope};

/// Reads a file of [wrapped JSON](envelope::wrap_json). If that is damaged and its spare is not, this gives the spare.
pub fn read(store: &dyn Store, name: &str) -> Result<Option<Bytes>, StoreError> {
    match store.get(name)? {
        Some(file) if !is_intact(&file) => {
            Ok(store.get(&name_of_spare(name))?.filter(|it| is_intact(it)).or(Some(file)))
        }
        file => Ok(file),
    }
}

/// Sees to it that a file's spare has this content.
pub fn keep(store: &dyn Store, name: &str, file: Bytes) -> Result<(), StoreError> {
    let name = name_of_spare(name);
    if store.get(&name)?.as_ref() == Some(&file) { Ok(()) } else { store.put(&name, file) }
}

/// Whether a file of wrapped JSON is as it was written.
pub fn is_intact(file: &[u8]) -> bool {
    envelope::unwrap_json::<IgnoredAny>(file).is_ok()
}

fn name_of_spare(name: &str) -> String {
    format!("spares/{name}")
}
