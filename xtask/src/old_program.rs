//! `cargo xtask old-program`: the `crank` that `--old` wants.

use anyhow::{Result, ensure};
use crank_forge::OldRelease;

#[derive(clap::Args)]
pub struct Options {
    /// Its format, from 5 to 7
    #[arg(long, default_value_t = *OldRelease::FORMATS.end())]
    format: u8,
}

impl Options {
    pub fn run(self) -> Result<()> {
        ensure!(OldRelease::FORMATS.contains(&self.format), "no program has that format");
        eprintln!("==> building the earlier crank, unless this machine has it");
        println!("{}", OldRelease::of_format(self.format)?.crank().display());
        Ok(())
    }
}
