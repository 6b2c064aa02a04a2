//! Generated requests that pass one coin around, checked against a model in both languages.
//!
//! In `undo_property` funds are plenty and actors live for ever. Here each move spends what the last has brought, so an undo out of
//! turn is refused. Some ledgers are split, some steps change nothing, and a ledger may be replaced while the request waits.

use std::collections::BTreeMap;

use bank_actors::{Op, Target};
use crank_kernel::{Finished, Outcome, Settings};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::typescript::build_project;

const SEEDS: u64 = 48;
const LEDGERS: usize = 4;
const COIN: i64 = 100;
const NEVER_MS: u64 = 1_000_000;
const PAUSE_MS: u64 = 100_000;

/// Each ledger's field, row and escrow.
type Books = [[i64; 3]; LEDGERS];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    /// All must be undone.
    Fails,
    /// The same, unless the request stalls. The new ledger must be untouched.
    FailsAfterReplacement,
    /// Nothing may be undone.
    FailsPastReturn,
}

const ENDINGS: [Ending; 3] =
    [Ending::Fails, Ending::FailsAfterReplacement, Ending::FailsPastReturn];

struct Planner {
    random: StdRng,
    ids: [String; LEDGERS],
    /// After all that has been planned.
    books: Books,
    holder: usize,
}

impl Planner {
    fn plan(&mut self) -> Vec<Op> {
        let count = self.random.random_range(2..7);
        (0..count).flat_map(|_| self.statement()).collect()
    }

    fn statement(&mut self) -> Vec<Op> {
        let (at, amount) = (self.random.random_range(0..LEDGERS), self.random.random_range(1..99));
        let ops = match self.random.random_range(0..7) {
            kind @ 0..2 => {
                self.books[at][kind] += amount;
                vec![self.call(at, false, vec![[Op::Field, Op::Row][kind](amount, true)])]
            }
            2 => vec![self.call(at, false, vec![Op::Idle(amount)])],
            3 => {
                let (from, to) = self.pass_coin();
                let apply = |at, change| self.call(at, true, vec![Op::Apply(change, true)]);
                vec![apply(from, -COIN), apply(to, COIN)]
            }
            4 => vec![self.transfer()],
            _ => vec![Op::Join(
                (0..self.random.random_range(2..LEDGERS)).map(|_| self.arm()).collect(),
            )],
        };
        self.delegate(ops)
    }

    /// A transfer that waits for the one before it, and whose answer may come first.
    fn arm(&mut self) -> Vec<Op> {
        let ops = vec![self.transfer(), Op::Sleep(self.random.random_range(1..200))];
        self.delegate(ops)
    }

    /// Leaves statements where they are, or has a call or a forward take them elsewhere.
    fn delegate(&mut self, ops: Vec<Op>) -> Vec<Op> {
        let [by, to] = [(); 2].map(|()| self.random.random_range(0..LEDGERS));
        match self.random.random_range(0..3) {
            0 => ops,
            1 => vec![self.call(to, false, ops)],
            _ => {
                self.books[by][1] += 1;
                vec![Op::Forward(self.target(by, false), 1, self.target(to, false), ops)]
            }
        }
    }

    fn transfer(&mut self) -> Op {
        let (from, to) = self.pass_coin();
        Op::Transfer(
            self.ids[from].clone(),
            self.ids[to].clone(),
            COIN.unsigned_abs(),
            Some(NEVER_MS),
        )
    }

    fn pass_coin(&mut self) -> (usize, usize) {
        let (from, to) = (self.holder, (self.holder + 1) % LEDGERS);
        (self.books[from][2], self.books[to][2], self.holder) = (0, COIN, to);
        (from, to)
    }

    fn call(&self, at: usize, is_nearest: bool, ops: Vec<Op>) -> Op {
        Op::Call(self.target(at, is_nearest), NEVER_MS, ops)
    }

    fn target(&self, at: usize, is_nearest: bool) -> Target {
        Target { id: self.ids[at].clone(), is_nearest }
    }
}

/// Runs one seed's plan, and tells its story if that went wrong.
fn run(cluster: &mut Cluster, seed: u64, ending: Ending) -> Option<String> {
    let ids: [_; LEDGERS] = std::array::from_fn(|nth| format!("seed{seed}-{nth}"));
    let names = ids.each_ref().map(|id| format!("ledger/{id}"));
    let mut expected: Books = std::array::from_fn(|nth| [0, 0, if nth == 0 { COIN } else { 0 }]);
    let mut planner =
        Planner { random: StdRng::seed_from_u64(seed), ids, books: expected, holder: 0 };
    cluster.call(&names[0], "fund", &COIN).bytes();
    for name in names.iter().filter(|_| planner.random.random()) {
        cluster.call(name, "split", &()).bytes();
    }
    cluster.drain();

    let ops = match ending {
        Ending::FailsPastReturn => {
            [vec![Op::NoReturn], planner.plan(), vec![planner.transfer(), Op::Refuse]].concat()
        }
        _ => [planner.plan(), vec![Op::Sleep(PAUSE_MS), Op::Refuse]].concat(),
    };
    let request = cluster.start(&format!("ledger/seed{seed}"), "run", &ops);
    (0..20).for_each(|_| cluster.pass_time(200));
    let books =
        |it: &Cluster| names.each_ref().map(|name| it.combined::<([i64; 3], u64)>(name, "books").0);
    let replaced = planner.random.random_range(0..LEDGERS);
    match ending {
        Ending::Fails => assert_eq!(books(cluster), planner.books, "{ops:?}"),
        Ending::FailsAfterReplacement => {
            // This fails if it is whole.
            cluster.call(&names[replaced], "merge", &());
            cluster.call(&names[replaced], "run", &[Op::Destroy]).bytes();
            let opening = [Op::Field(500, true), Op::Row(500, true), Op::Apply(500, true)];
            cluster.call(&names[replaced], "run", &opening).bytes();
            expected[replaced] = [500; 3];
        }
        Ending::FailsPastReturn => expected = planner.books,
    }
    cluster.pass_time(PAUSE_MS);
    let Fate::Finished(Finished { outcome, .. }) = cluster.wait(request) else { panic!("refused") };
    cluster.drain();

    let (after, incidents) = (books(cluster), cluster.all_incidents());
    let is_right = match (&outcome, ending) {
        (
            Outcome::Failed(_) | Outcome::Compensated(_),
            Ending::Fails | Ending::FailsAfterReplacement,
        ) => after == expected && incidents.is_empty(),
        (Outcome::Stalled(_), Ending::FailsAfterReplacement) => {
            after[replaced] == expected[replaced]
                && incidents.iter().any(|it| !it.failed_undos.is_empty())
        }
        (Outcome::Stalled(_), Ending::FailsPastReturn) => after == expected,
        _ => false,
    };
    incidents.iter().for_each(|incident| _ = cluster.give_up(incident));
    (!is_right).then(|| format!("{ops:?} came to {outcome:?}, and left {after:?} for {expected:?}"))
}

/// One wrong run for each ending that has any.
fn mistakes(module: &[u8]) -> BTreeMap<Ending, String> {
    let mut clusters =
        [Calm, Stormy].map(|it| Cluster::with_settings(&Settings::new(3), &[], it, 0));
    clusters.iter_mut().for_each(|cluster| cluster.deploy(module).unwrap());
    let runs = (0..SEEDS).zip(ENDINGS.into_iter().cycle());
    runs.filter_map(|(seed, ending)| {
        Some((ending, run(&mut clusters[usize::from(seed % 4 == 3)], seed, ending)?))
    })
    .collect()
}

fn check(module: &[u8]) {
    assert_eq!(mistakes(module), BTreeMap::new());
}

#[test]
fn plans_in_rust_end_as_the_model_says() {
    check(&crank_forge::app("bank"));
}

#[test]
fn plans_in_typescript_end_as_the_model_says() {
    check(&build_project("ledgers"));
}
