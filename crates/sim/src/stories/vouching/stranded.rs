//! A survivor that is no longer wanted, and whose log goes on from a checkpoint that it had yet to fetch.

use super::*;

const LEARNER: NodeId = NodeId(4);

/// Node 4 has joined and has batches, but no files. It is wanted no more, and every other disk is lost.
fn strand() -> (Stage, Disk) {
    let mut stage = Stage::with_checkpoints(4);
    stage.world.place(KERNEL, [1, 2, 4].map(NodeId).to_vec());
    stage.world.shape.node_ids().for_each(|node| stage.world.inform(node));
    while stage.world.copy_disk(LEARNER).logs.get(&KERNEL).is_none_or(|it| it.entries.is_empty()) {
        assert!(stage.world.now() < PATIENCE * 10, "{}", stage.status());
        stage.wait(Duration::from_micros(100));
    }
    stage.world.judge.adjourned = true;
    stage.world.shape.node_ids().for_each(|node| stage.world.stop(node, Death::Killed));
    let backup = stage.world.copy_disk(NODES[0]);
    let disk = Disk { files: BTreeMap::new(), ..stage.world.copy_disk(LEARNER) };
    stage.world.swap_disk(LEARNER, disk);
    NODES.into_iter().for_each(|node| stage.world.swap_disk(node, Disk::default()));
    stage.world.shape.node_ids().for_each(|node| stage.world.start(node));
    stage.place([1, 2, 3]);
    stage.vouch();
    stage.wait(ms(30_000));
    assert!(stage.world.leader(KERNEL).is_none(), "it went on: {}", stage.status());
    assert!(stage.status().contains("has found none"), "{}", stage.status());
    assert_eq!(stage.world.stranded(KERNEL), [LEARNER]);
    (stage, backup)
}

#[test]
fn a_stranded_learner_is_not_given_up_unasked_so_a_disk_that_comes_back_saves_the_kernel() {
    let (mut stage, backup) = strand();
    stage.world.stop(NODES[0], Death::Killed);
    stage.world.swap_disk(NODES[0], backup);
    stage.world.start(NODES[0]);
    stage.wait(ms(10_000));
    stage.vouch();
    reopens(stage);
}

#[test]
fn a_kernel_reopens_once_its_stranded_learner_is_stopped() {
    let (mut stage, _) = strand();
    stage.world.stop(LEARNER, Death::Killed);
    stage.wait(ms(3_000));
    stage.vouch();
    stage.wait(ms(30_000));
    assert_eq!(stage.status().matches("Serving").count(), 3, "{}", stage.status());
}
