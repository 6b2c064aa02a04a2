//! A busy actor's changes are decided, and wait within bounds, whatever its kernels do. Each test runs in both languages.

use crank_kernel::{ActorId, Command, KernelId};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::shops::{SHOP, order, run, seats, shops, shops_on};

const PLENTY: i64 = 1_000_000;

fn both(change: i64) -> Value {
    let mut order = order("seats", change, 0);
    order["changes"] = json!([["seats", change], ["cash", change]]);
    order
}

fn stock() -> [(String, i64); 2] {
    [("seats".into(), PLENTY), ("cash".into(), PLENTY)]
}

fn steps(cluster: &mut Cluster, count: usize) {
    (0..count).for_each(|_| cluster.step());
}

/// Makes small changes at the home that add up to nothing, fast enough to split the shop.
fn trade(cluster: &mut Cluster, pairs: usize) {
    for change in [1, -1].repeat(pairs) {
        cluster.call(SHOP, "change", &both(change)).bytes();
    }
}

fn is_split(cluster: &Cluster) -> bool {
    cluster.has_branches(SHOP, "stock")
}

#[test]
fn a_change_that_needs_two_recalls_is_decided_while_others_trade() {
    for (mut cluster, away, _) in shops(&stock()) {
        run(&mut cluster, "split");
        cluster.call(SHOP, "change", &order("seats", -2 * PLENTY, 0)).failure();
        // The seats are at the home, and the cash takes long to come.
        cluster.network.cut_off = Some(KernelId(away as u32));
        let large = cluster.start(SHOP, "change", &both(-PLENTY * 9 / 10));
        steps(&mut cluster, 500);
        cluster.network.cut_off = None;
        trade(&mut cluster, 600);
        cluster.fate(large).bytes();
    }
}

#[test]
fn a_change_is_decided_while_others_trade_though_each_of_its_tries_is_late() {
    for (mut cluster, away, _) in shops(&stock()) {
        run(&mut cluster, "split");
        cluster.network.cut_off = Some(KernelId(away as u32));
        let large = cluster.start(SHOP, "change", &order("seats", -PLENTY * 9 / 10, 0));
        steps(&mut cluster, 4);
        cluster.time.0 += 3_000;
        steps(&mut cluster, 4);
        cluster.network.cut_off = None;
        // Each try is half a second late, and comes after the small changes that were due before it.
        for _ in 0..5 {
            for change in [1, -1].repeat(20) {
                cluster.call(SHOP, "later", &order("seats", change, 200)).bytes();
            }
            cluster.pass_time(1_500);
        }
        cluster.fate(large).bytes();
    }
}

#[test]
fn an_actor_does_not_split_by_itself_while_a_kernel_is_down_and_does_once_it_is_back() {
    for (mut cluster, away, _) in shops(&stock()) {
        cluster.network.cut_off = Some(KernelId(away as u32));
        for _ in 0..3 {
            trade(&mut cluster, 50);
            assert!(!is_split(&cluster));
            cluster.time.0 += 60_000;
        }
        cluster.call(SHOP, "change", &both(-PLENTY * 9 / 10)).bytes();
        assert_eq!(cluster.members[1 - away].kernel.pressure().unacknowledged, 1);

        cluster.network.cut_off = None;
        cluster.drain();
        trade(&mut cluster, 50);
        assert!(is_split(&cluster));
        assert_eq!(seats(&cluster), PLENTY / 10);
    }
}

#[test]
fn an_actor_does_not_split_on_the_word_of_a_kernel_that_has_since_gone_down() {
    for mut cluster in shops_on(3, &stock()) {
        let home = cluster.home(&ActorId::new("shop", "a")) as u32;
        cluster.network.cut_off = Some(KernelId((home + 1) % 3));
        trade(&mut cluster, 50);
        cluster.time.0 += 60_000;
        cluster.network.cut_off = Some(KernelId((home + 2) % 3));
        steps(&mut cluster, 200);
        trade(&mut cluster, 50);
        assert!(!is_split(&cluster));
    }
}

#[test]
fn changes_that_wait_for_a_kernel_that_is_down_count_as_their_actors_backlog() {
    const LIMIT: usize = 20;
    for mut cluster in shops_on(3, &stock()) {
        let home = cluster.home(&ActorId::new("shop", "a"));
        let till = |kernel| format!("till/{}", cluster.id_on(kernel % 3, "till", "t"));
        let doors = [SHOP.into(), till(home), till(home + 1)];
        run(&mut cluster, "split");
        cluster.pull(SHOP, |vat| Command::LimitVat(vat, Some(LIMIT as u64)));
        for door in &doors {
            cluster.network.cut_off = Some(KernelId((home as u32 + 2) % 3));
            let offer = |_| {
                let ticket = cluster.start(door, "change", &order("other", -1, 0));
                steps(&mut cluster, 12);
                ticket
            };
            let tickets: Vec<_> = (0..3 * LIMIT).map(offer).collect();
            let (refused, waiting): (Vec<_>, Vec<_>) =
                tickets.into_iter().partition(|it| cluster.fate(*it).is_overloaded());
            assert!(waiting.len() <= LIMIT + 2, "{door}: only {} were refused", refused.len());

            cluster.network.cut_off = None;
            waiting.into_iter().for_each(|ticket| _ = cluster.wait(ticket).failure());
            cluster.drain();
            for door in &doors {
                cluster.call(door, "change", &order("seats", -1, 0)).bytes();
            }
            ["merge", "split"].into_iter().for_each(|method| run(&mut cluster, method));
        }
    }
}
