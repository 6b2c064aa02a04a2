//! A payment that the old program made after an export's cut.

use std::time::UNIX_EPOCH;

use crank_harness::Cluster;
use serde_json::json;

use super::{new_setup, old_setup, passes, upgrade};
use crate::events::perform;
use crate::outbound::Server;
use crate::stage::crank;

#[test]
fn a_payment_from_after_the_cut_is_not_made_again() {
    let server = Server::start();
    let allowed = ["--allow-outbound", &server.url];
    let mut old = old_setup("probe", 1, 1).flags(allowed).start().unwrap();
    let [export, converted] = ["export", "converted"].map(|name| old.folder().join(name));
    crank(&old, &["history", "export", export.to_str().unwrap()]);

    let script = json!([{"Forward": ["q", [server.fetch("POST", "/pay")]]}]);
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let key = format!("{:08x}-{:04x}-7000-8000-000000000000", now_ms >> 16, now_ms & 0xffff);
    let request = perform("p", script).key(key);
    old.send(&request.clone().until_saved()).unwrap();
    let _paid = server.next();
    old.kill(&[1]).unwrap();

    passes(&mut upgrade(&old, &export, &converted));
    let mut new =
        new_setup(1, 1).flags(allowed).flags(["--restore".into(), converted]).start().unwrap();
    new.send(&request.clone().until_saved()).unwrap();
    let withheld = |new: &Cluster| {
        assert!(server.attempts.try_recv().is_err(), "the payment was made again");
        let list = crank(new, &["incidents", "list"]);
        let mut stalled = list["stalled"].as_array()?.iter();
        let incident = stalled.find(|it| it["detail"].to_string().contains("/pay"))?;
        Some(format!("0:{}", incident["number"]))
    };
    let name = new.wait_for("the call to be withheld", withheld).unwrap();
    let response = json!({"status": 200, "headers": [], "body": "paid"}).to_string();
    crank(&new, &["incidents", "succeed", &name, &response]);
    assert!(new.result::<serde_json::Value>(&request).unwrap().to_string().contains("paid"));
    assert!(server.attempts.try_recv().is_err(), "the payment was made again");
}
