//! How views share a kernel with its batches, and with each other.
//!
//! A view's cost is known only once it has run, and may be that of sixty batches. So each run gives each
//! reader a turn of fuel, and puts off the views that do not fit. A reader whose last view went far beyond its
//! turn then rests for as long as that took, which leaves batches and other readers at least half of the time.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{Answer, BATCH_FUEL, Fault, Kernel, Query};

use crate::replica::Sender;

/// What one reader may spend in a run: as much as the run's batches.
const TURN_FUEL: u64 = 2 * BATCH_FUEL;
/// What all readers together may.
const RUN_FUEL: u64 = 2 * TURN_FUEL;
/// How much of copies of large answers a run gives to one reader. They cost no fuel, but each is sent on.
const TURN_COPIED_BYTES: usize = 16 << 20;
const FUEL_PER_NS: u64 = 5;

/// What a run made of its queries.
#[derive(Default)]
pub struct Answers {
    /// For each, its answer or, if it was put off, the query itself.
    pub all: Vec<Result<Answer, Box<Query>>>,
    /// How many answers are copies of another.
    pub shared: u64,
    pub turns: BTreeMap<Sender, Turn>,
}

/// What one reader has had of a run.
#[derive(Default, Clone, Copy)]
pub struct Turn {
    fuel: u64,
    copied_bytes: usize,
}

impl Turn {
    /// Whether any of its views ran.
    pub fn was_taken(self) -> bool {
        self.fuel > 0
    }

    /// How long the reader's views are now to wait, if at all.
    pub fn rest(self) -> Option<Duration> {
        let beyond = self.fuel.saturating_sub(TURN_FUEL);
        (beyond > TURN_FUEL).then(|| Duration::from_nanos(beyond / FUEL_PER_NS))
    }
}

/// Answers the queries that fit in a run. All see the same state, so identical views have the same answer.
pub fn answer(kernel: &Kernel, queries: Vec<Query>) -> Result<Answers, Fault> {
    let mut answers: Vec<Option<Answer>> = Vec::with_capacity(queries.len());
    let (mut firsts, mut turns) = (BTreeMap::new(), BTreeMap::<Sender, Turn>::new());
    let (mut shared, mut fuel) = (0, 0);
    for (place, query) in queries.iter().enumerate() {
        let Some(reader) = Sender::of_view(query) else {
            answers.push(Some(kernel.query(query)?));
            continue;
        };
        let view = match query {
            Query::View { principal, actor, view, argument }
            | Query::StoredView { principal, actor, view, argument } => {
                Some((actor, view, argument, Some(principal)))
            }
            Query::Branch { actor, view, argument } => Some((actor, view, argument, None)),
            _ => None,
        };
        let is_stored = matches!(query, Query::StoredView { .. });
        let first = view.map_or(place, |view| *firsts.entry((view, is_stored)).or_insert(place));
        let turn = turns.entry(reader).or_default();
        answers.push(match answers.get(first) {
            Some(Some(answer)) if turn.copied_bytes < TURN_COPIED_BYTES => {
                if let Answer::View(Ok(result)) | Answer::Branch(result) = answer {
                    turn.copied_bytes += result.len();
                }
                shared += 1;
                Some(answer.clone())
            }
            None if turn.fuel < TURN_FUEL && fuel < RUN_FUEL => {
                let mut spent = 0;
                let answer = kernel.query_counting(query, &mut spent)?;
                (turn.fuel, fuel) = (turn.fuel + spent, fuel + spent);
                Some(match query {
                    Query::Combine { actor, .. } => kernel.name_roots(actor, answer)?,
                    _ => answer,
                })
            }
            _ => None,
        });
    }
    let all = answers
        .into_iter()
        .zip(queries)
        .map(|(answer, query)| answer.ok_or_else(|| Box::new(query)));
    Ok(Answers { all: all.collect(), shared, turns })
}
