//! All that a commit does is in its write set: in program order, under its savepoints, and the same on any kernel.

use deals_actors::Op::*;
use deals_actors::Report;

use crate::deals::{call, firms, name, note, transfer};

#[test]
fn a_transfer_that_is_late_at_its_last_try_leaves_no_undo() {
    let (mut cluster, [deal, ada, bob]) = firms(2, [0, 1, 1]);
    let deadline = Some(cluster.time.0 + 500);
    cluster.begin_deal(&deal, &[transfer(&ada, &bob, 5000, deadline)]);
    cluster.drain();
    let script = [call(&deal, &[transfer(&ada, &bob, 100, deadline)]), Fail];
    let request = cluster.start(&name(&deal), "work", &script);
    cluster.drain();
    cluster.pass_time(600);
    cluster.wait(request).failure();
    assert_eq!([cluster.cash_of(&ada), cluster.cash_of(&bob)], [100, 100]);
}

#[test]
fn a_callbacks_undo_goes_before_that_of_an_earlier_step() {
    for shop_kernel in 0..2 {
        for root_kernel in 0..3 {
            let (mut cluster, [root, ada, shop]) = firms(3, [root_kernel, 0, shop_kernel]);
            let back = |word: &str| call(&shop, &[call(&ada, &[Undoable(word.into())])]);
            let steps = [Undoable("a".into()), back("b"), Undoable("c".into()), back("d")];
            let script = [call(&root, &[call(&ada, &steps)]), Fail];
            cluster.call(&name(&root), "work", &script).failure();
            assert_eq!(cluster.notes_of(&ada), ["a", "b", "c", "d", "-d", "-c", "-b", "-a"]);
        }
    }
}

#[test]
fn a_step_stands_if_the_undo_of_a_later_transfer_is_refused() {
    let (mut cluster, [deal, ada, bob]) = firms(1, [0, 0, 0]);
    let steps = [Undoable("paid".into()), transfer(&ada, &bob, 100, None)];
    let request = cluster.start(&name(&deal), "work", &[call(&deal, &steps), Sleep(1000), Fail]);
    cluster.drain();
    cluster.deal(&bob, &[Apply(-200)]);
    cluster.pass_time(1000);
    cluster.wait(request).stall();
    assert_eq!(cluster.notes_of(&deal), ["paid"]);
}

#[test]
fn no_credit_lands_in_a_destroyed_actor() {
    for (payer_kernel, method) in [(0, "run"), (1, "run"), (0, "work"), (1, "work")] {
        let (mut cluster, [payer, gone]) = firms(2, [payer_kernel, 0]);
        // An escrow that has given an undo leaves a row behind.
        cluster.call(&name(&gone), "work", &[ApplyUndoable(-100)]).bytes();
        cluster.deal(&gone, &[Destroy]);
        let later = cluster.time.0 + 9000;
        for credit in
            [vec![Apply(5)], vec![Apply(5), call(&payer, &[])], vec![ApplyUntil(5, later)]]
        {
            let script = [call(&payer, &[Apply(-5), call(&gone, &credit)])];
            let fate = cluster.call(&name(&payer), method, &script);
            assert!(fate.failure().message.contains("does not exist"), "{fate:?}");
        }
        cluster.call(&name(&gone), "open", &0).bytes();
        assert_eq!([cluster.cash_of(&payer), cluster.cash_of(&gone)], [100, 0]);
    }
}

#[test]
fn a_split_that_is_asked_for_before_a_destroy_opens_no_branches() {
    let (mut cluster, [payer, gone]) = firms(2, [1, 0]);
    cluster.deal(&gone, &[Apply(-100), Split, Destroy]);
    cluster.drain();
    cluster.call(&name(&payer), "run", &[Near(gone, vec![Apply(5)])]).failure();
}

#[test]
fn a_workflow_on_a_lone_kernel_can_wait_to_cancel_a_branchs_timer() {
    let (mut cluster, [sale, clerk]) = firms(1, [0, 0]);
    cluster.deal(&sale, &[Split]);
    cluster.drain();
    let set = At(cluster.time.0 + 600_000, vec![]);
    let timer = cluster.deal(&sale, &[Near(sale.clone(), vec![set])]).timers[0];
    // The cancel must follow these calls to the branch.
    for _ in 0..500 {
        cluster.start(&name(&sale), "work", &[Near(sale.clone(), vec![Apply(0); 50])]);
    }
    let script = [call(&clerk, &[note("agreed")]), Cancel(timer)];
    assert_eq!(cluster.call(&name(&sale), "work", &script).result::<Report>().lines, ["true"]);
}
