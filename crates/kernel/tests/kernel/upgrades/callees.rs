//! An upgrade concerns a transaction's callee as it does any other handler.

use super::*;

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
