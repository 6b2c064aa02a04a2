//! One crate to one module.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::cargo::{cargo, hide_folders};
use crate::error::{At, Error};
use crate::process::{lock_folder, run};
use crate::slim::slim;
use crate::{TARGET, Toolchain, lay, sources};

/// The profile is ours, not the crate's, so that every app is built alike.
const PROFILE: [&str; 8] = [
    "inherits='release'",
    // As fast as 3 in the sandbox, and a tenth smaller.
    "opt-level=2",
    "lto='fat'",
    "codegen-units=1",
    "panic='abort'",
    // A sum of money that wraps around must fail its crank.
    "overflow-checks=true",
    "debug=false",
    "strip='symbols'",
];

/// What a draft sets otherwise. The app's own crate is then compiled in many small parts, of which a save changes few.
const DRAFT: [&str; 2] = ["lto='off'", "codegen-units=256"];

const LAYOUT: [&str; 4] = [
    // The stack grows down from 64 KiB to address zero, so an overflow traps. Placed after the
    // data, it would overwrite it.
    "-Clink-arg=--stack-first",
    "-Clink-arg=-zstack-size=65536",
    // The sandbox leaves the dead stack out of a waiting task, if it can tell where that ends.
    "-Clink-arg=--export=__stack_pointer",
    // Enough that an ordinary crank never grows memory, which is dear to undo.
    "-Clink-arg=--initial-heap=262144",
];

/// An actor crate to be built.
#[derive(Debug, Clone)]
pub struct Build<'a> {
    /// The root of the crate's workspace.
    pub workspace: &'a Path,
    /// The crate's package.
    pub package: &'a str,
    /// The app's name, which the module's file takes.
    pub app: &'a str,
    /// Cargo's target folder, as an absolute path.
    pub target: &'a Path,
    /// Whether the compiler's messages go to the terminal as they come, instead of into the error.
    pub show_progress: bool,
}

impl Build<'_> {
    /// Builds the crate unless it is up to date, and returns its module: `TARGET/apps/APP.wasm`.
    pub fn run(&self, toolchain: &Toolchain) -> Result<PathBuf, Error> {
        self.compile(toolchain, false)
    }

    /// The same, but far sooner after a small change, and to `TARGET/drafts/APP.wasm`. Such a module uses more fuel,
    /// and another build of the same source need not give the same bytes.
    pub fn draft(&self, toolchain: &Toolchain) -> Result<PathBuf, Error> {
        self.compile(toolchain, true)
    }

    fn compile(&self, toolchain: &Toolchain, is_draft: bool) -> Result<PathBuf, Error> {
        let (profile, overrides, folder) =
            if is_draft { ("draft", &DRAFT[..], "drafts") } else { ("actor", &[][..], "apps") };
        // A folder apart, as the compiler may differ from the one that builds the rest.
        let scratch = self.target.join("wasm");
        let _turn = lock_folder(&scratch)?;

        let mut cargo = cargo(toolchain.rustc(), &LAYOUT, &[(self.workspace, "/app")]);
        hide_folders(&mut cargo, &scratch)?;
        cargo.args([
            "rustc",
            "--lib",
            "--crate-type",
            if is_draft { "cdylib" } else { "cdylib,staticlib" },
            "--package",
            self.package,
        ]);
        cargo.args(["--target", TARGET, "--profile", profile, "--target-dir"]).arg(&scratch);
        let settings = PROFILE.iter().chain(overrides);
        cargo.args(settings.map(|setting| format!("--config=profile.{profile}.{setting}")));
        cargo.arg("--message-format=json-render-diagnostics");
        if is_draft {
            cargo.env("CARGO_INCREMENTAL", "1");
        }
        if self.show_progress {
            cargo.stderr(Stdio::inherit());
        }
        sources::discard_stale(&scratch, self.workspace)?;
        let messages = run(cargo.current_dir(self.workspace));
        // A build that fails has still built some of the crates.
        sources::note_built(&scratch, self.workspace)?;

        let messages = messages?;
        let file = |extension| {
            file_in(&messages, extension).ok_or_else(|| Error::Command {
                command: "cargo rustc".into(),
                reason: "it named no module".into(),
            })
        };
        // The archive of a draft has the standard library apart, and cannot be linked again.
        let built =
            if is_draft { file("wasm")? } else { slimmed(&file("wasm")?, &file("a")?, toolchain)? };
        let module = self.target.join(folder).join(format!("{}.wasm", self.app));
        lay::file(&module, &fs::read(&built).at(&built)?)?;
        Ok(module)
    }
}

/// The module without the code that describes it, which is made unless it is up to date.
fn slimmed(built: &Path, archive: &Path, toolchain: &Toolchain) -> Result<PathBuf, Error> {
    let (slimmed, whole) = (built.with_extension("slim.wasm"), built.with_extension("whole.wasm"));
    let bytes = fs::read(built).at(built)?;
    // `whole` is written last, and says what `slimmed` was made of.
    if fs::read(&whole).ok().as_ref() != Some(&bytes) {
        lay::file(&whole, &[])?;
        lay::file(&slimmed, &slim(bytes.clone(), archive, toolchain, &LAYOUT)?)?;
        lay::file(&whole, &bytes)?;
    }
    Ok(slimmed)
}

/// A file of what Cargo says it built last. Its name is the library's, which need not be the package's.
fn file_in(messages: &str, extension: &str) -> Option<PathBuf> {
    let mut messages =
        messages.lines().rev().filter_map(|it| serde_json::from_str::<Value>(it).ok());
    let artifact = messages.find(|message| message["reason"] == "compiler-artifact")?;
    let files = artifact["filenames"].as_array()?.iter().filter_map(Value::as_str);
    files.map(PathBuf::from).find(|file| file.extension().is_some_and(|it| it == extension))
}

/// The root of the workspace that the crate in this folder belongs to.
pub fn workspace_of(folder: &Path) -> Result<PathBuf, Error> {
    let mut cargo = Command::new("cargo");
    cargo.args(["locate-project", "--workspace", "--message-format", "plain"]).current_dir(folder);
    let mut manifest = PathBuf::from(run(&mut cargo)?);
    manifest.pop();
    Ok(manifest)
}
