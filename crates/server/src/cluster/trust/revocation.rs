//! Revocations, which are notes in the cluster map. Every node has all of them on its own disk.

use crank_control::{Fact, Map};
use crank_trust::{Grant, TokenId};
use serde::{Deserialize, Serialize};

use crate::timeouts::http_guard_pass::EARLY_MS_MAX;

/// What is taken back.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Revoked {
    /// One token.
    Id(TokenId),
    /// All that were made for a principal until now.
    Principal(String),
}

/// The names of the notes that would revoke one token, made once so that a look allocates nothing.
pub struct Triggers {
    by_id: String,
    by_principal: String,
    undated: String,
    issued_ms: u64,
}

const PREFIX: &str = Map::REVOKED;
/// The note that revokes the tokens of every principal.
const EVERYONE: &str = "revoked/everyone";
/// The note with the id of the one token that it leaves out.
const SPARED: &str = "spared-token";
/// Begins the note that a token was seen before its date. Nobody knows its age, so it counts as older than any revocation.
const UNDATED: &str = "undated-token/";

impl Revoked {
    /// What revokes it as of now, unless the map says so already, or names a later time.
    pub fn fact(&self, map: &Map, now_ms: u64) -> Option<Fact> {
        let is_news = map.note(&self.note()).is_none_or(|note| time_in(note) < now_ms);
        is_news.then(|| Fact::Note(self.note(), Some(now_ms.to_be_bytes().to_vec().into())))
    }

    /// As of when a map has it revoked.
    pub fn time(&self, map: &Map) -> Option<u64> {
        map.note(&self.note()).map(|note| time_in(note))
    }

    /// The date for a new token or revocation. It is later than all revocations so far, whatever clock dated them.
    pub fn date(&self, map: &Map, now_ms: u64) -> u64 {
        let notes = [map.note(&self.note()), map.note(EVERYONE)].into_iter().flatten();
        notes.map(|note| time_in(note).saturating_add(1)).fold(now_ms, u64::max)
    }

    /// What lets all revocations reach a token, if its date is in the future.
    pub fn undating(grant: &Grant, map: &Map, now_ms: u64) -> Option<Fact> {
        let (name, principal) =
            (Triggers::of(grant).undated, Self::Principal(grant.principal.clone()));
        let is_early = grant.issued_ms > principal.date(map, now_ms + EARLY_MS_MAX);
        (is_early && map.note(&name).is_none())
            .then(|| Fact::Note(name, Some(now_ms.to_be_bytes().to_vec().into())))
    }

    /// What revokes every token that was made until now.
    pub fn everything(now_ms: u64) -> Fact {
        Fact::Note(EVERYONE.to_owned(), Some(now_ms.to_be_bytes().to_vec().into()))
    }

    /// What leaves the token with this id out of [that](Self::everything).
    pub fn sparing(id: &str) -> Fact {
        Fact::Note(SPARED.to_owned(), Some(id.as_bytes().to_vec().into()))
    }

    /// All that a map has, each with its time.
    pub fn all(map: &Map) -> impl Iterator<Item = (Self, u64)> {
        map.notes(PREFIX).filter_map(|(name, note)| {
            let revoked = match name.split_once('/')? {
                ("id", id) => Self::Id(id.parse().ok()?),
                (_, principal) => Self::Principal(principal.to_owned()),
            };
            Some((revoked, time_in(note)))
        })
    }

    fn note(&self) -> String {
        match self {
            Self::Id(id) => format!("{PREFIX}id/{id}"),
            Self::Principal(principal) => format!("{PREFIX}principal/{principal}"),
        }
    }
}

impl Triggers {
    pub fn of(grant: &Grant) -> Self {
        let by_principal = Revoked::Principal(grant.principal.clone()).note();
        Self {
            by_id: Revoked::Id(grant.id).note(),
            by_principal,
            undated: format!("{UNDATED}{}", grant.id),
            issued_ms: grant.issued_ms,
        }
    }

    /// Whether the token was seen before its date.
    pub fn is_undated(&self, map: &Map) -> bool {
        map.note(&self.undated).is_some()
    }

    pub fn are_in(&self, map: &Map) -> bool {
        let is_later = |name| {
            map.note(name)
                .is_some_and(|note| self.issued_ms <= time_in(note) || self.is_undated(map))
        };
        let id = self.by_id.rsplit('/').next().unwrap_or_default().as_bytes();
        let is_spared = || map.note(SPARED).is_some_and(|it| it == id);
        map.note(&self.by_id).is_some()
            || is_later(&self.by_principal)
            || (is_later(EVERYONE) && !is_spared())
    }
}

/// A note that cannot be read revokes for good.
fn time_in(note: &[u8]) -> u64 {
    note.try_into().map_or(u64::MAX, u64::from_be_bytes)
}
