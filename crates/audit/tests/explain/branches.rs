//! A split actor is shown whole, at a consistent cut, whichever batch is asked for.

use crank_audit::Json;
use crank_kernel::{BatchIndex, Content, Delivery, DeliveryId, Source};
use serde_json::{Value, json};

use crate::cluster::{Cluster, actor};
use crate::network::Weather;
use crate::record::Record;

/// What a delivery added to the cash of `firm/a`. A merge only moves it between the parts.
fn gain(delivery: &Delivery) -> i64 {
    // The commit of a transaction runs no handler.
    let argument = delivery.handler.as_ref().map(|it| Json::of(&it.argument).to_string());
    let argument = argument.unwrap_or_default();
    let is_merge = argument == r#""close""# || argument.starts_with(r#"{"absorb""#);
    if is_merge {
        return 0;
    }
    let owned = |value: Option<&[u8]>| {
        let account: Value = Json::of(value.unwrap_or_default()).text().parse().unwrap();
        account["owned"].as_i64().unwrap_or(0)
    };
    let is_cash = |key: &[u8]| key.starts_with(b"cash");
    let own = delivery.writes.iter().filter(|it| crank_abi::home_id(&it.actor.id) == "a");
    let writes = own.filter(|it| it.row.as_ref().is_some_and(|it| is_cash(&it.1)));
    writes.map(|it| owned(it.after.as_deref()) - owned(it.before.as_deref())).sum()
}

/// The firm splits, trades and merges. In calm weather, each kernel's clock is off by its own amount.
fn market(weather: Weather) -> Cluster {
    let mut cluster = Cluster::new(3, &["tidewater"], weather, 1);
    let others = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "firm", "b"));
    let opening = json!({"cash": 10_000, "holdings": {"S": 1000}});
    cluster.call("firm/a", "open", &opening).bytes();
    for other in &others {
        cluster.call(&format!("firm/{other}"), "open", &opening).bytes();
        let terms = json!({"buyer": "a", "seller": other, "symbol": "S"});
        cluster.call(&format!("contract/{other}:c"), "open", &terms).bytes();
    }
    for turn in 0..400 {
        match turn {
            10 => _ = cluster.start("firm/a", "split", &()),
            250 => _ = cluster.start("firm/a", "merge", &()),
            ..300 if turn % 7 == 0 => {
                let contract = format!("contract/{}:c", others[turn % 3]);
                cluster.start(&contract, "settle", &json!({"qty": 1, "price": turn}));
            }
            _ => {}
        }
        let error_ms = if weather == Weather::Calm { [0, 150, 400][turn % 3] } else { 0 };
        cluster.time.0 += error_ms;
        cluster.step();
        cluster.time.0 -= error_ms;
    }
    cluster.pass_time(5_000);
    cluster
}

#[test]
fn a_split_firms_totals_are_what_its_trades_add_up_to_at_a_consistent_cut() {
    for weather in [Weather::Stormy, Weather::Calm] {
        let record = Record::of(&market(weather));
        let (auditor, mut with_totals) = (record.auditor(3), 0);
        let last = auditor.state(&actor("firm/a"), None, 0).unwrap();
        assert!(last.branches.is_empty() && last.totals.is_none(), "{last:?}");
        for batch in (1..last.home.batch.0).map(BatchIndex) {
            let snapshot = auditor.state(&actor("firm/a"), Some(batch), 0).unwrap();
            assert_eq!(snapshot.home.batch, batch);
            let parts = || snapshot.branches.iter().chain([&snapshot.home]);
            let end = |id: DeliveryId| parts().find(|it| it.kernel == id.kernel).map(|it| it.batch);
            // A kernel that is not shown has merged its branch, and runs nothing more of the firm's books.
            let is_before = |id: DeliveryId| end(id).is_none_or(|end| id.batch <= end);
            let shown = record.deliveries.iter().filter(|it| is_before(it.id));
            for delivery in shown.clone().filter(|it| end(it.id).is_some()) {
                if let Source::Delivery(cause) = delivery.source {
                    assert!(is_before(cause), "at {batch}, {} has no cause", delivery.id);
                }
            }
            // A commit on its way counts. If its root is on a kernel that is not shown, that may have been decided after the cut.
            let mut sums = vec![shown.map(gain).sum::<i64>()];
            for it in record.deliveries.iter().filter(|it| !is_before(it.id)) {
                let has_voted = it.resumed.iter().all(|vote| is_before(*vote));
                let is_commit = has_voted
                    && matches!(&it.content, Content::Transaction(step) if step.contains("commit"));
                let Source::Delivery(root) = it.source else { continue };
                if is_commit && is_before(root) && gain(it) != 0 {
                    let with = Vec::from_iter(sums.iter().map(|sum| sum + gain(it)));
                    sums.retain(|_| end(root).is_none());
                    sums.extend(with);
                }
            }
            match &snapshot.totals {
                Some(totals) => {
                    assert!(
                        sums.contains(&(totals["cash"] as i64)),
                        "at {batch}: {totals:?}, {sums:?}"
                    );
                    with_totals += 1;
                }
                None => assert!(snapshot.branches.is_empty(), "no totals at {batch}"),
            }
        }
        assert!(with_totals > 50, "{with_totals}");
    }
}
