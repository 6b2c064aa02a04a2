//! How much one principal may ask of one node, so that it cannot use up what all share.
//!
//! There is a rate, and there are places. A request spends its weight from the rate, and holds as many
//! places until it is answered. The rate bounds the work that a principal causes. The places bound the
//! memory and the queues that it can fill, which a rate does not when answers are slow or go unread.
//! Two things have accounts in bytes, since a small request says nothing of them: the large answers that
//! wait to be read, and what calls add to the history, which is kept for good.
//! Nodes keep these accounts apart, and tell each other nothing.

use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use axum::body::HttpBody;
use axum::extract::Request;
use crank_kernel::Code;
use crank_node::Reply;

use super::too_many;
use super::unread::UNREAD;
use crate::http::body::JSON_BYTES_MAX;
use crate::http::error::ApiError;

/// A request weighs 1, and 1 more for each so many bytes.
const BYTES_PER_WEIGHT: usize = 16 << 10;
/// A principal that has been quiet may spend this much of its rate at once.
const BURST_NS: u64 = 1_000_000_000;
/// A principal has as many places as half a second of its rate, and at least these.
const PLACES_MIN: u32 = 4096;
/// Of requests that are not for actors, a principal may make about this many a second. Some ask every
/// node, and some have large answers.
const SURVEYS_PER_SECOND: u32 = 100;
const CONNECTIONS_MAX: u32 = 256;
/// What an open stream of events holds. With one on each connection, there are still places for calls.
pub const STREAM_PLACES: u32 = PLACES_MIN / CONNECTIONS_MAX - 2;
/// Refusals and the like that may wait for a principal to read them: all that two connections can ask.
const UNPAID_MAX: u32 = 8192;
/// Answers that may wait for a principal to read them, or for one connection of someone who has no allowance.
const UNREAD_BYTES_MAX: u32 = 64 << 20;
const UNLIMITED_UNREAD_BYTES_MAX: u32 = 256 << 20;
/// An answer up to this size is covered by its request's place.
pub const SMALL_ANSWER_BYTES: usize = 512;
/// The rate pays for so much of each call in the history.
const FREE_LOGGED_BYTES: usize = 512;
/// Of the rest, a principal may add this much at once, and then so much a second for each request of its rate.
const LOGGED_BURST_BYTES: u64 = 64 << 20;
const LOGGED_BYTES_PER_REQUEST: u64 = 32;
/// A lower rate earns as many bytes as this one.
const LOGGED_RATE_MIN: u32 = 10_000;

/// What one token may spend, and from whose account. An admin's has no limit unless it names a rate.
pub struct Allowance(Option<(NonZeroU32, Arc<Account>)>);

/// What one principal has spent, with all of its tokens.
#[derive(Default)]
pub struct Account {
    /// When all that was spent will have been earned, in nanoseconds since the first request.
    even_at_ns: AtomicU64,
    places: AtomicU32,
    connections: AtomicU32,
    unpaid: AtomicU32,
    unread_bytes: AtomicU32,
    /// The same as `even_at_ns`, for what it has added to the history.
    logged_even_at_ns: AtomicU64,
}

/// Places that are held, and given back when this is dropped.
#[derive(Default)]
pub struct Places {
    account: Option<(Arc<Account>, Counter)>,
    held: u32,
    /// Whether they are bytes that also count towards the node's bound.
    are_unread: bool,
}

type Counter = fn(&Account) -> &AtomicU32;

/// What a request of so many bytes weighs.
pub fn weight(bytes: usize) -> u32 {
    1 + (bytes.min(JSON_BYTES_MAX) / BYTES_PER_WEIGHT) as u32
}

impl Allowance {
    pub(super) const fn new(limit: Option<(NonZeroU32, Arc<Account>)>) -> Self {
        Self(limit)
    }

    /// Whether there is any limit.
    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    /// Charges a whole request.
    pub(super) fn admit(&self, request: &Request, is_light: bool) -> Result<Places, ApiError> {
        let mut places = Places::default();
        let Some((rate, _)) = &self.0 else { return Ok(places) };
        let body = request.body().size_hint().exact().map(|bytes| bytes as usize);
        let mut spent = weight(body.unwrap_or(0).max(request.uri().query().map_or(0, str::len)));
        // A body that does not say how long it is may be as long as any.
        let mut held = if body.is_some() { spent } else { weight(JSON_BYTES_MAX) };
        if !is_light {
            spent = spent.max(rate.get() / SURVEYS_PER_SECOND);
            held = held.max(self.places_max() / SURVEYS_PER_SECOND);
        }
        self.charge(spent, held, &mut places).map(|()| places)
    }

    /// Spends the rest of the weight of a body that did not say how long it would be.
    pub fn charge_for_body(&self, bytes: usize) -> Result<(), ApiError> {
        match weight(bytes) - 1 {
            0 => Ok(()),
            more => self.charge(more, 0, &mut Places::default()),
        }
    }

    /// Spends from the rate and adds to what is held, or does neither.
    pub fn charge(&self, spent: u32, held: u32, places: &mut Places) -> Result<(), ApiError> {
        let Some((rate, account)) = &self.0 else { return Ok(()) };
        if !places.take(account, |account| &account.places, held, self.places_max()) {
            let detail = "this principal has too much unanswered on this node; wait for answers";
            return Err(too_many("rate_limited", detail));
        }
        // The request that wants only places may itself have left the account in debt.
        if spent > 0 && !account.spend(spent, *rate, now_ns()) {
            places.give_back(held);
            let detail = format!("this principal may send {rate} requests a second to each node");
            return Err(too_many("rate_limited", detail));
        }
        Ok(())
    }

    /// Charges a call of so many bytes for its room in the history. It takes that whatever becomes of it.
    pub fn charge_for_history(&self, bytes: usize) -> Result<(), ApiError> {
        let bytes = bytes.saturating_sub(FREE_LOGGED_BYTES);
        if self.0.as_ref().is_none_or(|(rate, account)| account.log(bytes, *rate, now_ns())) {
            return Ok(());
        }
        let detail = "this principal has added too much to the history, with large or invalid \
                      calls; send fewer of those, or ask for a higher rate";
        Err(too_many("rate_limited", detail))
    }

    /// Charges the rest of a call that was logged only to be refused as invalid.
    pub fn charge_for_refusal(&self, reply: &Reply) {
        use Code::{BadArgument, Forbidden, KeyConflict, KeyExpired, UnknownMethod, UnknownType};
        if let (Some((rate, account)), Reply::Refused(problem)) = (&self.0, reply)
            && let BadArgument | Forbidden | KeyConflict | KeyExpired | UnknownMethod | UnknownType =
                problem.code
        {
            account.log(FREE_LOGGED_BYTES, *rate, now_ns());
        }
    }

    /// Adds a large answer to those that are unread, unless they would be too much. Without an allowance,
    /// they count against the connection's own account.
    pub(super) fn hold_unread(&self, bytes: usize, own: &Arc<Account>, held: &mut Places) -> bool {
        let (account, limit) = match &self.0 {
            Some((_, account)) => (account, UNREAD_BYTES_MAX),
            None => (own, UNLIMITED_UNREAD_BYTES_MAX),
        };
        let bytes = bytes.try_into().unwrap_or(u32::MAX);
        let is_held = UNREAD
            .allows(u64::from(account.unread_bytes.load(Relaxed)) + u64::from(bytes))
            && held.take(account, |it| &it.unread_bytes, bytes, limit);
        if is_held {
            held.are_unread = true;
            UNREAD.add(bytes);
        }
        is_held
    }

    /// A place for one more connection.
    pub(super) fn connect(&self) -> Result<Places, ApiError> {
        let mut place = Places::default();
        match &self.0 {
            Some((_, it)) if !place.take(it, |it| &it.connections, 1, CONNECTIONS_MAX) => {
                let detail =
                    format!("a principal may have {CONNECTIONS_MAX} connections to a node");
                Err(too_many("too_many_connections", detail))
            }
            _ => Ok(place),
        }
    }

    /// A place for an answer that was not charged for, unless too many such are unread.
    pub(super) fn hold_unpaid(&self) -> Option<Places> {
        let mut place = Places::default();
        let take = |(_, account): &(_, _)| place.take(account, |it| &it.unpaid, 1, UNPAID_MAX);
        self.0.as_ref().is_none_or(take).then_some(place)
    }

    fn places_max(&self) -> u32 {
        self.0.as_ref().map_or(0, |(rate, _)| rate.get() / 2).max(PLACES_MIN)
    }
}

fn now_ns() -> u64 {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    EPOCH.elapsed().as_nanos() as u64
}

/// A token bucket in one word. It may go into debt by one request, so that none is too heavy ever to pass.
fn draw(even_at_ns: &AtomicU64, (cost_ns, burst_ns): (u64, u64), now_ns: u64) -> bool {
    let spend = |even_at_ns: u64| {
        (even_at_ns < now_ns + burst_ns).then(|| even_at_ns.max(now_ns) + cost_ns)
    };
    even_at_ns.fetch_update(Relaxed, Relaxed, spend).is_ok()
}

impl Account {
    fn spend(&self, weight: u32, rate: NonZeroU32, now_ns: u64) -> bool {
        let cost_ns = u64::from(weight) * 1_000_000_000 / u64::from(rate.get());
        draw(&self.even_at_ns, (cost_ns, BURST_NS), now_ns)
    }

    fn log(&self, bytes: usize, rate: NonZeroU32, now_ns: u64) -> bool {
        let bytes_per_s = u64::from(rate.get().max(LOGGED_RATE_MIN)) * LOGGED_BYTES_PER_REQUEST;
        let in_ns = |bytes: u64| bytes * 1_000_000_000 / bytes_per_s;
        draw(&self.logged_even_at_ns, (in_ns(bytes as u64), in_ns(LOGGED_BURST_BYTES)), now_ns)
    }
}

impl Places {
    fn take(&mut self, account: &Arc<Account>, counter: Counter, more: u32, limit: u32) -> bool {
        let add = |taken: u32| taken.checked_add(more).filter(|&taken| taken <= limit);
        let is_taken = counter(account).fetch_update(Relaxed, Relaxed, add).is_ok();
        if is_taken {
            self.account.get_or_insert_with(|| (Arc::clone(account), counter));
            self.held += more;
        }
        is_taken
    }

    /// Gives back some of what is held.
    pub fn give_back(&mut self, places: u32) {
        if let Some((account, counter)) = &self.account {
            self.held = self.held.checked_sub(places).expect("only what was taken is given back");
            counter(account).fetch_sub(places, Relaxed);
            if self.are_unread {
                UNREAD.remove(places);
            }
        }
    }

    /// Whether they count against a limit.
    pub fn are_counted(&self) -> bool {
        self.account.is_some()
    }
}

impl Drop for Places {
    fn drop(&mut self) {
        self.give_back(self.held);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_principal_gets_a_second_at_once_and_then_its_rate() {
        let (account, rate) = (Account::default(), NonZeroU32::new(100).unwrap());
        let passed =
            |at_ms: u64| (0..1000).filter(|_| account.spend(1, rate, at_ms * 1_000_000)).count();
        assert_eq!([0, 0, 500, 510, 60_000].map(passed), [100, 0, 50, 1, 100]);
    }

    #[test]
    fn small_calls_are_refused_once_too_many_were_invalid() {
        let allowance = Allowance::new(Some((NonZeroU32::MIN, Arc::default())));
        let passed = |code| {
            let refusal = Reply::Refused(crank_kernel::Problem::new(code, ""));
            let calls = (0..500_000).take_while(|_| allowance.charge_for_history(100).is_ok());
            calls.inspect(|_| allowance.charge_for_refusal(&refusal)).count()
        };
        assert_eq!(passed(Code::Unavailable), 500_000);
        assert!((100_000..500_000).contains(&passed(Code::BadArgument)));
    }

    #[test]
    fn tokens_of_one_principal_share_its_places_and_give_them_back() {
        let (account, rate) = (Arc::<Account>::default(), NonZeroU32::MIN);
        let [one, two] = [(); 2].map(|()| Allowance::new(Some((rate, Arc::clone(&account)))));
        let (mut first, mut second) = (Places::default(), Places::default());
        assert!(one.charge(0, PLACES_MIN, &mut first).is_ok());
        assert!(two.charge(0, 1, &mut second).is_err());
        first.give_back(2);
        assert!(two.charge(1000, 1, &mut second).is_ok());
        assert!(two.charge(1, 1, &mut second).is_err(), "it is in debt");
        assert!(two.charge(0, 1, &mut second).is_ok(), "a debt kept it from a free place");
        drop((first, second));
        assert_eq!(account.places.load(Relaxed), 0);
    }
}
