//! The projects of this repository, for its tests and benchmarks.

use std::path::{Path, PathBuf};

use crate::Project;

/// Builds the app in `examples/NAME`, and returns its module's path.
///
/// # Panics
///
/// If it does not build, with the compiler's messages.
pub fn example(name: &str) -> PathBuf {
    app_in(&format!("examples/{name}"))
}

/// Like [`example`], for a project in any folder, named from the repository's root.
pub fn app_in(folder: &str) -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let built = Project::find(&root.join(folder)).and_then(|project| project.build(false));
    built.unwrap_or_else(|error| panic!("{folder}: {error}")).module
}
