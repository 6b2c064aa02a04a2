//! Trades between split firms that need nothing from some kernels, and must settle while those are down.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use crank_client::api::Route;
use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::desk::{Owed, Table};
use super::waiting::until;
use super::wire::{Wire, ask};
use crate::market::{Action, Actor, Funding, Round};
use crate::record::{Entry, Reply};

/// It is between firms 0 and 1, which are split.
const CONTRACT: Actor = Actor::Contract(0);
/// Far more than an election takes, and less than the other clients' patience.
const LIMIT: Duration = Duration::from_secs(60);

/// Two rounds whose contract is on a kernel that stays up.
pub struct Bystanders {
    wire: Arc<Wire>,
    /// The firms' homes go down, so the branches must trade alone.
    homes_down: Table,
    /// The homes stay up, and must go on while a recall waits for a branch that is down.
    homes_up: Table,
    waiting: JoinSet<Option<Reply>>,
}

impl Bystanders {
    /// Opens the rounds, before these kernels go down.
    pub async fn open(wire: Arc<Wire>, down: &[u32]) -> Result<Self> {
        let (homes_down, homes_up) =
            (open(&wire, down, true).await?, open(&wire, down, false).await?);
        Ok(Self { wire, homes_down, homes_up, waiting: JoinSet::new() })
    }

    /// Trades while the kernels are down. They must stay down until this returns.
    pub async fn trade(&mut self) {
        let (wire, from) = (self.wire.clone(), self.wire.record.now());
        let overdraft = self.homes_up.call(CONTRACT, Action::Overdraw(2));
        self.waiting.spawn(async move { wire.insist(overdraft).await });

        let wire = &self.wire;
        let trade = async |table: &mut Table| {
            for trade in 3..9 {
                wire.insist(table.call(CONTRACT, Action::Settle(trade))).await;
                sleep(Duration::from_millis(30)).await;
            }
        };
        let _ =
            timeout(LIMIT, join_all([&mut self.homes_down, &mut self.homes_up].map(trade))).await;
        let rounds = vec![self.homes_down.owed.round, self.homes_up.owed.round];
        wire.record.write(&Entry::KernelsDown { from, until: wire.record.now(), rounds });
    }

    /// Waits for the trade that had to wait.
    pub async fn finish(self) -> Vec<Owed> {
        self.waiting.join_all().await;
        vec![self.homes_down.owed, self.homes_up.owed]
    }
}

async fn open(wire: &Arc<Wire>, down: &[u32], are_homes_down: bool) -> Result<Table> {
    let is_down = async |round: Round, actor| {
        let (actor_type, id) = round.address(actor);
        let path = format!("/v1/route/{actor_type}/{id}");
        let route: Route = until("a route", async || ask(wire.any().1, &path).await).await?;
        anyhow::Ok(down.contains(&route.kernel))
    };
    let round = loop {
        let round = Round::fresh(Funding::Plenty);
        if !is_down(round, CONTRACT).await?
            && is_down(round, Actor::Firm(0)).await? == are_homes_down
            && is_down(round, Actor::Firm(1)).await? == are_homes_down
        {
            break round;
        }
    };
    let mut table = Table::open(wire, round, true).await.context("a round did not open")?;
    // A split is answered before its branches open. A home that has answered the contract has also
    // reached the branch on its kernel, and each trade asks a home whose branch is missing.
    for trade in 0..2 {
        wire.insist(table.call(CONTRACT, Action::Settle(trade))).await;
    }
    Ok(table)
}
