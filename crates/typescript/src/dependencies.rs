//! A project's npm packages. Those that are bundled have the versions that its lock file names.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::{Error, tools};

/// In npm's order.
const LOCK_FILES: [&str; 2] = ["npm-shrinkwrap.json", "package-lock.json"];

/// Installs the locked packages if there are none yet, and fails if one has another version.
///
/// It does not install them again, since npm would first delete them all, and may then have no network.
pub fn prepare(project: &Path) -> Result<(), Error> {
    let Some((root, lock)) = find_lock(project) else { return Ok(()) };
    if root == project && !root.join("node_modules").exists() {
        return tools::npm(root, "ci");
    }
    let locked = locked_versions(&lock);
    // A member's own copy would hide the workspace's.
    let hiding = locked
        .iter()
        .filter(|_| root != project)
        .map(|(folder, wanted)| (project.join(folder), *wanted));
    let hiding = hiding
        .filter(|(own, _)| own.exists() && locked.iter().all(|(it, _)| root.join(it) != *own));
    let all = locked.iter().map(|(folder, wanted)| (root.join(folder), *wanted));
    for (folder, wanted) in all.chain(hiding) {
        let is_linked = folder.ancestors().take_while(|it| *it != root).any(Path::is_symlink);
        // A package that is missing cannot be bundled, and a link is its maker's choice.
        let found = read(&folder.join("package.json")).filter(|_| !is_linked);
        let found = found.as_ref().and_then(|package| package["version"].as_str());
        if let Some(found) = found.filter(|it| plain(it) != plain(wanted)) {
            return Err(Error::StalePackage(format!(
                "{} has version {found}, but the lock file names {wanted}; run `npm ci` in {}",
                folder.display(),
                root.display()
            )));
        }
    }
    Ok(())
}

/// The project's own lock file, or that of the workspace which it is a member of, with its folder.
fn find_lock(project: &Path) -> Option<(&Path, Value)> {
    project.ancestors().find_map(|root| {
        let lock = LOCK_FILES.iter().find_map(|name| read(&root.join(name)))?;
        let member = project.strip_prefix(root).ok()?.to_str()?;
        (root == project || lock["packages"].get(member).is_some()).then_some((root, lock))
    })
}

/// Each package's folder and version. The first form of lock file has no `packages`, and gives some versions as addresses.
fn locked_versions(lock: &Value) -> Vec<(PathBuf, &str)> {
    let (members, folder) = match lock.get("packages") {
        Some(packages) => (packages, ""),
        None => (&lock["dependencies"], "node_modules"),
    };
    let all = members.as_object().into_iter().flatten();
    all.filter_map(|(name, it)| Some((Path::new(folder).join(name), it["version"].as_str()?)))
        .filter(|(path, version)| {
            path.iter().any(|it| it == "node_modules") && !version.contains(':')
        })
        .collect()
}

/// A version as a registry gives it.
fn plain(version: &str) -> &str {
    version.trim_start_matches(['v', '=']).split('+').next().unwrap_or_default()
}

fn read(file: &Path) -> Option<Value> {
    serde_json::from_slice(&fs::read(file).ok()?).ok()
}

#[test]
fn a_package_of_another_version_than_the_locked_one_is_refused() {
    use serde_json::json;

    let third = |version| json!({"packages": {"app": {}, "stale": {}, "node_modules/lib": {"version": version}}});
    let first = |version| json!({"dependencies": {"lib": {"version": version}}});
    for (file, lock, project, is_sound) in [
        ("package-lock.json", third("1.0.0"), "", true),
        ("package-lock.json", third("2.0.0"), "", false),
        ("package-lock.json", third("2.0.0"), "app", false),
        ("package-lock.json", third("2.0.0"), "no-member", true),
        ("package-lock.json", third("1.0.0"), "app", true),
        ("package-lock.json", third("1.0.0"), "stale", false),
        ("package-lock.json", first("1.0.0"), "", true),
        ("npm-shrinkwrap.json", first("2.0.0"), "", false),
    ] {
        let root = tempfile::tempdir().unwrap();
        let write = |name, json: &Value| {
            crank_forge::lay::file(&root.path().join(name), json.to_string().as_bytes()).unwrap();
        };
        write("node_modules/lib/package.json", &json!({"version": "1.0.0+build5"}));
        write("stale/node_modules/lib/package.json", &json!({"version": "0.9.0"}));
        write(file, &lock);
        let outcome = prepare(&root.path().join(project));
        assert_eq!(!matches!(outcome, Err(Error::StalePackage(_))), is_sound, "{lock} {project}");
    }
}
