//! An app's folder: starts one, builds it, and notices when it changes.
//!
//! This is what `crank new`, `crank build` and `crank dev` do before any cluster is involved. The SDKs
//! are carried in the program and laid in the project's `.crankworks` folder at each build, so a project
//! always has the SDK of the `crank` that builds it, and depends on no published package of ours.
//!
//! Tests get an app of this repository's `examples/` in one line, whatever its language:
//!
//! ```no_run
//! let module: std::path::PathBuf = crank_project::example("counter");
//! ```

mod error;
mod manifest;
mod project;
mod repository;
mod rust;
mod sources;
mod template;
mod typescript;

pub use error::Error;
pub use project::{Built, Language, Project};
pub use repository::{app_in, example};
pub use sources::Sources;
