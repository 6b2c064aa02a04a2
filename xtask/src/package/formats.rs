//! The three kinds of package. Each function packs the staged folder into `out`, and returns its file.

use std::env::consts::ARCH;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::VERSION;
use crate::npm::npm;
use crate::shell::{command, read};

const WHEEL_TOOLS: &str = "hatchling==1.33.0 wheel==0.48.0";

pub fn archive(staged: &Path, out: &Path) -> Result<PathBuf> {
    let file = out.join(format!("crankworks-{VERSION}-{ARCH}-linux.tar.gz"));
    let mut tar = command("tar", &["--create", "--gzip", "--sort=name", "--owner=0", "--group=0"]);
    // The other two formats write their manifests into the folder meanwhile, so it is not packed whole.
    tar.arg(format!("--transform=s,^,crankworks-{VERSION}/,")).arg("--file").arg(&file);
    tar.args(["bin", "share", "README.md", "LICENSE-APACHE", "LICENSE-MIT", "LICENSE-THIRD-PARTY"]);
    read(tar.current_dir(staged))?;
    Ok(file)
}

pub fn wheel(staged: &Path, out: &Path) -> Result<PathBuf> {
    let manifest = include_str!("../../package/pyproject.toml").replace("{version}", VERSION);
    fs::write(staged.join("pyproject.toml"), manifest)?;
    let platform = format!("manylinux_2_{}_{ARCH}", glibc_minor(&staged.join("bin/crank"))?);
    let tools = crank_forge::pypi_programs(WHEEL_TOOLS)?;

    let mut build =
        command(tools.join("hatchling"), &["build", "--target", "wheel", "--directory"]);
    read(build.arg(out).current_dir(staged))?;
    let untagged = out.join(format!("crankworks_cli-{VERSION}-py3-none-any.whl"));
    let mut tag = command(tools.join("wheel"), &["tags", "--remove", "--platform-tag", &platform]);
    Ok(out.join(read(tag.arg(untagged))?.trim()))
}

pub fn npm_package(staged: &Path, out: &Path) -> Result<PathBuf> {
    let cpu = match ARCH {
        "x86_64" => "x64",
        "aarch64" => "arm64",
        other => bail!("packages cannot be made for {other}"),
    };
    let manifest = include_str!("../../package/package.json");
    let manifest = manifest.replace("{version}", VERSION).replace("{cpu}", cpu);
    fs::write(staged.join("package.json"), manifest)?;
    Ok(out.join(read(npm(staged, &["pack", "--pack-destination"]).arg(out))?.trim()))
}

/// The N of the oldest glibc 2.N that can run a program.
fn glibc_minor(program: &Path) -> Result<u32> {
    let versions = read(command("readelf", &["--version-info", "--wide"]).arg(program))?;
    let minor = |rest: &str| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
    versions.split("GLIBC_2.").skip(1).filter_map(minor).max().context("crank does not use glibc")
}
