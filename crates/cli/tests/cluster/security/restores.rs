//! What a cluster that goes on from an export, or after a recovery, makes of the old cluster's tokens.

use std::fs;

use super::{Token, open_market, refusal, start};
use crate::lost_disks::{recover, wait_until_shut};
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
fn a_node_without_its_clusters_store_says_that_a_revocation_is_not_saved_there() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--secure", "--archive", store.path().to_str().unwrap()];
    let mut cluster = setup(1, 1).shape(1, 1, 1).flags(flags).start().unwrap();
    let stolen = Token::of_firm(&cluster, "a", "");
    let is_claimed = |_: &_| fs::metadata(store.path().join("whereabouts.json")).ok();
    cluster.wait_for("the store", is_claimed).unwrap();
    cluster.terminate(&[1]).and_then(|()| cluster.remove_flag(1, "--archive")).unwrap();
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    let output = cluster.crank().args(["token", "revoke", &stolen.id]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("at a node that has --archive"), "{said}");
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
