//! An undo from before version 3 of the rules names no life, and must still tell its actor from a successor.

use std::path::Path;
use std::process::Command;

use crank_forge::OldRelease;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::older::{format_5, upgrade_from, upgrade_to};
use super::{new_setup, passes, upgrade};
use crate::events::perform;
use crate::stage::{crank, post};

/// What happens to an actor that has booked 1 for a request, before the upgrade and after it. Then that request fails.
/// The last two are the request's status, and what the actor counts.
const CASES: [(&str, &str, &str, u16, &str); 4] = [
    ("untouched", "[]", "[]", 422, "7"),
    ("remade-across", r#"[["Destroy"]]"#, r#"[[{"Add": 500}]]"#, 500, "500"),
    ("remade-after", "[]", r#"[["Destroy"], [{"Add": 500}]]"#, 500, "500"),
    ("revived", "[]", r#"[["Retire", {"Sleep": 1}, "Refuse"]]"#, 422, "7"),
];

fn play(cluster: &Cluster, id: &str, scripts: &str) {
    for script in serde_json::from_str::<Vec<Value>>(scripts).unwrap() {
        let answer = post(cluster, 1, &format!("puppet/{id}/perform"), &[], &script.to_string());
        assert!(matches!(answer.status, 200 | 422), "{answer:?}");
    }
}

fn count(cluster: &Cluster, id: &str) -> Value {
    cluster.result::<Value>(&perform(id, json!(["Count"]))).unwrap()[0].clone()
}

#[test]
fn an_old_undo_reaches_its_own_actor_and_no_successor() {
    // A cluster that comes from format 5 runs under the first rules.
    let mut oldest = format_5().start().unwrap();
    oldest.close().unwrap();
    let mut old = upgrade_to(6, &oldest);
    let sixth = OldRelease::of_format(6).unwrap();
    crank(&old, &["deploy", sixth.app("probe").to_str().unwrap()]);
    crank(&old, &["vat", "pause", "puppet/gate"]);
    let script = |id| json!([{"Call": [id, [{"Book": 1}]]}, {"Call": ["gate", []]}, "Refuse"]);
    for (id, before, ..) in CASES {
        play(&old, id, r#"[[{"Add": 7}]]"#);
        old.send(&perform("deal", script(id)).key(id).until_saved()).unwrap();
        old.wait_for("the booking", |old| (count(old, id) == "8").then_some(())).unwrap();
        play(&old, id, before);
    }
    let mut rules = Command::new(sixth.crank());
    let rules = passes(rules.args(["rules", "--json", "--url", &old.node(1).url]));
    assert!(rules["kernels"][0]["rules"].as_u64().unwrap() < 3, "{rules}");
    old.close().unwrap();
    let mut old = upgrade_to(7, &old);
    old.close().unwrap();

    let prepare = |folder: &Path| _ = passes(&mut upgrade(&old, old.folder(), folder));
    let mut new = new_setup(1, 2).start_after(prepare).unwrap();
    CASES.iter().for_each(|(id, _, after, ..)| play(&new, id, after));
    crank(&new, &["vat", "resume", "puppet/gate"]);
    for (id, .., status, counted) in CASES {
        let end = |new: &Cluster| {
            let (key, script) = ([("idempotency-key", id)], script(id).to_string());
            Some(post(new, 1, "puppet/deal/perform", &key, &script).status).filter(|it| *it <= 500)
        };
        assert_eq!(new.wait_for("the request to end", end).unwrap(), status, "{id}");
        assert_eq!(count(&new, id), counted, "{id}");
    }
}

/// See `journal/bugs/successor-made-after-switch-is-hit.md`.
#[test]
#[should_panic(expected = "the successor was debited")]
fn an_old_handler_whose_actor_was_destroyed_before_the_upgrade_reaches_no_successor() {
    let mut oldest = format_5().start().unwrap();
    oldest.close().unwrap();
    let mut old = upgrade_to(6, &oldest);
    crank(&old, &["deploy", OldRelease::of_format(6).unwrap().app("probe").to_str().unwrap()]);
    crank(&old, &["vat", "pause", "puppet/gate"]);
    let debit = perform("p", json!([{"Add": 7}, {"Call": ["gate", []]}, {"Add": -7}])).key("k");
    old.send(&debit.clone().until_saved()).unwrap();
    old.wait_for("the credit", |old| (count(old, "p") == "7").then_some(())).unwrap();
    play(&old, "p", r#"[["Destroy"]]"#);

    let new = upgrade_from(6, old);
    play(&new, "p", r#"[[{"Add": 500}]]"#);
    crank(&new, &["vat", "resume", "puppet/gate"]);
    _ = new.send(&debit);
    assert_eq!(count(&new, "p"), "500", "the successor was debited");
}
