//! A split actor works again by itself after a kernel has given up batches.

use std::collections::BTreeMap;

use crank_kernel::{Code, Command, Era, Hash, KernelId, QuotaChanges, RULES, Remedy, Vat};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, actor};
use crate::exchange::verdict;
use crate::network::Weather::{self, Calm, Stormy};
use crate::shops::{SHOP, order, run, seats, shops};

/// A firm on kernel 0, and for each kernel a contract in which it buys and one in which it sells.
struct Market {
    firm: String,
    name: String,
    buys: [String; 3],
    sells: [String; 3],
}

fn open(weather: Weather, seed: u64) -> (Cluster, Market) {
    let mut cluster = Cluster::new(3, &["tidewater"], weather, seed);
    let firm = cluster.open_firm(0, (60, 60), false);
    let partner = cluster.open_firm(2, (1_000_000, 1_000_000), false);
    let buys = [0, 1, 2].map(|kernel| cluster.open_contract(kernel, &firm, &partner));
    let sells = [0, 1, 2].map(|kernel| cluster.open_contract(kernel, &partner, &firm));
    cluster.drain();
    (cluster, Market { name: format!("firm/{firm}"), firm, buys, sells })
}

/// New trades show in reads, and the firm can spend exactly what it shows, whether it is split or not.
fn assert_works(cluster: &mut Cluster, Market { firm, name, buys, sells }: &Market) {
    for method in ["split", "merge", "split"] {
        let (cash, shares, holds) = cluster.books(firm);
        assert_eq!(holds, 0);
        for (buy, sell) in buys.iter().zip(sells) {
            assert!(cluster.trade(buy, 1, cash + 1).contains("short of cash"));
            if cash > 0 {
                assert_eq!(cluster.trade(buy, 1, cash), "settled");
                assert_eq!(cluster.books(firm), (0, shares + 1, 0));
                assert_eq!(cluster.trade(sell, 1, cash), "settled");
            }
            assert_eq!(cluster.books(firm), (cash, shares, 0));
        }
        cluster.call(name, method, &()).bytes();
        cluster.drain();
    }
}

#[test]
fn branches_that_the_home_has_forgotten_are_merged() {
    let (mut cluster, market) = open(Calm, 0);
    let survives = cluster.batch(0);
    cluster.call(&market.name, "split", &()).bytes();
    cluster.drain();
    assert_eq!(cluster.trade(&market.buys[1], 1, 5), "settled");
    cluster.lose(0, survives);
    cluster.drain();
    assert_eq!(cluster.books(&market.firm), (55, 61, 0));
    assert_works(&mut cluster, &market);
}

#[test]
fn a_branch_that_opens_only_after_the_loss_is_merged() {
    let (mut cluster, market) = open(Calm, 0);
    let (survives, branch) = (cluster.batch(0), format!("{}@branch-1", market.name));
    cluster.pull(&branch, Command::Pause);
    cluster.call(&market.name, "split", &()).bytes();
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    cluster.pull(&branch, Command::Resume);
    cluster.drain();
    assert_works(&mut cluster, &market);
}

#[test]
fn an_operator_cannot_retry_the_opening_of_a_branch_from_before_the_loss() {
    let (mut cluster, market) = open(Calm, 0);
    let branch = format!("{}@branch-1", market.name);
    cluster.pull(&branch, Command::Pause);
    cluster.call(&market.name, "split", &()).bytes();
    cluster.drain();
    // The branch's opening waits in the batch that survives, and a peer sees a later one.
    let survives = cluster.batch(1);
    cluster.pull(&branch, Command::Resume);
    cluster.drain();
    assert_eq!(cluster.trade(&market.buys[1], 1, 5), "settled");
    cluster.lose(1, survives);
    cluster.drain();
    cluster.pull(&branch, Command::Resume);
    cluster.drain();
    let [opening] = cluster.incidents(1).try_into().unwrap();
    let retry = cluster.resolve(&opening, Remedy::Retry);
    cluster.drain();
    // Had the branch opened, it would make this change, and no read would show it.
    let seller = cluster.open_firm(1, (0, 10), false);
    let contract = cluster.open_contract(1, &market.firm, &seller);
    assert_eq!(cluster.trade(&contract, 1, 5), "settled");
    assert_eq!(cluster.books(&market.firm), (50, 62, 0));
    assert!(retry.refusal().detail.contains("can only be discarded"));
    assert_works(&mut cluster, &market);
}

#[test]
fn an_amount_that_the_loss_made_negative_becomes_zero() {
    let (mut cluster, market) = open(Calm, 0);
    cluster.call(&market.name, "split", &()).bytes();
    cluster.drain();
    let payer = cluster.open_firm(1, (1000, 0), false);
    let sale = cluster.open_contract(1, &payer, &market.firm);
    cluster.drain();
    // Branch 1 takes the credit, and then forgets it.
    let survives = cluster.batch(1);
    assert_eq!(cluster.trade(&sale, 1, 1000), "settled");
    assert_eq!(cluster.trade(&market.buys[0], 1, 1050), "settled");
    cluster.lose(1, survives);
    cluster.drain();
    assert_eq!(cluster.books(&market.firm), (0, 61, 0));
    assert!(cluster.incidents(0)[0].failure.message.ends_with("added up to -990 and is now 0"));
    assert_eq!(cluster.trade(&market.sells[1], 1, 7), "settled");
    assert_eq!(cluster.books(&market.firm), (7, 60, 0));
    assert_works(&mut cluster, &market);
}

#[test]
fn a_hold_that_was_open_across_the_loss_frees_nothing_a_second_time() {
    // The seller has too few shares for the second trade, so that hold is released.
    for (qty, books) in [(5, (55, 65, 0)), (20, (60, 60, 0))] {
        let (mut cluster, market) = open(Calm, 0);
        let seller = cluster.open_firm(2, (0, 10), true);
        let contract = cluster.open_contract(0, &market.firm, &seller);
        let (seller, survives) = (format!("firm/{seller}"), cluster.batch(1));
        cluster.call(&market.name, "split", &()).bytes();
        cluster.drain();
        cluster.pause_home_alone(&seller);
        let trade = cluster.offer(&contract, qty, 1);
        cluster.pass_time(100);
        assert_eq!(cluster.books(&market.firm), (60, 60, 1));
        cluster.lose(1, survives);
        cluster.drain();
        cluster.pull(&seller, Command::Resume);
        assert_eq!(verdict(&cluster.wait(trade)) == "settled", qty == 5);
        assert_eq!(cluster.books(&market.firm), books);
        assert_works(&mut cluster, &market);
    }
}

#[test]
fn a_firm_works_again_wherever_its_kernels_go_back_to() {
    for seed in 0..40 {
        let (mut cluster, market) = open(Stormy, seed);
        cluster.call(&market.name, "split", &()).bytes();
        cluster.drain();
        let mut marks = [0, 1, 2].map(|kernel| cluster.batch(kernel));
        for _ in 0..60 {
            let [kernel, side, price] = [3, 2, 40].map(|end| cluster.random.random_range(0..end));
            cluster.offer(&[&market.buys, &market.sells][side][kernel], 1, price as i64 + 1);
            if let Some(method) = ["split", "merge"].get(cluster.random.random_range(0..10)) {
                cluster.start(&market.name, method, &());
            }
            (0..8).for_each(|_| cluster.step());
            if cluster.random.random_bool(0.1) {
                marks[kernel] = cluster.batch(kernel);
            }
        }
        let losers = (0..3).filter(|kernel| (seed % 7 + 1) >> kernel & 1 == 1);
        losers.for_each(|kernel| cluster.lose(kernel, marks[kernel]));
        cluster.drain();
        cluster.pass_time(60_000);
        cluster.pass_time(2_000);
        for incident in cluster.all_incidents().iter().filter(|it| !it.holds.is_empty()) {
            cluster.resolve(incident, Remedy::Discard);
        }
        cluster.drain();
        // A split that came after the recovery stands.
        cluster.call(&market.name, "merge", &());
        assert!(!cluster.has_branches(&market.name, "cash"), "seed {seed}");
        assert_works(&mut cluster, &market);
    }
}

#[test]
fn a_firm_whose_accounts_take_several_messages_recovers() {
    let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
    let firm = format!("firm/{}", cluster.id_on(0, "firm", "f"));
    let holdings: BTreeMap<_, _> = (0..20_000).map(|it| (format!("{it:x}"), 100)).collect();
    cluster.call(&firm, "open", &json!({"cash": 7, "holdings": holdings})).bytes();
    let (before, survives) = (cluster.combined::<Value>(&firm, "balance"), cluster.batch(1));
    cluster.call(&firm, "split", &()).bytes();
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    assert!(!cluster.has_branches(&firm, "cash"));
    assert!(cluster.combined::<Value>(&firm, "balance") == before);
    cluster.assert_no_incidents();
}

#[test]
fn a_firm_whose_opening_was_lost_can_be_opened_while_it_recovers() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let seller = cluster.open_firm(1, (0, 10), false);
    let survives = cluster.batch(0);
    let id = cluster.open_firm(0, (60, 0), true);
    let (firm, contract) = (format!("firm/{id}"), cluster.open_contract(1, &id, &seller));
    assert_eq!(cluster.trade(&contract, 1, 5), "settled");
    let branch = format!("{firm}@branch-2");
    cluster.pull(&branch, Command::Pause);
    cluster.lose(0, survives);
    cluster.drain();
    // The home has branch 1's debt of 5 by now, and waits for branch 2.
    cluster.call(&firm, "open", &json!({"cash": 60})).bytes();
    cluster.pull(&branch, Command::Resume);
    cluster.drain();
    assert_eq!(cluster.books(&id), (55, 1, 0));
}

#[test]
fn a_home_in_a_pool_hears_of_its_lost_split_before_it_spends() {
    let mut cluster = Cluster::new(2, &["traps"], Calm, 0);
    let booths = ["a", "b", "c", "d", "e", "f"];
    let home = cluster.home(&crank_kernel::ActorId::new("booth", "a"));
    let visitor = format!("stock/{}", cluster.id_on(1 - home, "stock", "s"));
    booths.iter().for_each(|id| _ = cluster.call(&format!("booth/{id}"), "open", &100).bytes());
    cluster.drain();
    let survives = cluster.batch(home);
    for id in booths {
        cluster.call(&format!("booth/{id}"), "split", &()).bytes();
        cluster.drain();
        assert!(cluster.call(&visitor, "visit", &(id, 20, true)).result::<bool>());
    }
    cluster.lose(home, survives);
    // So the notices of the loss still wait when the sales come, as they would on a busy kernel.
    cluster.pull("booth/a", Command::Pause);
    let sales = booths.map(|id| (id, cluster.start(&visitor, "visit", &(id, 90, false))));
    cluster.drain();
    cluster.pull("booth/a", Command::Resume);
    for (id, sale) in sales {
        assert!(!cluster.wait(sale).result::<bool>(), "booth {id} has sold 110 of its 100 items");
    }
}

#[test]
fn a_split_actor_that_is_paused_through_a_loss_can_be_read() {
    for (mut cluster, away, _) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        let branch = format!("{SHOP}@branch-{away}");
        cluster.pull(&branch, Command::Pause);
        cluster.lose_a_harmless_batch(away);
        cluster.pull(SHOP, Command::Pause);
        cluster.drain();
        assert_eq!(seats(&cluster), 100);
    }
}

#[test]
fn a_read_at_any_moment_of_a_recovery_shows_what_the_surviving_changes_add_up_to() {
    for (loses_home, keeps_split) in [(false, true), (true, true), (true, false)] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            let loser = if loses_home { 1 - away } else { away };
            let mut survives = cluster.batch(loser);
            run(&mut cluster, "split");
            for (asset, change) in [("seats", -20), ("hats", 7)] {
                cluster.call(&till, "change", &order(asset, change, 0)).bytes();
            }
            cluster.start(&till, "reserve", &order("seats", -3, 3_600_000));
            cluster.drain();
            survives = if keeps_split { cluster.batch(loser) } else { survives };
            run(&mut cluster, "merge");
            // The home is paused before it has heard of the loss.
            cluster.fuel = Some(0);
            cluster.lose(loser, survives);
            (0..20).for_each(|_| cluster.step());
            cluster.pull(SHOP, Command::Pause);
            cluster.fuel = None;
            cluster.drain();
            let check = |cluster: &Cluster| {
                let stock: Value = cluster.combined(SHOP, "stock");
                assert_eq!(stock["amounts"], json!({"seats": 80, "hats": 7}));
                assert_eq!(stock["holds"], 1);
            };
            check(&cluster);
            cluster.fuel = Some(1);
            cluster.pull(SHOP, Command::Resume);
            for _ in 0..60 {
                cluster.step();
                check(&cluster);
            }
            assert!(!cluster.has_branches(SHOP, "stock"));
        }
    }
}

#[test]
fn a_pause_of_a_split_actor_is_refused_until_its_reopened_kernel_can_tell_the_branches() {
    let [(mut cluster, away, _), _] = shops(&[("seats".into(), 100)]);
    run(&mut cluster, "split");
    let vat = Vat { id: cluster.vat(&actor(SHOP)), name: SHOP.into() };
    for command in [Command::Pause(vat.clone()), Command::Resume(vat)] {
        cluster.lose(1 - away, cluster.batch(1 - away));
        assert_eq!(cluster.direct(1 - away, command).refusal().code, Code::Unavailable);
        cluster.drain();
    }
}

#[test]
fn no_command_numbers_a_frame_before_its_reopened_kernel_has_every_tally() {
    let [(mut cluster, away, _), _] = shops(&[("seats".into(), 100)]);
    run(&mut cluster, "split");
    let (home, vat) = (1 - away, Vat { id: cluster.vat(&actor(SHOP)), name: SHOP.into() });
    let wasm = crank_forge::app("probe");
    let window =
        QuotaChanges { window_messages: Some(1), vat_backlog: Some(1), ..Default::default() };
    cluster.network.cut_off = Some(KernelId(away as u32));
    cluster.lose(home, cluster.batch(home));
    let streams = cluster.streams(home);
    for command in [
        Command::SetQuotas(window),
        Command::LimitVat(vat.clone(), Some(1)),
        Command::Pause(Vat { name: "misnamed".into(), ..vat.clone() }),
        Command::Resume(vat),
        Command::Install { module: wasm.to_vec().into() },
        Command::Activate { module: Hash::of(&wasm) },
        Command::AdoptRules { rules: RULES },
        Command::Reopen { era: Era(2) },
    ] {
        cluster.direct(home, command);
        assert_eq!(cluster.streams(home), streams);
    }
    cluster.network.cut_off = None;
    cluster.drain();
}
