//! Changes that wait for funds get them oldest first.

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

#[test]
fn a_change_keeps_a_place_for_each_asset_that_it_lacks_and_for_no_other() {
    for (splits, shares) in [(false, 0), (true, 0), (true, 900), (false, 1000), (true, 1000)] {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        cluster.call("vault/v", "open", &()).bytes();
        cluster.call("vault/v", "add", &[("shares", shares)]).bytes();
        splits.then(|| cluster.call("vault/v", "split", &()));
        let mut add = |changes: &[(&str, i64)]| {
            cluster.drain();
            cluster.start("vault/v", "add", &changes)
        };
        let (older, younger) =
            (add(&[("cash", -10), ("shares", -1000)]), add(&[("shares", -1000)]));
        add(&[("shares", 1000 - shares)]);
        add(&[("cash", 10)]);
        let (winner, loser) = if shares < 1000 { (older, younger) } else { (younger, older) };
        cluster.drain();
        cluster.fate(winner).bytes();
        cluster.pass_time(60_000);
        cluster.fate(loser).failure();
    }
}
