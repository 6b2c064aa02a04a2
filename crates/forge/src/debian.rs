//! A WebAssembly toolchain from Debian's packages, for machines that cannot reach rustup's.
//!
//! `rustc-web` is the recent compiler that Debian keeps for building browsers. It comes with the
//! standard library's source but no build of it for WebAssembly, so we make one. The packages are
//! only unpacked into one folder: nothing is installed on the system.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::TARGET;
use crate::cargo::cargo;
use crate::error::{At, Error};
use crate::process::run;

/// The packages whose names carry no version. The last three are what LLVM links against.
const PACKAGES: [&str; 6] =
    ["rustc-web", "libstd-rust-web-dev", "rust-web-src", "libz3-4", "libedit2", "libxml2"];

/// Returns the compiler in `folder`, installing it first if need be. The caller holds the lock.
pub fn find_or_install(folder: &Path) -> Result<PathBuf, Error> {
    let rustc = folder.join("rustc");
    // Written last, so an installation that was interrupted is begun again.
    let complete = folder.join("complete");
    if !complete.exists() {
        run(Command::new("apt-get").arg("--version"))?;
        eprintln!("Installing a WebAssembly toolchain in {}, once", folder.display());
        if folder.exists() {
            fs::remove_dir_all(folder).at(folder)?;
        }
        unpack(folder, download)?;
        write_wrapper(folder, &rustc)?;
        build_standard_library(folder, &rustc)?;
        fs::write(&complete, "").at(&complete)?;
    }
    // The linker is borrowed from the user's own toolchain, which may have moved since.
    write_wrapper(folder, &rustc)?;
    Ok(rustc)
}

/// Unpacks into `folder` whatever `download` puts in the folder that it is given.
pub fn unpack(folder: &Path, download: impl Fn(&Path) -> Result<(), Error>) -> Result<(), Error> {
    let downloads = folder.join("downloads");
    fs::create_dir_all(&downloads).at(&downloads)?;
    // A fresh machine has no package lists, and an old one may list a compiler that is too old and
    // can still be downloaded. Only root can renew them, so for others the lists at hand must do.
    let renewed = run(Command::new("apt-get").arg("update"));
    if let Err(error) = download(&downloads) {
        return Err(renewed.err().unwrap_or(error));
    }
    for package in files_in(&downloads)? {
        run(Command::new("dpkg").arg("--extract").arg(package).arg(folder))?;
    }
    fs::remove_dir_all(&downloads).at(&downloads)
}

fn download(downloads: &Path) -> Result<(), Error> {
    let runtime = dependency_of("libstd-rust-web-dev", "libstd-rust-web-")?;
    let llvm = dependency_of(&runtime, "libllvm")?;
    let mut apt = Command::new("apt-get");
    run(apt.arg("download").args(PACKAGES).args([runtime, llvm]).current_dir(downloads)).map(drop)
}

/// The dependency of `package` that is named `prefix` and then a version.
pub fn dependency_of(package: &str, prefix: &str) -> Result<String, Error> {
    let versioned = |word: &&str| {
        word.strip_prefix(prefix).is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()))
    };
    let listing = run(Command::new("apt-cache").args(["depends", package]))?;
    listing.split_whitespace().find(versioned).map(str::to_owned).ok_or_else(|| Error::Command {
        command: "apt-cache depends".to_owned(),
        reason: format!("{package} does not depend on a {prefix} package"),
    })
}

/// Writes the script that runs the unpacked compiler with its own libraries.
fn write_wrapper(folder: &Path, rustc: &Path) -> Result<(), Error> {
    let own_libraries = run(Command::new("rustc").args(["--print", "target-libdir"]))?;
    let linker = Path::new(&own_libraries).with_file_name("bin").join("rust-lld");
    let script = format!(
        r#"#!/bin/sh
export LD_LIBRARY_PATH='{usr}/lib/{architecture}-linux-gnu'
case "$*" in *{TARGET}*) set -- "$@" '-Clinker={linker}' ;; esac
exec '{usr}/bin/rustc' --sysroot '{usr}' "$@"
"#,
        usr = folder.join("usr").display(),
        architecture = std::env::consts::ARCH,
        linker = linker.display(),
    );
    if fs::read_to_string(rustc).is_ok_and(|written| written == script) {
        return Ok(());
    }
    fs::write(rustc, script).at(rustc)?;
    run(Command::new("chmod").arg("+x").arg(rustc)).map(drop)
}

/// Builds the standard library as an empty crate's dependency, and moves it into the sysroot.
fn build_standard_library(folder: &Path, rustc: &Path) -> Result<(), Error> {
    const MANIFEST: &str = r#"
        package = { name = "seed", edition = "2024" }
        lib.path = "seed.rs"
        profile.release.panic = "abort"
        [workspace]
    "#;
    let seed = folder.join("seed");
    fs::create_dir_all(&seed).at(&seed)?;
    fs::write(seed.join("Cargo.toml"), MANIFEST).at(&seed)?;
    fs::write(seed.join("seed.rs"), "").at(&seed)?;
    run(cargo(rustc, &["-Cembed-bitcode=yes"], &[(folder, "/toolchain")])
        .args(["build", "--release", "--target", TARGET, "--target-dir", "target"])
        .arg("-Zbuild-std=std,panic_abort")
        .env("RUSTC_BOOTSTRAP", "1")
        .current_dir(&seed))?;

    let libraries = folder.join("usr/lib/rustlib").join(TARGET).join("lib");
    fs::create_dir_all(&libraries).at(&libraries)?;
    for built in files_in(&seed.join("target").join(TARGET).join("release/deps"))? {
        let name = built.file_name().unwrap_or_default().to_string_lossy();
        if (name.ends_with(".rlib") || name.ends_with(".rmeta")) && !name.starts_with("libseed") {
            fs::rename(&built, libraries.join(&*name)).at(&built)?;
        }
    }
    fs::remove_dir_all(&seed).at(&seed)
}

pub fn files_in(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    folder.read_dir().and_then(|files| files.map(|file| Ok(file?.path())).collect()).at(folder)
}
