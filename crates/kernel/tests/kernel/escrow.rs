//! An actor splits and merges by a rule of the log, and a failure leaves nothing to undo in its escrow.

use std::collections::BTreeMap;

use crank_kernel::{Answer, BranchResults, KernelId};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, actor, decode, encode};
use crate::exchange::{terms, verdict};
use crate::network::Weather::{Calm, Stormy};
use crate::shops::{order, run, shops};

const STOCK: &str = "stock/s";

fn stocked(kernels: u32, items: u64) -> Cluster {
    let mut cluster = Cluster::new(kernels, &["traps"], Calm, 0);
    cluster.call(STOCK, "open", &items).bytes();
    cluster
}

/// Orders single items on every kernel in turn. Gives each split and merge, with its time from the start.
fn order_at(cluster: &mut Cluster, per_second: u64, seconds: u64) -> Vec<(bool, u64)> {
    let (began_ms, mut turns) = (cluster.time.0, Vec::new());
    let mut was_split = cluster.has_branches(STOCK, "totals");
    for order in 1..=per_second * seconds {
        let shop = cluster.id_on(order as usize % cluster.members.len(), "stock", "shop");
        cluster.call(&format!("stock/{shop}"), "order", &("s", 1)).bytes();
        cluster.time.0 = cluster.time.0.max(began_ms + order * 1000 / per_second);
        if cluster.has_branches(STOCK, "totals") != was_split {
            was_split = !was_split;
            turns.push((was_split, cluster.time.0 - began_ms));
        }
    }
    turns
}

#[test]
fn an_actor_splits_when_hot_merges_when_cool_and_does_not_flap() {
    let mut cluster = stocked(2, 1_000_000);
    let mut left = 1_000_000;
    let mut run = |per_second, seconds| {
        left -= per_second * seconds;
        order_at(&mut cluster, per_second, seconds)
    };
    assert_eq!(run(70, 3), []);
    assert!(matches!(run(100, 2)[..], [(true, ..=1000)]));
    // Rates about the one that splits it, and then just above the one that merges it.
    for (per_second, seconds) in [(70, 4), (90, 4), (70, 4), (12, 35)] {
        assert_eq!(run(per_second, seconds), []);
    }
    assert!(matches!(run(8, 25)[..], [(false, ..=21_000)]));
    for (per_second, seconds) in [(12, 15), (8, 15), (70, 2)] {
        assert_eq!(run(per_second, seconds), []);
    }
    assert!(matches!(run(100, 2)[..], [(true, ..=1000)]));

    // It also merges when nothing at all comes.
    (0..2).for_each(|_| cluster.pass_time(10_000));
    assert!(!cluster.has_branches(STOCK, "totals"));
    assert_eq!(cluster.combined::<(u64, u64)>(STOCK, "totals"), (left, 0));
    cluster.assert_no_incidents();
    // Kernels that are restored from checkpoints on the way split and merge in the same batches.
    cluster.assert_replays(97);
}

#[test]
fn an_actor_whose_changes_are_costly_splits_far_below_its_rate() {
    for (turns, splits) in [(0, false), (10_000_000, true)] {
        let mut cluster = stocked(2, 1000);
        for _ in 0..12 {
            cluster.call(STOCK, "toil", &turns).bytes();
            cluster.pass_time(40);
        }
        assert_eq!(cluster.has_branches(STOCK, "totals"), splits, "{turns} turns");
    }
}

#[test]
fn a_change_that_waits_takes_no_crank_until_it_can_be_decided() {
    let mut cluster = stocked(3, 60);
    cluster.call(STOCK, "split", &()).bytes();
    cluster.drain();
    let home = cluster.home(&actor(STOCK));
    // The home has 30 items, and each branch 10.
    cluster.network.cut_off = Some(KernelId((home as u32 + 1) % 3));
    let [all, most] = [60, 50].map(|items| cluster.start(STOCK, "take", &items));
    cluster.wait(most).bytes();
    (0..30).for_each(|_| cluster.step());
    let before = cluster.members[home].log.len();
    for _ in 0..10 {
        cluster.time.0 += 1_000;
        (0..6).for_each(|_| cluster.step());
    }
    assert!(cluster.members[home].log[before..].iter().all(|(_, it)| it.deliveries == 0));
    cluster.network.cut_off = None;
    assert!(cluster.wait(all).failure().message.contains("too little items"));
    cluster.assert_replays(1);
}

#[test]
fn an_actor_on_a_lone_kernel_stays_whole_and_one_split_by_hand_stays_split() {
    assert_eq!(order_at(&mut stocked(1, 1000), 200, 2), []);

    let mut cluster = stocked(2, 1000);
    cluster.call(STOCK, "split", &()).bytes();
    assert_eq!(order_at(&mut cluster, 1, 60), []);
}

#[test]
fn a_refusal_that_is_passed_on_after_a_recall_is_failed_and_not_stalled() {
    for kernel in [None, Some(0), Some(1), Some(2)] {
        let mut cluster = stocked(3, 60);
        cluster.call(STOCK, "split", &()).bytes();
        cluster.drain();
        let shop = kernel.map(|kernel| format!("stock/{}", cluster.id_on(kernel, "stock", "shop")));
        let mut take = |items: i64| match &shop {
            None => cluster.call(STOCK, "take", &items),
            Some(shop) => cluster.call(shop, "order", &("s", items)),
        };
        for items in [61, 61, i64::MAX] {
            assert!(take(items).failure().message.contains("too little items"));
        }
        assert!(take(-i64::MAX).failure().message.contains("overflow"));
        take(60).bytes();
        take(1).failure();
        assert_eq!(cluster.combined::<(u64, u64)>(STOCK, "totals"), (0, 0));
        cluster.assert_no_incidents();
    }
}

#[test]
fn a_handler_that_has_undone_its_effects_is_failed_and_keeps_its_last_crank() {
    let mut cluster = stocked(1, 5);
    assert_eq!(cluster.call(STOCK, "waver", &true).failure().message, "no, after all");
    assert_eq!(cluster.combined::<(u64, u64)>(STOCK, "totals"), (5, 0));
    cluster.assert_no_incidents();

    cluster.call(STOCK, "waver", &false).stall();
    assert_eq!(cluster.combined::<(u64, u64)>(STOCK, "totals"), (5, 1));
}

#[test]
fn a_view_may_read_several_totals() {
    let mut cluster = stocked(3, 60);
    cluster.call(STOCK, "split", &()).bytes();
    cluster.drain();
    let shop = cluster.id_on(1, "stock", "shop");
    cluster.call(&format!("stock/{shop}"), "order", &("s", 1)).bytes();
    let mut answer = cluster.view_bytes(STOCK, "items_and_others", encode(&()));
    for _ in 0..3 {
        let Answer::NeedsBranches(read) = answer else { break };
        let results = (0..3).map(|kernel| cluster.read_branch(STOCK, &read, kernel)).collect();
        answer = cluster.combine(STOCK, "items_and_others", BranchResults { results, read });
    }
    assert_eq!(answer, Answer::View(Ok(encode(&(59, 0)))));
}

#[test]
fn a_firm_splits_within_a_second_of_becoming_hot_with_its_trades_running() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let hot = cluster.open_firm(0, (3000, 0), false);
    let sellers = [0, 1, 2].map(|kernel| cluster.open_firm(kernel, (0, 1000), false));
    let contracts = [0, 1, 2].map(|kernel| cluster.open_contract(kernel, &hot, &sellers[kernel]));
    let mut tickets = Vec::new();
    for _ in 0..500 {
        tickets.extend(contracts.iter().map(|contract| cluster.offer(contract, 1, 2)));
        (0..2).for_each(|_| cluster.step());
    }
    let is_split = |firm| cluster.has_branches(&format!("firm/{firm}"), "cash");
    assert!(is_split(&hot) && !sellers.iter().any(is_split));
    assert!(tickets.into_iter().all(|ticket| verdict(&cluster.wait(ticket)) == "settled"));
    assert_eq!(cluster.books(&hot), (0, 1500, 0));
}

#[test]
fn a_split_or_merge_that_is_repeated_or_comes_during_a_merge_changes_nothing() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let id = cluster.open_firm(1, (100, 100), false);
    let firm = format!("firm/{id}");
    let mut at_once = |methods: &[&str]| {
        let tickets: Vec<_> = methods.iter().map(|it| cluster.start(&firm, it, &())).collect();
        let said = |ticket| match format!("{:?}", cluster.wait(ticket)).contains("Returned") {
            true => "done".to_owned(),
            false => cluster.wait(ticket).failure().message.replace(&firm, "it"),
        };
        tickets.into_iter().map(said).collect::<Vec<_>>()
    };
    assert_eq!(
        at_once(&["merge", "split", "split"]),
        ["it is not split", "done", "it is already split"]
    );
    let said = at_once(&["merge", "merge", "split"]);
    assert!(
        said[0] == "done" && said[1..].iter().all(|it| it.contains("middle of a merge")),
        "{said:?}"
    );
    // The branches of this split have yet to open when the merge begins.
    assert_eq!(at_once(&["merge", "split", "merge"]), ["it is not split", "done", "done"]);
    assert!(!cluster.has_branches(&firm, "cash"));
    assert_eq!(cluster.books(&id), (100, 100, 0));

    for method in ["split", "merge"] {
        assert!(cluster.call("firm/ghost", method, &()).failure().message.contains("not exist"));
    }
    cluster.assert_no_incidents();
}

/// Its accounts take several messages, and each must fit a crank's fuel.
#[test]
fn a_firm_with_very_many_symbols_splits_and_merges() {
    let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
    let holdings: BTreeMap<_, _> =
        (0..20_000).map(|it| (format!("{it:x}"), i64::MAX / 2)).collect();
    cluster.call("firm/f", "open", &json!({"cash": 7, "holdings": holdings})).bytes();
    let before: Value = cluster.combined("firm/f", "balance");
    for method in ["split", "merge"] {
        cluster.call("firm/f", method, &()).bytes();
        cluster.drain();
        cluster.assert_no_incidents();
        assert!(cluster.combined::<Value>("firm/f", "balance") == before);
    }
}

/// A firm on kernel 0 with 2,000 symbols, of which `ZINC` is the last, and a contract on kernel 1 in which it sells that.
fn wide_firm(cluster: &mut Cluster) -> (String, String) {
    let id = cluster.id_on(0, "firm", "wide");
    let mut holdings: BTreeMap<_, _> = (1..2000).map(|it| (format!("A{it:04}"), 600)).collect();
    holdings.insert("ZINC".into(), 600);
    cluster
        .call(&format!("firm/{id}"), "open", &json!({"cash": 600, "holdings": holdings}))
        .bytes();
    let mut terms = terms(&cluster.open_firm(1, (1000, 0), false), &id);
    terms["symbol"] = "ZINC".into();
    let contract = format!("contract/{}", cluster.id_on(1, "contract", "zinc"));
    cluster.call(&contract, "open", &terms).bytes();
    (format!("firm/{id}"), contract)
}

#[test]
fn a_wide_firm_lends_a_symbol_only_to_the_branch_that_trades_it() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let (firm, contract) = wide_firm(&mut cluster);
    cluster.call(&firm, "split", &()).bytes();
    cluster.drain();
    let accounts = |cluster: &Cluster, kernel: usize| {
        let branch = actor(&format!("{firm}@branch-{kernel}"));
        let rows = cluster.members[kernel].kernel.actor_state(&branch, usize::MAX).unwrap().rows;
        rows.iter().filter(|(map, ..)| map == "escrow_empty").count()
    };
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    assert_eq!([0, 1, 2].map(|kernel| accounts(&cluster, kernel)), [0, 2, 0]);

    // No other kernel has to be asked before the firm can refuse.
    cluster.network.cut_off = Some(KernelId(2));
    assert!(cluster.trade(&contract, 600, 1).contains("short of"));
    cluster.network.cut_off = None;
    (0..100).for_each(|_| {
        cluster.pass_time(100);
        assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    });

    // The branch has the symbol's rights again, so it needs no home.
    cluster.pause_home_alone(&firm);
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    cluster.assert_no_incidents();
}

#[test]
fn a_wide_actors_branches_need_no_home_for_any_asset_that_was_plentiful_when_it_split() {
    let amount = |item| if item == 39 { 100 } else { 1_000_000 };
    let stock = Vec::from_iter((0..100).map(|item| (format!("item{item:03}"), amount(item))));
    let [(mut cluster, away, till), _] = shops(&stock);
    run(&mut cluster, "split");
    cluster.network.cut_off = Some(KernelId(1 - away as u32));
    for (item, change) in [0, 8, 38, 99, 39].into_iter().flat_map(|item| [(item, -1), (item, 2)]) {
        let ticket = cluster.start(&till, "change", &order(&stock[item].0, change, 0));
        (0..30).for_each(|_| cluster.step());
        assert_eq!(cluster.fate(ticket).is_open(), item == 39, "{item}");
    }
}

#[test]
fn answers_are_exact_whatever_comes_between_a_split_and_the_first_use_of_a_symbol() {
    for (seed, event) in (0..).zip(["sale", "merge", "resplit"]) {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let (firm, contract) = wide_firm(&mut cluster);
        let mut expected: Value = cluster.combined(&firm, "balance");
        cluster.call(&firm, "split", &()).bytes();
        cluster.pass_time(25);
        (0..2).for_each(|_| cluster.pass_time(25));
        match event {
            "sale" => {}
            "merge" => _ = cluster.call(&firm, "merge", &()).bytes(),
            "resplit" => ["merge", "split"].into_iter().for_each(|method| {
                cluster.call(&firm, method, &()).bytes();
            }),
            _ => unreachable!(),
        }
        cluster.drain();
        // The second sale has the symbol recalled.
        assert_eq!(cluster.trade(&contract, 1, 1), "settled", "{event}");
        assert!(cluster.trade(&contract, 600, 1).contains("short of"), "{event}");
        (0..60).for_each(|_| cluster.pass_time(25));
        assert_eq!(cluster.trade(&contract, 599, 1), "settled", "{event}");
        assert!(cluster.trade(&contract, 1, 1).contains("short of"), "{event}");
        expected["cash"] = 1200.into();
        expected["holdings"].as_object_mut().unwrap().remove("ZINC");
        assert!(cluster.combined::<Value>(&firm, "balance") == expected, "{event}");
    }
}

/// The change that makes a firm hot also pays for sending the names of its assets to every kernel.
#[test]
fn a_firm_with_long_symbols_splits_on_many_kernels_and_fails_no_trade() {
    let mut cluster = Cluster::new(128, &["tidewater-five"], Calm, 0);
    let mut holdings: BTreeMap<_, _> = (0..600).map(|it| (format!("Z{it:0999}"), 9999)).collect();
    holdings.insert("ACME".into(), 9999);
    cluster.call("firm/f", "open", &json!({"cash": 9999, "holdings": holdings})).bytes();
    cluster.call("contract/f:c", "open", &terms("f", "f")).bytes();
    // One window has more than half of them, wherever it begins.
    let tickets: Vec<_> = (0..1100).map(|_| cluster.offer("contract/f:c", 1, 1)).collect();
    tickets.into_iter().for_each(|ticket| assert_eq!(verdict(&cluster.wait(ticket)), "settled"));
    assert!(cluster.has_branches("firm/f", "cash"));
    assert_eq!(cluster.books("f"), (9999, 9999, 0));
    cluster.assert_no_incidents();
}

/// The branches' results are written here, since half a million trades would take too long.
#[test]
fn a_balance_adds_up_2000_symbols_from_each_of_256_branches() {
    let mut cluster = Cluster::new(256, &["tidewater"], Calm, 0);
    let name = format!("firm/{}", cluster.open_firm(0, (7, 0), true));
    let Answer::NeedsBranches(read) = cluster.view_bytes(&name, "balance", encode(&())) else {
        panic!("{name} is not split")
    };
    let part = |branch| {
        // Each lacks a few, and not the same ones.
        let symbols = (0..2000).filter(|symbol| symbol % 256 != branch);
        let owned: Vec<_> = symbols.map(|it| (format!("shares/SYM{it:04}"), 300 + it)).collect();
        crate::exchange::branch_result(&owned)
    };
    let results = (0..256).map(part).collect();
    let answer = cluster.combine(&name, "balance", BranchResults { read, results });
    let Answer::View(Ok(balance)) = answer else { panic!("{answer:?}") };
    let expected: BTreeMap<_, _> =
        (0..2000).map(|it| (format!("SYM{it:04}"), 255 * (300 + it))).collect();
    assert!(decode::<Value>(&balance)["holdings"] == json!(expected));
}

/// Every trade swaps one share for one unit of cash, so a read of whole legs always has the same sum.
#[test]
fn reads_whose_steps_are_far_apart_show_whole_legs_through_splits_and_merges() {
    let mut cluster = Cluster::new(3, &["tidewater"], Stormy, 0);
    let thin = cluster.open_firm(0, (6, 6), true);
    let rich = cluster.open_firm(1, (10_000, 10_000), true);
    let mut contracts = Vec::new();
    for kernel in 0..3 {
        contracts.push(cluster.open_contract(kernel, &thin, &rich));
        contracts.push(cluster.open_contract(kernel, &rich, &thin));
    }
    let (name, mut tickets) = (format!("firm/{thin}"), Vec::new());
    let mut go_on = |cluster: &mut Cluster| {
        let side = cluster.random.random_range(0..contracts.len());
        tickets.push((side % 2, cluster.offer(&contracts[side], 1, 1)));
        if let Some(method) = ["split", "merge"].get(cluster.random.random_range(0..30)) {
            cluster.start(&name, method, &());
        }
        (0..8).for_each(|_| cluster.step());
    };
    let (mut accepted, mut repeated) = (0, 0);
    while accepted < 100 || repeated < 10 {
        go_on(&mut cluster);
        let Answer::NeedsBranches(read) = cluster.view_bytes(&name, "balance", encode(&())) else {
            continue;
        };
        let mut results = Vec::new();
        for kernel in 0..read.branches as usize {
            results.push(cluster.read_branch(&name, &read, kernel));
            go_on(&mut cluster);
        }
        match cluster.combine(&name, "balance", BranchResults { read, results }) {
            Answer::View(Ok(balance)) => {
                let balance: Value = decode(&balance);
                let shares = balance["holdings"]["ACME"].as_u64().unwrap_or(0);
                assert_eq!(balance["cash"].as_u64().unwrap() + shares, 12, "{balance}");
                accepted += 1;
            }
            Answer::NeedsBranches(_) => repeated += 1,
            other => panic!("{other:?}"),
        }
    }
    let settled = tickets.into_iter().filter(|(_, it)| verdict(&cluster.wait(*it)) == "settled");
    let bought: i64 = settled.map(|(side, _)| [1, -1][side]).sum();
    cluster.drain();
    assert_eq!(cluster.books(&thin), (6 - bought, 6 + bought, 0));
    assert_eq!(cluster.books(&rich), (10_000 + bought, 10_000 - bought, 0));
    cluster.assert_no_incidents();
}
