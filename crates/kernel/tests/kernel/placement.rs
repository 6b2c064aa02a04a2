//! An actor may be placed beside another, and calls between them then stay within one batch.

use crank_abi::{ActorType, Manifest};
use crank_kernel::{Answer, Code, Query};

use crate::cluster::{Cluster, actor, encode};
use crate::exchange::terms;
use crate::mimic::{manifest, module, postcard};
use crate::network::Weather::Calm;

/// An app of three types, `a`, `b` and `c`, each beside the given one.
fn placing(besides: [Option<&str>; 3]) -> Vec<u8> {
    let app = manifest("placed");
    let types = ["a", "b", "c"].into_iter().zip(besides).map(|(name, beside)| ActorType {
        name: name.into(),
        beside: beside.map(Into::into),
        ..app.types[0].clone()
    });
    module(&postcard(&Manifest { types: types.collect(), ..app.clone() }), "", "")
}

#[test]
fn a_trade_on_one_kernel_is_one_delivery_and_no_packet() {
    trade_on_one_kernel("tidewater", 1);
}

#[test]
fn as_a_workflow_it_is_one_batch_of_five_deliveries() {
    trade_on_one_kernel("tidewater-five", 5);
}

fn trade_on_one_kernel(app: &str, deliveries: u64) {
    let mut cluster = Cluster::new(4, &[app], Calm, 0);
    let small = cluster.open_firm(1, (100, 100), false);
    let neighbor = cluster.open_firm(1, (100, 100), false);
    let [large, other] = [2, 3].map(|kernel| cluster.open_firm(kernel, (1000, 1000), true));
    let pairs = [(&small, &neighbor), (&small, &large), (&large, &small), (&large, &other)];
    for (number, (buyer, seller)) in pairs.into_iter().enumerate() {
        let contract = format!("contract/{small}:c{number}");
        assert_eq!(cluster.home(&actor(&contract)), 1);
        cluster.call(&contract, "open", &terms(buyer, seller)).bytes();
        cluster.drain();

        let lengths: Vec<_> = cluster.members.iter().map(|member| member.log.len()).collect();
        assert_eq!(cluster.trade(&contract, 2, 3), "settled");
        cluster.drain();
        let since = cluster.members.iter().zip(lengths).flat_map(|(it, length)| &it.log[length..]);
        let work = since.map(|(_, outputs)| (outputs.deliveries, outputs.packets.len()));
        assert_eq!(work.filter(|it| *it != (0, 0)).collect::<Vec<_>>(), [(deliveries, 0)]);
    }
    assert_eq!([&small, &large].map(|firm| cluster.books(firm)), [(94, 102, 0), (994, 1002, 0)]);
}

#[test]
fn a_firm_that_transactions_call_from_another_kernel_is_named_as_the_hottest_vat() {
    let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
    let [buyer, seller] = [0, 1].map(|kernel| cluster.open_firm(kernel, (100, 100), false));
    let contract = cluster.open_contract(0, &buyer, &seller);
    (0..20).for_each(|_| assert_eq!(cluster.trade(&contract, 1, 1), "settled"));
    let hottest = &cluster.traffic(1).vats[0];
    assert!(hottest.vat.name == format!("firm/{seller}") && hottest.deliveries > 20, "{hottest:?}");
}

#[test]
fn the_nearer_firm_goes_first_so_a_trade_crosses_between_kernels_twice() {
    let mut cluster = Cluster::new(3, &["tidewater-five"], Calm, 0);
    let [buyer, seller] = [1, 2].map(|kernel| cluster.open_firm(kernel, (100, 100), false));
    for kernel in [1, 2] {
        let contract = cluster.open_contract(kernel, &buyer, &seller);
        let sent = |cluster: &Cluster| {
            (0..3).flat_map(|it| cluster.streams(it)).map(|stream| stream.sent).sum::<u64>()
        };
        let before = sent(&cluster);
        assert_eq!(cluster.trade(&contract, 1, 1), "settled");
        assert_eq!(sent(&cluster) - before, 2);
    }
}

#[test]
fn a_type_is_placed_only_beside_a_plain_type_of_its_own_app() {
    let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
    for besides in [
        [Some("ghost"), None, None],
        [Some("firm"), None, None],
        [Some("a"), None, None],
        [Some("b"), Some("a"), None],
        [Some("b"), Some("c"), None],
    ] {
        let problem = cluster.deploy(&placing(besides)).unwrap_err();
        assert!(
            problem.code == Code::BadModule && problem.detail.contains("beside"),
            "{problem:?}"
        );
    }
    cluster.deploy(&placing([Some("c"), Some("c"), None])).unwrap();
}

#[test]
fn an_upgrade_cannot_change_what_a_type_is_beside() {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(&placing([Some("b"), None, None])).unwrap();
    let apps = cluster.query(0, &Query::Apps);
    for besides in [[None; 3], [Some("c"), None, None], [Some("b"), None, Some("b")]] {
        let problem = cluster.deploy(&placing(besides)).unwrap_err();
        assert!(problem.detail.contains("beside"), "{problem:?}");
    }
    assert_eq!(cluster.query(0, &Query::Apps), apps);
}

#[test]
fn a_prefix_that_names_no_firm_opens_nothing() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let [buyer, seller] = [1, 2].map(|kernel| cluster.open_firm(kernel, (100, 100), true));
    for id in ["ghost:c".into(), ":c".into(), format!("{buyer}@branch-0:c")] {
        let contract = format!("contract/{id}");
        let fate = cluster.call(&contract, "open", &terms(&buyer, &seller));
        let message = &fate.failure().message;
        assert!(message.contains("names no firm") || message.contains("a branch"), "{message}");
        assert!(matches!(
            cluster.view_bytes(&contract, "summary", encode(&())),
            Answer::View(Err(_))
        ));
    }
}

#[test]
fn a_client_cannot_reach_a_branch_or_the_escrow() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let firm = cluster.open_firm(1, (100, 100), true);
    let branch = format!("{firm}@branch-0");
    let at_branch = (&branch, "merge", "balance", Code::Forbidden);
    for (id, method, view, code) in [at_branch, (&firm, "#escrow", "#owned", Code::UnknownMethod)] {
        let name = format!("firm/{id}");
        assert_eq!(cluster.call(&name, method, &()).refusal().code, code);
        assert!(matches!(cluster.view_bytes(&name, view, encode(&())), Answer::Refused(_)));
    }
    // Nor by way of a contract's terms.
    for (buyer, seller) in [(&branch, &firm), (&firm, &branch), (&branch, &branch)] {
        let fate = cluster.call("contract/c", "open", &terms(buyer, seller));
        assert!(fate.failure().message.contains("a branch"));
    }
    assert_eq!(cluster.books(&firm), (100, 100, 0));
}

/// A stock does not check the id that it is given, so this is the kernel's own refusal.
#[test]
fn an_actor_cannot_look_for_a_branch() {
    let mut cluster = Cluster::new(3, &["traps"], Calm, 0);
    cluster.call("stock/s", "open", &60).bytes();
    cluster.call("stock/s", "split", &()).bytes();
    cluster.drain();
    let fate = cluster.call("stock/shop", "order", &("s@branch-0", 1));
    assert!(fate.failure().message.contains("a branch"));
    assert_eq!(cluster.combined::<(u64, u64)>("stock/s", "totals"), (60, 0));
}
