//! Every route that `/openapi.json` lists, which is every route, with every kind of wrong token.

use crank_client::{Credentials, Method};
use serde_json::{Value, json};

use super::{Token, document, open_market, refusal, start};
use crate::stage::crank;

/// All that answers without a token. Anything that is added here must tell nothing of the cluster.
const PUBLIC: [&str; 6] =
    ["/", "/console.css", "/console.js", "/healthz", "/readyz", "/readyz/traffic"];
/// All that a client may use, besides actors.
const FOR_CLIENTS: [&str; 13] = [
    "/openapi.json",
    "/v1/apps",
    "/v1/batch",
    "/v1/cluster",
    "/v1/events",
    "/v1/feeds/{type}/{id}",
    "/v1/keys/{type}/{id}/{key}",
    "/v1/requests/{request}",
    "/v1/requests/{request}/cancel",
    "/v1/route/{type}/{id}",
    "/v1/snapshots",
    "/v1/tasks",
    "/v1/token",
];

/// Holds what each route says of itself to rules that are written down a second time.
fn check_policy(method: &Method, path: &str, operation: &Value) {
    let has = |role: &str| operation["x-roles"].as_array().unwrap().contains(&json!(role));
    let (is_read, is_actor) = (method == Method::GET, path.starts_with("/v1/actors/"));
    let is_public = operation["security"] == json!([]);
    assert_eq!(is_public, PUBLIC.contains(&path), "{method} {path}");
    let is_deploy = !is_read && path == "/v1/apps";
    let is_clients_post = ["/v1/batch", "/v1/requests/{request}/cancel"].contains(&path);
    let for_clients =
        is_public || is_actor || (FOR_CLIENTS.contains(&path) && (is_read || is_clients_post));
    assert_eq!(has("client"), for_clients, "{method} {path}");
    assert!(!has("auditor") || is_read || path == "/v1/batch", "an auditor may {method} {path}");
    let is_for_all = ["client", "auditor", "operator"].into_iter().all(has);
    assert_eq!(has("monitor"), is_for_all || path == "/metrics", "{method} {path}");
    assert!(!has("monitor") || is_read || path == "/v1/batch", "a monitor may {method} {path}");
    let is_business = is_actor || is_deploy || path.contains("/history") || path == "/v1/tokens";
    let is_business = is_business || path.starts_with("/v1/state/") || path == "/v1/logs";
    assert!(!has("operator") || !is_business, "an operator may {method} {path}");
}

/// A path that names things which exist, where that matters.
fn filled(method: &Method, path: &str) -> String {
    let fill = |part| match part {
        "{type}" => "firm",
        "{id}" if method != Method::GET && (path.ends_with("/open") || path.ends_with('}')) => {
            "new"
        }
        "{id}" if path.contains("/contract/") => "ab",
        "{id}" if path.starts_with("/v1/feeds/") => "a?follow=false",
        "{id}" => "a",
        "{name}" if method == Method::GET => "balance",
        "{name}" => "open",
        // Those who are let in must not remove or drain a real one.
        "{node}" => "99",
        _ if part.starts_with('{') => "1",
        _ => part,
    };
    path.split('/').map(fill).collect::<Vec<_>>().join("/")
}

#[test]
fn every_route_refuses_all_but_those_it_is_for() {
    let mut cluster = start(4, &[]);
    open_market(&cluster);
    let expired = Token::new(&cluster, "--principal admin --role admin --lifetime 1s");
    let revoked = Token::new(&cluster, "--principal admin --role admin");
    crank(&cluster, &["token", "revoke", &revoked.id]);
    expired.wait_until(&mut cluster, 4, "token_expired");
    revoked.wait_until(&mut cluster, 4, "token_revoked");
    let elsewhere = cluster.folder().join("elsewhere").display().to_string();
    assert!(cluster.crank().args(["authority", "new", &elsewhere]).status().unwrap().success());
    let foreign = format!("--principal admin --role admin --authority {elsewhere}");
    let foreign = Token::new(&cluster, &foreign);
    let other_firm = Token::of_firm(&cluster, "c", "");
    // Tidewater holds its own even where a token's scopes are far too wide.
    let wide_firm = Token::new(&cluster, "--principal firm/c --scope */*/*");
    let of_role = |role: &str| {
        let scope = if role == "client" { " --scope */*/*" } else { "" };
        Token::new(&cluster, &format!("--principal exchange --role {role}{scope}"))
    };
    let roles =
        ["client", "monitor", "auditor", "operator", "admin"].map(|role| (role, of_role(role)));
    let anonymous = Credentials::new(None, cluster.credentials().ca_cert.as_deref()).unwrap();
    let anonymous = cluster.endpoint(4).unwrap().with_credentials(&anonymous);

    let (document, mut tried) = (document(&cluster), 0);
    for (template, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let method: Method = method.to_uppercase().parse().unwrap();
            check_policy(&method, template, operation);
            let path = filled(&method, template);
            eprintln!("{method} {path}");
            let bare = cluster.with_client(async |_| {
                anonymous.exchange(method.clone(), &path, &[], "").await.unwrap()
            });
            if PUBLIC.contains(&template.as_str()) {
                assert_ne!(bare.status, 401);
                continue;
            }
            assert_eq!(refusal(&bare, 401), "no_token");
            // A principal that goes too fast is told to wait, which says nothing either way.
            let send = |token: &Token, body| loop {
                let response = token.send(&cluster, 4, (method.clone(), &path), body);
                if response.status != 429 {
                    break response;
                }
            };
            assert_eq!(refusal(&send(&Token::forged("a.b.c"), ""), 401), "bad_token");
            assert_eq!(refusal(&send(&foreign, ""), 401), "bad_token");
            assert_eq!(refusal(&send(&expired, ""), 401), "token_expired");
            assert_eq!(refusal(&send(&revoked, ""), 401), "token_revoked");
            for (role, token) in &roles {
                // Not JSON, so that whoever is let in changes nothing.
                let response = send(token, "?");
                if operation["x-roles"].as_array().unwrap().contains(&json!(role)) {
                    assert!(![401, 403].contains(&response.status), "{role}: {response:?}");
                } else {
                    assert_eq!(refusal(&response, 403), "forbidden", "{role}");
                }
            }
            if path == "/v1/actors/firm" {
                assert_eq!(crate::stage::body(&send(&other_firm, ""), 200)["ids"], json!(["c"]));
            } else if path.starts_with("/v1/actors/") {
                for token in [&other_firm, &wide_firm] {
                    assert_eq!(refusal(&send(token, argument_of(&path)), 403), "forbidden");
                }
            }
            if path.starts_with("/v1/feeds/") {
                for token in [&other_firm, &wide_firm] {
                    assert_eq!(refusal(&send(token, ""), 403), "forbidden");
                }
            }
            tried += 1;
        }
    }
    assert!(tried >= 35, "only {tried} routes were found");
}

/// One that fits, so that nothing but the caller is wrong.
fn argument_of(path: &str) -> &'static str {
    match path.rsplit('/').next().unwrap() {
        "open" if path.contains("/firm/") => r#"{"cash": 1}"#,
        "open" => r#"{"buyer": "c", "seller": "a", "symbol": "ACME"}"#,
        "settle" => r#"{"qty": 1, "price": 1}"#,
        "relay" => r#"{"path": [], "forward": false}"#,
        "rally" => r#"{"partner": "b", "calls": 1}"#,
        "flood" => r#"{"firm": "a", "count": 1, "spin": 0}"#,
        "nap" => r#"{"ms": 1}"#,
        _ => "",
    }
}
