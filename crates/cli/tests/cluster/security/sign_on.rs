//! The manual's rules, with the tokens of a real OpenID provider.

use std::fs;
use std::io::{BufRead, BufReader, Lines, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use crank_client::Method;
use crank_forge::run;
use crank_harness::Cluster;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Token, open_market, refusal, start};
use crate::stage::{CALM, body, crank};

const MANUAL: &str = include_str!("../../../../../docs/operations/sign-on.md");

/// `issuer/issuer.js`, which ends when this is dropped.
struct Issuer {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
    folder: TempDir,
}

impl Issuer {
    /// Also starts a cluster that trusts it. `settings` go before the manual's.
    fn with_cluster(settings: &str) -> (Self, Cluster) {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/security/issuer/.");
        run(Command::new("cp").arg("-R").arg(source).arg(folder.path())).unwrap();
        let install = ["ci", "--prefer-offline", "--no-audit", "--ignore-scripts"];
        run(Command::new("npm").args(install).current_dir(&folder)).unwrap();
        let certify = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out issuer.pem -subj /CN=issuer \
                       -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE";
        run(Command::new("openssl").args(certify.split(' ')).current_dir(&folder)).unwrap();
        let mut node = Command::new("node");
        node.env("NODE_EXTRA_CA_CERTS", "issuer.pem");
        node.arg("issuer.js").current_dir(&folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = node.spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();

        let url = lines.next().unwrap().unwrap();
        let rules = MANUAL.split("```").find_map(|it| it.strip_prefix("toml")).unwrap();
        let issuer = Self { process, lines, folder };
        let file = issuer.folder.path().join("sign-on.toml");
        let rules = rules.replace("https://login.example.com", &url);
        fs::write(&file, format!("ca_cert = 'issuer.pem'\n{settings}{rules}")).unwrap();
        let cluster = start(3, &[&["--sign-on", file.to_str().unwrap()][..], &CALM[2..]].concat());
        (issuer, cluster)
    }

    fn order(&mut self, words: &str) -> String {
        writeln!(self.process.stdin.as_mut().unwrap(), "{words}").unwrap();
        self.lines.next().unwrap().unwrap()
    }

    fn token(&mut self, claims: Value) -> Token {
        Token::forged(&self.order(&format!("token {claims}")))
    }

    fn member(&mut self, firm: &str) -> Token {
        self.token(json!({"groups": ["members"], "firm": firm}))
    }
}

/// What a node makes of a token. A busy machine may fetch too slowly, but a node must never call it false.
fn described(cluster: &mut Cluster, node: u64, token: &Token) -> Value {
    let judged =
        |it: &Cluster| Some(token.get(it, node, "/v1/token")).filter(|it| it.status != 503);
    body(&cluster.wait_for("the issuer's keys", judged).unwrap(), 200)
}

#[test]
fn claims_become_a_principal_a_role_and_scopes() {
    let (mut issuer, mut cluster) = Issuer::with_cluster("");
    open_market(&cluster);
    let (firm, admin) = (issuer.member("a"), issuer.token(json!({"groups": ["clearing-admins"]})));
    let grant = described(&mut cluster, 1, &firm);
    assert_eq!((&grant["principal"], &grant["role"]), (&json!("firm/a"), &json!("client")));
    let settle =
        ["call", "contract/ab", "settle", r#"{"qty": 2, "price": 10}"#, "--token", &firm.text];
    assert_eq!(crank(&cluster, &settle)["result"]["status"], "settled");
    assert_eq!(refusal(&firm.get(&cluster, 1, "/v1/actors/firm/b/balance"), 403), "forbidden");

    for (claims, status, code) in [
        (json!({"groups": ["guests"]}), 403, "forbidden"),
        (json!({"groups": ["members"], "firm": "*"}), 403, "forbidden"),
        (json!({"groups": ["clearing-admins"], "aud": "payroll"}), 401, "bad_token"),
        (json!({"groups": ["clearing-admins"], "exp": 1}), 401, "token_expired"),
    ] {
        assert_eq!(refusal(&issuer.token(claims).get(&cluster, 1, "/v1/token"), status), code);
    }

    assert_eq!(described(&mut cluster, 1, &admin)["principal"], "staff/desk");
    let terms = json!({"principal": "for-ever", "role": "admin", "lifetime_s": 60}).to_string();
    let made = admin.send(&cluster, 1, (Method::POST, "/v1/tokens"), &terms);
    assert_eq!(refusal(&made, 403), "forbidden");
    crank(&cluster, &["token", "revoke", grant["id"].as_str().unwrap(), "--token", &admin.text]);
    firm.wait_until(&mut cluster, 1, "token_revoked");
    crank(&cluster, &["token", "revoke", "--principal", "staff/desk"]);
    admin.wait_until(&mut cluster, 1, "token_revoked");
    for node in cluster.all() {
        assert!(!cluster.log(node).unwrap().contains("eyJ"), "a token is in the log");
    }
}

#[test]
fn a_new_key_works_at_once_and_an_outage_stops_no_token() {
    let (mut issuer, mut cluster) = Issuer::with_cluster("refresh_s = 86400");
    let mut tokens = Vec::new();
    for algorithm in ["RS256", "PS512", "ES256", "ES384", "ES512", "EdDSA"] {
        issuer.order(&format!("rotate {algorithm}"));
        tokens.push(issuer.member(algorithm));
        described(&mut cluster, 1, tokens.last().unwrap());
    }
    tokens.push(issuer.member("never-shown"));
    issuer.order("rotate ES256");
    let too_new = issuer.member("a");

    issuer.order("down");
    cluster.kill(&[1]).unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    tokens.iter().for_each(|token| _ = described(&mut cluster, 1, token));
    assert_eq!(refusal(&too_new.get(&cluster, 1, "/v1/token"), 503), "unavailable");
    issuer.order("up");
    described(&mut cluster, 1, &too_new);
}

#[test]
fn a_key_that_is_withdrawn_ends_its_tokens() {
    let (mut issuer, mut cluster) = Issuer::with_cluster("refresh_s = 1");
    let old = issuer.member("a");
    described(&mut cluster, 1, &old);
    issuer.order("rotate ES256");
    issuer.order("withdraw");
    let refused = |it: &Cluster| (old.get(it, 1, "/v1/token").status == 401).then_some(());
    cluster.wait_for("the withdrawal", refused).unwrap();
    described(&mut cluster, 1, &issuer.member("a"));
}

#[test]
fn a_node_that_cannot_reach_the_issuer_hears_of_its_keys_from_its_peers() {
    let (mut issuer, mut cluster) = Issuer::with_cluster("refresh_s = 1");
    let old = issuer.member("a");
    described(&mut cluster, 3, &old);
    // Only a node that starts from now on reads this, and does not know the issuer's certificate.
    let file = issuer.folder.path().join("sign-on.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("ca_cert", "# ca_cert")).unwrap();
    cluster.kill(&[3]).unwrap();
    cluster.restart(&[3]).unwrap();
    cluster.wait_until_serving().unwrap();
    described(&mut cluster, 3, &old);

    issuer.order("rotate ES256");
    issuer.order("withdraw");
    described(&mut cluster, 3, &issuer.member("a"));
    // A peer may have fetched the keys between the two orders.
    let refused = |it: &Cluster| (old.get(it, 3, "/v1/token").status != 200).then_some(());
    cluster.wait_for("the withdrawal", refused).unwrap();
}
