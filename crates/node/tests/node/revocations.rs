//! A door that has missed a revocation changes nothing, and is told nothing of actors by a leader that knows better.

use std::time::Duration;

use crank_kernel::{ActorId, Code, Query};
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

#[test]
fn a_leader_shows_such_a_door_no_actor_but_lets_it_catch_up() {
    let (mut group, [leader, _, door]) = (Group::start(), NODES);
    let read = |query| Operation::Read(query, Freshness::Linearizable);
    let view = || Query::View {
        principal: String::new(),
        actor: ActorId::new("firm", "a"),
        view: "balance".into(),
        argument: Default::default(),
    };
    group.post(leader, Event::Revoked(7));
    group.pass(Duration::from_secs(10));
    for query in [view(), Query::DeadLetters { after: 0 }, Query::Stalled { after: 0 }] {
        assert_eq!(code(group.perform(door, read(query))), Code::Unavailable);
    }
    assert!(matches!(group.perform(door, read(Query::Registry { after: 0 })), Reply::Read(..)));

    group.post(door, Event::Revoked(7));
    assert!(matches!(group.perform(door, read(view())), Reply::Read(..)));
}
