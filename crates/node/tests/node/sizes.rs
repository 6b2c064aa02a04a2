//! Nothing that a client sends, or asks for, makes a message that a frame cannot hold.

use crank_kernel::{
    ActorId, Answer, Code, Command, Directive, Key, MODULE_BYTES_MAX, Query, Revision, Versioned,
};
use crank_node::sizes::FRAME_BYTES_MAX;
use crank_node::{Freshness, Operation, Reply};

use crate::group::{Group, NODES, call};

fn text(bytes: usize) -> String {
    "x".repeat(bytes)
}

fn directive(note: String) -> Operation {
    let command = Command::AdoptRules { rules: 1 };
    Operation::Directive(Box::new(Directive {
        note,
        ..Directive::new(Key::Text("key".into()), command)
    }))
}

#[track_caller]
fn assert_too_large(reply: &Reply, words: &str) {
    let is_clear = matches!(reply, Reply::Refused(problem)
        if problem.code == Code::TooLarge && problem.detail.contains(words));
    assert!(is_clear, "expected a refusal that says `{words}`: {reply:?}");
}

#[test]
fn what_is_too_large_is_refused_by_name_and_never_logged() {
    let mut group = Group::start();
    let (principal, view, argument) = Default::default();
    let view = Query::View { principal, actor: ActorId::new("firm", text(256)), view, argument };
    let module = vec![0; 2 * MODULE_BYTES_MAX].into();
    let before = group.status(NODES[0]).committed;
    for (operation, words) in [
        (call(|it| it.actor.id = text(1 << 20)), "an actor's id may have at most 255 bytes"),
        (call(|it| it.actor.actor_type = text(256)), "an actor's type"),
        (call(|it| it.method = text(256)), "a method's name"),
        (call(|it| it.principal = text(256)), "a principal"),
        (call(|it| it.key = Key::Text(text(256))), "an idempotency key"),
        (call(|it| it.argument = vec![0; (1 << 20) + 1].into()), "an argument"),
        (Operation::Read(view, Freshness::Linearizable), "an actor's id"),
        (Operation::Command(Command::Install { module }), "an operation"),
        (directive(text(FRAME_BYTES_MAX)), "an operation"),
    ] {
        assert_too_large(&group.perform(NODES[1], operation), words);
        assert_eq!(group.status(NODES[0]).committed, before, "{words}");
    }

    let longest = call(|it| {
        (it.principal, it.actor.id, it.method) = (text(255), text(255), text(255));
        (it.key, it.argument) = (Key::Text(text(255)), vec![0; 1 << 20].into());
    });
    let reply = group.perform(NODES[1], longest);
    assert!(matches!(&reply, Reply::Refused(it) if it.code == Code::UnknownType), "{reply:?}");
}

#[test]
fn a_burst_of_large_inputs_makes_no_batch_that_a_frame_cannot_hold() {
    let operations: [fn() -> Operation; 2] =
        [|| call(|it| it.actor.id = text(1 << 20)), || directive(text(1 << 20))];
    for operation in operations {
        let mut group = Group::start();
        (0..200).for_each(|_| group.ask(NODES[0], operation()));
        group.wait_until("all are answered", |group| group.replies.len() == 200);
        // One batch's worth, and the input that filled it.
        assert!(group.largest_message_bytes < 3 << 20, "{}", group.largest_message_bytes);
        assert!(group.replies.iter().all(|reply| matches!(reply, Reply::Refused(_))));
        assert!(matches!(group.perform(NODES[1], directive(text(1))), Reply::Done(_)));
    }
}

#[test]
fn an_answer_that_no_frame_holds_is_refused_with_where_to_get_it() {
    let mut group = Group::start();
    let value = bytes::Bytes::from(vec![0; FRAME_BYTES_MAX / 8]);
    for after in 0..9_u64 {
        let key = after.to_string().into();
        let values = vec![Versioned { key, version: after + 1, value: value.clone() }];
        let revise = Operation::Command(Command::Revise(Revision { after, values }));
        assert!(matches!(group.perform(NODES[0], revise), Reply::Done(_)));
    }
    let read = || Operation::Read(Query::Registry { after: 0 }, Freshness::Linearizable);
    assert_too_large(&group.perform(NODES[1], read()), "ask node 1");
    assert!(matches!(group.perform(NODES[0], read()), Reply::Read(Answer::Registry { .. }, _)));
}
