//! Generated handlers, each run with a failure at each of its points, and with a cancel at each.
//!
//! Every change of a handler adds a power of four that no other adds. So the sum of all balances says how often each
//! change stands, and an undo that is sent twice, or for a change that was never made, cannot be hidden by another.

use std::ops::Range;

use bank_actors::{End, Op, Target};
use crank_abi::FailureKind;
use crank_kernel::{Code, Finished, Outcome};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};

const SEEDS: u64 = 52;
/// The seeds from this one on also draw unusual statements.
const USUAL_SEEDS: u64 = 40;
/// These further ones also draw transfers, and changes that wait for funds.
const TRANSFER_SEEDS: Range<u64> = SEEDS..SEEDS + 18;
const LEDGERS: usize = 3;
/// An escrow change also moves a multiple of this, which is above all the powers of four.
const UNIT: i64 = 1 << 48;
const FUNDS: i64 = 4000 * UNIT;
/// A branch has the right to the first three, must ask its home for the next two, and is refused the last.
const UNITS: [i64; 6] = [1, 0, -1, -700, -700, -5000];
const NEVER_MS: u64 = 1_000_000;
const PAUSE_MS: u64 = 300;

/// Draws one handler. The same seed draws the same statements, wherever the failure is put.
struct Generator<'a> {
    random: StdRng,
    ledgers: &'a [String; LEDGERS],
    /// A careful author gives each change an undo, answers with no call open, and does nothing while a hold is open.
    is_careful: bool,
    /// Whether it also drops futures, passes the point of no return, and declines after naming an undo.
    is_unusual: bool,
    /// If it draws transfers, the ledger that is their other end. Its balance is not in the sum.
    mint: Option<String>,
    statements_left: u32,
    /// The sum of the powers of four so far.
    changes: i64,
    points: usize,
    fails_at: usize,
    /// Whether it waits there for a while instead.
    pauses: bool,
}

impl Generator<'_> {
    /// A client reaches only a home, so half of the handlers go on at once to what may be a branch.
    fn handler(&mut self) -> Vec<Op> {
        if self.random.random() {
            return self.block(0, false);
        }
        let to = Target { id: self.ledgers[1].clone(), is_nearest: true };
        vec![Op::Call(to, NEVER_MS, self.block(0, true))]
    }

    fn block(&mut self, depth: u32, may_be_branch: bool) -> Vec<Op> {
        let mut ops = Vec::new();
        for _ in 0..self.random.random_range(if depth == 0 { 3..6 } else { 1..4 }) {
            if self.statements_left == 0 {
                break;
            }
            self.statements_left -= 1;
            ops.push(self.statement(depth, may_be_branch));
            let failure = match (self.pauses, self.random.random()) {
                (false, true) => Op::Refuse,
                (false, false) => Op::Panic,
                (true, true) if !may_be_branch => Op::Until(-1, PAUSE_MS),
                (true, _) => Op::Sleep(PAUSE_MS),
            };
            ops.extend((self.points == self.fails_at).then_some(failure));
            self.points += 1;
        }
        ops
    }

    fn statement(&mut self, depth: u32, may_be_branch: bool) -> Op {
        let is_sound = self.is_careful || self.random.random_bool(0.7);
        if let Some(mint) = self.mint.clone()
            && self.random.random_bool(0.3)
        {
            let (change, id, wait_ms) =
                (self.escrow_change(), self.target().id, self.pick(&[None, Some(0), Some(60)]));
            return match self.random.random_range(0..4) {
                kind @ 0..2 => Op::Await(change, kind == 0, wait_ms.unwrap_or(20)),
                _ if change < 0 => Op::Transfer(id, mint, change.unsigned_abs(), wait_ms),
                _ => Op::Transfer(mint, id, change.unsigned_abs(), wait_ms),
            };
        }
        if self.is_unusual && self.random.random_bool(0.2) {
            match self.random.random_range(0..4) {
                0 if !is_sound => return Op::NoReturn,
                1 | 2 if !self.is_careful => {
                    return Op::Abandon(self.block(depth + 1, may_be_branch));
                }
                _ if !may_be_branch => return Op::Decline(self.change()),
                _ => {}
            }
        }
        // A branch has no fields or rows.
        let kinds = if may_be_branch { 2 } else { 0 }..if depth < 3 { 17 } else { 8 };
        match self.random.random_range(kinds) {
            0 => Op::Field(self.change_or_none(), is_sound),
            1 => Op::Row(self.change_or_none(), is_sound),
            2 | 3 => Op::Apply(self.escrow_change(), is_sound),
            4 | 5 => {
                let meanwhile = if is_sound { vec![] } else { self.block(3, may_be_branch) };
                let ends = [End::Release, End::CommitUndoable, End::CommitUndoable, End::Commit];
                let end = self.pick(&ends[..if is_sound { 3 } else { 4 }]);
                Op::Hold(self.escrow_change(), meanwhile, end)
            }
            6 => Op::Sleep(self.pick(&[0, 5, 40])),
            7 => Op::Note,
            8..12 => {
                let (to, ops) = self.callee(depth);
                Op::Call(to, self.pick(&[2, 30, NEVER_MS, NEVER_MS, NEVER_MS, NEVER_MS]), ops)
            }
            12 => {
                let (to, ops) = self.callee(depth);
                Op::Try(to, if is_sound { NEVER_MS } else { 2 }, ops)
            }
            13 | 14 => match self.callee(depth) {
                (to, ops) if is_sound => Op::Forward(self.target(), self.change(), to, ops),
                (to, ops) => Op::Send(to, ops),
            },
            _ => Op::Join([(); 2].map(|()| self.block(depth + 1, may_be_branch)).into()),
        }
    }

    fn callee(&mut self, depth: u32) -> (Target, Vec<Op>) {
        let to = self.target();
        let ops = self.block(depth + 1, to.is_nearest);
        (to, ops)
    }

    fn target(&mut self) -> Target {
        let id = self.ledgers[self.random.random_range(0..LEDGERS)].clone();
        Target { id, is_nearest: self.random.random() }
    }

    fn change(&mut self) -> i64 {
        let next = 3 * self.changes + 1;
        self.changes += next;
        next
    }

    fn change_or_none(&mut self) -> i64 {
        if self.random.random_bool(0.2) { 0 } else { self.change() }
    }

    fn escrow_change(&mut self) -> i64 {
        self.pick(&UNITS) * UNIT + self.change()
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.random.random_range(0..all.len())]
    }
}

/// Each ledger's balances, and its open holds.
type Books = [([i64; 3], u64); LEDGERS];

/// Runs a handler on new ledgers, checks what it leaves, and returns how it has ended.
fn check(
    cluster: &mut Cluster,
    generator: &Generator<'_>,
    ops: &[Op],
    meanwhile: impl FnOnce(&mut Cluster, Ticket),
) -> Outcome {
    let names = generator.ledgers.each_ref().map(|id| format!("ledger/{id}"));
    for name in &names {
        cluster.call(name, "fund", &FUNDS).bytes();
        if cluster.random.random_bool(0.6) {
            cluster.call(name, "split", &()).bytes();
        }
    }
    let mint = generator.mint.as_ref().map(|id| format!("ledger/{id}"));
    mint.iter().for_each(|name| _ = cluster.call(name, "fund", &FUNDS).bytes());
    cluster.drain();
    let books = |it: &Cluster| -> Books { names.each_ref().map(|name| it.combined(name, "books")) };
    let before = books(cluster);

    let request = cluster.start(&names[0], "run", &ops);
    if cluster.random.random_bool(0.2) {
        cluster.start(&names[1], "merge", &());
    }
    meanwhile(cluster, request);
    let Fate::Finished(Finished { outcome, .. }) = cluster.wait(request) else { panic!("refused") };
    // One-way messages, and calls that nobody awaits, may still sleep.
    (0..20).for_each(|_| cluster.pass_time(50));
    let (after, incidents) = (books(cluster), cluster.all_incidents());

    let story = format!("at {}, {ops:?} came to {outcome:?}", names[0]);
    let sum = |books: Books| books.iter().flat_map(|it| it.0).sum::<i64>();
    let standing = (sum(after) - sum(before)).rem_euclid(UNIT);
    assert_eq!(standing & !generator.changes, 0, "a change was undone wrongly: {story}");
    if let (Some(mint), Outcome::Failed(_) | Outcome::Compensated(_)) = (&mint, &outcome) {
        assert_eq!(
            cluster.combined::<([i64; 3], u64)>(mint, "books"),
            ([0, 0, FUNDS], 0),
            "{story}"
        );
    }
    match &outcome {
        Outcome::Failed(_) | Outcome::Compensated(_) => {
            assert_eq!((after, incidents.len()), (before, 0), "{story}")
        }
        Outcome::Stalled(_) => assert!(!generator.is_careful && !incidents.is_empty(), "{story}"),
        Outcome::Returned(_) => assert!(!generator.is_careful || incidents.is_empty(), "{story}"),
    }
    incidents.iter().for_each(|incident| _ = cluster.give_up(incident));
    outcome
}

/// Draws each seed's handler once for each of its points.
fn at_each_point(
    seeds: Range<u64>,
    pauses: bool,
    mut run: impl FnMut(&mut Cluster, &Generator<'_>, &[Op]),
) {
    let mut clusters = [Calm, Stormy].map(|it| Cluster::new(LEDGERS as u32, &["bank"], it, 0));
    for seed in seeds {
        let cluster = &mut clusters[usize::from(seed % 4 == 3)];
        for fails_at in 0.. {
            let stem = format!("seed{seed}-point{fails_at}-");
            let ledgers = std::array::from_fn(|kernel| cluster.id_on(kernel, "ledger", &stem));
            let mut generator = Generator {
                random: StdRng::seed_from_u64(seed),
                ledgers: &ledgers,
                is_careful: seed % 3 == 0,
                is_unusual: seed >= USUAL_SEEDS,
                mint: TRANSFER_SEEDS.contains(&seed).then(|| format!("{stem}mint")),
                statements_left: 16,
                changes: 0,
                points: 0,
                fails_at,
                pauses,
            };
            let ops = generator.handler();
            run(cluster, &generator, &ops);
            if fails_at == generator.points {
                break;
            }
        }
    }
}

#[test]
fn failed_leaves_every_balance_as_it_was_and_only_a_forgotten_undo_stalls() {
    let (failed, stalled) = fail_at_each_point(0..SEEDS);
    assert!(failed > 4 * SEEDS && stalled > SEEDS, "{failed} failed, and {stalled} stalled");
}

#[test]
fn a_cancel_leaves_every_balance_as_it_was_or_is_refused_and_never_stalls() {
    let (cancelled, too_late) = cancel_at_each_point(0..SEEDS);
    assert!(cancelled > SEEDS && too_late > SEEDS, "{cancelled} cancelled, {too_late} too late");
}

#[test]
fn both_hold_with_transfers_and_with_changes_that_wait_for_funds() {
    let ((failed, stalled), least) =
        (fail_at_each_point(TRANSFER_SEEDS), TRANSFER_SEEDS.count() as u64);
    assert!(failed > 4 * least && stalled > 0, "{failed} failed, and {stalled} stalled");
    let (cancelled, too_late) = cancel_at_each_point(TRANSFER_SEEDS);
    assert!(cancelled > least && too_late > least, "{cancelled} cancelled, {too_late} too late");
}

/// Gives how many runs have failed, and how many have stalled.
fn fail_at_each_point(seeds: Range<u64>) -> (u64, u64) {
    let (mut failed, mut stalled) = (0, 0);
    at_each_point(seeds, false, |cluster, generator, ops| {
        match check(cluster, generator, ops, |_, _| {}) {
            Outcome::Failed(_) | Outcome::Compensated(_) => failed += 1,
            Outcome::Stalled(_) => stalled += 1,
            Outcome::Returned(_) => {}
        }
    });
    (failed, stalled)
}

/// Gives how many runs were cancelled, and for how many that came too late.
fn cancel_at_each_point(seeds: Range<u64>) -> (u64, u64) {
    let (mut cancelled, mut too_late) = (0, 0);
    at_each_point(seeds, true, |cluster, generator, ops| {
        let mut answer = Fate::Unheard;
        let outcome = check(cluster, generator, ops, |cluster, request| {
            // It comes while the handler is on its way to the pause, is in it, or is leaving it.
            let most = [30, PAUSE_MS, PAUSE_MS + 100][cluster.random.random_range(0..3)];
            (0..cluster.random.random_range(0..most)).for_each(|_| cluster.step());
            let cancel = cluster.begin_cancel(request);
            answer = cluster.wait(cancel);
        });
        let is_true = match (&answer, &outcome) {
            (Fate::Done, Outcome::Failed(why) | Outcome::Compensated(why)) => {
                why.kind == FailureKind::Cancelled
            }
            (Fate::Refused(problem), _) => {
                too_late += u64::from(problem.code == Code::TooLate);
                // No handler has heard of it either.
                !format!("{outcome:?}").contains("cancelled")
            }
            _ => false,
        };
        assert!(is_true, "{ops:?} came to {outcome:?}, and its cancel to {answer:?}");
        cancelled += u64::from(answer == Fate::Done);
    });
    (cancelled, too_late)
}

#[test]
fn an_undo_finds_the_amounts_that_a_newer_one_brings_back() {
    for (case, seed) in (0..4).flat_map(|case| (0..6).map(move |seed| (case, seed))) {
        let weather = if seed < 2 { Calm } else { Stormy };
        let mut cluster = Cluster::new(LEDGERS as u32, &["bank"], weather, seed);
        let ids: [_; LEDGERS] = std::array::from_fn(|kernel| cluster.id_on(kernel, "ledger", "l"));
        let names = ids.each_ref().map(|id| format!("ledger/{id}"));
        cluster.call(&names[0], "fund", &100).bytes();
        for name in names.iter().filter(|_| seed % 2 == 1) {
            cluster.call(name, "split", &()).bytes();
        }
        cluster.drain();
        let books = |it: &Cluster| -> Books { names.each_ref().map(|of| it.combined(of, "books")) };
        let before = books(&cluster);

        let pay =
            |from: usize, to: usize| Op::Transfer(ids[from].clone(), ids[to].clone(), 100, None);
        let add = |at: usize, amount| {
            let to = Target { id: ids[at].clone(), is_nearest: true };
            Op::Call(to, NEVER_MS, vec![Op::Apply(amount, true)])
        };
        let ops = match case {
            0 => vec![pay(0, 1), pay(1, 2), Op::Refuse],
            1 => vec![add(1, 100), pay(1, 2), Op::Refuse],
            2 => vec![pay(0, 1), add(1, -100), Op::Refuse],
            _ => vec![pay(0, 1), Op::Row(1, true), pay(1, 2), pay(2, 0), Op::Sleep(1), Op::Panic],
        };
        let fate = cluster.call(&names[0], "run", &ops);
        cluster.drain();
        assert_eq!(books(&cluster), before, "{ops:?} came to {fate:?} with seed {seed}");
        fate.failure();
        cluster.assert_no_incidents();
    }
}
