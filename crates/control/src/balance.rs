//! Evening out, within each site: zones first, then replicas, then leaders.
//!
//! Every step makes something strictly better and nothing that comes before it worse, so it ends, and
//! nothing moves back and forth.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::layout::{Home, Layout};

/// Takes up to `budget` steps with the kernels that are `free` to take one. Whether it took any.
pub fn even_out(layout: &mut Layout, free: impl Fn(KernelId) -> bool, budget: usize) -> bool {
    let free = |layout: &Layout, kernel| {
        let group = layout.group(kernel);
        free(kernel) && !group.pinned && !group.is_moving()
    };
    // A replica that moves may take a lead with it, so leaders wait until all have arrived.
    let at_rest = |layout: &Layout| layout.homes().all(|home| !home.is_busy);
    spread_over_zones(layout, &free, budget) > 0
        || even_replicas(layout, &free, budget) > 0
        || (at_rest(layout) && (0..budget).take_while(|_| pass_lead(layout, &free)).count() > 0)
}

type Free<'a> = &'a dyn Fn(&Layout, KernelId) -> bool;

fn spread_over_zones(layout: &mut Layout, free: Free, budget: usize) -> usize {
    let mut moves = 0;
    for kernel in layout.groups() {
        let members = layout.group(kernel).wanted.iter();
        let worst = members.map(|&node| layout.present_home(kernel, node)).max();
        if let Some(from) = worst.filter(|_| moves < budget && free(layout, kernel))
            && let Some(to) = layout.best_home(kernel, Some(from.node))
            && to.crowding < from.crowding
            && !to.is_busy
        {
            layout.edit(kernel, |group| group.replace(from.node, to.node));
            moves += 1;
        }
    }
    moves
}

/// Only the fullest nodes that can give do so. Any other might have to be given one back later.
fn even_replicas(layout: &mut Layout, free: Free, budget: usize) -> usize {
    let mut donors: Vec<Home> = layout.homes().copied().collect();
    donors.sort_by_key(|donor| Reverse(donor.load));
    let least = donors.last().map_or(0, |home| home.load);
    let (mut moves, mut level) = (0, least + 2);
    for donor in donors {
        if donor.load < level || moves == budget {
            break;
        }
        let offer = |kernel| {
            let from = layout.present_home(kernel, donor.node);
            let to = layout.best_home(kernel, Some(donor.node))?;
            (to.crowding <= from.crowding && to.load + 2 <= from.load).then_some((to, kernel))
        };
        // A node that leads more than the receiver had better give a lead along with the replica.
        let upsets_leads = |to: &Home, kernel| {
            let has_lead_to_spare = layout.leads(donor.node) > layout.leads(to.node) + 1;
            has_lead_to_spare != (layout.group(kernel).wanted[0] == donor.node)
        };
        let offers = layout.kernels_on(donor.node).filter(|&it| free(layout, it)).filter_map(offer);
        let best =
            offers.min_by_key(|(to, kernel)| (to.load, to.is_busy, upsets_leads(to, *kernel)));
        let Some((to, kernel)) = best else { continue };
        level = donor.load;
        if !to.is_busy {
            layout.edit(kernel, |group| group.replace(donor.node, to.node));
            moves += 1;
        }
    }
    moves
}

/// Takes one lead from a node, and gives one to a node that has at least two fewer. The two may share
/// no kernel, so it searches for the shortest chain of nodes that can each pass one on.
fn pass_lead(layout: &mut Layout, free: Free) -> bool {
    let homes: BTreeSet<NodeId> = layout.homes().map(|home| home.node).collect();
    let levels: BTreeSet<usize> = homes.iter().map(|&node| layout.leads(node)).collect();
    let least = levels.first().copied().unwrap_or(0);
    for level in levels.into_iter().rev().take_while(|&level| level >= least + 2) {
        let givers = homes.iter().copied().filter(|&node| layout.leads(node) >= level);
        let mut frontier: VecDeque<NodeId> = givers.collect();
        // Each node that was reached, and by which kernel.
        let mut reached: BTreeMap<_, _> = frontier.iter().map(|&node| (node, None)).collect();
        while let Some(mut node) = frontier.pop_front() {
            if layout.leads(node) + 2 <= level {
                while let Some(kernel) = reached[&node] {
                    let giver = layout.group(kernel).wanted[0];
                    layout.edit(kernel, |group| group.prefer(node));
                    node = giver;
                }
                return true;
            }
            for kernel in layout.kernels_on(node).filter(|&kernel| free(layout, kernel)) {
                let wanted = &layout.group(kernel).wanted;
                let site = |node| layout.sites().rank(node);
                let may_take = |it: &&NodeId| homes.contains(it) && site(**it) == site(node);
                for &next in wanted.iter().filter(|it| wanted[0] == node && may_take(it)) {
                    reached.entry(next).or_insert_with(|| {
                        frontier.push_back(next);
                        Some(kernel)
                    });
                }
            }
        }
    }
    false
}
