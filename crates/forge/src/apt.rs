//! Programs from Debian that this repository's tests run.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::debian::{dependency_of, files_in, unpack};
use crate::error::{At, Error};
use crate::process::{lock_folder, run};

/// The folder of the programs of a package that needs no other, such as `prometheus`. The first call
/// unpacks it under `target/debian`: nothing is installed on the system, and no service is started.
pub fn debian_programs(package: &str) -> Result<PathBuf, Error> {
    Ok(debian_files(package, || Ok(vec![package.to_owned()]))?.join("bin"))
}

/// The folder that holds `go` and `gofmt`. The folder `../../../share/gocode` has the one library that a
/// generated client needs.
pub fn go_programs() -> Result<PathBuf, Error> {
    let usr = debian_files("go", || {
        let compiler = dependency_of("golang-go", "golang-")?;
        let library = compiler.replace("-go", "-src");
        Ok(vec![compiler, library, "golang-gopkg-validator.v2-dev".to_owned()])
    })?;
    let versions = files_in(&usr.join("lib"))?;
    Ok(versions.first().expect("Debian's Go lies there").join("bin"))
}

/// The folder of `initdb` and `postgres`, if Debian's server is installed. It needs too many libraries to be unpacked.
pub fn postgres_programs() -> Option<PathBuf> {
    let versions = files_in(Path::new("/usr/lib/postgresql")).ok()?;
    versions.into_iter().map(|it| it.join("bin")).filter(|it| it.join("postgres").exists()).max()
}

/// A class path with Jackson, and with the annotations that a generated client needs.
pub fn java_libraries() -> Result<PathBuf, Error> {
    let names = [
        "jackson2-core",
        "jackson2-databind",
        "jackson2-annotations",
        "geronimo-annotation-1.3-spec",
    ];
    let usr = debian_files("java", || Ok(names.map(|name| format!("lib{name}-java")).into()))?;
    Ok(usr.join("share/java/*"))
}

/// The `usr` folder of some packages, which the first call unpacks.
fn debian_files(
    name: &str,
    packages: impl Fn() -> Result<Vec<String>, Error>,
) -> Result<PathBuf, Error> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/debian").join(name);
    let _turn = lock_folder(&folder)?;
    let done = folder.join("unpacked");
    if !done.exists() {
        unpack(&folder, |downloads| {
            let mut apt = Command::new("apt-get");
            run(apt.arg("download").args(packages()?).current_dir(downloads)).map(drop)
        })?;
        fs::write(&done, "").at(&done)?;
    }
    Ok(folder.join("usr"))
}
