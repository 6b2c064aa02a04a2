//! The TypeScript programs whose cost is measured.

use crank_kernel::ActorId;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::typescript::build_project;

#[test]
fn tidewater_settles_and_rejects_the_same_in_both_languages() {
    let modules =
        [crank_forge::app("tidewater"), build_project("../../../apps/tidewater/typescript")];
    let [rust, typescript] = modules.map(|module| {
        let (mut cluster, mut seen) = (Cluster::new(2, &[], Calm, 0), Vec::<Value>::new());
        cluster.deploy(&module).unwrap();
        for firm in ["firm/a", "firm/b"] {
            cluster.call(firm, "open", &json!({"cash": 100, "holdings": {"S": 10}})).bytes();
        }
        for (contract, seller) in [("contract/b", "b"), ("contract/a", "a"), ("contract/c", "c")] {
            let terms = json!({"buyer": "a", "seller": seller, "symbol": "S"});
            cluster.call(contract, "open", &terms).bytes();
            for (qty, price) in [(2, 10), (0, 1), (1, 1000), (11, 1), (2, i64::MAX)] {
                let trade = json!({"qty": qty, "price": price});
                seen.push(cluster.call(contract, "settle", &trade).result());
            }
            seen.push(cluster.view(contract, "summary", &()));
        }
        let events = || cluster.outputs().flat_map(|it| it.emitted.iter()).map(|it| it.decode());
        assert_eq!(events().count(), seen.iter().filter(|it| it["status"] == "settled").count());
        seen.extend(events().map(|event| {
            let data: Value = serde_cbor_2::from_slice(&event.data).unwrap();
            json!([event.recipients, event.topic, data])
        }));
        seen.extend(["firm/a", "firm/b"].map(|firm| cluster.view(firm, "balance", &())));
        seen
    });
    assert_eq!(rust, typescript);
    assert_eq!(rust.last().unwrap()["cash"], 120);
}

#[test]
fn tidewaters_transaction_replaces_its_workflow_while_a_trade_is_under_way() {
    let mut cluster = Cluster::new(3, &[], Calm, 0);
    cluster.deploy(&build_project("../../../apps/tidewater/five/typescript")).unwrap();
    let buyer = cluster.open_firm(1, (100, 0), false);
    let seller = cluster.open_firm(2, (0, 10), false);
    let contract = cluster.open_contract(0, &buyer, &seller);
    let earlier = cluster.offer(&contract, 2, 10);
    cluster.id_of(earlier);
    cluster.deploy(&build_project("../../../apps/tidewater/typescript")).unwrap();
    let later = cluster.offer(&contract, 3, 10);
    for trade in [earlier, later] {
        assert_eq!(cluster.wait(trade).result::<Value>()["status"], "settled");
    }
    cluster.drain();
    assert_eq!([&buyer, &seller].map(|firm| cluster.books(firm)), [(50, 5, 0), (50, 5, 0)]);
}

#[test]
fn the_engine_writes_events_and_amounts_as_the_sdk_does() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("tellers")).unwrap();
    cluster.call("crier/a", "cry", &()).bytes();
    let events = cluster.outputs().flat_map(|it| it.emitted.iter()).map(|it| it.decode().data);
    let events = Vec::from_iter(events);
    assert_eq!(events.len(), 20);
    events.chunks(2).for_each(|both| assert_eq!(both[0], both[1]));

    cluster.call("crier/a", "gain", &()).bytes();
    let mut amounts = json!({"small": 5, "short": 10, "long": 5, "é": 15, "한": 4, "getter": 6});
    amounts["float"] = json!(1_u64 << 40);
    amounts["x".repeat(200)] = json!(5);
    assert_eq!(cluster.view::<Value>("crier/a", "amounts", &()), amounts);
}

#[test]
fn the_fuel_of_calls_that_are_awaited_together_grows_with_their_number() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let [few, many] = [200, 2000].map(|size| {
        let spent = |cluster: &Cluster| cluster.outputs().map(|it| it.fuel_used).sum::<u64>();
        let before = spent(&cluster);
        assert_eq!(cluster.call(&format!("payroll/{size}"), "run", &size).result::<u64>(), size);
        (spent(&cluster) - before) / size
    });
    assert!(many < 2 * few, "a call took {few} fuel among 200, and {many} among 2,000");
}

/// The counts are those for which 96095e44 had the fuel, whose constructors wrote straight to the host.
#[test]
fn a_constructor_has_the_fuel_for_as_many_rows_as_ever() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let orders = [
        ("numbers", 13_300),
        ("texts", 11_700),
        ("tuples", 8750),
        ("adjusted", 2650),
        ("read", 6450),
        ("long", 1370),
    ];
    let failed = orders.iter().filter(|order| {
        cluster.call(&format!("hall/{}", order.0), "open", order);
        let actor = ActorId::new("hall", order.0);
        cluster.members[0].kernel.actor_state(&actor, 0).unwrap().root.is_none()
    });
    assert_eq!(Vec::from_iter(failed), [&("", 0); 0]);
}
