//! `GET /v1/feeds/{type}/{id}`: the events for one actor, or for many, from all kernels, as server-sent events.
//!
//! A stream that is behind has a [`Reader`] of its own, which goes no faster than its client. Once it is level it
//! joins the node's [`Hub`], so each index is asked once for each node, however many clients follow. A [`WideFeed`] keeps
//! its own reader, since the hub would otherwise have to read everything.

mod frontier;
mod hub;
mod reader;
mod wide;

use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use crank_index::{Audience, Cursor, Place};
use crank_kernel::{ActorId, Code, KernelId, Problem};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub use self::frontier::Frontier;
pub use self::hub::Hub;
use self::hub::Subscription;
use self::reader::{Frame, Reader};
use self::wide::WideFeed;
use super::error::ApiError;
use super::events::frame;
use super::events::stream::{self, EVENT_STREAM};
use super::guard::{Outbox, Places, STREAM_PLACES};
use super::lost_events::resume_feed;
use super::readership::{Beginning, Readership};
use super::route::{Route, text};
use super::{ApiState, Pass, Shared};
use crate::indexer::wall_time;
use crate::timeouts::http_events::SILENCE_MAX;
use crate::timeouts::indexer::CLOCK_SLACK;

/// A chunk takes no further event once it is this large.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
struct Parameters {
    after: Option<String>,
    app: Option<String>,
    topic: Option<String>,
    follow: Option<bool>,
}

/// Whose events a client has asked for.
enum Feed {
    Own(ActorId, Readership),
    Wide(WideFeed),
}

/// The client's end of a feed.
struct Listener {
    api: Arc<ApiState>,
    pass: Pass,
    outbox: Outbox,
    feed: Feed,
    topic: Option<String>,
    /// How far it has read, and how far the client knows that it has.
    cursor: Cursor,
    told: Option<Cursor>,
    /// The actor that has the name now has refused the client.
    is_refused: bool,
    out: mpsc::Sender<Bytes>,
    last_sent: Instant,
    _places: Places,
}

pub fn routes() -> Vec<Route> {
    let meaning = "Each event's `id` is its cursor, and its `data` is JSON: `cursor`, `kernel`, \
                   `batch`, `time_ms`, `delivery`, perhaps `request`, the emitter's `type` and \
                   `id`, `topic` and `data`. With `*` for the id, or for both type and id, an \
                   auditor gets the events of all such actors, with their `recipients`.";
    vec![
        Route::get("/v1/feeds/{type}/{id}", Need::Read, open)
            .light()
            .named("feed", "Stream the events for one actor, or for many")
            .parameter(json!({"name": "Last-Event-ID", "in": "header", "schema": text()}))
            .query("after", text())
            .query("topic", text())
            .query("follow", json!({"type": "boolean", "default": true}))
            .query("app", text())
            .fails_with(&[410])
            .answers_as(200, EVENT_STREAM, meaning, json!({})),
    ]
}

async fn open(
    State(api): Shared,
    pass: Pass,
    outbox: Outbox,
    headers: HeaderMap,
    actor: Result<Path<(String, String)>, PathRejection>,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (Path((actor_type, id)), Query(Parameters { after, app, topic, follow })) =
        (actor?, parameters?);
    let (actor, after) = (ActorId { actor_type, id }, stream::position(&headers, after.as_deref()));
    let is_wide = actor.id == wide::ANY;
    if is_wide { wide::require_role(&pass) } else { pass.follows(&actor) }?;
    let (is_now, follows) = (after.as_deref() == Some("now"), follow != Some(false));
    let given = after.as_deref().filter(|_| !is_now).map(str::parse::<Cursor>).transpose();
    let given = given.map_err(|error| Problem::new(Code::BadCursor, error.to_string()))?;
    let (kernel, audience, feed) = match app {
        _ if is_wide => {
            let feed = WideFeed::open(&api, actor.actor_type, app).await?;
            (KernelId(0), Audience::everyone(), Feed::Wide(feed))
        }
        None => {
            let kernel = api.kernel_of_named(&actor).await?;
            let beginning = match given {
                None => Beginning::Default,
                Some(it) if it == Cursor::starting_after(it.place()) => Beginning::Chosen,
                Some(_) => Beginning::Resumed,
            };
            let opened = match pass.follows_only_by_name(&actor) {
                true => Some((kernel, api.latest_batch(kernel).await?)),
                false => None,
            };
            let readership = Readership::new(&pass, beginning, opened);
            (kernel, Audience::of([&actor]), Feed::Own(actor, readership))
        }
        Some(_) => return Err(wide::misplaced_app()),
    };
    let mut places = Places::default();
    pass.allowance().charge(0, STREAM_PLACES, &mut places)?;
    let from = given.map_or(if is_now { Place::END } else { Place::START }, |it| it.place());
    if let Feed::Own(actor, _) = &feed {
        Readership::require(&api, &pass, actor, from).await?;
    }

    let horizon_ms = wall_time().0 + CLOCK_SLACK.as_millis() as u64;
    let suspect = given.map(|it| it.place()).filter(|place| place.time.0 > horizon_ms);
    let needs_ends = is_now || !follows || suspect.is_some();
    let ends =
        if needs_ends { frontier::ends(&api, Some(pass.principal())).await? } else { Vec::new() };
    let end = ends.iter().copied().fold(Place::START, Ord::max);
    if suspect.is_some_and(|place| place > end)
        || given.is_some_and(|it| it.place().kernel.0 >= api.settings.kernel.kernels)
    {
        let detail = "`after` lies in the future, or is of another cluster";
        return Err(Problem::new(Code::BadCursor, detail).into());
    }
    let (given, retractions) = match given {
        Some(given) => resume_feed(&api, kernel, given).await.map(|(it, text)| (Some(it), text))?,
        None => Default::default(),
    };
    let start = if is_now { Some(Cursor::starting_after(end)) } else { given };
    let mut reader = Reader::new(Arc::clone(&api), audience, start).charged_to(outbox.clone());
    let first = reader.confirm().await?;

    let (cursor, last_sent) =
        (start.unwrap_or(Cursor::starting_after(Place::START)), Instant::now());
    Ok(stream::respond(Arc::clone(&api), pass.clone(), move |out| async move {
        let mut listener = Listener {
            api,
            pass,
            outbox,
            feed,
            topic,
            cursor,
            told: given,
            is_refused: false,
            out,
            last_sent,
            _places: places,
        };
        if !retractions.is_empty() {
            listener.send(retractions).await;
        }
        let ending = async {
            listener.pass_on(first.into_frames(), reader.cursor()).await?;
            listener.mark_progress().await;
            match &listener.feed {
                _ if !follows => listener.read_to(reader, &ends).await,
                Feed::Own(actor, _) => listener.follow(actor.clone(), reader).await,
                Feed::Wide(_) => listener.follow_alone(reader).await,
            }
        };
        let ending = ending.await;
        if ending.as_ref().is_err_and(|it| it.status() == StatusCode::FORBIDDEN) {
            listener.finish_predecessors().await?;
        }
        ending
    }))
}

impl Listener {
    async fn read_to(&mut self, mut reader: Reader, ends: &[Place]) -> Result<(), ApiError> {
        while !reader.has_passed(ends) {
            reader.require_progress()?;
            self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
        }
        self.mark_progress().await;
        Ok(())
    }

    /// Precedes a successor's refusal. Another kernel or a recovery may have published a predecessor's events later.
    async fn finish_predecessors(&mut self) -> Result<(), ApiError> {
        let Feed::Own(actor, _) = &self.feed else { return Ok(()) };
        self.cursor =
            self.told.filter(|it| it.place() > self.cursor.place()).unwrap_or(self.cursor);
        if !Readership::has_predecessor(&self.api, &self.pass, actor, self.cursor.place()).await? {
            return Ok(());
        }
        self.is_refused = true;
        let ends = frontier::ends(&self.api, Some(self.pass.principal())).await?;
        let mut reader =
            Reader::new(Arc::clone(&self.api), Audience::of([actor]), Some(self.cursor))
                .charged_to(self.outbox.clone());
        while !reader.has_passed(&ends) {
            reader.require_progress()?;
            self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
        }
        Ok(())
    }

    /// A round that finds nothing fails unless every kernel's leader can be heard, so it warrants a heartbeat.
    async fn follow_alone(&mut self, mut reader: Reader) -> Result<(), ApiError> {
        loop {
            self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
            if self.last_sent.elapsed() >= SILENCE_MAX {
                self.mark_progress().await;
            }
        }
    }

    async fn follow(&mut self, actor: ActorId, mut reader: Reader) -> Result<(), ApiError> {
        loop {
            while !reader.is_level() {
                self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
            }
            // The hub tells nobody why it fails, so this reader must find out whether its own events are stuck.
            let awaited = reader.awaited();
            while self.cursor.place() < awaited.min(reader.awaited()) {
                self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
            }
            let mut subscription =
                Hub::subscribe(&self.api, actor.clone(), self.cursor, self.outbox.clone());
            let start = self.keeping_alive(subscription.start()).await?;
            while start.is_some_and(|start| self.cursor.place() < start) {
                self.pass_on(reader.next().await?.into_frames(), reader.cursor()).await?;
            }
            drop(reader);
            self.listen(subscription).await?;
            reader = Reader::new(Arc::clone(&self.api), Audience::of([&actor]), Some(self.cursor))
                .charged_to(self.outbox.clone());
        }
    }

    /// Returns once the hub has dropped it.
    async fn listen(&mut self, mut subscription: Subscription) -> Result<(), ApiError> {
        while let Some((frames, through, _held)) = self.keeping_alive(subscription.next()).await? {
            self.pass_on(frames.into_iter().map(Ok), through).await?;
        }
        Ok(())
    }

    /// Clients take a heartbeat for proof that they are served, so there is none unless every kernel's leader can be heard.
    async fn keeping_alive<T>(&mut self, wait: impl Future<Output = T>) -> Result<T, ApiError> {
        let mut wait = std::pin::pin!(wait);
        loop {
            let heartbeat = async {
                sleep_until(self.last_sent + SILENCE_MAX).await;
                self.api.frontier.recent(&self.api).await.map(drop)
            };
            tokio::select! {
                biased;
                ended = &mut wait => return Ok(ended),
                heard = heartbeat => heard?,
            }
            self.mark_progress().await;
        }
    }

    /// The frames must hold all of its events from its cursor up to `through`.
    async fn pass_on(
        &mut self,
        frames: impl Iterator<Item = Result<Arc<Frame>, ApiError>>,
        through: Cursor,
    ) -> Result<(), ApiError> {
        self.api.guard.ready().await;
        self.pass.check()?;
        if let Feed::Own(_, readership) = &mut self.feed {
            readership.expect_more();
        }
        let (mut chunk, mut ending) = (Vec::new(), Ok(()));
        for frame in frames {
            // A filter may pass over a whole round, in which nothing else would yield.
            tokio::task::consume_budget().await;
            let frame = frame?;
            match self.is_shown(&frame).await {
                Ok(true) => {
                    chunk.extend_from_slice(&frame.text);
                    self.told = Some(frame.cursor);
                }
                Ok(false) => {}
                Err(error) => {
                    ending = Err(error);
                    break;
                }
            }
            if chunk.len() >= CHUNK_BYTES {
                self.send(self.outbox.chunk(std::mem::take(&mut chunk))?).await;
            }
        }
        if ending.is_err() {
            if !chunk.is_empty() {
                self.send(self.outbox.chunk(chunk)?).await;
            }
            return ending;
        }
        if through.place() >= self.cursor.place() {
            self.cursor = through;
        }
        if !chunk.is_empty() {
            self.send(self.outbox.chunk(chunk)?).await;
        } else if self.last_sent.elapsed() >= SILENCE_MAX && self.told != Some(self.cursor) {
            self.mark_progress().await;
        }
        Ok(())
    }

    async fn is_shown(
        &mut self,
        Frame { cursor, event, occurrence, .. }: &Frame,
    ) -> Result<bool, ApiError> {
        let subject = crank_kernel::Event::subject(&event.topic);
        let is_wanted = cursor.place() > self.cursor.place()
            && !event.is_end()
            && self.topic.as_ref().is_none_or(|topic| topic == subject || *topic == event.topic);
        match &mut self.feed {
            Feed::Wide(feed) => Ok(is_wanted && feed.holds(&self.api, event).await?),
            Feed::Own(actor, _) if !event.feeds().contains(actor) => Ok(false),
            Feed::Own(actor, readership) => {
                if event.is_end() {
                    readership.forget_verdicts();
                }
                if !is_wanted || !self.pass.hears(actor, subject) {
                    return Ok(false);
                }
                let verdict = readership.verdict(&self.api, &self.pass, actor, *occurrence).await?;
                if self.is_refused {
                    verdict.admits_to_predecessor()
                } else {
                    verdict.admits_to_feed()
                }
            }
        }
    }

    /// Or else the cursor of a quiet feed would grow old, and expire.
    async fn mark_progress(&mut self) {
        let is_news = self.told.replace(self.cursor) != Some(self.cursor);
        self.send(if is_news { frame::progress(self.cursor) } else { frame::STILL_HERE }).await;
    }

    async fn send(&mut self, chunk: Bytes) {
        // That the client has gone is seen in `stream`.
        let _ = self.out.send(chunk).await;
        self.last_sent = Instant::now();
    }
}
