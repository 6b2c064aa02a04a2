//! Looks for an earlier use of a call's key that its kernel would not notice.
//!
//! A kernel forgets a key after the window, and only a UUIDv7 shows that it is so old. The index keeps every key, so any
//! other key is looked up there first. Where the index lacks batches, the kernel is asked what it has left
//! of their keys. And a key that came in quotes may have been stored with them.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_index::{KeyState, Unanswered};
use crank_kernel::{
    Answer, BatchIndex, Code, KernelId, Key, KeyDigest, PastUse, Problem, Query, Request,
    RequestId, RequestState,
};
use crank_node::{Freshness, Operation, Reply};
use parking_lot::RwLock;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::key::GivenKey;
use super::lookup::{Untold, ask_indexes, find};
use super::{ApiState, Pass};
use crate::absence::Moment;
use crate::indexer::{self, Question};

/// The bytes of the calls that wait for a search, which the node's door does not count yet. An allowance bounds its own.
static ROOM: Semaphore = Semaphore::const_new(128 << 20);
/// What such a call takes besides its argument.
const SEARCH_BYTES: usize = 2 << 10;

/// The kernels that have forgotten no key yet, each with when it was asked and for how long its word is sure to hold.
#[derive(Default)]
pub struct YoungKernels(RwLock<BTreeMap<KernelId, (Moment, Duration)>>);

impl YoungKernels {
    fn insert(&self, kernel: KernelId, asked: Moment, key_window_ms: u64) {
        let lasts = Duration::from_millis(key_window_ms / 4).min(crank_node::KEYS_WORD_LASTS);
        self.0.write().insert(kernel, (asked, lasts));
    }

    fn contains(&self, kernel: KernelId) -> bool {
        self.0.read().get(&kernel).is_some_and(|(asked, lasts)| asked.elapsed() < *lasts)
    }
}

/// A search that must end before its call is passed on.
pub struct EarlierUse {
    kernel: KernelId,
    /// The key itself comes last.
    spellings: Vec<Key>,
    is_dated: bool,
}

impl EarlierUse {
    /// Gives nothing if the kernel knows all that there is to know of this key.
    pub fn of(api: &ApiState, kernel: KernelId, given: &GivenKey) -> Option<Self> {
        let is_dated = given.key.made_at().is_some();
        let is_young = || api.young_kernels.contains(kernel);
        if given.quoted.is_empty() && (given.is_fresh || is_dated || is_young()) {
            return None;
        }
        let spellings = given.quoted.iter().chain([&given.key]).cloned().collect();
        Some(Self { kernel, spellings, is_dated })
    }

    /// Gives the call the spelling under which its kernel keeps the key. Fails if that has been used and forgotten.
    pub async fn settle(
        self,
        api: &ApiState,
        pass: &Pass,
        call: &mut Operation,
        deadline: Instant,
    ) -> Result<(), Problem> {
        let Operation::Call(request, _) = call else { unreachable!("only calls have keys") };
        let is_unbounded = !pass.allowance().is_limited();
        let _room = is_unbounded.then(|| take_room(request.argument().len())).transpose()?;
        for key in &self.spellings {
            *request = request.with_key(key);
            if self.is_kept(api, request, deadline).await? {
                break;
            }
        }
        Ok(())
    }

    async fn is_kept(
        &self,
        api: &ApiState,
        call: &Request,
        deadline: Instant,
    ) -> Result<bool, Problem> {
        let (kernel, key, asked) = (self.kernel, call.digest(), Moment::now());
        let any = RequestId { kernel, batch: BatchIndex(0), key };
        let read =
            Operation::Read(Query::Request(any, call.principal().into()), Freshness::Linearizable);
        let latest = match api.inbox.perform(kernel, read, deadline - Instant::now()).await {
            Reply::Read(Answer::Request(RequestState::Absent), _) => {
                api.young_kernels.insert(kernel, asked, api.settings.kernel.key_window_ms);
                return Ok(false);
            }
            Reply::Read(Answer::Request(_), _) => return Ok(true),
            Reply::Read(..) if self.is_dated => return Ok(false),
            Reply::Read(_, latest) => latest,
            Reply::Refused(problem) | Reply::Unknown(problem) => return Err(problem),
            other => unreachable!("a reply to another kind of operation: {other:?}"),
        };
        let question = Question::Key { kernel, at_least: latest, key };
        let found = ask_indexes(api, (kernel, call.principal()), question, unless_gap, deadline);
        let found = match found.await.transpose() {
            Some(found) => found,
            // A gap may take long to fill, and only a key that the kernel seems to know need wait for that.
            None if self.use_by(api, (key, latest), deadline).await? == PastUse::No => {
                return Ok(false);
            }
            None => find(api, (kernel, latest), (call.principal(), key), deadline).await,
        };
        match found {
            Ok(KeyState::Finished(it)) if it.batch <= latest => {
                let detail = "this key was used longer ago than the key window; /v1/keys has that \
                              call's answer, and a new call needs a new key";
                Err(Problem::new(Code::KeyExpired, detail))
            }
            Ok(_) => Ok(false),
            Err(Untold::Lost(_, until)) => {
                match self.use_by(api, (key, until.batch), deadline).await? {
                    PastUse::No => Ok(false),
                    PastUse::Likely => Err(expired_with_its_answer_lost()),
                    PastUse::Unknown => self.check_unused_before_upgrade(api, call, deadline).await,
                }
            }
            Err(Untold::EarlierFormat(_, until)) => {
                match self.use_by(api, (key, until.batch), deadline).await? {
                    PastUse::Likely => Err(expired_with_its_answer_lost()),
                    PastUse::No | PastUse::Unknown => Ok(false),
                }
            }
            Err(Untold::Late(why)) => Err(self.unavailable(&why)),
        }
    }

    /// The keys that had expired by then have left no trace in the kernel.
    async fn check_unused_before_upgrade(
        &self,
        api: &ApiState,
        call: &Request,
        deadline: Instant,
    ) -> Result<bool, Problem> {
        let question = Question::UsedBeforeUpgrade(self.kernel, call.digest());
        let read =
            |it| if let indexer::Answer::UsedBeforeUpgrade(it) = it { Some(it) } else { None };
        match ask_indexes(api, (self.kernel, call.principal()), question, read, deadline).await {
            Ok(false) => Ok(false),
            Ok(true) => Err(expired_with_its_answer_lost()),
            Err(Untold::Late(why)) => Err(self.unavailable(&why)),
            Err(Untold::Lost(..) | Untold::EarlierFormat(..)) => {
                let detail = "nothing can tell whether this key was used, since history is \
                              lost and keys had expired before an upgrade; use a UUIDv7 as the key";
                Err(Problem::new(Code::KeyExpired, detail))
            }
        }
    }

    fn unavailable(&self, why: &str) -> Problem {
        let detail =
            format!("no index of kernel {} says whether this key was used: {why}", self.kernel);
        Problem::new(Code::Unavailable, detail)
    }

    async fn use_by(
        &self,
        api: &ApiState,
        (key, batch): (KeyDigest, BatchIndex),
        deadline: Instant,
    ) -> Result<PastUse, Problem> {
        let read = Operation::Read(Query::PastUse(key, batch), Freshness::Linearizable);
        match api.inbox.perform(self.kernel, read, deadline - Instant::now()).await {
            Reply::Read(Answer::PastUse(word), _) => Ok(word),
            Reply::Refused(problem) | Reply::Unknown(problem) => Err(problem),
            other => unreachable!("a reply to another kind of operation: {other:?}"),
        }
    }
}

/// An index's answer, in which a gap counts as no state.
fn unless_gap(answer: indexer::Answer) -> Option<Result<Option<KeyState>, Unanswered>> {
    match answer {
        indexer::Answer::Key(Err(Unanswered::Gap(_))) => Some(Ok(None)),
        indexer::Answer::Key(state) => Some(state.map(Some)),
        _ => None,
    }
}

fn expired_with_its_answer_lost() -> Problem {
    let detail = "this key seems to have been used longer ago than the key window, in batches that \
                  no index has; a new call needs a new key";
    Problem::new(Code::KeyExpired, detail)
}

fn take_room(argument_bytes: usize) -> Result<SemaphorePermit<'static>, Problem> {
    let detail = "too many calls wait for their keys to be looked up; retry, or use UUIDv7 keys";
    let room = ROOM.try_acquire_many((SEARCH_BYTES + argument_bytes) as u32);
    room.map_err(|_| Problem::new(Code::Overloaded, detail))
}

#[test]
fn calls_that_wait_for_a_search_have_a_bound_in_bytes() {
    let held = Vec::from_iter((0..1000).map_while(|_| take_room(1 << 20).ok()));
    assert_eq!(take_room(1 << 20).unwrap_err().code, Code::Overloaded);
    drop(held);
    assert!(take_room(1 << 20).is_ok());
}

#[test]
fn a_kernels_word_does_not_outlast_a_suspension() {
    const DAY_MS: u64 = 86_400_000;
    let young = YoungKernels::default();
    young.insert(KernelId(0), Moment::now(), DAY_MS);
    young.insert(KernelId(1), Moment::before_suspension(Duration::from_millis(DAY_MS)), DAY_MS);
    assert_eq!([0, 1].map(|kernel| young.contains(KernelId(kernel))), [true, false]);
}
