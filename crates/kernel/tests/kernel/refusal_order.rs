//! A refusal is in one serial order with all else that its transaction reads and writes.

use crank_kernel::KernelId;
use deals_actors::Op::{self, *};
use deals_actors::Report;

use crate::cluster::{Cluster, Ticket};
use crate::deals::{call, firms, make_scarce, name, transfer};

/// How the firm that is short stands.
#[derive(Debug, Clone, Copy)]
enum Standing {
    Quiet,
    Split,
    /// Another transaction is open there.
    Shared,
}

/// `ada` and `bob` have 100 each, on kernels of their own. A call to `idle` only takes time.
struct Firms {
    root: String,
    ada: String,
    bob: String,
    idle: String,
}

impl Firms {
    fn take(id: &str) -> Op {
        Try(id.into(), vec![Apply(-150)])
    }

    fn around_a_wait(&self, before: &[Op], after: &[Op]) -> Vec<Op> {
        [before, &vec![call(&self.idle, &[]); 6], after].concat()
    }
}

fn lines_of(cluster: &mut Cluster, ticket: Ticket) -> Vec<String> {
    cluster.wait(ticket).result::<Report>().lines
}

fn count_refusals(lines: &[String]) -> usize {
    lines.iter().filter(|it| it.contains("too little")).count()
}

/// Starts the second script at every moment of the first one's run, and judges the lines of both.
#[track_caller]
fn assert_always(scripts: fn(&Firms) -> [Vec<Op>; 2], is_serial: fn(&[String], &[String]) -> bool) {
    for standing in [Standing::Quiet, Standing::Split, Standing::Shared] {
        let mut were_refused = false;
        for delay in (0..100).step_by(5) {
            let (mut cluster, [root, ada, bob, idle]) = firms(4, [0, 1, 2, 3]);
            match standing {
                Standing::Quiet => {}
                Standing::Split => make_scarce(&mut cluster, &ada, &root),
                Standing::Shared => {
                    let script = [vec![call(&ada, &[Apply(1)])], vec![call(&bob, &[]); 20]];
                    cluster.begin_deal(&idle, &script.concat());
                    cluster.run_for(6);
                }
            }
            let firms = Firms { root, ada, bob, idle };
            let [first, second] = scripts(&firms);
            let first = cluster.begin_deal(&firms.root, &first);
            cluster.run_for(delay);
            let second = cluster.begin_deal(&firms.root, &second);
            let [first, second] = [first, second].map(|it| lines_of(&mut cluster, it));
            assert!(
                is_serial(&first, &second),
                "{standing:?}, after {delay}: {first:?} and {second:?}"
            );
            were_refused |= count_refusals(&first) > 0;
        }
        assert!(were_refused, "{standing:?}: the payment always came first");
    }
}

fn has_not_seen_the_payment_if_refused(lines: &[String], _: &[String]) -> bool {
    lines.contains(&"false".into()) == (count_refusals(lines) == 1)
}

#[test]
fn one_that_has_seen_a_payment_is_not_then_refused_that_money() {
    assert_always(
        |it| {
            let payment = vec![call(&it.ada, &[Apply(100)]), Book(1)];
            [it.around_a_wait(&[IsBooked(1), Firms::take(&it.ada)], &[]), payment]
        },
        has_not_seen_the_payment_if_refused,
    );
}

#[test]
fn one_that_was_refused_does_not_then_see_the_payment_on_another_kernel() {
    assert_always(
        |it| {
            let payment = vec![call(&it.ada, &[Apply(100)]), call(&it.bob, &[Book(1)])];
            [it.around_a_wait(&[Firms::take(&it.ada)], &[call(&it.bob, &[IsBooked(1)])]), payment]
        },
        has_not_seen_the_payment_if_refused,
    );
}

#[test]
fn a_payment_that_came_too_late_sees_what_the_refused_one_has_written() {
    assert_always(
        |it| {
            let payment = vec![call(&it.ada, &[Apply(100)]), IsBooked(1)];
            [it.around_a_wait(&[Firms::take(&it.ada)], &[Book(1)]), payment]
        },
        |first, payment| (count_refusals(first) == 1) == (payment == ["true"]),
    );
}

#[test]
fn one_payment_to_two_firms_is_there_for_both_or_for_neither() {
    assert_always(
        |it| {
            let payment = [&it.ada, &it.bob].map(|id| call(id, &[Apply(100)])).into();
            [it.around_a_wait(&[Firms::take(&it.ada)], &[Firms::take(&it.bob)]), payment]
        },
        |first, _| count_refusals(first) != 1,
    );
}

#[test]
fn money_that_moves_between_two_firms_is_not_missed_at_both() {
    assert_always(
        |it| {
            let [ada, bob] = [(&it.ada, -150), (&it.bob, -100)]
                .map(|(id, cash)| Try(id.clone(), vec![Apply(cash)]));
            [it.around_a_wait(&[ada], &[bob]), vec![transfer(&it.bob, &it.ada, 100, None)]]
        },
        |first, _| count_refusals(first) < 2,
    );
}

#[test]
fn a_refusal_at_a_quiet_firm_takes_no_longer_than_a_debit() {
    let steps = [-50, -150].map(|cash| {
        let (mut cluster, [root, ada]) = firms(2, [0, 1]);
        cluster.drain();
        let began = cluster.time;
        cluster.deal(&root, &[IsBooked(1), Try(ada, vec![Apply(cash)]), Book(1)]);
        cluster.time.0 - began.0
    });
    assert_eq!(steps[0], steps[1]);
}

#[test]
fn a_workflows_payment_waits_for_one_that_was_refused() {
    let (mut cluster, [root, ada, idle]) = firms(3, [0, 1, 2]);
    let script = [vec![Firms::take(&ada)], vec![call(&idle, &[]); 10], vec![IsBooked(1)]];
    let refused = cluster.begin_deal(&root, &script.concat());
    cluster.run_for(9);
    cluster.call(&name(&ada), "work", &vec![Apply(100), call(&root, &[Book(1)])]).bytes();
    assert!(has_not_seen_the_payment_if_refused(&lines_of(&mut cluster, refused), &[]));
}

#[test]
fn a_refusal_that_leaves_nothing_keeps_no_payment_from_an_asset_that_is_shared() {
    let (mut cluster, [root, ada, idle]) = firms(3, [0, 1, 2]);
    let trips = |count| vec![call(&idle, &[]); count];
    cluster.begin_deal(&root, &[vec![call(&ada, &[Apply(1)])], trips(60)].concat());
    cluster.run_for(6);
    let refused = cluster
        .begin_deal(&root, &[vec![Try(ada.clone(), vec![Apply(-1000)])], trips(10)].concat());
    while cluster.fate(refused).is_open() {
        let began = cluster.time;
        cluster.deal(&ada, &[Apply(1)]);
        assert!(cluster.time.0 - began.0 < 10, "the payment has waited");
    }
    assert_eq!(count_refusals(&lines_of(&mut cluster, refused)), 1);
}

// What follows is open. See `journal/refusals-are-reads.md`.

/// Stalls one link in place of any other, and lets all else come to rest.
fn stall(cluster: &mut Cluster, from: u32, to: u32) {
    cluster.network.stalled = Some((KernelId(from), KernelId(to)));
    cluster.run_for(40);
}

/// Opens a transaction that credits a firm, and then calls another so many times.
fn begin_slow_credit(
    cluster: &mut Cluster,
    [root, to, idle]: [&str; 3],
    cash: i64,
    trips: usize,
) -> Ticket {
    let script = [vec![call(to, &[Apply(cash)])], vec![call(idle, &[]); trips]];
    let ticket = cluster.begin_deal(root, &script.concat());
    cluster.run_for(20);
    ticket
}

#[test]
#[should_panic(expected = "no serial order")]
fn a_root_without_locks_sees_a_row_that_was_there_only_around_its_refusal() {
    let (mut cluster, [root, ada, middle]) = firms(3, [0, 1, 2]);
    make_scarce(&mut cluster, &ada, &root);
    stall(&mut cluster, 0, 2);
    let script = [IsBooked(1), call(&middle, &[Try(ada.clone(), vec![Apply(-100)])])];
    let asker = cluster.begin_deal(&root, &script);
    cluster.run_for(10);
    // The firm has 100 whenever the row is not there.
    while cluster.fate(asker).is_open() {
        cluster.deal(&root, &[call(&ada, &[Apply(-1)]), Book(1)]);
        stall(&mut cluster, 2, 0);
        cluster.deal(&root, &[call(&ada, &[Apply(1)]), Free(1)]);
        stall(&mut cluster, 0, 2);
    }
    let lines = lines_of(&mut cluster, asker);
    assert!(lines[0] == "true" || count_refusals(&lines) == 0, "no serial order");
}

#[test]
#[should_panic(expected = "no serial order")]
fn money_that_goes_back_and_forth_between_two_busy_firms_is_not_missed_at_both() {
    let (mut cluster, [root, ada, bob, first, second, other, idle]) =
        firms(6, [0, 1, 1, 2, 3, 4, 5]);
    for firm in [&ada, &bob] {
        begin_slow_credit(&mut cluster, [&other, firm, &idle], 1, 300);
    }
    cluster.deal(&ada, &[transfer(&bob, &ada, 100, None)]);
    stall(&mut cluster, 0, 2);
    let script = [(&first, &ada), (&second, &bob)].map(|it| call(it.0, &[Firms::take(it.1)]));
    let asker = cluster.begin_deal(&root, &script);
    cluster.run_for(10);
    // One of the two always has 200.
    while cluster.fate(asker).is_open() {
        cluster.deal(&ada, &[transfer(&ada, &bob, 200, None)]);
        stall(&mut cluster, 0, 3);
        cluster.deal(&ada, &[transfer(&bob, &ada, 200, None)]);
        stall(&mut cluster, 0, 2);
    }
    assert!(count_refusals(&lines_of(&mut cluster, asker)) < 2, "no serial order");
}

#[test]
#[should_panic(expected = "no serial order")]
fn a_refusal_that_counts_a_debit_counts_the_credit_before_it() {
    let (mut cluster, [ada, payer, slow, idle]) = firms(4, [0, 1, 2, 3]);
    begin_slow_credit(&mut cluster, [&slow, &ada, &idle], 1, 100);
    let credit = begin_slow_credit(&mut cluster, [&payer, &ada, &idle], 100, 20);
    cluster.deal_with_late_commit(&payer, &ada, &[Apply(50)]);
    // From now on the firm has 150 or more. The refusal asks both roots, and one is slow to answer.
    cluster.network.cut_off = Some(KernelId(2));
    let asker = cluster.begin_deal(&ada, &[Try(ada.clone(), vec![Apply(-120)])]);
    cluster.run_for(8);
    cluster.free_links();
    cluster.run_for(8);
    stall(&mut cluster, 1, 0);
    cluster.wait(credit).bytes();
    cluster.deal(&ada, &[Apply(-50)]);
    cluster.network.cut_off = None;
    cluster.run_for(300);
    cluster.free_links();
    assert_eq!(count_refusals(&lines_of(&mut cluster, asker)), 0, "no serial order");
}
