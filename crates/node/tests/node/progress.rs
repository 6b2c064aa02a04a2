//! A leader that gets nowhere says so, and gives way.

use crank_kernel::Command;
use crank_node::{Operation, ReplicaState, Reply};

use crate::group::{Group, NODES, call};

fn command() -> Operation {
    Operation::Command(Command::AdoptRules { rules: 1 })
}

/// No replica claims to serve, and each says why. Then node 1 steps down, and another takes input.
#[track_caller]
fn is_reported_and_gives_way(mut group: Group, status_words: &str, remark_words: &str) {
    group.wait_until("every replica says why it does not serve", |group| {
        NODES.into_iter().map(|node| group.status(node)).all(|status| {
            status.state != ReplicaState::Serving
                && status.reason.is_some_and(|reason| reason.contains(status_words))
        })
    });
    group.wait_until("another node leads", |group| {
        let status = group.status(NODES[2]);
        status.state == ReplicaState::Serving && status.leader.is_some_and(|it| it != NODES[0])
    });
    let mut remarks = group.remarks.iter().filter(|(node, _)| *node == NODES[0]);
    assert!(remarks.any(|(_, it)| it.to_string().contains(remark_words)), "{:?}", group.remarks);
    assert!(matches!(group.perform(NODES[2], command()), Reply::Done(_)));
}

#[test]
fn a_leader_whose_batch_never_arrives_steps_down() {
    let mut group = Group::start();
    group.frame_bytes = 100_000;
    group.ask(NODES[0], call(|it| it.argument = vec![0; 200_000].into()));
    is_reported_and_gives_way(group, "has saved its last batch", "steps down");
}

#[test]
fn a_leader_whose_kernel_does_not_run_steps_down() {
    let mut group = Group::start();
    group.frozen = Some(NODES[0]);
    group.ask(NODES[0], command());
    is_reported_and_gives_way(group, "has agreed on its last batch", "steps down");
}

#[test]
fn only_a_leaders_kernel_gets_its_next_batch_ahead_of_the_poll() {
    let runs_ahead = |slow| {
        let mut group = Group::start();
        group.slow = Some(slow);
        for _ in 0..2 {
            group.ask(NODES[0], command());
            group.pass(std::time::Duration::from_millis(10));
        }
        let runs = group.end_slow_run();
        group.slow = None;
        group.wait_until("both are done", |group| group.replies.len() == 2);
        runs
    };
    assert_eq!([NODES[0], NODES[1]].map(runs_ahead), [1, 0]);
}

#[test]
fn only_the_map_changes_while_disks_are_short_of_room() {
    for is_control in [false, true] {
        let mut group = Group::start();
        group.is_control = is_control;
        NODES.into_iter().for_each(|node| group.boot(node));
        group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
        NODES.into_iter().for_each(|node| group.post(node, crank_node::Event::DiskFull(true)));
        let reply = group.perform(NODES[2], command());
        assert_eq!(matches!(reply, Reply::Done(_)), is_control, "{reply:?}");
    }
}

#[test]
fn a_kernel_that_refuses_input_for_lack_of_room_says_so_and_names_the_disks() {
    let mut group = Group::start();
    let fill = |group: &mut Group, is_full| {
        NODES[..2].iter().for_each(|&node| group.post(node, crank_node::Event::DiskFull(is_full)));
    };
    fill(&mut group, true);
    group.pass(std::time::Duration::from_secs(10));
    assert!(matches!(group.perform(NODES[2], command()), Reply::Refused(_)));
    for node in NODES {
        let status = group.status(node);
        assert!(status.state != ReplicaState::Serving && status.answers, "{status:?}");
        let reason = status.reason.unwrap();
        assert!(reason.contains("its disks are full; free some room"), "{reason}");
        assert_eq!(reason.contains("this node's disk"), node != NODES[2], "{reason}");
    }
    fill(&mut group, false);
    group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
}

#[test]
fn batches_say_short_for_any_member_and_full_only_for_the_leader_or_a_majority() {
    use crank_kernel::Memory::{Enough, Full, Short};
    let mut group = Group::start();
    for (levels, expected) in [
        ([Enough, Enough, Short], Short),
        ([Enough, Full, Enough], Short),
        ([Enough, Full, Full], Full),
        ([Full, Enough, Enough], Full),
        ([Enough, Enough, Enough], Enough),
    ] {
        for (node, level) in NODES.into_iter().zip(levels) {
            group.post(node, crank_node::Event::Memory(level));
        }
        group.pass(std::time::Duration::from_secs(1));
        assert!(matches!(group.perform(NODES[2], command()), Reply::Done(_)));
        let last = group.tail(NODES[0]).unwrap().pop().unwrap();
        assert_eq!(crank_kernel::Batch::decode(&last.batch).unwrap().memory, expected);
    }
}

#[test]
fn a_notice_from_before_its_demotion_does_not_make_a_member_say_that_it_serves() {
    let (mut group, ms) = (Group::start(), std::time::Duration::from_millis);
    group.kill(NODES[2]);
    group.backlog = Some(Vec::new());
    group.pass(ms(300));
    let late = group.backlog.take().unwrap();
    group.wait_until("it is demoted", |group| group.status(NODES[0]).members.demoted.is_some());
    group.cut = Some([NODES[0], NODES[2]]);
    group.resume(NODES[2]);
    late.into_iter().for_each(|(to, event)| group.post(to, event));
    group.pass(ms(10));
    assert_ne!(group.status(NODES[2]).state, ReplicaState::Serving);
    group.cut = None;
    group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
}

#[test]
fn a_follower_that_stays_one_batch_behind_answers_but_is_not_level() {
    let (mut group, node) = (Group::start(), NODES[2]);
    group.wait_until("all are level", |group| NODES.iter().all(|&it| group.is_level(it)));
    group.slow = Some(node);
    group.perform(NODES[0], crate::group::call(|_| {}));
    group.wait_until("it is not level", |group| !group.is_level(node));
    assert!(group.status(node).answers && group.is_level(NODES[1]));
    group.slow = None;
    group.wait_until("it is level", |group| group.is_level(node));
}

#[test]
fn a_kernel_shuts_when_word_of_lost_batches_comes_late() {
    let mut group = Group::start();
    let tell = |group: &mut Group, ahead| {
        let batch = crank_kernel::BatchIndex(group.status(NODES[0]).committed.0 + ahead);
        let word = || crank_node::Event::Reached(crate::group::KERNEL, (Default::default(), batch));
        NODES.into_iter().for_each(|node| group.post(node, word()));
    };
    tell(&mut group, 0);
    group.pass(std::time::Duration::from_secs(5));
    assert!(group.is_served_by(NODES[0]));
    tell(&mut group, 10);
    group.wait_until("it is shut", |group| {
        let all = NODES.map(|node| group.status(node));
        all.iter().filter(|it| it.shut).count() > 1 && all.iter().all(|it| it.leader.is_none())
    });
    assert!(matches!(group.perform(NODES[2], command()), Reply::Refused(_)));
}
