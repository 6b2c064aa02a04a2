//! Deploys that break what worked before them. The two versions are in the TypeScript project `revisions`.

use crank_abi::{FailureKind, Manifest, MethodKind, Splitting};
use crank_kernel::{Code, Finished, Outcome};
use serde_json::json;

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::mimic::{manifest, mimic_with};
use crate::network::Weather::Calm;
use crate::typescript::build_project;

/// One kernel that runs the old version, and both modules.
fn stage() -> (Cluster, [Vec<u8>; 2]) {
    let modules = ["revisions/old", "revisions/new"].map(build_project);
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&modules[0]).unwrap();
    (cluster, modules)
}

fn has_failed_as(fate: &Fate, kind: FailureKind) -> bool {
    matches!(fate, Fate::Finished(Finished { outcome: Outcome::Failed(why), .. }) if why.kind == kind)
}

#[test]
fn a_saved_request_keeps_its_whole_argument_across_a_rollback() {
    let (mut cluster, [old, new]) = stage();
    cluster.deploy(&new).unwrap();
    let order = cluster.start("buyer/b", "buy", &json!({"count": 1, "maxPrice": 10}));
    cluster.drain();
    assert!(matches!(cluster.fate(order), Fate::Saved(_)));
    cluster.deploy(&old).unwrap();
    cluster.call("buyer/b", "quote", &50).bytes();
    cluster.call("buyer/b", "fund", &100).bytes();
    let answer: String = cluster.wait(order).result();
    assert_eq!(answer, "declined", "the order has lost its limit");
}

#[test]
fn a_saved_request_outlasts_the_retirement_of_its_method() {
    let (mut cluster, [_, new]) = stage();
    let payment = cluster.start("buyer/b", "pay", &10);
    cluster.drain();
    assert!(matches!(cluster.fate(payment), Fate::Saved(_)));
    cluster.deploy(&new).unwrap();
    cluster.call("buyer/b", "fund", &100).bytes();
    let fate = cluster.wait(payment);
    assert!(!has_failed_as(&fate, FailureKind::UnknownMethod), "the request has lost its method");
    fate.bytes();
}

#[test]
fn a_migration_of_rows_costs_a_transaction_none_of_its_fuel() {
    const ROWS: u32 = 16_000;
    let (mut cluster, [_, new]) = stage();
    for from in (0..ROWS).step_by(500) {
        cluster.call("book/full", "fill", &(from, from + 500)).bytes();
    }
    assert_eq!(cluster.call("book/other", "countOf", &"full").result::<u32>(), ROWS);
    cluster.deploy(&new).unwrap();
    assert_eq!(cluster.call("book/full", "count", &()).result::<u32>(), ROWS);
    let fate = cluster.call("book/other", "countOf", &"full");
    assert!(!has_failed_as(&fate, FailureKind::OutOfFuel), "the migration has used up the fuel");
    assert_eq!(fate.result::<u32>(), ROWS);
}

#[test]
fn a_transaction_that_reads_migrated_fields_is_in_conflict_with_nobody() {
    let (mut cluster, [_, new]) = stage();
    let [control, reservation] = ["room/control", "room/r"].map(|room| {
        cluster.call(room, "add", &"ann").bytes();
        cluster.start(room, "reserve", &())
    });
    cluster.drain();
    cluster.deploy(&new).unwrap();
    cluster.call("room/control", "count", &()).bytes();
    cluster.call("room/r", "countAsync", &()).bytes();
    cluster.pass_time(60_000);
    cluster.fate(control).bytes();
    let fate = cluster.fate(reservation);
    assert!(!has_failed_as(fate, FailureKind::Conflict), "a read has counted as a write");
    fate.bytes();
}

#[test]
fn a_retired_transaction_can_still_call_what_has_become_a_workflow() {
    let (mut cluster, [_, new]) = stage();
    cluster.call("bank/plan", "collectLater", &"called").bytes();
    cluster.call("bank/timed", "chargeLater", &()).bytes();
    cluster.deploy(&new).unwrap();
    cluster.pass_time(60_000);
    cluster.pass_time(10);
    let charged = |bank| cluster.view::<u32>(bank, "charged", &());
    assert_eq!(charged("bank/timed"), 8, "a timer for the method itself runs the new version");
    assert_eq!(charged("bank/called"), 7, "the timer's call has met a workflow");
    cluster.assert_no_incidents();
    cluster.assert_replays(1);
}

/// Whether a kernel takes one version of a mimic after another.
fn may_follow<T>(versions: [T; 2], apply: impl Fn(&mut Manifest, T)) -> bool {
    let [old, new] = versions.map(|version| {
        let mut manifest = manifest("mimic");
        apply(&mut manifest, version);
        mimic_with(&manifest)
    });
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&old).unwrap();
    cluster.deploy(&new).inspect_err(|it| assert_eq!(it.code, Code::Incompatible)).is_ok()
}

#[test]
fn no_method_that_other_apps_transactions_can_call_becomes_a_workflow() {
    use MethodKind::{Forwarder, Transaction, Update, Workflow};
    for kind in [Transaction { fuel_factor: 1 }, Update, Forwarder] {
        for grants in [vec![], vec!["shop".to_owned()]] {
            let is_taken = may_follow([kind, Workflow], |manifest, kind| {
                let [method, other] = &mut manifest.types[0].methods[..] else { unreachable!() };
                (method.kind, method.grants, other.kind) = (kind, grants.clone(), Workflow);
            });
            assert_eq!(is_taken, grants.is_empty(), "{kind:?}, granted to {grants:?}");
        }
    }
}

#[test]
fn a_module_that_may_list_its_workflows_as_updates_can_be_rebuilt() {
    assert!(may_follow([MethodKind::Update, MethodKind::Workflow], |manifest, kind| {
        let method = &mut manifest.types[0].methods[0];
        (method.kind, method.grants) = (kind, vec!["shop".into()]);
    }));
}

#[test]
fn a_type_with_an_escrow_neither_gains_nor_loses_its_constructor() {
    let may_follow = |constructors| {
        may_follow(constructors, |manifest, has: Option<bool>| {
            let splitting = |has_constructor| Splitting { split_above: 1000, has_constructor };
            manifest.types[0].escrow = has.map(splitting);
        })
    };
    assert!(may_follow([None, Some(true)]), "it had no amounts before");
    assert!(!may_follow([Some(false), Some(true)]), "those with only amounts would be gone");
    assert!(!may_follow([Some(true), Some(false)]), "they would be gone after a rollback");
}
