//! TypeScript actors on a real cluster. The app is `crates/typescript/tests/probe`.

use std::time::{SystemTime, UNIX_EPOCH};

use crank_client::api::Outcome::{Failed, Refused, Stalled};
use crank_client::{Error, Request};
use crank_forge::lay;
use crank_harness::{Cluster, Setup};
use crank_project::Project;
use serde_json::{Value, json};

fn setup() -> Setup {
    Setup::new(env!("CARGO_BIN_EXE_crank")).inside(env!("CARGO_TARGET_TMPDIR")).shape(3, 3, 3)
}

fn start() -> Cluster {
    let probe = crank_project::app_in("crates/typescript/tests/probe");
    setup().app(probe).flags(["--checkpoint-bytes", "20000"]).start().unwrap()
}

/// `path` is `type/id/method`.
fn request(make: fn(&str, String, &str) -> Request, path: &str, argument: &Value) -> Request {
    let [actor_type, id, method] = path.split('/').collect::<Vec<_>>()[..] else {
        panic!("{path}")
    };
    make(actor_type, id.to_owned(), method).args(argument).unwrap()
}

#[track_caller]
fn call(cluster: &Cluster, path: &str, argument: Value) -> Value {
    cluster.result(&request(Request::call, path, &argument)).unwrap()
}

#[track_caller]
fn read(cluster: &Cluster, path: &str, argument: Value) -> Value {
    cluster.result(&request(Request::view, path, &argument)).unwrap()
}

#[track_caller]
fn error(cluster: &Cluster, path: &str, argument: Value) -> Error {
    cluster.send(&request(Request::call, path, &argument)).unwrap_err()
}

#[track_caller]
fn expect(error: Error, outcome: crank_client::api::Outcome, words: &str) {
    assert!(error.problem.outcome == outcome && error.problem.detail.contains(words), "{error:?}");
}

fn cash(cluster: &Cluster, account: &str) -> u64 {
    read(cluster, &format!("account/{account}/statement"), json!(null))["cash"].as_u64().unwrap()
}

#[test]
fn every_feature_works_and_the_history_replays() {
    let mut cluster = start();
    values_come_back_intact(&cluster);
    tables_keep_their_keys_in_order(&cluster);
    calls_are_answered_forwarded_and_undone(&mut cluster);
    a_saga_refunds_only_what_it_has_charged(&cluster);
    time_and_chance_come_from_the_log(&mut cluster);

    // A failure leaves nothing, in the actor or in the engine.
    expect(error(&cluster, "trouble/t/crash", json!(true)), Failed, "of undefined");
    expect(error(&cluster, "trouble/t/spin", json!(null)), Failed, "fuel");
    assert_eq!(read(&cluster, "trouble/t/peek", json!(null)), json!({"count": 0, "list": []}));
    assert!((0..20).all(|_| call(&cluster, "trouble/t/leak", json!(null)) == json!([1, null])));

    let api: Value = cluster.get(1, "/openapi.json").unwrap().json().unwrap();
    assert!(api.to_string().contains("How long to wait between taking the money"));
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

fn values_come_back_intact(cluster: &Cluster) {
    let mut everything = json!({
        "large": u64::MAX, "least": i64::MIN, "byte": 255, "fraction": -0.25, "flag": true,
        "text": "nul \0, é, 🦀, and enough besides that its length needs a byte to itself",
        "nullable": null,
        "figures": ["nothing", {"kind": "circle", "radius": 2}, {"kind": "path", "points": [[-1, 70_000]]}],
        "counts": {"__proto__": -(1_i64 << 53) - 1, "b": 1_u64 << 32},
        "tree": {"children": [{"children": []}]},
        "loose": [{"left": "l"}, {"right": "r"}, {}],
        "anything": [{"exact": (1_u64 << 53) + 1}, 1.5, null, "x", false],
    });
    assert_eq!(read(cluster, "shapes/s/recall", json!(null)), json!(null));
    call(cluster, "shapes/s/keep", everything.clone());
    assert_eq!(read(cluster, "shapes/s/recall", json!(null)), everything);
    assert_eq!(read(cluster, "shapes/s/length", json!("x".repeat(1_000_000))), 1_000_000);

    // The deepest value that there may be does not exhaust the engine's stack.
    everything["anything"] = (2..64).fold(json!(1), |inner, _| json!({"in": inner}));
    call(cluster, "shapes/s/keep", everything.clone());
    assert_eq!(read(cluster, "shapes/s/recall", json!(null)), everything);

    everything["figures"][2]["points"][0][1] = json!("far");
    let misfit = "at `figures.2.points.0.1`: expected a number, found a string";
    expect(error(cluster, "shapes/s/keep", everything), Refused, misfit);
    expect(error(cluster, "account/a/open", json!(-1)), Refused, "-1 is not an integer from 0");
    expect(
        error(cluster, "account/a/transfer", json!({"to": "b"})),
        Refused,
        "missing field `amount`",
    );
}

fn tables_keep_their_keys_in_order(cluster: &Cluster) {
    let numbers = [i64::MIN, -1, 0, 1, 255, 256, i64::MAX - 1];
    let places =
        ["", "a", "a\0", "ab", "é"].map(|name| numbers.map(|number| json!([name, number])));
    let (sorted, reversed): (Vec<_>, Vec<_>) =
        (places.concat(), places.concat().into_iter().rev().collect());
    call(cluster, "shapes/s/fill", json!(reversed));
    let list = |range| read(cluster, "shapes/s/list", range);
    assert_eq!(list(json!({})), json!(sorted));
    assert_eq!(list(json!({"reverse": true})), json!(reversed));
    assert_eq!(list(json!({"under": "a"})), json!(places[1]));
    assert_eq!(list(json!({"from": sorted[3], "until": sorted[20]})), json!(sorted[3..20]));

    call(cluster, "shapes/t/fill", json!((0..6).map(|number| ("k", number)).collect::<Vec<_>>()));
    assert_eq!(call(cluster, "shapes/t/thin", json!(null)), json!(["k,0", "k,2", "k,4"]));
}

fn calls_are_answered_forwarded_and_undone(cluster: &mut Cluster) {
    let rich = (1_u64 << 60) + 1;
    for (account, cash) in [("a", rich), ("b", 0), ("sink", 0), ("brief", 0)] {
        call(cluster, &format!("account/{account}/open"), json!(cash));
    }
    expect(error(cluster, "account/a/open", json!(1)), Failed, "account/a already exists");
    expect(error(cluster, "account/a/receive", json!(1)), Refused, "not public");
    assert_eq!(call(cluster, "account/a/transfer", json!({"to": "b", "amount": 10})), 10);
    let statement = read(cluster, "account/b/statement", json!(null));
    assert_eq!(statement, json!({"cash": 10, "sent": 0, "payers": {"a": 10}}));

    let nowhere = error(cluster, "account/a/transfer", json!({"to": "nobody", "amount": 7}));
    expect(nowhere, Failed, "account/nobody does not exist");
    let sunk = cash(cluster, "sink");
    expect(error(cluster, "teller/t/regret", json!("sink")), Stalled, "on second thoughts");
    assert_eq!(cash(cluster, "sink"), sunk + 5);
    expect(error(cluster, "teller/t/stall", json!("b")), Stalled, "too late");
    assert_eq!(call(cluster, "teller/t/total", json!(["a", "b"])), rich);
    assert_eq!(
        call(cluster, "teller/t/mishaps", json!("b")),
        json!(["error", "forbidden", "timeout"])
    );

    assert_eq!(call(cluster, "teller/t/pass", json!("b")), 11);
    call(cluster, "teller/t/tip", json!("b"));
    cluster.wait_for("the tip", |cluster| (cash(cluster, "b") == 12).then_some(())).unwrap();

    let outlived = error(cluster, "account/brief/outlive", json!(null));
    assert!(outlived.problem.detail.contains("account/brief does not exist"), "{outlived:?}");
    call(cluster, "account/brief/open", json!(1));
}

fn a_saga_refunds_only_what_it_has_charged(cluster: &Cluster) {
    call(cluster, "account/poor/open", json!(50));
    call(cluster, "account/rich/open", json!(500));
    for (amount, why) in [(100, "not enough"), (10, "out of stock")] {
        let order = json!({"from": ["poor", "rich"], "amount": amount});
        expect(error(cluster, "teller/t/charge", order), Failed, why);
        assert_eq!([cash(cluster, "poor"), cash(cluster, "rich")], [50, 500]);
    }
}

fn time_and_chance_come_from_the_log(cluster: &mut Cluster) {
    let wall_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let (first, second) =
        (call(cluster, "clock/c/now", json!(null)), call(cluster, "clock/c/now", json!(null)));
    assert!(first["ms"].as_u64().unwrap().abs_diff(wall_ms) < 3_600_000, "{first}");
    assert!(first["date"] == first["ms"] && first["zone"] == 0, "{first}");
    let drawn = [&first["drawn"][0], &first["drawn"][1], &second["drawn"][0]]
        .map(|it| it.as_f64().unwrap());
    assert!(
        drawn.iter().all(|it| (0.0..1.0).contains(it))
            && drawn[0] != drawn[1]
            && drawn[0] != drawn[2]
    );
    assert!(call(cluster, "clock/c/nap", json!(50)).as_u64() >= Some(50));

    assert_eq!(
        call(cluster, "clock/c/alarm", json!({"afterMs": 3_600_000, "label": "late"})),
        false
    );
    assert_eq!(call(cluster, "clock/c/alarm", json!({"afterMs": 10, "label": "soon"})), true);
    let rung = |cluster: &Cluster| {
        Some(read(cluster, "clock/c/rings", json!(null))).filter(|it| *it != json!([]))
    };
    assert_eq!(cluster.wait_for("the alarm", rung).unwrap(), json!(["soon"]));
}

#[test]
fn tasks_that_wait_while_every_node_is_killed_finish_once_each_and_replay() {
    const TASKS: u64 = 60;
    let mut cluster = start();
    let accounts: Vec<_> =
        (0..3).map(|kernel| cluster.id_on(kernel, "account", "a").unwrap()).collect();
    for account in &accounts {
        call(&cluster, &format!("account/{account}/open"), json!(1_000));
    }
    // Each takes its money, and waits for the gate to open. Every fifth then finds no payee, and is undone.
    let transfer = |number: u64| {
        let (from, next) = (&accounts[number as usize % 3], &accounts[(number as usize + 1) % 3]);
        let to = if number.is_multiple_of(5) { "nobody" } else { next };
        let argument = json!({"to": to, "amount": 1, "gate": "g"});
        request(Request::call, &format!("account/{from}/transfer"), &argument)
            .key(format!("t{number}"))
    };
    for saved in cluster.send_all((0..TASKS).map(|number| transfer(number).until_saved())) {
        saved.unwrap();
    }
    let all_wait =
        |cluster: &Cluster| accounts.iter().all(|it| cash(cluster, it) == 1_000 - TASKS / 3);
    cluster.wait_for("every task to wait", |cluster| all_wait(cluster).then_some(())).unwrap();

    let leader = cluster.leader(0).unwrap();
    cluster.kill(&[leader]).unwrap();
    assert!(all_wait(&cluster));
    cluster.restart(&[leader]).unwrap();
    cluster.wait_until_serving().unwrap();
    cluster.kill(&cluster.all()).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(all_wait(&cluster));

    // A task that wrote back the fields that it began with would lose this.
    call(&cluster, &format!("account/{}/add", accounts[0]), json!(500));
    call(&cluster, "gate/g/open", json!(null));
    for (number, answer) in (0..).zip(cluster.send_all((0..TASKS).map(transfer))) {
        assert_eq!(answer.err().map(|error| error.outcome()), (number % 5 == 0).then_some(Failed));
    }
    for (index, account) in accounts.iter().enumerate() {
        let (payer, cash) = (&accounts[(index + 2) % 3], if index == 0 { 1_500 } else { 1_000 });
        let statement = read(&cluster, &format!("account/{account}/statement"), json!(null));
        assert_eq!(statement, json!({"cash": cash, "sent": 16, "payers": {payer: 16}}));
    }
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn an_upgrade_migrates_fields_and_rows_both_ways() {
    let folder = tempfile::tempdir().unwrap();
    let build = |source: &str| {
        lay::file(&folder.path().join("package.json"), br#"{"name": "wallets", "crankworks": {}}"#)
            .unwrap();
        lay::file(&folder.path().join("src/wallet.ts"), source.as_bytes()).unwrap();
        std::fs::read(Project::find(folder.path()).unwrap().build(false).unwrap().module).unwrap()
    };
    let after = include_str!("../../../typescript/tests/wallets/after.ts");
    let old = build(include_str!("../../../typescript/tests/wallets/before.ts"));
    let (new, undeclared) = (build(after), build(&after.replace("@migrations(withLimit)", "")));
    let mut cluster = setup().start().unwrap();
    let deploy =
        |module: &Vec<u8>| cluster.with_client(async |client| client.deploy(module.clone()).await);

    deploy(&old).unwrap();
    call(&cluster, "wallet/w/earn", json!(7));
    let bonus = Request::call("wallet", "w", "bonus").key("bonus");
    cluster.send(&bonus.until_saved()).unwrap();
    expect(deploy(&undeclared).unwrap_err(), Refused, "limit");
    deploy(&new).unwrap();
    assert_eq!(read(&cluster, "wallet/w/show", json!(null)), "7 of 100, tea at 150");
    call(&cluster, "wallet/w/earn", json!(1));
    let shown = |cluster: &Cluster| read(cluster, "wallet/w/show", json!(null));
    let paid = |cluster: &Cluster| Some(shown(cluster)).filter(|it| it != "8 of 101, tea at 225");
    // The old code has written last, and the limit, which it cannot say, was carried over.
    assert_eq!(cluster.wait_for("the bonus", paid).unwrap(), "18 of 101, tea at 225");
    cluster.with_client(async |client| client.deploy(old).await).unwrap();
    assert_eq!(shown(&cluster), "18, tea at 2.25");
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn rust_and_typescript_actors_call_each_other() {
    let mut cluster = start();
    cluster.with_client(async |client| client.deploy(crank_forge::app("rust-peer")).await).unwrap();
    let ball = |count: u64| json!({"count": count, "strokes_left": 3, "path": []});
    let path = json!([{"Script": {"from": null}}, "Rust", {"Script": {"from": "bat"}}, "Rust"]);
    let landed = json!({"count": u64::MAX, "strokes_left": 0, "path": path});
    assert_eq!(call(&cluster, "racket/r/hit", ball(u64::MAX - 4)), landed);
    // The last stroke fails, in each language in turn, and the words come back through both.
    let out = error(&cluster, "racket/r/hit", ball(u64::MAX - 3));
    assert!(out.problem.detail.contains("the ball is out"), "{out:?}");
    let overflow = error(&cluster, "bat/b/hit", ball(u64::MAX - 3));
    assert!(
        overflow.problem.detail.contains("18446744073709551616 is not an integer"),
        "{overflow:?}"
    );
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
