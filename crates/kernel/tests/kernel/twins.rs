//! One app that splits, in Rust and in TypeScript, on kernels that run in step. Both are given the same random orders,
//! and after each they must have given the same answers and own the same. Which part made a change may differ, since
//! turns are taken by fuel. So their accounts are compared only while a shop is whole, and after a last merge.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::branch_id;
use crank_kernel::Outcome;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::cluster::{Cluster, START, Ticket, actor, decode};
use crate::fate::Fate;
use crate::shops::shops_on;

const KERNELS: u32 = 3;
const ORDERS: u64 = 300;
const SHOPS: [&str; 2] = ["a", "b"];
const OPENING: [(&str, i64); 4] =
    [("few", 20), ("many", 1 << 40), ("full", i64::MAX - 30), ("né😀", 0)];

/// A request, and what it adds to each shop's assets if it succeeds.
#[derive(Debug)]
struct Order {
    to: String,
    method: &'static str,
    argument: Value,
    adds: Vec<(&'static str, &'static str, i128)>,
}

/// Mostly small, or else of any size, or where 32 bits, a double or 64 bits end.
fn amount(random: &mut StdRng) -> i64 {
    let sign = *[-1, 1].choose(random).unwrap();
    match random.random_range(0..10) {
        0 => random.random::<i64>() >> random.random_range(0..40),
        1 => sign * ((1 << [31, 32, 53, 62].choose(random).unwrap()) + random.random_range(-1..=1)),
        2 => *[i64::MIN, -i64::MAX, 30 - i64::MAX, 0, i64::MAX - 30, i64::MAX]
            .choose(random)
            .unwrap(),
        _ => random.random_range(-9..=9),
    }
}

fn draw(random: &mut StdRng, tills: &[String]) -> Order {
    let [shop, other] = [(); 2].map(|()| *SHOPS.choose(random).unwrap());
    let (home, till) = (format!("shop/{shop}"), tills.choose(random).unwrap().clone());
    let (kind, commits) = (random.random_range(0..40), random.random_bool(0.7));
    let mut changes = Vec::new();
    for (asset, _) in OPENING {
        changes.extend(random.random_bool(0.4).then(|| (asset, amount(random))));
    }
    if kind >= 34 {
        // The app negates a trade's amounts.
        changes.retain(|(_, change)| *change != i64::MIN);
    }
    let pause_ms = random.random_range(0..4) * 1_000;
    let order = json!({"shop": shop, "changes": changes, "pause_ms": pause_ms, "commits": commits, "other": other});
    let at = |shop, sign: i128| {
        Vec::from_iter(changes.iter().map(|&(asset, it)| (shop, asset, sign * i128::from(it))))
    };
    let (to, method, argument, adds) = match kind {
        0..2 => (home, "split", Value::Null, Vec::new()),
        2 => (home, "merge", Value::Null, Vec::new()),
        3..7 => {
            // Those that were negative are beyond the range.
            let amounts = Vec::from_iter(changes.iter().map(|it| (it.0, it.1.cast_unsigned())));
            (home, "deposit", json!(amounts), at(shop, 1))
        }
        7..11 => (till, "regret", json!([order, ["apply_undoable", "wait"]]), Vec::new()),
        11..15 => (home, "change", order, at(shop, 1)),
        15..26 => (till, "change", order, at(shop, 1)),
        26..34 => (till, "reserve", order, at(shop, commits.into())),
        _ => (till, "trade", order, [at(shop, 1), at(other, -1)].concat()),
    };
    Order { to, method, argument, adds }
}

fn outcome(cluster: &Cluster, ticket: Ticket) -> Option<&Outcome> {
    match cluster.fate(ticket) {
        Fate::Finished(finished) => Some(&finished.outcome),
        Fate::Saved(_) => None,
        other => panic!("{other:?}"),
    }
}

/// What a client reads of the shop, and the accounts of its home and its branches.
fn books(cluster: &Cluster, shop: &str) -> (Value, Vec<(String, String, Value)>) {
    let mut accounts = Vec::new();
    for part in (0..KERNELS).map(|it| branch_id(shop, it)).chain([shop.into()]) {
        let id = actor(&format!("shop/{part}"));
        let states = cluster.members.iter().map(|it| it.kernel.actor_state(&id, 100).unwrap());
        let rows = states.flat_map(|state| state.rows).filter(|(map, ..)| map == "escrow");
        for (_, key, row) in rows {
            let mut account: BTreeMap<String, Value> = decode(&row);
            // Whom the home has lent to depends on the order of turns, and so on fuel.
            account.remove("loans");
            account.retain(|_, amount| *amount != 0);
            accounts.extend(
                (!account.is_empty()).then(|| (part.clone(), format!("{key:?}"), json!(account))),
            );
        }
    }
    (cluster.combined(&format!("shop/{shop}"), "stock"), accounts)
}

/// Brings both to the same batch and to this second, and lets them do what is due.
fn align(twins: &mut [Cluster; 2], second: u64) {
    let batches = |it: &Cluster| it.members.iter().map(|it| it.log.len()).sum::<usize>();
    let most = twins.iter().map(batches).max().unwrap();
    for cluster in twins {
        cluster.run_until(|it| batches(it) == most);
        cluster.time.0 = START.0 + second * 1_000;
        cluster.drain();
    }
}

fn compare(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut twins = shops_on(KERNELS, &OPENING.map(|(asset, amount)| (asset.into(), amount)));
    for cluster in &mut twins {
        // Kernels take turns by fuel, which the languages use differently.
        cluster.fuel = Some(1 << 40);
        cluster.call("shop/b", "open", &OPENING).bytes();
        cluster.drain();
    }
    let till = |kernel| format!("till/{}", twins[0].id_on(kernel as usize, "till", "t"));
    let tills = Vec::from_iter((0..KERNELS).map(till));
    let opening = SHOPS.map(|shop| OPENING.map(|(asset, it)| ((shop, asset), i128::from(it))));
    let mut truth = BTreeMap::from_iter(opening.concat());
    let (mut open, mut seen) = (Vec::new(), BTreeSet::new());
    for turn in 0..ORDERS + 5 {
        align(&mut twins, 10 + turn);
        if turn < ORDERS {
            let order = draw(&mut random, &tills);
            let start = |it: &mut Cluster| it.start(&order.to, order.method, &order.argument);
            open.push((twins.each_mut().map(start), order));
            twins.iter_mut().for_each(Cluster::drain);
        }
        open.retain(|(tickets, order)| {
            let [rust, script] = [0, 1].map(|it| outcome(&twins[it], tickets[it]));
            assert_eq!(rust, script, "seed {seed}, turn {turn}: {order:?}");
            match rust {
                Some(Outcome::Returned(_)) => {
                    seen.insert(order.method.to_string());
                    for (shop, asset, change) in &order.adds {
                        *truth.get_mut(&(*shop, *asset)).unwrap() += change;
                    }
                }
                Some(Outcome::Failed(failure) | Outcome::Compensated(failure)) => {
                    _ = seen.insert(failure.message.clone())
                }
                Some(other) => panic!("seed {seed}, turn {turn}: {order:?} came to {other:?}"),
                None => _ = seen.insert("an open hold".into()),
            }
            rust.is_none()
        });
        for shop in SHOPS {
            let [rust, script] = twins.each_ref().map(|it| books(it, shop));
            assert_eq!(rust.0, script.0, "seed {seed}, turn {turn}");
            if rust.0["is_split"] == false {
                assert_eq!(rust.1, script.1, "seed {seed}, turn {turn}");
            }
            seen.extend(rust.1.iter().any(|it| it.0 != shop).then(|| "a branch's account".into()));
            for (asset, _) in OPENING {
                let owned = i128::from(rust.0["amounts"][asset].as_u64().unwrap_or(0));
                assert_eq!(owned, truth[&(shop, asset)], "seed {seed}, turn {turn}: {asset}");
            }
        }
    }
    assert!(open.is_empty(), "{open:?}");
    for cluster in &mut twins {
        for shop in SHOPS {
            if books(cluster, shop).0["is_split"] == true {
                cluster.call(&format!("shop/{shop}"), "merge", &()).bytes();
                cluster.drain();
            }
            // Nothing is still lent or set aside.
            let owned = truth.iter().filter(|(at, amount)| at.0 == shop && **amount != 0);
            let owned = owned.map(|(_, amount)| json!({"owned": *amount as i64}));
            let accounts = books(cluster, shop).1.into_iter().map(|(.., account)| account);
            assert_eq!(Vec::from_iter(accounts), Vec::from_iter(owned), "seed {seed}");
        }
    }
    twins.iter().for_each(Cluster::assert_no_incidents);
    let methods = ["split", "merge", "deposit", "change", "reserve", "trade"];
    let answers = ["there is too little few", "full would overflow", "no, after all"];
    for kind in [&methods[..], &answers, &["an open hold", "a branch's account"]].concat() {
        assert!(seen.contains(kind), "`{kind}` never came up, among {seen:?}");
    }
}

#[test]
fn an_escrow_gives_the_same_answers_and_keeps_the_same_accounts_in_both_languages() {
    (0..8).for_each(compare);
}
