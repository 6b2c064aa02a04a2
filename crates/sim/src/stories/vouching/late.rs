//! A vouch that arrives in a later outage.

use super::*;

/// The same order arrives again, when the kernel has been reopened and has then lost its majority.
#[test]
fn a_vouch_that_is_repeated_in_a_later_outage_does_nothing() {
    let mut stage = Stage::with_checkpoints(3);
    stage.wipe_majority();
    stage.list(1);
    stage.vouch_as_listed(1);
    stage.wait(ms(10_000));
    stage.open_firm();
    stage.world.stop(NODES[2], Death::Killed);
    stage.world.stop(NODES[1], Death::Killed);
    stage.world.start(NODES[1]);
    stage.wait(ms(3_000));
    stage.vouch_as_listed(1);
    stage.wait(ms(10_000));
    assert!(stage.world.leader(KERNEL).is_none(), "it went on: {}", stage.status());
}

/// Only one disk is lost this time. The operator has merely asked what a vouch would give up.
#[test]
fn nor_does_it_give_up_a_confirmed_request_under_a_later_list() {
    let mut stage = Stage::with_checkpoints(3);
    stage.wipe_majority();
    stage.list(1);
    stage.vouch_as_listed(1);
    stage.wait(ms(10_000));
    stage.world.stop(NODES[0], Death::Killed);
    stage.wait(ms(1_000));
    let open = call("firm/late", "open", json!({"cash": 7, "holdings": {}}));
    assert_eq!(stage.call(Node(NODES[1]), open, None), "firm/late open: done");
    NODES[1..].iter().for_each(|&node| stage.world.stop(node, Death::Killed));
    stage.world.swap_disk(NODES[1], Disk::default());
    NODES[..2].iter().for_each(|&node| stage.world.start(node));
    stage.wait(ms(3_000));
    stage.list(2);
    stage.vouch_as_listed(1);
    stage.wait(ms(10_000));
    stage.world.start(NODES[2]);
    stage.wait(ms(30_000));
    let balance = call("firm/late", "balance", Value::Null);
    assert_eq!(stage.read(Node(NODES[0]), &balance, "cash", false), "firm/late cash at n1: 7");
}

/// Seed 85012594 found this on `96095e44`, where no operator vouched for that kernel.
#[test]
fn a_kernel_reopens_after_most_new_voters_were_wiped_as_the_joint_step_began() {
    let mut stage = Stage::with_checkpoints(6);
    let leader = stage.world.leader(KERNEL).unwrap();
    stage.world.place(KERNEL, [4, 5, 6].map(NodeId).to_vec());
    stage.world.shape.node_ids().for_each(|node| stage.world.inform(node));
    stage.wait_until(leader, |status| status.voters.len() == 6);
    for node in [4, 5].map(NodeId) {
        stage.world.stop(node, Death::PowerLoss);
        stage.world.swap_disk(node, Disk::default());
    }
    stage.wait(ms(3_000));
    [4, 5].into_iter().for_each(|node| stage.world.start(NodeId(node)));
    stage.place([1, 2, 4]);
    assert!(stage.status().contains("shut: the disks of nodes 4, 5"), "{}", stage.status());
    stage.world.judge.replicas.may_be_left_out = true;
    stage.vouch();
    stage.assert_all_recover();
}
