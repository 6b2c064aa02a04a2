//! The text of a project's `Cargo.toml` or `package.json`.

use std::path::Path;

use crate::Error;

/// Nothing if there is no such file. One that cannot be read is an error.
pub fn read_manifest(path: &Path) -> Result<Option<String>, Error> {
    let text = path.is_file().then(|| crank_files::read_text(path)).transpose();
    text.map_err(|why| Error::BadManifest { path: path.to_owned(), reason: why.to_string() })
}
