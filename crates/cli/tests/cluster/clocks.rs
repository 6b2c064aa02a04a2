//! One clock that jumps by hours changes no answer, fires no timer early and expires no key.

use std::time::{Duration, Instant, SystemTime};

use crank_client::Request;
use serde_json::{Value, json};

use crate::mishaps::{Mishap, Mishaps};
use crate::stage::{Trading, start, wait_for_lead};

const JUMP: Duration = Duration::from_secs(5 * 3600);
const NAP: Duration = Duration::from_secs(3);

/// Node 1 leads.
fn jumps_both_ways(node: u64) {
    let mut cluster = start(3, 1);
    let mishaps = Mishaps::of(&mut cluster, node);
    let trading = Trading::begin(&mut cluster);
    let open = json!({"cash": 1, "holdings": {}});
    let open = Request::call("firm", "keyed", "open").args(&open).unwrap().key("once");
    let first = cluster.send(&open).unwrap();

    for sign in [1, -1] {
        wait_for_lead(&mut cluster, 1);
        let nap = Request::call("drill", "d", "nap").args(&json!({"ms": NAP.as_millis() as u64}));
        let (nap, began) = (nap.unwrap().key(format!("nap {sign}")), Instant::now());
        cluster.send(&nap.clone().until_saved()).unwrap();
        mishaps.set(Mishap::ClockAheadSeconds, sign * JUMP.as_secs() as i64);
        let napped: Value = cluster.result(&nap).unwrap();

        // The batch that began the nap was stamped with a reading of the clocks from just before.
        assert!(began.elapsed() > NAP / 2, "a nap of {NAP:?} took {:?}", began.elapsed());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        let woke = Duration::from_millis(napped["until_ms"].as_u64().unwrap());
        assert!(woke.abs_diff(now) < JUMP / 10, "it woke at {woke:?}, and it is {now:?}");
        trading.goes_on(&mut cluster);
        let again = cluster.send(&open).unwrap();
        assert_eq!((&again.request, again.batch), (&first.request, first.batch));
    }
    trading.finish();

    // The node's own log shows that its clock was indeed wrong.
    let stamp = |cluster: &crank_harness::Cluster, node| {
        cluster.log(node).unwrap().lines().last().unwrap()[.."2027-01-01T00".len()].to_owned()
    };
    cluster.terminate(&[node, 3]).unwrap();
    assert_ne!(stamp(&cluster, node), stamp(&cluster, 3));
}

#[test]
fn the_leaders_clock_jumps() {
    jumps_both_ways(1);
}

#[test]
fn a_followers_clock_jumps() {
    jumps_both_ways(2);
}
