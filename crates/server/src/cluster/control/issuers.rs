//! Keeping a seed that can renew certificates. This is checked when a removal is ordered, and again when it ends.

use crank_control::{Map, Standing};
use crank_kernel::{Code, Problem};
use crank_node::NodeId;

use crate::cluster::trust::Trust;

/// The seeds of a secure cluster, each with whether it has just shown the authority's key.
pub async fn seeds(trust: Option<&Trust>) -> Vec<(NodeId, bool)> {
    let Some(trust) = trust else { return Vec::new() };
    trust.witnesses().seeds(trust.is_issuer()).await
}

/// Fails if a seed leaves, and no other would be left to renew certificates.
pub fn spare_last_issuer(
    map: &Map,
    leaver: Option<NodeId>,
    seeds: &[(NodeId, bool)],
) -> Result<(), Problem> {
    let Some(node) = leaver else { return Ok(()) };
    let goes = |seed| {
        let standing = map.node(seed).map(|it| it.standing);
        seed == node || matches!(standing, Some(Standing::Removing | Standing::Removed))
    };
    if seeds.iter().any(|&(seed, has_key)| has_key && !goes(seed)) {
        return Ok(());
    }
    let detail = format!(
        "without node {node} no certificate would be renewed, since no other seed with the authority's \
         key answers; give a member the key, and restart all nodes with that one in --seeds"
    );
    Err(Problem::new(Code::Conflict, detail))
}
