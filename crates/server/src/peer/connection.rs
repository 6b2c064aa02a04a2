//! One open socket to a peer.
//!
//! Whoever has frames to send writes them to the socket itself, without blocking, so the usual send
//! wakes no thread. Only what the socket will not take is left to the connection's own task.
//!
//! Each end pings when it has sent nothing for a beat. In a large cluster an idle connection *rests*: its ends say that
//! they will leave out some pings. Any use ends the rest, so a dead peer is then found as soon as on any other.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU32,
    Ordering::{Acquire, Relaxed, Release},
};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;

use super::frame::{self, PAYLOAD_BYTES_MAX};
use super::socket::{Reading, Writing};
use super::watchdog::{Promise, Watchdog, Word, next_shared};
use super::{Frame, PeerError};
use crate::cluster::control::Incarnations;
use crate::timeouts::peer_connection::{BEAT, SLOW_FRAME};

/// A queue this long takes no more frames. A peer so far behind is better served by a later retry.
const QUEUE_BYTES_MAX: usize = 16 << 20;
/// A buffer that a burst has grown past this is given back once it is empty.
const BUFFER_BYTES_KEPT: usize = 1 << 20;
const READ_BYTES: usize = 32 << 10;

/// One that heard nothing for this many is dead, whatever TCP thinks. Counting beats and not time
/// keeps a process that was paused from blaming its peers.
const SILENT_BEATS_MAX: u32 = 4;

/// A connection may rest once it has been idle for so many beats, and leaves out at most so many pings. Some networks
/// forget the way to a peer in half a minute.
const IDLE_BEATS_MIN: u32 = 2;
const REST_BEATS_MAX: u32 = 15;

/// Frames that wait for the socket.
#[derive(Default)]
pub struct Queue(BytesMut);

/// The sending side of a socket, and the watch on its silence.
pub struct Connection {
    socket: Writing,
    outbox: Mutex<Outbox>,
    /// No frame is sent ahead of what this node knew of these when it was queued.
    incarnations: Arc<Incarnations>,
    /// Rung when `Outbox::stalled` is set.
    stall: Notify,
    silent_beats: AtomicU32,
    /// Something other than a ping has passed, either way.
    was_used: AtomicBool,
    rest: Rest,
    promise: Promise,
    watchdog: Watchdog,
}

/// All three count beats.
#[derive(Default)]
struct Rest {
    idle_for: AtomicU32,
    /// How many pings this end may leave out, and how many the other has said that it will.
    ours: AtomicU32,
    theirs: AtomicU32,
}

#[derive(Default)]
struct Outbox {
    queue: Queue,
    /// The edition of the incarnations that has been queued.
    told: u64,
    /// The socket was full or broken, and the connection's task is seeing to it.
    stalled: bool,
    sent_this_beat: bool,
    /// Something other than a ping or a stream's packet has been queued since the last flush.
    has_news: bool,
    retired: bool,
}

impl Queue {
    /// Whether the frame was taken.
    pub fn push(&mut self, frame: &Frame) -> bool {
        self.0.len() < QUEUE_BYTES_MAX
            && frame::append(&mut self.0, frame)
                .inspect_err(|error| tracing::error!("cannot send to a peer: {error}"))
                .is_ok()
    }
}

impl Outbox {
    /// Queues what the peer has yet to be told of incarnations. Whether it then knows all.
    fn tell(&mut self, incarnations: &Incarnations) -> bool {
        if self.told == incarnations.edition() {
            return true;
        }
        let (edition, news) = incarnations.since(self.told);
        let is_taken = self.queue.push(&Frame::Incarnations(news));
        self.told = if is_taken { edition } else { self.told };
        is_taken
    }
}

impl Connection {
    /// A connection that will begin by sending `queue`.
    pub fn new(socket: Writing, queue: Queue, incarnations: Arc<Incarnations>) -> Self {
        let mut outbox = Outbox::default();
        if outbox.tell(&incarnations) {
            outbox.queue.0.unsplit(queue.0);
        }
        let outbox = Mutex::new(outbox);
        let (stall, silent_beats, was_used, rest, promise, watchdog) = Default::default();
        Self {
            socket,
            outbox,
            incarnations,
            stall,
            silent_beats,
            was_used,
            rest,
            promise,
            watchdog,
        }
    }

    /// Lets it leave out so many pings in a row while it is idle.
    pub fn allow_rest(&self, beats: u32) {
        self.rest.ours.store(beats.min(REST_BEATS_MAX), Relaxed);
    }

    /// Queues a frame until the next flush. Whether it was taken.
    pub fn push(&self, frame: &Frame) -> bool {
        self.note_use();
        let mut outbox = self.outbox.lock();
        outbox.has_news |= !matches!(frame, Frame::Message(message) if message.is_stream());
        outbox.tell(&self.incarnations) && outbox.queue.push(frame)
    }

    /// Whether it has carried anything since the last call.
    pub fn take_was_used(&self) -> bool {
        self.was_used.swap(false, Relaxed)
    }

    /// Hands all that is queued to the socket, in one system call. Never blocks.
    pub fn flush(&self) {
        let mut outbox = self.outbox.lock();
        if std::mem::take(&mut outbox.has_news) {
            self.promise.note_sent();
        }
        if !outbox.stalled {
            // An error here recurs when the task tries again, and that is where it is reported.
            let _ = self.write(&mut outbox);
            if outbox.stalled {
                self.stall.notify_one();
            }
        }
    }

    /// Stops the pings. What is under way still arrives, and then both ends close it for silence.
    pub fn retire(&self) {
        self.outbox.lock().retired = true;
        self.flush();
    }

    /// Keeps the connection going, passing on the frames of each read with their size, until it ends.
    /// No frames mean that one is slowly arriving.
    pub async fn serve<F: Future<Output = ()>>(
        &self,
        socket: Reading,
        receive: impl Fn(Vec<Frame>, usize) -> F,
    ) -> PeerError {
        self.flush();
        let Err(error) = tokio::select! {
            ended = self.read(socket, receive) => ended,
            ended = apart(async { tokio::select! {
                ended = self.clear_stalls() => ended,
                ended = self.beat() => ended,
            } }) => ended,
        };
        error
    }

    /// Promises the peer to be silent for less than `limit` while the connection is busy, and raises the alarm if the
    /// peer breaks such a promise.
    pub async fn guard(&self, limit: Duration, alarm: impl Fn()) -> Never {
        let say = |word| {
            let mut outbox = self.outbox.lock();
            let frame = match word {
                Word::Promise(limit) => Frame::Promise(limit),
                Word::Ping => Frame::Ping,
            };
            outbox.queue.push(&frame);
            drop(outbox);
            self.flush();
        };
        tokio::select! {
            never = self.promise.keep(limit, say) => never,
            never = self.watchdog.watch(alarm) => never,
        }
    }

    fn note_use(&self) {
        self.was_used.store(true, Relaxed);
        self.rest.idle_for.store(0, Relaxed);
        if self.rest.theirs.load(Relaxed) > 0 {
            self.silent_beats.store(0, Relaxed);
            self.rest.theirs.store(0, Release);
        }
    }

    fn write(&self, outbox: &mut Outbox) -> io::Result<()> {
        let Queue(bytes) = &mut outbox.queue;
        let queued = bytes.len();
        if queued == 0 && !outbox.stalled {
            return Ok(());
        }
        outbox.sent_this_beat = true;
        outbox.stalled = true;
        outbox.stalled = !self.socket.try_send(bytes)?;
        if bytes.is_empty() && queued + bytes.capacity() > BUFFER_BYTES_KEPT {
            *bytes = BytesMut::new();
        }
        Ok(())
    }

    async fn read<F: Future<Output = ()>>(
        &self,
        mut socket: Reading,
        receive: impl Fn(Vec<Frame>, usize) -> F,
    ) -> Result<Never, PeerError> {
        let (mut input, mut incomplete_since) = (BytesMut::new(), None);
        loop {
            input.reserve(READ_BYTES);
            if socket.read_buf(&mut input).await? == 0 {
                return Err(PeerError::Closed);
            }
            self.silent_beats.store(0, Relaxed);
            self.watchdog.hear();
            let buffered = input.len();
            let mut frames = Vec::new();
            while let Some(frame) = frame::take(&mut input, PAYLOAD_BYTES_MAX)? {
                frames.push(frame);
            }
            if frames.is_empty()
                && incomplete_since.get_or_insert_with(Instant::now).elapsed() < SLOW_FRAME
            {
                continue;
            }
            incomplete_since = frames.is_empty().then(Instant::now);
            let taken = buffered - input.len();
            if taken > BUFFER_BYTES_KEPT {
                input = BytesMut::from(&input[..]);
            }
            if frames.is_empty() {
                self.note_use();
            }
            for frame in &frames {
                match frame {
                    Frame::Ping | Frame::Incarnations(_) => {}
                    Frame::Promise(limit) => self.watchdog.hear_promise(*limit),
                    Frame::Rest(beats) => {
                        self.rest.theirs.store(REST_BEATS_MAX.min(*beats), Relaxed)
                    }
                    _ => self.note_use(),
                }
            }
            let is_last = matches!(frames.last(), Some(Frame::Goodbye));
            self.watchdog.look_away(receive(frames, taken)).await;
            if is_last {
                return Err(PeerError::Idle);
            }
        }
    }

    async fn clear_stalls(&self) -> Result<Never, PeerError> {
        loop {
            self.stall.notified().await;
            while self.outbox.lock().stalled {
                self.socket.writable().await?;
                self.write(&mut self.outbox.lock())?;
            }
        }
    }

    async fn beat(&self) -> Result<Never, PeerError> {
        let (mut beats, mut left_out) = (tokio::time::interval_at(next_shared(BEAT), BEAT), 0);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            beats.tick().await;
            let most = SILENT_BEATS_MAX + self.rest.theirs.load(Acquire);
            if self.silent_beats.fetch_add(1, Relaxed) >= most {
                return Err(PeerError::Silent);
            }
            let is_idle = self.rest.idle_for.fetch_add(1, Relaxed) >= IDLE_BEATS_MIN;
            if is_idle && left_out > 0 {
                left_out -= 1;
                continue;
            }
            left_out = 0;
            let mut outbox = self.outbox.lock();
            if !outbox.sent_this_beat && !outbox.retired && outbox.tell(&self.incarnations) {
                left_out = if is_idle { self.rest.ours.load(Relaxed) } else { 0 };
                outbox.queue.push(&if left_out > 0 { Frame::Rest(left_out) } else { Frame::Ping });
            }
            drop(outbox);
            self.flush();
            self.outbox.lock().sent_this_beat = false;
        }
    }
}

type Never = std::convert::Infallible;

/// Gives a future a waker of its own, so that it is not polled whenever one beside it is woken.
pub async fn apart<F: Future>(future: F) -> F::Output {
    FuturesUnordered::from_iter([future]).next().await.expect("there is one")
}
