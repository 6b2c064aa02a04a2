//! Builds actor crates to WebAssembly.
//!
//! An actor crate is an ordinary library. [`Build`] turns it into one `.wasm` file whose bytes depend
//! on the source and the compiler's version, but not on where either lies, so an auditor can match a
//! module's hash to its source. [`Toolchain`] finds or installs the compiler.
//!
//! Tests get an app of this repository in one line:
//!
//! ```no_run
//! let wasm: Vec<u8> = crank_forge::app("tidewater");
//! ```

mod apt;
mod build;
mod cargo;
mod debian;
mod error;
pub mod lay;
mod old_release;
mod process;
mod pypi;
mod repository;
mod slim;
mod sources;
mod toolchain;

pub use apt::{debian_programs, go_programs, java_libraries, postgres_programs};
pub use build::{Build, workspace_of};
pub use error::{At, Error};
pub use old_release::OldRelease;
pub use process::{cache_folder, lock_folder, run};
pub use pypi::{
    DEPLOY_CHECKERS, MOTO, OPENAPI_GENERATOR, OTLP_CLASSES, PYTHON_CLIENT_TOOLS, duckdb_programs,
    installed_duckdb_programs, pypi_programs,
};
pub use repository::{APPS_ARE_BUILT, app, app_path, build_app};
pub use toolchain::Toolchain;

/// The only target that actors are built for.
const TARGET: &str = "wasm32-unknown-unknown";
