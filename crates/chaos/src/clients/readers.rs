//! The clients of the index: they follow each firm's feed while its round is played, and look up some keys.

use anyhow::{Context, Result};
use crank_client::{Client, Config, Event, Events};
use crank_harness::PATIENCE;
use futures_util::future::{Either, select, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Wire;
use super::waiting::until;
use super::wire::{ATTEMPT_LIMIT, reply_in};
use crate::market::{Actor, FIRMS, Round};
use crate::record::{Attempt, Entry, Heard, Reply, Request};

/// One attempt in so many is followed by a look-up.
const LOOK_UP_ODDS: u8 = 8;
const READS_AT_ONCE: usize = 32;

pub struct Readers {
    client: Client,
    /// Both are taken up again at the close.
    away: Mutex<Vec<Follower>>,
    looked_up: Mutex<Vec<Request>>,
}

struct Follower {
    round: Round,
    firm: usize,
    heard: Vec<Heard>,
    feed: Events,
}

impl Readers {
    pub async fn connect(config: Config) -> Result<Self> {
        let client = Client::connect(config.timeout(PATIENCE)).await?;
        Ok(Self { client, away: Mutex::default(), looked_up: Mutex::default() })
    }

    /// Follows a round's firms while it is played, and hangs up wherever they have got to by its end.
    pub async fn following<T>(
        &self,
        wire: &Wire,
        round: Round,
        play: impl Future<Output = T>,
    ) -> T {
        let mut followers: Vec<_> = (0..FIRMS).map(|firm| self.follower(round, firm)).collect();
        let listening = Box::pin(try_join_all(followers.iter_mut().map(Follower::listen)));
        let played = match select(Box::pin(play), listening).await {
            Either::Left((played, _)) => played,
            Either::Right((ended, play)) => {
                wire.record
                    .write(&Entry::Trouble(format!("a feed of {round} has ended: {ended:?}")));
                play.await
            }
        };
        self.away.lock().extend(followers.into_iter().map(Follower::so_far));
        played
    }

    /// Perhaps looks up the key of a request that was just attempted.
    pub async fn sample(&self, wire: &Wire, request: Request) {
        if request.key.is_some() && fastrand::u8(..LOOK_UP_ODDS) == 0 {
            self.looked_up.lock().push(request);
            look_up(wire, request).await;
        }
    }

    /// Has every follower resume, reads each feed anew, and looks up the same keys until there is an answer.
    pub async fn close(&self, wire: &Wire) -> Result<()> {
        let resume = async |mut follower: Follower| {
            let Follower { round, firm, .. } = follower;
            let mut anew = self.follower(round, firm).so_far();
            for reader in [&mut follower, &mut anew] {
                reader
                    .listen()
                    .await
                    .with_context(|| format!("a feed of {round} cannot be read"))?;
            }
            wire.record.write(&Entry::Feed {
                round,
                firm,
                followed: follower.heard,
                reread: anew.heard,
            });
            anyhow::Ok(())
        };
        let away = std::mem::take(&mut *self.away.lock());
        stream::iter(away).map(Ok).try_for_each_concurrent(READS_AT_ONCE, resume).await?;

        let insist = async |request| {
            let is_final = |it: &Reply| {
                it.receipt().is_some() || matches!(it, Reply::Refused { status: 404, .. })
            };
            until("a look-up", async || is_final(&look_up(wire, request).await).then_some(())).await
        };
        let requests = std::mem::take(&mut *self.looked_up.lock());
        stream::iter(requests).map(Ok).try_for_each_concurrent(READS_AT_ONCE, insist).await
    }

    fn follower(&self, round: Round, firm: usize) -> Follower {
        let (actor_type, id) = round.address(Actor::Firm(firm));
        Follower { round, firm, heard: Vec::new(), feed: self.client.feed(actor_type, &id) }
    }
}

impl Follower {
    async fn listen(&mut self) -> Result<()> {
        while let Some(Event { cursor, request, kernel, batch, id, data, .. }) =
            self.feed.next().await?
        {
            let data = serde_json::from_str(data.get())?;
            self.heard.push(Heard { cursor, request, kernel, batch, id, data });
        }
        Ok(())
    }

    fn so_far(self) -> Self {
        Self { feed: self.feed.so_far(), ..self }
    }
}

/// Asks any node, once.
async fn look_up(wire: &Wire, request: Request) -> Reply {
    let ((node, endpoint), (actor_type, id)) = (wire.any(), request.round.address(request.actor));
    let (path, sent) =
        (format!("/v1/keys/{actor_type}/{id}/{}", request.key_text()), wire.record.now());
    let response = timeout(ATTEMPT_LIMIT, endpoint.get(&path)).await;
    let may_run = Request { until_saved: true, ..request };
    let reply = response.map_or(Reply::Unanswered, |response| reply_in(may_run, response, false));
    let attempt = Attempt { request, node, sent, ended: wire.record.now(), reply: reply.clone() };
    wire.record.write(&Entry::LookUp(attempt));
    reply
}
