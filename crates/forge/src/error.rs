//! Why there is no module.

use std::io;
use std::path::{Path, PathBuf};

/// Why a toolchain could not be had, or a crate could not be built.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A program could not be started, or ended badly.
    #[error("`{command}` failed: {reason}")]
    Command {
        /// The program and its first argument.
        command: String,
        /// What it said, or why it did not start.
        reason: String,
    },
    /// A file could not be read or written.
    #[error("{}: {source}", path.display())]
    File {
        /// Which file.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
    /// This checkout lacks a commit.
    #[error(
        "the program of an earlier format is built from commit {0}, which this checkout lacks and could not \
         fetch, so use a full clone: {1}"
    )]
    NoHistory(String, String),
    /// Every way to get a compiler was tried.
    #[error(
        "no Rust compiler for wasm32-unknown-unknown could be installed; add that target to your \
         toolchain and try again\n  from Debian's packages: {debian}\n  from rustup: {rustup}"
    )]
    NoToolchain {
        /// Why Debian's packages would not do.
        debian: Box<Error>,
        /// Why rustup would not do.
        rustup: Box<Error>,
    },
}

/// Adds the file's name to an I/O error.
pub trait At<T> {
    /// The same result, with an error that names this file.
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|source| Error::File { path: path.to_owned(), source })
    }
}
