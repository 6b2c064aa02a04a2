//! One call: trying it until there is an answer, and knowing what the tries may have done.
//!
//! As with a client's `refused`, the delicate claim is that nothing happened. It is made only if *every* attempt is
//! known to have come to nothing: it got no connection, or the server turned it down with a 4xx. And an actor never
//! sees a status such as "try later" that leaves less [`Doubt`] than another attempt did, since it would call again
//! under a new key.

use std::pin::pin;
use std::time::Duration;

use crank_abi::{Failure, FailureKind, HttpAnswer};
use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::Client;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::call::{Call, Ending};
use crate::timeouts::outbound_attempts::{FIRST_PAUSE, LAST_PAUSE, SILENCE_MIN};

/// What the attempts so far may have done.
pub struct Attempts {
    /// The most that any of them has left.
    doubt: Doubt,
    /// An undo waits for its turn however long that takes, since its request would otherwise stall.
    pub is_undo: bool,
}

/// What one attempt leaves open, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// It came to nothing.
    None,
    /// The server says that it took no request, which is not relied on.
    Unavailable,
    /// The server has worked on it.
    Handled,
    /// It may have been carried out, and its answer never seen. A gateway's 502 and 504 say just that.
    AnswerLost,
}

impl Attempts {
    pub fn new(is_inherited: bool) -> Self {
        Self { doubt: if is_inherited { Doubt::AnswerLost } else { Doubt::None }, is_undo: false }
    }

    pub fn may_have_acted(&self) -> bool {
        self.doubt > Doubt::None
    }

    /// A call's time begins when it has its turn, and it keeps that to its end. So no call is sent too late to be answered.
    pub async fn make(&mut self, call: &Call, client: &Client, turns: &Semaphore) -> HttpAnswer {
        let longest = if self.is_undo { Duration::MAX } else { call.patience };
        let Ok(_turn) = timeout(longest, turns.acquire()).await else {
            return self.fail("too many calls to that server are under way");
        };
        let ending = self.repeat(call, client).await;
        self.conclude(call, ending)
    }

    /// The answer to a call whose attempts all end alike.
    pub fn all_end_in(mut self, call: &Call, ending: Ending) -> HttpAnswer {
        self.doubt = Doubt::of(&ending);
        self.conclude(call, ending)
    }

    fn conclude(&self, call: &Call, ending: Ending) -> HttpAnswer {
        let hides_an_outcome = !call.only_reads()
            && !self.is_outcome(&ending)
            && (self.doubt == Doubt::AnswerLost || self.doubt > Doubt::of(&ending));
        match ending {
            Ending::Answered(it) | Ending::Unreadable(it, _) if hides_an_outcome => {
                self.fail(&format!("the last answer to it was {}", it.status))
            }
            Ending::Answered(response) => HttpAnswer::Response(response),
            Ending::Unreadable(_, why) => {
                HttpAnswer::Failure(Failure::new(FailureKind::Violation, why))
            }
            Ending::Unsent(why) | Ending::Unanswered(why) => self.fail(&why),
        }
    }

    /// Makes attempts, and returns the ending that counts. A silent attempt may have a dead connection or a slow server,
    /// so it stays open beside the next. Only a success ends the call while one is open.
    async fn repeat(&mut self, call: &Call, client: &Client) -> Ending {
        let (deadline, silence) =
            (Instant::now() + call.patience, SILENCE_MIN.max(call.patience / 2));
        let mut open = FuturesUnordered::from_iter([call.attempt(client, deadline)]);
        let (mut next, mut pause, mut settled) = (pin!(sleep(silence)), FIRST_PAUSE, None);
        loop {
            let ending = tokio::select! {
                biased;
                Some(ending) = open.next() => ending,
                () = &mut next, if settled.is_none() && next.deadline() < deadline => {
                    // A retry that is cut off would cast doubt on a call that has done nothing.
                    let is_clean = open.is_empty() && self.doubt <= Doubt::Unavailable;
                    let grace = if is_clean { SILENCE_MIN } else { Duration::ZERO };
                    open.push(call.attempt(client, deadline.max(Instant::now() + grace)));
                    next.set(sleep(silence));
                    continue;
                }
            };
            self.doubt = self.doubt.max(Doubt::of(&ending));
            next.set(sleep(pause.mul_f64(rand::random_range(0.5..1.0)).max(ending.retry_after())));
            pause = LAST_PAUSE.min(pause * 2);
            let is_final = !will_pass(&ending, self.may_have_acted() || !open.is_empty());
            let is_success = matches!(ending.status(), Some(200..300));
            if is_success || (is_final && open.is_empty()) {
                return ending;
            } else if is_final {
                settled = Some(ending);
            } else if open.is_empty() && (settled.is_some() || next.deadline() >= deadline) {
                return settled.unwrap_or(ending);
            }
        }
    }

    /// Whether an ending speaks for all attempts with its key. A server checks credentials before it looks at the key, and a
    /// gateway may give almost any refusal. So only a status that is about the request's own work makes up for a lost answer.
    fn is_outcome(&self, ending: &Ending) -> bool {
        match ending.status() {
            Some(200..300 | 303 | 402) => true,
            Some(401 | 403 | 407) => false,
            _ if self.doubt == Doubt::AnswerLost => false,
            _ => !will_pass(ending, self.doubt > Doubt::Unavailable),
        }
    }

    /// The answer to a call that has no response.
    pub fn fail(&self, why: &str) -> HttpAnswer {
        // It may quote the request, and it goes into the log.
        let why = &why[..why.floor_char_boundary(1024)];
        HttpAnswer::Failure(match self.may_have_acted() {
            true => {
                Failure::new(FailureKind::Timeout, format!("it may have been carried out: {why}"))
            }
            false => Failure::new(FailureKind::Unsent, format!("not sent: {why}")),
        })
    }
}

/// A 409 to a repeat is how a server says that an earlier attempt with this key is still running.
fn will_pass(ending: &Ending, is_repeat: bool) -> bool {
    match ending.status() {
        None | Some(408 | 429 | 500 | 502..=504) => true,
        Some(status) => status == 409 && is_repeat,
    }
}

impl Doubt {
    fn of(ending: &Ending) -> Self {
        match (ending, ending.status()) {
            (Ending::Unsent(_), _) | (_, Some(400..500)) => Self::None,
            (_, Some(503)) => Self::Unavailable,
            (_, None | Some(502 | 504)) => Self::AnswerLost,
            (_, Some(_)) => Self::Handled,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};

    use crank_abi::HttpRequest;
    use crank_kernel::{BatchIndex, DeliveryId, Fetch, FetchKey, KernelId};
    use reqwest::Method;

    use super::*;

    const HANG_UP: &str = "";
    const LIMITED: &str = "429 Later\r\nretry-after: 99999999999";
    const BUSY: &str = "503 Later\r\nretry-after: 9999";

    /// A call to a server that follows a script.
    fn call_to(
        method: Method,
        timeout_ms: u64,
        serve: impl FnOnce(TcpListener) + Send + 'static,
    ) -> Call {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || serve(listener));
        let (allowed, (headers, body, app)) = (url.parse().unwrap(), Default::default());
        let (method, timeout_ms) = (method.to_string(), Some(timeout_ms));
        let request = HttpRequest { method, url, headers, secret_headers: None, body, timeout_ms };
        let fetch = Fetch {
            key: FetchKey([0; 16]),
            delivery: DeliveryId { kernel: KernelId(0), batch: BatchIndex(1), position: 0 },
            opened: BatchIndex(1),
            app,
            request: serde_cbor_2::to_vec(&request).unwrap().into(),
            may_be_repeat: false,
            delay_ms: 0,
            requester: Default::default(),
        };
        Call::prepare(&fetch, &allowed, &Default::default()).unwrap()
    }

    fn next_request(listener: &TcpListener) -> TcpStream {
        let socket = listener.accept().unwrap().0;
        BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
        socket
    }

    fn reply(mut socket: TcpStream, reply: &str) {
        if reply != HANG_UP {
            write!(socket, "HTTP/1.0 {reply}\r\n\r\n").unwrap();
        }
    }

    async fn make(call: Call, turns: &Semaphore) -> Result<u16, FailureKind> {
        let client = crate::outbound::connect().unwrap();
        match Attempts::new(false).make(&call, &client, turns).await {
            HttpAnswer::Response(response) => Ok(response.status),
            HttpAnswer::Failure(failure) => Err(failure.kind),
        }
    }

    /// How a call ends if its server gives these replies in turn, and 200 after them.
    async fn outcome(method: Method, replies: &'static [&str]) -> Result<u16, FailureKind> {
        let serve = |listener| {
            replies.iter().chain(&["200 OK"]).for_each(|it| reply(next_request(&listener), it));
        };
        make(call_to(method, 600_000, serve), &Semaphore::new(1)).await
    }

    #[tokio::test]
    async fn no_status_hides_what_a_gateway_or_a_failing_server_has_left_open() {
        const EXPIRED: &str = "401 Expired";
        for replies in
            [&["502 Gone", BUSY], &["504 Late", BUSY], &["500 Oops", BUSY], &[HANG_UP, EXPIRED]]
        {
            assert_eq!(
                outcome(Method::POST, replies).await,
                Err(FailureKind::Timeout),
                "{replies:?}"
            );
        }
        assert_eq!(
            outcome(Method::POST, &["502 Gone\r\nretry-after: 9999"]).await,
            Err(FailureKind::Timeout)
        );
        assert_eq!(outcome(Method::POST, &["500 Oops\r\nretry-after: 9999"]).await, Ok(500));
        assert_eq!(outcome(Method::POST, &[EXPIRED]).await, Ok(401));
    }

    #[tokio::test]
    async fn no_refusal_that_may_precede_a_look_at_the_key_hides_a_lost_answer() {
        for replies in [
            &[HANG_UP, "302 Sign in"],
            &[HANG_UP, "400 Stale signature"],
            &[HANG_UP, "403 Expired"],
            &["502 Gone", "404 No route"],
            &[HANG_UP, "422 In progress"],
            &["500 Oops", "403 Expired"],
        ] {
            let outcome = outcome(Method::POST, replies).await;
            assert_eq!(outcome, Err(FailureKind::Timeout), "{replies:?}");
        }
        assert_eq!(outcome(Method::POST, &["500 Oops", "422 Invalid"]).await, Ok(422));
    }

    #[tokio::test]
    async fn a_conflict_that_lasts_is_heard_unless_an_attempt_may_still_run() {
        const TAKEN: &str = "409 Taken\r\nretry-after: 9999";
        assert_eq!(outcome(Method::POST, &["503 Later", TAKEN]).await, Ok(409));
        assert_eq!(outcome(Method::POST, &[HANG_UP, TAKEN]).await, Err(FailureKind::Timeout));
    }

    #[tokio::test]
    async fn a_slow_attempt_is_heard_after_its_repeat_was_turned_down() {
        let serve = |listener| {
            let first = next_request(&listener);
            reply(next_request(&listener), "422 In progress");
            reply(first, "200 OK");
        };
        assert_eq!(make(call_to(Method::POST, 10_000, serve), &Semaphore::new(1)).await, Ok(200));
    }

    #[tokio::test]
    async fn a_call_that_has_waited_for_its_turn_has_all_of_its_time_or_is_unsent() {
        const MOST_OF_IT: Duration = Duration::from_secs(3);
        let turns = Semaphore::new(0);
        assert_eq!(make(call_to(Method::POST, 1, drop), &turns).await, Err(FailureKind::Unsent));
        let serve = |listener| {
            let socket = next_request(&listener);
            std::thread::sleep(MOST_OF_IT);
            reply(socket, "200 OK");
        };
        let give_turn = async {
            sleep(MOST_OF_IT).await;
            turns.add_permits(1);
        };
        assert_eq!(
            tokio::join!(make(call_to(Method::POST, 5_900, serve), &turns), give_turn).0,
            Ok(200)
        );
    }

    #[tokio::test]
    async fn an_undo_still_waits_for_its_turn_when_a_later_call_has_given_up() {
        let (turns, client) = (Semaphore::new(0), crate::outbound::connect().unwrap());
        let (undo, mut attempts) = (call_to(Method::POST, 1, drop), Attempts::new(false));
        attempts.is_undo = true;
        tokio::select! {
            biased;
            _ = attempts.make(&undo, &client, &turns) => panic!("the undo has given up"),
            other = make(call_to(Method::POST, 50, drop), &turns) => {
                assert_eq!(other, Err(FailureKind::Unsent));
            }
        }
    }

    fn short_call_to_a_full_queue() -> (Call, (Vec<TcpStream>, TcpListener)) {
        let (give, full) = std::sync::mpsc::channel();
        let call = call_to(Method::POST, 500, move |listener| {
            // A listener whose queue is full drops SYNs.
            let address = listener.local_addr().unwrap();
            let connect = || TcpStream::connect_timeout(&address, Duration::from_secs(2)).ok();
            give.send((Vec::from_iter(std::iter::from_fn(connect)), listener)).unwrap();
        });
        (call, full.recv().unwrap())
    }

    #[tokio::test]
    async fn a_call_does_not_leave_on_a_connection_that_comes_after_its_timeout() {
        let (call, (_queue, listener)) = short_call_to_a_full_queue();
        let make_room = async {
            sleep(Duration::from_millis(600)).await;
            listener.accept().unwrap()
        };
        let turns = Semaphore::new(1);
        assert_eq!(tokio::join!(make(call, &turns), make_room).0, Err(FailureKind::Unsent));
    }

    #[tokio::test]
    async fn a_short_call_that_gets_no_connection_is_unsent() {
        let (call, _queue) = short_call_to_a_full_queue();
        assert_eq!(make(call, &Semaphore::new(1)).await, Err(FailureKind::Unsent));
    }

    #[tokio::test]
    async fn try_later_does_not_hide_an_attempt_that_may_have_been_carried_out() {
        for replies in [&[HANG_UP, LIMITED], &["504 Late", LIMITED], &[HANG_UP, BUSY]] {
            assert_eq!(outcome(Method::POST, replies).await, Err(FailureKind::Timeout));
        }
        assert_eq!(outcome(Method::POST, &[LIMITED]).await, Ok(429));
        assert_eq!(outcome(Method::POST, &["503 Later", BUSY]).await, Ok(503));
        assert_eq!(outcome(Method::POST, &[HANG_UP, "402 Declined"]).await, Ok(402));
        assert_eq!(outcome(Method::GET, &[HANG_UP, LIMITED]).await, Ok(429));
    }

    #[tokio::test]
    async fn retry_after_may_be_a_date_by_the_servers_clock() {
        let in_an_hour = &["429 Later\r\ndate: Sun, 06 Nov 1994 08:00:00 GMT\r\n\
                            retry-after: Sun, 06 Nov 1994 09:00:00 GMT"];
        assert_eq!(outcome(Method::POST, in_an_hour).await, Ok(429));
        let past = &["429 Later\r\nretry-after: Sun, 06 Nov 1994 09:00:00 GMT"];
        assert_eq!(outcome(Method::POST, past).await, Ok(200));
    }
}
