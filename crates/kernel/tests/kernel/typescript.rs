//! TypeScript actors that are placed and split, on several kernels.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

use crank_abi::{FailureKind, branch_id};
use crank_kernel::{ActorId, Answer, BranchResults, Command, Finished, Outcome, Query};
use serde::Serialize;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, decode, encode};
use crate::fate::Fate;
use crate::network::Weather;

const KERNELS: usize = 3;

/// The twin. Builds of one project take turns, so the processes of one run of nextest share the first.
#[allow(clippy::disallowed_methods, reason = "the test keeps the module that it has built")]
pub fn typescript() -> Vec<u8> {
    static MODULE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let Ok(run) = std::env::var("NEXTEST_RUN_ID") else { return build_project("shops") };
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("shops-twin");
        let _turn = crank_forge::lock_folder(&folder).unwrap();
        let kept = std::fs::read(folder.join("module")).unwrap_or_default();
        // The run's name comes last, so half a file does not count.
        kept.strip_suffix(run.as_bytes()).map(Vec::from).unwrap_or_else(|| {
            let module = build_project("shops");
            std::fs::write(folder.join("module"), [&module, run.as_bytes()].concat()).unwrap();
            module
        })
    });
    MODULE.clone()
}

#[allow(clippy::disallowed_methods, reason = "the test reads the module that it has built")]
pub fn build_project(name: &str) -> Vec<u8> {
    let project =
        Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("typescript/tests").join(name);
    let module = crank_typescript::build(&project).unwrap_or_else(|error| panic!("{error}"));
    std::fs::read(module).unwrap()
}

fn order(changes: &[(&str, i64)]) -> Value {
    json!({"shop": "a", "changes": changes, "pause_ms": 0, "commits": true, "other": "b"})
}

/// A client's view, with the steps of a combined read.
fn read(cluster: &Cluster, view: &str, argument: &Value) -> Value {
    let (actor, argument) = (ActorId::new("shop", "a"), encode(argument));
    let mut answer = cluster.view_bytes("shop/a", view, argument.clone());
    if let Answer::NeedsBranches(read) = answer {
        let result = |kernel| {
            let (actor, view, argument) = (actor.clone(), read.view.clone(), read.argument.clone());
            match cluster.query(kernel, &Query::Branch { actor, view, argument }) {
                // The home's kernel reads its own branch anew.
                Answer::Branch(_) if kernel == cluster.home(&ActorId::new("shop", "a")) => {
                    Default::default()
                }
                Answer::Branch(result) => result,
                other => panic!("a branch answered {other:?}"),
            }
        };
        let results = (0..read.branches as usize).map(result).collect();
        let (home, principal, view) = (cluster.home(&actor), "exchange".into(), view.into());
        let branches = Box::new(BranchResults { read, results });
        answer =
            cluster.query(home, &Query::Combine { principal, actor, view, argument, branches });
    }
    match answer {
        Answer::View(Ok(result)) => decode(&result),
        other => panic!("the view answered {other:?}"),
    }
}

/// How many rows each branch has, apart from its counts of what it has moved to the home and its last split.
fn branch_rows(cluster: &Cluster) -> [usize; KERNELS] {
    std::array::from_fn(|kernel| {
        let branch = ActorId::new("shop", branch_id("a", kernel as u32));
        let rows = cluster.members[kernel].kernel.actor_state(&branch, usize::MAX).unwrap().rows;
        let kept = ["escrow_moved", "escrow_names", "escrow_heard"];
        let rows = rows.iter().filter(|(map, ..)| !kept.contains(&&**map));
        // An account may have a row in each of two maps.
        BTreeSet::from_iter(rows.map(|(map, key, _)| (map.trim_end_matches("_empty"), key))).len()
    })
}

struct Shops {
    cluster: Cluster,
    /// A till on each kernel.
    tills: Vec<String>,
}

impl Shops {
    fn new(weather: Weather, seed: u64, stock: i64) -> Self {
        let mut cluster = Cluster::new(KERNELS as u32, &[], weather, seed);
        cluster.deploy(&typescript()).unwrap();
        for shop in ["shop/a", "shop/b"] {
            cluster.call(shop, "open", &[("stock", stock)]).bytes();
        }
        let till = |kernel| format!("till/{}", cluster.id_on(kernel, "till", "t"));
        Self { tills: (0..KERNELS).map(till).collect(), cluster }
    }

    fn start_at(&mut self, kernel: usize, method: &str, argument: &impl Serialize) -> Ticket {
        self.cluster.start(&self.tills[kernel], method, argument)
    }

    fn call_at(&mut self, kernel: usize, method: &str, argument: &impl Serialize) -> Fate {
        self.cluster.call(&self.tills[kernel], method, argument)
    }

    fn split(&mut self) {
        self.cluster.call("shop/a", "split", &()).bytes();
        self.cluster.drain();
    }
}

fn stock(cluster: &Cluster) -> Value {
    read(cluster, "stock", &Value::Null)
}

fn assert_nothing_lost(cluster: &Cluster) {
    for kernel in 0..KERNELS {
        let dead = cluster.query(kernel, &Query::DeadLetters { after: 0 });
        let stalled = cluster.query(kernel, &Query::Stalled { after: 0 });
        assert_eq!((dead, stalled), (Answer::DeadLetters(vec![]), Answer::Stalled(vec![])));
    }
}

#[test]
fn a_till_lives_beside_its_shop_and_a_branch_has_its_shops_id_but_not_its_state() {
    let mut shops = Shops::new(Weather::Calm, 1, 100);
    let home = shops.cluster.home(&ActorId::new("shop", "a"));
    let away = (home + 1) % KERNELS;
    let locate = |shops: &mut Shops, till: &str, shop: &str| -> String {
        shops.cluster.call(till, "locate", &shop).result()
    };
    for number in 0..8 {
        assert_eq!(locate(&mut shops, &format!("till/a:{number}"), "a"), "here");
    }
    let till = shops.tills[away].clone();
    assert_eq!(locate(&mut shops, "till/nobody:1", "nobody"), "absent");
    assert_eq!(locate(&mut shops, &till, "a"), "elsewhere");
    shops.cluster.call(&till, "visit", &"a").bytes();

    shops.split();
    assert_eq!(locate(&mut shops, &till, "a"), "branch");
    assert_eq!(shops.cluster.call(&till, "names", &"a").result::<Value>(), json!(["a", "a", true]));
    assert!(shops.cluster.call(&till, "visit", &"a").failure().message.contains("has no state"));
    shops.cluster.call(&till, "visit_home", &"a").bytes();
    let named = shops.cluster.call(&till, "visit_home", &"a@branch-1");
    assert_eq!(named.failure().kind, FailureKind::Violation);
    assert_eq!(
        shops.cluster.call("shop/a", "split", &()).failure().message,
        "shop/a is already split"
    );
    assert!(
        shops.cluster.call("shop/a", "close", &()).failure().message.contains("merge it first")
    );
}

#[test]
fn a_hot_shop_splits_sells_out_exactly_and_merges_when_it_has_cooled() {
    let mut shops = Shops::new(Weather::Stormy, 2, 150);
    let sale = order(&[("stock", -1), ("sold", 1)]);
    let mut tickets = Vec::new();
    for number in 0..200 {
        tickets.push(shops.start_at(number % KERNELS, "change", &sale));
        (0..2).for_each(|_| shops.cluster.step());
        let amounts = &stock(&shops.cluster)["amounts"];
        assert_eq!(
            ["stock", "sold"].map(|it| amounts[it].as_i64().unwrap_or(0)).iter().sum::<i64>(),
            150
        );
    }
    let fates: Vec<_> = tickets.into_iter().map(|ticket| shops.cluster.wait(ticket)).collect();
    let is_refused = |fate: &&Fate| {
        !matches!(fate, Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }))
    };
    let refusals = fates.iter().filter(is_refused).map(|fate| fate.failure().message.as_str());
    assert_eq!(refusals.collect::<Vec<_>>(), ["there is too little stock"; 50]);
    assert_eq!(
        stock(&shops.cluster),
        json!({"amounts": {"sold": 150}, "holds": 0, "is_split": true})
    );
    assert_eq!(read(&shops.cluster, "total", &json!("sold")), 150);
    assert_eq!(
        branch_rows(&shops.cluster),
        [4; KERNELS],
        "each has a status and its shares, and has sold"
    );

    // The first ten seconds were busy, and the next are not.
    for is_split in [true, false] {
        shops.cluster.pass_time(10_000);
        assert_eq!(stock(&shops.cluster)["is_split"], is_split);
    }
    assert_eq!(
        (branch_rows(&shops.cluster), &stock(&shops.cluster)["amounts"]),
        ([0; KERNELS], &json!({"sold": 150}))
    );
    assert_nothing_lost(&shops.cluster);
}

#[test]
fn a_hold_lasts_through_a_recall_and_a_merge_and_a_refusal_needs_no_undo() {
    let mut shops = Shops::new(Weather::Calm, 3, 60);
    shops.split();
    let holds =
        [(0, 300, true), (1, 5_000, true), (2, 5_000, false)].map(|(kernel, ms, commits)| {
            let mut order = order(&[("stock", -5), ("sold", 5)]);
            (order["pause_ms"], order["commits"]) = (json!(ms), json!(commits));
            shops.start_at(kernel, "reserve", &order)
        });
    shops.cluster.run_until(|cluster| stock(cluster)["holds"] == 3);

    // Each of these has the home recall rights and wait, and must still end as `failed`.
    shops.call_at(1, "change", &order(&[("stock", -46)])).failure();
    shops.cluster.call("shop/a", "change", &order(&[("sold", i64::MAX - 14)])).failure();
    shops.call_at(2, "change", &order(&[("stock", -45)])).bytes();
    // The second shop refuses, so the first releases its hold.
    let undone = shops.call_at(0, "trade", &order(&[("stock", 61)]));
    assert_eq!(undone.failure().message, "there is too little stock");

    shops.cluster.wait(holds[0]).bytes();
    shops.cluster.call("shop/a", "merge", &()).bytes();
    let held = json!({"amounts": {"sold": 5, "stock": 10}, "holds": 2, "is_split": false});
    assert_eq!(stock(&shops.cluster), held);
    shops.call_at(0, "change", &order(&[("stock", -1)])).failure();
    shops.cluster.pass_time(5_000);
    holds.into_iter().for_each(|hold| _ = shops.cluster.wait(hold).bytes());
    let ended = json!({"amounts": {"sold": 10, "stock": 5}, "holds": 0, "is_split": false});
    assert_eq!(stock(&shops.cluster), ended);
    assert_nothing_lost(&shops.cluster);
}

/// Of the 600 in stock, a branch has the right to 10 but not to 280, and nobody can take 601.
#[test]
fn a_handler_that_fails_cleanly_while_its_actor_is_whole_does_so_at_a_branch() {
    let plans = [
        "apply",
        "apply_undoable",
        "hold",
        "apply_undoable wait",
        "apply_undoable apply",
        "apply_undoable apply_undoable",
        "apply_undoable apply_undoable wait",
    ];
    for module in [crank_forge::app("shops"), typescript()] {
        let mut shops = Shops::new(Weather::Calm, 1, 600);
        shops.cluster.deploy(&module).unwrap();
        for (plan, taken) in plans.into_iter().flat_map(|plan| [10, 280, 601].map(|it| (plan, it)))
        {
            let plan = (order(&[("stock", -taken)]), plan.split(' ').collect::<Vec<_>>());
            for (change, kernel) in [("merge", 0), ("split", 0), ("split", 1), ("split", 2)] {
                println!("{plan:?} after a {change}, on kernel {kernel}");
                shops.cluster.call("shop/a", change, &());
                shops.cluster.drain();
                shops.call_at(kernel, "regret", &plan).failure();
                shops.cluster.drain();
                let left = stock(&shops.cluster);
                assert_eq!((&left["amounts"]["stock"], &left["holds"]), (&json!(600), &json!(0)));
            }
        }
        assert_nothing_lost(&shops.cluster);
    }
}

/// The first change takes 400 of the 600, so the second is refused.
#[test]
fn the_undo_of_a_change_that_is_refused_is_never_sent() {
    for module in [crank_forge::app("shops"), typescript()] {
        let mut shops = Shops::new(Weather::Calm, 1, 600);
        shops.cluster.deploy(&module).unwrap();
        for plan in ["apply_undoable apply", "apply_undoable apply_undoable"] {
            for kernel in 0..3 {
                for change in ["merge", "split"] {
                    shops.cluster.call("shop/a", change, &());
                    shops.cluster.drain();
                }
                let plan = (order(&[("stock", -400)]), plan.split(' ').collect::<Vec<_>>());
                println!("{plan:?} on kernel {kernel}");
                shops.call_at(kernel, "regret", &plan).failure();
                shops.cluster.drain();
                assert_eq!(stock(&shops.cluster)["amounts"]["stock"], 600);
            }
        }
    }
}

/// The second change waits for rights, and the crank that makes it fails. So its undo must not be sent.
#[test]
fn a_deposit_that_has_failed_is_not_taken_for_the_change_that_an_undo_is_for() {
    for module in [crank_forge::app("shops"), typescript()] {
        for amount in [100, 200, 290] {
            let mut shops = Shops::new(Weather::Calm, 1, 600);
            shops.cluster.deploy(&module).unwrap();
            shops.split();
            // So the branches draw rights from the home.
            (0..3).for_each(|at| _ = shops.call_at(at, "change", &order(&[("stock", -1)])).bytes());
            let steps = ["apply_undoable", "overflow", "apply_undoable"];
            shops
                .cluster
                .call("shop/a", "regret", &(order(&[("stock", -amount)]), steps))
                .failure();
            shops.cluster.drain();
            let left = stock(&shops.cluster)["amounts"]["stock"].as_i64().unwrap();
            assert_eq!(left, 597, "after changes of {amount}");
        }
    }
}

/// It has more assets than TypeScript has the fuel to merge in one crank.
#[test]
fn an_upgrade_changes_the_language_of_a_shop_that_is_split() {
    let (rust, script) = (crank_forge::app("shops"), typescript());
    let mut cluster = Cluster::new(KERNELS as u32, &["shops"], Weather::Calm, 5);
    cluster.call("shop/a", "open", &[("stock", 60)]).bytes();
    for thousand in 0..2 {
        let amounts = (0..1000).map(|number| (format!("{thousand}/{number}"), 1_u64 << 40));
        cluster.call("shop/a", "deposit", &amounts.collect::<Vec<_>>()).bytes();
    }
    let till = format!("till/{}", cluster.id_on(1, "till", "t"));
    for (round, next) in [&script, &script, &rust].into_iter().enumerate() {
        cluster.call("shop/a", "split", &()).bytes();
        cluster.deploy(next).unwrap();
        cluster.drain();
        assert_nothing_lost(&cluster);
        cluster.call(&till, "change", &order(&[("stock", -1), ("0/0", 1)])).bytes();
        let merge = cluster.start("shop/a", "merge", &());
        cluster.drain();
        assert_nothing_lost(&cluster);
        cluster.wait(merge).bytes();
        assert_eq!(read(&cluster, "total", &json!("stock")), 59 - round);
    }
    assert_eq!(read(&cluster, "total", &json!("0/0")), (1_u64 << 40) + 3);
    assert_eq!(branch_rows(&cluster), [0; KERNELS]);
}

/// A shop in Rust with 60 in stock and 6,000 other assets, and a till on the last kernel.
fn wide_shop(amount: i64) -> (Cluster, String) {
    let mut cluster = Cluster::new(KERNELS as u32, &["shops"], Weather::Calm, 5);
    cluster.call("shop/a", "open", &[("stock", 60)]).bytes();
    for thousand in 0..6 {
        let amounts = (0..1000).map(|number| (format!("x{thousand}/{number}"), amount));
        cluster.call("shop/a", "deposit", &amounts.collect::<Vec<_>>()).bytes();
    }
    let till = format!("till/{}", cluster.id_on(KERNELS - 1, "till", "t"));
    (cluster, till)
}

/// The TypeScript twin, with arithmetic so slow that a crank has the fuel for only a few amounts.
#[allow(clippy::disallowed_methods, reason = "the test builds a module")]
fn slow_typescript(name: &str) -> Vec<u8> {
    const SLOW: &str = "
const wrap = BigInt.asIntN;
Reflect.set(BigInt, 'asIntN', (bits: number, amount: bigint) => {
  for (let turn = 0; turn < 100_000; turn++);
  return wrap(bits, amount);
});";
    let project = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let source = include_str!("../../../typescript/tests/shops/src/shops.ts").to_owned() + SLOW;
    let package = include_str!("../../../typescript/tests/shops/package.json");
    std::fs::create_dir_all(project.join("src")).unwrap();
    std::fs::write(project.join("src/shops.ts"), source).unwrap();
    std::fs::write(project.join("package.json"), package).unwrap();
    let module = crank_typescript::build(&project).unwrap_or_else(|error| panic!("{error}"));
    std::fs::read(module).unwrap()
}

/// Lets a paused part meet Rust's message in code that would lack the fuel for it.
fn resume_in_typescript(cluster: &mut Cluster, part: &str) {
    cluster.deploy(&slow_typescript(&part.replace('/', "-"))).unwrap();
    cluster.pull(part, Command::Resume);
    cluster.drain();
}

#[test]
fn a_branch_opens_whatever_fuel_its_code_would_need() {
    let (mut cluster, _) = wide_shop(i64::MAX);
    let branch = format!("shop/{}", branch_id("a", KERNELS as u32 - 1));
    cluster.pull(&branch, Command::Pause);
    cluster.call("shop/a", "split", &()).bytes();
    cluster.drain();
    resume_in_typescript(&mut cluster, &branch);
    assert!(cluster.standing(KERNELS - 1).paused.is_empty());
    cluster.call("shop/a", "change", &order(&[("stock", -60)])).bytes();
    assert_eq!(read(&cluster, "total", &json!("stock")), 0);
    assert_nothing_lost(&cluster);
}

#[test]
fn the_home_takes_over_accounts_whatever_fuel_its_code_would_need() {
    let (mut cluster, till) = wide_shop(1 << 40);
    cluster.call("shop/a", "split", &()).bytes();
    (0..125).for_each(|_| cluster.pass_time(25));
    cluster.call(&till, "change", &order(&[("stock", -1)])).bytes();
    let branch = format!("shop/{}", branch_id("a", KERNELS as u32 - 1));
    cluster.pull(&branch, Command::Pause);
    let merge = cluster.start("shop/a", "merge", &());
    cluster.drain();
    cluster.pause_home_alone("shop/a");
    cluster.drain();
    resume_in_typescript(&mut cluster, "shop/a");
    assert_nothing_lost(&cluster);
    cluster.fate(merge).bytes();

    cluster.deploy(&crank_forge::app("shops")).unwrap();
    assert_eq!(read(&cluster, "total", &json!("stock")), 59);
    assert_nothing_lost(&cluster);
}
