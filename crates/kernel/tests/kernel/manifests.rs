//! What a manifest may declare.

use crank_abi::{Access, ActorType, Map, Method, MethodKind};
use crank_kernel::Code;

use crate::cluster::Cluster;
use crate::mimic::{manifest, module, postcard};
use crate::network::Weather::Calm;

#[test]
fn a_manifest_with_a_list_too_long_to_search_is_refused() {
    for (list, count) in (0..6).flat_map(|list| [(list, 512), (list, 513)]) {
        let (mut app, names) = (manifest("long"), (0..count).map(|number| format!("n{number}")));
        let (of, method) = (app.types[0].clone(), app.types[0].methods[0].clone());
        let map = |name| Map { name, key_schema: "true".into(), value_schema: "true".into() };
        match list {
            0 => app.types = names.map(|name| ActorType { name, ..of.clone() }).collect(),
            1 => {
                app.types[0].methods = names.map(|name| Method { name, ..method.clone() }).collect()
            }
            2 => app.types[0].maps = names.map(map).collect(),
            3 => app.types[0].retired = names.collect(),
            4 => app.types[0].methods[0].access = Access::Only(names.collect()),
            _ => app.types[0].methods[0].grants = names.collect(),
        }
        let deployed = Cluster::new(1, &[], Calm, 0).deploy(&module(&postcard(&app), "", ""));
        assert_eq!(deployed.err().map(|it| it.code), (count > 512).then_some(Code::BadModule));
    }
}

#[test]
fn a_guard_for_feeds_that_no_node_would_ask_is_refused() {
    for (name, kind, access, is_refused) in [
        ("authorize_feed", MethodKind::View, Access::Public, false),
        ("authorize_fee", MethodKind::Update, Access::Public, false),
        ("authorize_feed", MethodKind::Update, Access::Public, true),
        ("authorize_feed", MethodKind::View, Access::Internal, true),
        ("authorizeFeed", MethodKind::View, Access::Public, true),
        ("authorise_feeds", MethodKind::View, Access::Public, true),
    ] {
        let mut app = manifest("guarded");
        let guard = Method { name: name.into(), kind, access, ..app.types[0].methods[0].clone() };
        app.types[0].methods.push(guard);
        let deployed = Cluster::new(1, &[], Calm, 0).deploy(&module(&postcard(&app), "", ""));
        let says_why = deployed.err().map(|it| it.detail.contains("exactly `authorize_feed`"));
        assert_eq!(says_why, is_refused.then_some(true), "{name}");
    }
}

#[test]
fn versions_that_must_all_be_kept_are_bounded_and_one_that_replaces_them_is_taken() {
    let version = |access| {
        let mut app = manifest("many");
        (app.types[0].methods[0].access, app.types[0].docs) = (access, "d".repeat(1_000_000));
        module(&postcard(&app), "", "")
    };
    // Each admits a caller that the others do not.
    let only = |number| version(Access::Only(vec![format!("t{number}")]));
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    (0..11).for_each(|number| cluster.deploy(&only(number)).unwrap());
    let refusal = cluster.deploy(&only(11)).unwrap_err();
    assert!(refusal.detail.contains("no later one can stand in"), "{refusal}");
    cluster.deploy(&version(Access::Public)).unwrap();
    cluster.deploy(&only(11)).unwrap();
}
