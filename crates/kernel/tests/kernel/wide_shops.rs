//! A view that answers for a whole actor answers after it has split, however many assets it has, in both languages.

use std::collections::BTreeMap;

use crank_kernel::{ActorId, Answer, BranchResults, KernelId, Query, VALUE_BYTES_MAX};
use serde_json::{Value, json};

use crate::cluster::{Cluster, decode, encode};
use crate::exchange::branch_result;
use crate::network::Weather::Calm;
use crate::shops::{SHOP, order, run, shops, shops_on};
use crate::typescript::typescript;

/// What the results of all branches may have together at a node's door.
const RESULTS_BYTES_MAX: usize = 14 << 20;

fn name(item: usize) -> String {
    format!("item{item:07}")
}

/// Deposits assets until the whole shop's view has no fuel for a further page of them. Gives their number.
fn fill(cluster: &mut Cluster, page: usize) -> usize {
    let fits = |cluster: &Cluster| {
        matches!(cluster.view_bytes(SHOP, "kinds", encode(&())), Answer::View(Ok(_)))
    };
    let change = |cluster: &mut Cluster, first: usize, amount: i64| {
        for chunk in Vec::from_iter(first..first + page).chunks(page / 10) {
            let mut order = order("", 0, 0);
            order["changes"] = chunk.iter().map(|item| json!([name(*item), amount])).collect();
            cluster.call(SHOP, "change", &order).bytes();
            cluster.time.0 += 1_000;
        }
    };
    let mut count = 0;
    while fits(cluster) {
        change(cluster, count, 1_000_000);
        count += page;
    }
    change(cluster, count - page, -1_000_000);
    count - page
}

#[test]
fn a_view_that_takes_nearly_all_fuel_answers_after_a_split_whatever_the_branches_own() {
    for ((mut cluster, _, till), page) in shops(&[]).into_iter().zip([10_000, 1_000]) {
        let count = fill(&mut cluster, page);
        run(&mut cluster, "split");
        (0..150).for_each(|_| cluster.pass_time(25));
        // The first change brings the branch its rights, and the second is made there.
        for chunk in Vec::from_iter(0..count.min(4000)).chunks(200).flat_map(|it| [it; 2]) {
            let mut order = order("", 0, 0);
            order["changes"] = chunk.iter().map(|item| json!([name(*item), -1])).collect();
            cluster.call(&till, "change", &order).bytes();
        }
        assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), count);
    }
}

/// The branches' results are written here, since so many changes would take too long.
#[test]
fn a_view_adds_up_many_branches_that_each_own_the_most_they_may() {
    const KERNELS: usize = 64;
    for (mut cluster, page) in shops_on(KERNELS as u32, &[]).into_iter().zip([10_000, 1_000]) {
        let count = fill(&mut cluster, page);
        run(&mut cluster, "split");
        let Answer::NeedsBranches(read) = cluster.view_bytes(SHOP, "kinds", encode(&())) else {
            panic!("the shop is not split")
        };
        let each = RESULTS_BYTES_MAX / KERNELS / (name(0).len() + 13);
        let part = |branch| {
            let items = (0..each).map(|it| it * (count / each) + branch % (count / each));
            let owned: Vec<_> = items.map(|item| (name(item), 1 << 40)).collect();
            branch_result(&owned)
        };
        let results = (0..KERNELS).map(part).collect();
        let answer = cluster.combine(SHOP, "kinds", BranchResults { read, results });
        let Answer::View(Ok(kinds)) = answer else { panic!("{count} assets: {answer:?}") };
        assert_eq!(decode::<usize>(&kinds), count);
    }
}

#[test]
fn a_branch_owns_no_more_assets_than_a_read_can_carry() {
    let assets = 1200;
    for kernels in [2, 16] {
        for mut cluster in shops_on(kernels, &[]) {
            let till = format!("till/{}", cluster.id_on(1, "till", "t"));
            run(&mut cluster, "split");
            for chunk in Vec::from_iter(0..assets).chunks(8) {
                let mut order = order("", 0, 0);
                order["changes"] =
                    chunk.iter().map(|it| json!([format!("{it:_<1000}"), 1])).collect();
                order["commits"] = true.into();
                let method = if chunk[0] % 16 == 0 { "change" } else { "reserve" };
                cluster.call(&till, method, &order).bytes();
            }
            let Answer::NeedsBranches(read) = cluster.view_bytes(SHOP, "kinds", encode(&())) else {
                panic!("the shop is not split")
            };
            let bytes = cluster.read_branch(SHOP, &read, 1).len();
            let limit = (RESULTS_BYTES_MAX / kernels as usize).min(VALUE_BYTES_MAX);
            assert!((8_000..=limit).contains(&bytes), "{bytes}");
            assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), assets);
        }
    }
}

/// Asks for so many assets that the shop does not own, and is refused.
fn ask_in_vain(cluster: &mut Cluster, count: usize, at_once: usize) {
    for chunk in Vec::from_iter(0..count).chunks(at_once) {
        let mut order = order("", 0, 0);
        order["changes"] = chunk.iter().map(|item| json!([format!("none{item}"), -1])).collect();
        cluster.call(SHOP, "change", &order).failure();
    }
}

#[test]
fn what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_after_the_merge() {
    for ((mut cluster, ..), page) in shops(&[]).into_iter().zip([10_000, 1_000]) {
        let count = fill(&mut cluster, page);
        run(&mut cluster, "split");
        ask_in_vain(&mut cluster, 2 * page, page / 20);
        run(&mut cluster, "merge");
        assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), count);
    }
}

/// The size and the fuel of a branch's part in a read.
fn cost_of_branch(cluster: &Cluster, kernel: usize) -> (usize, u64) {
    let Answer::NeedsBranches(read) = cluster.view_bytes(SHOP, "kinds", encode(&())) else {
        panic!("the shop is not split")
    };
    let (actor, mut fuel) = (ActorId::new("shop", "a"), 0);
    let query = Query::Branch { actor, view: read.view, argument: read.argument };
    match cluster.members[kernel].kernel.query_counting(&query, &mut fuel).unwrap() {
        Answer::Branch(result) => (result.len(), fuel),
        other => panic!("{other:?}"),
    }
}

#[test]
fn what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_before_the_merge() {
    for ((mut cluster, away, _), count) in shops(&[]).into_iter().zip([1_000, 16_000]) {
        run(&mut cluster, "split");
        let cost = cost_of_branch(&cluster, away);
        ask_in_vain(&mut cluster, count, 100);
        assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), 0);
        assert_eq!(cost_of_branch(&cluster, away), cost);
    }
}

#[test]
fn an_actor_can_be_read_after_an_upgrade_to_typescript_whatever_its_branches_own() {
    let [(mut cluster, _, till), _] = shops(&[]);
    run(&mut cluster, "split");
    for (door, change) in [(&*till, 1), (SHOP, -1)] {
        for chunk in Vec::from_iter(0..20_000).chunks(500) {
            let mut order = order("", 0, 0);
            order["changes"] = chunk.iter().map(|item| json!([name(*item), change])).collect();
            cluster.call(door, "change", &order).bytes();
        }
    }
    cluster.deploy(&typescript()).unwrap();
    assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), 0);
}

#[test]
fn odd_names_are_read_and_merged_whether_they_are_owned_or_not() {
    let (longest, zeros) = ("x".repeat(1022), "\0".repeat(511));
    let names = ["", "\0", "\0\u{1}", "a", "a\0", "\u{fffd}", "\u{1f600}", &longest, &zeros];
    for (mut cluster, _, till) in shops(&[]) {
        for owned in [0, 1] {
            run(&mut cluster, "split");
            for (place, name) in names.iter().enumerate() {
                if place % 2 == owned {
                    cluster.call(&till, "change", &order(name, 5, 0)).bytes();
                } else {
                    cluster.call(SHOP, "change", &order(name, -9, 0)).failure();
                }
            }
            let split: Value = cluster.combined(SHOP, "stock");
            run(&mut cluster, "merge");
            assert_eq!(cluster.combined::<Value>(SHOP, "stock")["amounts"], split["amounts"]);
        }
        let stock: Value = cluster.combined(SHOP, "stock");
        assert_eq!(stock["amounts"], json!(BTreeMap::from(names.map(|name| (name, 5)))));
        for name in names {
            assert_eq!(
                cluster.view_bytes(SHOP, "total", encode(&name)),
                Answer::View(Ok(encode(&5)))
            );
        }
    }
}

#[test]
fn typescript_has_the_fuel_for_what_rust_had_sent_to_split_or_merge() {
    let script = typescript();
    for (step, amount) in [("split", i64::MAX), ("merge", 1_000_000)] {
        let mut cluster = Cluster::new(2, &["shops"], Calm, 0);
        let stock = Vec::from_iter((0..7000).map(|item| (item.to_string(), amount)));
        cluster.call(SHOP, "open", &stock).bytes();
        let mut receiver = 1 - cluster.home(&ActorId::new("shop", "a"));
        if step == "merge" {
            run(&mut cluster, "split");
            (0..150).for_each(|_| cluster.pass_time(25));
            receiver = 1 - receiver;
        }
        cluster.network.cut_off = Some(KernelId(receiver as u32));
        cluster.start(SHOP, step, &());
        (0..200).for_each(|_| cluster.step());
        cluster.deploy(&script).unwrap();
        cluster.network.cut_off = None;
        cluster.drain();
        // These need all rights, so the other part must be running.
        for change in [-amount, amount] {
            cluster.call(SHOP, "change", &order("6999", change, 0)).bytes();
        }
    }
}
