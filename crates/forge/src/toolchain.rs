//! Finds a compiler that can build for WebAssembly, or installs one.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::process::{cache_folder, lock_folder, run};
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
