//! `cargo xtask old-program`: the `crank` that `--old` wants.

use anyhow::Result;
use crank_forge::OldRelease;

#[derive(clap::Args)]
pub struct Options {}

impl Options {
    pub fn run(self) -> Result<()> {
        eprintln!("==> building the last crank of format 5, unless this machine has it");
        println!("{}", OldRelease::find_or_build()?.crank().display());
        Ok(())
    }
}
