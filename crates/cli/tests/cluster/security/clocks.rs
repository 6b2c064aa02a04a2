//! One wrong clock shuts out no healthy node or principal, and keeps no revoked token alive.

use std::fs;

use crank_client::Method;
use crank_harness::Cluster;
use serde_json::json;

use super::{Token, refusal, start};
use crate::mishaps::{Mishap, Mishaps};
use crate::stage::crank;

const HOUR: i64 = 3600;

fn revoke(cluster: &mut Cluster, node: u64, principal: &str) {
    let revoked = json!({"principal": principal}).to_string();
    let revoke = |cluster: &Cluster| {
        let response = cluster.http(node, (Method::POST, "/v1/revocations"), &[], &*revoked);
        (response.ok()?.status == 200).then_some(())
    };
    cluster.wait_for("the revocation", revoke).unwrap();
}

fn grant(cluster: &mut Cluster, node: u64) -> Token {
    let terms = r#"{"principal": "bob", "role": "operator", "lifetime_s": 86400}"#;
    let grant = |cluster: &Cluster| {
        cluster.http(node, (Method::POST, "/v1/tokens"), &[], terms).ok()?.json().ok()
    };
    Token::from(cluster.wait_for("a token", grant).unwrap())
}

#[test]
fn a_wrong_clock_dates_neither_a_revocation_nor_a_token() {
    let mut cluster = start(3, &[]);
    let mishaps = Mishaps::of(&mut cluster, 1);
    mishaps.set(Mishap::ClockAheadSeconds, 3 * HOUR);
    for (granting, revoking) in [(2, 1), (1, 2)] {
        let old = grant(&mut cluster, granting);
        revoke(&mut cluster, revoking, "bob");
        assert_eq!(refusal(&old.get(&cluster, revoking, "/v1/token"), 401), "token_revoked");
        assert_eq!(grant(&mut cluster, granting).get(&cluster, revoking, "/v1/token").status, 200);
    }
}

#[test]
fn of_two_clocks_the_wrong_one_neither_locks_a_principal_out_nor_saves_its_token() {
    let mut cluster = start(3, &[]);
    let mishaps = Mishaps::of(&mut cluster, 1);
    cluster.kill(&[3]).unwrap();
    for (granted_ahead, revoked_ahead) in [(3 * HOUR, 0), (0, 3 * HOUR), (0, 0)] {
        mishaps.set(Mishap::ClockAheadSeconds, granted_ahead);
        let token = grant(&mut cluster, 2);
        assert_eq!(token.get(&cluster, 2, "/v1/token").status, 200);
        mishaps.set(Mishap::ClockAheadSeconds, revoked_ahead);
        revoke(&mut cluster, 2, "bob");
        assert_eq!(refusal(&token.get(&cluster, 2, "/v1/token"), 401), "token_revoked");
    }
}

#[test]
fn a_token_that_a_fast_clock_has_signed_is_revoked_with_its_principal_but_a_slow_node_ends_none() {
    let mut cluster = start(3, &[]);
    let mishaps = Mishaps::of(&mut cluster, 1);
    let [library, keys] = ["mishaps.so", "authority"].map(|it| cluster.folder().join(it));
    let switches = cluster.folder().join("signer");
    fs::write(&switches, [&HOUR.to_ne_bytes()[..], &[0; 4088]].concat()).unwrap();
    let [used, unused] = [(); 2].map(|()| {
        let mut signer = cluster.crank();
        signer.env("LD_PRELOAD", &library).env("MISHAPS", &switches);
        signer.args(["token", "new", "--json", "--principal", "bob", "--role", "operator"]);
        let made = signer.arg("--authority").arg(&keys).output().unwrap();
        Token::from(serde_json::from_slice::<serde_json::Value>(&made.stdout).unwrap())
    });
    assert_eq!(used.get(&cluster, 2, "/v1/token").status, 200);
    revoke(&mut cluster, 2, "bob");
    for (token, node) in [(&used, 2), (&used, 3), (&unused, 3)] {
        token.wait_until(&mut cluster, node, "token_revoked");
        let refusal = token.get(&cluster, node, "/v1/token").body;
        assert!(String::from_utf8_lossy(&refusal).contains("a clock that is ahead"), "{refusal:?}");
    }

    mishaps.set(Mishap::ClockAheadSeconds, -60);
    let new = grant(&mut cluster, 2);
    assert_eq!([1, 2].map(|node| new.get(&cluster, node, "/v1/token").status), [200; 2]);
}

#[test]
fn a_founders_wrong_clock_does_not_date_the_end_of_the_tokens_from_before_a_restore() {
    let mut cluster = start(3, &[]);
    let folder = cluster.folder().to_owned();
    let [export, keys] = ["export", "authority"].map(|it| folder.join(it).display().to_string());
    crank(&cluster, &["history", "export", &export]);
    Mishaps::of(&mut cluster, 1).set(Mishap::ClockAheadSeconds, 3 * HOUR);
    cluster.kill(&cluster.all()).unwrap();
    for node in cluster.all() {
        fs::remove_dir_all(&cluster.node(node).data_dir).unwrap();
        cluster.set_flag(node, "--restore", &export).unwrap();
    }
    let (library, switches) = (folder.join("mishaps.so"), folder.join("mishaps-1"));
    cluster.restart_with(1, &[("LD_PRELOAD", &library), ("MISHAPS", &switches)]).unwrap();
    cluster.restart(&[2, 3]).unwrap();
    cluster.wait_for("a restored node", |cluster| cluster.get(2, "/healthz").ok()).unwrap();
    let new = Token::of_firm(&cluster, "a", &format!("--authority {keys}"));
    assert_eq!(new.get(&cluster, 2, "/v1/token").status, 200);
}

#[test]
fn a_node_keeps_its_certificate_rather_than_take_one_that_is_not_valid_yet() {
    let mut cluster = start(4, &[]);
    let mishaps = Mishaps::of(&mut cluster, 1);
    mishaps.set(Mishap::ClockAheadSeconds, 48 * HOUR);
    let file = cluster.node(4).data_dir.join("identity.pem");
    let good = fs::read(&file).unwrap();

    // A new name makes it renew at once, and only the seed with the wrong clock is up.
    cluster.terminate(&[2, 3, 4]).unwrap();
    cluster.set_flag(4, "--hosts", "another").and_then(|()| cluster.restart(&[4])).unwrap();
    let has_asked_again =
        |cluster: &Cluster| (cluster.log(1).ok()?.matches("another").count() > 1).then_some(());
    cluster.wait_for("node 4 to ask again", has_asked_again).unwrap();
    assert_eq!(fs::read(&file).unwrap(), good);
    assert_eq!(cluster.get(4, "/healthz").unwrap().status, 200);
}

/// To a process, a suspend is a leap of the wall clock while the steady clock stands still.
#[test]
fn a_node_that_wakes_from_a_suspend_asks_what_was_revoked_before_it_judges_a_token() {
    let mut cluster = start(4, &[]);
    let mishaps = Mishaps::of(&mut cluster, 4);
    assert_eq!(cluster.get(4, "/v1/token").unwrap().status, 200);
    // With nobody left to answer, its log shows that it has asked.
    cluster.kill(&[1, 2, 3]).unwrap();
    let asked = |cluster: &Cluster| {
        let log = cluster.log(4).unwrap();
        let latest_start = log.rsplit("serves clients at").next().unwrap();
        let running = latest_start.split("stopping: handing over").next().unwrap();
        running.matches("what was revoked lately").count()
    };
    let before = asked(&cluster);
    mishaps.set(Mishap::ClockAheadSeconds, HOUR);
    cluster.wait_for("an answer", |cluster| cluster.get(4, "/v1/token").ok()).unwrap();
    // Another thread writes the log, in order. A clean stop marks this moment in it, and flushes it.
    cluster.terminate(&[4]).unwrap();
    assert!(asked(&cluster) > before);
}
