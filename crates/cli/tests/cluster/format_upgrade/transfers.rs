//! Transfers that wait for funds at the upgrade, beside open holds and tasks that have undos.

use std::path::Path;

use crank_client::Request;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::{await_backlog, new_setup, old_setup, passes, upgrade};
use crate::stage::crank;

const DAY_MS: u64 = 86_400_000;

fn run(ledger: &str, key: &str, ops: Value) -> Request {
    Request::call("ledger", ledger, "run").args(&ops).unwrap().key(key)
}

fn fund(cluster: &Cluster, ledger: &str, amount: u64) {
    cluster.send(&Request::call("ledger", ledger, "fund").args(&amount).unwrap()).unwrap();
}

/// Waits until a ledger has this field, this much cash and so many holds.
#[track_caller]
fn await_books(cluster: &mut Cluster, ledger: &str, (field, cash, holds): (i64, i64, u64)) {
    let has_them = |cluster: &Cluster| {
        let books: Value = cluster.result(&Request::view("ledger", ledger, "books")).ok()?;
        (books == json!([[field, 0, cash], holds])).then_some(())
    };
    cluster.wait_for(&format!("{ledger} to have {field}, {cash} and {holds}"), has_them).unwrap();
}

/// Waits until so many tasks stand in line, and gives their waits.
fn await_line(cluster: &mut Cluster, count: usize) -> Vec<Value> {
    let waits = |cluster: &Cluster| {
        let tasks = crank(cluster, &["tasks"]);
        let waits = tasks["tasks"].as_array()?.iter().map(|task| task["waits"][0].clone());
        let mut waits = Vec::from_iter(waits.filter(|wait| wait.to_string().contains("funds")));
        waits.sort_by_key(Value::to_string);
        (waits.len() == count).then_some(waits)
    };
    cluster.wait_for("the line", waits).unwrap()
}

#[test]
fn they_keep_their_places_and_deadlines_and_can_be_cancelled_and_undone() {
    let mut old = old_setup("bank", 1, 2).start().unwrap();
    let names = [(0, "payer"), (1, "payee"), (1, "deal"), (0, "saver"), (1, "gate")];
    let [payer, payee, deal, saver, gate] =
        &names.map(|(kernel, stem)| old.id_on(kernel, "ledger", stem).unwrap());
    fund(&old, saver, 50);
    let pay = |from, amount| json!({"Transfer": [from, payee, amount, DAY_MS]});
    let until_open = json!({"Until": [1, DAY_MS]});
    let at_gate = json!({"Call": [{"id": gate, "is_nearest": false}, DAY_MS, [until_open]]});
    let holding = run(saver, "holds", json!([{"Hold": [-20, [at_gate], "Commit"]}]));
    let failing =
        run(deal, "fails", json!([{"Field": [3, true]}, pay(saver, 5), at_gate, "Refuse"]));
    // The oldest needs the most, so whatever loses its place would be passed.
    let line = [
        run(deal, "first", json!([pay(payer, 100)])),
        run(payee, "cancelled", json!([pay(payer, 50)])),
        run(payer, "held", json!([{"Await": [-10, true, DAY_MS]}])),
        run(payee, "undone", json!([pay(payer, 1), "Refuse"])),
    ];
    for request in [&holding, &failing] {
        old.send(&request.clone().until_saved()).unwrap();
    }
    await_books(&mut old, saver, (0, 45, 1));
    let mut ids = Vec::new();
    for request in &line {
        ids.push(old.send(&request.clone().until_saved()).unwrap().request.unwrap());
        await_line(&mut old, ids.len());
    }
    let waits = await_line(&mut old, 4);
    old.kill(&[1]).and_then(|()| old.close()).unwrap();

    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let new = &mut new_setup(1, 2).start_after(prepare).unwrap();
    assert_eq!(await_line(new, 4), waits);
    fund(new, payer, 99);
    crank(new, &["cancel", &ids[1]]);
    await_line(new, 3);
    await_books(new, payer, (0, 99, 0));
    fund(new, payer, 10);
    new.result::<Value>(&line[0]).unwrap();
    await_line(new, 2);
    await_books(new, payer, (0, 9, 0));
    fund(new, payer, 2);
    new.result::<Value>(&line[2]).unwrap();
    assert!(new.result::<Value>(&line[3]).unwrap_err().to_string().contains("refused"));

    new.send(&run(gate, "opens", json!([{"Field": [1, false]}]))).unwrap();
    new.result::<Value>(&holding).unwrap();
    assert!(new.result::<Value>(&failing).unwrap_err().to_string().contains("refused"));
    for (ledger, cash) in [(payer, 1), (payee, 100), (deal, 0), (saver, 30)] {
        await_books(new, ledger, (0, cash, 0));
    }
    // No place is left that would keep this waiting.
    new.result::<Value>(&run(deal, "last", json!([pay(payer, 1)]))).unwrap();
    let incidents = crank(new, &["incidents", "list"]);
    assert_eq!([&incidents["stalled"], &incidents["dead_letters"]], [&json!([]); 2]);
}

#[test]
fn one_that_waits_for_a_paused_party_ends_after_the_upgrade() {
    let mut old = old_setup("bank", 1, 2).start().unwrap();
    fund(&old, "payer", 5);
    let ops = json!([{"Until": [1, DAY_MS]}, {"Transfer": ["payer", "payee", 5, null]}]);
    let request = run("deal", "pays", ops);
    old.send(&request.clone().until_saved()).unwrap();
    crank(&old, &["vat", "pause", "ledger/payee"]);
    old.send(&run("deal", "opens", json!([{"Field": [1, false]}]))).unwrap();
    await_backlog(&mut old);
    old.close().unwrap();

    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let new = &mut new_setup(1, 2).start_after(prepare).unwrap();
    await_backlog(new);
    await_books(new, "payee", (0, 0, 0));
    crank(new, &["vat", "resume", "ledger/payee"]);
    new.result::<Value>(&request).unwrap();
    await_books(new, "payer", (0, 0, 0));
    await_books(new, "payee", (0, 5, 0));
}
