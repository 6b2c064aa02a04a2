//! `cargo xtask sim` and `cargo xtask chaos`: each is a program with a command line of its own, so
//! that xtask builds quickly.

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
    pub fn simulate(self) -> Result<()> {
        self.hand_to("crank-sim", &[])
    }

    pub fn chaos(self) -> Result<()> {
        build::release()?;
        crank_forge::build_app("tidewater-next", true)?;
        self.hand_to("crank-chaos", &["run"])
    }

    fn hand_to(self, package: &str, first: &[&str]) -> Result<()> {
        let program = ["run", "--release", "--locked", "--package", package, "--"];
        run(cargo(&program).args(first).args(self.arguments))
    }
}
