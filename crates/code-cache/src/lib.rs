//! Keeps the machine code of modules on disk, so that a program compiles each once and not at every start.
//!
//! Whoever can write an entry can run code as this user. So the folder must be the user's alone, and it is
//! never inside a data folder, which gets copied, backed up and restored. Nothing here can fail a load: without a
//! usable folder or entry, the module is compiled. See `journal/code-cache.md`.

mod disk_cache;
mod folder;
mod program;
mod turn;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, path};

use crank_sandbox::{Fault, Optimize, Sandbox};

pub use crank_sandbox::Delegate;
pub use program::program_hash;

use crate::disk_cache::DiskCache;

const CACHE_HOME: &str = "XDG_CACHE_HOME";
const SUBFOLDER: &str = "crankworks/code";

/// A sandbox that keeps its machine code in the user's cache folder.
pub fn sandbox(optimize: Optimize) -> Result<Sandbox, Fault> {
    sandbox_in(optimize, candidates().collect())
}

/// The same for a node, whose data folder the cache stays out of.
pub fn node_sandbox(optimize: Optimize, data_folder: &Path) -> Result<Sandbox, Fault> {
    sandbox_in(optimize, candidates().filter(|it| !lies_within(it, data_folder)).collect())
}

fn sandbox_in(optimize: Optimize, candidates: Vec<PathBuf>) -> Result<Sandbox, Fault> {
    Ok(Sandbox::new(optimize)?.with_code_cache(Arc::new(DiskCache::new(candidates))))
}

/// What gives a node's child process the node's cache, and keeps that too out of the data folder.
pub fn child_environment(data_folder: &Path) -> [(&'static str, PathBuf); 1] {
    let usable = cache_home().filter(|it| !lies_within(&it.join(SUBFOLDER), data_folder));
    // No folder can be made in that, so the child takes its second choice.
    [(CACHE_HOME, usable.unwrap_or_else(|| "/dev/null".into()))]
}

fn cache_home() -> Option<PathBuf> {
    let named = env::var_os(CACHE_HOME).map(PathBuf::from).filter(|it| it.is_absolute());
    named.or_else(|| Some(env::home_dir()?.join(".cache")))
}

/// The best first. A service's user often has no home that it can write to.
fn candidates() -> impl Iterator<Item = PathBuf> {
    let temporary = format!("crankworks-code-{}", rustix::process::geteuid().as_raw());
    let folders = cache_home().map(|it| it.join(SUBFOLDER)).into_iter();
    folders.chain([env::temp_dir().join(temporary)]).filter(|it| it.is_absolute())
}

/// `inner` need not exist yet, and either may be reached through a link.
fn lies_within(inner: &Path, outer: &Path) -> bool {
    let Ok(outer) = outer.canonicalize().or_else(|_| path::absolute(outer)) else { return true };
    inner.ancestors().any(|it| it.canonicalize().as_deref().unwrap_or(it).starts_with(&outer))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_inside_the_data_folder_is_found_also_through_a_link() {
        let top = tempfile::tempdir().unwrap();
        let (data, link) = (top.path().join("data"), top.path().join("link"));
        std::fs::create_dir(&data).unwrap();
        std::os::unix::fs::symlink(&data, &link).unwrap();
        assert!(lies_within(&data.join(".cache/code"), &data));
        assert!(lies_within(&link.join(".cache/code"), &data));
        assert!(lies_within(&data.join(".cache/code"), &link));
        assert!(!lies_within(&top.path().join("data-cache"), &data));
    }

    #[test]
    fn a_child_is_given_no_cache_that_lies_in_the_data_folder() {
        let (elsewhere, home) = (tempfile::tempdir().unwrap(), cache_home().unwrap());
        assert_eq!(child_environment(elsewhere.path())[0].1, home);
        let [(_, unusable)] = child_environment(&home);
        assert!(folder::Folder::open(&unusable.join(SUBFOLDER)).is_err());
    }
}
