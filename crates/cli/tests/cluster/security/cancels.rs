//! Who may cancel a request, and what each is told.

use crank_client::Method;
use crank_client::api::Outcome;
use serde_json::json;

use super::{Token, refusal, start};
use crate::archive::passes;
use crate::stage::{CALM, body, crank, problem};

#[test]
fn a_client_cancels_its_own_requests_within_its_scopes_and_an_operator_cancels_any() {
    let cluster = start(3, &[&CALM[..], &["--explain-niceness", "0"]].concat());
    crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
    let token = |flags: &str| Token::new(&cluster, &format!("--principal {flags}"));
    let [own, narrow, other, operator] = [
        "ann --scope puppet/*/*",
        "ann --scope puppet/q/*",
        "eve --scope */*/*",
        "olga --role operator",
    ]
    .map(token);
    let post = |token: &Token, path: &str, body: &str| {
        let headers =
            [("authorization", &format!("Bearer {}", token.text)[..]), ("prefer", "respond-async")];
        cluster.http(2, (Method::POST, path), &headers, body).unwrap()
    };
    let submit = |script: &str| {
        let saved = body(&post(&own, "/v1/actors/puppet/p/perform", script), 202);
        saved["request"].as_str().unwrap().to_owned()
    };
    let cancel = |token, request: &str| post(token, &format!("/v1/requests/{request}/cancel"), "");

    for script in [r#"[{"Sleep": 3600000}]"#, r#"[{"Forward": ["q", [{"Sleep": 3600000}]]}]"#] {
        let request = submit(script);
        assert_eq!(refusal(&cancel(&other, &request), 404), "unknown_request");
        assert_eq!(refusal(&cancel(&narrow, &request), 403), "forbidden");
        (0..2).for_each(|_| assert_eq!(body(&cancel(&own, &request), 200)["request"], request));
        let ended = own.get(&cluster, 1, &format!("/v1/requests/{request}"));
        assert_eq!(problem(&ended, 422, Outcome::Failed).code, "cancelled");
    }
    assert_eq!(
        refusal(&cancel(&operator, &submit(r#"[{"Add": 1}, {"Sleep": 3600000}]"#)), 409),
        "too_late"
    );
    let ended = crank(&cluster, &["call", "puppet/p", "perform", "[]"]);
    assert_eq!(
        refusal(&cancel(&operator, ended["request"].as_str().unwrap()), 409),
        "already_ended"
    );
    assert_eq!(refusal(&cancel(&operator, "nonsense"), 404), "unknown_request");

    let request = submit(r#"[{"Call": ["q", [{"Sleep": 3600000}]]}]"#);
    assert_eq!(crank(&cluster, &["cancel", &request, "--note", "sent twice"])["request"], request);
    let trace = passes(&cluster, &["trace", &cluster.node(1).url, &request]);
    assert_eq!(trace["outcome"]["status"], json!("failed"));
    assert!(trace.to_string().contains(": sent twice"), "{trace}");

    // Its key finds a call that still runs, and so what to cancel.
    crank(
        &cluster,
        &["call", "puppet/p", "perform", r#"[{"Sleep": 3600000}]"#, "--key=k", "--async"],
    );
    let found =
        cluster.crank().args(["lookup", "puppet/p", "k", "--timeout-ms=600000"]).output().unwrap();
    assert!(String::from_utf8_lossy(&found.stderr).contains("running:"), "{found:?}");
}
