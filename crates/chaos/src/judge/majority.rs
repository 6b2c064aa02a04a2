//! A node that is cut off from a kernel's majority takes no input for it, and soon says `refused`.

use std::collections::BTreeMap;

use super::groups::Groups;
use super::story::Story;
use super::{Check, Verdict};
use crate::record::{Attempt, Entry, Outage};

/// How long a node may take to notice: an election timeout, and much slack. Until then it may
/// forward to a leader that it has lost, and can only say `unknown`.
const NOTICING_MS: i64 = 3_000;
/// How long it may hold a request in hope of a leader: two election timeouts, and much slack.
const HOPING_MS: i64 = 4_000;

pub fn check(record: &[Entry], stories: &[Story], groups: &Groups, verdict: &mut Verdict) {
    let outages = record.iter().filter_map(|entry| match entry {
        Entry::Outage(outage) => Some((outage.from, outage)),
        _ => None,
    });
    let outages: BTreeMap<_, _> = outages.collect();
    for story in stories {
        let kernel = |it: &&Attempt| Some((it.request.actor, it.reply.position()?.0));
        let kernels: BTreeMap<_, _> = story.attempts.iter().filter_map(kernel).collect();

        // Only these need a majority. A replica alone could answer for a key that has ended, or a
        // read with `min_batch`.
        let calls = story.calls.iter().flat_map(|call| {
            let first = call.attempts[0].sent;
            call.attempts.iter().map(move |attempt| (call.earliest().unwrap_or(first), *attempt))
        });
        let reads = story.attempts.iter().filter(|it| it.request.is_linearizable_read());
        for (began, attempt) in calls.chain(reads.map(|attempt| (attempt.sent, *attempt))) {
            if let Some((_, outage)) = outages.range(..=attempt.sent).next_back()
                && let Some(&kernel) = kernels.get(&attempt.request.actor)
                && let Some(groups) = groups.at(kernel, outage.from)
                && groups.iter().all(|group| is_stranded(outage, attempt.node, group))
            {
                check_stranded(attempt, began >= outage.from, outage, verdict);
            }
        }
    }
}

fn is_stranded(outage: &Outage, node: u64, group: &[u64]) -> bool {
    let side = outage.sides.iter().find(|side| side.contains(&node));
    side.is_some_and(|side| side.iter().filter(|it| group.contains(it)).count() <= group.len() / 2)
}

fn check_stranded(attempt: &Attempt, is_new: bool, outage: &Outage, verdict: &mut Verdict) {
    let is_answered = attempt.reply.position().is_some();
    if is_new && attempt.ended <= outage.until {
        verdict.demand(Check::Majority, !is_answered, || format!("in {outage:?}: {attempt:?}"));
    }
    let due = outage.from.plus_ms(NOTICING_MS)..=outage.until.plus_ms(-HOPING_MS);
    if due.contains(&attempt.sent) {
        let is_prompt =
            attempt.ended <= outage.until && (is_answered || attempt.reply.is_refusal());
        verdict.count("attempts without a majority", "that had to be refused in time", 1);
        verdict.demand(Check::Majority, is_prompt, || {
            format!("not refused in {outage:?}: {attempt:?}")
        });
    }
}
