//! `POST /v1/batch`: many calls and reads on one request, which may last for as long as both ends like.
//!
//! One task for each stream reads lines and writes answers. All the lines of a chunk go to the node as
//! one piece of mail, and all the answers that are ready go out as one chunk, so under load a line costs
//! little more than its parsing. The task stops reading when too many lines are unanswered or too many
//! answers unread, and TCP passes that on to the client.
//!
//! The guard sees a stream only as it opens. So the stream itself looks again at its pass before each run
//! of lines, and charges each line to its principal's allowance.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use crank_kernel::{ActorId, KernelId};
use crank_node::{Operation, Overload, Reply};
use crank_trust::Need;
use futures_util::future::OptionFuture;
use http_body_util::BodyExt;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use super::actors::{Action, ActorRequest};
use super::answer::{Success, interpret, request_of, result_of, turned_away, withheld, write_line};
use super::body::{JSON_BYTES_MAX, chunk_holding};
use super::earlier_use::EarlierUse;
use super::error::ApiError;
use super::full_kernels::{FullKernels, hash_type};
use super::gathering::{ENOUGH_BYTES, Gathering};
use super::guard::{Places, SMALL_ANSWER_BYTES, Visit, weight};
use super::key::key_of;
use super::lines::{Lines, TooLong};
use super::old_client::OldClient;
use super::preferences::{Preferences, within};
use super::referrals::Referrals;
use super::route::{Route, number, object, shared};
use super::trace_context;
use super::wake::when_woken;
use super::{ApiState, Pass, Shared, first_receipt};
use crate::absence::Arrival;
use crate::runtime::inbox::{Errand, ReplyTo};
use crate::runtime::outlets::{LineReply, LineTag, Outlet};
use crate::runtime::packed::Packed;
use crate::timeouts::http_stream::{HEAD_PATIENCE, LAPSE_NOTICE, PENALTY};
use crate::tracer::Context;
use crank_json::Argument;

const NDJSON: &str = "application/x-ndjson";

/// Lines that may be unanswered. Those for a dead kernel linger, and must leave room for the others.
const UNANSWERED_MAX: usize = 32 << 10;
/// Answers that the client may leave unread. This is also how much a client that reads nothing until
/// it has sent everything can get back.
const UNREAD_BYTES_MAX: usize = 32 << 20;
/// The same for a principal with an allowance, which holds places for as much of that as its lines can fill.
const LIMITED_UNREAD_BYTES_MAX: usize = JSON_BYTES_MAX;
/// Lines handled at a go, so that the first of a large chunk do not wait for the last.
const STRIDE: usize = 512;
/// The same for replies, which come by the node's round.
const ROUNDS_AT_A_GO: usize = 16;

/// One line of a request.
#[derive(Deserialize)]
// A misspelled `key` must not pass for a call without one.
#[serde(deny_unknown_fields)]
struct Line<'a> {
    #[serde(rename = "type")]
    actor_type: String,
    id: String,
    method: Option<String>,
    view: Option<String>,
    #[serde(default)]
    args: Argument,
    #[serde(borrow)]
    key: Option<Text<'a>>,
    #[serde(rename = "async", default)]
    until_saved: bool,
    min_batch: Option<u64>,
    #[serde(default)]
    wait_ms: u64,
    #[serde(borrow)]
    traceparent: Option<Text<'a>>,
}

/// Serde borrows a `Cow` only where it is a whole field, which inside an `Option` it is not.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Stream {
    api: Arc<ApiState>,
    pass: Pass,
    lines: Lines,
    /// The longest that a line waits.
    wait: Duration,
    /// When the last chunk was read.
    came: Instant,
    arrival: Arrival,
    visit: Arc<Visit>,
    full: FullKernels,
    next_index: u64,
    unanswered: usize,
    /// What the stream and its unanswered lines hold.
    places: Places,
    /// The places that the stream itself holds, as room for its body and its unread answers.
    paid_room: u32,
    unread_max: usize,
    /// The places of those lines that hold more than one, by index.
    heavy: BTreeMap<u64, u32>,
    /// The lines whose replies will come a second time, with their first receipts.
    restoring: BTreeSet<u64>,
    outlet: Outlet,
    unread: Vec<u8>,
    /// What the large answers among those hold.
    unread_places: Places,
    gathering: Gathering,
    referrals: Referrals,
    old_client: OldClient,
}

pub fn routes() -> Vec<Route> {
    let meaning =
        "A line for each, in the order they end, with an Answer's or a Problem's members.";
    let line = object(json!({"index": number(), "status": number()}));
    vec![
        Route::post("/v1/batch", Need::Read, open)
            .light()
            .named("batch", "Stream calls and reads")
            .takes_as(NDJSON, shared("Line"))
            .answers_as(200, NDJSON, meaning, line),
    ]
}

/// Starts a stream.
async fn open(
    State(api): Shared,
    pass: Pass,
    Extension(visit): Extension<Arc<Visit>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let mut places = Places::default();
    let length = body.size_hint().exact().map(|bytes| bytes as usize);
    let paid_room = weight(length.unwrap_or(LIMITED_UNREAD_BYTES_MAX));
    pass.allowance().charge(0, paid_room, &mut places)?;
    let unread_max =
        if pass.allowance().is_limited() { LIMITED_UNREAD_BYTES_MAX } else { UNREAD_BYTES_MAX };
    let (outlet, replies) = Outlet::new();
    let (chunks, mut written) = mpsc::channel(1);
    let stream = Stream {
        wait: Preferences::of(&headers, api.settings.request_timeout).wait,
        api,
        pass,
        lines: Lines::new(JSON_BYTES_MAX),
        came: Instant::now(),
        arrival: visit.arrival(),
        visit,
        full: FullKernels::default(),
        next_index: 0,
        unanswered: 0,
        places,
        paid_room,
        unread_max,
        heavy: BTreeMap::new(),
        restoring: BTreeSet::new(),
        outlet,
        unread: Vec::new(),
        unread_places: Places::default(),
        gathering: Gathering::default(),
        referrals: Referrals::asked_for_in(&headers),
        old_client: OldClient::recognised_by(&headers),
    };
    // A proxy such as nginx sends no more of a request once it has the response's head. So that waits for a body with an end.
    let (hold, released) = oneshot::channel();
    let hold = headers.contains_key(header::CONTENT_LENGTH).then_some(hold);
    tokio::spawn(stream.run(body, hold, replies, chunks));
    let Err(_) = released.await;
    let written = futures_util::stream::poll_fn(move |context| written.poll_recv(context));
    Ok(([(header::CONTENT_TYPE, NDJSON)], Body::from_stream(written)).into_response())
}

impl Stream {
    /// The response begins when `hold` is dropped.
    async fn run(
        mut self,
        mut body: Body,
        mut hold: Option<oneshot::Sender<Infallible>>,
        mut replies: mpsc::UnboundedReceiver<Vec<LineReply>>,
        chunks: mpsc::Sender<Result<Bytes, Infallible>>,
    ) {
        let (api, pass, visit) =
            (Arc::clone(&self.api), self.pass.clone(), Arc::clone(&self.visit));
        let mut closing = std::pin::pin!(when_woken(async {
            tokio::select! {
                () = api.closing() => {}
                () = visit.gone_stale(&api.settings) => {}
                _ = pass.lapsed() => sleep(LAPSE_NOTICE).await,
            }
        }));
        let is_limited = pass.allowance().is_limited();
        let (mut reading, mut ready, mut unread_since) = (true, Vec::new(), None);
        while reading || !self.lines.is_hungry() || self.unanswered > 0 || !self.unread.is_empty() {
            let has_room = self.unanswered < UNANSWERED_MAX && self.unread.len() < self.unread_max;
            let wants_more = has_room && self.lines.is_hungry();
            hold.take_if(|_| !reading || !has_room);
            if !wants_more {
                unread_since.get_or_insert_with(Instant::now);
            } else if let Some(since) = unread_since.take() {
                visit.note_unread(since.elapsed(), &api.settings);
            }
            let may_gather = self.unanswered > 0 && (1..ENOUGH_BYTES).contains(&self.unread.len());
            let gathers_until =
                self.gathering.due().filter(|&due| may_gather && due > Instant::now());
            tokio::select! {
                // Finishing work comes before taking on more.
                biased;
                Ok(slot) = chunks.reserve(), if !self.unread.is_empty() && gathers_until.is_none() => {
                    self.gathering.note_write(Instant::now());
                    let chunk = std::mem::take(&mut self.unread).into();
                    slot.send(Ok(chunk_holding(chunk, std::mem::take(&mut self.unread_places))));
                }
                _ = replies.recv_many(&mut ready, ROUNDS_AT_A_GO) => {
                    ready.drain(..).for_each(|round| self.answer_all(round));
                }
                Some(()) = OptionFuture::from(gathers_until.map(sleep_until)) => {}
                () = chunks.closed() => break,
                () = tokio::task::consume_budget(), if has_room && !self.lines.is_hungry() => {
                    self.submit().await;
                }
                () = &mut closing, if reading => reading = false,
                frame = body.frame(), if wants_more && reading => {
                    reading = matches!(frame, Some(Ok(_)));
                    (self.came, self.arrival) = (Instant::now(), visit.arrival());
                    self.gathering.note_read();
                    match frame {
                        Some(Ok(frame)) => self.lines.feed(frame.into_data().unwrap_or_default()),
                        // The last line needs no newline, unless the body broke off.
                        None => self.lines.feed(Bytes::from_static(b"\n")),
                        Some(Err(_)) => {}
                    }
                }
                Some(()) = OptionFuture::from(hold.is_some().then(|| sleep_until(self.came + HEAD_PATIENCE))) => hold = None,
            }
        }
        // Hanging up must not free the places of lines that are still in the node's queues.
        while is_limited && self.unanswered > 0 {
            self.settle(&replies.recv().await.unwrap_or_default());
        }
    }

    /// Takes out the replies that lack their first receipts, and has them come again.
    fn restore_receipts(&mut self, replies: &mut Vec<LineReply>) {
        let lacks_it = |it: &mut LineReply| {
            let index = it.line.index;
            !self.restoring.remove(&index)
                && first_receipt::is_missing_from(&it.reply)
                && self.restoring.insert(index)
        };
        for LineReply { line, kernel, reply } in replies.extract_if(.., lacks_it) {
            let (api, outlet) = (Arc::clone(&self.api), self.outlet.clone());
            let principal = self.pass.principal().to_owned();
            tokio::spawn(async move {
                let reply = first_receipt::restore(&api, &principal, reply).await;
                outlet.send(LineReply { line, kernel, reply });
            });
        }
    }

    /// Writes the answers to these replies.
    fn answer_all(&mut self, mut replies: Vec<LineReply>) {
        self.restore_receipts(&mut replies);
        self.settle(&replies);
        self.unread.reserve(replies.len() * 256);
        // Other threads wrote the results. Touched in a row, they are all on their way at once.
        for reply in &replies {
            std::hint::black_box(result_of(&reply.reply).and_then(|it| it.first().copied()));
        }
        let (now, gathers) = (Instant::now(), self.api.metrics.is_contended.load(Relaxed));
        self.api.metrics.replies(replies.iter().map(|it| (&it.reply, now - it.line.came)));
        for LineReply { line, kernel, reply } in replies {
            let LineTag { index, came, type_hash } = line;
            if gathers {
                self.gathering.note_answer(came, now);
            }
            self.pass.allowance().charge_for_refusal(&reply);
            self.full.note((kernel, type_hash), &reply, now);
            self.referrals.write(&mut self.unread, kernel, self.api.inbox.leaders(), now);
            let reply = self.old_client.adapt(index, reply);
            self.answer(index, &interpret(kernel, reply));
        }
    }

    /// Takes note that lines have their replies.
    fn settle(&mut self, replies: &[LineReply]) {
        self.unanswered -= replies.len();
        let weights = replies.iter().map(|reply| self.heavy.remove(&reply.line.index).unwrap_or(1));
        self.places.give_back(weights.sum());
    }

    /// Holds places for the answers to so many more lines. Without them, it takes no further lines while any answer is unread.
    fn pay_for_room(&mut self, lines: usize) {
        let needed = weight((self.next_index as usize + lines) * SMALL_ANSWER_BYTES);
        if needed > self.paid_room && self.pass.allowance().is_limited() {
            let paid = self.pass.allowance().charge(0, needed - self.paid_room, &mut self.places);
            (self.paid_room, self.unread_max) =
                paid.map_or((self.paid_room, 1), |()| (needed, LIMITED_UNREAD_BYTES_MAX));
        }
    }

    /// Starts the next lines.
    async fn submit(&mut self) {
        self.api.guard.ready().await;
        let lines = self.lines.count_hint(STRIDE);
        self.pay_for_room(lines);
        let (known, mut errands) = (self.api.catalog.known(), Vec::with_capacity(lines));
        let (has_lapsed, mut is_penalised) = (self.pass.check().is_err(), false);
        let now = Instant::now();
        for _ in 0..STRIDE {
            let mut held = 0;
            let admit = |line: Result<&[u8], TooLong>| {
                let cost = weight(line.as_ref().map_or(JSON_BYTES_MAX, |line| line.len()));
                if has_lapsed {
                    self.pass.check()?;
                }
                self.pass.allowance().charge(cost, cost, &mut self.places)?;
                held = cost;
                parse(line)
            };
            let Some(request) = self.lines.next(admit) else { break };
            is_penalised |= held == 0;
            let index = self.next_index;
            self.next_index += 1;
            let routed = async {
                let (request, wait_ms, span): (ActorRequest, _, _) = request?;
                request.check(&self.pass)?;
                let vats = match known.vats(&request.actor.actor_type) {
                    Some(vats) => vats,
                    None => self.api.catalog.vats(&request.actor.actor_type, self.came).await?,
                };
                let kernel = self.api.kernel_of(&request.actor, vats);
                let type_hash = hash_type(&request.actor.actor_type);
                let needs_leader =
                    !matches!(request.action, Action::Read { min_batch: Some(_), .. });
                if needs_leader && self.full.refuses((kernel, type_hash), now) {
                    let refusal = Reply::Refused(Overload::Kernel.into());
                    self.api.metrics.reply(&refusal, now - self.came);
                    return Err(turned_away(refusal));
                }
                Ok((kernel, type_hash, request, wait_ms, span))
            };
            let routed = routed.await;
            match &routed {
                Ok(_) if held > 1 => drop(self.heavy.insert(index, held)),
                Ok(_) => {}
                Err(_) => self.places.give_back(held),
            }
            match routed {
                Ok((kernel, type_hash, request, wait_ms, span)) => {
                    self.old_client.note_line(index, &request.action, wait_ms);
                    let line = LineTag { index, came: self.came, type_hash };
                    let patience = within(Duration::from_millis(wait_ms), self.wait);
                    let earlier_use = request.earlier_use(&self.api, kernel);
                    let operation = request.into_operation(&self.pass);
                    if let Some(span) = span {
                        Box::pin(trace_context::follow(&self.api, &operation, *span)).await;
                    }
                    match earlier_use {
                        Some(search) => {
                            self.submit_after(search, (kernel, operation), line, patience)
                        }
                        None => errands.push(Errand {
                            kernel,
                            operation: Packed::new(operation),
                            patience,
                            reply_to: ReplyTo::Line(self.outlet.id(), line),
                        }),
                    }
                }
                Err(error) => self.answer(index, &Err(error)),
            }
        }
        // The token may have been revoked while the catalog was awaited.
        if let Err(refusal) = self.pass.check() {
            let refusal = Err(refusal);
            for errand in errands.drain(..) {
                if let ReplyTo::Line(_, LineTag { index, .. }) = errand.reply_to {
                    self.places.give_back(self.heavy.remove(&index).unwrap_or(1));
                    self.answer(index, &refusal);
                }
            }
        }
        if !errands.is_empty() {
            self.unanswered += errands.len();
            self.api.inbox.submit(errands, self.arrival, Some(&self.outlet)).await;
        }
        if is_penalised {
            sleep(PENALTY).await;
        }
    }

    /// Starts a call once its key has been searched for, which holds up no other line.
    fn submit_after(
        &mut self,
        search: EarlierUse,
        (kernel, mut call): (KernelId, Operation),
        line: LineTag,
        patience: Duration,
    ) {
        self.unanswered += 1;
        let (api, outlet, arrival) = (Arc::clone(&self.api), self.outlet.clone(), self.arrival);
        let (pass, deadline) = (self.pass.clone(), Instant::now() + patience);
        tokio::spawn(async move {
            match search.settle(&api, &pass, &mut call, deadline).await.and(pass.recheck()) {
                Ok(()) => {
                    let (operation, patience) = (Packed::new(call), deadline - Instant::now());
                    let reply_to = ReplyTo::Line(outlet.id(), line);
                    let errand = Errand { kernel, operation, patience, reply_to };
                    api.inbox.submit(vec![errand], arrival, Some(&outlet)).await;
                }
                Err(problem) => {
                    outlet.send(LineReply { line, kernel, reply: Reply::Refused(problem) })
                }
            }
        });
    }

    fn answer(&mut self, index: u64, answer: &Result<Success, ApiError>) {
        let start = self.unread.len();
        let mut status = write_line(&mut self.unread, index, answer);
        let bytes = self.unread.len() - start;
        if bytes > SMALL_ANSWER_BYTES
            && !self.visit.hold_unread(&self.pass, bytes, &mut self.unread_places)
        {
            self.unread.truncate(start);
            status = write_line(&mut self.unread, index, &Err(withheld(request_of(answer))));
        }
        self.api.metrics.answer(status);
    }
}

/// A line's request, its `wait_ms`, and the span below which it is to be followed.
fn parse(
    line: Result<&[u8], TooLong>,
) -> Result<(ActorRequest, u64, Option<Box<Context>>), ApiError> {
    let text = line.map_err(|TooLong| ApiError::too_large("a line", JSON_BYTES_MAX))?;
    // Checked as a whole, which is quicker than string by string.
    let line =
        str::from_utf8(text).map_or_else(|_| serde_json::from_slice(text), serde_json::from_str);
    let line: Line<'_> = line.map_err(|error| match text.contains(&0) {
        true => ApiError::bad_json(error).advising("bad_json", "a batch must be UTF-8, not UTF-16"),
        false => ApiError::bad_json(error),
    })?;
    line.args.check_exact(text).map_err(ApiError::bad_json)?;
    let action = match (line.method, line.view) {
        (Some(method), None) => {
            let key = key_of(line.key.as_ref().map(|Text(key)| &**key))?;
            Action::Call { method, key, until_saved: line.until_saved }
        }
        (None, Some(view)) => Action::Read { view, min_batch: line.min_batch },
        _ => return Err(ApiError::bad_request("a line needs either `method` or `view`")),
    };
    let actor = ActorId { actor_type: line.actor_type, id: line.id };
    let span = line.traceparent.and_then(|Text(text)| trace_context::of_line(&text).map(Box::new));
    Ok((ActorRequest { actor, argument: line.args, action }, line.wait_ms, span))
}
