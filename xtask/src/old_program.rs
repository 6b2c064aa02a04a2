//! `cargo xtask old-program`: the `crank` that `--old` wants.

use anyhow::Result;
use crank_forge::OldRelease;

#[derive(clap::Args)]
pub struct Options {
    /// The last build that knew only rules 1 and 2, instead of the last of format 5
    #[arg(long)]
    second_rules: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        eprintln!("==> building the earlier crank, unless this machine has it");
        let build =
            if self.second_rules { OldRelease::of_second_rules } else { OldRelease::find_or_build };
        println!("{}", build()?.crank().display());
        Ok(())
    }
}
