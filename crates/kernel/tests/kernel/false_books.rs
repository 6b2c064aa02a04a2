//! A guest can write anything into the rows that the kernel adds up. It pays for that work, and gets no more than a guest could.

use crank_abi::{Address, Ask, Envelope, FailureKind};
use crank_kernel::{Answer, Query};

use crate::cluster::{Cluster, actor, encode};
use crate::mimic::{Move, manifest, mimic, mimic_with, moves, say};
use crate::network::Weather::Calm;

const PADDING: usize = 500_000;

/// A row with one member that the kernel reads, after a long one that it must skip.
fn padded(member: &str, value: i64) -> Vec<u8> {
    let padding = encode(&vec![0; PADDING]);
    [&b"\xa2\x60"[..], &padding, &encode(&member), &encode(&value)].concat()
}

/// The answer and the fuel of a view that asks once, of an actor with one row.
fn look(map: &str, key: &[u8], row: &[u8], ask: &Ask<'_>) -> (Answer, u64) {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&mimic()).unwrap();
    let put = moves(&[say(&Ask::Put { map, key, value: Some(row) }), say(&Ask::Return(b""))]);
    let request = cluster.request("mimic/m", "act", put);
    cluster.send(request).bytes();
    let (principal, actor, view) = ("exchange".into(), actor("mimic/m"), "look".into());
    let query = Query::View { principal, actor, view, argument: moves(&[say(ask), Move::Repeat]) };
    let mut fuel = 0;
    (cluster.members[0].kernel.query_counting(&query, &mut fuel).unwrap(), fuel)
}

#[test]
fn a_long_row_is_paid_for_by_its_length_even_if_the_sum_then_fails() {
    for (ask, owned) in
        [(Ask::Total("a"), 7), (Ask::Totals(0), 7), (Ask::Total("a"), -7), (Ask::Totals(0), -7)]
    {
        let (answer, fuel) = look("escrow", b"a\0\0", &padded("owned", owned), &ask);
        match answer {
            Answer::View(Ok(_)) => assert!(owned > 0),
            Answer::View(Err(it)) => assert!(owned < 0 && it.kind == FailureKind::Violation),
            other => panic!("{other:?}"),
        }
        assert!(fuel > PADDING as u64, "{ask:?} of {owned} took {fuel} fuel");
    }
}

#[test]
fn a_long_status_is_not_read() {
    let (answer, _) = look("escrow_status", &[0], &padded("branches", 0), &Ask::Total("a"));
    assert!(matches!(answer, Answer::NeedsBranches(_)), "{answer:?}");
}

#[test]
fn a_branch_gives_no_result_that_is_too_large_to_send() {
    let mut manifest = manifest("mimic");
    manifest.types[0].methods[1].name = "escrow_part".into();
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&mimic_with(&manifest)).unwrap();
    let (row, done) = (encode(&serde_json::json!({"owned": 1})), || say(&Ask::Return(b"")));
    for part in 0..5 {
        let put = |item| {
            let key = format!("{part}{item:_<1000}\0\0");
            say(&Ask::Put { map: "escrow", key: key.as_bytes(), value: Some(&row) })
        };
        let argument = moves(&Vec::from_iter((0..500).map(put).chain([done()])));
        let to = Address { actor_type: "mimic", id: "m@branch-0" };
        let send = say(&Ask::Send(Envelope { to, method: "act", argument: &argument }));
        let request = cluster.request("mimic/m", "act", moves(&[send, done()]));
        cluster.send(request).bytes();
    }
    cluster.drain();
    let query =
        Query::Branch { actor: actor("mimic/m"), view: "#owned".into(), argument: encode(&()) };
    let answer = cluster.query(0, &query);
    assert!(matches!(answer, Answer::View(Err(it)) if it.message.contains("the limit is")));
}
