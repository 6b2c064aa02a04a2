//! A machine is suspended for a minute beside a dead one, and one of the two that are left restarts.

use crank_kernel::KernelId;
use crank_node::NodeId;

use super::Stage;
use super::slow_links::tidewater;
use crate::Death;
use crate::shape::ms;

const SLEEPER: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);
const LINK: [(NodeId, NodeId); 2] = [(SLEEPER, OTHER), (OTHER, SLEEPER)];

/// The leader is about to wake, with no connection, and its wall clock has lost so much.
fn after_a_sleep(lost_ms: i64) -> Stage {
    let mut stage = Stage::of_three(&tidewater());
    stage.world.stop(NodeId(3), Death::Killed);
    stage.wait(ms(5_000));
    stage.assert_takes_calls();
    stage.world.cut(&LINK.into());
    stage.world.pause(SLEEPER, true);
    stage.wait(ms(60_000));
    stage.world.set_clock(SLEEPER, -lost_ms);
    stage
}

fn restart(stage: &mut Stage, node: NodeId) {
    stage.world.stop(node, Death::Killed);
    stage.world.start(node);
}

fn assert_no_batch_was_late(stage: &Stage) {
    let late_ms = stage.world.judge.worst_lateness_ms(KernelId(0));
    assert!(late_ms < 1_000, "a batch was late, by {late_ms} ms");
}

/// A client reaches it before its follower does.
fn the_sleeper_restarts(lost_ms: i64) {
    let mut stage = after_a_sleep(lost_ms);
    stage.world.resume(SLEEPER);
    stage.open_with(SLEEPER, 0);
    restart(&mut stage, SLEEPER);
    stage.world.mend(&LINK.into());
    stage.wait(ms(10_000));
    stage.assert_takes_calls();
    assert_no_batch_was_late(&stage);
}

#[test]
fn a_sleeper_that_restarts_has_no_late_batch_to_commit() {
    the_sleeper_restarts(0);
}

/// See `journal/bugs/k33-sleeper-commits-late-batches.md`.
#[test]
#[should_panic(expected = "a batch was late")]
fn nor_has_one_whose_clocks_both_stood_still() {
    the_sleeper_restarts(60_000);
}

/// See `journal/bugs/k120-late-time-looks-like-a-fast-clock.md`.
#[test]
#[should_panic(expected = "a batch was late")]
fn a_sleeper_whose_clocks_both_stood_still_does_not_set_the_time_of_one_that_has_restarted() {
    let mut stage = after_a_sleep(60_000);
    restart(&mut stage, OTHER);
    stage.world.mend(&LINK.into());
    stage.world.resume(SLEEPER);
    stage.wait(ms(10_000));
    stage.open_with(SLEEPER, 0);
    assert_no_batch_was_late(&stage);
}

#[test]
fn a_step_of_both_wall_clocks_during_a_failover_is_taken_for_no_snapshot() {
    for pause_ms in [0, 20, 200] {
        let mut stage = Stage::of_three(&tidewater());
        stage.assert_takes_calls();
        stage.world.stop(NodeId(1), Death::PowerLoss);
        stage.wait(ms(pause_ms));
        [2, 3].into_iter().for_each(|node| stage.world.set_clock(NodeId(node), 4_000));
        stage.wait(ms(15_000));
        assert_eq!(stage.status().matches("Serving").count(), 2, "{}", stage.status());
    }
}
