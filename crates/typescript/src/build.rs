//! One project to one module.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crank_abi::{Ask, Manifest, REPORTS_TIME, VERSION_MARK};
use crank_forge::{At, lay, lock_folder};
use include_dir::{Dir, include_dir};

use crate::link::Engine;
use crate::{dependencies, tools};

/// Where the SDK and the compiler are laid. The project's `tsconfig.json` leads editors there.
const FOLDER: &str = ".crankworks/typescript";

static SDK: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/sdk");
static KIT: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/kit");
static COMPILER: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/compiler");

/// Why there is no module.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An installed npm package is not the one that the lock file names.
    #[error("{0}")]
    StalePackage(String),
    /// What the compiler said of the source.
    #[error("the app does not compile\n\n{0}")]
    Mistakes(String),
    /// The tools cannot be run.
    #[error("building TypeScript needs Node.js 20 or later, and npm; install them and try again")]
    NoNode,
    /// The tools are not the ones that this crate was written for.
    #[error("the TypeScript tools gave something unexpected: {0}")]
    Unexpected(String),
    /// A program or a file let us down.
    #[error(transparent)]
    Forge(#[from] crank_forge::Error),
}

/// Writes the SDK and the test kit into a project.
pub fn lay_sdk(project: &Path) -> Result<(), Error> {
    lay::folder(&project.join(FOLDER).join("kit"), &KIT)?;
    Ok(lay::folder(&project.join(FOLDER).join("sdk"), &SDK)?)
}

/// Builds the project in a folder, given as an absolute path, to `target/apps/NAME.wasm` there.
pub fn build(project: &Path) -> Result<PathBuf, Error> {
    let scratch = project.join("target/typescript");
    let _turn = lock_folder(&scratch)?;
    let packages = tools::find_or_install()?;
    let compiler = project.join(FOLDER).join("compiler");
    lay_sdk(project)?;
    lay::folder(&compiler, &COMPILER)?;
    let link = compiler.join("node_modules");
    let _ = fs::remove_file(&link);
    std::os::unix::fs::symlink(&packages, &link).at(&link)?;
    dependencies::prepare(project)?;

    let read = |path: PathBuf| fs::read(&path).at(&path);
    node(&compiler.join("compile.mjs"), project, &scratch)?;
    let manifest = serde_json::from_slice::<Manifest>(&read(scratch.join("manifest.json"))?)
        .map_err(|error| Error::Unexpected(format!("the manifest: {error}")))?;
    let encoded = postcard::to_allocvec(&(&manifest, REPORTS_TIME, VERSION_MARK))
        .expect("a manifest encodes");
    let ask = postcard::to_allocvec(&Ask::Return(&encoded)).expect("an ask encodes");
    lay::file(&scratch.join("manifest.ask"), &ask)?;

    let engine = Engine::link(&read(packages.join("quickjs-wasi/quickjs.wasm"))?)?;
    lay::file(&scratch.join("engine.wasm"), &engine.unbooted())?;
    node(&compiler.join("boot.mjs"), project, &scratch)?;

    let module = project.join(format!("target/apps/{}.wasm", manifest.name));
    lay::file(&module, &engine.booted(&read(scratch.join("memory"))?))?;
    Ok(module)
}

/// Bundles the tests of a project that has been built. Returns the command that runs them, or those whose
/// names contain a filter.
pub fn tests(project: &Path, filter: Option<&str>) -> Result<Command, Error> {
    let scratch = project.join("target/typescript");
    let _turn = lock_folder(&scratch)?;
    node(&project.join(FOLDER).join("compiler/tests.mjs"), project, &scratch)?;
    let mut node = Command::new("node");
    node.arg("--enable-source-maps").arg(scratch.join("tests.mjs"));
    node.args(filter).current_dir(project);
    Ok(node)
}

/// Runs one of the compiler's programs, which reads and writes files in `scratch`.
fn node(program: &Path, project: &Path, scratch: &Path) -> Result<(), Error> {
    let mut node = Command::new("node");
    node.arg(program).arg(scratch).current_dir(project).stdin(Stdio::null());
    let output = node.env_remove("NODE_OPTIONS").output().map_err(|_| Error::NoNode)?;
    if output.status.success() {
        return Ok(());
    }
    Err(Error::Mistakes(String::from_utf8_lossy(&output.stderr).trim_end().to_owned()))
}
