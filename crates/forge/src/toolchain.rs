//! Finds a compiler that can build for WebAssembly, or installs one.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::process::{lock_folder, run};
use crate::{Error, TARGET, debian};

/// A Rust compiler with a standard library for WebAssembly.
#[derive(Debug, Clone)]
pub struct Toolchain {
    rustc: PathBuf,
}

impl Toolchain {
    /// The user's own toolchain if it has the target; otherwise one made from Debian's packages and
    /// kept in the user's cache folder; otherwise the user's own, with the target added by rustup.
    ///
    /// Any number of processes may ask at once: one installs, and the others wait for it.
    pub fn find_or_install() -> Result<Self, Error> {
        let own = Self { rustc: "rustc".into() };
        if own.has_target() {
            return Ok(own);
        }
        let cache = cache_folder();
        let _turn = lock_folder(&cache)?;
        let debian = match debian::find_or_install(&cache.join("wasm-toolchain")) {
            Ok(rustc) => return Ok(Self { rustc }),
            Err(error) => Box::new(error),
        };
        match run(Command::new("rustup").args(["target", "add", TARGET])) {
            Ok(_) => Ok(own),
            Err(rustup) => Err(Error::NoToolchain { debian, rustup: Box::new(rustup) }),
        }
    }

    /// The compiler's program.
    pub fn rustc(&self) -> &Path {
        &self.rustc
    }

    fn has_target(&self) -> bool {
        run(Command::new(&self.rustc).args(["--print", "target-libdir", "--target", TARGET]))
            .is_ok_and(|folder| Path::new(&folder).is_dir())
    }
}

/// A `cargo` that builds for WebAssembly with this compiler and these flags, and no others.
///
/// `remaps` are folders, with the names that stand for them in panic messages.
pub(crate) fn cargo(rustc: &Path, flags: &[&str], remaps: &[(&Path, &str)]) -> Command {
    let cargo_home = env::var_os("CARGO_HOME").map_or_else(|| home().join(".cargo"), PathBuf::from);
    // A registry's folder is named after its address, which differs from mirror to mirror.
    let registries = cargo_home.join("registry/src").read_dir().into_iter().flatten().flatten();
    let mut registries: Vec<_> = registries.map(|entry| entry.path()).collect();
    registries.sort();

    // Where several prefixes match, the last one wins.
    let remaps = (remaps.iter().copied())
        .chain([(cargo_home.as_path(), "/cargo")])
        .chain(registries.iter().map(|registry| (registry.as_path(), "/crates")))
        .map(|(folder, name)| format!("--remap-path-prefix={}={name}", folder.display()));
    let flags: Vec<_> = flags.iter().map(ToString::to_string).chain(remaps).collect();

    let mut cargo = Command::new("cargo");
    cargo.env("RUSTC", rustc).env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    cargo.env("CARGO_INCREMENTAL", "0").env_remove("RUSTC_WORKSPACE_WRAPPER");
    cargo
}

fn cache_folder() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    cache.unwrap_or_else(|| home().join(".cache")).join("crankworks")
}

fn home() -> PathBuf {
    env::home_dir().unwrap_or_else(env::temp_dir)
}
