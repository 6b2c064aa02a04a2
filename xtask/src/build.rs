//! `cargo xtask build`: what a user runs.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;

use crate::shell::{cargo, command, read, root, run};

const PROGRAMS: [&str; 2] = ["crank", "tidewater"];

#[derive(clap::Args)]
pub struct Options {
    // Gains a cold build of about 4 minutes, against 7 min 27 s. Off because the full build saves
    // about a tenth of the CPU. Turn it on while working on the code. See
    // journal/compiler-options.md.
    /// Build sooner, above all after a change, but make a slower `crank`
    #[arg(long)]
    quick: bool,
    /// Also build the clearing and SmallBank examples and their loads, for `bench/run`
    #[arg(long)]
    examples: bool,
}

/// Where the products are.
pub struct Built {
    pub crank: PathBuf,
    pub tidewater: PathBuf,
    pub tidewater_wasm: PathBuf,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let has_examples = self.examples;
        let Built { crank, tidewater, tidewater_wasm } = self.build()?;
        let five = crank_forge::build_app("tidewater-five", true)?;
        let nine = crank_forge::build_app("tidewater-nine", true)?;
        if has_examples {
            quick(&["example-loads"])?;
            for example in ["clearing", "smallbank"] {
                crank_forge::build_app(example, true)?;
            }
        }
        for product in [crank, tidewater, tidewater_wasm, five, nine] {
            println!("{}", product.display());
        }
        Ok(())
    }

    fn build(self) -> Result<Built> {
        let tidewater_wasm = crank_forge::build_app("tidewater", true)?;
        crate::console::build_if_possible()?;
        // Scripts rely on these paths, so they do not follow CARGO_TARGET_DIR.
        let release = root().join("target/release");
        if self.quick {
            quick(&PROGRAMS)?;
        } else {
            let flags = crate::profile::flags();
            let flags = &flags.each_ref().map(String::as_str);
            let built = Optimised { target_dir: "target", flags }.build(&PROGRAMS)?;
            fs::create_dir_all(&release)?;
            for program in PROGRAMS {
                // The old file may be running, or be a link to one that cargo keeps.
                let fresh = release.join(program).with_extension("new");
                fs::copy(built.join(program), &fresh)?;
                fs::rename(fresh, release.join(program))?;
            }
        }
        let [crank, tidewater] = PROGRAMS.map(|program| release.join(program));
        Ok(Built { crank, tidewater, tidewater_wasm })
    }
}

/// Builds the console, the two programs and Tidewater's module, unless they are up to date. It is the quick build.
pub fn release() -> Result<Built> {
    Options { quick: true, examples: false }.build()
}

/// Like [`release`], but it is the full build.
pub fn optimised() -> Result<Built> {
    Options { quick: false, examples: false }.build()
}

/// Builds programs into `target/release`, as `cargo build --release` does.
pub fn quick(packages: &[&str]) -> Result<()> {
    let mut cargo = cargo(&["build", "--release", "--locked", "--target-dir", "target"]);
    run(cargo.args(packages.iter().flat_map(|package| ["--package", package])))
}

/// A build in the cargo profile `optimised`.
///
/// Counts are matched by symbol names, which cargo derives from the profile, the target and the
/// dependencies. So the build that counts and the one that uses the counts differ only in these fields.
pub struct Optimised<'a> {
    pub target_dir: &'a str,
    /// For the compiler, after those of `RUSTFLAGS`.
    pub flags: &'a [&'a str],
}

impl Optimised<'_> {
    /// Returns the folder of the programs.
    pub fn build(&self, packages: &[&str]) -> Result<PathBuf> {
        // Naming the target keeps the flags from build scripts and macros.
        let host = read(&mut command("rustc", &["--print", "host-tuple"]))?;
        let host = host.trim();
        let given = std::env::var("RUSTFLAGS").unwrap_or_default();
        let flags: Vec<&str> = given.split_whitespace().chain(self.flags.iter().copied()).collect();
        let mut cargo = cargo(&["build", "--profile", "optimised", "--locked"]);
        cargo.args(["--target", host, "--target-dir", self.target_dir]);
        cargo.args(packages.iter().flat_map(|package| ["--package", package]));
        run(cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")))?;
        Ok(root().join(self.target_dir).join(host).join("optimised"))
    }
}
