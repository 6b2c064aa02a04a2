//! Sends a request until it has an answer that is final, or time is up.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_abi::{Address, KERNEL_IS_FULL};
use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::api::{Cluster, Deployed, Outcome, Problem, Route};
use crate::link::Link;
use crate::pipeline::Told;
use crate::probe::{Probe, watched};
use crate::rations::{HELD_BACK, Rations, Target};
use crate::recipient::Recipient;
use crate::routes::Routes;
use crate::throttle::{Retry, Throttle, Throttles};
use crate::{
    Answer, Attempts, Bulk, Credentials, Endpoint, Error, Request, Response, TransportError,
};

/// Nodes answer everything within ten seconds by default, so an attempt this old has been lost.
pub(crate) const ATTEMPT_LIMIT: Duration = Duration::from_secs(15);
/// How long to keep trying one request, by default.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A longer timeout is cut to this, since it could not be added to the time.
const TIMEOUT_MAX: Duration = Duration::from_secs(10 * 365 * 86_400);
/// A node that says sooner than this that a call still runs is taken to be full.
const FULL_WAIT: Duration = Duration::from_secs(2);
/// Pauses shrink to this as a request's time runs out.
const LAST_PAUSE: Duration = Duration::from_millis(600);
/// A retry that must wait for a full kernel is given up with this long left, or half of a shorter timeout. Later it would
/// often be run, and yet not be answered in time.
const RETRY_NEEDS: Duration = Duration::from_secs(1);
/// Describing the cluster takes a node no durable step, so it is soon worth asking another.
const GET_LIMIT: Duration = Duration::from_secs(3);

/// How long connecting may take, unless requests have longer still.
const CONNECT_LIMIT: Duration = Duration::from_secs(30);
/// While it connects, a client asks so many nodes for their routes, and as many more after each pause.
const INFORMANTS: usize = 3;
const INFORMANTS_PAUSE: Duration = Duration::from_secs(1);

/// About half of what a small machine can send.
pub const PACKETS_PER_S: NonZeroU32 = NonZeroU32::new(10_000).unwrap();

/// How to reach a cluster.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct Config {
    /// The nodes to start from. The client learns of the others, and uses those that it can reach.
    pub nodes: Vec<Endpoint>,
    /// How long to keep trying one request. Unless changed it is 30 seconds, which begin again whenever a node says that a call still runs.
    pub timeout: Duration,
    is_timeout_set: bool,
    /// Whether a call with a short timeout asks its node to answer before then, so that an error can name the request.
    pub shortens_waits: bool,
    /// How long [`Client::connect`] may take. By default that is 30 seconds, or `timeout` if it is longer:
    /// connecting takes several round trips, which a limit for one request need not allow.
    pub connect_timeout: Option<Duration>,
    /// The most packets that it sends in a second, to all nodes together. Beyond that, requests wait a
    /// moment to share one.
    pub packets_per_s: NonZeroU32,
}

/// A handle on a cluster. Clones share connections, which live on the Tokio runtime that made them.
#[derive(Debug, Clone)]
pub struct Client {
    routes: Arc<Routes>,
    throttles: Arc<Throttles>,
    rations: Arc<Rations>,
    timeout: Duration,
    /// Whether the timeout begins again whenever a call is said to be running.
    is_patient: bool,
    shortens_waits: bool,
    /// They end with the last clone.
    _tasks: Arc<JoinSet<()>>,
}

/// When a request's first attempt began, and where it went.
pub(crate) struct Begun {
    at: Instant,
    kernel: Option<u32>,
    node: Arc<Link>,
}

/// Such an attempt, and what it was told unless it was dropped.
pub(crate) struct FirstAttempt {
    pub begun: Begun,
    pub told: Option<Told>,
}

impl Config {
    /// Starts from one URL, or several with commas between them.
    pub fn new(urls: &str) -> Result<Self, TransportError> {
        let nodes = urls.split(',').map(str::parse).collect::<Result<_, _>>()?;
        Ok(Self {
            nodes,
            timeout: TIMEOUT,
            is_timeout_set: false,
            shortens_waits: true,
            connect_timeout: None,
            packets_per_s: PACKETS_PER_S,
        })
    }

    /// Sets the token to show to every node, and the authority to require of it.
    pub fn credentials(self, credentials: &Credentials) -> Self {
        let nodes = self.nodes.into_iter().map(|node| node.with_credentials(credentials)).collect();
        Self { nodes, ..self }
    }

    /// Sets how long one request may take, even a call that is known to be running.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, is_timeout_set: true, ..self }
    }

    /// Sets how long [`Client::connect`] may take.
    pub fn connect_timeout(self, timeout: Duration) -> Self {
        Self { connect_timeout: Some(timeout), ..self }
    }
}

impl Client {
    /// Learns the cluster's id and routes. Fails if no address answers, or if they are of different clusters.
    pub async fn connect(config: Config) -> Result<Self, Error> {
        let limit =
            config.connect_timeout.unwrap_or(config.timeout.max(CONNECT_LIMIT)).min(TIMEOUT_MAX);
        let (deadline, given) = (Instant::now() + limit, Endpoint::of_one_cluster(&config.nodes));
        let (answering, stragglers) = Probe::all(&given, limit).await?;
        let routes = Arc::new(Routes::new(&answering, &given, config.packets_per_s));
        let late = |_| Problem::unsent("no node described the cluster in time");
        timeout_at(deadline, learn_routes(&routes, &answering)).await.map_err(late)??;

        let mut tasks = JoinSet::new();
        tasks.spawn(routes.clone().keep_fresh());
        tasks.spawn(routes.clone().keep_warm());
        tasks.spawn(routes.clone().await_stragglers(stragglers));
        let throttles = Arc::new(Throttles::new());
        let rations = Arc::new(Rations::new());
        Ok(Self {
            routes,
            throttles,
            rations,
            timeout: config.timeout.min(TIMEOUT_MAX),
            is_patient: !config.is_timeout_set && config.timeout == TIMEOUT,
            shortens_waits: config.shortens_waits,
            _tasks: Arc::new(tasks),
        })
    }

    /// The same client and connections, with another limit on how long it keeps trying.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), is_patient: false, ..self.clone() }
    }

    /// Calls or reads an actor. Send many at once: they share a stream to each node.
    ///
    /// If this ends [unknown](Outcome::Unknown), or is dropped, send the same request
    /// again to learn what became of it. If it is known to be saved, the error's problem names it.
    pub async fn send(&self, request: &Request) -> Result<Answer, Error> {
        self.send_after(request, None).await
    }

    /// For keeping many requests in flight from one task.
    pub fn bulk<T>(&self) -> Bulk<T> {
        Bulk::new(self.clone())
    }

    /// Begins a request's first attempt, if nothing stands in its way.
    pub(crate) fn begin(
        &self,
        request: &Request,
        recipient: impl FnOnce() -> Recipient,
    ) -> Option<Begun> {
        let (kernel, at) = (self.known_kernel(request.actor()), Instant::now());
        if self.routes.check_cluster().is_err() || !self.take_ration(request, kernel) {
            return None;
        }
        let (node, hurried) = (self.routes.choose(kernel, 0), self.hurried(request));
        request.begin_attempt();
        let begun =
            node.begin(hurried.as_deref().unwrap_or(request), [at, at + self.timeout], recipient);
        begun.inspect_err(|_| request.forget_attempt()).ok().map(|()| Begun { at, kernel, node })
    }

    /// Takes note of such an attempt's answer, unless that leaves more to do.
    pub(crate) fn ends_with(&self, request: &Request, begun: &Begun, answer: &Answer) -> bool {
        let is_final = !answer.leaves_running(request);
        if is_final {
            self.earn_ration(request, begun.kernel);
            self.throttles.of(begun.kernel).note_answer(false);
        }
        is_final
    }

    /// As [`send`](Self::send), for a request that may have had its first attempt.
    pub(crate) async fn send_after(
        &self,
        request: &Request,
        mut first: Option<Box<FirstAttempt>>,
    ) -> Result<Answer, Error> {
        let hurried = self.hurried(request);
        let request = hurried.as_deref().unwrap_or(request);
        let kernel = self.known_kernel(request.actor());
        let began = first.as_ref().map_or_else(Instant::now, |first| first.begun.at);
        let attempt = |failures, deadline| {
            self.attempt_within_rations(request, kernel, (failures, deadline), first.take())
        };
        match self.retry_under(self.throttles.of(kernel), began, self.timeout, attempt).await {
            Ok((answer, attempts)) => Ok(Answer { attempts, ..answer }),
            Err(error) => Err(Error { may_have_others: request.may_be_saved(), ..error }),
        }
    }

    /// What to send in a call's place, if its node must be asked to answer sooner than it would.
    fn hurried(&self, request: &Request) -> Option<Box<Request>> {
        let is_hurried =
            self.shortens_waits && self.timeout < ATTEMPT_LIMIT && request.awaits_result();
        is_hurried.then(|| Box::new(request.answered_within(self.timeout * 4 / 5)))
    }

    /// Makes one attempt, for a caller that decides by itself whether and when to make another.
    pub async fn send_once(&self, request: &Request) -> Result<Answer, Problem> {
        let deadline = Instant::now() + self.timeout.min(ATTEMPT_LIMIT);
        self.attempt(request, (0, deadline), None).await
    }

    async fn attempt_within_rations(
        &self,
        request: &Request,
        kernel: Option<u32>,
        (failures, deadline): (u32, Instant),
        made: Option<Box<FirstAttempt>>,
    ) -> Told {
        if made.is_none() && !self.take_ration(request, kernel) {
            return Err(Problem::held_back(HELD_BACK));
        }
        let told = self.attempt(request, (failures, deadline), made).await;
        match &told {
            Err(problem) if problem.status == 429 => {
                let [actor, all_alike] = targets(request, kernel);
                let target = all_alike.filter(|_| problem.detail == KERNEL_IS_FULL).or(actor);
                target.into_iter().for_each(|it| self.rations.note_refusal(it, Instant::now()))
            }
            Err(problem) if problem.outcome != Outcome::Failed => {}
            _ => self.earn_ration(request, kernel),
        }
        told
    }

    /// Whether an attempt may be sent. While nothing is being refused, no ration is looked up.
    fn take_ration(&self, request: &Request, kernel: Option<u32>) -> bool {
        self.throttles.of(kernel).is_at_work().then(Instant::now).is_none_or(|now| {
            targets(request, kernel).into_iter().flatten().all(|it| self.rations.admit(it, now))
        })
    }

    fn earn_ration(&self, request: &Request, kernel: Option<u32>) {
        if let Some(now) = self.throttles.of(kernel).is_at_work().then(Instant::now) {
            let targets = targets(request, kernel).into_iter().flatten();
            targets.for_each(|it| self.rations.note_answer(it, now));
        }
    }

    /// Makes an attempt, or concludes one that was made.
    async fn attempt(
        &self,
        request: &Request,
        (failures, deadline): (u32, Instant),
        made: Option<Box<FirstAttempt>>,
    ) -> Told {
        let (mut told, node) = match made {
            Some(made) => (made.begun.node.conclude(made.told), made.begun.node),
            None => {
                self.routes.check_cluster()?;
                request.begin_attempt();
                let node = self.routes.choose(self.known_kernel(request.actor()), failures);
                (node.attempt(request, deadline).await, node)
            }
        };
        if told.as_ref().is_err_and(Problem::refuses_wait) {
            let plain = Box::new(request.answered_within(Duration::ZERO));
            told = Box::pin(node.attempt(&plain, deadline)).await;
        }
        if told.as_ref().is_err_and(|problem| problem.outcome == Outcome::Refused) {
            request.forget_attempt();
        }
        match told {
            Ok(answer) if answer.leaves_running(request) => Err(Problem::running(answer.request)),
            told => told,
        }
    }

    /// The kernel that hosts an actor, if the cluster has listed its type. This costs one hash.
    pub fn known_kernel(&self, actor: Address<'_>) -> Option<u32> {
        self.routes.kernel_of(actor)
    }

    /// The kernel that hosts an actor: computed here if it can be, or else asked for.
    pub async fn kernel_of(&self, actor_type: &str, id: &str) -> Result<u32, Error> {
        match self.known_kernel(Address { actor_type, id }) {
            Some(kernel) => Ok(kernel),
            None => Ok(self.route(actor_type, id).await?.kernel),
        }
    }

    /// The node at a URL that the cluster has named, with this client's credentials.
    pub fn endpoint(&self, url: &str) -> Result<Endpoint, TransportError> {
        self.routes.any().endpoint().sibling(url)
    }

    /// Asks where an actor lives.
    pub async fn route(&self, actor_type: &str, id: &str) -> Result<Route, Error> {
        let escape = |segment| utf8_percent_encode(segment, NON_ALPHANUMERIC);
        self.get(&format!("/v1/route/{}/{}", escape(actor_type), escape(id))).await
    }

    /// Asks how the nodes and replicas are doing.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        self.get("/v1/cluster").await
    }

    /// Installs or upgrades an app. Deploying a module twice is the same as deploying it once.
    pub async fn deploy(&self, module: impl Into<Bytes>) -> Result<Deployed, Error> {
        let deployed = self.json(Method::POST, "/v1/apps", module.into(), self.timeout).await;
        self.routes.doubt();
        deployed
    }

    /// Gets any path from any node, with retries, and decodes the answer.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.json(Method::GET, path, Bytes::new(), GET_LIMIT).await
    }

    /// The same for a list that may lack some kernels. The first node's word is not taken for that, since it may be cut off.
    pub(crate) async fn get_whole<T: DeserializeOwned>(
        &self,
        path: &str,
        is_whole: fn(&T) -> bool,
    ) -> Result<T, Error> {
        let (body, key) = (&Bytes::new(), &fresh_key());
        let attempt = |failures, deadline| {
            let read = move |response: Response| match response.json()? {
                list if failures > 0 || is_whole(&list) => Ok(list),
                _ => Err(Problem::unanswered("some kernels did not answer that node")),
            };
            self.exchange(&Method::GET, path, (key, body), deadline, read)
        };
        Ok(self.retry(GET_LIMIT, attempt).await?.0)
    }

    /// Sends anything to any node, and returns the response whatever its status. It is sent again
    /// only if it cannot have arrived, so it need not be idempotent.
    pub async fn request(
        &self,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Response, Error> {
        let (method, body, key) = (&method, &body.into(), &fresh_key());
        let attempt = |_, deadline| async move {
            match self.exchange(method, path, (key, body), deadline, Ok).await {
                Err(problem) if problem.outcome == Outcome::Refused => Err(problem),
                sent => Ok(sent),
            }
        };
        Ok(self.retry(self.timeout, attempt).await?.0?)
    }

    pub(crate) fn any_node(&self) -> Result<Endpoint, Problem> {
        self.routes.check_cluster()?;
        Ok(self.routes.any().endpoint().clone())
    }

    pub(crate) fn blame(&self, node: &Endpoint, problem: &Problem) {
        self.routes.blame(node, problem);
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) async fn json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<T, Error> {
        let (method, body, key) = (&method, &body, &fresh_key());
        let attempt = |_, deadline| async move {
            self.exchange(method, path, (key, body), deadline, |it| it.json()).await
        };
        Ok(self.retry(limit, attempt).await?.0)
    }

    /// `read` finds the problem in a response, if it has one.
    async fn exchange<T>(
        &self,
        method: &Method,
        path: &str,
        (key, body): (&str, &Bytes),
        deadline: Instant,
        read: impl FnOnce(Response) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        self.routes.check_cluster()?;
        let link = self.routes.any();
        let node = link.endpoint();
        let headers = [("idempotency-key", key)];
        let exchange = node.exchange(method.clone(), path, &headers, body.clone());
        let told = watched(node, deadline, exchange).await;
        told.and_then(read).inspect_err(|problem| self.blame(node, problem))
    }

    /// Repeats `attempt`, which is told when it must end, and how many before it failed for another reason than overload.
    pub(crate) async fn retry<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        attempt_limit: Duration,
        attempt: impl Fn(u32, Instant) -> F,
    ) -> Result<(T, Attempts), Error> {
        self.retry_under(self.throttles.of(None), Instant::now(), attempt_limit, attempt).await
    }

    async fn retry_under<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        throttle: &Throttle,
        began: Instant,
        attempt_limit: Duration,
        mut attempt: impl FnMut(u32, Instant) -> F,
    ) -> Result<(T, Attempts), Error> {
        let mut now = began;
        let (mut deadline, mut attempts, mut failures) =
            (now + self.timeout, Attempts::default(), 0);
        let (mut retry, mut saved) = (None, None);
        loop {
            let problem = match attempt(failures, deadline.min(now + attempt_limit)).await {
                Ok(value) => {
                    throttle.note_answer(retry.is_some());
                    if attempts.total() > 0 {
                        attempts.time(None, now.elapsed());
                    }
                    return Ok((value, attempts));
                }
                Err(problem) => problem,
            };
            retry = None;
            attempts.count(&problem);
            attempts.time(Some(&problem), now.elapsed());
            if problem.is_running() {
                let began = std::mem::replace(&mut now, Instant::now());
                saved.clone_from(&problem.request);
                deadline = if self.is_patient { now + self.timeout } else { deadline };
                if now - began >= FULL_WAIT.min(self.timeout / 4) && now < deadline {
                    continue;
                }
            }
            failures += u32::from(!matches!(problem.status, 202 | 429));
            // Boxed, since thousands of these futures are in flight and few ever pause.
            retry = Box::pin(self.pause(throttle, problem, attempts, deadline))
                .await
                .map_err(|error| error.of_saved(saved.take()))?;
            now = Instant::now();
        }
    }

    /// Waits until the next attempt is due, or fails if there is to be none.
    async fn pause<'a>(
        &self,
        throttle: &'a Throttle,
        problem: Problem,
        attempts: Attempts,
        end: Instant,
    ) -> Result<Option<Retry<'a>>, Error> {
        let now = Instant::now();
        if problem.is_overload() {
            throttle.note_overload(now);
        }
        // Or a request would be given up with seconds left, in which the trouble may pass.
        let longest = backoff(&problem, attempts.total()).min(((end - now) / 2).max(LAST_PAUSE));
        let due = now + longest.mul_f64(rand::random_range(0.5..1.0));
        if problem.is_transient() && due < end {
            if problem.status != 429 {
                self.routes.doubt();
            }
            sleep_until(due).await;
            if !problem.is_overload() {
                return Ok(None);
            }
            let latest = end.checked_sub(RETRY_NEEDS.min(self.timeout / 2)).unwrap_or(due);
            if let Some(retry) = throttle.take_retry(latest).await {
                return Ok(Some(retry));
            }
        }
        // With every link down, nothing so far has waited. A caller that loops would then keep the
        // links' own tasks from ever bringing them up again.
        tokio::task::yield_now().await;
        Err(Error { problem, attempts, may_have_others: false })
    }
}

/// Whom a refusal of a request may hold for: its actor, and all like it on its kernel.
fn targets(request: &Request, kernel: Option<u32>) -> [Option<Target<'_>>; 2] {
    let (actor, kernel) = (request.actor(), kernel.filter(|_| request.needs_leader()));
    [Some(Target::Actor(actor)), kernel.map(|kernel| Target::Kernel(kernel, actor.actor_type))]
}

/// Takes the routes of the first node to give them. One may be paused, and a list may name hundreds, so
/// they are asked a few at a time. None is given up for being slow, since all may be.
async fn learn_routes(routes: &Arc<Routes>, nodes: &[(Endpoint, Probe)]) -> Result<(), Problem> {
    let mut rounds = nodes.chunks(INFORMANTS).cycle().take(nodes.len().div_ceil(INFORMANTS) * 3);
    let (mut asked, mut last) = (JoinSet::new(), Problem::unsent("no node was named"));
    loop {
        for (node, _) in rounds.next().unwrap_or_default() {
            let (routes, node) = (routes.clone(), node.clone());
            asked.spawn(async move { routes.refresh(&node).await });
        }
        if asked.is_empty() {
            return Err(last);
        }
        while let Ok(Some(Ok(refreshed))) = timeout(INFORMANTS_PAUSE, asked.join_next()).await {
            match refreshed {
                Ok(_) => return Ok(()),
                Err(problem) => last = problem,
            }
        }
    }
}

/// An `Idempotency-Key` for all tries of one command. It has no age, so a wrong clock cannot spoil it.
pub fn fresh_key() -> String {
    uuid::Uuid::now_v7().simple().to_string()
}

/// The longest pause after that many attempts in vain.
///
/// An election takes a few hundred milliseconds, and `Retry-After` cannot say less than a second.
/// So pauses start short and grow by half: a request is late by at most about half of what it had
/// to wait anyway. Overload starts and ends higher, since retries are what would keep it going.
fn backoff(problem: &Problem, attempts: u32) -> Duration {
    let (first_ms, last_ms) = if problem.is_overload() { (400.0, 4000.0) } else { (8.0, 1000.0) };
    let pause_ms = first_ms * 1.5_f64.powi(attempts.min(20) as i32 - 1);
    Duration::from_secs_f64(pause_ms.min(last_ms) / 1000.0)
}
