//! A recovery redoes the oracle's programs just as they ran.

use crank_oracle::{App, Feature, Loss, Story, recover, shrink};
use rayon::prelude::*;

/// How many failures are shrunk and traced.
const SHOWN_MAX: usize = 5;

fn check_seeds(loss: Loss, seeds: u64) {
    check_drawn(loss, seeds, |seed| Story::draw(seed, &Feature::all(), None));
}

/// `RECOVERY_SEEDS=FIRST..END` tries others.
fn check_drawn(loss: Loss, seeds: u64, draw: fn(u64) -> Story) {
    let given = std::env::var("RECOVERY_SEEDS").ok();
    let given = given.as_ref().and_then(|it| it.split_once(".."));
    let seeds = given.map_or(0..seeds, |it| it.0.parse().unwrap()..it.1.parse().unwrap());
    let app = App::build();
    let run = |seed| (seed, recover(&app, &draw(seed), (loss, seed), false));
    let results: Vec<_> = seeds.clone().into_par_iter().map(run).collect();
    let failures =
        Vec::from_iter(results.iter().filter_map(|(seed, it)| Some((*seed, it.as_ref().err()?))));
    for &(seed, violation) in failures.iter().take(SHOWN_MAX) {
        let check = |it: &Story, is_traced| recover(&app, it, (loss, seed), is_traced).map(drop);
        let story = draw(seed);
        let (story, violation) = shrink((story, violation.clone()), |it| check(it, false));
        println!("# Seed {seed}, shrunk.\n{}\n{story}", story.placement());
        _ = check(&story, true);
        println!("{violation}");
    }
    let failures = Vec::from_iter(failures.iter().map(|(seed, it)| (seed, it.rule)));
    assert_eq!(failures, []);
    let reports = || results.iter().flat_map(|it| &it.1);
    let [redone, changed, differing, passes] = [
        reports().map(|it| it.0.redone).sum::<usize>(),
        reports().map(|it| it.0.changed.len()).sum(),
        reports().map(|it| it.0.differing.len()).sum(),
        reports().map(|it| it.1).max().unwrap(),
    ];
    println!(
        "{redone} requests are redone, {changed} change and {differing} differ, in at most {passes} passes"
    );
    assert!(redone >= results.len());
}

#[test]
fn nothing_changes_if_the_cut_is_forced_back_with_every_log_intact() {
    check_seeds(Loss::Nothing, 500);
}

#[test]
fn nor_does_it_in_a_second_recovery() {
    check_seeds(Loss::NothingTwice, 300);
}

#[test]
fn every_answer_stands_or_is_listed_if_batches_are_lost() {
    check_seeds(Loss::Batches, 200);
}

/// Sagas and waits for funds are left to the other tests, since [some are not redone exactly](every_story_is_redone_exactly).
#[test]
fn chains_of_forwards_are_redone_just_as_they_ran() {
    let draw = |seed| {
        Story::draw(seed, &(&Feature::all() - &[Feature::Sagas, Feature::Waits].into()), None)
            .with_relays()
    };
    check_drawn(Loss::Nothing, 300, draw);
    check_drawn(Loss::NothingTwice, 100, draw);
    check_drawn(Loss::Batches, 100, draw);
}

fn check_story(story: &Story, seed: u64) {
    recover(&App::build(), story, (Loss::Nothing, seed), false)
        .map_err(|it| it.to_string())
        .unwrap();
}

fn check_seed(seed: u64) {
    check_story(&Story::draw(seed, &Feature::all(), None), seed);
}

#[test]
fn a_refusal_is_recalled_though_its_part_has_dropped_that_call_and_served_another() {
    check_seed(10_179);
}

#[test]
fn a_workflows_change_waits_again_if_it_first_did() {
    check_seed(11_056);
}

#[test]
fn a_transaction_that_is_open_at_the_cut_passes_a_vat_that_was_paused_after_its_vote() {
    check_seed(11_432);
}

#[test]
fn a_reply_is_compared_though_it_has_met_a_lock_in_the_redo() {
    let story = "kernels 2
        network 733
        cell c9
        purse p7 9
        at 0 r1 run p7 call p7 { near p7 { call c9 { emit } } }
        at 0 r2 saga c9 work p7";
    check_story(&story.parse().unwrap(), 13_442);
}

#[test]
fn a_transaction_that_falls_asleep_after_the_cut_is_woken_for_its_turn() {
    let story = "kernels 2
        network 303
        purse p17 8
        purse p18 3
        at 0 r13 run p17 call p18 { add -5 wait 247 }
        at 0 cancel r13";
    check_story(&story.parse().unwrap(), 12_757);
}

/// Its handler runs at a branch now, and is refused after a wait.
#[test]
fn a_debit_that_is_no_longer_made_is_listed() {
    let story = Story::draw(13_406, &Feature::all(), None);
    let rule =
        recover(&App::build(), &story, (Loss::Nothing, 13_406), false).err().map(|it| it.rule);
    assert!(rule.is_none_or(|it| it.ends_with("reports something")), "{rule:?}");
}

#[test]
fn a_pause_follows_a_moved_request_that_had_passed_its_vat() {
    let story = "kernels 3
        network 1070 storms
        cell c6
        cell c7
        cell c8
        cell c9
        purse p6 81354
        purse p7 3
        at 61 r3 run c9 transfer leg p7 p6 29052
        at 73 r5 run p6 plain c6 call c6
        at 138 r8 run p6 transfer leg p6 p7 3 wait 3
        at 140 pause c6 5
        at 140 down 0 10
        at 158 r10 run p6 transfer leg p7 p6 12711
        at 198 r14 run p6 call c9 { call c9 { call c7 swap 2 } }
        at 199 r15 run c8 try transfer leg p6 p7 19572 wait 23 call c9 { call c9 { set } transfer leg p6 p6 34098 }
        at 262 deploy
        at 345 down 2 60
        at 388 r25 run p7 call c9 { set call c7 }
        at 437 r27 run c7 call c9 { set }
        at 509 deploy
        at 556 down 1 12
        at 605 down 1 29
        at 708 deploy
        at 781 r41 run p6 transfer leg p6 p7 2
        at 867 pause c7 110";
    check_story(&story.parse().unwrap(), 11_432);
}

/// This is expected to fail. See `journal/bugs/redo-revokes-one-in-a-thousand.md`.
#[test]
#[should_panic(expected = "is not redone exactly")]
fn every_story_is_redone_exactly() {
    let app = App::build();
    let story = |seed| Story::draw(seed, &Feature::all(), None);
    let is_inexact =
        |&seed: &u64| recover(&app, &story(seed), (Loss::Nothing, seed), false).is_err();
    if let Some(seed) = (10_000..30_000).par_bridge().find_any(is_inexact) {
        panic!("seed {seed} is not redone exactly");
    }
}
