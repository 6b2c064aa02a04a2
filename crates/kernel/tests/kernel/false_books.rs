//! A guest reaches the books of its escrow only by the escrow's own asks, and no order of those makes the books false.

use crank_abi::{
    Address, Ask, CallId, ChangeKind, Envelope, EscrowAsk, FailureKind, HoldEnd, HoldId, Splitting,
    write_amount,
};
use crank_kernel::Answer;
use serde_json::json;

use crate::cluster::{Cluster, actor, decode, encode};
use crate::mimic::{manifest, mimic_with, moves, say};
use crate::network::Weather::Calm;

fn list(amounts: &[(&str, i64)]) -> Vec<u8> {
    let mut list = Vec::new();
    amounts.iter().for_each(|(asset, amount)| write_amount(&mut list, asset, *amount));
    list
}

/// An actor that owns 10 of `a`.
fn funded() -> Cluster {
    let mut manifest = manifest("mimic");
    manifest.types[0].escrow = Some(Splitting { split_above: 1000, has_constructor: false });
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(&mimic_with(&manifest)).unwrap();
    act(&mut cluster, &[Ask::Escrow(EscrowAsk::Deposit(&list(&[("a", 10)])))]).bytes();
    cluster
}

fn act(cluster: &mut Cluster, asks: &[Ask<'_>]) -> crate::fate::Fate {
    let script = Vec::from_iter(asks.iter().chain([&Ask::Return(b"")]).map(say));
    let request = cluster.request("mimic/m", "act", moves(&script));
    cluster.send(request)
}

/// Its account of `a`, as an operator is shown it.
fn account(cluster: &Cluster) -> serde_json::Value {
    let states = cluster.members.iter().map(|it| it.kernel.actor_state(&actor("mimic/m"), 100));
    let mut rows = states.flat_map(|state| state.unwrap().rows);
    decode(&rows.find(|(map, key, _)| map == "escrow" && key == "a\0\0").unwrap().2)
}

#[test]
fn a_guest_can_neither_use_the_escrows_rows_nor_send_its_messages() {
    let mut cluster = funded();
    let grant = encode(&json!({"revert": {"changes": [["a", 5]], "recovery": 0}}));
    let to = Address { actor_type: "mimic", id: "m" };
    let message = Envelope { to, method: "#escrow", argument: &grant };
    for ask in [
        Ask::Put { map: "/a", key: b"a\0\0", value: Some(&[1; 25]) },
        Ask::Put { map: "/s", key: &[0], value: None },
        Ask::Get { map: "/a", key: b"a\0\0" },
        Ask::Range { map: "/a", from: b"", until: None, reverse: false, limit: 1 },
        Ask::Send(message),
        Ask::Call { message, timeout_ms: None },
        Ask::Forward(message),
        Ask::Undo(message),
        Ask::SetTimer { at_ms: 0, method: message.method, argument: &grant },
    ] {
        let kind = act(&mut cluster, std::slice::from_ref(&ask)).failure().kind;
        assert_eq!(kind, FailureKind::Violation, "{ask:?}");
    }
    cluster.call("mimic/m", "#escrow", &json!("recover")).refusal();
    cluster.drain();
    assert_eq!(account(&cluster), json!({"owned": 10}));

    // The name under which the status is shown is only that of one more map of the guest's.
    let status = encode(&json!({"branches": 2}));
    act(&mut cluster, &[Ask::Put { map: "escrow_status", key: &[0], value: Some(&status) }])
        .bytes();
    let look = moves(&[say(&Ask::Escrow(EscrowAsk::Total("a"))), say(&Ask::Return(b""))]);
    assert!(matches!(cluster.view_bytes("mimic/m", "look", look), Answer::View(Ok(_))));
}

#[test]
fn a_hold_ends_once_and_a_malformed_change_is_not_made() {
    let mut cluster = funded();
    let (four, end) = (list(&[("a", -4)]), EscrowAsk::EndHold(HoldId(0), HoldEnd::Commit));
    let asks = [end, EscrowAsk::Change(ChangeKind::Hold, &four), end, end];
    act(&mut cluster, &asks.map(Ask::Escrow)).bytes();
    assert_eq!(account(&cluster), json!({"owned": 6}));

    let (twice, long) = (list(&[("a", -4), ("a", -4)]), list(&[(&"\0".repeat(512), 1)]));
    for (ask, kind) in [
        (EscrowAsk::Change(ChangeKind::Apply, &twice), FailureKind::Panic),
        (EscrowAsk::Change(ChangeKind::Apply, &four[1..]), FailureKind::Violation),
        (EscrowAsk::Deposit(&long), FailureKind::Violation),
        (EscrowAsk::Resume(CallId(0)), FailureKind::Violation),
    ] {
        let first = EscrowAsk::Change(ChangeKind::Apply, &four);
        assert_eq!(
            act(&mut cluster, &[first, ask].map(Ask::Escrow)).failure().kind,
            kind,
            "{ask:?}"
        );
    }
    let (least, most) = (list(&[("a", i64::MIN)]), list(&[("b", 1), ("a", i64::MAX)]));
    let refused = [
        EscrowAsk::Change(ChangeKind::ApplyUndoable, &least),
        EscrowAsk::Change(ChangeKind::Hold, &most),
        EscrowAsk::Deposit(&most),
        EscrowAsk::Deposit(&four),
    ];
    act(&mut cluster, &refused.map(Ask::Escrow)).bytes();
    assert_eq!(account(&cluster), json!({"owned": 6}));
    cluster.assert_no_incidents();
}
