//! Work that the old program has not finished at the upgrade.

use std::path::Path;

use crank_client::Request;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::market::Market;
use super::{await_backlog, new_setup, old_setup, passes, upgrade};
use crate::events::perform;
use crate::stage::{body, crank, post};

#[test]
fn a_message_that_waits_for_a_branch_arrives_after_the_upgrade() {
    let mut old = old_setup("tidewater", 1, 2).start().unwrap();
    let market = Market::open(&old);
    crank(&old, &["vat", "pause", "firm/f1@branch-1"]);
    old.send(&Request::call("firm", "f1", "split")).unwrap();
    await_backlog(&mut old);
    old.close().unwrap();

    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(1, 2).start_after(prepare).unwrap();
    await_backlog(&mut new);
    crank(&new, &["vat", "resume", "firm/f1@branch-1"]);
    market.trade_during(&mut new, |new| market.await_answers(new, 100));
    market.check(&new);
}

#[test]
fn a_task_that_was_sending_its_undos_sends_each_of_them_once() {
    let mut old = old_setup("probe", 1, 2).start().unwrap();
    let count = |cluster: &Cluster, id| cluster.result::<Value>(&perform(id, json!(["Count"])));
    let book = |id| json!({"Call": [id, [{"Book": 5}]]});
    let script = json!([book("a"), book("b"), book("c"), {"Call": ["gate", []]}, "Refuse"]);
    let reaches = |old: &mut Cluster, id, expected: &str| {
        let has_it = |old: &Cluster| (count(old, id).ok()? == json!([expected])).then_some(());
        old.wait_for("the count", has_it).unwrap();
    };
    crank(&old, &["vat", "pause", "puppet/gate"]);
    old.send(&perform("p", script.clone()).key("k").until_saved()).unwrap();
    reaches(&mut old, "c", "5");
    crank(&old, &["vat", "pause", "puppet/b"]);
    crank(&old, &["vat", "resume", "puppet/gate"]);
    reaches(&mut old, "c", "0");
    assert_eq!(count(&old, "a").unwrap(), json!(["5"]));
    old.kill(&[1]).and_then(|()| old.close()).unwrap();

    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(1, 2).start_after(prepare).unwrap();
    crank(&new, &["vat", "resume", "puppet/b"]);
    let has_ended = |new: &Cluster| {
        let key = [("idempotency-key", "k")];
        Some(post(new, 1, "puppet/p/perform", &key, &script.to_string()))
            .filter(|answer| answer.status == 422)
    };
    let answer = body(&new.wait_for("the request to fail", has_ended).unwrap(), 422);
    assert_eq!(answer["compensated"], true, "{answer}");
    for id in ["a", "b", "c"] {
        assert_eq!(count(&new, id).unwrap(), json!(["0"]), "{id}");
    }
}
