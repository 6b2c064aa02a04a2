//! A project's npm packages. Those that are bundled are the ones that its lock file names.

use std::fs;
use std::path::Path;

use serde_json::{Map, Value};

use crate::{Error, tools};

/// Installs the locked packages, unless they are there. A project with no lock file is left alone.
pub fn install(project: &Path) -> Result<(), Error> {
    let lock = project.join("package-lock.json");
    if lock.exists() && !is_installed(&lock, &project.join("node_modules/.package-lock.json")) {
        tools::npm(project, "ci")?;
    }
    Ok(())
}

/// Compares the lock file with npm's own record of what it has installed. What cannot be read is left to npm to explain.
fn is_installed(lock: &Path, record: &Path) -> bool {
    let Some(locked) = packages(lock) else { return false };
    let installed = packages(record).unwrap_or_default();
    let agrees = |(path, wanted): (&String, &Value)| match installed.get(path) {
        Some(found) => ["version", "integrity", "resolved"].iter().all(|member| {
            wanted.get(member).zip(found.get(member)).is_none_or(|(one, other)| one == other)
        }),
        // The first is the project itself.
        None => !path.contains("node_modules/") || wanted["optional"] == true,
    };
    locked.iter().all(agrees) && installed.keys().all(|path| locked.contains_key(path))
}

fn packages(file: &Path) -> Option<Map<String, Value>> {
    let mut lock: Value = serde_json::from_slice(&fs::read(file).ok()?).ok()?;
    serde_json::from_value(lock.get_mut("packages")?.take()).ok()
}

#[test]
fn a_package_is_installed_again_only_once_the_lock_file_names_another() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, theirs] = ["1.0.0", "2.0.0"].map(|version| {
        let (library, project) = (folder.path().join("lib"), folder.path().join(version));
        let write = |folder: &Path, json: Value| {
            crank_forge::lay::file(&folder.join("package.json"), json.to_string().as_bytes())
        };
        write(&library, serde_json::json!({"name": "lib", "version": version})).unwrap();
        tools::npm(&library, "pack").unwrap();
        let source = format!("file:../lib/lib-{version}.tgz");
        write(&project, serde_json::json!({"name": "app", "dependencies": {"lib": source}}))
            .unwrap();
        tools::npm(&project, "install").unwrap();
        project
    });
    let untouched = ours.join("node_modules/lib/untouched");
    fs::write(&untouched, "").unwrap();
    install(&ours).unwrap();
    assert!(untouched.exists());

    for file in ["package.json", "package-lock.json"] {
        fs::copy(theirs.join(file), ours.join(file)).unwrap();
    }
    install(&ours).unwrap();
    let installed = fs::read_to_string(ours.join("node_modules/lib/package.json")).unwrap();
    assert!(installed.contains("2.0.0"), "{installed}");
}
