//! `GET /v1/events`: what one kernel's actors have emitted, as server-sent events.
//!
//! A stream is a cursor and nothing more. It gets its next page only when the client has taken the last, so a slow
//! reader falls behind in the kernel's feed instead of filling this node. One that is level with the feed shares
//! the node's [`tail`], so a kernel has one reader for each node, however many clients there are.

pub mod frame;
pub mod stream;
mod tail;

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use crank_kernel::{Code, Cursor, Event, KernelId, Problem, Since, Subject};
use crank_node::Freshness;
use crank_trust::Need;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use self::frame::Frame;
use self::stream::EVENT_STREAM;
pub use self::tail::Tails;
use self::tail::{Page, Tail};
use super::error::ApiError;
use super::guard::{Outbox, Places, STREAM_PLACES};
use super::lost_events::resume_events;
use super::readership::{Beginning, Readership, Verdict};
use super::route::{Route, number, text};
use super::{ApiState, Pass, Shared};

use crate::timeouts::http_events::SILENCE_MAX;

#[derive(Deserialize)]
struct ActorRequest {
    kernel: Option<u32>,
    after: Option<String>,
    #[serde(rename = "type")]
    actor_type: Option<String>,
    id: Option<String>,
    topic: Option<String>,
    follow: Option<bool>,
}

struct Listener {
    api: Arc<ApiState>,
    pass: Pass,
    outbox: Outbox,
    readership: Readership,
    kernel: KernelId,
    request: ActorRequest,
    /// How far it has read, and how far the client knows that it has.
    cursor: Cursor,
    told: Option<Cursor>,
    out: mpsc::Sender<Bytes>,
    last_sent: Instant,
    _places: Places,
}

pub fn routes() -> Vec<Route> {
    let meaning = "Each event's `id` is its cursor, and its `data` is JSON: `cursor`, `kernel`, \
                   `batch`, `time_ms`, `type`, `id`, `topic` and `data`.";
    vec![
        Route::get("/v1/events", Need::Read, open)
            .light()
            .named("events", "Stream the events that one kernel's actors emit")
            .parameter(
                json!({"name": "kernel", "in": "query", "required": true, "schema": number()}),
            )
            .parameter(json!({"name": "Last-Event-ID", "in": "header", "schema": text()}))
            .query("after", text())
            .query("type", text())
            .query("id", text())
            .query("topic", text())
            .query("follow", json!({"type": "boolean", "default": true}))
            .fails_with(&[410])
            .answers_as(200, EVENT_STREAM, meaning, json!({})),
    ]
}

async fn open(
    State(api): Shared,
    pass: Pass,
    outbox: Outbox,
    headers: HeaderMap,
    request: Result<Query<ActorRequest>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(request) = request?;
    let kernel = api.kernel_numbered(request.kernel.ok_or_else(|| {
        ApiError::bad_request(
            "each kernel has its own events, so add `kernel=K`: /v1/route/{type}/{id} names an \
             actor's, and `crank events` hears them all",
        )
    })?)?;
    let since = match stream::position(&headers, request.after.as_deref()).as_deref() {
        None => Since::Oldest,
        Some("now") => Since::Now,
        Some(cursor) => Since::After(cursor.parse().map_err(|_| {
            Problem::new(Code::BadCursor, "`after` must be `0`, `now` or the `id` of an event")
        })?),
    };
    let mut places = Places::default();
    pass.allowance().charge(0, STREAM_PLACES, &mut places)?;
    if since == Since::Now || request.follow == Some(false) {
        api.await_commits(kernel, Subject::Events).await?;
    }
    let (since, retractions) = match since {
        Since::After(given) => {
            resume_events(&api, kernel, given).await.map(|(it, text)| (Since::After(it), text))?
        }
        other => (other, Bytes::new()),
    };
    let first = Page::read(&api, kernel, since, Freshness::Linearizable).await?;

    let told = match since {
        Since::After(cursor) => Some(cursor),
        // Without a cursor, a client that connects again would begin with whatever is oldest by then.
        Since::Oldest | Since::Now => None,
    };
    let beginning = match told {
        None => Beginning::Default,
        Some(cursor) if cursor.number == 0 => Beginning::Chosen,
        Some(_) => Beginning::Resumed,
    };
    let readership = Readership::new(&pass, beginning, Some((kernel, first.batch)));
    let (cursor, last_sent) = (first.after, Instant::now());
    Ok(stream::respond(Arc::clone(&api), pass.clone(), move |out| {
        Listener {
            api,
            pass,
            outbox,
            readership,
            kernel,
            request,
            cursor,
            told,
            out,
            last_sent,
            _places: places,
        }
        .relay(first, retractions)
    }))
}

impl Listener {
    async fn relay(
        mut self,
        Page { frames, end, .. }: Page,
        retractions: Bytes,
    ) -> Result<(), ApiError> {
        if !retractions.is_empty() {
            self.send(retractions).await;
        }
        let (api, kernel) = (Arc::clone(&self.api), self.kernel);
        self.mark_progress().await;
        self.pass_on(frames).await?;
        let mut tail = Tail::none();
        while self.request.follow != Some(false) || self.cursor.number < end.number {
            let frames = match timeout_at(self.last_sent + SILENCE_MAX, tail.after(self.cursor))
                .await
            {
                Ok(Some(frames)) => frames,
                Ok(None) => {
                    // Not from this node's own replica: one that is cut off would say for ever that there is no news.
                    let (since, freshness) = (Since::After(self.cursor), Freshness::Linearizable);
                    let page = Page::read(&api, kernel, since, freshness).await?;
                    if page.is_level() {
                        tail = Tails::join(&api, kernel, &page);
                    }
                    page.frames
                }
                Err(_) => Vec::new(),
            };
            self.pass_on(frames).await?;
            if self.last_sent.elapsed() >= SILENCE_MAX {
                self.mark_progress().await;
            }
        }
        self.mark_progress().await;
        Ok(())
    }

    async fn pass_on(&mut self, frames: Vec<Arc<Frame>>) -> Result<(), ApiError> {
        let emitters = frames.iter().rev().filter(|it| self.wants(it));
        // Each is left with the place of its first.
        let emitters = emitters.map(|it| (&it.actor, it.occurrence.place)).collect();
        let waiting = self.outbox.hold(frames.iter().map(|it| it.text.len()).sum())?;
        self.readership.renew(&self.api, &self.pass, emitters).await?;
        self.api.guard.ready().await;
        self.pass.check()?;
        drop(waiting);
        let (mut chunk, mut ending) = (Vec::new(), Ok(()));
        for frame in frames {
            assert_eq!(frame.cursor.number, self.cursor.number + 1, "no gap and no repeat");
            let verdict = match self.wants(&frame) {
                true => Some(
                    self.readership
                        .verdict(&self.api, &self.pass, &frame.actor, frame.occurrence)
                        .await?,
                ),
                false => None,
            };
            match verdict.map(Verdict::admits) {
                Some(Ok(true)) => {
                    chunk.extend_from_slice(&frame.text);
                    self.told = Some(frame.cursor);
                }
                Some(Err(failure)) => {
                    let words = format!("only `after={}` passes over the next event", frame.cursor);
                    ending = Err(failure.about(&words));
                    break;
                }
                Some(Ok(false)) | None => {}
            }
            self.cursor = frame.cursor;
        }
        if !chunk.is_empty() {
            self.send(self.outbox.chunk(chunk)?).await;
        }
        ending
    }

    fn wants(&self, Frame { actor, topic, .. }: &Frame) -> bool {
        let fits =
            |wanted: &Option<String>, is| wanted.as_deref().is_none_or(|wanted| wanted == is);
        let ActorRequest { actor_type, id, topic: wanted_topic, .. } = &self.request;
        fits(actor_type, &*actor.actor_type)
            && fits(id, &*actor.id)
            && (fits(wanted_topic, topic) || fits(wanted_topic, Event::subject(topic)))
            && self.pass.hears(actor, Event::subject(topic))
    }

    /// Or else the cursor of a client that hears little would expire among other people's events.
    async fn mark_progress(&mut self) {
        let is_news = self.told.replace(self.cursor) != Some(self.cursor);
        self.send(if is_news { frame::progress(self.cursor) } else { frame::STILL_HERE }).await;
    }

    async fn send(&mut self, chunk: Bytes) {
        // That the client has gone is seen in `run`.
        let _ = self.out.send(chunk).await;
        self.last_sent = Instant::now();
    }
}
