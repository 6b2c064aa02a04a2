//! An actor's view `authorize_feed` decides who reads its events, whether in its feed or in its kernel's stream.

use std::collections::{BTreeSet, HashMap, HashSet};

use axum::http::StatusCode;
use bytes::Bytes;
use crank_kernel::{
    ActorFilter, ActorId, Answer, App, BatchIndex, Code, FEED_GUARD, IdPattern, KernelId, Problem,
    Query,
};
use crank_node::{Combined, Freshness, Operation, Reply};
use crank_trust::Need;
use futures_util::future::join_all;
use serde_json::Value;
use tokio::time::Instant;

use super::answer::interpret;
use super::consents::{Consents, Presence};
use super::error::ApiError;
use super::guard::STREAM_PLACES;
use super::{ApiState, Pass};

const CBOR_NULL: &[u8] = &[0xf6];
/// `null` and `undefined`.
const CBOR_NOTHING: [&[u8]; 2] = [CBOR_NULL, &[0xf7]];
const CBOR_TRUE: &[u8] = &[0xf5];
/// A stream holds places for so many reads.
const READS_AT_ONCE: usize = STREAM_PLACES as usize;

/// What actors have said about the client of one stream. A verdict holds only for the events that were emitted before it was
/// asked for. But an actor that has been destroyed cannot be asked again, so its last consent stands.
#[derive(Default)]
pub struct Readership {
    unguarded_types: HashSet<String>,
    verdicts: HashMap<ActorId, Result<bool, ApiError>>,
    consents: Consents,
    is_of_one_actor: bool,
}

enum Leave {
    Given,
    /// The actor's type has no such view.
    NotNeeded,
}

impl Readership {
    /// The refusal of an actor that is gone may be due only to that. A stream of that one actor ends there with an error.
    /// A wider one cannot, or every stranger's actor would end it.
    pub fn new(is_of_one_actor: bool) -> Self {
        Self { is_of_one_actor, ..Self::default() }
    }

    /// Fails if the actor has the view, and that fails or does not let the client in.
    pub async fn require(api: &ApiState, pass: &Pass, actor: &ActorId) -> Result<(), ApiError> {
        Self::ask(api, pass, actor).await.map(drop).map_err(|error| match error.status() {
            StatusCode::FORBIDDEN => error,
            _ => error.about(&format!("`{FEED_GUARD}` of {actor}")),
        })
    }

    /// Asks these actors anew for a stream of `kernel`. Fails if one of them cannot answer now.
    pub async fn learn(
        &mut self,
        api: &ApiState,
        pass: &Pass,
        kernel: KernelId,
        mut actors: BTreeSet<&ActorId>,
    ) -> Result<(), ApiError> {
        (self.unguarded_types, self.verdicts) = Default::default();
        loop {
            actors.retain(|it| {
                !self.unguarded_types.contains(&it.actor_type) && !self.verdicts.contains_key(it)
            });
            if actors.is_empty() {
                return Ok(());
            }
            let asks = Vec::from_iter(
                actors.iter().take(READS_AT_ONCE).map(|it| self.ask_again(api, pass, kernel, it)),
            );
            let answers = join_all(asks).await;
            for (&actor, answer) in actors.iter().zip(answers) {
                let (leave, presence) = answer?;
                if matches!(leave, Ok(Leave::NotNeeded)) {
                    self.unguarded_types.insert(actor.actor_type.clone());
                }
                if let Some(presence) = presence {
                    self.note(actor, matches!(leave, Ok(Leave::Given)), presence);
                }
                let verdict = match (verdict_of(actor, leave)?, presence) {
                    (Ok(false), Some(Presence::AbsentAt(_))) if self.is_of_one_actor => {
                        Err(gone(actor))
                    }
                    (verdict, _) => verdict,
                };
                self.verdicts.insert(actor.clone(), verdict);
            }
        }
    }

    /// Only a change is noted. A second refusal would erase the end that the first has given to a consent.
    fn note(&mut self, actor: &ActorId, is_given: bool, presence: Presence) {
        if is_given != self.consents.stands(actor) {
            self.consents.note(actor, is_given, presence);
        }
    }

    /// If the answer begins or ends a consent, or may end the stream, it also finds out whether the actor is there.
    async fn ask_again(
        &self,
        api: &ApiState,
        pass: &Pass,
        kernel: KernelId,
        actor: &ActorId,
    ) -> Result<(Result<Leave, ApiError>, Option<Presence>), ApiError> {
        let leave = Self::ask(api, pass, actor).await;
        let may_end = self.is_of_one_actor && leave.is_err();
        if !may_end && matches!(leave, Ok(Leave::Given)) == self.consents.stands(actor) {
            return Ok((leave, None));
        }
        Ok((leave, Some(presence(api, pass, kernel, actor).await?)))
    }

    /// Whether an actor is known to let the client read its event of a batch. Fails if its guard has said neither yes nor no.
    pub fn admits(&self, actor: &ActorId, batch: BatchIndex) -> Result<bool, ApiError> {
        if self.consents.covers(actor, batch) {
            return Ok(true);
        }
        let is_unguarded = self.unguarded_types.contains(&actor.actor_type);
        self.verdicts.get(actor).cloned().unwrap_or(Ok(is_unguarded))
    }

    async fn ask(api: &ApiState, pass: &Pass, actor: &ActorId) -> Result<Leave, ApiError> {
        // An auditor has every event in the history anyway.
        if pass.meets(Need::Audit).is_ok() {
            return Ok(Leave::NotNeeded);
        }
        let view = Query::View {
            principal: pass.principal().to_owned(),
            actor: actor.clone(),
            view: FEED_GUARD.to_owned(),
            argument: Bytes::from_static(CBOR_NULL),
        };
        let read = Operation::Read(view, Freshness::Linearizable);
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
        is_given
            .then_some(Leave::Given)
            .ok_or_else(|| Problem::new(Code::Forbidden, detail()).into())
    }
}

async fn presence(
    api: &ApiState,
    pass: &Pass,
    kernel: KernelId,
    actor: &ActorId,
) -> Result<Presence, ApiError> {
    let filter = ActorFilter {
        principal: pass.principal().to_owned(),
        actor_type: actor.actor_type.clone(),
        prefix: String::new(),
        visible: vec![IdPattern::Exactly(actor.id.clone())],
        after: None,
        most: 1,
    };
    let look_on = |kernel| api.ask(kernel, Query::Actors(Box::new(filter.clone())));
    let home = api.kernel_of_named(actor).await?;
    let (answer, batch) = look_on(home).await?;
    if answer != Answer::Actors(Vec::new()) {
        return Ok(Presence::Stored);
    }
    // A split actor emits on other kernels than its own, and each counts its own batches.
    Ok(Presence::AbsentAt(if home == kernel { batch } else { look_on(kernel).await?.1 }))
}

fn gone(actor: &ActorId) -> ApiError {
    let detail = format!(
        "{actor} is destroyed or has stored nothing, and without its state `{FEED_GUARD}` refuses"
    );
    Problem::new(Code::Forbidden, detail).into()
}

/// What an actor's events get. It fails only for a trouble that would meet the other actors too.
fn verdict_of(
    actor: &ActorId,
    leave: Result<Leave, ApiError>,
) -> Result<Result<bool, ApiError>, ApiError> {
    match leave {
        Ok(_) => Ok(Ok(true)),
        Err(refusal) if refusal.status() == StatusCode::FORBIDDEN => Ok(Ok(false)),
        Err(trouble) if trouble.will_pass() && !trouble.needs_an_operator() => Err(trouble),
        Err(failure) => Ok(Err(failure.about(&format!("`{FEED_GUARD}` of {actor}")))),
    }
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
    let verdict = |code| verdict_of(&ActorId::new("t", "i"), Err(Problem::new(code, "").into()));
    assert!(matches!(
        [Code::MigrationFailed, Code::Unavailable].map(verdict),
        [Ok(Err(_)), Err(_)]
    ));
}

#[test]
fn a_destroyed_actors_consent_covers_every_page_of_its_last_events() {
    let (mut readership, actor) = (Readership::new(true), ActorId::new("t", "i"));
    readership.note(&actor, true, Presence::Stored);
    for asked_at in [7, 9, 11] {
        readership.note(&actor, false, Presence::AbsentAt(BatchIndex(asked_at)));
        let admits = |batch| matches!(readership.admits(&actor, BatchIndex(batch)), Ok(true));
        assert_eq!([6, 8].map(admits), [true, false]);
    }
}
