//! A secure node's folders hold all that tokens guard, so it closes them to the machine's other users.
//!
//! It does so at every start, since a cluster may be made secure long after its folders were made.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const GROUP: u32 = 0o070;
const GROUP_WRITES: u32 = 0o020;
const OTHERS: u32 = 0o007;

/// Leaves a folder to its owner alone.
pub fn close(folder: &Path) -> io::Result<()> {
    withdraw(folder, |_| GROUP | OTHERS)
}

/// The same, but a group that may write keeps its access: that is how nodes of several users share a folder.
pub fn close_shared(folder: &Path) -> io::Result<()> {
    withdraw(folder, |mode| if mode & GROUP_WRITES == 0 { GROUP | OTHERS } else { OTHERS })
}

/// Changes nothing unless it must, since only the folder's owner may.
fn withdraw(folder: &Path, unwanted: impl FnOnce(u32) -> u32) -> io::Result<()> {
    let mode = folder.metadata()?.permissions().mode();
    let closed = mode & !unwanted(mode);
    if closed == mode {
        return Ok(());
    }
    fs::set_permissions(folder, Permissions::from_mode(closed)).map_err(|error| {
        let words = format!("cannot close {} to other users: {error}", folder.display());
        io::Error::new(error.kind(), words)
    })
}
