//! At a split actor, `cancel` stops its own timer or fails. It never misses that, or stops another.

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

#[test]
fn a_timer_is_cancelled_at_the_part_that_set_it_and_every_other_part_fails() {
    let mut stage = Stage::new();
    let assert_fails = |fate: Fate| assert!(fate.failure().message.contains("another part"));
    let at_home = promise(&mut stage, 1);
    stage.run("split");
    let at_branches = [0, 1, 2].map(|kernel| promise(&mut stage, kernel));
    for kernel in 0..3 {
        assert_fails(retract(&mut stage, kernel, at_home));
        assert_fails(retract(&mut stage, kernel, at_branches[(kernel + 1) % 3]));
    }
    stage.run("merge");
    at_branches.into_iter().for_each(|timer| assert_fails(retract(&mut stage, 1, timer)));
    let twice = |stage: &mut Stage, kernel, timer| {
        [(); 2].map(|()| decode::<bool>(retract(stage, kernel, timer).bytes()))
    };
    assert_eq!(twice(&mut stage, 1, at_home), [true, false]);
    stage.run("split");
    for (kernel, timer) in at_branches.into_iter().enumerate() {
        assert_eq!(twice(&mut stage, kernel, timer), [true, false]);
    }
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

/// K82.
#[test]
#[should_panic(expected = "another part")]
fn a_timer_can_be_cancelled_after_a_split() {
    let mut stage = Stage::new();
    let timer = promise(&mut stage, 1);
    stage.run("split");
    retract(&mut stage, 1, timer).bytes();
}
