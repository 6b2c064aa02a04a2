//! One long-lived `/v1/batch` stream to one node, and the verdict on whether that node is there.
//!
//! A dead process closes its connections, but one that is paused or cut off just falls silent, and
//! so does a healthy node whose requests all wait for a distant kernel. After a short silence the
//! link therefore asks `/healthz`. Until that is answered, new requests go to other nodes, which costs
//! only a hop. If it stays unanswered, the link is *down*: its attempts end, and it takes no more until
//! the node answers again. No request is spent on finding out.
//!
//! Silence also has the routes refreshed, and ends the attempts if the other nodes have lost the node too.
//! That is sooner, and it catches a node that is cut off from its peers but still answers `/healthz`.
//!
//! A stream can also die while its node is well, as when a firewall forgets it. So one that stays silent
//! for longer than a node takes to answer is replaced, whatever `/healthz` says.

mod proxied;

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame};
use hyper::client::conn::http1::SendRequest;
use hyper::{Method, header};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::answer_line::read_line;
use crate::api::Problem;
use crate::endpoint::drive;
use crate::metronome::Metronome;
use crate::pipeline::{Pipeline, Told};
use crate::probe::Probe;
use crate::recipient::Recipient;
use crate::referrals::{self, Referrals};
use crate::{Endpoint, Request};

/// How often deadlines are checked. One timer for the link is far cheaper than one a request.
const TICK: Duration = Duration::from_millis(50);
/// After so long without an answer, while some are due, the link asks after the node.
const QUIET_AFTER: Duration = Duration::from_millis(100);
/// After so long it takes the other nodes' word that the node is gone. It also asks no more often than this.
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// A node that has been sent so many requests since its last answer, which is overdue, gets no more until it answers one.
/// It may be cut off from its peers, which `/healthz` does not show.
const UNHEARD_ATTEMPTS_MAX: u64 = 16;
/// Has a node answer every line within ten seconds, whatever its own time limit is.
const PREFERENCE: &str = "wait=10";
/// So a stream that owes an answer for this long is dead.
const DEAD_AFTER: Duration = Duration::from_secs(12);
/// A node whose `/healthz` takes this much longer than it first did is gone. A wrong verdict costs only retries.
const PROBE_LIMIT: Duration = Duration::from_millis(800);
/// The pauses between probes of an address that has never answered grow to this.
const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(3);
/// The same for one that has.
const RETURN_PAUSE_MAX: Duration = Duration::from_millis(500);
/// While a link is down, each probe has twice as long as one that ran out of time, so that a slow node is
/// reached in the end. At this limit they start over, since a lost packet is soon worth sending again.
const PROBE_LIMIT_MAX: Duration = Duration::from_secs(10);
/// How long other nodes are preferred to one at which a request outside the stream has failed.
const AVOIDED_FOR: Duration = Duration::from_secs(60);
/// Lines that may wait for a node that has stopped reading. Further requests back off instead.
const UNSENT_BYTES_MAX: usize = 8 << 20;

/// It is down until its address has answered a probe. The stream is opened at the first attempt, and
/// closed when the link is dropped.
#[derive(Debug)]
pub(crate) struct Link {
    line: Arc<Line>,
    /// Probes until the address first answers.
    trial: OnceLock<JoinHandle<()>>,
    task: OnceLock<JoinHandle<()>>,
    attempts: AtomicU64,
    /// When a request outside its stream last failed in a way that another node might not have.
    failed: Mutex<Option<Instant>>,
}

/// What the link's task shares with those who send.
#[derive(Debug)]
struct Line {
    endpoint: Endpoint,
    /// Absent while the link is down.
    pipeline: Mutex<Option<Pipeline>>,
    /// The first answer from its address.
    reached: OnceLock<Probe>,
    /// Whether [`proxied`] requests are unanswered.
    has_requests_out: AtomicBool,
    /// Why it is down, if the node refused the token or the stream, or is of another cluster.
    shut_out: Mutex<Option<Problem>>,
    /// The token that opened the last stream, and its edition or an earlier one.
    token: Mutex<(Option<header::HeaderValue>, u64)>,
    /// Whether anything has arrived since the last tick.
    heard: AtomicBool,
    /// The attempts since anything has arrived.
    unheard_attempts: AtomicU64,
    /// Whether answers are overdue.
    silent: AtomicBool,
    /// Whether they are, and so is the answer to a probe.
    suspect: AtomicBool,
    /// Whether the other nodes could not reach it, when we last asked.
    stranded: AtomicBool,
    /// Whether it has gone down since then.
    is_newly_lost: AtomicBool,
    shared: Arc<Shared>,
}

/// What all of a client's links have in common.
#[derive(Debug)]
pub(crate) struct Shared {
    /// Rung to have the routes refreshed.
    pub doubted: Notify,
    pub metronome: Metronome,
    pub referrals: Referrals,
}

impl Shared {
    pub fn new(metronome: Metronome) -> Self {
        Self { doubted: Notify::new(), metronome, referrals: Referrals::default() }
    }
}

impl Link {
    pub fn new(endpoint: Endpoint, shared: Arc<Shared>) -> Self {
        let (pipeline, reached, has_requests_out) = Default::default();
        let (shut_out, token, heard, silent, suspect, stranded, is_newly_lost) = Default::default();
        let line = Line {
            endpoint,
            pipeline,
            reached,
            has_requests_out,
            shut_out,
            token,
            heard,
            unheard_attempts: AtomicU64::new(0),
            silent,
            suspect,
            stranded,
            is_newly_lost,
            shared,
        };
        let (trial, task, attempts, failed) = Default::default();
        Self { line: Arc::new(line), trial, task, attempts, failed }
    }

    /// Brings a new link up, since its address has answered.
    pub fn accept(&self, probe: Probe) {
        self.line.accept(probe);
    }

    /// Has a new link come up as soon as its address answers.
    pub fn try_out(&self) {
        if !self.was_reached() {
            self.trial.get_or_init(|| tokio::spawn(self.line.clone().try_out()));
        }
    }

    pub fn was_reached(&self) -> bool {
        self.line.reached.get().is_some()
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.line.endpoint
    }

    pub fn is_up(&self) -> bool {
        self.line.pipeline.lock().is_some()
    }

    /// Whether it is up, and there is no reason to doubt that.
    pub fn is_responsive(&self) -> bool {
        let is_stuck =
            self.is_silent() && self.line.unheard_attempts.load(Relaxed) >= UNHEARD_ATTEMPTS_MAX;
        self.is_up() && !is_stuck && !self.line.suspect.load(Relaxed)
    }

    /// Whether it is up, and its node is well as far as it and the others say. It may owe many answers.
    pub fn is_healthy(&self) -> bool {
        self.is_up() && !self.line.suspect.load(Relaxed) && !self.line.stranded.load(Relaxed)
    }

    /// Whether it is down, and the other nodes have yet to say whether they have lost that node too.
    pub fn is_newly_lost(&self) -> bool {
        self.line.is_newly_lost.load(Relaxed) && !self.is_up()
    }

    pub fn is_silent(&self) -> bool {
        self.line.silent.load(Relaxed)
    }

    pub fn note_failure(&self) {
        *self.failed.lock() = Some(Instant::now());
    }

    /// When a request outside its stream last failed, if that was lately.
    pub fn recent_failure(&self) -> Option<Instant> {
        self.failed.lock().filter(|it| it.elapsed() < AVOIDED_FOR)
    }

    pub fn set_stranded(&self, stranded: bool) {
        self.line.stranded.store(stranded, Relaxed);
        self.line.is_newly_lost.store(false, Relaxed);
    }

    /// How many attempts it has had since the last call.
    pub fn take_attempts(&self) -> u64 {
        self.attempts.swap(0, Relaxed)
    }

    /// Sends a request once.
    pub async fn attempt(&self, request: &Request, deadline: Instant) -> Told {
        let (recipient, told) = Recipient::future();
        self.begin(request, [Instant::now(), deadline], || recipient)?;
        self.conclude(told.await.ok())
    }

    /// The first half of an attempt that lasts from one moment to another. It has a recipient only if it does not fail at once.
    pub fn begin(
        &self,
        request: &Request,
        span: [Instant; 2],
        recipient: impl FnOnce() -> Recipient,
    ) -> Result<(), Problem> {
        self.attempts.fetch_add(1, Relaxed);
        self.line.unheard_attempts.fetch_add(1, Relaxed);
        match &mut *self.line.pipeline.lock() {
            Some(pipeline) if pipeline.unsent_bytes() >= self.line.unsent_bytes_max() => {
                return Err(Problem::held_back(
                    "the node takes requests more slowly than they come",
                ));
            }
            Some(_) if self.task.get().is_some() && self.line.has_new_token() => {
                return Err(Problem::unsent("the stream for the new token is not open yet"));
            }
            Some(pipeline) => pipeline.add(request, span, recipient()),
            None => {
                let silent = || Problem::unsent(format!("{} does not answer", self.endpoint()));
                let refusal = self.line.shut_out.lock().clone();
                return Err(refusal.filter(|_| !self.line.has_new_token()).unwrap_or_else(silent));
            }
        }
        self.task.get_or_init(|| {
            // The next attempt may come before the task has run.
            self.line.adopt_token();
            tokio::spawn(self.line.clone().keep_open())
        });
        Ok(())
    }

    /// The second half, given what its recipient was told, if anything.
    pub fn conclude(&self, told: Option<Told>) -> Told {
        let told = told.unwrap_or_else(|| Err(self.line.lost("the client gave it up")));
        told.map_err(|problem| match problem.status == 401 && self.line.has_new_token() {
            true => self.line.lost("the token was replaced"),
            false => problem,
        })
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        for task in [&self.trial, &self.task].into_iter().filter_map(OnceLock::get) {
            task.abort();
        }
    }
}

impl Line {
    fn accept(&self, probe: Probe) {
        if self.reached.set(probe).is_ok() {
            *self.pipeline.lock() = Some(Pipeline::default());
        }
    }

    async fn try_out(self: Arc<Self>) {
        self.accept(self.until_it_answers(TICK, TRIAL_PAUSE_MAX).await);
    }

    async fn until_it_answers(&self, mut pause: Duration, pause_max: Duration) -> Probe {
        let mut limit = self.probe_limit();
        loop {
            let began = Instant::now();
            match Probe::of(&self.endpoint, limit).await {
                Ok(probe) => return probe,
                Err(_) if limit >= PROBE_LIMIT_MAX => limit = self.probe_limit(),
                Err(_) if began.elapsed() >= limit => limit *= 2,
                Err(_) => {}
            }
            sleep(pause).await;
            pause = (pause * 2).min(pause_max);
        }
    }

    fn is_proxied(&self) -> bool {
        self.reached.get().is_some_and(|probe| !probe.is_direct)
    }

    fn adopt_token(&self) {
        let edition = self.endpoint.token_edition();
        *self.token.lock() = (self.endpoint.authorization(), edition);
    }

    fn has_new_token(&self) -> bool {
        let (token, edition) = &*self.token.lock();
        self.endpoint.token_edition() != *edition && self.endpoint.authorization() != *token
    }

    fn unsent_bytes_max(&self) -> usize {
        if self.is_proxied() { proxied::UNSENT_BYTES_MAX } else { UNSENT_BYTES_MAX }
    }

    async fn keep_open(self: Arc<Self>) {
        loop {
            self.adopt_token();
            // The connection is dropped by the end of this statement, so no line leaves after it.
            let Err(problem) = tokio::select! {
                biased;
                ended = self.stream() => ended,
                silent = self.watch() => silent,
            };
            let shut_out = matches!(problem.status, 401 | 403 | 409 | 429);
            *self.shut_out.lock() = shut_out.then(|| problem.clone());
            self.is_newly_lost.store(!shut_out, Relaxed);
            let pipeline = self.pipeline.lock().take();
            pipeline.expect("only this task takes the link down").abandon(&problem);
            self.shared.doubted.notify_one();

            let pause = if shut_out { RETURN_PAUSE_MAX } else { Duration::from_millis(10) };
            sleep(pause).await;
            self.until_it_answers(pause, RETURN_PAUSE_MAX).await;
            self.silent.store(false, Relaxed);
            self.suspect.store(false, Relaxed);
            *self.pipeline.lock() = Some(Pipeline::default());
        }
    }

    /// Runs one stream. It ends with the problem of the attempts that it leaves unanswered.
    async fn stream(self: &Arc<Self>) -> Result<Infallible, Problem> {
        if self.is_proxied() {
            return proxied::send(self).await;
        }
        let (mut sender, connection) = self.endpoint.dial().await?;
        let lines = Lines { line: self.clone(), gathering: None, turn: None };
        let answer = |index, told| self.with_pipeline(|pipeline| pipeline.answer(index, told));
        let note = |is_so| self.with_pipeline(|pipeline| pipeline.set_in_mid_answer(is_so));
        drive(connection, self.exchange(&mut sender, lines, answer, note)).await?;
        Err(self.lost("the node ended it"))
    }

    /// Sends one `/v1/batch` request, and passes each line of the response to `answer`.
    async fn exchange<B: Body + 'static>(
        &self,
        sender: &mut SendRequest<B>,
        lines: B,
        answer: impl Fn(u64, Told),
        note_mid_answer: impl Fn(bool),
    ) -> Result<(), Problem> {
        let head = self.endpoint.head(Method::POST, "/v1/batch").header(referrals::HEADER, "1");
        let request = head
            .header("prefer", PREFERENCE)
            .header(header::CONTENT_TYPE, "application/x-ndjson")
            .body(lines);
        let response = sender.send_request(request.expect("the head is well formed")).await;
        let (head, mut body) = response.map_err(|error| self.lost(error))?.into_parts();
        if !head.status.is_success() {
            let body = body.collect().await.map_err(|error| self.lost(error))?;
            return Err(Problem::from_body(head.status.as_u16(), &body.to_bytes()));
        }
        let mut unread = Vec::new();
        while let Some(frame) = body.frame().await {
            let Ok(data) = frame.map_err(|error| self.lost(error))?.into_data() else { continue };
            self.heard.store(true, Relaxed);
            self.unheard_attempts.store(0, Relaxed);
            let searched = unread.len();
            unread.extend_from_slice(&data);
            let mut start = 0;
            for end in memchr::memchr_iter(b'\n', &data).map(|offset| searched + offset) {
                let line = unread[start..end].trim_ascii();
                start = end + 1;
                if !line.is_empty() && !self.shared.referrals.hear(line) {
                    let (index, told) = read_line(line).map_err(|error| self.lost(error))?;
                    answer(index, told);
                }
            }
            unread.drain(..start);
            note_mid_answer(!unread.is_empty());
        }
        Ok(())
    }

    /// Expires attempts, and ends if the node has fallen silent.
    async fn watch(&self) -> Result<Infallible, Problem> {
        let mut alive_at = Instant::now();
        // Counted in ticks, so that a pause of this process is not taken for the node's silence.
        let (mut silence, mut probe_at) = (Duration::ZERO, Instant::now());
        let mut probes = JoinSet::<bool>::new();
        loop {
            tokio::select! {
                biased;
                Some(Ok(is_healthy)) = probes.join_next() => {
                    if !is_healthy && self.suspect.load(Relaxed) && !self.heard.load(Relaxed) {
                        return Err(self.lost("the node has fallen silent"));
                    }
                    self.suspect.store(false, Relaxed);
                    continue;
                }
                () = sleep(TICK) => {}
            }
            // A stream lasts only as long as the token that opened it.
            if self.has_new_token() {
                return Err(self.lost("the token was replaced"));
            }
            let now = Instant::now();
            let (waiting, owed) = self.with_pipeline(|pipeline| {
                pipeline.expire(now);
                (pipeline.is_waiting(), pipeline.is_owed())
            });
            let waiting = waiting || self.has_requests_out.load(Relaxed);
            let heard = self.heard.swap(false, Relaxed);
            silence = if waiting && !heard { silence + TICK } else { Duration::ZERO };
            if heard {
                self.suspect.store(false, Relaxed);
            }
            if heard || !owed {
                alive_at = now;
            } else if now - alive_at >= DEAD_AFTER {
                return Err(self.lost("nothing arrives on it"));
            }
            if silence >= SILENT_AFTER && self.stranded.load(Relaxed) {
                return Err(self.lost("its peers cannot reach the node"));
            }
            let is_quiet = silence >= QUIET_AFTER.max(self.latency()).min(SILENT_AFTER);
            self.silent.store(is_quiet, Relaxed);
            if is_quiet && now >= probe_at {
                probe_at = now + SILENT_AFTER;
                self.shared.doubted.notify_one();
                if probes.is_empty() {
                    self.suspect.store(true, Relaxed);
                    let (endpoint, limit) = (self.endpoint.clone(), self.probe_limit());
                    probes.spawn(async move { Probe::of(&endpoint, limit).await.is_ok() });
                }
            }
        }
    }

    /// How long its first probe took. A distant node is given that much more time for everything.
    fn latency(&self) -> Duration {
        self.reached.get().map_or(Duration::ZERO, |probe| probe.latency).min(TRIAL_PAUSE_MAX)
    }

    fn probe_limit(&self) -> Duration {
        self.latency() + PROBE_LIMIT
    }

    fn with_pipeline<T>(&self, work: impl FnOnce(&mut Pipeline) -> T) -> T {
        work(self.pipeline.lock().as_mut().expect("a link with a stream is up"))
    }

    fn lost(&self, reason: impl std::fmt::Display) -> Problem {
        Problem::unanswered(format!("the stream to {} was lost: {reason}", self.endpoint))
    }
}

/// The body of the stream's request, which never ends.
struct Lines {
    line: Arc<Line>,
    /// Until when the lines so far wait for more.
    gathering: Option<Pin<Box<Sleep>>>,
    /// The turn that the lines so far are waiting for.
    turn: Option<Pin<Box<Sleep>>>,
}

impl Body for Lines {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.turn.is_none() {
            ready!(self.line.with_pipeline(|pipeline| pipeline.poll_unsent(context)));
            if self.line.with_pipeline(|pipeline| pipeline.poll_gathered(context)).is_pending() {
                let limit = self.line.with_pipeline(|pipeline| pipeline.gathering_limit());
                let gathering = self.gathering.get_or_insert_with(|| Box::pin(sleep(limit)));
                ready!(gathering.as_mut().poll(context));
            }
            self.gathering = None;
            let turn = self.line.shared.metronome.book(Instant::now());
            self.turn = turn.map(|turn| Box::pin(sleep_until(turn)));
        }
        if let Some(turn) = &mut self.turn {
            ready!(turn.as_mut().poll(context));
            self.turn = None;
        }
        Poll::Ready(Some(Ok(Frame::data(self.line.with_pipeline(Pipeline::take_unsent)))))
    }
}

#[cfg(test)]
mod tests;
