//! A handler waits until a condition on its actor holds, in either language.

use crank_abi::FailureKind;
use crank_kernel::{Answer, Awaited, Query, TaskFilter};

use crate::cluster::{Cluster, Ticket};
use crate::network::Weather::{self, Calm, Stormy};
use crate::typescript::build_project;

const LONG_MS: i32 = 1_000_000;

fn in_both_languages(weather: Weather) -> [Cluster; 2] {
    let mut typescript = Cluster::new(1, &[], weather, 0);
    typescript.deploy(&build_project("gates")).unwrap();
    [Cluster::new(1, &["bank"], weather, 0), typescript]
}

impl Cluster {
    #[track_caller]
    fn begin_to_wait(
        &mut self,
        gate: &str,
        method: &str,
        argument: &impl serde::Serialize,
    ) -> Ticket {
        let ticket = self.start(gate, method, argument);
        self.drain();
        assert!(self.fate(ticket).is_open(), "{:?}", self.fate(ticket));
        ticket
    }

    /// How many handlers a call wakes.
    fn wakes(&mut self, method: &str, argument: &impl serde::Serialize) -> u64 {
        let before = self.deliveries();
        self.call("gate/g", method, argument).bytes();
        self.drain();
        self.deliveries() - before - 1
    }
}

#[test]
fn a_handler_is_woken_by_writes_to_what_its_condition_has_read_and_by_no_others() {
    for mut cluster in in_both_languages(Calm) {
        // An actor's first write stores its fields too.
        cluster.wakes("mark", &"b");
        let many = Vec::from_iter((0..20).map(|it| format!("m{it}"))).join("+");
        let [level, row, rows, wide] = [("level", 1), ("a", 2), ("rows", 2), (&many, 1)]
            .map(|(what, least)| cluster.begin_to_wait("gate/g", "pass", &(what, least, LONG_MS)));
        cluster.begin_to_wait("gate/other", "pass", &("a", 1, LONG_MS));
        let before = cluster.deliveries();
        cluster.pass_time(LONG_MS as u64 / 2);
        assert_eq!(cluster.deliveries(), before, "nobody polls");

        // A scan is woken by any row of its map, and a condition of many rows by any row.
        assert_eq!(cluster.wakes("mark", &"b"), 2);
        assert_eq!(cluster.wakes("mark", &"m19"), 2);
        assert_eq!(
            [rows, wide].map(|it| cluster.fate(it).result::<Option<u32>>()),
            [Some(2), Some(1)]
        );
        assert_eq!(cluster.wakes("mark", &"b"), 0);
        assert_eq!(cluster.wakes("mark", &"a"), 1);
        assert_eq!(cluster.wakes("raise", &()), 2);
        assert_eq!(cluster.fate(level).result::<Option<u32>>(), Some(1));
        assert_eq!(cluster.wakes("mark", &"a"), 1);
        assert_eq!(cluster.fate(row).result::<Option<u32>>(), Some(2));
        assert_eq!(cluster.wakes("raise", &()), 0);
        cluster.assert_replays(3);
    }
}

#[test]
fn a_wait_ends_at_its_timeout_and_a_moment_that_has_passed_means_no_wait() {
    for mut cluster in in_both_languages(Calm) {
        let ticket = cluster.begin_to_wait("gate/g", "pass", &("level", 2, LONG_MS));
        let filter = TaskFilter { principal: None, from: Default::default(), most: 9 };
        let Answer::Tasks(tasks) = cluster.query(0, &Query::Tasks(filter)) else { panic!() };
        let due = crank_kernel::Time(tasks[0].began.0 + LONG_MS as u64);
        assert_eq!(tasks[0].waits, [(Awaited::Condition, Some(due))]);

        // To look again does not move the deadline.
        cluster.pass_time(LONG_MS as u64 - 1000);
        assert_eq!(cluster.wakes("raise", &()), 1);
        assert!(cluster.fate(ticket).is_open());
        cluster.pass_time(1000);
        assert_eq!(cluster.fate(ticket).result::<Option<u32>>(), None);

        for (least, timeout_ms, found) in [(2, 0, None), (2, -5, None), (1, -5, Some(1))] {
            let before = cluster.deliveries();
            let fate = cluster.call("gate/g", "pass", &("level", least, timeout_ms));
            assert_eq!((fate.result::<Option<u32>>(), cluster.deliveries()), (found, before + 1));
        }
    }
}

#[test]
fn only_the_last_look_is_a_read_of_an_isolated_method() {
    for mut cluster in in_both_languages(Calm) {
        let takers = [true, false, false].map(|it| cluster.begin_to_wait("gate/g", "take", &it));
        cluster.wakes("raise", &());
        assert_eq!(cluster.fate(takers[0]).failure().kind, FailureKind::Conflict);
        assert_eq!(cluster.fate(takers[1]).result::<u32>(), 0, "the oldest goes first");
        assert!(cluster.fate(takers[2]).is_open());
        cluster.wakes("raise", &());
        assert_eq!(cluster.fate(takers[2]).result::<u32>(), 0);

        let dawdlers = [(); 2].map(|()| cluster.begin_to_wait("gate/g", "dawdle", &()));
        cluster.wakes("raise", &());
        cluster.pass_time(60_000);
        cluster.fate(dawdlers[0]).bytes();
        assert_eq!(cluster.fate(dawdlers[1]).failure().kind, FailureKind::Conflict);
    }
}

#[test]
fn a_handlers_own_write_wakes_it_and_a_condition_may_only_read() {
    let mut clusters = in_both_languages(Calm);
    for cluster in &mut clusters {
        assert!(cluster.call("gate/own", "oblige", &()).result::<bool>());
        let refusal = cluster.call("gate/own", "meddle", &()).failure().clone();
        assert_eq!(refusal.message, "a condition may only read its actor's fields and rows");
    }
    let [_, typescript] = &mut clusters;
    let race = typescript.begin_to_wait("gate/g", "either", &());
    typescript.wakes("raise", &());
    assert!(typescript.fate(race).result::<bool>());
}

#[test]
fn no_wake_up_is_lost_however_waits_and_writes_interleave() {
    use rand::seq::SliceRandom;

    for mut cluster in in_both_languages(Stormy) {
        let mut takes = [[true; 30], [false; 30]].concat();
        takes.shuffle(&mut cluster.random);
        let tickets = Vec::from_iter(takes.into_iter().map(|takes| {
            cluster.step();
            match takes {
                true => cluster.start("gate/g", "take", &false),
                false => cluster.start("gate/g", "raise", &()),
            }
        }));
        cluster.drain();
        tickets.into_iter().for_each(|ticket| _ = cluster.fate(ticket).bytes());
        cluster.assert_replays(40);
    }
}

#[test]
fn an_actor_takes_only_so_many_waiters_and_each_looks_once_for_many_writes() {
    const WAITERS: u64 = 10_000;
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    cluster.fuel = Some(u64::MAX);
    let mut tickets = Vec::new();
    for _ in 0..WAITERS / 200 {
        tickets.extend((0..200).map(|_| cluster.start("gate/g", "pass", &("level", 51, LONG_MS))));
        cluster.drain();
    }
    let refusal = cluster.call("gate/g", "pass", &("level", 1, LONG_MS)).failure().clone();
    assert_eq!(refusal.message, "at most 10000 conditions may be awaited on one actor");

    let before = cluster.deliveries();
    (0..50).for_each(|_| _ = cluster.start("gate/g", "raise", &()));
    cluster.drain();
    assert!(cluster.deliveries() - before < WAITERS * 11 / 10);
    assert_eq!(cluster.wakes("raise", &()), WAITERS);
    assert!(tickets.iter().all(|it| cluster.fate(*it).result::<Option<u32>>() == Some(51)));
}

/// See `journal/bugs/waiters-look-in-rounds.md`.
#[test]
#[should_panic(expected = "a younger waiter has passed")]
fn waiters_pass_oldest_first_though_a_write_comes_while_they_look() {
    let mut cluster = Cluster::new(1, &["bank"], Calm, 0);
    let wait = |_| cluster.begin_to_wait("gate/g", "pass", &("level", 2, LONG_MS));
    let waiters = Vec::from_iter((0..500).map(wait));
    cluster.fuel = Some(100_000);
    cluster.call("gate/g", "raise", &()).bytes();
    cluster.step();
    cluster.start("gate/g", "raise", &());
    cluster.run_until(|it| waiters.iter().any(|&waiter| !it.fate(waiter).is_open()));
    assert!(!cluster.fate(waiters[0]).is_open(), "a younger waiter has passed");
}
