//! `cargo xtask dependencies`: every crate's licence, source and advisories, against `deny.toml`.

use anyhow::{Context, Result};

use crate::shell::{cargo, command, read, run};

const VERSION: &str = "0.22.3";
const PROGRAM: &str = "target/tools/bin/cargo-deny";

#[derive(clap::Args)]
pub struct Options {
    // Gains a check that needs no network. Off because it misses the advisories. Turn it on where
    // their database cannot be fetched. No gain was measured, and there is no journal entry.
    /// Leave out the advisories, whose database is fetched from the network
    #[arg(long)]
    pub offline: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let program = crate::shell::root().join(PROGRAM).display().to_string();
        let deny = |arguments: &[&str]| command(&program, arguments);
        if !read(&mut deny(&["--version"])).is_ok_and(|version| version.contains(VERSION)) {
            // Unoptimised, it builds in a minute and still checks in a few seconds.
            let install = ["install", "cargo-deny", "--version", VERSION, "--locked", "--debug"];
            let mut install = cargo(&install);
            run(install.args(["--root", "target/tools"]).env("CARGO_PROFILE_DEV_DEBUG", "false"))?;
        }
        run(&mut deny(&["--locked", "check", "licenses", "sources"]))?;
        if self.offline {
            eprintln!("==> advisories were NOT checked; `cargo xtask dependencies` checks them");
            return Ok(());
        }
        run(&mut deny(&["--locked", "check", "advisories"]))
            .context("there is an advisory, or their database could not be fetched")
    }
}
