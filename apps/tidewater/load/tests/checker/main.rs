//! The checker passes an honest exchange, troubled or not, and catches a single lie.

mod stand_in;

use std::thread;
use std::time::Duration;

use stand_in::{Lie, Shared};
use tidewater::{Funding, Load, Reads, Report, Skew, Watch};
use tokio::runtime::{Builder, Runtime};

/// Each copy stops after this many, however slow the machine.
const SETTLEMENTS: u64 = 3_000;

/// A stand-in, and a small run against it.
fn stage(lie: Option<Lie>, troubled: bool) -> (Runtime, Load) {
    let (runtime, load, _) = stage_in_view(lie, troubled);
    (runtime, load)
}

fn stage_in_view(lie: Option<Lie>, troubled: bool) -> (Runtime, Load, Shared) {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (url, stand_in) = runtime.block_on(stand_in::serve(lie, troubled));
    let load = Load {
        firms: 12,
        contracts: 100,
        rate: 0.0,
        seconds: 120,
        seed: Some(7),
        in_flight: Some(8),
        threads: Some(2),
        timeout_ms: 500,
        quiet: true,
        ..Load::against(&url)
    };
    (runtime, load, stand_in)
}

/// A run whose schedule is known, and is sent in its order however slow the machine.
fn paced(load: Load) -> Load {
    Load { rate: 3_000.0, seconds: 1, in_flight: Some(1), timeout_ms: 60_000, ..load }
}

fn run(load: &Load) -> Report {
    run_until(load, |watch| watch.settled() >= SETTLEMENTS)
}

fn run_until(load: &Load, mut is_enough: impl FnMut(&Watch) -> bool) -> Report {
    let watch = Watch::default();
    thread::scope(|scope| {
        let running = scope.spawn(|| load.run_watched(&watch));
        while !is_enough(&watch) && !running.is_finished() {
            thread::sleep(Duration::from_millis(2));
        }
        watch.stop();
        running.join().unwrap().unwrap()
    })
}

fn run_copies(load: &Load) -> [Report; 3] {
    thread::scope(|scope| {
        let copy = |copy| scope.spawn(move || run(&Load { copy, copies: 3, ..load.clone() }));
        [0, 1, 2].map(copy).map(|running| running.join().unwrap())
    })
}

#[test]
fn an_honest_exchange_passes_at_every_skew_and_rejects_some_trades() {
    let (_runtime, load) = stage(None, false);
    for skew in [Skew::Uniform, Skew::Zipf, Skew::Clearing, Skew::Moving] {
        let report = run(&Load { skew, ..load.clone() });
        assert!(report.ok && report.rejected > 0 && report.reads.count > 0, "{report}");
    }
}

#[test]
fn exact_funding_has_no_rejection_and_thin_funding_a_few() {
    let (_runtime, load) = stage(None, false);
    for skew in [Skew::Clearing, Skew::Moving] {
        let load = Load { skew, reads: Reads::Skewed, contracts: 1_000, ..paced(load.clone()) };
        for report in run_copies(&Load { funding: Funding::Exact, ..load.clone() }) {
            assert!(report.ok && report.rejected == 0 && report.reads.count > 0, "{report}");
        }
        let report = Load { funding: Funding::Thin, ..load }.run().unwrap();
        assert!(report.ok && (0.02..0.05).contains(&report.rejected_share), "{report}");
    }
}

#[test]
fn the_same_seed_again_gets_names_of_its_own() {
    let (_runtime, load) = stage(None, false);
    let (first, second) = (run(&load), run(&load));
    assert!(first.ok && second.ok && first.prefix != second.prefix);
}

#[test]
fn a_set_rate_is_offered_in_full_however_few_may_be_in_flight() {
    let (_runtime, load) = stage(None, false);
    let load = Load { rate: 5_000.0, seconds: 2, in_flight: Some(1), timeout_ms: 60_000, ..load };
    let report = load.run().unwrap();
    assert!(report.ok && (4_800.0..5_200.0).contains(&report.offered_per_s), "{report:?}");
    assert!((900..1_100).contains(&report.reads.count), "{report}");
}

#[test]
fn refusals_lost_answers_and_broken_connections_are_retried_with_the_same_key() {
    let (_runtime, load) = stage(None, true);
    let report = run(&load);
    assert!(report.ok && report.attempts_refused > 0 && report.attempts_unknown > 0, "{report}");
}

#[test]
fn what_was_given_up_as_unknown_is_resolved_at_the_close() {
    let (_runtime, load) = stage(None, true);
    let too_short_for_a_retry = 3;
    let report = run(&Load { timeout_ms: too_short_for_a_retry, ..load });
    assert!(report.ok && report.refused > 0 && report.unknown > 0, "{report}");
}

/// At the close of a long run, the cluster would have forgotten the key.
#[test]
fn what_was_given_up_as_unknown_is_sent_again_while_trading_goes_on() {
    for rate in [0.0, 3_000.0] {
        let (_runtime, load, stand_in) = stage_in_view(None, true);
        let too_short_for_a_retry = 3;
        let load = Load { rate, timeout_ms: too_short_for_a_retry, ..load };
        let (mut settled_by_then, mut has_gone_on) = (None, false);
        let report = run_until(&load, |watch| {
            // The watch counts nothing that settles at the close.
            has_gone_on = stand_in.lock().has_seen_a_repeat()
                && *settled_by_then.get_or_insert(watch.settled()) < watch.settled();
            has_gone_on
        });
        assert!(report.ok && has_gone_on, "{report}");
    }
}

#[test]
fn each_lie_is_caught() {
    for (lie, finding) in [
        (Lie::LosesATrade, "not in"),
        (Lie::SettlesTwice, "not in"),
        (Lie::SkimsOneCent, "Cash is"),
        (Lie::DropsOneShare, "Shares("),
        (Lie::LeavesAHold, "holds are open"),
        (Lie::RejectsTheSolvent, "neither side can have been short"),
        (Lie::SettlesTheInsolvent, "lacked the"),
        (Lie::RefusesWhatItSaved, "not in"),
        (Lie::ForgetsAKey, "not in"),
        (Lie::ShowsAnOldSummary, "settled_count is 0"),
        (Lie::ShowsAnOldBalance, "Cash is"),
        (Lie::NamesAnOldBatch, "from batch 1,"),
        (Lie::ReopensABatch, "had been seen"),
        (Lie::Stalls, "stalled"),
        (Lie::ShowsNegativeCash, "is not an amount"),
        (Lie::ListsAnOldBatch, "batch 1 of kernel 1,"),
        (Lie::ListsAKernelTwice, "a kernel twice"),
        (Lie::LeavesOutTheHome, "leaves out the home"),
    ] {
        let reports = std::iter::repeat_with(|| {
            let (_runtime, load) = stage(Some(lie), false);
            // One at a time, so that no overlap excuses the lie.
            run(&Load { in_flight: Some(1), ..load })
        });
        // If this machine stalls for a whole timeout, the lie may be in an answer that nobody waited for.
        let report = reports.take(3).find(|report| report.unknown == 0).expect("a run in time");
        let named = report.findings.iter().any(|found| found.contains(finding));
        assert!(!report.ok && named, "{lie:?}: {report}");
    }
}

#[test]
fn lies_about_cash_and_about_funded_trades_are_caught() {
    for (lie, funding, copies, finding) in [
        (Lie::ShowsAnOldBalance, Funding::Exact, 1, "its cash is"),
        (Lie::ShowsNegativeCash, Funding::Thin, 3, "its cash is 18446744073709551611"),
        (Lie::RejectsTheFunded, Funding::Exact, 3, "funded for the whole run"),
        (Lie::RejectsTheFunded, Funding::Thin, 1, "neither side can have been short"),
    ] {
        let (_runtime, load) = stage(Some(lie), false);
        let load = Load { funding, reads: Reads::Skewed, skew: Skew::Clearing, ..paced(load) };
        let reports = if copies == 1 { vec![run(&load)] } else { run_copies(&load).into() };
        let findings: Vec<_> = reports.into_iter().flat_map(|report| report.findings).collect();
        assert!(findings.len() == 1 && findings[0].contains(finding), "{lie:?}: {findings:?}");
    }
}

#[test]
fn funding_that_follows_the_schedule_needs_a_rate() {
    for funding in [Funding::Exact, Funding::Thin] {
        let load = Load { funding, rate: 0.0, ..Load::against("http://127.0.0.1:1") };
        assert!(load.validate().unwrap_err().to_string().contains("need a --rate"));
    }
}

#[test]
fn copies_share_a_run_and_together_catch_what_none_could_alone() {
    let (_runtime, load) = stage(None, true);
    run_copies(&load).iter().for_each(|report| assert!(report.ok, "{report}"));

    for lie in [Lie::SkimsOneCent, Lie::DropsOneShare, Lie::LeavesAHold] {
        let (_runtime, load) = stage(Some(lie), false);
        let wrong = run_copies(&load).map(|report| report.wrong);
        assert_eq!(wrong.iter().sum::<u64>(), 1, "{lie:?}");
    }
}
