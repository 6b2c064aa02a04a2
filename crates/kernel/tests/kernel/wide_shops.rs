//! A view that answers for a whole actor answers after it has split, however many assets it has, in both languages.

use crank_kernel::{Answer, BranchResults, Command};
use serde_json::json;

use crate::cluster::{Cluster, decode, encode};
use crate::shops::{SHOP, order, run, shops, shops_on};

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
    let limits = [(10_000, RESULTS_BYTES_MAX), (1_000, 256 << 10)];
    for (mut cluster, (page, bytes)) in shops_on(KERNELS as u32, &[]).into_iter().zip(limits) {
        let count = fill(&mut cluster, page);
        run(&mut cluster, "split");
        let Answer::NeedsBranches(read) = cluster.view_bytes(SHOP, "kinds", encode(&())) else {
            panic!("the shop is not split")
        };
        let each = bytes / KERNELS / (name(0).len() + 13);
        let part = |branch| {
            let items = (0..each).map(|it| it * (count / each) + branch % (count / each));
            let owned: Vec<_> = items.map(|item| (name(item), 1_u64 << 40)).collect();
            encode(&json!({"generation": 1, "pages": 0, "sent": [], "holds": 0, "owned": owned}))
        };
        let results = (0..KERNELS).map(part).collect();
        let answer = cluster.combine(SHOP, "kinds", BranchResults { read, results });
        let Answer::View(Ok(kinds)) = answer else { panic!("{count} assets: {answer:?}") };
        assert_eq!(decode::<usize>(&kinds), count);
    }
}

#[test]
fn a_branch_owns_no_more_assets_than_a_read_can_carry() {
    let limits = [(1200, RESULTS_BYTES_MAX), (200, 256 << 10)];
    for kernels in [2, 16] {
        for (mut cluster, (assets, limit)) in shops_on(kernels, &[]).into_iter().zip(limits) {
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
            assert!((8_000..=limit / kernels as usize).contains(&bytes), "{bytes}");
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

/// This is the known issue `split-view-out-of-fuel`, so the test is expected to fail. TypeScript gets there sooner.
#[test]
#[should_panic(expected = "OutOfFuel")]
fn what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_before_the_merge() {
    let [_, (mut cluster, ..)] = shops(&[]);
    run(&mut cluster, "split");
    ask_in_vain(&mut cluster, 16_000, 100);
    assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), 0);
}

/// This is the known issue `recount-too-large`, so the test is expected to fail.
#[test]
#[should_panic(expected = "a result has")]
fn an_actor_whose_branches_have_handed_over_many_assets_can_be_read_during_a_recovery() {
    let [(mut cluster, ..), _] = shops(&[]);
    let till = format!("till/{}", cluster.id_on(1, "till", "t"));
    for half in [0..600, 600..1200] {
        for (step, door, change) in [("split", &*till, 1), ("merge", SHOP, -1)] {
            run(&mut cluster, step);
            for chunk in Vec::from_iter(half.clone()).chunks(50) {
                let mut order = order("", 0, 0);
                order["changes"] =
                    chunk.iter().map(|it| json!([format!("{it:_<1000}"), change])).collect();
                cluster.call(door, "change", &order).bytes();
                cluster.time.0 += 1_000;
            }
        }
    }
    cluster.pull(SHOP, Command::Pause);
    cluster.lose_a_harmless_batch(0);
    assert_eq!(cluster.combined::<usize>(SHOP, "kinds"), 0);
}
