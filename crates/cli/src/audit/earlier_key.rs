//! From a client's own key to a request from before an upgrade.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use crank_audit::EarlierAttempt;
use crank_kernel::{BatchIndex, RequestId};
use serde::Deserialize;

use super::earlier::Earlier;

/// What the old program's `deliveries` prints.
#[derive(Deserialize)]
struct Page {
    deliveries: Vec<Delivery>,
}

#[derive(Deserialize)]
struct Delivery {
    batch: BatchIndex,
    /// The request that it has admitted.
    request: Option<String>,
}

/// The request that the last of these attempts to be admitted has become. `later` are those who have used the key since the upgrade.
pub fn admitted(
    earlier: &Earlier,
    attempts: &[EarlierAttempt],
    later: BTreeSet<String>,
) -> Result<Option<RequestId>> {
    only_admitted(attempts, later, |attempt, pages| search(earlier, attempt, pages))
}

/// Other bytes can look like a principal, so only those count whose requests are found.
fn only_admitted(
    attempts: &[EarlierAttempt],
    mut principals: BTreeSet<String>,
    search: impl Fn(&EarlierAttempt, usize) -> Result<Option<RequestId>>,
) -> Result<Option<RequestId>> {
    let mut found = BTreeMap::new();
    for principal in BTreeSet::from_iter(attempts.iter().map(|it| &it.principal)) {
        let own = || attempts.iter().filter(|it| it.principal == *principal);
        // Most attempts are admitted at once or, as repeats are, never. Only a long wait needs the rest of the history.
        let short = own().rev().map(|it| (it, 1));
        for (attempt, pages) in short.chain(own().next().map(|it| (it, usize::MAX))) {
            if let Some(request) = search(attempt, pages)? {
                found.insert(principal, request);
                break;
            }
        }
    }
    principals.extend(found.keys().copied().cloned());
    ensure!(
        principals.len() <= 1,
        "several principals have used that key; name one of {principals:?}"
    );
    Ok(found.into_values().next())
}

fn search(earlier: &Earlier, attempt: &EarlierAttempt, pages: usize) -> Result<Option<RequestId>> {
    let EarlierAttempt { request: attempt, until, .. } = attempt;
    let mut after = attempt.batch.0 - 1;
    for _ in 0..pages {
        let flags = [
            format!("--kernel={}", attempt.kernel),
            format!("--after={after}"),
            format!("--until={until}"),
            "--limit=10000".into(),
        ];
        let Page { deliveries } = serde_json::from_str(&earlier.json("deliveries", &flags)?)?;
        let requests = deliveries.iter().filter_map(|it| it.request.as_ref()?.parse().ok());
        match (requests.rev().find(|it: &RequestId| it.key == attempt.key), deliveries.last()) {
            (None, Some(last)) => after = last.batch.0,
            (found, _) => return Ok(found),
        }
    }
    Ok(None)
}

#[test]
fn bytes_that_only_look_like_a_principal_do_not_make_a_key_ambiguous() {
    use crank_kernel::{ActorId, KernelId, Key, Request};
    let (actor, key) = (ActorId::new("firm", "ada"), Key::Text("t1".into()));
    let attempts = ["ada", "\0\u{1}"].map(|principal| {
        let key = Request::new(principal, &key, actor.address(), "", &[]).digest();
        let request = RequestId { kernel: KernelId(0), batch: BatchIndex(1), key };
        EarlierAttempt { request, principal: principal.into(), until: BatchIndex(9) }
    });
    let of_ada = |later: &str| {
        let search = |it: &EarlierAttempt, _| Ok((it.principal == "ada").then_some(it.request));
        only_admitted(&attempts, later.split_whitespace().map(String::from).collect(), search)
    };
    assert_eq!(["", "ada"].map(|later| of_ada(later).unwrap()), [Some(attempts[0].request); 2]);
    assert!(of_ada("bob").unwrap_err().to_string().contains(r#"{"ada", "bob"}"#));
    let of_both = only_admitted(&attempts, BTreeSet::new(), |it, _| Ok(Some(it.request)));
    assert!(of_both.unwrap_err().to_string().contains("several principals"));
}
