//! A door that has missed a revocation changes nothing, and is told nothing of actors by a leader that knows better.

use std::time::Duration;

use crank_kernel::{ActorId, BatchIndex, Code, Query};
use crank_node::{Event, Freshness, Operation, Reply};

use crate::group::{Group, NODES, call};

/// The kernel's own refusal, of an unknown type, shows that a call has reached it.
fn code(reply: Reply) -> Code {
    let Reply::Refused(problem) = reply else { panic!("{reply:?}") };
    problem.code
}

#[test]
fn a_leader_refuses_what_a_door_admitted_before_it_heard_of_an_old_revocation() {
    let (mut group, [leader, _, door]) = (Group::start(), NODES);
    group.post(leader, Event::Revoked(7));
    assert_eq!(code(group.perform(door, call(|_| {}))), Code::UnknownType);

    let rounds = std::cell::Cell::new(0);
    group.wait_until("ten seconds have passed", |_| rounds.replace(rounds.get() + 1) == 1000);
    let before = group.status(leader).committed;
    // It hears of the revocation just after it has admitted the call, as when a cut ends.
    group.replies.clear();
    group.ask(door, call(|_| {}));
    group.post(door, Event::Revoked(7));
    group.wait_until("there is a reply", |group| !group.replies.is_empty());
    assert_eq!(code(group.replies.remove(0)), Code::Unavailable);
    assert_eq!(group.status(leader).committed, before);

    assert_eq!(code(group.perform(door, call(|_| {}))), Code::UnknownType);
}

fn view() -> Query {
    Query::View {
        principal: String::new(),
        actor: ActorId::new("firm", "a"),
        view: "balance".into(),
        argument: Default::default(),
    }
}

#[test]
fn a_leader_shows_such_a_door_no_actor_but_lets_it_catch_up() {
    let (mut group, [leader, _, door]) = (Group::start(), NODES);
    let read = |query| Operation::Read(query, Freshness::Linearizable);
    group.post(leader, Event::Revoked(7));
    group.pass(Duration::from_secs(10));
    for query in [view(), Query::DeadLetters { after: 0 }, Query::Stalled { after: 0 }] {
        assert_eq!(code(group.perform(door, read(query))), Code::Unavailable);
    }
    assert!(matches!(group.perform(door, read(Query::Registry { after: 0 })), Reply::Read(..)));

    group.post(door, Event::Revoked(7));
    assert!(matches!(group.perform(door, read(view())), Reply::Read(..)));
}

/// Such a door's own replica goes on getting new batches.
#[test]
fn a_follower_shows_such_a_door_no_actor_either() {
    let (mut group, [leader, _, door]) = (Group::start(), NODES);
    let read = || Operation::Read(view(), Freshness::AtLeast(BatchIndex(0)));
    group.post(leader, Event::Revoked(7));
    group.pass(Duration::from_secs(10));
    assert_eq!(code(group.perform(door, read())), Code::Unavailable);

    group.post(door, Event::Revoked(7));
    assert!(matches!(group.perform(door, read()), Reply::Read(..)));
}

#[test]
fn a_leader_reads_no_split_actor_for_such_a_door() {
    let (mut group, [leader, _, door]) = (Group::start(), NODES);
    group.post(leader, Event::Revoked(7));
    group.pass(Duration::from_secs(10));
    let combined = Operation::Read(view(), Freshness::Combined(Duration::from_secs(1)));
    let (actor, view) = (ActorId::new("firm", "a"), "balance".into());
    let branch = Query::Branch { actor, view, argument: Default::default() };
    for read in [combined, Operation::Read(branch, Freshness::Linearizable)] {
        assert_eq!(code(group.perform(door, read)), Code::Unavailable);
    }
}
