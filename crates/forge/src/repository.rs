//! The apps of this repository, for its tests, benchmarks and build tasks.
//!
//! The app `NAME` is the workspace's package `NAME-actors`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use crate::{Build, Error, Toolchain};

/// The module of one of this repository's apps, freshly built.
///
/// # Panics
///
/// If it does not build, with the compiler's messages.
pub fn app(name: &str) -> Vec<u8> {
    let path = app_path(name);
    fs::read(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// Like [`app`], but gives the module's path. Each process asks Cargo only once.
pub fn app_path(name: &str) -> PathBuf {
    static BUILT: Mutex<BTreeMap<String, PathBuf>> = Mutex::new(BTreeMap::new());
    let build = || build_app(name, false).unwrap_or_else(|error| panic!("app {name}: {error}"));
    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    built.entry(name.to_owned()).or_insert_with(build).clone()
}

/// Builds one of this repository's apps to `target/apps/NAME.wasm`, and returns that path.
pub fn build_app(name: &str, show_progress: bool) -> Result<PathBuf, Error> {
    let forge = Path::new(env!("CARGO_MANIFEST_DIR"));
    let workspace = forge.ancestors().nth(2).expect("this crate lies at crates/forge");
    let package = &format!("{name}-actors");
    let target = &workspace.join("target");
    Build { workspace, package, app: name, target, show_progress }
        .run(&Toolchain::find_or_install()?)
}
