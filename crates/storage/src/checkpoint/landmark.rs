//! The names of checkpoints that are kept for good.

use crank_kernel::BatchIndex;

use super::PieceId;
use crate::{Store, StoreError};

/// The folder that holds their manifests.
pub const FOLDER: &str = "checkpoints";

/// The folder in which a node holds their pieces, out of reach of the garbage collector. In an export
/// or the shared store nothing is collected, and pieces go by their usual names.
pub(crate) const PIECES: &str = "landmark-pieces";

/// The name of a manifest's file. Names sort by batch.
pub fn name(batch: BatchIndex) -> String {
    format!("{FOLDER}/{:016}", batch.0)
}

/// The reverse of [`name`].
pub fn parse(text: &str) -> Option<BatchIndex> {
    let batch = BatchIndex(text.strip_prefix(FOLDER)?.strip_prefix('/')?.parse().ok()?);
    (name(batch) == text).then_some(batch)
}

/// Those in a store, in order.
pub(crate) fn list(store: &dyn Store) -> Result<Vec<BatchIndex>, StoreError> {
    Ok(store.list(FOLDER)?.iter().filter_map(|name| parse(name)).collect())
}

/// The name of a piece in [`PIECES`].
pub(crate) fn piece(id: PieceId) -> String {
    format!("landmark-{}", id.name())
}

/// The reverse of [`piece`].
pub(crate) fn parse_piece(name: &str) -> Option<PieceId> {
    PieceId::parse(name.strip_prefix("landmark-")?)
}
