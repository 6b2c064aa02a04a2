//! A cut is a close only if the books add up, however a trade's legs are arranged, and a reminder does not stand in its way.

use bank_actors::{End, Op, Target};
use crank_kernel::{Command, CutEnd, Imbalance, InFlightKind, Input};
use rand::RngExt;

use crate::cluster::Cluster;
use crate::network::Weather::{self, Calm, Stormy};

const MONTH_MS: u64 = 30 * 86_400_000;

impl Cluster {
    /// Has a ledger with 100 on each kernel.
    pub fn of_ledgers(weather: Weather, seed: u64) -> (Self, [String; 3]) {
        Self::new(3, &["bank"], weather, seed).with_ledgers()
    }

    fn with_ledgers(mut self) -> (Self, [String; 3]) {
        let ids = [0, 1, 2].map(|kernel| self.id_on(kernel, "ledger", "l"));
        ids.iter().for_each(|id| _ = self.call(&format!("ledger/{id}"), "fund", &100).bytes());
        (self, ids)
    }

    pub fn cash(&self, id: &str) -> i64 {
        self.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books").0[2]
    }

    /// The next cut, if it can follow a close with this imbalance.
    fn close_after(&mut self, last: Imbalance) -> Option<(Vec<CutEnd>, Imbalance)> {
        let (ends, imbalance) = self.counted_cut(self.members[0].kernel.pressure().cut + 1);
        let is_in_doubt = CutEnd::are_in_doubt(&ends, imbalance, last);
        let is_close = is_quiet(&ends) && !is_in_doubt;
        is_close.then_some((ends, imbalance.unwrap_or_default()))
    }

    fn can_close(&mut self) -> bool {
        self.close_after(Imbalance::default()).is_some()
    }

    fn run_ops(&mut self, id: &str, ops: &[Op]) {
        self.start(&format!("ledger/{id}"), "run", &ops);
        self.drain();
    }
}

fn is_quiet(ends: &[CutEnd]) -> bool {
    CutEnd::open_trades(ends).chain(CutEnd::undelivered(ends)).next().is_none()
}

fn to(id: &str) -> Target {
    Target { id: id.into(), is_nearest: true }
}

fn call(id: &str, ops: Vec<Op>) -> Op {
    Op::Call(to(id), MONTH_MS, ops)
}

fn reminder() -> Op {
    Op::Later(MONTH_MS, vec![Op::Note])
}

/// One of the ways to have a ledger make a change, now or a little later.
fn leg(way: u32, id: &str, amount: i64) -> Op {
    let change = || Op::Apply(amount, false);
    match way {
        0 => change(),
        1 => call(id, vec![change()]),
        2 => Op::Later(200, vec![call(id, vec![change()])]),
        3 => Op::Send(to(id), vec![Op::Sleep(200), change()]),
        4 => Op::Try(to(id), 1, vec![Op::Sleep(200), change()]),
        5 => call(id, vec![Op::Hold(amount, vec![Op::Sleep(20)], End::Commit), reminder()]),
        _ => Op::Send(to(id), vec![Op::Await(amount, false, 100)]),
    }
}

#[test]
fn a_credit_that_is_arranged_before_its_debit_keeps_the_day_open() {
    for way in 2..=4 {
        let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
        cluster.run_ops(&a, &[leg(way, &b, 10), Op::Apply(-10, false)]);
        cluster.pass_time(10);
        assert!(cluster.cash(&a) + cluster.cash(&b) == 190 && !cluster.can_close(), "way {way}");
        cluster.pass_time(1000);
        assert!(cluster.can_close());
    }
}

#[test]
fn a_credit_that_creates_its_actor_keeps_the_day_open_until_its_debit() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops("new", &[Op::Field(1, false), Op::Apply(7, false), leg(2, &a, -7)]);
    assert!(!cluster.can_close());
    cluster.pass_time(1000);
    assert!(cluster.can_close());
}

#[test]
fn a_debit_of_one_step_keeps_the_day_open_until_the_task_that_it_woke_has_credited() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Until(1, MONTH_MS), Op::Sleep(200), leg(1, &b, 10)]);
    assert!(cluster.can_close());
    cluster.run_ops(&a, &[Op::Apply(-10, false), Op::Field(1, false)]);
    assert!(cluster.cash(&a) + cluster.cash(&b) == 190 && !cluster.can_close());
    cluster.pass_time(1000);
    cluster.run_ops(&a, &[reminder()]);
    assert!(cluster.can_close());
}

#[test]
fn so_does_a_transaction_that_wakes_a_task_on_another_kernel() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&b, &[Op::Until(1, MONTH_MS), Op::Sleep(200), leg(1, &c, 1), reminder()]);
    cluster.call(&format!("ledger/{a}"), "pay_for", &(&b, 1)).bytes();
    cluster.drain();
    assert!(cluster.cash(&a) + cluster.cash(&c) == 199 && !cluster.can_close());
    cluster.pass_time(1000);
    assert!(cluster.cash(&a) + cluster.cash(&c) == 200 && cluster.can_close());
}

#[test]
fn a_cut_shows_the_commit_of_a_whole_transaction_while_that_is_on_its_way() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    let ticket = cluster.start(&format!("ledger/{a}"), "credit", &([&b], 1));
    cluster.wait(ticket).bytes();
    cluster.submit_to(1, Input::Command(Command::Cut { number: 1 }));
    let (ends, _) = cluster.counted_cut(1);
    assert!(CutEnd::commits(&ends).count() == 1 && is_quiet(&ends));
    assert_eq!(CutEnd::suspects(&ends).count(), 0);
    cluster.drain();
    assert_eq!(CutEnd::commits(&cluster.counted_cut(2).0).count(), 0);
}

/// The tables of such a close have the commit, and its history ends before that arrives.
#[test]
#[should_panic(expected = "the history lacks a commit")]
fn a_cut_at_which_the_day_can_close_has_every_commit_in_its_history() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    let ticket = cluster.start(&format!("ledger/{a}"), "credit", &([&b], 1));
    cluster.wait(ticket).bytes();
    cluster.submit_to(1, Input::Command(Command::Cut { number: 1 }));
    let (ends, _) = cluster.counted_cut(1);
    assert!(!is_quiet(&ends) || CutEnd::commits(&ends).count() == 0, "the history lacks a commit");
}

#[test]
#[should_panic(expected = "the close cannot tell")]
fn a_timer_that_owes_an_amount_to_a_field_keeps_the_day_open() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Field(-10, false), Op::Later(MONTH_MS, vec![Op::Field(10, false)])]);
    assert!(!cluster.can_close(), "the close cannot tell this from a reminder");
}

#[test]
fn the_dead_letter_of_a_timer_is_undelivered() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Field(-10, false), Op::Later(10, vec![Op::Refuse])]);
    cluster.pass_time(100);
    let (ends, _) = cluster.counted_cut(1);
    let kinds = Vec::from_iter(CutEnd::undelivered(&ends).map(|it| it.kind));
    assert_eq!(kinds, [InFlightKind::DeadLetter]);
}

#[test]
fn a_payment_of_one_step_that_waited_for_the_branches_lets_the_day_close() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    cluster.call(&format!("ledger/{a}"), "fund", &999_900).bytes();
    cluster.call(&format!("ledger/{a}"), "split", &()).bytes();
    cluster.run_ops(&a, &[reminder()]);
    cluster.run_ops(&a, &[Op::Apply(-999_999, false)]);
    cluster.pass_time(1000);
    assert!(cluster.cash(&a) == 1 && cluster.can_close());
}

#[test]
fn a_timer_for_the_far_future_is_shown_with_a_date_that_can_be_read() {
    let (mut cluster, [a, ..]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Later(u64::MAX / 4, Vec::new())]);
    let (ends, _) = cluster.close_after(Imbalance::default()).unwrap();
    assert_eq!(CutEnd::suspects(&ends).next().unwrap().time.unwrap().0, 253_370_764_800_000);
}

#[test]
fn a_credit_that_is_a_dead_letter_from_before_its_debit_keeps_the_day_open() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Send(to(&b), vec![Op::Refuse]), Op::Apply(-10, false)]);
    assert!(!cluster.can_close());
}

#[test]
fn the_amounts_of_a_destroyed_actor_keep_the_day_open_until_its_heir_has_them() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Destroy, call(&b, vec![Op::Sleep(1000), Op::Apply(100, false)])]);
    assert!(!cluster.can_close());
    cluster.pass_time(1000);
    assert!(cluster.cash(&b) == 200 && cluster.can_close());
}

#[test]
fn a_reminder_after_a_whole_trade_lets_the_day_close() {
    let (mut cluster, [a, b, c]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&c, &[Op::Transfer(a.clone(), b.clone(), 10, None), reminder()]);
    cluster.run_ops(&a, &[Op::Apply(-10, true), reminder(), leg(5, &b, 10)]);
    cluster.pass_time(1000);
    // These are paid out and in.
    cluster.run_ops(&b, &[Op::Apply(-3, false)]);
    cluster.call(&format!("ledger/{c}"), "fund", &50).bytes();
    assert!(cluster.can_close());
}

#[test]
fn a_timer_whose_handler_waits_keeps_the_day_open_only_if_its_trade_is_half_made() {
    for (paid, timers) in [(10, 1), (10, 2), (7, 1), (7, 2)] {
        let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
        let waits = (0..timers).fold(Op::Until(1, MONTH_MS), |op, _| Op::Later(100, vec![op]));
        cluster.run_ops(&a, &[Op::Apply(-10, false), leg(1, &b, paid), waits]);
        (0..3).for_each(|_| cluster.pass_time(200));
        assert_eq!(cluster.can_close(), paid == 10, "{paid} paid, {timers} timers");
    }
}

#[test]
fn a_payment_of_several_steps_matters_only_beside_unfinished_work_and_until_the_next_close() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[leg(1, &b, -10)]);
    let (_, imbalance) = cluster.close_after(Imbalance::default()).unwrap();
    cluster.run_ops(&a, &[reminder()]);
    assert!(!cluster.can_close() && cluster.close_after(imbalance).is_some());
}

#[test]
fn every_close_of_generated_trades_adds_up_and_the_last_succeeds() {
    let (mut closed, mut unbalanced) = (0, 0);
    for seed in 0..8 {
        let (mut cluster, ids) = Cluster::of_ledgers(Stormy, seed);
        let mut past = cluster.at(&[]);
        ids.iter().for_each(|id| _ = cluster.call(&format!("ledger/{id}"), "fund", &999_900));
        for turn in 0..16 {
            let [by, first, second] = [(); 3].map(|()| &ids[cluster.random.random_range(0..3)]);
            let [one, other, pause] = [7, 7, 3].map(|end| cluster.random.random_range(0..end));
            // No two trades can make up for each other, and no ledger runs short.
            let amount = (1 << turn) * if cluster.random.random() { 1 } else { -1 };
            let mut ops = vec![leg(one, first, amount)];
            ops.extend((pause == 0).then_some(Op::Sleep(50)));
            ops.extend([leg(other, second, -amount), reminder()]);
            cluster.start(&format!("ledger/{by}"), "run", &ops);
            cluster.start(&format!("ledger/{first}"), ["split", "merge"][turn % 2], &());
            // Cuts follow each other as closely as they can.
            for _ in 0..cluster.random.random_range(1..120) {
                let (ends, imbalance) =
                    cluster.counted_cut(cluster.members[0].kernel.pressure().cut + 1);
                past.advance_to(&cluster, &ends);
                let cash: i64 = ids.iter().map(|id| past.cash(id)).sum();
                let is_close = CutEnd::open_trades(&ends).next().is_none()
                    && !CutEnd::are_in_doubt(&ends, imbalance, Imbalance::default());
                assert!(!is_close || cash == 3_000_000, "seed {seed}, turn {turn}: {cash}");
                closed += u32::from(is_close);
                unbalanced += u32::from(cash != 3_000_000);
            }
        }
        (0..5).for_each(|_| cluster.pass_time(1000));
        cluster.assert_no_incidents();
        assert!(cluster.can_close(), "seed {seed}");
    }
    assert!(
        closed >= 100 && unbalanced >= 100,
        "{closed} closed, and {unbalanced} did not balance"
    );
}

#[test]
fn a_workflow_is_an_open_trade_once_it_has_changed_a_field_and_waits_for_another_actor() {
    let slow_credit = |b: &str| call(b, vec![Op::Sleep(200), Op::Field(10, false)]);
    let is_open = |ops: &dyn Fn(&str) -> Vec<Op>| {
        let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
        cluster.run_ops(&a, &ops(&b));
        let is_open = CutEnd::open_trades(&cluster.counted_cut(1).0).next().is_some();
        cluster.pass_time(1000);
        assert!(cluster.can_close());
        is_open
    };
    assert!(is_open(&|b| vec![Op::Field(-10, false), slow_credit(b)]));
    assert!(is_open(&|b| vec![call(b, vec![Op::Row(-10, false)]), slow_credit(b)]));
    assert!(is_open(&|_| vec![Op::Field(-10, true), Op::Sleep(200)]), "it has an undo");
    assert!(!is_open(&|b| vec![slow_credit(b)]), "nothing has changed yet");
}

#[test]
fn a_stalled_workflow_is_an_open_trade_though_it_has_only_changed_a_field() {
    let (mut cluster, [a, b, _]) = Cluster::of_ledgers(Calm, 0);
    cluster.run_ops(&a, &[Op::Field(-10, false), call(&b, vec![Op::Refuse])]);
    let (ends, _) = cluster.counted_cut(1);
    assert_eq!(CutEnd::open_trades(&ends).next().unwrap().kind, InFlightKind::Stalled);
}

#[test]
fn a_message_between_actors_without_escrows_is_undelivered_until_it_has_run() {
    use probe_actors::Step::{Add, Send};
    let mut cluster = Cluster::new(3, &["probe"], Calm, 0);
    cluster.pull("puppet/b", Command::Pause);
    cluster.begin("a", &[Add(1), Send("b".into(), vec![Add(1)])]);
    cluster.drain();
    let (ends, _) = cluster.counted_cut(1);
    assert_eq!(
        Vec::from_iter(CutEnd::undelivered(&ends).map(|it| it.kind)),
        [InFlightKind::Message]
    );
    cluster.pull("puppet/b", Command::Resume);
    cluster.drain();
    assert!(cluster.can_close());
}

#[test]
fn every_close_adds_up_amounts_that_workflows_keep_in_fields_and_rows() {
    let (mut closed, mut unbalanced) = (0, 0);
    for seed in 0..8 {
        let (mut cluster, ids) = Cluster::of_ledgers(Stormy, seed);
        let mut past = cluster.at(&[]);
        for turn in 0..24 {
            let [by, first, second] = [(); 3].map(|()| &ids[cluster.random.random_range(0..3)]);
            let has_undo = cluster.random.random();
            let debit = Op::Field(-(1 << turn), has_undo);
            let credit = vec![Op::Field(1 << turn, has_undo)];
            let ops = match turn % 6 {
                0 => vec![debit, call(second, credit)],
                1 => vec![call(first, vec![debit]), call(second, credit)],
                2 => vec![debit, Op::Send(to(first), vec![call(second, credit)])],
                3 => vec![Op::Abandon(vec![call(first, vec![call(second, credit)])]), debit],
                4 => vec![Op::Forward(to(first), -(1 << turn), to(second), credit)],
                _ => {
                    vec![Op::Join(vec![vec![call(first, vec![debit])], vec![call(second, credit)]])]
                }
            };
            cluster.start(&format!("ledger/{by}"), "run", &ops);
            for _ in 0..cluster.random.random_range(1..60) {
                let (ends, _) = cluster.counted_cut(cluster.members[0].kernel.pressure().cut + 1);
                past.advance_to(&cluster, &ends);
                let books = |id| past.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books");
                let sum: i64 = ids.iter().flat_map(|id| books(id).0).sum();
                assert!(!is_quiet(&ends) || sum == 300, "seed {seed}, turn {turn}: {sum}");
                closed += u32::from(is_quiet(&ends));
                unbalanced += u32::from(sum != 300);
            }
        }
    }
    assert!(
        closed >= 100 && unbalanced >= 100,
        "{closed} closed, and {unbalanced} did not balance"
    );
}
