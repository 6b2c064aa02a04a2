//! Messages were recorded under this version of the peer protocol, one a line in `tests/messages/VERSION`.
//!
//! This build must read them exactly, so they cannot change unless the version does. CONTRIBUTING.md says how
//! to record anew.

use std::path::{Path, PathBuf};

use crank_kernel::Query;
use crank_node::{Event, Flip, Freshness, Intervention, Limits, Message, Operation, PROTOCOL};

use crate::group::{Group, KERNEL, NODES, call};

fn recording() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/messages/{PROTOCOL}"))
}

#[test]
#[ignore = "it writes to the repository, and is run by hand when the protocol's version is raised"]
#[allow(clippy::disallowed_methods, reason = "a recording is a file")]
fn record_anew() {
    assert!(!recording().exists(), "version {PROTOCOL} has been recorded; raise `PROTOCOL` first");
    let mut group = Group::with_limits(Limits { checkpoint_bytes: 1, ..Limits::default() });
    group.perform(NODES[1], call(|_| {}));
    group.perform(NODES[2], Operation::Read(Query::Streams, Freshness::Linearizable));
    group.wait_until("a checkpoint is agreed on", |group| group.kept.len() >= NODES.len());
    let flip = Flip { back: 0, in_hash: false, bit: 0 };
    group.post(NODES[2], Event::Intervene(KERNEL, Intervention::Flip(flip)));
    group.wait_until("the flip is found", |group| group.tail(NODES[2]).is_none());
    group.wait_until("it is mended", |group| group.tail(NODES[2]).is_some());
    group.post(NODES[0], Event::Drain);
    group.wait_until("another leads", |group| {
        group.status(NODES[0]).leader.is_some_and(|it| it != NODES[0])
    });

    let hex = |bytes: &Vec<u8>| bytes.iter().map(|it| format!("{it:02x}")).collect::<String>();
    let lines: String = group.samples.values().map(|bytes| hex(bytes) + "\n").collect();
    std::fs::create_dir_all(recording().parent().unwrap()).unwrap();
    std::fs::write(recording(), lines).unwrap();
}

#[test]
#[allow(clippy::disallowed_methods, reason = "a recording is a file")]
fn messages_that_were_recorded_under_this_version_are_read_exactly() {
    let lines = std::fs::read_to_string(recording()).expect("see CONTRIBUTING.md");
    for line in lines.lines() {
        let byte = |at| u8::from_str_radix(&line[at..at + 2], 16).unwrap();
        let bytes: Vec<_> = (0..line.len()).step_by(2).map(byte).collect();
        let again = postcard::from_bytes(&bytes).and_then(|it: Message| postcard::to_allocvec(&it));
        assert!(
            again == Ok(bytes),
            "this build does not read {line}. If a message was changed on purpose, raise `PROTOCOL` \
             and record anew, as CONTRIBUTING.md says"
        );
    }
}
