//! The index begins at the upgrade.

use std::path::Path;

use serde_json::json;

use super::{new_setup, old_setup, passes, upgrade};
use crate::feeds::{Market, feed, quantities};
use crate::stage::{CALM, body, post};

#[test]
fn feeds_begin_at_the_upgrade_and_no_earlier_key_is_called_unused() {
    let mut old = old_setup("tidewater", 1, 2).start().unwrap();
    let market = Market::open(&old);
    let first = market.trade(&old, 1);
    old.close().unwrap();
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let new = new_setup(1, 2).flags(CALM).start_after(prepare).unwrap();

    let answer = market.trade(&new, 2);
    assert_eq!(quantities(&feed(&new, "ada", &json!("0")).unwrap()), [2]);
    assert_eq!(feed(&new, "ada", &json!("2001-01-01T00:00:00Z")).unwrap_err(), "cursor_expired");
    assert_eq!(market.look_up(&new, 2), answer);
    assert_eq!(market.look_up(&new, 1), first);
    let earlier = new.get(1, &format!("/v1/keys/contract/{}/forgotten", market.contract(1)));
    let problem = body(&earlier.unwrap(), 410);
    assert_eq!(problem["code"], "not_indexed");
    assert!(problem["detail"].as_str().unwrap().contains("crank trace"), "{problem}");
}

/// This is what is left of the known issue K76, so the test is expected to fail.
#[test]
#[should_panic(expected = "only the old program can find it")]
fn a_key_that_was_forgotten_before_the_upgrade_is_found() {
    let mut old = old_setup("tidewater", 1, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    let open = |old: &crank_harness::Cluster| {
        let answer = post(old, 1, "firm/b/open", &[("idempotency-key", "k")], r#"{"cash": 1}"#);
        (answer.status == 200).then(|| body(&answer, 200))
    };
    let first = old.wait_for("the call", open).unwrap();
    crate::absences::wait_until_forgotten(&mut old, &first);
    old.close().unwrap();
    let prepare = |folder: &Path| drop(passes(&mut upgrade(&old, old.folder(), folder)));
    let mut new = new_setup(1, 1).flags(CALM).start_after(prepare).unwrap();
    let look_up = |new: &crank_harness::Cluster| {
        new.get(1, "/v1/keys/firm/b/k").ok().filter(|it| it.status < 500)
    };
    let found = new.wait_for("the index", look_up).unwrap();
    assert_ne!(found.status, 410, "only the old program can find it");
    assert_eq!(body(&found, 200), first);
}
