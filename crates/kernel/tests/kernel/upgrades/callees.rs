//! An upgrade concerns a transaction's callee as it does any other handler.

use super::*;
use crate::in_flight::build;
use crate::replaced_code::after;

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
        }
        cluster.pass_time(100_000);
        assert!(cluster.standing(0).paused[0].0.note.contains("13 is unlucky"));
        cluster.upgrade(3);
        assert_eq!(cluster.summary(unlucky)[0], 14);
        cluster.assert_no_incidents();
        cluster.assert_replays(1);
    }
}

/// The older version's result is wider, so the newer one might not be able to read it.
#[test]
fn after_a_rollback_it_runs_on_a_version_whose_result_its_caller_can_take() {
    let (plain, terse) = (b'U', b'X');
    let mut cluster = after(&[plain, terse]);
    cluster.call("purse/p", "poke_later", &()).bytes();
    cluster.deploy(&build(plain, 0)).unwrap();
    cluster.pass_time(1000);
    assert_eq!(cluster.view::<String>("purse/p", "last", &()), "terse");
}
