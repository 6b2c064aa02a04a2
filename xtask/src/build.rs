//! `cargo xtask build`: what a user runs.

use std::path::PathBuf;

use anyhow::Result;

use crate::shell::{cargo, root, run};

#[derive(clap::Args)]
pub struct Options {}

/// Where the products are.
pub struct Built {
    pub crank: PathBuf,
    pub tidewater: PathBuf,
    pub tidewater_wasm: PathBuf,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let Built { crank, tidewater, tidewater_wasm } = release()?;
        let nine = crank_forge::build_app("tidewater-nine", true)?;
        for product in [crank, tidewater, tidewater_wasm, nine] {
            println!("{}", product.display());
        }
        Ok(())
    }
}

/// Builds the console, the two programs and Tidewater's module, unless they are up to date.
pub fn release() -> Result<Built> {
    let tidewater_wasm = crank_forge::build_app("tidewater", true)?;
    crate::console::build_if_possible()?;
    // Scripts rely on these paths, so they do not follow CARGO_TARGET_DIR.
    let programs = ["--package", "crank", "--package", "tidewater", "--target-dir", "target"];
    run(cargo(&["build", "--release", "--locked"]).args(programs))?;
    let release = root().join("target/release");
    Ok(Built { crank: release.join("crank"), tidewater: release.join("tidewater"), tidewater_wasm })
}
