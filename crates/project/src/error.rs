//! Why a project cannot be started or built.

use std::path::PathBuf;

/// Why a project cannot be started or built.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The name would not do for a package or an app.
    #[error(
        "`{0}` cannot name an app: begin with a letter, and use lower-case letters, digits, `-` and `_`"
    )]
    BadName(String),
    /// A new project would overwrite something.
    #[error("{} is not empty; choose another name", .0.display())]
    Occupied(PathBuf),
    /// There is nothing to build.
    #[error("there is no app in {} or above it; start one with `crank new NAME`", .0.display())]
    NoProject(PathBuf),
    /// The project's own description cannot be read.
    #[error("{}: {reason}", path.display())]
    BadManifest {
        /// Which file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A Rust project has mistakes.
    #[error("the app does not compile{0}")]
    Mistakes(String),
    /// A TypeScript project did not build.
    #[error(transparent)]
    TypeScript(#[from] crank_typescript::Error),
    /// A tool or a file let us down.
    #[error(transparent)]
    Build(#[from] crank_forge::Error),
}
