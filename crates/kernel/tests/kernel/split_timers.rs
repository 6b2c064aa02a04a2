//! At a split actor, `cancel` stops its timer at whichever part has set it, and its answer is true.

use std::collections::BTreeSet;

use crate::added_splits::Stage;
use crate::cluster::decode;
use crate::fate::Fate;

fn promise(stage: &mut Stage, kernel: usize) -> u64 {
    decode(stage.cluster.call(&stage.givers[kernel], "promise", &stage.id).bytes())
}

fn retract(stage: &mut Stage, kernel: usize, timer: u64) -> Fate {
    stage.cluster.call(&stage.givers[kernel], "retract", &(&stage.id, timer))
}

fn cancels_twice(stage: &mut Stage, kernel: usize, timer: u64) -> [bool; 2] {
    [(); 2].map(|()| decode(retract(stage, kernel, timer).bytes()))
}

#[test]
fn a_timer_is_cancelled_from_any_part_after_a_split_or_a_merge() {
    let mut stage = Stage::new();
    let at_home = [1; 3].map(|kernel| promise(&mut stage, kernel));
    stage.run("split");
    let [first, second] = [(); 2].map(|()| [0, 1, 2].map(|kernel| promise(&mut stage, kernel)));
    for kernel in 0..3 {
        assert_eq!(cancels_twice(&mut stage, kernel, at_home[kernel]), [true, false]);
        assert_eq!(cancels_twice(&mut stage, kernel, first[(kernel + 1) % 3]), [true, false]);
    }
    stage.run("merge");
    for timer in second {
        assert_eq!(cancels_twice(&mut stage, 1, timer), [true, false]);
    }
    stage.cluster.pass_time(60_000);
    assert_eq!(stage.coins(), (0, 0));
}

#[test]
fn a_cancel_that_races_with_its_timer_says_yes_exactly_if_that_does_not_fire() {
    let mut answers = BTreeSet::new();
    for steps in 0..12 {
        let mut stage = Stage::new();
        stage.run("split");
        let timer = promise(&mut stage, 2);
        stage.cluster.time.0 += 59_993;
        (0..steps).for_each(|_| stage.cluster.step());
        let is_cancelled: bool = decode(retract(&mut stage, 1, timer).bytes());
        stage.cluster.pass_time(1_000);
        assert_eq!(stage.coins(), (0, u64::from(!is_cancelled)));
        answers.insert(is_cancelled);
    }
    assert_eq!(answers.len(), 2);
}

#[test]
fn a_workflows_cancel_of_another_parts_timer_commits_or_fails_with_its_crank() {
    let mut stage = Stage::new();
    stage.run("split");
    let timer = promise(&mut stage, 2);
    stage.cluster.call(&stage.purse(), "cancel_later", &(timer, true)).failure();
    assert!(decode::<bool>(
        stage.cluster.call(&stage.purse(), "cancel_later", &(timer, false)).bytes()
    ));
    stage.cluster.pass_time(60_000);
    assert_eq!(stage.coins(), (0, 0));
}

#[test]
fn no_two_parts_give_their_timers_the_same_number() {
    let mut stage = Stage::new();
    stage.run("split");
    let mut numbers = BTreeSet::new();
    for _ in 0..20 {
        let at_home = decode(stage.cluster.call(&stage.purse(), "add_later", &()).bytes());
        assert!(numbers.insert(at_home));
        (0..3).for_each(|kernel| assert!(numbers.insert(promise(&mut stage, kernel))));
    }
}
