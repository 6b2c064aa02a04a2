//! A project in Rust: a library crate that depends on `crankworks`.

use std::fs;
use std::path::{Path, PathBuf};

use crank_forge::{At, Build, Toolchain, lay, workspace_of};
use include_dir::{Dir, include_dir};

use crate::manifest::read_manifest;
use crate::{Built, Error};

/// Where the SDK is laid. Cargo mixes a dependency's path into its symbols, as a relative one only if
/// it lies within the workspace. Anywhere else, a module's hash would depend on who built it.
const SDK_FOLDER: &str = ".crankworks/rust";

/// Each crate's folder, manifest and source.
static CRATES: [(&str, &str, Dir<'_>); 4] = [
    ("abi", include_str!("../../abi/Cargo.toml"), include_dir!("$CARGO_MANIFEST_DIR/../abi/src")),
    ("sdk", include_str!("../../sdk/Cargo.toml"), include_dir!("$CARGO_MANIFEST_DIR/../sdk/src")),
    (
        "sdk-macros",
        include_str!("../../sdk-macros/Cargo.toml"),
        include_dir!("$CARGO_MANIFEST_DIR/../sdk-macros/src"),
    ),
    (
        "test-kit",
        include_str!("../../test-kit/Cargo.toml"),
        include_dir!("$CARGO_MANIFEST_DIR/../test-kit/src"),
    ),
];

/// What those manifests inherit from.
const WORKSPACE: &str = include_str!("../../../Cargo.toml");

/// How the standard library refuses the clock. Unless something can reach it, the linker leaves it out.
const CLOCK_PANIC: &[u8] = b"time not implemented on this platform";

/// What to do if the compiler has said all of these words.
const ADVICE: [(&[&str], &str); 2] = [
    (
        &["lifetime may not live long enough", "return type of closure"],
        "nothing borrowed from the state may leave `ctx.with` or `ctx.read`, because other deliveries \
         change it during an `await`: finish the change inside the closure, or return a copy",
    ),
    (
        &["could not compile `getrandom`"],
        "actors have no source of chance but the log: turn off the feature that needs `getrandom`, and \
         seed your generator with `ctx.random_bytes()`",
    ),
];

/// What a `Cargo.toml` says of an app.
pub struct Package {
    name: String,
    /// Whether it uses the SDK that we carry, and not one of its own choosing.
    uses_carried_sdk: bool,
}

impl Package {
    /// The app whose manifest is in this folder, if there is one.
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        let path = folder.join("Cargo.toml");
        let Some(text) = read_manifest(&path)? else { return Ok(None) };
        let manifest = text.parse::<toml::Table>();
        let manifest =
            manifest.map_err(|why| Error::BadManifest { path, reason: why.to_string() })?;
        let package = || {
            let sdk = manifest.get("dependencies")?.get("crankworks")?;
            let sdk_path = sdk.get("path").and_then(toml::Value::as_str);
            Some(Self {
                name: manifest.get("package")?.get("name")?.as_str()?.to_owned(),
                uses_carried_sdk: sdk_path.is_some_and(|path| path.starts_with(SDK_FOLDER)),
            })
        };
        Ok(package())
    }
}

/// [`Build::run`] or [`Build::draft`].
pub type Compile = fn(&Build<'_>, &Toolchain) -> Result<PathBuf, crank_forge::Error>;

pub fn build(folder: &Path, compile: Compile, show_progress: bool) -> Result<Built, Error> {
    let package = Package::read(folder)?.ok_or_else(|| Error::NoProject(folder.to_owned()))?;
    if package.uses_carried_sdk {
        lay_sdk(folder)?;
    }
    let workspace = &workspace_of(folder)?;
    let build = Build {
        workspace,
        package: &package.name,
        app: package.name.strip_suffix("-actors").unwrap_or(&package.name),
        target: &workspace.join("target"),
        show_progress,
    };
    let toolchain = Toolchain::find_or_install()?;
    let module = compile(&build, &toolchain);
    let quietly = || compile(&Build { show_progress: false, ..build.clone() }, &toolchain);
    let module = module.map_err(|error| advise(error, show_progress.then_some(quietly)))?;

    // Only warnings: a library may have such a path that this app never takes, and such text may be meant as text.
    let clock = "the app can reach `SystemTime::now()` or `Instant::now()`, which fail the delivery \
                 because the system clock differs between replicas: use `ctx.now_ms()`";
    let secret = "the app has `{{secret:` in a text, which is sent as it stands: give `.header(..)` \
                  a value such as `\"Bearer \" + crankworks::secret(\"pay\")`";
    let bytes = fs::read(&module).at(&module)?;
    let signs = [(CLOCK_PANIC, clock), (b"{{secret:", secret)];
    let found = signs.iter().filter(|(sign, _)| memchr::memmem::find(&bytes, sign).is_some());
    Ok(Built { warnings: found.map(|(_, warning)| warning.to_string()).collect(), module })
}

/// Adds what to do instead, where the compiler's own suggestions would lead astray.
fn advise(
    error: crank_forge::Error,
    again: Option<impl FnOnce() -> Result<PathBuf, crank_forge::Error>>,
) -> Error {
    let crank_forge::Error::Command { reason, .. } = error else { return error.into() };
    // Messages that went to the terminal must be asked for again, but need not be shown again.
    let (said, shown) = match again {
        Some(again) => (again().err().map(|error| error.to_string()).unwrap_or_default(), None),
        None => (reason.clone(), Some(format!("\n{reason}"))),
    };
    let applies = |(signs, _): &&(&[&str], _)| signs.iter().all(|sign| said.contains(sign));
    let advice = ADVICE.iter().filter(applies).map(|(_, advice)| format!("\nhelp: {advice}"));
    Error::Mistakes(shown.into_iter().chain(advice).collect())
}

/// Writes the SDK's crates as a workspace of their own, leaving alone the files that are as they should be.
pub fn lay_sdk(project: &Path) -> Result<(), Error> {
    let root = project.join(SDK_FOLDER);
    let is_inherited = |table: &&str| table.starts_with("workspace.");
    let inherited = WORKSPACE.split("\n[").filter(is_inherited).flat_map(|table| ["\n[", table]);
    let workspace: String =
        ["[workspace]\nresolver = \"3\"\n"].into_iter().chain(inherited).collect();
    lay::file(&root.join("Cargo.toml"), workspace.as_bytes())?;
    for (name, manifest, source) in &CRATES {
        let folder = root.join("crates").join(name);
        lay::file(&folder.join("Cargo.toml"), manifest.as_bytes())?;
        lay::folder(&folder.join("src"), source)?;
    }
    Ok(())
}
