//! An actor's view `authorize_feed` decides who reads its events, whether in its feed or in its kernel's stream.
//!
//! A name may pass from one actor to the next. Each has the events of that name up to [its end](crank_kernel::Event::is_end), and one that
//! was destroyed is asked in the state that it had then. [`Ends`] says which actor's an event is.
//!
//! Without a guard only scopes count. One that names a single actor is for the latest of that name, and for the earlier ones that its
//! reader has been following. So a name's next owner does not read the events of the last.

use std::collections::{BTreeMap, HashMap, HashSet};

use axum::http::StatusCode;
use bytes::Bytes;
use crank_index::{Entry, Place};
use crank_kernel::{
    ActorFilter, ActorId, Answer, App, BatchIndex, Code, FEED_GUARD, IdPattern, KernelId, Problem,
    Query, Time,
};
use crank_node::{Combined, Freshness, Operation, Reply};
use crank_trust::{Need, now_ms};
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::time::Instant;

use super::answer::interpret;
use super::ends::{Ends, Life, NextEnd, Occurrence, earliest_overtaken_by, next_end};
use super::error::ApiError;
use super::guard::STREAM_PLACES;
use super::{ApiState, Pass};

const CBOR_NULL: &[u8] = &[0xf6];
/// `null` and `undefined`.
const CBOR_NOTHING: [&[u8]; 2] = [CBOR_NULL, &[0xf7]];
const CBOR_TRUE: &[u8] = &[0xf5];
/// A stream holds places for so many reads.
const READS_AT_ONCE: usize = STREAM_PLACES as usize;
/// So many predecessors are asked whether a client may open a feed. The owner of a later one gives a later `after`.
const PREDECESSORS_MAX: usize = 100;

/// What actors have said about the client of one stream.
pub struct Readership {
    since: Since,
    unguarded_types: HashSet<String>,
    /// Each with the place that it was asked about.
    verdicts: HashMap<ActorId, (Place, Verdict)>,
    ends: Ends,
}

/// Where a client asks a stream to begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Beginning {
    /// It has not said, or has said `now`.
    Default,
    /// At `0`, or at a time.
    Chosen,
    /// At a cursor that it was sent.
    Resumed,
}

/// Since when a client may have been following a name.
#[derive(Clone, Copy)]
struct Since {
    /// It was not before this.
    earliest: Time,
    /// It was by this.
    latest: Time,
    /// A kernel's last batch before a stream with no cursor began. That needs no clock.
    opened: Option<(KernelId, BatchIndex)>,
}

/// What one actor has said.
#[derive(Clone)]
pub struct Verdict {
    /// Its end, if it had been destroyed when it was asked.
    end: Option<Place>,
    leave: Result<Leave, ApiError>,
}

#[derive(Clone, Copy)]
enum Leave {
    Given,
    /// The actor's type has no such view.
    NotNeeded,
}

impl Readership {
    /// It is given the last batch so far of the kernel whose actors it may follow by name.
    pub fn new(pass: &Pass, beginning: Beginning, opened: Option<(KernelId, BatchIndex)>) -> Self {
        let made = pass.grant().map(|grant| (grant.issued_ms, grant.doubt_ms));
        let opened = opened.filter(|_| beginning == Beginning::Default);
        let since = Since { opened, ..Since::new(made, beginning, now_ms()) };
        let (unguarded_types, verdicts, ends) = Default::default();
        Self { since, unguarded_types, verdicts, ends }
    }

    pub fn forget_verdicts(&mut self) {
        self.unguarded_types.clear();
        self.verdicts.clear();
        self.ends = Ends::default();
    }

    /// Must precede the events of each further read.
    pub fn expect_more(&mut self) {
        self.ends.expect_more();
    }

    /// Fails unless some actor lets the client in that may have events after a place.
    pub async fn require(
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        from: Place,
    ) -> Result<(), ApiError> {
        let Err(refusal) = ask(api, pass, actor, None).await else { return Ok(()) };
        if !is_trouble(&refusal) && Self::has_predecessor(api, pass, actor, from).await? {
            return Ok(());
        }
        Err(refusal)
    }

    /// Whether a destroyed actor does so. Its last events may have been published after its end.
    pub async fn has_predecessor(
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        after: Place,
    ) -> Result<bool, ApiError> {
        if after == Place::END {
            return Ok(false);
        }
        for (mut from, until) in [(after, Place::END), (earliest_overtaken_by(after), after)] {
            for _ in 0..PREDECESSORS_MAX {
                if from >= until {
                    break;
                }
                from = match Verdict::of_next_end(api, pass, actor, from).await? {
                    Some(Verdict { leave: Ok(_), .. }) => return Ok(true),
                    Some(Verdict { end: Some(end), .. }) => end.next(),
                    _ => until,
                };
            }
        }
        Ok(false)
    }

    /// Forgets all verdicts, and asks these actors side by side, each about the event at its place.
    pub async fn renew(
        &mut self,
        api: &ApiState,
        pass: &Pass,
        mut actors: BTreeMap<&ActorId, Place>,
    ) -> Result<(), ApiError> {
        self.forget_verdicts();
        while !actors.is_empty() {
            let asks = actors.iter().take(READS_AT_ONCE);
            let asks = Vec::from_iter(
                asks.map(|(actor, at)| Verdict::on(api, pass, (actor, *at), self.since)),
            );
            for verdict in try_join_all(asks).await? {
                let (actor, place) = actors.pop_first().expect("it was asked");
                self.note((actor, place), verdict);
            }
            actors.retain(|it, _| !self.is_free(pass, it));
        }
        Ok(())
    }

    /// The verdict of the actor whose event this is.
    pub async fn verdict(
        &mut self,
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        event: Occurrence,
    ) -> Result<Verdict, ApiError> {
        // The first verdict tells whether it matters whose an event is.
        if !self.verdicts.contains_key(actor) {
            self.verdict_in(api, pass, actor, Life { place: event.place, after: None }).await?;
        }
        let life = match self.is_free(pass, actor) {
            true => Life { place: event.place, after: None },
            false => self.ends.life_of(api, pass, actor, event).await?,
        };
        self.verdict_in(api, pass, actor, life).await
    }

    /// That of an actor which was not destroyed stands until an end is met, or until [`renew`](Self::renew).
    async fn verdict_in(
        &mut self,
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        Life { place, after }: Life,
    ) -> Result<Verdict, ApiError> {
        if self.is_free(pass, actor) {
            return Ok(Verdict { end: None, leave: Ok(Leave::NotNeeded) });
        }
        if let Some((from, known)) = self.verdicts.get(actor)
            && after < Some(*from)
            && (*from..=known.end.unwrap_or(Place::END)).contains(&place)
        {
            return Ok(known.clone());
        }
        let verdict = Verdict::on(api, pass, (actor, place), self.since).await?;
        self.note((actor, place), verdict.clone());
        Ok(verdict)
    }

    /// Whether the client may read all events of this name, whoever has had it.
    fn is_free(&self, pass: &Pass, actor: &ActorId) -> bool {
        self.unguarded_types.contains(&actor.actor_type) && !pass.follows_only_by_name(actor)
    }

    fn note(&mut self, (actor, place): (&ActorId, Place), verdict: Verdict) {
        if matches!(verdict.leave, Ok(Leave::NotNeeded)) {
            self.unguarded_types.insert(actor.actor_type.clone());
        }
        self.verdicts.insert(actor.clone(), (place, verdict));
    }
}

impl Since {
    /// A client that has a cursor may have been following since its token was made, which is known with some doubt.
    fn new(made: Option<(u64, u64)>, beginning: Beginning, now_ms: u64) -> Self {
        let (issued_ms, doubt_ms) =
            made.filter(|_| beginning != Beginning::Default).unwrap_or((now_ms, 0));
        let latest = Time(issued_ms.saturating_add(doubt_ms).min(now_ms).max(issued_ms));
        // Only one that resumes could have a gap.
        let earliest = if beginning == Beginning::Resumed { Time(issued_ms) } else { latest };
        Self { earliest, latest, opened: None }
    }

    /// When an actor has ended, for comparing with these times.
    fn time_of(self, end: Place) -> Time {
        match self.opened.filter(|(kernel, _)| *kernel == end.kernel) {
            Some((_, batch)) if end.batch <= batch => Place::START.time,
            Some(_) => Place::END.time,
            None => end.time,
        }
    }

    /// For the events of a predecessor that had ended by the latest time. They are left out, but never in silence from its follower.
    fn refusal(self, actor: &ActorId, ended: Time) -> Problem {
        if ended <= self.earliest {
            return Problem::new(Code::Forbidden, format!("that was an earlier {actor}"));
        }
        let detail = format!(
            "an earlier {actor} was destroyed at about the time that this token was made, so \
             nobody knows whether its events are for this token"
        );
        Problem::new(Code::CursorExpired, detail)
    }
}

impl Verdict {
    /// Whether the client may read the event. Fails if the guard has said neither yes nor no.
    pub fn admits(self) -> Result<bool, ApiError> {
        match self.leave {
            Err(refusal) if refusal.status() == StatusCode::FORBIDDEN => Ok(false),
            leave => leave.map(|_| true),
        }
    }

    /// The same, but it also fails if the actor that has the name now refuses.
    pub fn admits_to_feed(self) -> Result<bool, ApiError> {
        if self.end.is_some() { self.admits() } else { self.leave.map(|_| true) }
    }

    /// Whether the event is of an actor that has been destroyed, and the client may read it.
    pub fn admits_to_predecessor(self) -> Result<bool, ApiError> {
        if self.end.is_some() { self.admits() } else { Ok(false) }
    }

    /// That of the actor whose event has this place. It fails only for a trouble that would meet the other actors too.
    async fn on(
        api: &ApiState,
        pass: &Pass,
        (actor, place): (&ActorId, Place),
        since: Since,
    ) -> Result<Self, ApiError> {
        let present = Self::new(None, ask(api, pass, actor, None).await)?;
        // These come second, so that they find any end before that answer.
        let earlier = match present.leave {
            Ok(Leave::NotNeeded) if !pass.follows_only_by_name(actor) => None,
            Ok(Leave::NotNeeded) => Self::without_guard(api, pass, (actor, place), since).await?,
            _ => Self::of_next_end(api, pass, actor, place).await?,
        };
        Ok(earlier.unwrap_or(present))
    }

    /// That of the next actor to end that had a guard.
    async fn of_next_end(
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        mut from: Place,
    ) -> Result<Option<Self>, ApiError> {
        loop {
            match next_end(api, pass, actor, from).await? {
                NextEnd::None => return Ok(None),
                NextEnd::At(Entry { place, record }, _) if record.is_empty() => from = place.next(),
                NextEnd::At(Entry { place, record }, _) => {
                    return Self::new(Some(place), ask(api, pass, actor, Some(record)).await)
                        .map(Some);
                }
                NextEnd::Lost(until, why) => return Ok(Some(Self::lost(actor, until, &why))),
            }
        }
    }

    /// Refuses if the actor had ended before the client began to follow its name, and another has had that since.
    async fn without_guard(
        api: &ApiState,
        pass: &Pass,
        (actor, place): (&ActorId, Place),
        since: Since,
    ) -> Result<Option<Self>, ApiError> {
        let end = match next_end(api, pass, actor, place).await? {
            NextEnd::None => return Ok(None),
            NextEnd::At(Entry { place, .. }, _) => place,
            NextEnd::Lost(until, why) => return Ok(Some(Self::lost(actor, until, &why))),
        };
        let ended = since.time_of(end);
        let is_anothers = ended <= since.latest
            && (exists(api, pass, actor).await?
                || !matches!(next_end(api, pass, actor, end.next()).await?, NextEnd::None));
        let leave = match is_anothers {
            true => Err(since.refusal(actor, ended).into()),
            false => Ok(Leave::NotNeeded),
        };
        Ok(Some(Self { end: Some(end), leave }))
    }

    /// The refusal of all events that the index knows nothing about.
    fn lost(actor: &ActorId, until: Place, why: &str) -> Self {
        let detail = format!("{why}, so nobody knows whose events {actor} had until then");
        Self { end: Some(until), leave: Err(Problem::new(Code::CursorExpired, detail).into()) }
    }

    fn new(end: Option<Place>, leave: Result<Leave, ApiError>) -> Result<Self, ApiError> {
        match leave {
            Err(error) if is_trouble(&error) => Err(error),
            leave => Ok(Self { end, leave }),
        }
    }
}

/// Whether some actor has the name now.
async fn exists(api: &ApiState, pass: &Pass, actor: &ActorId) -> Result<bool, ApiError> {
    let filter = ActorFilter {
        principal: pass.principal().to_owned(),
        actor_type: actor.actor_type.clone(),
        prefix: String::new(),
        visible: vec![IdPattern::Exactly(actor.id.clone())],
        after: None,
        most: 1,
    };
    let read = Operation::Read(Query::Actors(filter.into()), Freshness::Linearizable);
    let kernel = api.kernel_of_named(actor).await?;
    match api.inbox.perform(kernel, read, api.settings.request_timeout).await {
        Reply::Read(Answer::Actors(ids), _) => Ok(!ids.is_empty()),
        other => interpret(kernel, other).map(|_| true),
    }
}

/// Whether it would meet the other actors too.
fn is_trouble(error: &ApiError) -> bool {
    error.will_pass() && !error.needs_an_operator()
}

/// Asks the actor that has the name now, or else one that has left this state.
async fn ask(
    api: &ApiState,
    pass: &Pass,
    actor: &ActorId,
    last_state: Option<Bytes>,
) -> Result<Leave, ApiError> {
    // An auditor has every event in the history anyway.
    if pass.meets(Need::Audit).is_ok() {
        return Ok(Leave::NotNeeded);
    }
    let (principal, named) = (pass.principal().to_owned(), actor.clone());
    let query = match last_state {
        Some(last_state) => Query::LastGuard { principal, actor: named, last_state },
        None => {
            let (view, argument) = (FEED_GUARD.to_owned(), Bytes::from_static(CBOR_NULL));
            Query::View { principal, actor: named, view, argument }
        }
    };
    read_guard(api, actor, query).await.map_err(|error| match error.status() {
        StatusCode::FORBIDDEN => error,
        _ => error.about(&format!("`{FEED_GUARD}` of {actor}")),
    })
}

async fn read_guard(api: &ApiState, actor: &ActorId, query: Query) -> Result<Leave, ApiError> {
    let read = Operation::Read(query, Freshness::Linearizable);
    // A split actor emits on other kernels than its own.
    let (kernel, asked) = (api.kernel_of_named(actor).await?, Instant::now());
    let reply = api.inbox.perform(kernel, read, api.settings.request_timeout).await;
    let says_true = match &reply {
        Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _)
            if problem.code == Code::UnknownMethod =>
        {
            return Ok(Leave::NotNeeded);
        }
        // A rollback has removed the type.
        Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _)
            if problem.code == Code::UnknownType =>
        {
            api.catalog.refresh(asked).await?;
            if is_unguarded(&api.catalog.known().apps, &actor.actor_type) {
                return Ok(Leave::NotNeeded);
            }
            Some(false)
        }
        Reply::Read(Answer::View(Ok(result)), _)
        | Reply::Combined(Combined { result: Ok(result), .. }) => {
            (!CBOR_NOTHING.contains(&&**result)).then_some(result == CBOR_TRUE)
        }
        _ => Some(false),
    };
    interpret(kernel, reply)?;
    let is_given = match says_true {
        Some(says_true) => says_true,
        None => {
            api.catalog.refresh(asked).await?;
            returns_nothing(&api.catalog.known().apps, &actor.actor_type)
        }
    };
    let detail = || format!("{actor} does not let this principal read its feed");
    is_given.then_some(Leave::Given).ok_or_else(|| Problem::new(Code::Forbidden, detail()).into())
}

/// Whether some release has a type, and none gives it a guard.
fn is_unguarded(apps: &[App], actor_type: &str) -> bool {
    let manifests = apps.iter().flat_map(|app| [&app.manifest].into_iter().chain(&app.others));
    let mut found =
        manifests.flat_map(|it| &it.types).filter(|it| it.name == actor_type).peekable();
    found.peek().is_some() && found.flat_map(|it| &it.methods).all(|it| it.name != FEED_GUARD)
}

/// Whether a type's guard is declared with no result. It then refuses by `forbid` alone. From any other, nothing means no.
fn returns_nothing(apps: &[App], actor_type: &str) -> bool {
    let manifests = apps.iter().flat_map(|app| [&app.manifest].into_iter().chain(&app.others));
    let found = manifests.flat_map(|it| &it.types).find(|it| it.name == actor_type);
    let guard = found.and_then(|it| it.methods.iter().find(|it| it.name == FEED_GUARD));
    let schema = guard.and_then(|it| it.result_schema.parse::<Value>().ok());
    schema.is_some_and(|schema| schema["type"] == "null")
}

#[test]
fn a_failed_migration_holds_up_only_its_own_actors_events() {
    let verdict =
        |code| Verdict::new(None, Err(Problem::new(code, "").into())).map(Verdict::admits);
    assert!(matches!(
        [Code::MigrationFailed, Code::Unavailable].map(verdict),
        [Ok(Err(_)), Err(_)]
    ));
}

#[test]
fn an_issuers_token_from_about_a_destroy_reads_no_predecessor_and_has_no_silent_gap() {
    let (made, now_ms) = (Some((40_000, 121_000)), 1_000_000);
    let outcome = |beginning, ended| {
        let (since, ended) = (Since::new(made, beginning, now_ms), Time(ended));
        (ended <= since.latest).then(|| since.refusal(&ActorId::new("tray", "x"), ended).code)
    };
    let (left_out, told) = (Some(Code::Forbidden), Some(Code::CursorExpired));
    let ends = [39_000, 90_000, 162_000];
    assert_eq!(ends.map(|it| outcome(Beginning::Resumed, it)), [left_out, told, None]);
    assert_eq!(ends.map(|it| outcome(Beginning::Chosen, it)), [left_out, left_out, None]);
    assert_eq!(ends.map(|it| outcome(Beginning::Default, it)), [left_out; 3]);
}
