//! The last reading of every round's books, once the faults are over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crank_harness::PATIENCE;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Owed, Wire};
use crate::market::{self, Actor};
use crate::record::{Reply, Request};

const ROUNDS_AT_ONCE: usize = 32;

/// Reads each round until nothing is on its way any more, or patience runs out. The judge goes by
/// the last reads, whatever they show.
pub async fn read_books(wire: &Arc<Wire>, rounds: Vec<Owed>) {
    wire.drain().await;
    let deadline = Instant::now() + PATIENCE;
    let close = async |owed| {
        while has_rested(wire, &owed).await == Some(false) && Instant::now() < deadline {
            sleep(Duration::from_millis(500)).await;
        }
    };
    stream::iter(rounds).for_each_concurrent(ROUNDS_AT_ONCE, close).await;
    wire.drain().await;
}

/// `None` if a read has gone wrong in a way that waiting cannot put right.
async fn has_rested(wire: &Arc<Wire>, owed: &Owed) -> Option<bool> {
    let mut sights = BTreeMap::new();
    for actor in market::bookkeepers() {
        let reply = wire.insist(Request::read(owed.round, actor, None)).await?;
        let Reply::Seen { view, .. } = reply else { return None };
        sights.insert(actor, owed.round.sight(actor, &view)?);
    }
    let is_paid = sights.iter().all(|(actor, sight)| match *actor {
        Actor::Contract(contract) => owed.trades[contract] & !sight.trades[contract] == 0,
        Actor::Firm(firm) => sight.notices >= owed.notices[firm],
        Actor::Drill(_) => true,
    });
    Some(is_paid && market::is_at_rest(&sights))
}
