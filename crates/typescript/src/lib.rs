//! Builds TypeScript actors, and the QuickJS that runs them, into one WebAssembly module.
//!
//! ```text
//! src/**/*.ts --compiler/compile.mjs--> manifest, script --+
//!                                                          +--compiler/boot.mjs--> memory --+
//! quickjs.wasm + glue.wat --link--> engine ----------------+--------------------------------+--> module
//! ```
//!
//! The script runs once, here, and the module starts from the memory that it leaves. So a delivery parses
//! nothing, and a node sees a module like any other: it imports `crank.ask` and `crank.take`, and the
//! sandbox meters it, resets it and saves its tasks without knowing that there is JavaScript inside.
//!
//! This crate holds only text. The tools come from npm when the first app is built (`tools`).

mod build;
mod dependencies;
mod hot;
mod inline;
mod link;
mod outline;
mod patches;
mod shortcuts;
mod tools;

pub use build::{Error, build, lay_sdk, tests};
