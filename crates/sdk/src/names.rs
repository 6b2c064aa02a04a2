//! Checks for names that an actor is given now and will use later, when a bad one could only fail the crank.

use crank_abi::parse_branch_id;

use crate::{Result, ensure, key};

/// The longest id that the kernel allows.
pub(crate) const ID_BYTES_MAX: usize = 255;
/// The longest key of a row that the kernel allows.
const KEY_BYTES_MAX: usize = 1024;

/// Fails if no actor can ever have this id. It does not look for the actor.
pub fn check_id(id: &str) -> Result<()> {
    ensure!(id.len() <= ID_BYTES_MAX, "an id has at most {ID_BYTES_MAX} bytes, not {}", id.len());
    ensure!(parse_branch_id(id).is_none(), "`{id}` is the name of a branch");
    Ok(())
}

/// Fails if no [escrow](crate::Escrow) can ever have an asset of this name.
pub fn check_asset(name: &str) -> Result<()> {
    let excess = key::encode(name).len().saturating_sub(KEY_BYTES_MAX);
    ensure!(excess == 0, "the name is too long for an asset, by {excess} bytes");
    Ok(())
}
