//! Tidewater's books balance, whatever the network does.

use crank_kernel::{Notice, Settings};
use serde_json::{Value, json};

use crate::cluster::{Cluster, cramped};
use crate::network::{Mishaps, Weather};
use crate::traffic::{Market, check_send_order, start_a_rumour};

#[test]
fn random_traffic_conserves_cash_and_shares_and_keeps_send_order() {
    let roomy = [1, 2, 2, 3, 3, 4, 5, 8].map(Settings::new);
    for (seed, settings) in (0..).zip(roomy.into_iter().chain([1, 2, 3, 5].map(cramped))) {
        let kernels = settings.kernels;
        let mut cluster =
            Cluster::with_settings(&settings, &["tidewater", "probe"], Weather::Stormy, seed);
        let mut market = Market::open(&mut cluster);
        for turn in 0..1200 {
            market.act(&mut cluster);
            if turn % 20 == 0 {
                start_a_rumour(&mut cluster);
                Market::check_solvency(&cluster);
            }
            (0..kernels).for_each(|_| cluster.step());
        }
        cluster.drain();
        market.check_books(&cluster);
        let notices = cluster.outputs().flat_map(|outputs| &outputs.notices);
        let refused = notices.filter(|notice| matches!(notice, Notice::Refused(..))).count();
        assert_eq!(refused > 0, settings == cramped(kernels), "{refused} were refused");
        check_send_order(&cluster);

        let Mishaps { dropped, repeated, overtaken, recut } = cluster.network.mishaps;
        let rarest = dropped.min(repeated).min(overtaken).min(recut);
        assert!(kernels == 1 || rarest >= 20, "{:?}", cluster.network.mishaps);
    }
}

/// The request, two calls with their replies, and two commits.
#[test]
fn a_transaction_over_three_kernels_is_answered_once_every_read_shows_it() {
    settle_across_three_kernels("tidewater", 7);
}

#[test]
fn a_settlement_is_five_deliveries_and_is_answered_once_both_firms_have_it() {
    settle_across_three_kernels("tidewater-five", 5);
}

#[test]
fn the_first_protocol_is_nine_deliveries_and_is_answered_once_both_firms_have_it() {
    settle_across_three_kernels("tidewater-nine", 9);
}

fn settle_across_three_kernels(app: &str, deliveries: u64) {
    for seed in 0..10 {
        let mut cluster = Cluster::new(3, &[app], Weather::Stormy, seed);
        let [buyer, seller] = [1, 2].map(|kernel| cluster.id_on(kernel, "firm", "f"));
        let contract = format!("contract/{}", cluster.id_on(0, "contract", "c"));
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
        let [buyer, seller] = [buyer, seller].map(|id| format!("firm/{id}"));
        cluster.call(&buyer, "open", &json!({"cash": 100, "holdings": {}})).bytes();
        cluster.call(&seller, "open", &json!({"cash": 0, "holdings": {"ACME": 5}})).bytes();
        cluster.call(&contract, "open", &terms).bytes();

        let before = cluster.deliveries();
        let outcome = cluster.call(&contract, "settle", &json!({"qty": 2, "price": 10}));
        assert_eq!(outcome.result::<Value>(), json!({"status": "settled"}));
        for (firm, cash, shares) in [(&buyer, 80, 2), (&seller, 20, 3)] {
            let balance: Value = cluster.combined(firm, "balance");
            let right = balance["cash"] == cash && balance["holdings"]["ACME"] == shares;
            assert!(right && balance["open_holds"] == 0, "{balance}");
        }
        cluster.drain();
        assert_eq!(cluster.deliveries() - before, deliveries);
    }
}

#[test]
fn idle_kernels_are_silent() {
    let mut cluster = Cluster::new(3, &["tidewater"], Weather::Stormy, 0);
    let mut market = Market::open(&mut cluster);
    (0..50).for_each(|_| market.act(&mut cluster));
    cluster.drain();

    let activity = |cluster: &Cluster| {
        let packets = cluster.outputs().map(|outputs| outputs.packets.len()).sum::<usize>();
        (packets, cluster.deliveries())
    };
    let before = activity(&cluster);
    (0..100).for_each(|_| cluster.step());
    assert_eq!(activity(&cluster), before);
}
