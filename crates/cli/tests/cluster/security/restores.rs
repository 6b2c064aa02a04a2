//! What a cluster that goes on from an export makes of the old cluster's tokens.

use std::fs;

use super::{Token, open_market, refusal, start};
use crate::stage::crank;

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
