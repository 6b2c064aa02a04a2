//! Undos take effect in the reverse of the order in which their changes were made.

use bank_actors::{Op, Target};
use crank_kernel::Remedy;
use probe_actors::Step::*;

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;

/// Ledgers on these kernels, of which the first has 100.
fn ledgers<const N: usize>(kernels: [usize; N]) -> (Cluster, [String; N]) {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let ids = std::array::from_fn(|nth| cluster.id_on(kernels[nth], "ledger", &format!("l{nth}-")));
    cluster.call(&format!("ledger/{}", ids[0]), "fund", &100).bytes();
    (cluster, ids)
}

fn cash<const N: usize>(cluster: &Cluster, ids: &[String; N]) -> [i64; N] {
    ids.each_ref()
        .map(|id| cluster.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books").0[2])
}

#[test]
fn joined_transfers_are_taken_back_though_the_newer_was_heard_of_first() {
    let (mut cluster, ids) = ledgers([1, 0, 0, 0]);
    let pay = |from: usize, delay_ms| {
        let transfer = Op::Transfer(ids[from].clone(), ids[from + 1].clone(), 100, Some(9000));
        let by = Target { id: ids[from].clone(), is_nearest: false };
        vec![Op::Call(by, 9000, vec![transfer, Op::Sleep(delay_ms)])]
    };
    for delays in [[600, 300, 0], [300, 600, 0], [600, 0, 300], [0, 600, 300]] {
        let chain = Op::Join((0..3).map(|from| pay(from, delays[from])).collect());
        cluster.call("ledger/deal", "run", &[chain, Op::Refuse]).failure();
        assert_eq!(cash(&cluster, &ids), [100, 0, 0, 0]);
    }
    cluster.assert_replays(1);
}

#[test]
fn undos_that_each_lack_what_another_would_bring_are_made_together() {
    for (is_by_transfer, spends) in [(true, false), (false, false), (true, true)] {
        let (mut cluster, ids) = ledgers([0, 1, 2]);
        let pay =
            |from: usize, to: usize| Op::Transfer(ids[from].clone(), ids[to].clone(), 100, None);
        let at = |nth: usize, ops| {
            Op::Call(Target { id: ids[nth].clone(), is_nearest: false }, 9000, ops)
        };
        let mut circle = vec![Op::Sleep(500), pay(1, 2), pay(2, 1)];
        if !is_by_transfer {
            circle.push(at(1, vec![Op::Apply(-100, true), Op::Apply(100, true)]));
        }
        let oldest = vec![at(0, vec![pay(0, 1), Op::Sleep(5000)])];
        let request =
            cluster.start("ledger/deal", "run", &[Op::Join(vec![oldest, circle]), Op::Refuse]);
        (0..4).for_each(|_| cluster.pass_time(500));
        if spends {
            let payee = &format!("ledger/{}", ids[1]);
            cluster.call(payee, "run", &[Op::Apply(-100, false)]).bytes();
            cluster.wait(request).stall();
            assert_eq!(cluster.all_incidents()[0].failed_undos.len(), 3);
            cluster.call(payee, "fund", &100).bytes();
            cluster.resolve(&cluster.all_incidents()[0], Remedy::Retry);
            cluster.drain();
            assert_eq!(cluster.all_incidents()[0].failed_undos, []);
        } else {
            assert_eq!(cluster.wait(request).failure().message, "refused");
        }
        assert_eq!(cash(&cluster, &ids), [100, 0, 0]);
        cluster.assert_replays(1);
    }
}

#[test]
fn an_undo_that_waits_is_not_overtaken() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let older = Undoable(1, vec![Put(1, "older".into())]);
    let newer = Undoable(1, vec![Sleep(50), Put(1, "newer".into())]);
    cluster.perform(&a, &[older, newer, Sleep(1), Refuse]).failure();
    assert_eq!(cluster.peek(&a, &[Get(1)]), ["older"]);
}

#[test]
fn an_actors_undos_go_by_when_it_made_its_changes_and_not_by_when_it_answered() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let change = |name: &str, ms| {
        vec![Call(b.clone(), vec![Undoable(1, vec![Put(1, name.into())]), Sleep(ms)])]
    };
    cluster.perform(&a, &[Arms(vec![change("older", 100), change("newer", 1)]), Refuse]).failure();
    assert_eq!(cluster.peek(&b, &[Get(1)]), ["older"]);
}

#[test]
fn one_retry_takes_a_whole_chain_of_transfers_back() {
    let (mut cluster, ids) = ledgers([0, 1, 2, 0]);
    let pay = |from: usize| Op::Transfer(ids[from].clone(), ids[from + 1].clone(), 100, None);
    let ops = [pay(0), pay(1), pay(2), Op::Sleep(5000), Op::Refuse];
    let (request, last) =
        (cluster.start("ledger/deal", "run", &ops), &format!("ledger/{}", ids[3]));
    cluster.drain();
    cluster.call(last, "run", &[Op::Apply(-100, false)]).bytes();
    cluster.pass_time(5000);
    cluster.wait(request).stall();
    for (funds, owed) in [(0, 3), (100, 0)] {
        cluster.call(last, "fund", &funds).bytes();
        cluster.resolve(&cluster.all_incidents()[0], Remedy::Retry);
        cluster.drain();
        assert_eq!(cash(&cluster, &ids), [funds, 0, 0, 0]);
        assert_eq!(cluster.all_incidents()[0].failed_undos.len(), owed);
    }
    cluster.assert_replays(1);
}

#[test]
fn the_first_undo_that_fails_keeps_the_older_ones_back() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let older = Undoable(1, vec![Put(1, "undone".into())]);
    let newer = Call(b, vec![Undoable(1, vec![Refuse])]);
    cluster.perform(&a, &[older, newer, Refuse]).stall();
    assert_ne!(cluster.peek(&a, &[Get(1)]), ["undone"]);
    assert_eq!(cluster.all_incidents()[0].failed_undos.len(), 2);
}
