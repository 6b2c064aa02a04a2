//! Failures in which a kernel that guessed what an undo is for, or whether a call had an effect, would move money wrongly.

use crank_kernel::{Finished, Outcome};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;

const SHOP: &str = "shop/s";
const WALLET: &str = "wallet/w";

/// How a request has ended, what the wallet has gained by it, and how many incidents it has left.
type End = (&'static str, i64, usize);
const CLEAN: End = ("failed", 0, 0);

/// A wallet with so much cash, and a shop with 100 seats.
fn bank(cash: i64, is_split: bool) -> Cluster {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    cluster.call(WALLET, "deposit", &cash).bytes();
    cluster.call(SHOP, "stock", &100).bytes();
    if is_split {
        cluster.call(SHOP, "split", &()).bytes();
        cluster.drain();
    }
    cluster
}

fn attempt(cluster: &mut Cluster, case: &str) -> End {
    let cash = |cluster: &Cluster| cluster.view::<i64>(WALLET, "cash", &());
    let before = (cash(cluster), cluster.all_incidents().len());
    let outcome = match cluster.call(SHOP, "attempt", &case) {
        Fate::Finished(Finished {
            outcome: Outcome::Failed(_) | Outcome::Compensated(_), ..
        }) => "failed",
        Fate::Finished(Finished { outcome: Outcome::Stalled(_), .. }) => "stalled",
        other => panic!("{case} came to {other:?}"),
    };
    cluster.pass_time(2_000);
    (outcome, cash(cluster) - before.0, cluster.all_incidents().len() - before.1)
}

/// How a case ends if this method has paid its invoice already.
fn pay_again(method: &str, case: &str) -> End {
    let mut cluster = bank(1000, false);
    cluster.call(WALLET, method, &()).bytes();
    attempt(&mut cluster, case)
}

#[test]
fn an_invoice_is_refunded_only_by_the_request_that_paid_it() {
    for case in ["pay_by_get", "pay_by_take", "pay_tagged", "pay_patiently"] {
        assert_eq!(attempt(&mut bank(1000, false), case), CLEAN, "{case}");
    }
    assert_eq!(pay_again("pay_by_get", "pay_by_get"), CLEAN);
    assert_eq!(pay_again("pay_by_get", "pay_patiently"), CLEAN);
}

#[test]
fn a_row_that_is_put_back_gets_nothing_refunded() {
    assert_eq!(pay_again("pay_by_take", "pay_by_take"), CLEAN);
}

#[test]
fn a_flattened_hash_map_that_is_written_back_gets_nothing_refunded() {
    assert_eq!(pay_again("pay_tagged", "pay_tagged"), CLEAN);
}

#[test]
fn a_read_that_timed_out_gets_nothing_refunded() {
    assert_eq!(pay_again("pay_by_get", "pay_hastily"), ("stalled", 0, 1));
}

#[test]
fn a_message_to_the_same_wallet_does_not_get_a_declined_charge_refunded() {
    assert_eq!(attempt(&mut bank(50, false), "award_and_charge"), CLEAN);
}

#[test]
fn a_charge_that_is_declined_in_a_join_is_not_refunded() {
    assert_eq!(attempt(&mut bank(50, false), "two_charges"), CLEAN);
}

#[test]
fn a_step_that_names_its_undo_and_then_declines_is_not_refunded() {
    for cash in [50, 1000] {
        assert_eq!(attempt(&mut bank(cash, false), "try_charge"), CLEAN, "{cash}");
    }
    // A new actor is stored even if its step has changed nothing.
    let mut cluster = bank(0, false);
    assert_eq!(attempt(&mut cluster, "try_charge_of_nobody"), CLEAN);
    assert_eq!(cluster.view::<i64>("wallet/new", "cash", &()), 0);
}

#[test]
fn a_fee_of_zero_does_not_stall_a_failure() {
    assert_eq!(attempt(&mut bank(1000, false), "no_fee_then_charge"), CLEAN);
}

#[test]
fn the_undo_of_a_step_that_changed_nothing_does_not_cover_the_call_before() {
    for was_open in [false, true] {
        let mut cluster = bank(1000, false);
        cluster.call(SHOP, "set_open", &was_open).bytes();
        assert_eq!(attempt(&mut cluster, "charge_and_open"), ("stalled", -100, 1));
    }
}

#[test]
fn a_refusal_fails_cleanly_whether_the_shop_is_whole_or_split() {
    for is_split in [false, true] {
        for case in ["sell", "hold_then_refusal", "count_then_refusal", "refusal_in_join"] {
            let mut cluster = bank(1000, is_split);
            assert_eq!(attempt(&mut cluster, case), CLEAN, "{case}, split: {is_split}");
            assert_eq!(cluster.combined::<(u64, i64)>(SHOP, "books"), (100, 0), "{case}");
        }
    }
}

#[test]
fn the_undo_of_a_step_does_not_cover_its_deposit() {
    let mut cluster = bank(0, false);
    assert_eq!(attempt(&mut cluster, "count_and_deposit"), ("stalled", 0, 1));
    assert_eq!(cluster.combined::<(u64, i64)>(SHOP, "books"), (101, 1));
}

#[test]
fn an_undo_that_could_not_work_fails_its_handler_at_once_and_says_why() {
    let mut cluster = bank(0, false);
    for (method, advice) in [
        ("undo_outside_a_step", "the closure of `ctx.with`"),
        ("undo_at_another", "have wallet/other register its own"),
        ("undo_by_a_forbidden_method", "`wallet.award` may not be called by a `wallet`"),
    ] {
        let fate = cluster.call(WALLET, method, &());
        assert!(fate.failure().message.contains(advice), "{fate:?}");
    }
}
