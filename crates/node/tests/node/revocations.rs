//! A door that has missed a revocation changes nothing.

use crank_kernel::Code;
use crank_node::{Event, Reply};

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
