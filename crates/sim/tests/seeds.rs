//! The seeds that every change must pass, and the proof that a seed means one run.

use std::process::Command;
use std::sync::LazyLock;

use crank_sim::{Fault, Optimize, Shape, Simulator, Tracing, programs, sagas, tidewater};

static SIMULATOR: LazyLock<Simulator> =
    LazyLock::new(|| Simulator::new(tidewater::app(Optimize::None), tidewater::workloads));

fn assert_all_pass(seeds: impl Iterator<Item = u64> + Send) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let sweep = SIMULATOR.sweep(seeds, threads, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        let failure = report.failure.as_ref().expect("it failed");
        panic!("{failure}\n    cargo xtask sim --seed {} --trace", report.seed);
    }
}

#[test]
fn the_first_seeds_pass() {
    assert_all_pass(0..300);
}

#[test]
fn three_distant_sites_keep_every_promise() {
    let mut simulator = Simulator::new(tidewater::app(Optimize::None), tidewater::workloads);
    let round_trip = std::time::Duration::from_millis(70);
    simulator.shape = Some(crank_sim::Shape::new(6, 2, 5).in_sites(3, round_trip));
    assert_pass_and_reach(&simulator, 0..20, &[]);
}

#[test]
fn service_goes_on_without_each_of_three_sites_that_the_list_calls_safe() {
    let simulator = Simulator { forced: [Fault::Drill].into(), ..SIMULATOR.clone() };
    assert_pass_and_reach(&simulator, 0..30, &["site_was_needed", "worked_without_site"]);
}

#[test]
fn standbys_are_replaced_switched_to_and_promoted_whatever_fails() {
    let simulator = Simulator { forced: [Fault::Switch, Fault::Drill].into(), ..SIMULATOR.clone() };
    let probes =
        ["switch_taken_back", "standby_replaced", "worked_without_site", "standbys_promoted"];
    assert_pass_and_reach(&simulator, 0..40, &probes);
}

#[test]
fn what_waits_for_a_dead_kernel_is_bounded_and_nothing_else_waits() {
    let simulator = Simulator { forced: [Fault::DeadKernel].into(), ..SIMULATOR.clone() };
    assert_pass_and_reach(&simulator, 0..30, &["worked_beside_dead_kernel"]);
}

#[test]
fn sagas_leave_nothing_when_they_fail_whichever_version_runs() {
    let simulator = Simulator::new(sagas::app(Optimize::None), sagas::workloads);
    let sweep = simulator.sweep(0..60, 2, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        let failure = report.failure.as_ref().expect("it failed");
        panic!("{failure}\n    cargo xtask sim --sagas --seed {} --trace", report.seed);
    }
}

#[test]
fn cancels_are_answered_truly_and_no_wake_up_is_lost() {
    let simulator = Simulator::new(sagas::app(Optimize::None), sagas::cancelled_workloads);
    let sweep = simulator.sweep(0..60, 2, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        let failure = report.failure.as_ref().expect("it failed");
        panic!("{failure}\n    cargo xtask sim --sagas --cancels --seed {} --trace", report.seed);
    }
    let of_cancels = Vec::from_iter(sweep.probes.counts().filter(|it| it.0.contains("cancel")));
    assert!(of_cancels.iter().filter(|(_, seeds)| *seeds > 10).count() == 2, "{of_cancels:?}");
}

#[test]
fn random_transactions_have_a_serial_order_whatever_fails() {
    let sweep = programs::simulator(Optimize::None).sweep(0..60, 4, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        let failure = report.failure.as_ref().expect("it failed");
        panic!("{failure}\n    cargo xtask sim --programs --seed {} --trace", report.seed);
    }
}

#[test]
fn transfers_keep_the_books_whatever_fails_while_they_wait() {
    let simulator = Simulator::new(sagas::app(Optimize::None), sagas::transfers);
    let sweep = simulator.sweep(0..40, 2, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        let failure = report.failure.as_ref().expect("it failed");
        panic!("{failure}\n    cargo xtask sim --transfers --seed {} --trace", report.seed);
    }
}

/// Requires that all seeds pass, and that some reach each of these probes.
fn assert_pass_and_reach(simulator: &Simulator, seeds: std::ops::Range<u64>, probes: &[&str]) {
    let sweep = simulator.sweep(seeds, 2, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        panic!("seed {}: {}", report.seed, report.failure.as_ref().expect("it failed"));
    }
    for probe in probes {
        assert!(sweep.probes.counts().any(|it| it.0.ends_with(probe) && it.1 > 0), "{probe}");
    }
}

/// Few drawn clusters have followers that lead nothing. With the higher limit, carrying begins and ends with the load.
#[test]
fn streams_and_reads_that_followers_carry_are_right_whatever_fails() {
    for (mut shape, limit) in [(Shape::new(9, 3, 3), 0), (Shape::new(10, 2, 5), 40)] {
        shape.limits.direct_packets = limit;
        let simulator = Simulator { shape: Some(shape), ..SIMULATOR.clone() };
        assert_pass_and_reach(&simulator, 0..20, &["stream_carried", "read_carried"]);
    }
}

#[test]
fn a_loss_that_no_disk_of_its_group_shows_keeps_the_kernel_shut() {
    let simulator = Simulator { forced: [Fault::OldMajority].into(), ..SIMULATOR.clone() };
    assert_pass_and_reach(&simulator, 0..60, &["inquiry_answered", "old_majority_restored"]);
    let alone = Simulator { allowed: Default::default(), ..simulator };
    assert_pass_and_reach(&alone, 0..40, &["loss_known_only_in_memory"]);
}

#[test]
fn a_recovery_leaves_whole_books_and_keeps_or_lists_every_answer() {
    let simulator = Simulator { forced: [Fault::MajorityWipe].into(), ..SIMULATOR.clone() };
    let probes =
        ["requests_redone", "answers_changed", "recovered_books_judged", "judged_after_recovery"];
    assert_pass_and_reach(&simulator, 0..100, &probes);
}

#[test]
fn workflows_transfers_and_random_transactions_are_whole_after_a_recovery() {
    let of_sagas = |workloads| Simulator::new(sagas::app(Optimize::None), workloads);
    let simulators = [
        of_sagas(sagas::workloads),
        of_sagas(sagas::cancelled_workloads),
        of_sagas(sagas::transfers),
        programs::simulator(Optimize::None),
    ];
    for simulator in simulators {
        let simulator = Simulator { forced: [Fault::MajorityWipe].into(), ..simulator };
        assert_pass_and_reach(&simulator, 0..40, &["requests_redone", "judged_after_recovery"]);
    }
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("../failed-seeds.txt").lines();
    let seeds = lines.filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(' '));
    assert_all_pass(seeds.map(|(seed, _why)| seed.parse().expect("a line begins with a seed")));
}

#[test]
fn a_seed_gives_the_same_run_every_time_and_in_any_process() {
    let simulator = Simulator { tracing: Tracing::Digest, ..SIMULATOR.clone() };
    let digest = |seed| format!("seed {seed}: {}", simulator.run(seed).digest);
    let digests: Vec<String> = (0..12).map(digest).collect();
    assert_eq!(digest(3), digests[3], "the seeds in between have left something behind");
    assert_ne!(simulator.run(1).digest, simulator.run(2).digest, "the digest sees nothing");

    let arguments = ["--from", "0", "--seeds", "12", "--threads", "3", "--digest"];
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    for digest in digests {
        assert!(printed.contains(&digest), "another process does not get {digest}:\n{printed}");
    }
}
