//! An outage of some kernels, while others keep their majority.

use anyhow::Result;
use crank_harness::Cluster;

use crate::clients::{Bystanders, Session};
use crate::record::Entry;

/// Kills a majority of one group for as long as trades that need no such kernel take. It does nothing if
/// every kernel would be down.
pub fn lose_some_kernels(cluster: &mut Cluster, session: &mut Session) -> Result<()> {
    let wire = session.wire.clone();
    let Some((nodes, down)) = aim(&wire.groups.lock()) else { return Ok(()) };
    let mut bystanders = session.runtime.block_on(Bystanders::open(wire.clone(), &down))?;
    eprintln!("          lose_some_kernels {nodes:?} (kernels {down:?})");
    let (at, kind) = (wire.record.now(), "lose_some_kernels".into());
    wire.record.write(&Entry::Fault { at, kind, nodes: nodes.clone() });
    cluster.kill(&nodes)?;
    session.runtime.block_on(bystanders.trade());
    session.adopt(bystanders);
    cluster.restart(&nodes)
}

/// The nodes to kill, and the kernels that this leaves without a majority.
fn aim(groups: &[Vec<u64>]) -> Option<(Vec<u64>, Vec<u32>)> {
    let majorities = groups.iter().flat_map(|group| group.windows(group.len() / 2 + 1));
    let outages = majorities.map(|nodes| {
        let is_lost = |group: &[u64]| {
            2 * group.iter().filter(|node| nodes.contains(node)).count() >= group.len()
        };
        let down = (0..).zip(groups).filter(|(_, group)| is_lost(group)).map(|(kernel, _)| kernel);
        (nodes.to_vec(), down.collect::<Vec<u32>>())
    });
    outages.min_by_key(|(_, down)| down.len()).filter(|(_, down)| down.len() < groups.len())
}
