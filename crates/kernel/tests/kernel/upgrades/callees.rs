//! An upgrade concerns a transaction's callee as it does any other handler.

use super::*;
use crate::recovery::Logs;

#[test]
fn its_failed_migration_holds_a_timer_back_until_it_is_mended() {
    for kernel in 0..2 {
        let (mut cluster, [a, ..]) = stage(Calm, 0);
        let unlucky = &format!("purse/{}", cluster.id_on(kernel, "purse", "unlucky"));
        cluster.deposit(unlucky, 13);
        cluster.call(&a, "give_later", &(100_000, id(unlucky))).bytes();
        cluster.upgrade(2);
        if kernel == 0 {
            assert_eq!(
                cluster.call(&a, "give", &id(unlucky)).refusal().code,
                Code::MigrationFailed
            );
        } else {
            let fate = cluster.call(&a, "give", &id(unlucky));
            assert_eq!(fate.failure().kind, FailureKind::Migration);
        }
        cluster.pass_time(100_000);
        assert!(cluster.standing(0).paused[0].0.note.contains("13 is unlucky"));
        cluster.upgrade(3);
        assert_eq!(cluster.summary(unlucky)[0], 14);
        cluster.assert_no_incidents();
        cluster.assert_replays(1);
    }
}

#[test]
fn a_request_that_it_has_failed_from_another_kernel_fails_alike_in_a_redo() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let unlucky = &format!("purse/{}", cluster.id_on(2, "purse", "unlucky"));
    cluster.deposit(unlucky, 13);
    cluster.upgrade(2);
    let survive = cluster.members[0].log.len();
    cluster.call(&a, "give", &id(&b)).bytes();
    cluster.drain();
    let request = cluster.request(&b, "give", encode(&id(unlucky)));
    let first = cluster.send(request.clone()).failure().clone();
    cluster.deposit(&b, 5);
    let (mut after, report) = Logs::losing(&cluster, survive).recover();
    assert!(report.redone == 2 && report.changed.is_empty(), "{report:?}");
    assert!(after.standing(1).paused.is_empty());
    assert_eq!(*after.send(request).failure(), first);
}
