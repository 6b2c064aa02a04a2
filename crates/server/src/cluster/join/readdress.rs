//! Moves all nodes of a stopped local cluster at once, for `crank dev` on other ports.

use std::collections::BTreeMap;
use std::path::Path;

use crank_control::Map;
use crank_node::NodeId;
use crank_storage::{Claim, FolderError};

use crate::cluster::control::{Incarnation, Latest};

/// Tells each of these data folders that all of them have been moved to these addresses. It does nothing if they
/// know that, and may be repeated after a crash. A folder that is empty or cannot be read is left to its node.
pub fn readdress(nodes: &BTreeMap<NodeId, (&Path, &str)>) -> Result<(), FolderError> {
    let open = |&(path, _): &(&Path, &str)| {
        let claim = path.exists().then(|| Claim::new(path))?.ok()?;
        let saved: (NodeId, Map, Incarnation, Latest) = claim.memo().read().ok()??;
        Some((path.to_owned(), claim, saved))
    };
    let folders = Vec::from_iter(nodes.values().filter_map(open));
    let known = || folders.iter().flat_map(|(_, _, (.., latest))| latest);
    if known().all(|(node, it)| nodes.get(node).is_none_or(|(_, to)| it.address == *to)) {
        return Ok(());
    }
    let move_to = |(&node, (_, address)): (&NodeId, &(&Path, &str))| {
        let latest = known().filter(|it| *it.0 == node).map(|(_, it)| it).max();
        (node, latest.cloned().unwrap_or_default().moved_to(address))
    };
    let moves = Latest::from_iter(nodes.iter().map(move_to));
    for (path, claim, (me, map, own, mut latest)) in folders {
        latest.extend(moves.clone());
        let written = claim.memo().write(&(me, map, own, latest));
        written.map_err(|error| FolderError::Io(path, error))?;
    }
    Ok(())
}
