//! The apps of this repository, for its tests, benchmarks and build tasks.
//!
//! The app `NAME` is the workspace's package `NAME-actors`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{env, fs};

use crate::{At, Build, Error, Toolchain, lay};

/// Whoever has just built every app sets this variable for the tests. Each test is a process of its
/// own, and would otherwise wait for its turn to ask Cargo again.
pub const APPS_ARE_BUILT: &str = "CRANK_APPS_ARE_BUILT";

/// Cargo locks its folder for a whole build, most of which takes one core. So the apps are spread over
/// several folders. Each folder compiles the SDK again.
const BUILD_FOLDERS: usize = 4;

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
    if env::var_os(APPS_ARE_BUILT).is_some() {
        return module_path(name);
    }
    let build = || build_app(name, false).unwrap_or_else(|error| panic!("app {name}: {error}"));
    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    built.entry(name.to_owned()).or_insert_with(build).clone()
}

/// Builds one of this repository's apps to `target/apps/NAME.wasm`, and returns that path.
pub fn build_app(name: &str, show_progress: bool) -> Result<PathBuf, Error> {
    let folder = name.bytes().map(usize::from).sum::<usize>() % BUILD_FOLDERS;
    let target = &workspace().join(format!("target/app-builds/{folder}"));
    let package = &format!("{name}-actors");
    let built = Build { workspace: workspace(), package, app: name, target, show_progress }
        .run(&Toolchain::find_or_install()?)?;
    let module = module_path(name);
    lay::file(&module, &fs::read(&built).at(&built)?)?;
    Ok(module)
}

fn module_path(name: &str) -> PathBuf {
    workspace().join(format!("target/apps/{name}.wasm"))
}

pub(crate) fn workspace() -> &'static Path {
    let forge = Path::new(env!("CARGO_MANIFEST_DIR"));
    forge.ancestors().nth(2).expect("this crate lies at crates/forge")
}
