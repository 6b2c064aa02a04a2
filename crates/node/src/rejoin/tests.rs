//! What the model leaves out: patience, slow disks, the operator, and what a restart costs others.

use std::collections::VecDeque;

use crank_kernel::BatchIndex;

use super::*;

/// Replicas with fixed logs, on a network that keeps order. Node `n` is at place `n - 1`.
struct Group {
    members: Vec<Member>,
    boots: u64,
}

struct Member {
    rejoin: Rejoin,
    log: Log,
    is_up: bool,
    syncs: bool,
    directives: Vec<Directive>,
}

fn at(index: u64) -> Position {
    Position { term: index.min(1), index: BatchIndex(index) }
}

fn node(place: usize) -> NodeId {
    NodeId(place as u64 + 1)
}

impl Group {
    /// Each member's disk, and the length of its log. None has spoken yet.
    fn new(disks: &[(Disk, u64)]) -> Self {
        let boot = |(place, &(disk, length))| Member::boot(place, disks.len(), 0, disk, length);
        Self { members: disks.iter().enumerate().map(boot).collect(), boots: 0 }
    }

    fn running(lengths: &[u64]) -> Self {
        let disks: Vec<_> = lengths.iter().map(|&length| (Disk::Whole, length)).collect();
        let mut group = Self::new(&disks);
        group.tick(1);
        group.members.iter_mut().for_each(|member| member.directives.clear());
        group
    }

    fn restart(&mut self, place: usize, disk: Disk, length: u64) {
        self.boots += 1;
        self.members[place] = Member::boot(place, self.members.len(), self.boots, disk, length);
    }

    /// Ticks everyone who is up, delivers all that follows, and counts the messages.
    fn tick(&mut self, ticks: u8) -> usize {
        let (mut flying, mut count) = (VecDeque::new(), 0);
        for _ in 0..ticks {
            for (place, member) in self.members.iter_mut().enumerate() {
                if member.is_up {
                    member.rejoin.tick(&member.log);
                    flying.extend(member.obey(place));
                }
            }
            while let Some((from, to, hello)) = flying.pop_front() {
                count += 1;
                let member = &mut self.members[to];
                if member.is_up {
                    member.rejoin.handle(node(from), &hello, &member.log);
                    flying.extend(member.obey(to));
                }
            }
        }
        count
    }

    fn standing(&self, place: usize) -> String {
        self.members[place].rejoin.standing().to_string()
    }

    fn hears(&self, to: usize, from: usize) -> bool {
        let stamp = self.members[from].rejoin.stamp(node(to));
        self.members[to].rejoin.clone().accepts(node(from), stamp)
    }
}

impl Member {
    fn boot(place: usize, members: usize, boots: u64, disk: Disk, length: u64) -> Self {
        let founders: Vec<_> = (0..members).map(node).collect();
        let rejoin = Rejoin::new(node(place), Boot(boots * 10 + place as u64), disk);
        let log = Log {
            term: at(length).term,
            last: at(length),
            members: Arc::new(Members::founders(&founders)),
            committed: at(0),
            checkpoint: Some(at(0).index),
        };
        Self { rejoin, log, is_up: true, syncs: true, directives: Vec::new() }
    }

    fn obey(&mut self, place: usize) -> Vec<(usize, usize, Hello)> {
        while let Some(directive) = self.rejoin.poll_directive() {
            self.directives.push(directive.clone());
            match directive {
                Directive::MarkWhole if self.syncs => self.rejoin.marked(&self.log),
                _ => {}
            }
        }
        let hellos = std::iter::from_fn(|| self.rejoin.poll_hello(&self.log));
        hellos.map(|(to, hello)| (place, to.0 as usize - 1, hello)).collect()
    }
}

#[test]
fn a_restart_disturbs_only_the_restarted() {
    let mut group = Group::running(&[7; 5]);
    let old_stamp = group.members[4].rejoin.stamp(node(0));
    let in_flight = group.members[1].rejoin.stamp(node(0));
    group.restart(4, Disk::Whole, 7);
    let messages = group.tick(1);
    println!("a restart in a group of five takes {messages} messages");

    assert_eq!(group.standing(4), "caught up");
    for member in &group.members[..4] {
        assert!(member.directives.contains(&Directive::Forget(node(4))));
        assert!(member.directives.iter().all(|it| *it == Directive::Forget(node(4))));
    }
    assert!((0..5).all(|to| (0..5).all(|from| from == to || group.hears(to, from))));
    assert!(group.members[0].rejoin.accepts(node(1), in_flight));
    assert_eq!(group.tick(10), 0, "a group that has caught up is silent");
    assert!(!group.members[0].rejoin.accepts(node(4), old_stamp));
}

#[test]
fn three_of_four_are_enough_once_the_fourth_has_had_its_chance() {
    let mut group = Group::running(&[7; 5]);
    group.members[0].is_up = false;
    group.restart(4, Disk::Blank, 0);
    group.tick(1);
    let waiting = format!("abstains, as its disk may be old: has not heard from node 1; {REMEDY}");
    assert_eq!(group.standing(4), waiting);
    group.tick(PATIENCE_TICKS);
    assert_eq!(group.standing(4), "catching up to batch 7 of term 1");
    assert!(!group.members[4].rejoin.may_vote_for(at(6)));
    assert!(group.members[4].rejoin.may_vote_for(at(7)));
}

#[test]
fn a_group_that_has_run_is_never_founded_again() {
    let mut group = Group::new(&[(Disk::Blank, 0); 3]);
    for member in &mut group.members {
        member.log.members = Arc::default();
        member.rejoin.hint(&[0, 1, 2].map(node));
    }
    group.tick(100);
    assert!((0..3).all(|place| group.standing(place).starts_with("is blank")));
}

#[test]
fn what_only_a_learner_holds_sets_no_floor() {
    let mut group =
        Group::new(&[(Disk::Whole, 7), (Disk::Whole, 7), (Disk::Whole, 7), (Disk::Whole, 9)]);
    let members =
        Members::founders(&[0, 1, 2].map(node)).aim(BatchIndex(5), 1, &[0, 1, 3].map(node));
    for member in &mut group.members {
        member.log.members = Arc::new(members.clone());
        member.rejoin.hint(&members.wanted);
    }
    group.tick(1);
    assert!((0..4).all(|place| group.standing(place) == "caught up"));
}

#[test]
fn a_floor_that_only_a_demoted_member_may_reach_waits_for_it_and_names_the_remedy() {
    let without = Members::founders(&[0, 1, 2].map(node)).demote(BatchIndex(1), node(2));
    let without = Arc::new(without.leave_joint(BatchIndex(2)));
    let mut group = Group::running(&[9, 9, 9]);
    group.members[2].is_up = false;
    for place in [1, 0] {
        group.restart(place, Disk::Whole, 7);
        group.members.iter_mut().for_each(|member| member.log.members = Arc::clone(&without));
        group.tick(100);
    }
    let reason = format!("catching up to batch 9 of term 1, which only node 3 may hold; {REMEDY}");
    assert!((0..2).all(|place| group.standing(place) == reason), "{}", group.standing(0));

    group.restart(2, Disk::Blank, 0);
    group.tick(5);
    assert!((0..2).all(|place| group.standing(place) == "caught up"));
}

#[test]
fn a_lone_damaged_disk_is_not_a_new_group() {
    let mut group = Group::new(&[(Disk::Damaged, 0)]);
    group.tick(100);
    assert!(group.standing(0).starts_with("shut"));
}

#[test]
fn a_commit_that_was_heard_of_outlives_every_copy_of_it() {
    let mut group = Group::running(&[7, 7, 7]);
    (group.members[0].log.last, group.members[0].log.committed) = (at(9), at(9));
    group.restart(1, Disk::Whole, 7);
    group.tick(1);
    group.restart(0, Disk::Whole, 7);
    group.tick(100);
    assert_eq!(group.standing(0), "shut: batch 9 was committed, but the furthest log ends at 7");
    assert!(!group.members[1].rejoin.may_vote_for(at(7)));
}

#[test]
fn a_new_group_waits_for_its_slowest_disk() {
    let mut group = Group::new(&[(Disk::Blank, 0); 3]);
    group.members[2].syncs = false;
    group.tick(100);
    assert!(group.members.iter().all(|member| !member.rejoin.has_joined()));

    group.members[2].syncs = true;
    let slowest = &mut group.members[2];
    slowest.rejoin.marked(&slowest.log);
    group.tick(1);
    assert!((0..3).all(|place| group.standing(place) == "caught up"));
}

#[test]
fn an_answer_from_before_a_commit_is_no_evidence_that_it_is_lost() {
    let mut group = Group::running(&[5, 5, 5]);
    group.restart(2, Disk::Whole, 5);
    let restarted = &mut group.members[2];
    restarted.rejoin.tick(&restarted.log);
    let (mut flying, mut length) = (VecDeque::from(restarted.obey(2)), 5);
    while let Some((from, to, hello)) = flying.pop_front() {
        let member = &mut group.members[to];
        member.rejoin.handle(node(from), &hello, &member.log);
        flying.extend(member.obey(to));
        // For a while node 1 commits a batch after each answer, and node 2 knows it by hearsay.
        if to == 0 && length < 15 {
            length += 1;
            (group.members[0].log.last, group.members[1].log.committed) = (at(length), at(length));
        }
        assert!(!group.standing(2).starts_with("shut"), "{}", group.standing(2));
    }
    assert!(group.members[2].rejoin.has_joined());
}

#[test]
fn a_peer_that_was_superseded_is_forgotten_and_its_testimony_dropped() {
    let mut group = Group::running(&[5, 5, 5]);
    group.members[0].rejoin.doubt(node(2));
    assert_eq!(group.members[0].rejoin.poll_directive(), Some(Directive::Forget(node(2))));
    assert!(!group.hears(0, 2) && group.hears(0, 1));

    // An old copy hears the replaced process first, and only then the peer that knows better.
    group.members[1].is_up = false;
    group.restart(0, Disk::Whole, 1);
    group.tick(5);
    group.members[0].rejoin.doubt(node(2));
    (group.members[1].is_up, group.members[2].is_up) = (true, false);
    group.tick(5);
    assert!(group.standing(0).contains("has not heard from node 3;"), "{}", group.standing(0));
}

#[test]
fn a_lost_majority_stays_shut() {
    let mut group = Group::new(&[(Disk::Whole, 7), (Disk::Blank, 0), (Disk::Damaged, 0)]);
    group.tick(100);
    let reason = "shut: the disks of nodes 2, 3 are blank or damaged, so committed batches after 7 \
                  may be lost";
    assert!((0..3).all(|place| group.standing(place) == reason));
}
