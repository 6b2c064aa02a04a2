//! The requests in flight on one `/v1/batch` stream.
//!
//! Requests append their lines to one buffer, and the connection takes whatever has gathered each
//! time that it can write. A write costs both ends as much as a dozen lines do. So, as with Nagle's
//! algorithm, a few lines [wait a moment](Gathering) for more while many are unanswered. A lone request leaves at once.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::api::{Outcome, Problem};
use crate::client::ATTEMPT_LIMIT;
use crate::gathering::Gathering;
use crate::recipient::Recipient;
use crate::{Answer, Request};

/// What one attempt was told.
pub(crate) type Told = Result<Answer, Problem>;

/// Invariant: `waiting[n]` is the line with index `first + n`, and `waiting[0]` is still waiting.
#[derive(Debug, Default)]
pub(crate) struct Pipeline {
    first: u64,
    waiting: VecDeque<Option<Waiting>>,
    /// Lines from this index on are still in `unsent`, so the node cannot have seen them.
    first_unsent: u64,
    unsent: Vec<u8>,
    /// How many lines the node has answered, in time or not.
    answered: u64,
    writer: Option<Waker>,
    /// Whether the writer knows of the unsent lines, and waits for more.
    is_gathering: bool,
    gathering: Gathering,
    /// No attempt that waits has an earlier deadline.
    first_deadline: Option<Instant>,
    /// When bytes of an unfinished answer last came. Any attempt's answer may be that one, or wait behind it.
    mid_answer_at: Option<Instant>,
}

#[derive(Debug)]
struct Waiting {
    /// From then on it is taken for lost, unless an answer is coming in.
    deadline: Instant,
    /// When its request's time is up.
    end: Instant,
    recipient: Recipient,
}

impl Pipeline {
    /// Adds a request to the stream. Whatever happens, its recipient is told something.
    pub fn add(&mut self, request: &Request, [now, end]: [Instant; 2], recipient: Recipient) {
        let deadline = end.min(now + ATTEMPT_LIMIT);
        request.write_line(&mut self.unsent);
        self.waiting.push_back(Some(Waiting { deadline, end, recipient }));
        self.first_deadline = Some(self.first_deadline.map_or(deadline, |it| it.min(deadline)));
        let is_news = !self.is_gathering || self.has_gathered();
        if let Some(writer) = self.writer.take_if(|_| is_news) {
            writer.wake();
        }
    }

    #[cfg(test)]
    pub fn push(
        &mut self,
        request: &Request,
        end: Instant,
    ) -> tokio::sync::oneshot::Receiver<Told> {
        let (recipient, told) = Recipient::future();
        self.add(request, [Instant::now(), end], recipient);
        told
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Waits until there is a line to send.
    pub fn poll_unsent(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.unsent.is_empty() {
            self.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Waits until the unsent lines are worth a write.
    pub fn poll_gathered(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.has_gathered() {
            return Poll::Ready(());
        }
        (self.writer, self.is_gathering) = (Some(context.waker().clone()), true);
        Poll::Pending
    }

    /// How long to wait for that.
    pub fn gathering_limit(&self) -> Duration {
        self.gathering.limit()
    }

    fn has_gathered(&self) -> bool {
        let unsent = self.first + self.waiting.len() as u64 - self.first_unsent;
        unsent >= self.gathering.lines(self.first_unsent.saturating_sub(self.answered))
    }

    /// Hands over the lines that have gathered.
    pub fn take_unsent(&mut self) -> Bytes {
        self.gathering.note_write(self.first_unsent);
        self.first_unsent = self.first + self.waiting.len() as u64;
        self.is_gathering = false;
        let room = Vec::with_capacity(self.unsent.len().min(1 << 16));
        std::mem::replace(&mut self.unsent, room).into()
    }

    /// Hands over the first lines with their attempts: as many as fit in so many bytes, or else one. None may have been sent.
    pub fn take_front(&mut self, bytes_max: usize) -> Self {
        let ends = memchr::memchr_iter(b'\n', &self.unsent).map(|end| end + 1).zip(1u64..);
        let fitting = ends.take_while(|&(bytes, lines)| lines == 1 || bytes <= bytes_max);
        let (bytes, lines) = fitting.last().unwrap_or_default();
        let mut front = std::mem::take(self);
        self.unsent = front.unsent.split_off(bytes);
        self.waiting = front.waiting.split_off(lines.saturating_sub(front.first) as usize);
        (self.first, self.first_deadline) =
            (front.first.saturating_sub(lines), front.first_deadline);
        self.trim();
        front
    }

    /// Passes on the answer to one line, unless its attempt has expired.
    pub fn answer(&mut self, index: u64, told: Told) {
        self.answered += 1;
        // A refusal is quick just when the node is slow.
        if !told.as_ref().is_err_and(|problem| problem.outcome == Outcome::Refused) {
            self.gathering.note_answer(index);
        }
        let slot = index.checked_sub(self.first).and_then(|n| self.waiting.get_mut(n as usize));
        if let Some(waiting) = slot.and_then(Option::take) {
            waiting.recipient.tell(told);
        }
        self.trim();
    }

    /// Notes whether the bytes so far end within an answer.
    pub fn set_in_mid_answer(&mut self, is_so: bool) {
        self.mid_answer_at = is_so.then(Instant::now);
    }

    /// Gives up on attempts that are past their deadline. Even an unsent one may yet be sent.
    pub fn expire(&mut self, now: Instant) {
        if self.first_deadline.is_none_or(|first| now < first) {
            return;
        }
        let is_in_mid_answer = self.mid_answer_at.is_some_and(|at| now < at + ATTEMPT_LIMIT);
        let due = |it: &Waiting| if is_in_mid_answer { it.end } else { it.deadline };
        for slot in &mut self.waiting {
            if let Some(waiting) = slot.take_if(|waiting| due(waiting) <= now) {
                waiting.recipient.tell(Err(Problem::unanswered("no answer came in time")));
            }
        }
        self.first_deadline = self.waiting.iter().flatten().map(|waiting| waiting.deadline).min();
        self.trim();
    }

    /// Ends every attempt, because the stream has ended: those that left with `sent`.
    pub fn abandon(self, sent: &Problem) {
        let unsent = Problem::unsent(&sent.detail);
        for (index, waiting) in (self.first..).zip(self.waiting) {
            let problem = if index < self.first_unsent { sent } else { &unsent };
            if let Some(waiting) = waiting {
                waiting.recipient.tell(Err(problem.clone()));
            }
        }
    }

    /// Whether any attempt waits for its answer.
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether the node has yet to answer a line, even one whose attempt has expired.
    pub fn is_owed(&self) -> bool {
        self.answered < self.first + self.waiting.len() as u64
    }

    fn trim(&mut self) {
        while self.waiting.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_lines_wait_for_more_only_while_many_are_unanswered() {
        let lines_for_a_write = |unanswered| {
            let (mut pipeline, request) =
                (Pipeline::default(), Request::view("firm", "f1", "cash"));
            (0..unanswered).for_each(|_| drop(pipeline.push(&request, Instant::now())));
            pipeline.take_unsent();
            (1..).find(|_| {
                drop(pipeline.push(&request, Instant::now()));
                pipeline.poll_gathered(&Context::from_waker(Waker::noop())).is_ready()
            })
        };
        assert_eq!([0, 31, 32, 1_600].map(lines_for_a_write), [1, 1, 2, 100].map(Some));
    }

    #[test]
    fn when_a_stream_ends_only_the_lines_that_never_left_are_refused() {
        let (mut pipeline, request) = (Pipeline::default(), Request::call("firm", "f1", "open"));
        let push = |pipeline: &mut Pipeline| pipeline.push(&request, Instant::now());
        let (answered, sent) = (push(&mut pipeline), push(&mut pipeline));
        pipeline.take_unsent();
        let unsent = push(&mut pipeline);
        pipeline.answer(0, Err(Problem { outcome: Outcome::Failed, ..Problem::unsent("") }));
        pipeline.abandon(&Problem::unanswered("the stream was lost"));

        let told = [answered, sent, unsent].map(|mut told| told.try_recv().unwrap());
        let outcomes = told.map(|told| told.unwrap_err().outcome);
        assert_eq!(outcomes, [Outcome::Failed, Outcome::Unknown, Outcome::Refused]);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn an_attempt_is_not_taken_for_lost_while_an_answer_comes_in() {
    let (mut pipeline, now) = (Pipeline::default(), Instant::now());
    let _told = pipeline.push(&Request::view("t", "i", "v"), now + 100 * ATTEMPT_LIMIT);
    tokio::time::advance(99 * ATTEMPT_LIMIT).await;
    pipeline.set_in_mid_answer(true);
    pipeline.expire(now + 99 * ATTEMPT_LIMIT);
    assert!(pipeline.is_waiting());
    pipeline.set_in_mid_answer(false);
    pipeline.expire(now + 99 * ATTEMPT_LIMIT);
    assert!(!pipeline.is_waiting());
}

#[test]
fn an_attempt_is_taken_for_lost_if_its_answer_stops_halfway() {
    let (mut pipeline, now) = (Pipeline::default(), Instant::now());
    let _told = pipeline.push(&Request::view("t", "i", "v"), now + 100 * ATTEMPT_LIMIT);
    pipeline.set_in_mid_answer(true);
    pipeline.expire(Instant::now() + ATTEMPT_LIMIT);
    assert!(!pipeline.is_waiting());
}

#[test]
fn a_large_line_takes_no_neighbour_beyond_the_size_of_a_body() {
    let (mut pipeline, now) = (Pipeline::default(), Instant::now());
    // The first and the third expire before they leave.
    let told = [(5, 0), (400, 9), (5, 0), (2000, 9), (5, 9), (5, 9)].map(|(bytes, seconds)| {
        let request = Request::view("t", "i", "v").args(&"x".repeat(bytes)).unwrap();
        pipeline.push(&request, now + Duration::from_secs(seconds))
    });
    pipeline.expire(now);
    for (body, lines) in [3, 1, 2].into_iter().enumerate() {
        let mut front = pipeline.take_front(1000);
        assert_eq!(memchr::memchr_iter(b'\n', &front.take_unsent()).count() as u64, lines);
        (0..lines).for_each(|it| front.answer(it, Err(Problem::unsent(format!("{body}.{it}")))));
    }
    let [_, first, _, rest @ ..] = told.map(|mut it| it.try_recv().unwrap().unwrap_err().detail);
    assert_eq!((&*first, rest.each_ref().map(|it| &**it)), ("0.1", ["1.0", "2.0", "2.1"]));
    assert!(!pipeline.is_owed());
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_node_that_queues_requests_gets_fewer_writes_and_one_that_is_only_far_away_does_not() {
    /// Sends a line a millisecond, of which every other is refused at once. Counts the writes of the last second.
    async fn writes(waits_ms: [u64; 2]) -> usize {
        let (mut pipeline, request) = (Pipeline::default(), Request::view("t", "i", "v"));
        let (mut due, mut writes) = (Vec::new(), Vec::new());
        for ms in 0..3_000 {
            drop(pipeline.push(&request, Instant::now()));
            let since_write = Duration::from_millis(ms - writes.last().unwrap_or(&0));
            if pipeline.has_gathered() || since_write >= pipeline.gathering_limit() {
                let wait_ms = |index: u64| index % 2 * waits_ms[usize::from(ms >= 1_000)];
                due.extend((pipeline.first_unsent..=ms).map(|index| (ms + wait_ms(index), index)));
                pipeline.take_unsent();
                writes.push(ms);
            }
            for (_, index) in due.extract_if(.., |(at, _)| *at <= ms) {
                let outcome = [Outcome::Refused, Outcome::Failed][index as usize % 2];
                pipeline.answer(index, Err(Problem { outcome, ..Problem::unsent("") }));
            }
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        writes.iter().filter(|&&ms| ms >= 2_000).count()
    }
    assert_eq!(writes([5, 20]).await, 1_000);
    assert!(writes([100, 100]).await >= 300);
    assert!(writes([5, 100]).await <= 90);
}
