//! Guards of the escrow that ordinary traffic does not reach.

use crank_kernel::{Answer, Query};
use serde_json::json;

use crate::cluster::{actor, encode};
use crate::garbled_books::map_of;
use crate::shops::{SHOP, run, shops};

/// A branch's result may have 2 MiB. It never comes near that, since it leaves all beyond 1 MiB of names to the home.
#[test]
fn a_branch_gives_no_result_that_is_too_large_to_send() {
    let [(mut cluster, away, till), _] = shops(&[("seats".into(), 100)]);
    run(&mut cluster, "split");
    let query = Query::Branch { actor: actor(SHOP), view: "#owned".into(), argument: encode(&()) };
    // Each round credits 100 kB of names.
    for round in 1..=25 {
        let changes = Vec::from_iter((0..100).map(|item| (format!("{round:02}{item:_<998}"), 1)));
        let order =
            json!({"shop": "a", "changes": changes, "pause_ms": 0, "commits": false, "other": ""});
        cluster.call(&till, "change", &order).bytes();
        let Answer::Branch(result) = cluster.query(away, &query) else { panic!("round {round}") };
        assert!((round.min(10) * 100_000..=1 << 20).contains(&result.len()), "round {round}");
    }
    assert_eq!(cluster.combined::<u32>(SHOP, "kinds"), 2501);

    // Only false rows reach the refusal: each long name is given two twins.
    let mut records = cluster.members[away].kernel.records();
    for (key, value) in records.clone().into_iter().filter(|it| map_of(&it.0) == Some("/a")) {
        let Some(at) = key.windows(2).rposition(|it| it == b"__") else { continue };
        for letter in [b"x", b"y"] {
            records.insert([&key[..at], letter, &key[at + 1..]].concat().into(), value.clone());
        }
    }
    let answer = cluster.restore(away, records).query(&query).unwrap();
    let Answer::View(Err(failure)) = answer else { panic!("it is not refused") };
    assert!(failure.message.contains("a branch's result"), "{failure:?}");
}
