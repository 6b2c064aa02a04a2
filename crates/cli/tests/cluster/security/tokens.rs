//! What a good token can and cannot do, and how it ends.

use std::fs;
use std::io::{ErrorKind, Read};
use std::path::Path;
use std::time::Instant;

use crank_client::{Client, Config, Credentials, Method, Request};
use crank_harness::Cluster;
use serde_json::json;

use super::{Stream, Token, balance_of, open_market, refusal, start};
use crate::events::{perform, puppets};
use crate::stage::{Act, body, crank};

const SETTLE: (Method, &str) = (Method::POST, "/v1/actors/contract/ab/settle");
const TRADE: &str = r#"{"qty": 1, "price": 10}"#;

#[test]
fn one_principal_cannot_read_replay_or_block_the_requests_of_another() {
    let mut cluster = start(3, &[]);
    open_market(&cluster);
    let [a, b, c] = ["a", "b", "c"].map(|firm| Token::of_firm(&cluster, firm, ""));

    // All three use the same key, and `b` gets in first with another argument.
    let first = body(&b.send(&cluster, 1, SETTLE, r#"{"qty": 5, "price": 1}"#), 200);
    let own = body(&a.send(&cluster, 2, SETTLE, TRADE), 200);
    assert_ne!(first["request"], own["request"]);
    assert_eq!(refusal(&c.send(&cluster, 3, SETTLE, TRADE), 403), "forbidden");
    let renewed = Token::of_firm(&cluster, "a", "");
    assert_eq!(body(&renewed.send(&cluster, 3, SETTLE, TRADE), 200), own);
    assert_eq!(body(&a.get(&cluster, 1, "/v1/actors/firm/a/balance"), 200)["result"]["cash"], 985);

    let path = format!("/v1/requests/{}", own["request"].as_str().unwrap());
    assert_eq!(body(&a.get(&cluster, 1, &path), 200), own);
    for other in [&b, &c] {
        assert_eq!(refusal(&other.get(&cluster, 1, &path), 404), "unknown_request");
    }

    let auditor = Token::new(&cluster, "--principal exchange --role auditor");
    let call =
        json!({"type": "contract", "id": "ab", "method": "settle", "args": {"qty": 1, "price": 1}});
    for (token, line, status) in [
        (&a, balance_of("a"), 200),
        (&a, balance_of("b"), 403),
        (&c, call.clone(), 403),
        (&auditor, balance_of("b"), 200),
        (&auditor, call, 403),
    ] {
        let answer = Stream::open(&cluster, 1, token).unwrap().ask(&line).unwrap();
        assert_eq!(answer["status"], status, "{line}: {answer}");
    }

    // The principal is in the log. No token is anywhere but in the file that is meant to hold one.
    let mut export = cluster.crank();
    export.args(["history", "export"]).arg(cluster.folder().join("export"));
    assert!(!export.env("CRANK_TOKEN", &a.text).status().unwrap().success());
    assert!(export.env("CRANK_TOKEN", &auditor.text).status().unwrap().success());
    cluster.terminate(&cluster.all()).unwrap();
    assert!(holds(&cluster.node(1).data_dir, "firm/b"));
    let admin = cluster.credentials().token.clone().unwrap();
    fs::remove_file(cluster.folder().join("cluster.json")).unwrap();
    for token in [&a.text, &b.text, &auditor.text, &admin] {
        assert!(!holds(cluster.folder(), token.rsplit('.').next().unwrap()));
    }
}

fn holds(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| holds(&entry.unwrap().path(), text)),
        Err(_) => memchr::memmem::find(&fs::read(path).unwrap(), text.as_bytes()).is_some(),
    }
}

#[test]
fn expiry_and_revocation_end_a_stream_that_is_already_open() {
    let mut cluster = start(3, &[]);
    open_market(&cluster);
    let open = |cluster: &_, token: &Token, firm| {
        let mut stream = Stream::open(cluster, 2, token).ok()?;
        (stream.ask(&balance_of(firm))?["status"] == 200).then_some(stream)
    };
    // On a slow machine a token may expire before it is first used.
    let brief = (1..).find_map(|doublings| {
        let token = Token::of_firm(&cluster, "a", &format!("--lifetime {}s", 1 << doublings));
        Some((open(&cluster, &token, "a")?, token))
    });
    let mut ends = vec![(brief.unwrap(), "a", "token_expired")];
    for firm in ["b", "c"] {
        let token = Token::of_firm(&cluster, firm, "");
        ends.push(((open(&cluster, &token, firm).unwrap(), token), firm, "token_revoked"));
    }
    let spared = Token::of_firm(&cluster, "b", "");
    let mut untouched = open(&cluster, &spared, "b").unwrap();
    crank(&cluster, &["token", "revoke", &ends[1].0.1.id]);
    crank(&cluster, &["token", "revoke", "--principal", "firm/c"]);

    for ((mut stream, token), firm, code) in ends {
        token.wait_until(&mut cluster, 2, code);
        stream.send(&balance_of(firm), 3);
        while let Some(answer) = stream.next() {
            assert_eq!((&answer["status"], &answer["code"]), (&json!(401), &json!(code)));
        }
        let closed = stream.0.read_to_end(&mut Vec::new());
        assert!(!closed.is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
    }
    assert_eq!(untouched.ask(&balance_of("b")).unwrap()["status"], 200);
    assert!(open(&cluster, &Token::of_firm(&cluster, "c", ""), "c").is_some());
}

#[test]
fn tokens_are_judged_by_a_node_that_restarts_all_alone() {
    let mut cluster = start(4, &[]);
    let [good, revoked] = ["a", "b"].map(|firm| Token::of_firm(&cluster, firm, ""));
    crank(&cluster, &["token", "revoke", &revoked.id]);
    revoked.wait_until(&mut cluster, 4, "token_revoked");
    cluster.kill(&cluster.all()).unwrap();
    cluster.restart(&[4]).unwrap();
    cluster.wait_for("node 4", |cluster| cluster.get(4, "/healthz").ok()).unwrap();
    assert_eq!(body(&good.get(&cluster, 4, "/v1/token"), 200)["principal"], "firm/a");
    assert_eq!(refusal(&revoked.get(&cluster, 4, "/v1/token"), 401), "token_revoked");

    // Node 4 cannot sign. Nor does a seed, until most of the control kernel's nodes have said what was revoked.
    let terms = r#"{"principal": "night-shift", "role": "operator", "lifetime_s": 1000}"#;
    let make =
        |cluster: &Cluster| cluster.http(4, (Method::POST, "/v1/tokens"), &[], terms).unwrap();
    assert_eq!(refusal(&make(&cluster), 503), "unavailable");
    cluster.restart(&[1, 2]).unwrap();
    let made = cluster.wait_for("a token", |cluster| make(cluster).json().ok()).unwrap();
    assert_eq!(Token::from(made).get(&cluster, 4, "/metrics").status, 200);
}

#[test]
fn a_node_that_was_away_during_a_revocation_never_honours_the_token() {
    let mut cluster = start(4, &[]);
    let faults: [(Act, Act); 2] =
        [(Cluster::kill, Cluster::restart), (Cluster::pause, Cluster::resume)];
    for (leave, come_back) in faults {
        let token = Token::of_firm(&cluster, "a", "");
        assert_eq!(token.get(&cluster, 4, "/v1/token").status, 200);
        leave(&mut cluster, &[4]).unwrap();
        let (left, revoked) = (Instant::now(), json!({"id": token.id}).to_string());
        let revoke = |cluster: &Cluster| {
            let response = cluster.http(1, (Method::POST, "/v1/revocations"), &[], &*revoked);
            // A shorter pause counts as being present.
            (response.ok()?.status == 200 && left.elapsed().as_secs() >= 3).then_some(())
        };
        cluster.wait_for("the revocation", revoke).unwrap();
        (1..=3).for_each(|node| token.wait_until(&mut cluster, node, "token_revoked"));
        come_back(&mut cluster, &[4]).unwrap();
        let bearer = format!("Bearer {}", token.text);
        let ask = |cluster: &Cluster| {
            cluster.http(4, (Method::GET, "/v1/token"), &[("authorization", &bearer)], "").ok()
        };
        let first = cluster.wait_for("its first answer", ask).unwrap();
        let is_excused = cluster.log(4).unwrap().contains("no other node has said");
        assert!(is_excused || refusal(&first, 401) == "token_revoked");
    }
}

#[test]
fn the_client_says_why_it_is_shut_out_and_goes_on_with_a_new_token() {
    let mut cluster = start(3, &[]);
    open_market(&cluster);
    let [old, new] = [(); 2].map(|()| Token::of_firm(&cluster, "a", ""));
    let ca_cert = cluster.credentials().ca_cert.clone();
    let credentials = Credentials::new(Some(&old.text), ca_cert.as_deref()).unwrap();
    let config = Config::new(&cluster.urls()).unwrap().timeout(crank_harness::PATIENCE);
    let connect = Client::connect(config.credentials(&credentials));
    let client = cluster.with_client(async |_| connect.await).unwrap();
    let read = |cluster: &Cluster| {
        cluster.with_client(async |_| client.send(&Request::view("firm", "a", "balance")).await)
    };
    read(&cluster).unwrap();
    crank(&cluster, &["token", "revoke", &old.id]);
    let error = cluster.wait_for("a refusal", |cluster| read(cluster).err()).unwrap();
    assert_eq!(error.problem.code, "token_revoked");
    credentials.set_token(&new.text).unwrap();
    cluster.wait_for("an answer", |cluster| read(cluster).ok()).unwrap();

    let unverified = cluster.crank().arg("status").env_remove("CRANK_CA_CERT").output().unwrap();
    assert!(String::from_utf8_lossy(&unverified.stderr).contains("unknown authority"));
}

#[test]
fn a_repeat_of_a_revocation_spares_the_tokens_that_were_made_since() {
    let cluster = start(3, &[]);
    let admin = Token::new(&cluster, "--principal boss --role admin");
    let revoke = || {
        let route = (Method::POST, "/v1/revocations");
        body(&admin.send(&cluster, 1, route, r#"{"principal": "firm/a"}"#), 200)
    };
    let first = revoke();
    let token = Token::of_firm(&cluster, "a", "");
    assert_eq!(revoke(), first);
    assert_eq!(token.get(&cluster, 1, "/v1/token").status, 200);
}

#[test]
fn a_revocation_that_no_node_has_saved_holds_after_all_restart() {
    let mut cluster = start(3, &[]);
    let token = Token::new(&cluster, "--principal thief --scope */*/*");
    for node in cluster.all() {
        let draft = cluster.node(node).data_dir.join("map.draft");
        cluster
            .wait_for("the map's draft to be free", |_| std::fs::create_dir(&draft).ok())
            .unwrap();
    }
    crank(&cluster, &["token", "revoke", &token.id]);
    cluster.kill(&cluster.all()).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    let bearer = format!("Bearer {}", token.text);
    let ask = |cluster: &crank_harness::Cluster| {
        cluster
            .http(1, (crank_client::Method::GET, "/v1/token"), &[("authorization", &bearer)], "")
            .ok()
    };
    let has_verdict = |cluster: &_| ask(cluster).filter(|it| it.status != 503);
    assert_eq!(refusal(&cluster.wait_for("a verdict", has_verdict).unwrap(), 401), "token_revoked");
}

#[test]
fn a_node_that_is_alone_for_its_whole_lease_honours_no_token() {
    let mut cluster = start(3, &["--map-lease", "20s"]);
    let bearer = format!("Bearer {}", Token::new(&cluster, "--principal ada --scope */*/*").text);
    let answers = |cluster: &mut crank_harness::Cluster, words: &str| {
        let ask = |cluster: &crank_harness::Cluster| {
            let route = (crank_client::Method::GET, "/v1/token");
            let answer = cluster.http(1, route, &[("authorization", &bearer)], "").ok()?;
            format!("{answer:?}").contains(words).then_some(answer.status)
        };
        cluster.wait_for(words, ask).unwrap()
    };
    cluster.kill(&[2, 3]).unwrap();
    assert_eq!(answers(&mut cluster, "--map-lease"), 503);
    cluster.restart(&[2]).unwrap();
    assert_eq!(answers(&mut cluster, "principal"), 200);
}

#[test]
fn a_client_with_a_new_token_hears_nothing_of_the_old_one() {
    let mut cluster = puppets(1, 1).shape(1, 1, 1).flags(["--secure"]).start().unwrap();
    let [old, new] = [(); 2].map(|()| Token::new(&cluster, "--principal ada --scope */*/*"));
    let ca_cert = cluster.credentials().ca_cert.clone();
    let credentials = Credentials::new(Some(&old.text), ca_cert.as_deref()).unwrap();
    let config = Config::new(&cluster.urls()).unwrap().timeout(crank_harness::PATIENCE);
    let connect = Client::connect(config.credentials(&credentials));
    let client = cluster.with_client(async |_| connect.await).unwrap();
    let emit = |cluster: &Cluster| {
        let call = perform("p", json!([{"Emit": "news"}]));
        cluster.with_client(async |_| client.send(&call).await).err().map(|it| it.problem.code)
    };
    let mut feed = client.feed("puppet", "p");
    let mut hear = |cluster: &Cluster| {
        cluster.with_client(async |_| feed.next().await).err().map(|it| it.problem.code)
    };
    assert_eq!([emit(&cluster), hear(&cluster)], [None, None]);
    crank(&cluster, &["token", "revoke", &old.id]);
    assert_eq!(cluster.wait_for("a refusal", emit).unwrap(), "token_revoked");
    credentials.set_token(&new.text).unwrap();
    let emitted = emit(&cluster);
    cluster.send(&perform("p", json!([{"Emit": "news"}]))).unwrap();
    assert_eq!([emitted, hear(&cluster)], [None, None]);
}

#[test]
fn a_node_that_waits_for_news_of_revocations_keeps_to_a_requests_time_limit() {
    let mut cluster = start(3, &[]);
    cluster.kill(&[2, 3]).unwrap();
    // On a busy machine the node may be done with waiting before it is asked.
    let has_refused = (0..10).any(|_| {
        cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
        let hurry = [("prefer", "wait=0.01")];
        let ask = |it: &Cluster| it.http(1, (Method::GET, "/v1/token"), &hurry, "").ok();
        cluster.wait_for("its first answer", ask).unwrap().status == 503
    });
    assert!(has_refused);
}
