//! The end of a split actor, its deposits and its reads during a merge, in both languages.

use crank_kernel::{ActorId, Command, KernelId};
use serde_json::{Value, json};

use crate::cluster::{Cluster, decode};
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::typescript::typescript;

pub const SHOP: &str = "shop/a";

/// For each language, a cluster with an open shop.
pub fn shops_on(kernels: u32, stock: &[(String, i64)]) -> [Cluster; 2] {
    let mut twin = Cluster::new(kernels, &[], Calm, 0);
    twin.deploy(&typescript()).unwrap();
    [Cluster::new(kernels, &["shops"], Calm, 0), twin].map(|mut cluster| {
        let mut pages = stock.chunks(400);
        cluster.call(SHOP, "open", &pages.next().unwrap_or_default()).bytes();
        pages.for_each(|page| _ = cluster.call(SHOP, "deposit", &page).bytes());
        cluster
    })
}

/// The same with two kernels, and a till on another kernel than the shop's.
pub fn shops(stock: &[(String, i64)]) -> [(Cluster, usize, String); 2] {
    shops_on(2, stock).map(|cluster| {
        let away = 1 - cluster.home(&ActorId::new("shop", "a"));
        let till = format!("till/{}", cluster.id_on(away, "till", "t"));
        (cluster, away, till)
    })
}

pub fn order(asset: &str, change: i64, pause_ms: u32) -> Value {
    json!({"shop": "a", "changes": [[asset, change]], "pause_ms": pause_ms, "commits": false, "other": ""})
}

pub fn run(cluster: &mut Cluster, method: &str) {
    cluster.call(SHOP, method, &()).bytes();
    cluster.drain();
}

pub fn seats(cluster: &Cluster) -> Value {
    cluster.combined::<Value>(SHOP, "stock")["amounts"]["seats"].clone()
}

#[test]
fn an_actor_is_not_destroyed_while_a_hold_is_open_wherever_that_was_taken() {
    for is_split in [false, true] {
        for (mut cluster, _, till) in shops(&[("seats".into(), 1000)]) {
            is_split.then(|| run(&mut cluster, "split"));
            let hold = cluster.start(&till, "reserve", &order("seats", -100, 60_000));
            cluster.drain();
            is_split.then(|| run(&mut cluster, "merge"));
            assert!(
                cluster.call(SHOP, "close", &()).failure().message.contains("holds have ended")
            );
            cluster.pass_time(60_000);
            cluster.wait(hold).bytes();
            run(&mut cluster, "close");
        }
    }
}

/// Has a branch take some steps with 30 seats, for which it must ask the home. No seat may be left held.
fn regret_at_a_branch(steps: &[&str], check: fn(Fate, usize)) {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        // The home's answer comes last.
        cluster.network.cut_off = Some(KernelId(1 - away as u32));
        let regret = cluster.start(&till, "regret", &(order("seats", -30, 0), steps));
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        let fate = cluster.wait(regret);
        (0..3).for_each(|_| cluster.pass_time(1_000));
        let incidents = cluster.all_incidents();
        incidents.iter().for_each(|incident| _ = cluster.give_up(incident));
        cluster.drain();
        assert_free(&mut cluster, 100);
        check(fate, incidents.len());
    }
}

#[test]
fn a_hold_is_released_if_its_handler_fails_while_the_home_decides() {
    regret_at_a_branch(&["ask", "wait"], |fate, _| _ = fate.failure());
}

#[test]
fn a_hold_is_released_if_the_crank_that_hears_of_it_fails_whatever_undo_came_before() {
    regret_at_a_branch(&["apply_undoable", "wait", "hold"], |fate, _| _ = fate.failure());
}

#[test]
fn a_hold_is_released_if_its_handler_ends_without_waiting_for_it() {
    regret_at_a_branch(&["ask", "end"], |fate, incidents| {
        fate.bytes();
        assert_eq!(incidents, 1);
    });
}

#[test]
fn a_timer_at_a_branch_outlives_a_merge_but_not_its_actor_even_if_its_kernel_is_cut_off() {
    for (is_cut_off, splits_again) in [(false, false), (true, false), (true, true)] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            for pause_ms in [30_000, 90_000] {
                cluster.call(&till, "later", &order("seats", 2, pause_ms)).bytes();
            }
            run(&mut cluster, "merge");
            cluster.pass_time(30_000);
            assert_eq!(seats(&cluster), 102);

            cluster.network.cut_off = is_cut_off.then_some(KernelId(away as u32));
            cluster.call(SHOP, "close", &()).bytes();
            cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
            splits_again.then(|| cluster.call(SHOP, "split", &()));
            (0..30).for_each(|_| cluster.step());
            cluster.time.0 += 60_000;
            (0..30).for_each(|_| cluster.step());
            cluster.network.cut_off = None;
            cluster.drain();
            assert_eq!(seats(&cluster), 10);

            (!splits_again).then(|| run(&mut cluster, "split"));
            cluster.call(&till, "change", &order("seats", -10, 0)).bytes();
        }
    }
}

#[test]
fn a_timer_at_a_branch_that_is_cut_off_does_not_fire_after_its_actor_was_destroyed() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        run(&mut cluster, "split");
        cluster.call(&till, "later", &order("seats", 2, 30_000)).bytes();
        run(&mut cluster, "merge");
        cluster.network.cut_off = Some(KernelId(away as u32));
        cluster.call(SHOP, "close", &()).bytes();
        cluster.time.0 += 60_000;
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        cluster.drain();
        assert!(cluster.all_incidents().is_empty(), "the timer has fired");
    }
}

#[test]
fn a_successors_timer_at_a_former_branch_fires_though_another_kernel_has_not_heard_of_the_destroy()
{
    for mut cluster in shops_on(4, &[("seats".into(), 100)]) {
        let till = format!("till/{}", cluster.id_on(3, "till", "t"));
        ["split", "merge"].into_iter().for_each(|method| run(&mut cluster, method));
        let silent = usize::from(cluster.home(&ActorId::new("shop", "a")) == 0);
        cluster.network.cut_off = Some(KernelId(silent as u32));
        cluster.call(SHOP, "close", &()).bytes();
        cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
        cluster.call(SHOP, "split", &()).bytes();
        (0..60).for_each(|_| cluster.step());
        cluster.call(&till, "later", &order("seats", 2, 30_000)).bytes();
        let merge = cluster.start(SHOP, "merge", &());
        for _ in 0..2 {
            (0..60).for_each(|_| cluster.step());
            cluster.time.0 += 60_000;
        }
        cluster.network.cut_off = None;
        cluster.wait(merge).bytes();
        assert_eq!(seats(&cluster), 12);
    }
}

#[test]
fn a_deposit_that_fails_adds_nothing_though_its_handler_goes_on() {
    for (mut cluster, ..) in shops(&[("seats".into(), 100), ("full".into(), i64::MAX)]) {
        let fate = cluster.call(SHOP, "try_deposit", &[("seats", 5), ("full", 1)]);
        assert_eq!((decode(fate.bytes()), seats(&cluster)), (false, json!(100)));
    }
}

#[test]
fn nor_does_it_make_a_later_failure_of_that_handler_a_stall() {
    let stock = [("seats".into(), 100), ("full".into(), i64::MAX)];
    for mut cluster in shops_on(1, &stock).into_iter().rev() {
        cluster.call(SHOP, "try_and_fail", &[("seats", 5), ("full", 1)]).failure();
        cluster.call(SHOP, "try_and_fail", &[("seats", 5), ("full", 1), ("rooms", 1)]).failure();
        cluster.assert_no_incidents();
        cluster.call(SHOP, "try_and_fail", &[("seats", 5)]).stall();
        cluster.call(SHOP, "try_and_fail", &[("seats", 5), ("rooms", 1)]).stall();
    }
}

#[test]
fn a_burst_of_credits_at_a_branch_leaves_the_home_room_for_deposits() {
    // With so many assets, the branches begin with room only for the plentiful ones.
    let stock: Vec<_> = (0..8000)
        .map(|item| (format!("item{item}"), if item < 3 { 1000 } else { 1_000_000 }))
        .collect();
    for (mut cluster, _, till) in shops(&stock) {
        run(&mut cluster, "split");
        for (item, burst) in [("item1", 40), ("item2", 130), ("item3", 130)] {
            let credits: Vec<_> =
                (0..burst).map(|_| cluster.start(&till, "change", &order(item, 1, 0))).collect();
            credits.into_iter().for_each(|credit| _ = cluster.wait(credit).bytes());
            cluster.call(SHOP, "deposit", &[(item, (3_i64 << 61) - 2_000_000)]).bytes();
        }
    }
}

#[test]
fn what_the_branches_have_spent_leaves_the_home_room_for_deposits() {
    const LIMIT: i64 = 3 << 61;
    for (mut cluster, _, till) in shops(&[("seats".into(), LIMIT - 1)]) {
        run(&mut cluster, "split");
        for _ in 0..4 {
            cluster.call(&till, "change", &order("seats", -1 << 58, 0)).bytes();
        }
        cluster.call(SHOP, "deposit", &[("seats", 1_i64 << 60)]).bytes();
        assert_eq!(seats(&cluster), LIMIT - 1);
    }
}

#[test]
fn an_actor_that_is_paused_at_any_moment_of_a_merge_can_be_read() {
    // The branches own nothing until they make changes. This many take several pages in TypeScript.
    let stock: Vec<_> = (0..1000).map(|item| (format!("item{item}"), 1000)).collect();
    for (mut cluster, _, till) in shops(&stock) {
        for steps in 0..8 {
            run(&mut cluster, "split");
            cluster.pass_time(1_000);
            for item in ["item0", "item999"] {
                cluster.call(&till, "change", &order(item, -1, 0)).bytes();
            }
            cluster.start(&till, "reserve", &order("item5", -1, 60_000));
            cluster.drain();
            let before: Value = cluster.combined(SHOP, "stock");
            let merge = cluster.start(SHOP, "merge", &());
            (0..steps).for_each(|_| cluster.step());
            cluster.pull(SHOP, Command::Pause);
            cluster.drain();
            let after: Value = cluster.combined(SHOP, "stock");
            assert!(after["amounts"] == before["amounts"] && after["holds"] == 1, "{steps} steps");
            cluster.pull(SHOP, Command::Resume);
            cluster.wait(merge).bytes();
            cluster.pass_time(60_000);
        }
    }
}

/// Requires that exactly so many seats can be taken.
#[track_caller]
pub fn assert_free(cluster: &mut Cluster, count: i64) {
    let stock: Value = cluster.combined(SHOP, "stock");
    assert_eq!((&stock["amounts"]["seats"], &stock["holds"]), (&json!(count), &json!(0)));
    cluster.call(SHOP, "change", &order("seats", -count - 1, 0)).failure();
    cluster.call(SHOP, "change", &order("seats", -count, 0)).bytes();
}
