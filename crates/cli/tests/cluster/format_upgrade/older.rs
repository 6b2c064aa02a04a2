//! Format 5 comes by way of the programs of formats 6 and 7, which leave it with its old modules.

use std::path::{Path, PathBuf};
use std::process::Command;

use crank_forge::OldRelease;
use crank_harness::{Cluster, Setup};
use serde_json::{Value, json};

use super::{NEW, PATIENT, new_setup, passes, upgrade};
use crate::events::perform;
use crate::stage::{body, crank, post};

fn setup(program: PathBuf) -> Setup {
    Setup::new(program).inside(env!("CARGO_TARGET_TMPDIR")).shape(1, 2, 1)
}

fn release(format: u8) -> OldRelease {
    OldRelease::of_format(format).unwrap()
}

pub(super) fn format_5() -> Setup {
    setup(release(5).crank())
}

/// Starts, in this format, what a stopped cluster of the format before has left.
pub(super) fn upgrade_to(format: u8, older: &Cluster) -> Cluster {
    let [old, new] = [format - 1, format].map(|it| release(it).crank());
    let convert = |folder: &Path| {
        let mut command = Command::new(&new);
        older.enclose(&mut command).args(["upgrade", "--json", "--old"]).arg(old);
        passes(command.args(PATIENT).args([older.folder(), folder]));
    };
    setup(new.clone()).start_after(convert).unwrap()
}

/// Stops a cluster of an earlier format, and starts what all the upgrades make of it.
pub(super) fn upgrade_from(format: u8, mut old: Cluster) -> Cluster {
    old.close().unwrap();
    for next in format + 1..=7 {
        old = upgrade_to(next, &old);
        old.close().unwrap();
    }
    let prepare = |folder: &Path| _ = passes(&mut upgrade(&old, old.folder(), folder));
    new_setup(1, 2).start_after(prepare).unwrap()
}

/// As in an installed release, each program finds its own predecessor beside it. Gives the latest.
fn install_old_programs(folder: &Path) -> PathBuf {
    std::fs::create_dir(folder).unwrap();
    for format in OldRelease::FORMATS {
        std::fs::copy(release(format).crank(), folder.join(format!("crank-format-{format}")))
            .unwrap();
    }
    folder.join("crank-format-7")
}

#[test]
fn a_task_of_format_5_ends_after_three_upgrades_and_the_whole_history_replays() {
    let mut oldest = format_5().app(release(5).app("probe")).start().unwrap();
    let [caller, paused] = [0, 1].map(|kernel| oldest.id_on(kernel, "puppet", "p").unwrap());
    crank(&oldest, &["vat", "pause", &format!("puppet/{paused}")]);
    let script = json!([{"Add": 30}, {"Call": [paused, [{"Add": 7}, "Count"]]}, "Count"]);
    let waiting = perform(&caller, script).key("waiting");
    oldest.send(&waiting.clone().until_saved()).unwrap();
    let other = oldest.id_on(0, "puppet", "q").unwrap();
    let count = |key| perform(&other, json!([{"Add": 1}, "Count"])).key(key);
    let mut answers = vec![("of-5", oldest.result::<Value>(&count("of-5")).unwrap())];
    oldest.close().unwrap();

    let mut older = upgrade_to(6, &oldest);
    answers.push(("of-6", older.result(&count("of-6")).unwrap()));
    older.close().unwrap();
    let mut old = upgrade_to(7, &older);
    old.close().unwrap();
    let prepare = |folder: &Path| _ = passes(&mut upgrade(&old, old.folder(), folder));
    let new = new_setup(1, 2).start_after(prepare).unwrap();
    crank(&new, &["vat", "resume", &format!("puppet/{paused}")]);
    let result = new.result::<Value>(&waiting).unwrap().to_string();
    assert!(result.contains('7') && result.contains("30"), "{result}");

    let [export, programs] = ["export", "installed"].map(|name| new.folder().join(name));
    crank(&new, &["history", "export", export.to_str().unwrap()]);
    let old = install_old_programs(&programs);
    for (key, answer) in answers {
        let mut trace = Command::new(NEW);
        new.enclose(&mut trace).args(["trace", "--json", "--old"]).args([&old, &export]);
        let trace = passes(trace.args(["--actor", &format!("puppet/{other}"), "--key", key]));
        assert_eq!(trace["outcome"]["result"], answer, "{trace}");
    }
    let mut replay = Command::new(NEW);
    new.enclose(&mut replay).args(["replay", "--json", "--old"]).arg(old);
    let replayed = passes(replay.arg(export));
    assert!(replayed["kernels"].as_array().unwrap().iter().all(|it| it["from"] == 0), "{replayed}");
}

#[test]
fn a_close_of_format_6_is_checked_by_its_own_program() {
    let older = setup(release(6).crank()).app(release(6).app("tidewater")).start().unwrap();
    let [close, programs] = ["close", "installed"].map(|name| older.folder().join(name));
    crank(&older, &["snapshot", close.to_str().unwrap(), "--close"]);
    let mut check = Command::new(NEW);
    older.enclose(&mut check).args(["snapshot", "--check", "--json", "--old"]);
    assert_eq!(passes(check.arg(install_old_programs(&programs)).arg(close))["ok"], true);
}

/// See `journal/bugs/k75-old-tasks-lose-their-undos.md`.
#[test]
#[should_panic(expected = "its undo was not sent")]
fn a_task_of_format_5_sends_its_undos_after_the_upgrades() {
    let mut oldest = format_5().app(release(5).app("probe")).start().unwrap();
    crank(&oldest, &["vat", "pause", "puppet/gate"]);
    let script =
        json!([{"Add": 30}, {"Undo": ["p", [{"Add": -30}]]}, {"Call": ["gate", []]}, "Refuse"]);
    let failing = perform("p", script).key("k");
    oldest.send(&failing.clone().until_saved()).unwrap();
    let count = |it: &Cluster| it.result::<Value>(&perform("p", json!(["Count"]))).ok();
    oldest.wait_for("the booking", |it| count(it).filter(|it| *it == json!(["30"]))).unwrap();
    let new = upgrade_from(5, oldest);
    crank(&new, &["vat", "resume", "puppet/gate"]);
    new.send(&failing).unwrap_err();
    assert_eq!(count(&new).unwrap(), json!(["0"]), "its undo was not sent");
}

/// See `journal/bugs/text-key-runs-again-after-a-gap.md`.
#[test]
#[should_panic(expected = "the key has run again")]
fn a_text_key_that_format_5_has_forgotten_never_runs_again() {
    let mut new = after_format_5_has_forgotten_a_key();
    let repeat = new.wait_for("the index", |new| Some(add(new, "k")).filter(|it| it.status != 503));
    assert_ne!(repeat.unwrap().status, 200, "the key has run again");
}

/// See `journal/bugs/k76-earlier-key-has-no-look-up.md`.
#[test]
#[should_panic(expected = "the key has no look-up")]
fn a_key_that_format_5_has_forgotten_can_be_looked_up() {
    let mut new = after_format_5_has_forgotten_a_key();
    let look = |new: &Cluster| new.get(1, "/v1/keys/puppet/p/k").ok().filter(|it| it.status != 503);
    assert_eq!(new.wait_for("the index", look).unwrap().status, 200, "the key has no look-up");
}

fn add(cluster: &Cluster, key: &str) -> crank_client::Response {
    post(cluster, 1, "puppet/p/perform", &[("idempotency-key", key)], r#"[{"Add": 1}]"#)
}

/// Its text key is `k`.
fn after_format_5_has_forgotten_a_key() -> Cluster {
    let oldest = format_5().app(release(5).app("probe")).flags(["--key-window-ms", "4000"]);
    let mut oldest = oldest.start().unwrap();
    // A kernel keeps an expired key for a while, and the upgrade would find it there.
    for key in ["k", "later", "still-later", "last"] {
        let answer = body(&add(&oldest, key), 200);
        let request = format!("/v1/requests/{}", answer["request"].as_str().unwrap());
        let is_forgotten = |it: &Cluster| {
            // Keys age only while their kernel is in use.
            post(it, 1, "puppet/p/perform", &[], "[]");
            (it.get(1, &request).ok()?.status == 404).then_some(())
        };
        oldest.wait_for("the key to be forgotten", is_forgotten).unwrap();
    }
    upgrade_from(5, oldest)
}
