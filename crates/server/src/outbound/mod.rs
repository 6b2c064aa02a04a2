//! Makes the calls that kernels led here want made to the world outside. `docs/guide/outside.md` describes them.
//!
//! The kernel bounds how many calls are open. Here each origin has a bound of its own on those under way, so that one slow
//! server neither takes every socket nor holds up calls to another.

mod allowed;
mod attempts;
mod call;
mod departure;
mod echoes;
mod overdue;
mod played;
mod secrets;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crank_abi::{Failure, FailureKind, HttpAnswer};
use crank_kernel::{Fetched, KernelId};
use crank_node::{Event, Outbound};
use parking_lot::Mutex;
use reqwest::{Client, redirect, retry};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::allowed::Allowed;
use self::attempts::Attempts;
use self::call::Call;
use self::overdue::Overdue;
pub use self::played::play_call;
pub use self::secrets::Secrets;
use crate::listen::open_files_max;
use crate::runtime::inbox::Inbox;
use crate::timeouts::outbound_attempts::CONNECT_LIMIT;
use crate::tracer::Tracer;

/// Calls under way from one node to one entry of the list. Between these, the entries share an eighth of its open files,
/// since a call may have two sockets.
const TURNS_MIN: usize = 128;
const TURNS_MAX: usize = 2048;

/// The calls under way, by kernel.
pub struct Calls {
    runtime: Handle,
    caller: Arc<Caller>,
    running: Mutex<BTreeMap<KernelId, JoinSet<()>>>,
}

struct Caller {
    allowed: Allowed,
    secrets: Secrets,
    /// One for each entry of `allowed`.
    turns: Vec<Semaphore>,
    /// Made at the first call, since it reads the system's certificates.
    client: OnceLock<Result<Client, String>>,
    overdue: Overdue,
    inbox: Inbox,
}

impl Calls {
    pub fn new(allowed: Allowed, secrets: Secrets, inbox: Inbox) -> Self {
        let share = (open_files_max() / 8 / allowed.len().max(1)).clamp(TURNS_MIN, TURNS_MAX);
        let turns = (0..allowed.len()).map(|_| Semaphore::new(share)).collect();
        let (client, overdue) = (OnceLock::new(), Overdue::default());
        let caller = Arc::new(Caller { allowed, secrets, turns, client, overdue, inbox });
        Self { runtime: Handle::current(), caller, running: Mutex::default() }
    }

    /// Unless it is hung up on first, this ends in exactly one [`Event::Fetched`].
    pub fn begin(&self, call: Outbound) {
        let mut running = self.running.lock();
        let tasks = running.entry(call.kernel).or_default();
        while tasks.try_join_next().is_some() {}
        tasks.spawn_on(Arc::clone(&self.caller).make(call), &self.runtime);
    }

    pub fn hang_up(&self, kernel: KernelId) {
        self.running.lock().remove(&kernel);
    }
}

impl Caller {
    async fn make(self: Arc<Self>, Outbound { kernel, term, fetch, is_inherited }: Outbound) {
        let mut attempts = Attempts::new(is_inherited);
        attempts.is_undo = fetch.requester.is_undo;
        let (answer, effects) = match Call::prepare(&fetch, &self.allowed, &self.secrets) {
            Ok(mut call) => {
                let span = Tracer::get().and_then(|tracer| tracer.span_of(&fetch));
                span.iter().for_each(|span| call.carry(span.context()));
                if !call.only_reads() {
                    if fetch.delay_ms > 0 {
                        sleep(Duration::from_millis(fetch.delay_ms.into())).await;
                    }
                    self.overdue.make_way(fetch.requester, call.origin).await;
                }
                let answer = match self.client.get_or_init(connect) {
                    Ok(client) => attempts.make(&call, client, &self.turns[call.origin]).await,
                    Err(why) => attempts.fail(why),
                };
                span.into_iter().for_each(|span| call.end_span(span, &answer));
                let effects = attempts.may_have_acted() && !call.only_reads();
                if effects
                    && matches!(&answer, HttpAnswer::Failure(it) if it.kind == FailureKind::Timeout)
                {
                    self.overdue.note(fetch.requester, call.origin, call.patience);
                }
                (answer, effects)
            }
            // Another node's list may have let it through.
            Err(why) => (attempts.fail(&why), attempts.may_have_acted()),
        };
        if let HttpAnswer::Failure(Failure { kind, message }) = &answer {
            let outcome = if *kind == FailureKind::Unsent { "was not sent" } else { "is in doubt" };
            tracing::info!(%kernel, app = fetch.app, "call {} {outcome}: {message:?}", fetch.key);
        }
        let answer = serde_cbor_2::to_vec(&answer).expect("plain data").into();
        let fetched = Box::new(Fetched { key: fetch.key, answer, effects });
        self.inbox.report(kernel, Event::Fetched { kernel, term, fetched });
    }
}

/// Must come before any HTTP client is made.
pub fn choose_cryptography() {
    // It fails only if another part of this process has done the same.
    #[allow(
        deprecated,
        reason = "it has no post-quantum key exchange: see docs/operations/security.md"
    )]
    let _ = rustls::crypto::ring::default_provider().install_default();
}

/// It goes only where the URL says, and only when we say: no redirect, no proxy, and no retry of its own.
fn connect() -> Result<Client, String> {
    choose_cryptography();
    let builder = || {
        let builder = Client::builder().redirect(redirect::Policy::none()).retry(retry::never());
        let builder = builder.no_proxy().user_agent("crankworks");
        builder.connect_timeout(CONNECT_LIMIT).pool_max_idle_per_host(TURNS_MIN)
    };
    // A machine that has no certificates can still speak plain HTTP.
    let client = builder().build().or_else(|_| builder().tls_certs_only([]).build());
    client.map_err(|error| format!("this node can make no calls: {error}"))
}
