//! The latest that a node knows of its issuer's keys, whether from the issuer, a peer or its own disk.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// A JWK Set, as one issuer has published it at some time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct KeySet {
    pub issuer: String,
    pub set: Value,
    /// When some node asked for it, [by the issuer's clock](by_issuers_clock).
    #[serde(default)]
    pub fetched_ms: u64,
}

/// An issuer that is starting or broken may publish no key at all. That is believed only once it has lasted.
pub struct Emptiness {
    patience: Duration,
    since_ms: Option<u64>,
}

impl KeySet {
    pub fn supersedes(&self, other: &Self) -> bool {
        self.issuer == other.issuer && self.fetched_ms > other.fetched_ms
    }
}

/// Moves a node's time into the second that the issuer's response names, so that one clock orders all nodes' sets.
pub fn by_issuers_clock(own_ms: u64, date: Option<&str>) -> u64 {
    let date =
        date.and_then(|it| httpdate::parse_http_date(it).ok()?.duration_since(UNIX_EPOCH).ok());
    date.map(|it| it.as_secs() * 1000).map_or(own_ms, |ms| own_ms.clamp(ms, ms + 999))
}

impl Emptiness {
    pub fn new(patience: Duration) -> Self {
        Self { patience, since_ms: None }
    }

    /// Passes on the result of a fetch, unless it is an empty set that is not yet believed.
    pub fn doubt(&mut self, fetched: Result<KeySet, String>) -> Result<KeySet, String> {
        let since_ms = self.since_ms.take();
        let fetched = fetched?;
        if fetched.set["keys"].as_array().is_some_and(Vec::is_empty) {
            let since_ms = *self.since_ms.insert(since_ms.unwrap_or(fetched.fetched_ms));
            if Duration::from_millis(fetched.fetched_ms.saturating_sub(since_ms)) < self.patience {
                return Err("it publishes no key".into());
            }
        }
        Ok(fetched)
    }
}

#[test]
fn a_fast_clock_does_not_make_an_old_set_the_latest() {
    let set = |own_ms, date| KeySet {
        fetched_ms: by_issuers_clock(own_ms, Some(date)),
        ..KeySet::default()
    };
    let old = set(601_000, "Thu, 01 Jan 1970 00:00:01 GMT");
    let new = set(5_000, "Thu, 01 Jan 1970 00:00:05 GMT");
    assert!(new.supersedes(&old) && !old.supersedes(&new));
}

#[test]
fn an_empty_set_withdraws_the_keys_only_if_every_answer_is_one_for_a_while() {
    let mut emptiness = Emptiness::new(Duration::from_millis(10));
    let mut believes = |fetched_ms, keys: Option<&[u8]>| {
        let set = keys.map(|keys| serde_json::json!({"keys": keys})).ok_or("it is down".to_owned());
        emptiness.doubt(set.map(|set| KeySet { issuer: String::new(), set, fetched_ms })).is_ok()
    };
    let (empty, full) = (Some(&[][..]), Some(&[1][..]));
    let answers =
        [(0, empty), (5, None), (10, empty), (15, full), (20, empty), (29, empty), (30, empty)];
    let believed = answers.map(|(at_ms, keys)| believes(at_ms, keys));
    assert_eq!(believed, [false, false, false, true, false, false, true]);
}
