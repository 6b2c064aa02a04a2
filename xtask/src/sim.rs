//! `cargo xtask sim`: the simulator has a command line of its own, so that xtask builds quickly.

use anyhow::Result;

use crate::shell::{cargo, run};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Options {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let simulator = ["run", "--release", "--locked", "--package", "crank-sim", "--"];
        run(cargo(&simulator).args(self.arguments))
    }
}
