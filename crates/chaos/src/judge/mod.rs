//! Judges a record against the promises. It sees nothing else, and is a pure function.
//!
//! Most checks look at one round at a time, as a `Story`. Those about batch numbers, hashes, halts
//! and majorities look at whole kernels. `tests.rs` doctors a good record to make each of them fail.

mod answers;
mod batches;
mod books;
mod groups;
mod halts;
mod hashes;
mod index;
mod linearizability;
mod majority;
mod rejections;
mod splits;
mod story;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::BTreeMap;

use crate::record::{Attempt, Entry, Reply};
use story::Story;
pub use verdict::{Check, Verdict};

/// Runs every check.
pub fn judge(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let (mut rounds, groups) = (BTreeMap::<_, Vec<&Attempt>>::new(), groups::Groups::of(record));
    for entry in record {
        match entry {
            Entry::Attempt(attempt) => {
                rounds.entry(attempt.request.round).or_default().push(attempt);
                verdict.count("attempts", kind(&attempt.reply), 1);
            }
            Entry::Fault { kind, .. } => verdict.count("faults", kind, 1),
            Entry::Crowd { ok, settled, findings } => {
                verdict.count("alongside", "settled by tidewater load", *settled);
                verdict.demand(Check::Crowd, *ok, || findings.join("; "));
            }
            Entry::Trouble(trouble) => verdict.demand(Check::Progress, false, || trouble.clone()),
            _ => {}
        }
    }
    let is_closed = record.iter().any(|entry| matches!(entry, Entry::Closed));
    verdict.demand(Check::Progress, is_closed, || "the run did not reach its end".into());
    verdict.demand(Check::Progress, !rounds.is_empty(), || "nothing was sent".into());

    let stories = rounds.into_iter().map(|(round, it)| Story::new(round, it, &mut verdict));
    let stories: Vec<Story> = stories.collect();
    let kernels = groups.last().len();
    for story in &stories {
        answers::check(story, &mut verdict);
        books::check_reads(story, &mut verdict);
        linearizability::check(story, &mut verdict);
        batches::check_contents(story, &mut verdict);
        rejections::check(story, &mut verdict);
        splits::check_calls(story, &mut verdict);
        splits::check_reads(story, kernels, &mut verdict);
        if is_closed {
            books::check_closing(story, &mut verdict);
        }
    }
    batches::check_order(&stories, &mut verdict);
    splits::check_delays(record, &stories, &mut verdict);
    majority::check(record, &stories, &groups, &mut verdict);
    hashes::check(record, &groups.last(), is_closed, &mut verdict);
    index::check(record, &stories, &mut verdict);
    halts::check(record, &mut verdict);
    verdict
}

fn kind(reply: &Reply) -> &'static str {
    match reply {
        Reply::Unsent => "unsent",
        Reply::Unanswered => "unanswered",
        Reply::Refused { .. } => "refused",
        Reply::Unknown => "unknown",
        Reply::Saved(_) => "saved",
        Reply::Ended(..) => "ended",
        Reply::Seen { .. } => "read",
        Reply::Other { .. } => "other",
    }
}
