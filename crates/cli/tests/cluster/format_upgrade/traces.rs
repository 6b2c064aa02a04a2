//! Requests from before an upgrade, which an operator mends or cancels after it.

use crank_client::api::Outcome;
use crank_harness::Cluster;
use serde_json::{Value, json};

use super::{fails, new_setup, old_setup, passes, upgrade, with_old};
use crate::events::perform;
use crate::stage::crank;

#[test]
fn an_earlier_request_is_found_by_its_key_with_its_later_repair_or_cancel() {
    let mut old = old_setup("probe", 1, 1).start().unwrap();
    old.send(&perform("payee", json!([{"Add": i64::MAX}]))).unwrap();
    old.send(&perform("p", json!([{"Send": ["payee", [{"Add": 5}]]}])).key("payment")).unwrap();
    let sleep = perform("p", json!([{"Sleep": 3_600_000}])).key("sleep");
    let sleeper = old.send(&sleep.clone().until_saved()).unwrap().request.unwrap();
    let letter =
        |it: &Cluster| crank(it, &["incidents", "list"])["dead_letters"][0]["number"].as_u64();
    let letter = old.wait_for("the dead letter", letter).unwrap();
    old.close().unwrap();

    let prepare = |folder: &_| _ = passes(&mut upgrade(&old, old.folder(), folder));
    let mut new = new_setup(1, 1).start_after(prepare).unwrap();
    new.send(&perform("payee", json!([{"Add": -i64::MAX}]))).unwrap();
    crank(&new, &["incidents", "retry", &format!("0:{letter}")]);
    let count = |it: &Cluster| it.result::<Value>(&perform("payee", json!(["Count"]))).ok();
    new.wait_for("the repair", |it| count(it).filter(|it| *it == json!(["5"]))).unwrap();
    crank(&new, &["cancel", &sleeper]);
    let cancelled = new.send(&sleep).unwrap_err();
    assert_eq!(cancelled.outcome(), Outcome::Failed);
    let [export, receipts] = ["export", "receipts"].map(|name| new.folder().join(name));
    crank(&new, &["history", "export", export.to_str().unwrap()]);

    let [payment, sleep] = ["payment", "sleep"].map(|key| {
        passes(with_old(&new, &["trace", "--actor", "puppet/p", "--key", key]).arg(&export))
    });
    assert_eq!(payment["deliveries"].as_array().unwrap().len(), 4, "{payment}");
    assert_eq!((&sleep["request"], &sleep["pending"]), (&json!(sleeper), &json!([])), "{sleep}");
    assert!(sleep["outcome"]["failure"].is_object(), "{sleep}");

    std::fs::write(&receipts, json!(cancelled.problem).to_string()).unwrap();
    let replay = passes(with_old(&new, &["replay"]).arg(&export).arg("--receipts").arg(receipts));
    assert_eq!(replay["receipts"], 1, "a client's failure is a receipt");
}

#[test]
fn an_earlier_stall_is_traced_to_the_outcome_that_an_operator_has_given_since() {
    let mut old = old_setup("probe", 1, 1).start().unwrap();
    let stalls = perform("p", json!([{"Add": 5}, {"Sleep": 1}, "Panic"]));
    let request = old.send(&stalls.until_saved()).unwrap().request.unwrap();
    let stall = |it: &Cluster| crank(it, &["incidents", "list"])["stalled"][0]["number"].as_u64();
    let stall = old.wait_for("the stall", stall).unwrap();
    old.close().unwrap();

    let prepare = |folder: &_| _ = passes(&mut upgrade(&old, old.folder(), folder));
    let new = new_setup(1, 1).start_after(prepare).unwrap();
    crank(&new, &["incidents", "succeed", &format!("0:{stall}"), r#"["by hand"]"#]);
    let export = new.folder().join("export");
    crank(&new, &["history", "export", export.to_str().unwrap()]);
    let trace = passes(with_old(&new, &["trace"]).arg(&export).arg(request));
    assert_eq!(trace["outcome"]["result"], json!(["by hand"]), "{trace}");
}

/// A transaction whose callee sets a timer, in another vat.
const BELLS: &str = r#"
import { actor, ctx, method, view } from "crankworks";
@actor export class Desk {
  @method async order(): Promise<void> { await ctx.actor(Bell, "b").set(); }
}
@actor export class Bell {
  rings = 0;
  @method set(): void { ctx.after(10, ctx.me(Bell).ring()); }
  @method ring(): void { this.rings++; }
  @view count(): number { return this.rings; }
}
"#;

/// See `journal/bugs/earlier-trace-calls-a-fired-timer-pending.md`.
#[test]
#[should_panic(expected = "the timer's delivery is missing")]
fn an_earlier_trace_has_a_transactions_timer_that_has_fired() {
    let mut old = old_setup("probe", 1, 1).start().unwrap();
    let project = old.folder().join("bells");
    std::fs::create_dir_all(project.join("src")).unwrap();
    let package = json!({"name": "bells", "version": "1.0.0", "type": "module", "crankworks": {}});
    let config =
        json!({"extends": "./.crankworks/typescript/sdk/tsconfig.json", "include": ["src"]});
    std::fs::write(project.join("package.json"), package.to_string()).unwrap();
    std::fs::write(project.join("tsconfig.json"), config.to_string()).unwrap();
    std::fs::write(project.join("src/bells.ts"), BELLS).unwrap();
    let mut build = std::process::Command::new(super::OLD.crank());
    crank_forge::run(build.arg("build").current_dir(&project)).unwrap();
    crank(&old, &["deploy", project.join("target/apps/bells.wasm").to_str().unwrap()]);
    let request = crank(&old, &["call", "desk/d", "order"])["request"].take();
    let has_rung =
        |it: &Cluster| (crank(it, &["read", "bell/b", "count"])["result"] == 1).then_some(());
    old.wait_for("the timer", has_rung).unwrap();

    let [export, converted] = ["export", "converted"].map(|name| old.folder().join(name));
    crank(&old, &["history", "export", export.to_str().unwrap()]);
    passes(&mut upgrade(&old, &export, &converted));
    let trace = passes(with_old(&old, &["trace"]).arg(&converted).arg(request.as_str().unwrap()));
    let deliveries = trace["deliveries"].as_array().unwrap();
    let has_timer = deliveries.iter().any(|it| it["handler"]["method"] == "ring");
    assert!(has_timer, "the timer's delivery is missing: {trace}");
}

#[test]
fn the_end_of_an_export_is_a_receipt_even_if_it_lies_at_the_upgrade() {
    let old = old_setup("probe", 1, 1).start().unwrap();
    let [export, converted, file] =
        ["export", "converted", "receipts"].map(|name| old.folder().join(name));
    crank(&old, &["history", "export", export.to_str().unwrap()]);
    passes(&mut upgrade(&old, &export, &converted));
    let [before, after] = [&export, &converted].map(|folder| {
        let index = std::fs::read(folder.join("index.json")).unwrap();
        let index: Value = crank_storage::envelope::unwrap_json(&index).unwrap();
        let end = &index["kernels"][0];
        json!({"kernel": 0, "batch": end["batch"], "hash": end["hash"]})
    });
    for words in [&["replay"][..], &["history", "verify"]] {
        let mut check = with_old(&old, words);
        check.arg(&converted).arg("--receipts").arg(&file);
        std::fs::write(&file, format!("{before}\n{after}")).unwrap();
        assert_eq!(passes(&mut check)["receipts"], 2);
        let forged = json!({"kernel": 0, "batch": after["batch"], "hash": "0".repeat(64)});
        std::fs::write(&file, forged.to_string()).unwrap();
        fails(&mut check, "a receipt has hash");
    }
}
