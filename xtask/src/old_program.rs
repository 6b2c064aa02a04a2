//! `cargo xtask old-program`: the `crank` that `--old` wants.

use anyhow::Result;
use crank_forge::OldRelease;

#[derive(clap::Args)]
pub struct Options {
    /// The last build of format 5, instead of the last of format 6
    #[arg(long)]
    format_5: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        eprintln!("==> building the earlier crank, unless this machine has it");
        let build = if self.format_5 { OldRelease::of_format_5 } else { OldRelease::find_or_build };
        println!("{}", build()?.crank().display());
        Ok(())
    }
}
