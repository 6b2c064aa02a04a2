//! Feeds, look-ups and the checks of closes reach back across the upgrade.

use std::fs;
use std::path::Path;

use crank_client::api::Outcome::Refused;
use crank_harness::Cluster;
use serde_json::json;

use super::{fails, new_setup, old_setup, passes, upgrade, with_old};
use crate::archive::path;
use crate::feeds::{Market, feed, quantities};
use crate::stage::{CALM, body, crank, post, problem};

#[test]
fn feeds_cursors_and_keys_outlast_the_upgrade_and_every_disk_that_it_wrote() {
    let mut old = old_setup("tidewater", 3, 2).start().unwrap();
    let market = Market::open(&old);
    let mut answers = Vec::from_iter((1..=150).map(|qty| market.trade(&old, qty)));
    let before = feed(&old, "ada", &json!("0")).unwrap();
    old.kill(&old.all()).and_then(|()| old.close()).unwrap();
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(3, 2).flags(CALM).start_after(prepare).unwrap();
    answers.push(market.trade(&new, 151));

    let check = |new: &Cluster| {
        let all = feed(new, "ada", &json!("2001-01-01T00:00:00Z")).unwrap();
        assert_eq!((&all[..150], quantities(&all[150..])), (&before[..], vec![151]));
        for had in [1, 75, 150] {
            assert_eq!(feed(new, "ada", &before[had - 1]["cursor"]).unwrap(), all[had..]);
        }
        (1..).zip(&answers).for_each(|(qty, it)| assert_eq!(market.look_up(new, qty), *it));
        assert!(market.look_up(new, 152).is_null());
    };
    check(&new);
    for node in new.all() {
        new.terminate(&[node]).and_then(|()| new.wipe(node)).unwrap();
        new.restart(&[node]).and_then(|()| new.wait_until_serving()).unwrap();
        let has_history = |new: &Cluster| {
            let first = |kernel| {
                let files = new.node(node).data_dir.join(format!("kernels/{kernel}/history"));
                let names = files.read_dir().ok()?.flatten().map(|it| it.file_name());
                names.min().filter(|it| it.to_string_lossy().starts_with("0000000000000001-"))
            };
            first(0).and(first(1))
        };
        new.wait_for("the old history to be fetched", has_history).unwrap();
    }
    new.terminate(&new.all()).unwrap();
    new.all().iter().for_each(|it| _ = fs::remove_dir_all(new.node(*it).data_dir.join("index")));
    new.restart(&new.all()).and_then(|()| new.wait_until_serving()).unwrap();
    check(&new);
}

#[test]
fn a_key_that_was_forgotten_before_the_upgrade_is_found_and_never_runs_again() {
    let window = ["--key-window-ms", "4000"];
    let mut old = old_setup("tidewater", 1, 1).flags(window).start().unwrap();
    let nap =
        |it: &Cluster| post(it, 1, "drill/d/nap", &[("idempotency-key", "k")], r#"{"ms": 1}"#);
    let first = body(&nap(&old), 200);
    crate::absences::wait_until_forgotten(&mut old, &first);
    old.close().unwrap();
    // The old program builds it again.
    _ = fs::remove_dir_all(old.node(1).data_dir.join("index"));
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(1, 1).flags(CALM).start_after(prepare).unwrap();
    let repeat = new.wait_for("the index", |new| Some(nap(new)).filter(|it| it.status != 503));
    assert_eq!(problem(&repeat.unwrap(), 409, Refused).code, "key_expired");
    assert_eq!(body(&new.get(1, "/v1/keys/drill/d/k").unwrap(), 200), first);
}

#[test]
fn a_gap_after_the_upgrade_refuses_only_the_keys_that_were_used() {
    let mut old = old_setup("tidewater", 1, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    let nap =
        |it: &Cluster, key| post(it, 1, "drill/d/nap", &[("idempotency-key", key)], r#"{"ms": 1}"#);
    let first = body(&nap(&old, "old"), 200);
    crate::absences::wait_until_forgotten(&mut old, &first);
    old.close().unwrap();
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(1, 1).flags(CALM).start_after(prepare).unwrap();
    let mut last_segments = Vec::new();
    for firm in ["x", "y", "z"] {
        body(&post(&new, 1, &format!("firm/{firm}/open"), &[], r#"{"cash": 1}"#), 200);
        new.terminate(&[1]).unwrap();
        let segments = new.node(1).data_dir.join("kernels/0/history").read_dir().unwrap();
        last_segments.extend(segments.map(|it| it.unwrap().path()).max());
        if firm == "z" {
            fs::remove_file(&last_segments[1]).unwrap();
            fs::remove_dir_all(new.node(1).data_dir.join("index")).unwrap();
        }
        new.restart(&[1]).and_then(|()| new.wait_until_serving()).unwrap();
    }
    let is_taken = |new: &Cluster| (nap(new, "new").status == 200).then_some(());
    new.wait_for("a new key to be taken", is_taken).unwrap();
    assert_eq!(problem(&nap(&new, "old"), 409, Refused).code, "key_expired");
}

#[test]
fn an_earlier_close_is_checked_against_its_own_history_and_against_the_upgraded_one() {
    let mut old = old_setup("tidewater", 1, 2).start().unwrap();
    let market = Market::open(&old);
    let [monday, tuesday, keys] = ["monday", "tuesday", "keys"].map(|it| path(&old, it));
    for (qty, day) in [(1, &monday), (2, &tuesday)] {
        market.trade(&old, qty);
        crank(&old, &["snapshot", day, "--close"]);
    }
    crank(&old, &["history", "keys", &keys]);
    old.close().unwrap();
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let new = new_setup(1, 2).flags(CALM).start_after(prepare).unwrap();
    let [wednesday, history] = ["wednesday", "history"].map(|it| path(&new, it));
    crank(&new, &["snapshot", &wednesday, "--close", "--history", &history]);

    let check = |more: &[&str]| {
        with_old(&new, &[&["snapshot", &monday, "--check", "--keys", &keys], more].concat())
    };
    let ways = [&[][..], &["--history", &history]];
    ways.iter().for_each(|way| assert_eq!(passes(&mut check(way))["ok"], true));
    let first = crank(&new, &["snapshots"])["snapshots"][0]["id"].as_str().unwrap().to_owned();
    let again = ["snapshot", &path(&new, "again"), "--id", &first];
    fails(new.crank().args(again), "is from before an upgrade");
    for file in ["balances/0000.parquet", "balances/0001.parquet"] {
        fs::copy(format!("{tuesday}/{file}"), format!("{monday}/{file}")).unwrap();
    }
    ways.iter().for_each(|way| fails(&mut check(way), "does not follow from the history"));
}
