//! Whether a waiter is paid depends only on the funds and the older places that there were by its deadline.

use crank_kernel::{Command, KernelId};
use deals_actors::Op::*;
use deals_actors::Report;

use crate::cluster::{Cluster, Ticket};
use crate::deals::{call, firms, name, transfer};

/// Starts a script in a transaction or a workflow, and lets it take its places.
fn wait_in(cluster: &mut Cluster, id: &str, method: &str, op: deals_actors::Op) -> Ticket {
    let ticket = cluster.start(&name(id), method, &[op]);
    cluster.run_for(10);
    ticket
}

#[track_caller]
fn assert_ends(cluster: &mut Cluster, ticket: Ticket, words: &str) {
    let lines = cluster.wait(ticket).result::<Report>().lines;
    assert!(lines[0].contains(words), "{lines:?}");
}

/// Has a transaction keep so much of a firm's cash for some hundred batches, and then fail.
fn begin_doomed_debit(cluster: &mut Cluster, root: &str, firm: &str, cash: i64) {
    let mut script = vec![call(firm, &[Apply(-cash)])];
    script.extend(vec![call(firm, &[]); 150]);
    script.push(Fail);
    cluster.begin_deal(root, &script);
    cluster.run_for(10);
}

const MADE: &str = "made";
const SHORT: &str = "too little cash";

#[test]
fn funds_wake_all_that_they_cover_though_the_first_do_not_come_back() {
    let (mut cluster, [ada, paused]) = firms(2, [0, 1]);
    let later = cluster.time.0 + 60_000;
    (0..200).for_each(|_| {
        _ = cluster.begin_deal(&paused, &[transfer(&ada, &paused, 101, Some(later))])
    });
    cluster.drain();
    let young = wait_in(&mut cluster, &ada, "run", ApplyUntil(-1, later));
    cluster.order_for_firm(&paused, Command::Pause);
    cluster.deal(&ada, &[Apply(1_000_000)]);
    cluster.drain();
    assert!(!cluster.fate(young).is_open());
    assert_ends(&mut cluster, young, MADE);
}

#[test]
fn late_funds_pay_nobody_however_many_wait() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 1000;
    let script = [call(&ada, &[ApplyUntil(-101, due)])];
    let all = Vec::from_iter((0..200).map(|_| cluster.begin_deal(&deal, &script)));
    cluster.drain();
    cluster.network.cut_off = Some(KernelId(1));
    cluster.time.0 = due + 100;
    cluster.deal(&ada, &[Apply(1_000_000)]);
    cluster.network.cut_off = None;
    all.into_iter().for_each(|it| assert_ends(&mut cluster, it, SHORT));
}

#[test]
fn an_older_place_counts_if_it_was_there_at_the_deadline() {
    for (older_ms, words) in [(500, MADE), (1500, SHORT)] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        let start = cluster.time.0;
        wait_in(&mut cluster, &ada, "run", ApplyUntil(-500, start + older_ms));
        let young =
            wait_in(&mut cluster, &deal, "run", call(&ada, &[ApplyUntil(-10, start + 1000)]));
        cluster.network.cut_off = Some(KernelId(1));
        cluster.time.0 += 2000;
        cluster.run_for(10);
        cluster.network.cut_off = None;
        assert_ends(&mut cluster, young, words);
    }
}

#[test]
fn one_that_was_short_at_an_earlier_deadline_does_not_though_its_root_is_away() {
    for (older, late_deposit) in [(-500, 0), (-105, 5)] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        let start = cluster.time.0;
        let old =
            wait_in(&mut cluster, &deal, "run", call(&ada, &[ApplyUntil(older, start + 100)]));
        let young = wait_in(&mut cluster, &ada, "run", ApplyUntil(-10, start + 300));
        cluster.network.cut_off = Some(KernelId(1));
        cluster.run_for(150);
        (late_deposit > 0).then(|| cluster.deal(&ada, &[Apply(late_deposit)]));
        cluster.run_for(200);
        assert!(!cluster.fate(young).is_open());
        cluster.network.cut_off = None;
        assert_ends(&mut cluster, young, MADE);
        assert_ends(&mut cluster, old, SHORT);
    }
}

#[test]
fn a_transfer_behind_one_with_the_same_deadline_is_short_and_not_late() {
    for (method, homes) in [("run", [0, 0, 0]), ("run", [0, 1, 2]), ("work", [0, 1, 0])] {
        let (mut cluster, [ada, bob, deal]) = firms(3, homes);
        let due = Some(cluster.time.0 + 100);
        let both =
            [500, 10].map(|it| wait_in(&mut cluster, &deal, method, transfer(&ada, &bob, it, due)));
        cluster.run_for(200);
        both.into_iter().for_each(|it| assert_ends(&mut cluster, it, SHORT));
    }
}

#[test]
fn a_debit_that_fails_does_not_count_and_nor_does_a_late_deposit() {
    for (method, cash, words) in [("run", 100, MADE), ("work", 100, MADE), ("run", 110, SHORT)] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        begin_doomed_debit(&mut cluster, &deal, &ada, 50);
        let due = cluster.time.0 + 30;
        let waiter = wait_in(&mut cluster, &ada, method, ApplyUntil(-cash, due));
        cluster.run_for(40);
        cluster.deal(&ada, &[Apply(if words == MADE { 50 } else { 10 })]);
        assert_ends(&mut cluster, waiter, words);
    }
}

#[test]
fn nor_does_it_count_behind_an_older_waiter() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    begin_doomed_debit(&mut cluster, &deal, &ada, 30);
    let now = cluster.time.0;
    let both = [ApplyUntil(-80, now + 60_000), ApplyUntil(-20, now + 50)]
        .map(|it| wait_in(&mut cluster, &ada, "run", it));
    both.into_iter().for_each(|it| assert_ends(&mut cluster, it, MADE));
}

#[test]
fn a_small_early_credit_does_not_make_a_late_deposit_timely() {
    let (mut cluster, [teller, ada]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 200;
    let waiter = wait_in(&mut cluster, &ada, "run", ApplyUntil(-150, due));
    cluster.deal_with_late_commit(&teller, &ada, &[Apply(1)]);
    cluster.run_for(300);
    cluster.deal(&ada, &[Apply(50)]);
    cluster.run_for(10);
    cluster.free_links();
    assert_ends(&mut cluster, waiter, SHORT);
}

#[test]
fn timely_funds_pay_whatever_comes_and_goes_after_the_deadline() {
    for splits in [false, true] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        splits.then(|| cluster.deal(&ada, &[Split]));
        cluster.drain();
        let script = [call(&ada, &[ApplyUntil(-150, cluster.time.0 + 1000)])];
        let both = [(); 2].map(|()| cluster.begin_deal(&deal, &script));
        cluster.drain();
        cluster.network.cut_off = Some(KernelId(1));
        cluster.deal(&ada, &[Apply(200)]);
        cluster.time.0 += 2000;
        _ = [70, -70].map(|it| cluster.deal(&ada, &[Apply(it)]));
        cluster.network.cut_off = None;
        both.into_iter().for_each(|it| assert_ends(&mut cluster, it, MADE));
    }
}

const LATE: &str = "cannot tell whether the funds were there";

#[track_caller]
fn assert_is_late(cluster: &mut Cluster, ticket: Ticket) {
    let fate = cluster.wait(ticket);
    assert!(format!("{fate:?}").contains(LATE), "it is not late: {fate:?}");
}

fn change(changes: &[(&str, i64)], deadline_ms: u64) -> deals_actors::Op {
    ChangeUntil(changes.iter().map(|it| (it.0.into(), it.1)).collect(), deadline_ms)
}

/// Lets time pass until so long after a deadline.
fn pass(cluster: &mut Cluster, deadline_ms: u64, by_ms: u64) {
    cluster.time.0 = deadline_ms + by_ms;
    cluster.run_for(20);
}

/// A firm on kernel 0 that has 100, some of it at a branch on kernel 1, which is cut off.
fn firm_with_a_branch_away() -> (Cluster, [String; 2]) {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    cluster.deal(&ada, &[Apply(-40), Split]);
    cluster.drain();
    for cash in [1, -1, 1, -1, 40] {
        cluster.deal(&deal, &[Near(ada.clone(), vec![Apply(cash)])]);
        cluster.drain();
    }
    cluster.network.cut_off = Some(KernelId(1));
    (cluster, [ada, deal])
}

#[test]
fn a_change_that_waits_for_a_recall_goes_by_the_funds_at_its_deadline() {
    for method in ["run", "work"] {
        for (cash, words) in [(150, SHORT), (90, MADE)] {
            let (mut cluster, [ada, _]) = firm_with_a_branch_away();
            let due = cluster.time.0 + 300;
            let waiter = wait_in(&mut cluster, &ada, method, ApplyUntil(-cash, due));
            pass(&mut cluster, due, 100);
            cluster.deal(&ada, &[Apply(100)]);
            pass(&mut cluster, due, 2000);
            cluster.network.cut_off = None;
            assert_ends(&mut cluster, waiter, words);
        }
    }
}

#[test]
fn an_older_change_that_waits_for_the_same_recall_counts() {
    for (cash, words) in [(65, SHORT), (30, MADE)] {
        let (mut cluster, [ada, _]) = firm_with_a_branch_away();
        let due = cluster.time.0 + 300;
        let old = wait_in(&mut cluster, &ada, "work", ApplyUntil(-70, due + 60_000));
        let young = wait_in(&mut cluster, &ada, "work", ApplyUntil(-cash, due));
        pass(&mut cluster, due, 100);
        cluster.deal(&ada, &[Apply(100)]);
        pass(&mut cluster, due, 2000);
        cluster.network.cut_off = None;
        assert_ends(&mut cluster, old, MADE);
        assert_ends(&mut cluster, young, words);
    }
}

#[test]
fn late_funds_do_not_count_of_an_asset_that_it_did_not_lack_at_first() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 1000;
    let both = change(&[("bonds", -10), ("cash", -100)], due);
    let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[both]));
    cluster.network.cut_off = Some(KernelId(1));
    cluster.deal(&ada, &[Apply(-100), change(&[("bonds", 10)], 0)]);
    pass(&mut cluster, due, 100);
    cluster.deal(&ada, &[Apply(100)]);
    cluster.network.cut_off = None;
    assert_ends(&mut cluster, waiter, SHORT);
}

#[test]
fn a_deadline_that_has_moved_is_not_met_by_later_funds() {
    for first_ms in [500, 60_000] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        let (first, due) = (cluster.time.0 + first_ms, cluster.time.0 + 1000);
        cluster.deal(&ada, &[Note(first.to_string())]);
        let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[PayWhenDue(150)]));
        cluster.deal(&ada, &[Note(due.to_string())]);
        cluster.network.cut_off = Some(KernelId(1));
        pass(&mut cluster, first.min(due), 0);
        pass(&mut cluster, due, 100);
        cluster.deal(&ada, &[Apply(50)]);
        cluster.network.cut_off = None;
        let fate = format!("{:?}", cluster.wait(waiter));
        assert!(fate.contains(LATE) || fate.contains(SHORT), "{fate}");
        assert_eq!(cluster.cash_of(&ada), 150);
    }
}

#[test]
fn a_deadline_that_was_extended_is_met_by_funds_that_came_before_it() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    let (first, due) = (cluster.time.0 + 500, cluster.time.0 + 1000);
    cluster.deal(&ada, &[Note(first.to_string())]);
    let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[PayWhenDue(150)]));
    cluster.deal(&ada, &[Note(due.to_string())]);
    cluster.network.cut_off = Some(KernelId(1));
    pass(&mut cluster, first, 100);
    cluster.deal(&ada, &[Apply(50)]);
    pass(&mut cluster, due, 5000);
    cluster.network.cut_off = None;
    cluster.wait(waiter).bytes();
    assert_eq!(cluster.cash_of(&ada), 0);
}

#[test]
fn a_change_whose_root_has_not_heard_of_its_refusal_in_time_is_not_paid_by_late_funds() {
    for by_ms in [100, 5000] {
        let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
        let due = cluster.time.0 + 300;
        cluster.network.stalled = Some((KernelId(0), KernelId(1)));
        let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[ApplyUntil(-150, due)]));
        pass(&mut cluster, due, by_ms);
        cluster.deal(&ada, &[Apply(50)]);
        cluster.free_links();
        assert_is_late(&mut cluster, waiter);
        assert_eq!(cluster.cash_of(&ada), 150);
    }
}

/// Has a try that was sent in time arrive so long after its deadline, just behind its funds.
fn try_arrives_late(by_ms: u64) {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 300;
    cluster.network.stalled = Some((KernelId(1), KernelId(0)));
    let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[ApplyUntil(-150, due)]));
    pass(&mut cluster, due, by_ms);
    cluster.deal(&ada, &[Apply(50)]);
    cluster.free_links();
    assert_is_late(&mut cluster, waiter);
}

#[test]
fn nor_is_one_whose_first_try_arrives_long_after_its_deadline() {
    try_arrives_late(5000);
}

#[test]
fn a_workflow_whose_change_is_late_fails_and_leaves_nothing() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    cluster.deal(&ada, &[Split]);
    cluster.drain();
    let due = cluster.time.0 + 300;
    cluster.network.stalled = Some((KernelId(1), KernelId(0)));
    let script = vec![Book(1), WorkNear(ada.clone(), vec![ApplyUntil(-10, due)])];
    let waiter = cluster.start(&name(&deal), "work", &script);
    cluster.run_for(10);
    pass(&mut cluster, due, 5000);
    cluster.free_links();
    assert_is_late(&mut cluster, waiter);
    cluster.fate(waiter).failure();
    assert_eq!(cluster.bookings_of(&deal), [0; 0]);
}

#[test]
fn a_change_that_is_asked_for_after_its_deadline_goes_by_the_present() {
    for method in ["run", "work"] {
        let (mut cluster, [ada]) = firms(1, [0]);
        let waiter = wait_in(&mut cluster, &ada, method, ApplyUntil(-100, 0));
        assert_ends(&mut cluster, waiter, MADE);
    }
}

#[test]
fn an_older_change_that_is_not_made_has_ended_at_its_deadline_though_it_was_covered() {
    for is_transfer in [true, false] {
        let (mut cluster, [ada, bob, deal]) = firms(2, [0, 0, 1]);
        let due = cluster.time.0 + 300;
        let older = match is_transfer {
            true => transfer(&ada, &bob, 150, Some(due)),
            false => call(&ada, &[change(&[("bonds", -10), ("cash", -150)], due)]),
        };
        wait_in(&mut cluster, &deal, "run", older);
        let young = wait_in(&mut cluster, &ada, "run", ApplyUntil(-150, due + 1000));
        cluster.network.cut_off = Some(KernelId(1));
        cluster.deal(&ada, &[Apply(50)]);
        pass(&mut cluster, due, 3000);
        cluster.network.cut_off = None;
        assert_ends(&mut cluster, young, MADE);
    }
}

/// Asks for a debit in one of the ways that can wait. `deal` and `bob` are on the firm's kernel.
fn debit(cluster: &mut Cluster, way: &str, ada: &str, cash: i64, due: u64) -> Ticket {
    let [deal, bob] = ["deal", "bob"].map(|stem| cluster.id_on(0, "firm", stem));
    for id in [&deal, &bob] {
        let opened = cluster.start(&name(id), "open", &0);
        cluster.wait(opened);
    }
    match way {
        "call" => wait_in(cluster, &deal, "run", call(ada, &[ApplyUntil(-cash, due)])),
        "transfer" => wait_in(cluster, &deal, "run", transfer(ada, &bob, cash as u64, Some(due))),
        method => wait_in(cluster, ada, method, ApplyUntil(-cash, due)),
    }
}

const APPLIES: [&str; 3] = ["work", "run", "call"];

#[test]
fn a_younger_change_does_not_pass_one_that_waits_for_a_recall() {
    for (way, young_ms) in APPLIES.into_iter().flat_map(|it| [(it, 300), (it, 0), (it, 9000)]) {
        for (cash, words) in [(31, SHORT), (30, MADE)] {
            let (mut cluster, [ada, _]) = firm_with_a_branch_away();
            let start = cluster.time.0;
            let old = debit(&mut cluster, way, &ada, 70, start + 1300);
            let young = debit(&mut cluster, way, &ada, cash, start + young_ms);
            (1..5).for_each(|second| pass(&mut cluster, start, 1100 * second));
            cluster.network.cut_off = None;
            assert_ends(&mut cluster, old, MADE);
            cluster.time.0 += 9000;
            assert_ends(&mut cluster, young, words);
        }
    }
}

#[test]
fn nor_if_either_is_a_transfer() {
    for ways in [["work", "transfer"], ["transfer", "work"], ["transfer", "transfer"]] {
        for (cash, words) in [(31, SHORT), (30, MADE)] {
            let (mut cluster, [ada, _]) = firm_with_a_branch_away();
            let due = cluster.time.0 + 9000;
            let old = debit(&mut cluster, ways[0], &ada, 70, due);
            let young = debit(&mut cluster, ways[1], &ada, cash, due);
            pass(&mut cluster, due - 7000, 0);
            cluster.network.cut_off = None;
            assert_ends(&mut cluster, old, MADE);
            cluster.run_for(100);
            cluster.time.0 = due;
            assert_ends(&mut cluster, young, words);
        }
    }
}

#[test]
fn those_behind_it_cost_nothing_while_they_wait_and_go_on_once_the_home_has_enough() {
    for (way, is_overdue) in APPLIES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, [ada, _]) = firm_with_a_branch_away();
        let due = cluster.time.0 + if is_overdue { 1000 } else { 60_000 };
        let all = [70, 30, 20].map(|cash| debit(&mut cluster, way, &ada, cash, due));
        for _ in 0..4 {
            cluster.time.0 += 1100;
            cluster.run_for(20);
        }
        let before = cluster.deliveries();
        cluster.run_for(100);
        assert_eq!(cluster.deliveries(), before, "somebody spins");
        for (deposit, made) in [(25, 1), (35, 2), (15, 3)] {
            cluster.deal(&ada, &[Apply(deposit)]);
            cluster.run_for(50);
            let ended = all.iter().filter(|it| !cluster.fate(**it).is_open()).count();
            assert_eq!(ended, if is_overdue { 0 } else { made }, "by way of `{way}`");
        }
    }
}

#[test]
fn late_funds_do_not_pay_behind_an_older_change_that_is_paid_after_its_deadline() {
    for way in APPLIES {
        for (older, outcomes) in [(90, [MADE, SHORT]), (150, [SHORT, MADE])] {
            let (mut cluster, [ada, _]) = firm_with_a_branch_away();
            let due = cluster.time.0 + 3000;
            let both = [(older, due - 2000), (50, due)]
                .map(|(cash, due)| debit(&mut cluster, way, &ada, cash, due));
            pass(&mut cluster, due - 2000, 100);
            pass(&mut cluster, due, 2000);
            cluster.deal(&ada, &[Apply(100)]);
            pass(&mut cluster, due, 4000);
            cluster.network.cut_off = None;
            both.into_iter().zip(outcomes).for_each(|it| assert_ends(&mut cluster, it.0, it.1));
        }
    }
}

#[test]
fn a_first_try_that_arrives_just_after_its_deadline_is_not_paid_by_late_funds() {
    try_arrives_late(100);
}

#[test]
fn but_it_is_paid_if_nothing_has_come_since() {
    let (mut cluster, [ada, deal]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 300;
    cluster.network.stalled = Some((KernelId(1), KernelId(0)));
    let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &[ApplyUntil(-140, due)]));
    cluster.deal(&ada, &[Apply(50)]);
    pass(&mut cluster, due, 100);
    cluster.deal(&ada, &[Apply(-10)]);
    cluster.free_links();
    assert_ends(&mut cluster, waiter, MADE);
}

#[test]
fn a_change_that_had_its_funds_while_a_later_one_waited_goes_by_those_at_its_deadline() {
    for homes in [[0, 0, 0], [0, 1, 2]] {
        for (spent, words) in [(100, SHORT), (0, MADE)] {
            let (mut cluster, [ada, bob, deal]) = firms(3, homes);
            let due = cluster.time.0 + 300;
            let script = [(&ada, -100, due), (&bob, -150, due + 60_000)]
                .map(|(id, cash, due)| call(id, &[ApplyUntil(cash, due)]));
            let waiter = cluster.begin_deal(&deal, &script);
            cluster.run_for(50);
            cluster.deal(&ada, &[Apply(-spent)]);
            pass(&mut cluster, due, 5000);
            cluster.deal(&ada, &[Apply(100)]);
            cluster.deal(&bob, &[Apply(50)]);
            assert_ends(&mut cluster, waiter, words);
            assert_eq!(cluster.cash_of(&ada), 100);
        }
    }
}

#[test]
fn a_credit_at_a_branch_that_has_not_heard_of_the_recall_counts_only_if_it_is_in_time() {
    for (method, is_in_time) in ["run", "work"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut cluster, [ada, deal]) = firm_with_a_branch_away();
        let due = cluster.time.0 + 300;
        let waiter = wait_in(&mut cluster, &ada, method, ApplyUntil(-150, due));
        (!is_in_time).then(|| pass(&mut cluster, due, 100));
        cluster.deal(&deal, &[Near(ada.clone(), vec![Apply(50)])]);
        pass(&mut cluster, due, 200);
        cluster.network.cut_off = None;
        match is_in_time {
            true => assert_ends(&mut cluster, waiter, MADE),
            false => assert_is_late(&mut cluster, waiter),
        }
    }
}

#[test]
fn a_transfer_behind_a_place_whose_root_is_away_does_not_blame_its_parties() {
    for (method, homes) in [("run", [0, 0, 1]), ("work", [0, 0, 1]), ("run", [0, 2, 1])] {
        let (mut cluster, [ada, bob, deal]) = firms(3, homes);
        let due = cluster.time.0 + 300;
        wait_in(&mut cluster, &deal, "run", transfer(&ada, &bob, 101, Some(due)));
        cluster.run_for(20);
        let young = wait_in(&mut cluster, &bob, method, transfer(&ada, &bob, 100, Some(due)));
        cluster.run_for(20);
        cluster.network.cut_off = Some(KernelId(1));
        (0..8).for_each(|second| pass(&mut cluster, due, 1000 * second));
        cluster.network.cut_off = None;
        assert_ends(&mut cluster, young, SHORT);
    }
}

#[test]
fn it_is_late_all_the_same_if_a_party_is_on_that_kernel() {
    let (mut cluster, [ada, bob]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 300;
    wait_in(&mut cluster, &bob, "run", transfer(&ada, &bob, 101, Some(due)));
    cluster.run_for(20);
    let young = wait_in(&mut cluster, &ada, "run", transfer(&ada, &bob, 100, Some(due)));
    cluster.run_for(20);
    cluster.network.cut_off = Some(KernelId(1));
    (0..8).for_each(|second| pass(&mut cluster, due, 1000 * second));
    assert!(!cluster.fate(young).is_open());
    assert_ends(&mut cluster, young, &format!("{bob} had not answered"));
}

#[test]
fn a_change_that_was_refused_is_not_made_in_a_second_pass_from_what_the_first_has_held() {
    let (mut cluster, [deal, ada]) = firms(2, [0, 1]);
    let due = cluster.time.0 + 300;
    let script = [ApplyUntil(-150, due), ApplyUntil(-170, due + 60_000), NoteTime];
    let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &script));
    (1..4).for_each(|second| pass(&mut cluster, due, 1000 * second));
    cluster.deal(&ada, &[Apply(70)]);
    assert_eq!(cluster.wait(waiter).result::<Report>().lines, ["there is too little cash", MADE]);
    assert_eq!(cluster.cash_of(&ada), 0);
}

#[test]
fn a_debit_that_was_dropped_does_not_let_a_change_pass_the_line() {
    for (homes, dropped) in [([0, 0], 10), ([0, 1], 10), ([0, 1], 100), ([0, 1], 5)] {
        let (mut cluster, [deal, ada]) = firms(2, homes);
        let due = cluster.time.0 + 300;
        let old = wait_in(&mut cluster, &ada, "run", ApplyUntil(-105, due + 1000));
        let script =
            [Try(ada.clone(), vec![Apply(-dropped), Fail]), call(&ada, &[ApplyUntil(-10, due)])];
        let young = cluster.begin_deal(&deal, &script);
        cluster.run_for(30);
        pass(&mut cluster, due, 100);
        assert!(cluster.wait(young).result::<Report>().lines[1].contains(SHORT));
        cluster.deal(&ada, &[Apply(5)]);
        assert_ends(&mut cluster, old, MADE);
        cluster.deal(&ada, &[Apply(7)]);
        cluster.deal(
            &deal,
            &[Try(ada.clone(), vec![Apply(-7), Fail]), call(&ada, &[ApplyUntil(-3, due + 9000)])],
        );
        cluster.deal(&ada, &[Apply(-4)]);
        let too_much = cluster.begin_deal(&ada, &[Apply(-1)]);
        cluster.wait(too_much).failure();
    }
}

#[test]
fn a_change_whose_deadline_has_passed_during_an_earlier_wait_is_not_paid_by_late_funds() {
    for is_in_time in [false, true] {
        let (mut cluster, [ada]) = firms(1, [0]);
        let due = cluster.time.0 + 300;
        let script = [change(&[("bonds", -10)], due + 60_000), ApplyUntil(-150, due)];
        let waiter = cluster.begin_deal(&ada, &script);
        cluster.run_for(10);
        (!is_in_time).then(|| pass(&mut cluster, due, 3000));
        cluster.deal(&ada, &[Apply(50)]);
        pass(&mut cluster, due, 5000);
        cluster.deal(&ada, &[change(&[("bonds", 10)], 0)]);
        match is_in_time {
            true => assert_eq!(cluster.wait(waiter).result::<Report>().lines, [MADE; 2]),
            false => assert_is_late(&mut cluster, waiter),
        }
    }
}

#[test]
fn a_second_transfer_with_the_same_deadline_is_short_and_not_late() {
    // The root wakes at the deadline itself, or after it.
    for delay_ms in 300..304 {
        let (mut cluster, [deal, ada, bob]) = firms(2, [0, 1, 1]);
        let due = cluster.time.0 + delay_ms;
        let waiter =
            cluster.begin_deal(&deal, &[&ada, &bob].map(|it| transfer(it, &deal, 150, Some(due))));
        cluster.run_for(20);
        cluster.run_for(300);
        let lines = cluster.wait(waiter).result::<Report>().lines;
        assert!(lines.iter().all(|it| it.contains(SHORT)), "{lines:?}");
    }
}

#[test]
fn a_place_claims_nothing_once_its_transaction_waits_for_another_change_instead() {
    for (is_assigned_anew, words) in [(true, MADE), (false, SHORT)] {
        let (mut cluster, [bill, ada, bob]) = firms(2, [0, 1, 1]);
        let due = cluster.time.0 + 60_000;
        cluster.deal(&bill, &[Note(ada.clone())]);
        let script = [CallNoted(vec![ApplyUntil(-150, due)]), call(&bob, &[ApplyUntil(-500, due)])];
        cluster.begin_deal(&bill, &script);
        cluster.run_for(20);
        is_assigned_anew.then(|| cluster.deal(&bill, &[Note(bob.clone())]));
        cluster.deal(&ada, &[Apply(50)]);
        cluster.run_for(50);
        let soon = cluster.time.0 + 30;
        let young = wait_in(&mut cluster, &ada, "run", ApplyUntil(-50, soon));
        assert_ends(&mut cluster, young, words);
    }
}

/// Has an order whose id is the time wait 300 ms for funds that never come.
fn order_is_refused(has_payer: bool) {
    let (mut cluster, [deal, ada]) = firms(1, [0, 0]);
    let waiter = wait_in(&mut cluster, &deal, "run", Order(has_payer.then_some(ada), 300));
    cluster.run_for(1000);
    assert!(!cluster.fate(waiter).is_open(), "its deadline never comes");
    assert_ends(&mut cluster, waiter, SHORT);
}

#[test]
fn a_deadline_comes_though_each_attempt_has_another_asker_and_payee() {
    order_is_refused(true);
}

/// Has a transaction collect two equal bills. It skips the first once that is overdue, and the funds come after that.
fn second_bill_is_paid(are_payees_alike: bool) {
    // With one of these, both bills are asked for equally long before they are due.
    for second_ms in (195..205).chain([60_000]) {
        let (mut cluster, [deal, ada, bob, cy]) = firms(1, [0; 4]);
        let start = cluster.time.0 + 1000;
        // The first is collected by way of the firm whose id is the time, and only the early ones exist.
        let early = Vec::from_iter((start - 1..start + 5).map(|it| Open(it.to_string())));
        cluster.deal(&deal, &early);
        cluster.time.0 = start;
        let [first, second] = [(&bob, 100), (if are_payees_alike { &bob } else { &cy }, second_ms)]
            .map(|(payee, ms)| call(&ada, &[transfer(&ada, payee, 150, Some(start + ms))]));
        let script = [NoteTime, Try(deal.clone(), vec![CallNoted(vec![NoteTime, first])]), second];
        let waiter = cluster.begin_deal(&deal, &script);
        cluster.run_for(150);
        assert!(cluster.fate(waiter).is_open(), "a bill is refused before it is due");
        cluster.deal(&ada, &[Apply(50)]);
        let lines = cluster.wait(waiter).result::<Report>().lines;
        assert!(!lines[0].contains(SHORT) && lines[1] == MADE, "{lines:?}");
    }
}

#[test]
fn the_next_bill_does_not_get_the_deadline_of_one_that_is_overdue() {
    second_bill_is_paid(false);
}

/// Has a funded change come between a wait with its deadline and a later one for its asset.
fn change_between_waits_is_paid(is_split: bool) {
    for homes in [[0, 0], [0, 1]] {
        let (mut cluster, [deal, ada]) = firms(2, homes);
        is_split.then(|| cluster.deal(&ada, &[Split]));
        cluster.drain();
        let due = cluster.time.0 + 100;
        let script =
            [change(&[("bonds", -10)], due), ApplyUntil(-10, due), ApplyUntil(-500, due + 100)];
        let waiter = wait_in(&mut cluster, &deal, "run", call(&ada, &script));
        cluster.run_for(300);
        let fate = format!("{:?}", cluster.wait(waiter));
        assert!(!fate.contains(LATE), "a funded change has failed");
        assert_eq!(cluster.wait(waiter).result::<Report>().lines[1], MADE);
    }
}

#[test]
fn a_place_that_is_taken_after_a_deadline_does_not_hide_that_nothing_has_come_since() {
    change_between_waits_is_paid(false);
}

// What follows is open. See `journal/cut-offs.md`.

#[test]
#[should_panic(expected = "a funded change has failed")]
fn nor_does_it_hide_that_at_a_split_firm() {
    change_between_waits_is_paid(true);
}

#[test]
#[should_panic(expected = "a bill is refused before it is due")]
fn the_next_bill_has_its_own_deadline_though_its_asker_and_parties_are_the_same() {
    second_bill_is_paid(true);
}

#[test]
#[should_panic(expected = "a funded change has failed")]
fn a_change_that_is_first_reached_after_its_deadline_is_paid_though_a_little_has_come_since() {
    let (mut cluster, [ada]) = firms(1, [0]);
    let due = cluster.time.0 + 300;
    let script = [change(&[("bonds", -10)], due + 60_000), ApplyUntil(-10, due)];
    let waiter = cluster.begin_deal(&ada, &script);
    cluster.run_for(10);
    pass(&mut cluster, due, 100);
    cluster.deal(&ada, &[Apply(1)]);
    cluster.deal(&ada, &[change(&[("bonds", 10)], 0)]);
    cluster.wait(waiter);
    assert_eq!(cluster.cash_of(&ada), 91, "a funded change has failed");
}

#[test]
#[should_panic(expected = "both are refused")]
fn a_change_is_paid_behind_a_transfer_that_was_covered_and_is_late() {
    let (mut cluster, [ada, _]) = firm_with_a_branch_away();
    let due = cluster.time.0 + 1000;
    let old = debit(&mut cluster, "transfer", &ada, 90, due);
    let young = debit(&mut cluster, "run", &ada, 20, due);
    (0..4).for_each(|second| pass(&mut cluster, due, 1000 * second));
    cluster.network.cut_off = None;
    assert_ends(&mut cluster, old, "had not answered");
    assert_eq!(cluster.wait(young).result::<Report>().lines, [MADE], "both are refused");
}

#[test]
#[should_panic(expected = "its deadline never comes")]
fn a_deadline_comes_though_each_attempt_has_another_payer() {
    order_is_refused(false);
}

#[test]
#[should_panic(expected = "it is not late")]
fn a_late_credit_at_a_branch_that_has_not_heard_of_a_merge_does_not_count() {
    let (mut cluster, [ada, deal]) = firm_with_a_branch_away();
    wait_in(&mut cluster, &ada, "work", Merge);
    let due = cluster.time.0 + 300;
    let waiter = wait_in(&mut cluster, &ada, "run", ApplyUntil(-150, due));
    pass(&mut cluster, due, 100);
    cluster.deal(&deal, &[Near(ada.clone(), vec![Apply(50)])]);
    cluster.network.cut_off = None;
    assert_is_late(&mut cluster, waiter);
}
