//! A recovery redoes the oracle's programs just as they ran.

use crank_oracle::{App, Feature, Loss, Story, recover};
use rayon::prelude::*;

/// `RECOVERY_SEEDS=FIRST..END` tries others.
fn check_seeds(loss: Loss, seeds: u64) {
    let given = std::env::var("RECOVERY_SEEDS").ok();
    let given = given.as_ref().and_then(|it| it.split_once(".."));
    let seeds = given.map_or(0..seeds, |it| it.0.parse().unwrap()..it.1.parse().unwrap());
    let app = App::build();
    let run = |seed| (seed, recover(&app, &Story::draw(seed, &Feature::all(), None), (loss, seed), false));
    let results: Vec<_> = seeds.clone().into_par_iter().map(run).collect();
    let failures =
        Vec::from_iter(results.iter().filter_map(|(seed, it)| Some((*seed, it.as_ref().err()?))));
    let story = |seed| Story::draw(seed, &Feature::all(), None).to_string();
    if let Some((seed, violation)) = failures.iter().min_by_key(|it| story(it.0).len()) {
        let all =
            String::from_iter(failures.iter().map(|(seed, it)| format!("{seed}: {}\n", it.rule)));
        panic!("{all}The shortest is seed {seed}:\n{}\n{violation}", story(*seed));
    }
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
    check_seeds(Loss::Nothing, 2000);
}

#[test]
fn nor_does_it_in_a_second_recovery() {
    check_seeds(Loss::NothingTwice, 200);
}

#[test]
fn every_answer_stands_or_is_listed_if_batches_are_lost() {
    check_seeds(Loss::Batches, 200);
}
