//! A shop's books add up, whatever its changes meet on their way. Each change moves an amount from one asset to another.

use std::collections::BTreeMap;

use crank_kernel::{Finished, KernelId, Outcome, Settings};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, actor, cramped};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::shops::{SHOP, order, run, seats, shops};
use crate::typescript::typescript;

const KERNELS: usize = 3;
/// What each asset has at first, in units.
const UNITS: i64 = 40;
/// Steps with one change, after which the handler fails.
const REGRETS: [&[&str]; 6] = [
    &["apply"],
    &["apply_undoable", "pause"],
    &["join", "wait"],
    &["hold"],
    &["hold", "pause"],
    &["ask", "wait"],
];

struct Transfer {
    ticket: Ticket,
    changes: [(String, i64); 2],
    /// Whether its changes stand if it returns, and if it stalls. One that may not stall has nothing for that.
    stands: (bool, Option<bool>),
}

fn books(cluster: &Cluster) -> (BTreeMap<String, i128>, Value) {
    let stock: Value = cluster.combined(SHOP, "stock");
    let amounts = stock["amounts"].as_object().unwrap().iter();
    let amounts = amounts.map(|(asset, it)| (asset.clone(), it.as_i64().unwrap().into()));
    (amounts.collect(), stock["holds"].clone())
}

fn request(changes: &[(impl serde::Serialize, i64)], pause_ms: u32, commits: bool) -> Value {
    json!({"shop": "a", "changes": changes, "pause_ms": pause_ms, "commits": commits, "other": "a"})
}

fn start_transfer(cluster: &mut Cluster, to: &str, changes: [(String, i64); 2]) -> Transfer {
    let (pause_ms, commits) = (cluster.random.random_range(0..60), cluster.random.random());
    let order = request(&changes, pause_ms, commits);
    let (ticket, stands) = match cluster.random.random_range(0..4) {
        0 => (cluster.start(to, "change", &order), (true, None)),
        1 => (cluster.start(to, "reserve", &order), (commits, None)),
        2 => (cluster.start(to, "trade", &order), (false, None)),
        _ => {
            let kind = cluster.random.random_range(0..REGRETS.len());
            // It stalls with a hold, or since others have spent what it must take back.
            (cluster.start(to, "regret", &(order, REGRETS[kind])), (false, Some(kind < 3)))
        }
    };
    Transfer { ticket, changes, stands }
}

/// The seed's low bits choose the language, the quotas, the number of assets and the size of the amounts.
fn weather_a_storm(seed: u64) {
    let [is_typescript, is_cramped, is_wide, is_huge] =
        [0, 1, 2, 3].map(|bit| seed >> bit & 1 == 1);
    let settings = if is_cramped { cramped(KERNELS as u32) } else { Settings::new(KERNELS as u32) };
    let apps: &[&str] = if is_typescript { &[] } else { &["shops"] };
    let mut cluster = Cluster::with_settings(&settings, apps, Stormy, seed);
    is_typescript.then(|| cluster.deploy(&typescript()).unwrap());
    let unit = if is_huge { i64::MAX / (UNITS + 12) } else { 1 };
    let used = [String::new(), "a\0".into(), "z".repeat(1022)];
    let spare = (0..if is_wide { 40 } else { 0 }).map(|it| format!("item{it}"));
    let stock = Vec::from_iter(used.iter().cloned().chain(spare).map(|it| (it, UNITS * unit)));
    cluster.call(SHOP, "open", &stock).bytes();
    run(&mut cluster, "split");
    let tills = (0..KERNELS).map(|kernel| format!("till/{}", cluster.id_on(kernel, "till", "t")));
    let doors = Vec::from_iter(tills.chain([SHOP.into()]));

    let (mut expected, mut transfers) = (books(&cluster).0, Vec::new());
    let sum: i128 = expected.values().sum();
    for _ in 0..250 {
        let random = &mut cluster.random;
        let (door, from) = (random.random_range(0..doors.len()), random.random_range(0..3));
        let most = [2, 2, 6, UNITS][random.random_range(0..4)];
        let (to, amount) = ((from + random.random_range(1..3)) % 3, random.random_range(1..=most));
        let changes = [(used[from].clone(), -amount * unit), (used[to].clone(), amount * unit)];
        transfers.push(start_transfer(&mut cluster, &doors[door], changes));
        match cluster.random.random_range(0..60) {
            0..3 => _ = cluster.start(SHOP, "split", &()),
            3 => _ = cluster.start(SHOP, "merge", &()),
            4 => cluster.network.cut_off = Some(KernelId(door as u32 % 3)),
            5..8 => cluster.network.cut_off = None,
            8..12 => cluster.time.0 += 150,
            _ => {}
        }
        (0..cluster.random.random_range(0..12)).for_each(|_| cluster.step());
        assert_eq!(books(&cluster).0.values().sum::<i128>(), sum, "seed {seed}");
    }
    cluster.network.cut_off = None;

    for Transfer { ticket, changes, stands: (if_returned, if_stalled) } in transfers {
        let stands = match cluster.wait(ticket) {
            Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }) => if_returned,
            Fate::Finished(Finished { outcome: Outcome::Stalled(why), .. }) => {
                if_stalled.unwrap_or_else(|| panic!("seed {seed}: {why:?}"))
            }
            _ => false,
        };
        for (asset, change) in changes.into_iter().filter(|_| stands) {
            *expected.get_mut(&asset).unwrap() += i128::from(change);
        }
    }
    cluster.drain();
    cluster.all_incidents().iter().for_each(|it| _ = cluster.give_up(it));
    cluster.drain();
    expected.retain(|_, amount| *amount != 0);
    assert!(books(&cluster) == (expected.clone(), json!(0)), "seed {seed}");

    // No right is lost or made: each asset can be emptied and filled, and no more.
    for (asset, door) in used.iter().zip(&doors) {
        let owned = expected.get(asset).map_or(0, |it| *it as i64);
        let mut change = |by| cluster.call(door, "change", &request(&[(asset, by)], 0, false));
        change(-owned - 1).failure();
        change(-owned).bytes();
        change(i64::MAX).bytes();
        change(1).failure();
    }
    cluster.assert_no_incidents();
    cluster.assert_replays(13);
}

macro_rules! storms {
    ($($name:ident = $seeds:expr),*) => {$(
        #[test]
        fn $name() {
            $seeds.for_each(weather_a_storm);
        }
    )*};
}

storms!(
    few_small_amounts_add_up = 0..4,
    many_small_amounts_add_up = 4..8,
    few_huge_amounts_add_up = 8..12,
    many_huge_amounts_add_up = 12..16
);

#[test]
fn an_undo_leaves_alone_the_successor_of_an_actor_that_never_split() {
    for has_split in [true, false] {
        for (mut cluster, ..) in shops(&[("seats".into(), 100)]) {
            has_split.then(|| ["split", "merge"].map(|method| run(&mut cluster, method)));
            let plan = (order("seats", -30, 60_000), ["apply_undoable", "pause"]);
            let regret = cluster.start(SHOP, "regret", &plan);
            cluster.drain();
            run(&mut cluster, "close");
            cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
            cluster.pass_time(60_000);
            cluster.wait(regret).stall();
            assert_eq!(seats(&cluster), 10, "the successor was given seats");
        }
    }
}

#[test]
fn a_branch_may_ask_for_the_rights_to_as_many_assets_as_one_change_can_name() {
    let stock = Vec::from_iter((0..45_000).map(|item| (format!("{item:x}"), 1_i64 << 40)));
    let mut cluster = Cluster::new(2, &["shops"], Calm, 0);
    cluster.call(SHOP, "open", &stock).bytes();
    run(&mut cluster, "split");
    let away = 1 - cluster.home(&actor(SHOP));
    let till = format!("till/{}", cluster.id_on(away, "till", "t"));
    let changes = Vec::from_iter(stock.iter().map(|(asset, _)| (asset, -1)));
    for _ in 0..2 {
        cluster.call(&till, "change", &request(&changes, 0, false)).bytes();
        cluster.drain();
    }
    run(&mut cluster, "merge");
    assert_eq!(cluster.view::<u64>(SHOP, "total", &"afc7"), (1 << 40) - 2);
    cluster.assert_no_incidents();
}

#[test]
fn a_sold_out_shop_can_be_restocked_while_its_branches_ask_more_than_it_can_answer() {
    let mut cluster = Cluster::new(4, &["shops"], Calm, 0);
    cluster.call(SHOP, "open", &[("seats", 0)]).bytes();
    run(&mut cluster, "split");
    let home = cluster.home(&actor(SHOP));
    let away = (0..4).filter(|kernel| *kernel != home);
    let tills = Vec::from_iter(away.map(|it| format!("till/{}", cluster.id_on(it, "till", "t"))));
    // The home has time for one delivery, while its branches ask for three.
    let sell = |cluster: &mut Cluster| {
        tills.iter().for_each(|till| _ = cluster.start(till, "change", &order("seats", -1, 0)));
        for _ in 0..4 {
            cluster.fuel = (next_kernel(cluster) == home).then_some(1);
            cluster.step();
        }
    };
    (0..20).for_each(|_| sell(&mut cluster));
    let deposit = cluster.start(SHOP, "deposit", &[("seats", 1_000_000)]);
    for round in 0.. {
        if !cluster.fate(deposit).is_open() {
            break;
        }
        assert!(round < 1000, "the deposit still waits");
        sell(&mut cluster);
    }
    cluster.fate(deposit).bytes();
    cluster.assert_replays(13);
}

/// In calm weather the kernels take their steps in turn.
fn next_kernel(cluster: &Cluster) -> usize {
    (cluster.members.iter().map(|member| member.log.len()).sum::<usize>() + 1)
        % cluster.members.len()
}
