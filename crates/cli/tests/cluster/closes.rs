//! Closing the day while trading goes on, and what a snapshot is good for afterwards.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use crank_client::Method;
use crank_client::Request;
use crank_client::api::Outcome::Refused;
use crank_harness::{Cluster, Setup};
use crank_storage::envelope;
use serde_json::{Value, json};

use crate::archive::{offline, passes, path};
use crate::events::{perform, puppets};
use crate::stage::{CALM, Trading, body, crank, post, problem, setup, with_workflow};

fn duckdb() -> PathBuf {
    crank_forge::duckdb_programs().unwrap().join("duckdb")
}

fn ask(cluster: &Cluster, query: &str) -> String {
    let mut command = Command::new(duckdb());
    let output =
        command.args(["-noheader", "-list", "-c", query]).current_dir(cluster.folder()).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
fn closes_under_load_balance_and_can_be_checked_read_and_restored() {
    close_under_load(setup(3, 4), false);
}

#[test]
fn so_do_closes_amid_workflows_which_are_restored_exactly_as_they_show() {
    close_under_load(with_workflow(setup(3, 4)), true);
}

/// The restored balances that differ from Monday's, with the trades in `since.json` made.
const UNEXPLAINED: &str = "
    with trades as (
      from read_json('since.json', columns = {buyer: 'text', seller: 'text', symbol: 'text', qty: 'hugeint', price: 'hugeint'})),
    changes(firm, asset, amount) as (
      select actor_id, asset, amount::hugeint from 'monday/balances/*.parquet'
      union all select actor_id, asset, -amount::hugeint from 'restored/balances/*.parquet'
      union all select buyer, 'shares/' || symbol, qty from trades  union all select seller, 'shares/' || symbol, -qty from trades
      union all select buyer, 'cash', -qty * price from trades  union all select seller, 'cash', qty * price from trades)
    select firm, asset, sum(amount) from changes group by all having sum(amount) != 0";

/// The trades that were in flight on Monday, with their contracts' buyers.
const OPEN_TRADES: &str = "
    select state->'terms'->>'buyer', actor_id, argument->>'qty', argument->>'price'
    from 'monday/in_flight/*.parquet' join 'monday/actors/*.parquet' using (actor_type, actor_id) where method = 'settle'";

/// Requires that each firm of a cluster that was restored to Monday's close has exactly what that shows, but for
/// those trades of its `in_flight` that have settled since.
fn check_restored_books(cluster: &Cluster, restored: &mut Cluster) {
    let is_at_rest = |restored: &Cluster| {
        let folder = path(cluster, "restored");
        _ = fs::remove_dir_all(&folder);
        (crank(restored, &["snapshot", &folder])["tables"]["in_flight"] == 0).then_some(())
    };
    restored.wait_for("the open trades to end", is_at_rest).unwrap();
    let close = fs::read(cluster.folder().join("monday/snapshot.json")).unwrap();
    let close: Value = serde_json::from_slice(&close).unwrap();
    let mut open = Vec::from_iter(ask(cluster, OPEN_TRADES).lines().map(str::to_owned));
    let buyers =
        BTreeSet::from_iter(open.iter().map(|it| it.split('|').next().unwrap().to_owned()));
    let mut since = String::new();
    for buyer in buyers {
        let read = |it: &Cluster| crate::feeds::feed(it, &buyer, &json!("0")).ok();
        for event in restored.wait_for("the buyer's feed", read).unwrap() {
            let (end, trade) =
                (&close["kernels"][event["kernel"].as_u64().unwrap() as usize], &event["data"]);
            if event["batch"].as_u64() > end["batch"].as_u64() && trade["buyer"] == buyer {
                let contract = event["id"].as_str().unwrap();
                let row = format!("{buyer}|{contract}|{}|{}", trade["qty"], trade["price"]);
                open.swap_remove(open.iter().position(|it| *it == row).expect("it was in flight"));
                since += &format!("{trade}\n");
            }
        }
    }
    fs::write(cluster.folder().join("since.json"), since).unwrap();
    assert_eq!(ask(cluster, UNEXPLAINED), "", "the restored books differ");
}

/// A close waits for workflows that trade, but not for transactions. A restore goes on with those that were open.
fn close_under_load(app: Setup, waits_for_trades: bool) {
    let flags = ["--checkpoint-bytes", "200000", "--explain-niceness", "0"];
    let mut cluster = app.flags(flags).start().unwrap();
    let keys = path(&cluster, "keys.json");
    crank(&cluster, &["history", "keys", &keys]);
    let trading = Trading::begin(&mut cluster);
    let listed = crank(&cluster, &["actors", "firm"]);
    let firms = ["-f0", "-f1", "-f50"].map(|end| {
        let mut ids = listed["ids"].as_array().unwrap().iter().flat_map(|id| id.as_str());
        ids.find(|id| id.ends_with(end)).unwrap().to_owned()
    });
    // It may have split by itself already.
    offline(&cluster, &["call", &format!("firm/{}", firms[0]), "split"]);
    let monday = cluster.close_day("monday").unwrap();
    let leader = cluster.leader(0).unwrap();
    cluster.kill(&[leader]).unwrap();
    trading.goes_on(&mut cluster);
    let tuesday = cluster.close_day("tuesday").unwrap();
    trading.goes_on(&mut cluster);
    trading.finish();

    let (assets, off) = cluster.compare_closes(&duckdb()).unwrap();
    assert!(assets > 1 && off == 0, "{off} of {assets} totals differ");
    let cash = |day: &str, firm: &str| {
        let query = format!(
            "select amount from '{day}/balances/*.parquet' where actor_id = '{firm}' and asset = 'cash'"
        );
        ask(&cluster, &query).parse::<u64>().unwrap()
    };
    assert_ne!(cash("monday", &firms[0]), cash("tuesday", &firms[0]));
    for (day, report) in [("monday", &monday), ("tuesday", &tuesday)] {
        for firm in &firms {
            let words = [
                "read",
                &format!("firm/{firm}"),
                "balance",
                "--snapshot",
                report["id"].as_str().unwrap(),
            ];
            let read = crank(&cluster, &words);
            assert_eq!(
                (&read["result"]["cash"], &read["result"]["open_holds"]),
                (&json!(cash(day, firm)), &json!(0))
            );
        }
    }

    let folder = path(&cluster, "monday");
    let mut restored = setup(3, 4).without_app().flags(["--restore", &folder]).start().unwrap();
    let all_cash = "select sum(amount) from 'monday/balances/*.parquet' where asset = 'cash'";
    let all_cash: u64 = ask(&cluster, all_cash).parse().unwrap();
    let adds_up = |restored: &Cluster| {
        let ids = listed["ids"].as_array().unwrap().iter().flat_map(|id| id.as_str());
        let cash =
            ids.map(|id| restored.result::<u64>(&Request::view("firm", id, "cash")).unwrap());
        (cash.sum::<u64>() == all_cash).then_some(())
    };
    restored.wait_for("the restored firms' cash to add up", adds_up).unwrap();
    check_restored_books(&cluster, &mut restored);
    for firm in firms.iter().filter(|_| waits_for_trades) {
        assert_eq!(
            crank(&restored, &["read", &format!("firm/{firm}"), "cash"])["result"],
            cash("monday", firm)
        );
    }

    let check = ["snapshot", &folder, "--check", "--keys", &keys];
    passes(&cluster, &check);
    let file = "balances/across.parquet";
    fs::copy(cluster.folder().join("tuesday").join(file), format!("{folder}/{file}")).unwrap();
    let (status, report) = offline(&cluster, &check);
    assert_eq!((status, &report["differing"]), (1, &json!([file])));
}

#[test]
fn a_trade_that_stays_open_fails_a_close_and_is_listed() {
    let one_node = with_workflow(setup(1, 2)).shape(1, 2, 1);
    let mut cluster = one_node.flags(CALM).flags(["--explain-niceness", "0"]).start().unwrap();
    let [a, b] = [0, 1].map(|kernel| cluster.id_on(kernel, "firm", "f").unwrap());
    let [buyer, seller, contract] =
        [format!("firm/{a}"), format!("firm/{b}"), format!("contract/{b}:c")];
    for firm in [&buyer, &seller] {
        crank(&cluster, &["call", firm, "open", r#"{"cash": 100, "holdings": {"ACME": 9000}}"#]);
    }
    let terms = json!({"buyer": a, "seller": b, "symbol": "ACME"}).to_string();
    crank(&cluster, &["call", &contract, "open", &terms]);
    // The contract's kernel cannot know that the trade needs this branch, and so admits it.
    crank(&cluster, &["call", &seller, "split"]);
    crank(&cluster, &["call", &contract, "settle", r#"{"qty": 9, "price": 1}"#]);
    let seller = format!("{seller}@branch-0");
    crank(&cluster, &["vat", "pause", &seller]);
    let trade = ["call", &contract, "settle", r#"{"qty": 9, "price": 1}"#, "--key", "t"];
    let saved = crank(&cluster, &[&trade[..], &["--async"]].concat());
    let all_wait = |cluster: &Cluster| {
        let tasks = crank(cluster, &["tasks"])["tasks"].take().as_array()?.clone();
        tasks.iter().any(|task| task["waits"][0]["stage"] == "paused").then_some(tasks)
    };
    let tasks = cluster.wait_for("the buyer to wait for the seller", all_wait).unwrap();
    let settle = tasks.iter().find(|task| task["request"] == saved["request"]).unwrap();
    let wait = &settle["waits"][0];
    assert_eq!((&wait["actor"], &wait["stage"]), (&json!(buyer), &json!("running")));
    let first = crank(&cluster, &["tasks", "--limit", "1"]);
    let second =
        crank(&cluster, &["tasks", "--limit", "1", "--after", first["next"].as_str().unwrap()]);
    assert_eq!(
        [&first, &second].map(|it| &it["tasks"][0]["actor"]),
        [0, 1].map(|it| &tasks[it]["actor"])
    );

    let (folder, history) = (path(&cluster, "open"), path(&cluster, "history"));
    let (status, failure) = offline(&cluster, &["snapshot", &folder, "--close"]);
    assert_eq!((status, &failure["code"]), (1, &json!("trades_open")));
    assert!(
        failure["error"].as_str().unwrap().contains(&format!("task {buyer} exchange")),
        "{failure}"
    );
    assert_eq!(crank(&cluster, &["snapshots"])["snapshots"], json!([]));

    let open = crank(&cluster, &["snapshot", &folder, "--history", &history]);
    let holder = "select method from 'open/in_flight/*.parquet' where open_trade order by 1 desc";
    assert_eq!(ask(&cluster, holder), "settle\nexchange\ndecide");
    assert_eq!(offline(&cluster, &["snapshot", &folder]).0, 1, "the folder is taken");

    crank(&cluster, &["vat", "resume", &seller]);
    assert_eq!(crank(&cluster, &trade)["result"]["status"], "settled");
    let request = saved["request"].as_str().unwrap();
    let trace = cluster.with_client(async |client| client.trace(request).await).unwrap();
    assert_eq!(trace["deliveries"].as_array().unwrap().len(), 5);
    assert_eq!(cluster.close_day("closed").unwrap()["tables"]["open_trades"], 0);
    let again = ["snapshot", &path(&cluster, "again"), "--id", open["id"].as_str().unwrap()];
    assert_eq!(crank(&cluster, &again), open);

    let take = || {
        cluster.http(1, (Method::POST, "/v1/snapshots"), &[("idempotency-key", "k")], "").unwrap()
    };
    let taken = body(&take(), 200);
    assert_eq!(body(&take(), 200), taken);
    let id = taken["id"].as_str().unwrap();
    body(&cluster.http(1, (Method::DELETE, &format!("/v1/snapshots/{id}")), &[], "").unwrap(), 200);
    problem(
        &cluster.get(1, &format!("/v1/actors/firm/a/cash?snapshot={id}")).unwrap(),
        404,
        Refused,
    );
    for (bad, status) in [
        ("actors/frim", 404),
        ("actors/firm?limit=0", 400),
        ("tasks?after=x", 400),
        ("logs?after=1", 400),
    ] {
        problem(&cluster.get(1, &format!("/v1/{bad}")).unwrap(), status, Refused);
    }
}

#[test]
fn a_message_that_remains_is_named_and_fails_a_close_unless_it_is_accepted() {
    let cluster = puppets(1, 2).shape(1, 2, 1).flags(CALM).start().unwrap();
    let [a, b] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p").unwrap());
    crank(&cluster, &["vat", "pause", &format!("puppet/{b}")]);
    cluster.send(&perform(&a, json!([{"Add": 1}, {"Send": [b, [{"Add": 1}]]}]))).unwrap();
    let folder = path(&cluster, "day");
    for more in [&[][..], &["--accept-difference"]] {
        let (status, failure) =
            offline(&cluster, &[&["snapshot", &folder, "--close"], more].concat());
        assert_eq!((status, &failure["code"]), (1, &json!("trades_open")));
        let said = failure["error"].as_str().unwrap();
        assert!(
            said.contains(&format!("message puppet/{b}")) && said.contains("--accept-messages"),
            "{said}"
        );
    }
    let close = ["snapshot", &folder, "--close", "--accept-messages"];
    let said = String::from_utf8(cluster.crank().args(close).output().unwrap().stdout).unwrap();
    assert!(said.contains("has accepted 1 undelivered"), "{said}");
    assert!(cluster.log(1).unwrap().contains("has ordered AcceptMessages"));
    passes(&cluster, &["snapshot", &folder, "--check"]);
}

#[test]
fn a_close_names_the_timers_that_it_cannot_check_and_with_no_escrow_they_fail_it() {
    let cluster = puppets(1, 1).shape(1, 1, 1).flags(CALM).start().unwrap();
    let close = |day, more: &[&str]| {
        let folder = path(&cluster, day);
        let ran =
            cluster.crank().args(["snapshot", &folder, "--close"]).args(more).output().unwrap();
        (ran.status.success(), String::from_utf8(ran.stdout).unwrap())
    };
    let (has_passed, said) = close("idle", &[]);
    assert!(has_passed && said.contains("No trade was open"), "{said}");
    let pay = json!([{"Add": -100}, {"After": [36_000_000, [{"Add": 100}]]}]);
    cluster.send(&perform("a", pay)).unwrap();
    for (day, flags) in [("refused", &[][..]), ("accepted", &["--accept-difference"])] {
        let (has_passed, said) = close(day, flags);
        assert_eq!(has_passed, !flags.is_empty(), "{said}");
        assert!(said.contains("timer puppet/a") && !said.contains("No trade was open"), "{said}");
    }
}

#[test]
fn a_check_finds_a_hidden_table_and_a_false_date() {
    let cluster = setup(1, 1).shape(1, 1, 1).flags(CALM).start().unwrap();
    let [folder, next, history] = ["day", "next", "history"].map(|it| path(&cluster, it));
    for day in [&folder, &next] {
        crank(&cluster, &["snapshot", day, "--history", &history]);
    }
    let check = ["snapshot", &folder, "--check", "--history", &history];
    let hidden = format!("{folder}/balances/.parquet");
    passes(&cluster, &check);
    fs::copy(format!("{folder}/balances/0000.parquet"), &hidden).unwrap();
    let mut statuses = vec![offline(&cluster, &check).0];
    fs::remove_file(hidden).unwrap();

    let file = format!("{folder}/snapshot.json");
    let truth: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    let later = json!(truth["time_ms"].as_u64().unwrap() + 1);
    for (member, lie) in [("id", json!("20200101T000000Z-0123456789ab")), ("time_ms", later)] {
        let mut described = truth.clone();
        described[member] = lie;
        fs::write(&file, described.to_string()).unwrap();
        statuses.push(offline(&cluster, &check).0);
    }
    assert_eq!(statuses, [1; 3]);
}

#[test]
fn a_check_with_keys_finds_a_later_date_where_the_history_ends_at_the_snapshot() {
    let cluster = setup(1, 2).shape(1, 2, 1).flags(CALM).start().unwrap();
    let [folder, keys] = ["day", "keys"].map(|it| path(&cluster, it));
    crank(&cluster, &["history", "keys", &keys]);
    crank(&cluster, &["snapshot", &folder]);
    let check = ["snapshot", &folder, "--check", "--keys", &keys];
    passes(&cluster, &check);
    let file = format!("{folder}/snapshot.json");
    let mut described: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    described["time_ms"] = json!(4_102_444_800_000_u64);
    described["id"] = json!("21000101T000000Z-0123456789ab");
    fs::write(&file, described.to_string()).unwrap();
    assert_eq!(offline(&cluster, &check).0, 1);
}

#[test]
fn a_snapshot_is_not_written_beside_a_history_that_stays_unsigned() {
    let cluster = setup(1, 1).shape(1, 1, 1).flags(CALM).start().unwrap();
    let [first, second, history, keys] =
        ["first", "second", "history", "keys"].map(|it| path(&cluster, it));
    crank(&cluster, &["history", "keys", &keys]);
    let taken = crank(&cluster, &["snapshot", &first, "--history", &history]);
    let file = format!("{history}/index.json");
    let mut index: Value = envelope::unwrap_json(&fs::read(&file).unwrap()).unwrap();
    index["kernels"][0]["endorsements"] = json!([]);
    fs::write(file, envelope::wrap_json(&index)).unwrap();

    crank(
        &cluster,
        &["snapshot", &second, "--history", &history, "--id", taken["id"].as_str().unwrap()],
    );
    passes(&cluster, &["snapshot", &second, "--history", &history, "--check", "--keys", &keys]);
}

#[test]
fn the_history_of_all_days_is_private_and_gives_an_earlier_one_without_the_cluster() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).flags(CALM).start().unwrap();
    let [monday, tuesday, history, export] =
        ["monday", "tuesday", "history", "export"].map(|it| path(&cluster, it));
    let taken = crank(&cluster, &["snapshot", &monday, "--history", &history]);
    crank(&cluster, &["snapshot", &tuesday, "--history", &history]);
    assert_eq!(fs::metadata(&history).unwrap().mode() & 0o077, 0);
    cluster.kill(&[1]).unwrap();
    let id = taken["id"].as_str().unwrap();
    let order = ["history", "export", &export, "--from", &history, "--snapshot", id];
    let file = fs::read(format!("{monday}/snapshot.json")).unwrap();
    let described: Value = serde_json::from_slice(&file).unwrap();
    assert_eq!(passes(&cluster, &order)["kernels"][0]["batch"], described["kernels"][0]["batch"]);
    passes(&cluster, &["snapshot", &monday, "--check", "--history", &export]);
}

#[test]
fn the_first_close_after_a_restore_does_not_take_the_books_for_known() {
    let lone = || setup(1, 1).shape(1, 1, 1).flags(CALM).without_app();
    let old = lone().app(crank_forge::app_path("probe")).start().unwrap();
    body(&post(&old, 1, "puppet/a/perform", &[], r#"[{"After": [36000000, []]}]"#), 200);
    let day = path(&old, "day");
    crank(&old, &["snapshot", &day, "--close", "--accept-difference"]);
    let new = lone().flags(["--restore", &day]).start().unwrap();
    let close = |order| new.http(1, (Method::POST, "/v1/snapshots"), &[], order).unwrap();
    assert_eq!(problem(&close(r#"{"close": true}"#), 409, Refused).code, "trades_open");
    body(&close(r#"{"close": true, "accept_difference": true}"#), 200);
    body(&close(r#"{"close": true}"#), 200);
}

#[test]
fn a_close_passes_its_check_against_the_history_of_a_cluster_that_was_restored_to_it() {
    let lone = || setup(1, 1).shape(1, 1, 1).flags(CALM);
    let old = lone().start().unwrap();
    let [monday, tuesday, history] = ["monday", "tuesday", "history"].map(|it| path(&old, it));
    crank(&old, &["snapshot", &monday, "--close"]);
    let new = lone().without_app().flags(["--restore", &monday]).start().unwrap();
    crank(&new, &["snapshot", &tuesday, "--history", &history]);
    passes(&new, &["snapshot", &monday, "--check", "--history", &history]);
}

#[test]
fn a_cluster_that_was_restored_to_a_close_signs_it_so_that_it_passes_its_check() {
    let lone = || setup(1, 1).shape(1, 1, 1).flags(CALM);
    let old = lone().start().unwrap();
    let [monday, again, keys] = ["monday", "again", "keys.json"].map(|it| path(&old, it));
    crank(&old, &["history", "keys", &keys]);
    let close = crank(&old, &["snapshot", &monday, "--close"]);
    let new = lone().without_app().flags(["--restore", &monday]).start().unwrap();
    crank(&new, &["history", "keys", &keys]);
    crank(&new, &["snapshot", &again, "--id", close["id"].as_str().unwrap()]);
    passes(&new, &["snapshot", &again, "--check", "--keys", &keys]);
}

#[test]
fn a_restored_cluster_has_the_snapshots_that_its_export_reaches() {
    let lone = || setup(1, 1).shape(1, 1, 1).flags(CALM);
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = scratch.path().to_str().unwrap();
    let mut old = lone().flags(["--archive", store]).start().unwrap();
    let [monday, early, late, stored] =
        ["monday", "early", "late", "stored"].map(|it| path(&old, it));
    body(&post(&old, 1, "firm/ada/open", &[], r#"{"cash": 7}"#), 200);
    let first = crank(&old, &["snapshot", &monday, "--close"])["id"].clone();
    let second = body(&old.http(1, (Method::POST, "/v1/snapshots"), &[], "{}").unwrap(), 200);
    let (id, ids) = (first.as_str().unwrap(), [&first, &second["id"]]);
    crank(&old, &["history", "export", &early, "--snapshot", id]);
    crank(&old, &["history", "export", &late]);
    let last = ids[1].as_str().unwrap();
    let order = ["history", "export", &stored, "--from", store, "--snapshot", last];
    let has_both = |old: &Cluster| (offline(old, &order).0 == 0).then_some(());
    old.wait_for("the store to have both snapshots", has_both).unwrap();
    old.kill(&[1]).unwrap();

    for (export, count) in [(monday, 1), (early, 1), (late, 2), (stored, 2)] {
        let new = lone().without_app().flags(["--restore", &export]).start().unwrap();
        let listed = crank(&new, &["snapshots"]);
        let listed = listed["snapshots"].as_array().unwrap().iter().map(|it| &it["id"]);
        assert_eq!(Vec::from_iter(listed), ids[..count], "{export}");
        let again = path(&new, "again");
        assert_eq!(crank(&new, &["snapshot", &again, "--id", id])["tables"]["balances"], 1);
    }
}
