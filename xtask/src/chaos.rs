//! `cargo xtask chaos`: builds what a user runs, and hands over to `chaos run`.

use anyhow::Result;

use crate::build;
use crate::shell::{cargo, run};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Options {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

impl Options {
    pub fn run(self) -> Result<()> {
        build::release()?;
        let chaos = ["run", "--release", "--locked", "--package", "crank-chaos", "--", "run"];
        run(cargo(&chaos).args(self.arguments))
    }
}
