//! Orders a batch so that it takes few round trips, however its events and retractions alternate.

use std::collections::BTreeSet;

use crank_client::Event;

use crate::retraction::Retraction;

/// Invariant: no retraction is about an earlier addition of its own round, so all retractions may go first.
#[derive(Default)]
pub struct Round<'a> {
    pub retractions: Vec<(&'a Event, Retraction<'a>)>,
    /// With their numbers.
    pub additions: Vec<(i64, &'a Event)>,
}

pub fn of<'a>(events: impl Iterator<Item = (i64, &'a Event)>) -> Vec<Round<'a>> {
    let (mut rounds, mut round, mut added) = (Vec::new(), Round::default(), BTreeSet::new());
    for (number, event) in events {
        let Some(retraction) = Retraction::of(event) else {
            added.insert((event.kernel, event.batch));
            round.additions.push((number, event));
            continue;
        };
        let (first, last) = match retraction {
            Retraction::One { batch, .. } => (batch, batch),
            Retraction::After { batch } => (batch, u64::MAX),
        };
        if added.range((event.kernel, first)..=(event.kernel, last)).next().is_some() {
            rounds.push(std::mem::take(&mut round));
            added.clear();
        }
        round.retractions.push((event, retraction));
    }
    rounds.push(round);
    rounds
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn event(batch: u64, retracted: Option<u64>) -> Event {
        let event = json!({
            "cursor": "c", "kernel": 1, "batch": batch, "time_ms": 0, "type": "t", "id": "i",
            "topic": retracted.map_or("x", |_| "retracted:x"), "data": {"batch": retracted, "data": 0},
        });
        serde_json::from_str(&event.to_string()).unwrap()
    }

    #[test]
    fn only_a_retraction_of_a_new_event_takes_another_round() {
        let events = [(8, Some(1)), (8, None), (9, Some(2)), (9, None), (10, Some(8)), (10, None)];
        let events = events.map(|(batch, retracted)| event(batch, retracted));
        let rounds = of((1..).zip(&events));
        let sizes = rounds.iter().map(|it| (it.retractions.len(), it.additions.len()));
        assert_eq!(Vec::from_iter(sizes), [(2, 2), (1, 1)]);
    }
}
