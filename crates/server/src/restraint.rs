//! Stops whoever fills this node's memory, before that is short for everybody.
//!
//! A principal may hold four times what is left until then. So one alone can take four fifths of the room, the next
//! four fifths of the rest, and there is always some for those who hold little. Kernels keep the counts and do the refusing.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::{Answer, BatchIndex, Command, Memory, Query, Storer};
use crank_node::{Freshness, NodeId, Operation, Reply};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::control::Control;
use crate::memory::Usage;
use crate::metrics::Metrics;
use crate::runtime::inbox::Inbox;
use crate::timeouts::restraint::{COUNT_LIMIT, LOOK_PAUSE, RENEWAL};

/// How many times the room that is left one principal may hold.
const SHARE: u64 = 4;
/// A method that has stored less than this part of the memory is left alone.
const SMALL_PART: u64 = 64;

/// Runs for as long as the node does.
pub async fn keep_room(me: NodeId, control: Arc<Control>, inbox: Inbox, metrics: Arc<Metrics>) {
    let (mut counts, mut named, mut told) = (BTreeMap::new(), Vec::new(), Instant::now());
    loop {
        sleep(LOOK_PAUSE).await;
        let usage = metrics.memory.lock().1;
        if usage.resident_bytes() <= SHARE * usage.room_until(Memory::Short) {
            continue;
        }
        let map = control.map();
        let count = async |kernel| {
            let read = Operation::Read(Query::Stored, Freshness::AtLeast(BatchIndex(0)));
            (kernel, inbox.perform(kernel, read, COUNT_LIMIT).await)
        };

        let held = Vec::from_iter(map.held_by(me));
        counts.retain(|kernel, _| held.contains(kernel));
        for (kernel, reply) in join_all(Vec::from_iter(held.into_iter().map(count))).await {
            if let Reply::Read(Answer::Stored(stored), _) = reply {
                counts.insert(kernel, stored);
            }
        }
        let storers = over_their_share(counts.values().flatten().copied(), usage);
        let is_news = storers.iter().any(|it| !named.contains(it));
        if is_news {
            tracing::warn!(
                "memory is filling, so a principal that has stored its share is refused"
            );
        } else if storers.is_empty() || told.elapsed() < RENEWAL {
            continue;
        }
        // Their requests may come in on any kernel.
        for (kernel, _) in map.groups().filter(|(kernel, _)| *kernel != map.control()) {
            let (inbox, order) = (inbox.clone(), Command::Restrain(storers.clone()));
            tokio::spawn(
                async move { inbox.perform(kernel, Operation::Command(order), RENEWAL).await },
            );
        }
        (named, told) = (storers, Instant::now());
    }
}

fn over_their_share(counts: impl Iterator<Item = (Storer, u64)>, usage: Usage) -> Vec<Storer> {
    let (mut storers, mut principals) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for (storer, bytes) in counts {
        *storers.entry(storer).or_default() += bytes;
        *principals.entry(storer.principal).or_default() += bytes;
    }
    storers.retain(|storer, bytes| {
        // In an open cluster there is nobody to keep room for. But a follower that is full must stop growing, and alone
        // it cannot make batches say so.
        let line = if storer.is_anonymous() { Memory::Full } else { Memory::Short };
        let held = principals[&storer.principal].min(usage.resident_bytes());
        *bytes >= usage.limit_bytes() / SMALL_PART && held > SHARE * usage.room_until(line)
    });
    storers.into_keys().collect()
}

#[test]
fn whoever_has_stored_most_is_stopped_first_and_before_memory_is_short() {
    let storer = |principal, method| Storer { principal: [principal; 4], method: [method; 2] };
    let [imports, touches, opens] = [storer(1, 1), storer(1, 2), storer(2, 3)];
    let counts = [(imports, 200), (imports, 200), (touches, 1), (opens, 50)];
    let stopped_at = |used| over_their_share(counts.into_iter(), Usage::of(used, 1000));
    assert_eq!(stopped_at(590), []);
    assert_eq!(stopped_at(600), [imports]);
    assert_eq!(stopped_at(680), [imports]);
    assert_eq!(stopped_at(990), [imports, opens]);
}
