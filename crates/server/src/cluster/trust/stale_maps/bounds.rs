//! For how long a removal can go unheeded.

use super::*;

const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn a_node_whose_map_is_a_day_old_hears_no_replica_until_it_is_confirmed() {
    let mut cluster = Cluster::new();
    cluster.add_sixth();
    let [stale, _witness, thief] =
        [STALE, 6, THIEF].map(|node| cluster.start(node, cluster.old.clone()));
    wait_until(|| thief.is_heard_by(STALE));
    let body = json!({"WhoLeads": {"since": 0, "pass_on": false, "asked_ms": 0}});
    let message: Message =
        serde_json::from_value(json!({"kernel": 0, "body": body, "detour": null})).unwrap();
    let hears_thief = || {
        thief.member.peers.send(NodeId(STALE), message.clone());
        // The question follows the message on their connection.
        wait_until(|| thief.is_heard_by(STALE));
        stale.member.heard.try_recv().is_ok()
    };
    assert!(hears_thief());
    let lease = stale.trust.witnesses().lease();
    lease.pass_time(DAY);
    assert!(!stale.confirms() && !hears_thief());

    let _others = [1, 2, 3].map(|node| cluster.start(node, cluster.current.clone()));
    wait_until(|| stale.confirms());
    assert!(!lease.has_lapsed());
}

#[test]
fn a_restart_does_not_renew_the_lease() {
    let folder = TempDir::new().unwrap();
    let lease = Lease::load(folder.path(), DAY);
    assert!(!lease.has_lapsed());
    lease.pass_time(DAY);
    lease.save().unwrap();
    assert!(Lease::load(folder.path(), DAY).has_lapsed());
    assert!(!Lease::load(folder.path(), 2 * DAY).has_lapsed());
}
