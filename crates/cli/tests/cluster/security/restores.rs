//! What a cluster that goes on from an export, or after a recovery, makes of the old cluster's tokens.

use std::fs;

use super::{Token, open_market, refusal, start};
use crate::lost_disks::{recover, wait_until_shut};
use crate::mishaps::{Mishap, Mishaps};
use crate::stage::{crank, setup};

#[test]
fn a_restore_revives_no_token_even_if_it_was_revoked_after_the_export() {
    let mut cluster = start(3, &[]);
    open_market(&cluster);
    let export = cluster.folder().join("export").display().to_string();
    crank(&cluster, &["history", "export", &export]);
    let stolen = Token::of_firm(&cluster, "a", "");
    crank(&cluster, &["token", "revoke", &stolen.id]);

    let all = cluster.all();
    cluster.kill(&all).unwrap();
    for &node in &all {
        fs::remove_dir_all(&cluster.node(node).data_dir).unwrap();
        cluster.set_flag(node, "--restore", &export).unwrap();
    }
    cluster.restart(&all).unwrap();
    for node in all {
        cluster.wait_for("a restored node", |cluster| cluster.get(node, "/healthz").ok()).unwrap();
        assert_eq!(refusal(&stolen.get(&cluster, node, "/v1/token"), 401), "token_revoked");
    }
    let keys = cluster.folder().join("authority").display().to_string();
    let new = Token::of_firm(&cluster, "a", &format!("--authority {keys}"));
    assert_eq!(new.get(&cluster, 1, "/v1/token").status, 200);

    // `crank dev` makes its own admin's token late enough.
    assert_eq!(start(3, &["--restore", &export]).get(1, "/v1/token").unwrap().status, 200);
}

#[test]
fn a_revocation_must_reach_the_store_unless_no_node_has_one_and_gets_there_once_one_has() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut cluster = setup(3, 1).flags(["--secure", "--archive", place]).start().unwrap();
    let [first, second] = ["a", "b"].map(|firm| Token::of_firm(&cluster, firm, ""));
    let is_claimed = |_: &_| fs::metadata(store.path().join("whereabouts.json")).ok();
    cluster.wait_for("the store", is_claimed).unwrap();
    let restart_without_store = |cluster: &mut crank_harness::Cluster, nodes: &[u64]| {
        cluster.terminate(nodes).unwrap();
        nodes.iter().for_each(|&node| cluster.remove_flag(node, "--archive").unwrap());
        cluster.restart(nodes).and_then(|()| cluster.wait_until_serving()).unwrap();
    };
    restart_without_store(&mut cluster, &[1]);
    let revoke = ["token", "revoke", &first.id, "--url", &cluster.node(1).url];
    let output = cluster.crank().args(revoke).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("at a node that has --archive"), "{said}");

    restart_without_store(&mut cluster, &[2, 3]);
    crank(&cluster, &["token", "revoke", &second.id]);
    cluster.terminate(&[1]).and_then(|()| cluster.set_flag(1, "--archive", place)).unwrap();
    cluster.restart(&[1]).unwrap();
    let has_both =
        |_: &_| (store.path().join("revocations").read_dir().ok()?.count() == 2).then_some(());
    cluster.wait_for("the store to have both", has_both).unwrap();
}

#[test]
fn a_recovery_revives_no_token_that_was_revoked_while_its_survivor_was_away() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for (flags, others_status) in
        [(&["--archive", store.path().to_str().unwrap()][..], 200), (&[], 401)]
    {
        let mut cluster = start(3, flags);
        let [stolen, other] = ["a", "b"].map(|firm| Token::of_firm(&cluster, firm, ""));
        cluster.wait_until_serving().and_then(|_| cluster.terminate(&[3])).unwrap();
        crank(&cluster, &["token", "revoke", &stolen.id]);
        cluster.kill(&[1, 2]).unwrap();
        [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
        cluster.restart(&[1, 2, 3]).unwrap();
        wait_until_shut(&mut cluster, 3);

        let report = recover(&mut cluster, &[]);
        assert_eq!(refusal(&stolen.get(&cluster, 3, "/v1/token"), 401), "token_revoked");
        assert_eq!(other.get(&cluster, 3, "/v1/token").status, others_status);
        assert_eq!(report["warnings"].to_string().contains("revoked"), others_status == 401);
    }
}

#[test]
fn a_recovery_dates_its_revocation_by_the_nodes_clocks() {
    let mut cluster = start(3, &[]);
    let mishaps = Mishaps::of(&mut cluster, 1);
    crate::recovered_history::lose_all_disks_but_the_third(&mut cluster);
    mishaps.set(Mishap::ClockAheadSeconds, 600);
    let [library, switches] = ["mishaps.so", "mishaps-1"].map(|it| cluster.folder().join(it));
    let recover = |flags: &[&str]| {
        let mut command = cluster.crank();
        command.env("LD_PRELOAD", &library).env("MISHAPS", &switches);
        let ran = command.args(["recover", "--json"]).args(flags).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        serde_json::from_slice::<serde_json::Value>(&ran.stdout).unwrap()
    };
    recover(&["--accept", recover(&[])["hash"].as_str().unwrap()]);
    let keys = cluster.folder().join("authority").display().to_string();
    let new = Token::of_firm(&cluster, "a", &format!("--authority {keys}"));
    assert_eq!(new.get(&cluster, 3, "/v1/token").status, 200);
}
