//! From a client's own key to a request from before an upgrade.

use std::collections::BTreeSet;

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

/// The request that the last of these attempts to be admitted has become.
pub fn admitted(earlier: &Earlier, attempts: &[EarlierAttempt]) -> Result<Option<RequestId>> {
    let principals: BTreeSet<_> = attempts.iter().map(|it| &it.principal).collect();
    ensure!(
        principals.len() <= 1,
        "several principals have used that key; name one of {principals:?}"
    );
    // Most attempts are admitted at once or, as repeats are, never. Only a long wait needs the rest of the history.
    let short = attempts.iter().rev().map(|it| (it, 1));
    for (attempt, pages) in short.chain(attempts.first().map(|it| (it, usize::MAX))) {
        if let Some(request) = search(earlier, attempt, pages)? {
            return Ok(Some(request));
        }
    }
    Ok(None)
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
