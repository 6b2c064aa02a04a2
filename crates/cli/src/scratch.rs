//! Temporary folders for copies of a history, which hold all that an auditor's token guards.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

/// One that no other user of this machine can read.
pub fn folder() -> std::io::Result<TempDir> {
    tempfile::Builder::new().prefix("crank-").permissions(Permissions::from_mode(0o700)).tempdir()
}

#[test]
fn only_its_owner_can_enter_it() {
    assert_eq!(folder().unwrap().path().metadata().unwrap().permissions().mode() & 0o077, 0);
}
