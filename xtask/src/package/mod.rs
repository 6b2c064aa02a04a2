//! `cargo xtask package`: the archive, the wheel and the npm package of a release. It publishes nothing.
//!
//! All three are made from one staged folder, so they hold the same files.

mod formats;
mod licences;
mod links;

use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use crank_forge::OldRelease;

use crate::npm::npm;
use crate::shell::{command, read, root};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const TYPESCRIPT_CLIENT: &str = "clients/typescript";

#[derive(clap::Args)]
pub struct Options {
    /// Package this program, instead of making the optimised build
    #[arg(long, value_name = "FILE")]
    crank: Option<PathBuf>,
    /// Where to write the packages [default: target/package]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let is_supported = cfg!(all(target_os = "linux", target_env = "gnu"));
        ensure!(is_supported, "packages can only be made on Linux with glibc");
        let crank = match self.crank {
            Some(given) => given.canonicalize().with_context(|| given.display().to_string())?,
            None => {
                // A plain build goes on without the console, but a release must not.
                crate::console::build()?;
                crate::build::optimised()?.crank
            }
        };
        let out = std::path::absolute(self.out.unwrap_or_else(|| root().join("target/package")))?;
        fs::create_dir_all(&out).with_context(|| out.display().to_string())?;

        // Outside the repository, whose ignore files the packaging tools would obey.
        let staged = tempfile::tempdir()?;
        stage(&crank, staged.path())?;

        // Each spends its time compressing the program on one core.
        let (staged, out) = (staged.path(), &out);
        let packages = thread::scope(|scope| {
            [formats::archive, formats::wheel, formats::npm_package]
                .map(|make| scope.spawn(move || make(staged, out)))
                .map(|making| making.join().expect("making a package does not panic"))
        });
        for package in packages {
            println!("{}", package?.display());
        }
        Ok(())
    }
}

/// Lays out the files that every package holds.
fn stage(crank: &Path, folder: &Path) -> Result<()> {
    let (bin, share) = (folder.join("bin"), folder.join("share/crankworks"));
    fs::create_dir_all(&bin)?;
    fs::create_dir_all(&share)?;
    // The names of functions stay, for backtraces.
    read(command("strip", &["--strip-debug", "-o"]).arg(bin.join("crank")).arg(crank))?;
    // A release must be able to upgrade and replay what came before it.
    for format in OldRelease::FORMATS {
        let (old, name) = (OldRelease::of_format(format)?, format!("crank-format-{format}"));
        read(command("strip", &["-o"]).arg(bin.join(name)).arg(old.crank()))?;
    }
    fs::copy(crank_forge::build_app("tidewater", false)?, share.join("tidewater.wasm"))?;
    read(command("cp", &["-R", "docs", "deploy", "CHANGELOG.md"]).arg(&share))?;
    copy_tracked(&["clients/go", "clients/java", "clients/python"], &share)?;
    copy_tracked(&["examples", "clients/typescript/README.md"], &share)?;
    pack_typescript_client(&share.join(TYPESCRIPT_CLIENT))?;
    links::unlink_what_is_left_out(&share)?;
    read(command("cp", &["xtask/package/README.md", "LICENSE-APACHE", "LICENSE-MIT"]).arg(folder))?;
    fs::write(folder.join("LICENSE-THIRD-PARTY"), licences::third_party()?)?;
    read(command("chmod", &["-R", "u=rwX,go=rX"]).arg(folder))?;
    Ok(())
}

/// Copies parts of the repository, without what builds have left in them.
fn copy_tracked(paths: &[&str], folder: &Path) -> Result<()> {
    let files = read(command("git", &["ls-files"]).args(paths))?;
    read(command("cp", &["--parents"]).args(files.lines()).arg(folder)).map(drop)
}

/// Compiles a copy of the client, and packs it for `npm install`.
fn pack_typescript_client(destination: &Path) -> Result<()> {
    let copy = tempfile::tempdir()?;
    copy_tracked(&[TYPESCRIPT_CLIENT], copy.path())?;
    let client = copy.path().join(TYPESCRIPT_CLIENT);
    read(&mut npm(&client, &["ci", "--ignore-scripts", "--no-audit", "--no-fund"]))?;
    read(npm(&client, &["pack", "--silent", "--pack-destination"]).arg(destination)).map(drop)
}
