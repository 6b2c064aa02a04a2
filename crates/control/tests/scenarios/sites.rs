//! Three sites: seats, leaders, and the loss of one.

use std::collections::BTreeSet;

use crank_control::{Order, Policy, Profile, Setting, SitePolicy, Sites, Steward, Survey, Zone};
use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::world::{GRACE_S, World, profile};

fn in_site(number: u64, site: char) -> Profile {
    Profile { zone: Zone { site: site.into(), name: String::new() }, ..profile(number, 1) }
}

impl World {
    /// Each letter is one node's site.
    fn in_sites(seed: u64, sites: &str, kernels: u32, replicas: usize) -> Self {
        let founders = (1..).zip(sites.chars()).map(|(number, site)| in_site(number, site));
        Self::found_by(seed, (founders.collect(), 1), kernels, replicas)
    }

    /// The sites of these nodes, in their order.
    fn sites_of(&self, nodes: &[NodeId]) -> String {
        nodes.iter().map(|&node| &*self.map.node(node).unwrap().profile.zone.site).collect()
    }

    /// The patterns that the kernels have, but for the control kernel.
    fn patterns(&self) -> Vec<String> {
        let groups = self.voters.iter().filter(|(kernel, _)| **kernel != self.map.control());
        Vec::from_iter(BTreeSet::from_iter(groups.map(|(_, (_, voters))| self.sites_of(voters))))
    }

    fn fail_site(&mut self, name: &str) {
        self.down.extend(&Sites::of(&self.map).named(name).unwrap().nodes);
    }

    fn change(&mut self, change: impl Fn(&mut SitePolicy)) -> Result<(), String> {
        let facts = self.map.set_site_policy(change).map_err(|it| it.detail)?;
        self.amend(facts);
        Ok(())
    }

    fn seat(&mut self, counts: [usize; 3]) -> Result<(), String> {
        let replicas = ["a", "b", "c"].map(str::to_owned).into_iter().zip(counts).collect();
        self.amend(self.map.resize_for(&replicas).map_err(|it| it.detail)?);
        self.change(|it| it.replicas.clone_from(&replicas))?;
        Ok(())
    }

    fn may_lose(&mut self) -> String {
        self.may_lose_if(|_| {})
    }

    fn may_lose_if(&mut self, change: impl Fn(&mut Survey)) -> String {
        let mut survey = self.survey();
        change(&mut survey);
        let reports = self.map.site_reports(&survey).into_iter();
        reports.filter(|it| it.needed.is_none()).map(|it| it.name).collect()
    }
}

#[test]
fn no_site_has_a_majority_however_large_it_is_and_the_first_leads() {
    let mut world = World::in_sites(1, "aaaaaaaaaabbc", 20, 5);
    assert_eq!((world.patterns(), world.may_lose()), (vec!["aabbc".into()], "abc".into()));
    let leaders: Vec<_> = (0..20).map(|it| world.voters[&KernelId(it)].1[0]).collect();
    assert!((1..=10).all(|node| leaders.iter().filter(|it| it.0 == node).count() == 2));

    let small = World::in_sites(1, "aaaaabc", 2, 3);
    assert_eq!(small.sites_of(&small.voters[&small.map.control()].1), "abc");
}

#[test]
fn a_site_that_is_down_keeps_its_seats_until_it_is_declared_lost_and_gets_them_back() {
    let mut world = World::in_sites(1, "abcabcabc", 12, 5);
    world.fail_site("a");
    world.rest();
    assert_eq!((world.patterns(), world.moves), (vec!["bbcaa".into()], 0));
    assert_eq!(world.may_lose(), "a");

    world.change(|it| _ = it.lost.insert("a".into())).unwrap();
    world.step();
    assert!(world.moves > 2, "it waits neither for the grace nor for the ration");
    world.rest();
    world.check_even();
    assert_eq!((world.patterns(), world.may_lose()), (vec!["bbccc".into()], "ba".into()));

    world.down.clear();
    world.rest();
    assert_eq!(world.patterns(), ["bbccc"]);
    world.change(|it| it.lost.clear()).unwrap();
    world.rest();
    world.check_even();
    assert_eq!((world.patterns(), world.may_lose()), (vec!["aabbc".into()], "abc".into()));
}

#[test]
fn a_dead_node_is_healed_only_within_its_site_and_holds_up_no_other() {
    let mut world = World::in_sites(1, "aaabbbcaaabbb", 6, 5);
    world.down.extend([NodeId(7), NodeId(1)]);
    world.rest();
    assert_eq!((world.patterns(), world.may_lose()), (vec!["aabbc".into()], "c".into()));
    assert_eq!(world.map.held_by(NodeId(1)).count(), 0);
}

#[test]
fn the_policy_places_replicas_and_leaders() {
    let mut world = World::in_sites(1, "abcabcabc", 6, 3);
    world.seat([1, 2, 2]).unwrap();
    world.change(|it| it.lead = vec!["c".into(), "a".into()]).unwrap();
    world.rest();
    world.check_even();
    assert_eq!(world.patterns(), ["ccabb"]);
}

#[test]
fn whatever_would_give_a_site_a_majority_is_refused() {
    let mut world = World::in_sites(1, "aaaabc", 2, 3);
    assert!(world.seat([3, 1, 1]).unwrap_err().contains("site a would have a majority"));
    assert!(world.seat([2, 2, 1]).unwrap_err().contains("site b has 1"));
    assert!(world.change(|it| it.lead = vec!["x".into()]).unwrap_err().contains("are a, b, c"));
    for order in [
        Order::Resize(None, 5),
        Order::Drain(NodeId(5)),
        Order::Remove(NodeId(6)),
        Order::Move(KernelId(0), NodeId(6), NodeId(4)),
    ] {
        assert!(order.facts(&world.map).unwrap_err().detail.contains("site"), "{order:?}");
    }
    assert!(world.map.admit(&profile(7, 1)).unwrap_err().detail.contains("--site"));
}

#[test]
fn a_cluster_takes_up_sites_once_its_last_node_names_one() {
    let mut world = World::found(1, (6, 1), 4, 3);
    for (number, site) in (1..).zip("aaabbc".chars()) {
        assert!(Sites::of(&world.map).is_empty());
        world.amend(world.map.renew(NodeId(number), &in_site(number, site)).unwrap());
        world.rest();
    }
    assert_eq!(world.patterns(), ["abc"]);
}

/// The voters are always a list that was once wanted, so it is enough to look at those.
#[test]
fn no_story_gives_a_site_half_of_any_group_even_for_one_step() {
    for seed in 0..150 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::in_sites(seed, "abcabcabcab", random.u32(1..12), 3);
        for turn in 0..30 {
            let (node, other) = (NodeId(random.u64(1..=11)), NodeId(random.u64(1..=11)));
            let kernel = KernelId(random.u32(..world.map.control().0));
            let mut orders = Vec::new();
            match random.u8(..9) {
                0 => world.amend(world.map.admit(&in_site(100 + turn, 'c')).unwrap()),
                1 => _ = world.down.insert(node),
                2 => world.down.clear(),
                3 => world.steward = Steward::default(),
                4 => _ = world.seat(random.choice([[1, 1, 1], [2, 2, 1], [1, 2, 2]]).unwrap()),
                5 => orders.push([Order::Drain(node), Order::Activate(node)][random.usize(..2)]),
                6 => orders.extend([Order::Move(kernel, node, other), Order::Unpin(kernel)]),
                7 => orders.push(Order::Resize(Some(kernel), [3, 5][random.usize(..2)])),
                _ => orders.push(Order::Remove(node)),
            }
            orders.into_iter().for_each(|it| world.amend(it.facts(&world.map).unwrap_or_default()));
            for _ in 0..random.u32(..GRACE_S) {
                world.step();
                for (kernel, group) in world.map.groups() {
                    let sites = world.sites_of(&group.wanted);
                    let most = sites.chars().map(|it| sites.matches(it).count()).max().unwrap();
                    assert!(2 * most < sites.len(), "seed {seed}: kernel {kernel} is in {sites}");
                }
            }
        }
        world.down.clear();
        world.rest();
        println!("seed {seed}");
        world.check_even();
    }
}

impl World {
    fn with_standbys(sites: &str) -> Self {
        let mut world = Self::in_sites(1, sites, 8, 3);
        world.change(|it| it.standby = Some("b".into())).unwrap();
        world.rest();
        world
    }

    /// The sites of every kernel's standbys, which must be the same for all.
    fn standbys(&self) -> String {
        let kernels = (0..self.map.control().0).map(KernelId);
        let all =
            BTreeSet::from_iter(kernels.map(|it| self.sites_of(&self.map.standbys(it).nodes)));
        Vec::from_iter(all).join(" or ")
    }

    fn switch(&mut self, name: &str) -> Result<(), String> {
        let survey = self.survey();
        let facts = self.map.switch_to(name, &survey).map_err(|it| it.detail)?;
        self.amend(facts);
        Ok(())
    }
}

#[test]
fn voters_and_standbys_change_places_at_a_switch_and_only_while_all_are_ready() {
    let mut world = World::with_standbys("abababab");
    assert_eq!((world.patterns(), world.standbys()), (vec!["aaa".into()], "bbb".into()));
    assert_eq!(world.may_lose(), "ab");
    assert!(
        [2, 4, 6, 8].iter().all(|&it| (6..=7).contains(&world.map.held_by(NodeId(it)).count()))
    );

    world.down.insert(NodeId(2));
    assert!(world.switch("b").unwrap_err().contains("node 2 that is not ready"));
    world.rest();
    world.switch("b").and_then(|()| world.switch("b")).unwrap();
    world.rest();
    assert_eq!((world.patterns(), world.standbys()), (vec!["bbb".into()], "aaa".into()));
    assert_eq!(world.map.standbys(KernelId(0)).max_lag_ms, Some(0));
    assert_eq!(world.map.standbys(world.map.control()).max_lag_ms, None);
}

#[test]
fn the_voters_site_is_needed_while_the_standbys_lack_its_history() {
    let mut world = World::with_standbys("ababab");
    let mut survey = world.survey();
    for node in [2, 4] {
        let replicas = survey.nodes.get_mut(&NodeId(node)).unwrap();
        replicas.get_mut(&KernelId(0)).unwrap().has_history = false;
    }
    let needed = world.map.site_reports(&survey).swap_remove(0).needed;
    assert_eq!(needed.unwrap(), "the standbys of kernel 0 are not ready");

    world.gaps.insert(KernelId(0));
    assert_eq!(world.may_lose(), "ab", "a gap that all have is no reason to wait");
}

#[test]
fn a_recovery_keeps_the_standbys_and_their_bound_unless_it_promotes_them() {
    let World { map, .. } = World::with_standbys("ababab");
    let after = |dead: &[u64]| {
        let generation = crank_kernel::Generation { number: 1, id: 1 };
        let next =
            map.succeeded_by(generation, &dead.iter().copied().map(NodeId).collect(), Vec::new());
        let standbys = next.standbys(KernelId(0));
        (standbys.nodes.len(), standbys.max_lag_ms, next.epoch(KernelId(0)))
    };
    assert_eq!([after(&[1, 3]), after(&[1, 3, 4])], [(3, Some(0), 0), (2, Some(0), 0)]);
    assert_eq!([after(&[1, 3, 5]), after(&[2, 4, 6])], [(0, None, 0); 2]);
}

#[test]
fn only_an_operator_lifts_the_bound_and_it_returns_once_the_standbys_have_caught_up() {
    let mut world = World::with_standbys("ababab");
    let bound = |world: &World| world.map.standbys(KernelId(0)).max_lag_ms;
    world.fail_site("b");
    world.rest();
    assert_eq!((bound(&world), world.may_lose()), (Some(0), "b".into()));
    assert!(world.change(|it| _ = it.lost.insert("a".into())).unwrap_err().contains("site:a"));

    world.change(|it| _ = it.lost.insert("b".into())).unwrap();
    world.step();
    assert_eq!((bound(&world), world.standbys()), (None, String::new()));
    world.down.clear();
    world.change(|it| it.lost.clear()).unwrap();
    while bound(&world).is_none() {
        assert_eq!(world.may_lose(), "b");
        world.step();
    }
    let standbys = world.map.standbys(KernelId(0));
    assert!(standbys.nodes.len() - standbys.joining.len() >= 2);
}

#[test]
fn a_drain_replaces_one_standby_at_a_time_and_leaves_each_site_enough_nodes() {
    let mut world = World::with_standbys("aaabbbbbb");
    (4..=6).for_each(|node| world.order(Order::Remove(NodeId(node))));
    for node in [1, 7] {
        assert!(Order::Drain(NodeId(node)).facts(&world.map).is_err());
    }
    while world.map.nodes().count() > 6 {
        world.step();
        assert!(world.map.groups().all(|(it, _)| world.map.standbys(it).joining.len() <= 1));
    }
    assert_eq!(world.standbys(), "bbb");
}

#[test]
fn a_site_is_needed_while_a_disk_in_another_is_full() {
    let mut world = World::in_sites(1, "abc", 2, 3);
    world.full.insert(NodeId(2));
    assert_eq!(world.may_lose(), "b", "only one replica with room would be left");

    let mut world = World::with_standbys("ababab");
    world.full.extend([NodeId(2), NodeId(4)]);
    assert_eq!(world.may_lose(), "b");
    assert!(world.switch("b").unwrap_err().contains("room"));
}

#[test]
fn a_site_is_needed_while_the_link_between_the_others_is_cut() {
    let cut =
        |one, other| move |it: &mut Survey| _ = it.unreached.insert((NodeId(one), NodeId(other)));
    assert_eq!(World::in_sites(1, "abc", 2, 3).may_lose_if(cut(3, 2)), "bc");
    assert_eq!(
        World::in_sites(1, "abcab", 2, 5).may_lose_if(cut(3, 2)),
        "abc",
        "node 5 reaches both"
    );
}

#[test]
fn a_site_is_needed_while_it_alone_has_the_history() {
    let forget = |survey: &mut Survey| {
        for node in [2, 3] {
            let replicas = survey.nodes.get_mut(&NodeId(node)).unwrap();
            replicas.get_mut(&KernelId(0)).unwrap().has_history = false;
        }
    };
    assert_eq!(World::in_sites(1, "abc", 2, 3).may_lose_if(forget), "bc");
}

#[test]
fn the_leaders_site_is_needed_while_another_lacks_their_settings() {
    let allow = |nodes: &'static [u64]| {
        let setting = Setting { flag: "--allow-outbound".into(), entry: "=http://pay".into() };
        move |survey: &mut Survey| {
            survey.settings.extend(nodes.iter().map(|&it| (NodeId(it), [setting.clone()].into())));
        }
    };
    assert_eq!(World::in_sites(1, "abc", 2, 3).may_lose_if(allow(&[1, 2])), "bc");
    let mut world = World::with_standbys("aaabbb");
    assert_eq!(world.may_lose_if(allow(&[1, 2, 3, 4, 5, 6])), "ab");
    assert_eq!(world.may_lose_if(allow(&[1, 2, 3, 4, 5])), "b");
    let mut survey = world.survey();
    allow(&[1, 2, 3])(&mut survey);
    assert!(world.map.switch_to("b", &survey).unwrap_err().detail.contains("--allow-outbound"));
}

#[test]
fn a_drain_keeps_a_sound_standby_while_another_is_down() {
    let mut world = World::with_standbys("aaabbbbb");
    let before = world.map.standbys(KernelId(0)).nodes;
    world.down.insert(before[0]);
    world.order(Order::Drain(before[1]));
    for _ in 0..GRACE_S {
        world.step();
        let now = world.map.standbys(KernelId(0));
        let is_sound = |it: &&NodeId| !now.joining.contains(it) && !world.down.contains(it);
        assert!(now.nodes.iter().filter(is_sound).count() >= 2, "a sound standby was given up");
    }
    world.rest();
    assert_eq!((world.standbys(), world.map.held_by(before[1]).count()), ("bbb".into(), 0));
}

#[test]
fn standbys_are_rebuilt_though_all_have_died_and_their_kernels_wait() {
    let mut world = World::with_standbys("aaabbb");
    world.fail_site("b");
    (7..=9).for_each(|it| world.amend(world.map.admit(&in_site(it, 'b')).unwrap()));
    world.rest();
    assert!((4..=6).all(|node| world.map.held_by(NodeId(node)).count() == 0));
    assert_eq!((world.standbys(), world.may_lose()), ("bbb".into(), "ab".into()));
}

#[test]
fn a_standby_whose_copy_hangs_is_begun_again_elsewhere() {
    let mut world = World::with_standbys("aaabbb");
    world.hung.insert(NodeId(7));
    (7..=8).for_each(|it| world.amend(world.map.admit(&in_site(it, 'b')).unwrap()));
    world.order(Order::Set(Policy { balance: false, ..*world.map.policy() }));
    world.order(Order::Drain(NodeId(4)));
    (0..GRACE_S * 40).for_each(|_| _ = world.step());
    assert_eq!(world.map.held_by(NodeId(4)).count(), 0);
}

#[test]
fn an_operator_moves_a_standby_within_its_site() {
    let mut world = World::with_standbys("aaabbbb");
    let (kernel, before) = (KernelId(0), world.map.standbys(KernelId(0)).nodes);
    let spare = (4..=7).map(NodeId).find(|node| !before.contains(node)).unwrap();
    for order in [Order::Move(kernel, NodeId(1), spare), Order::Move(kernel, spare, NodeId(1))] {
        assert!(order.facts(&world.map).unwrap_or_default().is_empty());
    }
    world.order(Order::Move(kernel, before[0], spare));
    assert_eq!(world.map.standbys(kernel).leaving, [before[0]]);
    world.rest();
    assert_eq!(world.map.standbys(kernel).nodes, [spare, before[1], before[2]]);
}

#[test]
fn standbys_follow_the_number_of_replicas() {
    let mut world = World::with_standbys("aaaaabbbbb");
    for (size, standbys) in [(5, "bbbbb"), (3, "bbb")] {
        world.order(Order::Resize(None, size));
        world.rest();
        assert_eq!((world.standbys(), world.may_lose()), (standbys.into(), "ab".into()));
    }
}

#[test]
fn a_halted_standby_is_repaired() {
    let mut world = World::with_standbys("ababab");
    world.order(Order::Set(Policy { repair_halted: true, ..*world.map.policy() }));
    world.halted.insert((NodeId(2), KernelId(0)));
    world.rest();
    assert!(world.halted.is_empty(), "it stays halted");
}

#[test]
fn a_mistyped_site_is_refused() {
    let world = World::with_standbys("ababab");
    assert!(world.map.check_profile(&in_site(7, 'x')).is_err(), "a third site is let in");
    let three = World::in_sites(1, "abc", 2, 3).map;
    assert_eq!(['B', 'b', 'd'].map(|it| three.admit(&in_site(4, it)).is_ok()), [false, true, true]);

    let generation = crank_kernel::Generation { number: 1, id: 1 };
    let promoted = world.map.succeeded_by(generation, &[1, 3, 5].map(NodeId).into(), Vec::new());
    assert_eq!(['a', 'x'].map(|it| promoted.admit(&in_site(7, it)).is_ok()), [true, false]);
}

#[test]
fn a_node_that_is_shut_out_at_once_gives_no_site_a_majority() {
    let mut world = World::in_sites(1, "aaaabbc", 2, 5);
    let survey = world.survey();
    assert!(world.expel(5, &survey));
    world.rest();
    assert_eq!(world.patterns()[0].matches('a').count(), 2);
}

#[test]
fn a_site_that_has_a_majority_for_want_of_nodes_elsewhere_is_still_healed() {
    let mut world = World::in_sites(1, "aaaaab", 2, 5);
    world.amend(world.map.admit(&in_site(7, 'c')).unwrap());
    world.rest();
    let dead = world.map.group(KernelId(0)).unwrap().wanted[0];
    world.down.insert(dead);
    world.rest();
    assert_eq!((world.patterns(), world.map.held_by(dead).count()), (vec!["aaabc".into()], 0));
}

#[test]
fn a_switch_that_stands_half_way_can_be_taken_back_and_no_site_is_given_up_meanwhile() {
    let mut world = World::with_standbys("ababab");
    world.switch("b").unwrap();
    while !world.patterns().contains(&"bbb".into()) {
        world.step();
    }
    world.down.insert(NodeId(6));
    world.rest();
    assert_eq!(world.patterns(), ["aaa", "bbb"]);
    for site in ["a", "b"] {
        let refusal = world.change(|it| _ = it.lost.insert(site.into())).unwrap_err();
        assert!(refusal.contains("a switch is under way"), "{refusal}");
    }
    world.switch("a").unwrap();
    world.rest();
    assert_eq!((world.patterns(), world.standbys()), (vec!["aaa".into()], "bbb".into()));
    assert!(!world.map.is_switching());
    assert_eq!(world.map.standbys(KernelId(0)).max_lag_ms, Some(0));
}
