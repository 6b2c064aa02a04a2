//! The OpenID Connect issuer whose tokens this node accepts.
//!
//! A token is checked against keys that are already here, so an issuer that is down stops none. They are
//! fetched now and then, and when a token names one that is not known. A copy on disk outlasts restarts.
//! A node that cannot fetch them takes what its peers have fetched since, and so hears of a withdrawal all the same.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crank_control::Map;
use crank_trust::{Grant, IssuerKey, IssuerKeys, Rejection, SignOn, now_ms};
use futures_util::future::join_all;
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use reqwest::{Certificate, Client, Url, redirect};
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::key_set::{Emptiness, KeySet, by_issuers_clock};
use crate::cluster::desk::{Question, Response};
use crate::peer::Peers;
use crate::timeouts::http_guard_issuer::{
    EMPTY_SET_WAIT, FETCH_LIMIT, FETCH_SPACING, KEY_WAIT, PEER_WAIT, REFRESH,
};

const KEYS_FILE: &str = "issuer-keys.json";
const DOCUMENT_BYTES_MAX: usize = 1 << 20;
/// Among a node's routes for its peers.
pub const KEYS_PATH: &str = "/issuer-keys";
const PEERS_ASKED: usize = 4;

pub struct Issuer {
    sign_on: SignOn,
    keys: RwLock<IssuerKeys>,
    /// What those were made from.
    known: RwLock<KeySet>,
    file: PathBuf,
    wanted: Notify,
    /// When the latest fetch that has ended began, and whether it succeeded.
    fetched: watch::Sender<Option<(Instant, bool)>>,
}

/// Whom a node asks when it cannot reach the issuer.
pub struct Neighbours {
    pub maps: watch::Receiver<Arc<Map>>,
    pub peers: Arc<Peers>,
}

impl Issuer {
    /// Fails only if the settings are unfit. It does not wait for the issuer.
    pub fn start(
        sign_on: SignOn,
        data_dir: &Path,
        neighbours: Neighbours,
    ) -> Result<Arc<Self>, String> {
        private_url(&sign_on.issuer)?;
        let (client, file) = (connect(sign_on.ca_cert.as_deref())?, data_dir.join(KEYS_FILE));
        // A copy that is damaged is as good as none.
        let saved = std::fs::read(&file).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let mut keys = IssuerKeys::default();
        let saved = saved
            .filter(|it: &KeySet| it.issuer == sign_on.issuer && keys.replace(&it.set).is_ok());
        let known =
            saved.unwrap_or_else(|| KeySet { issuer: sign_on.issuer.clone(), ..KeySet::default() });
        let (keys, known, (wanted, fetched)) = (keys.into(), known.into(), Default::default());
        let issuer = Arc::new(Self { sign_on, keys, known, file, wanted, fetched });
        tokio::spawn(Arc::clone(&issuer).keep_keys(client, neighbours));
        Ok(issuer)
    }

    pub fn known(&self) -> KeySet {
        self.known.read().clone()
    }

    pub fn check(&self, token: &str) -> Result<(Grant, IssuerKey), Rejection> {
        let keys = self.keys.read();
        self.sign_on.check(token, &keys, now_ms()).map(|(grant, key)| (grant, key.clone()))
    }

    /// Asks for the keys as they are now. Returns whether they came in time.
    pub async fn refresh(&self) -> bool {
        let (asked, mut fetched) = (Instant::now(), self.fetched.subscribe());
        self.wanted.notify_one();
        let fresh = fetched.wait_for(|it| it.is_some_and(|(began, _)| began >= asked));
        matches!(timeout(KEY_WAIT, fresh).await, Ok(Ok(it)) if matches!(*it, Some((_, true))))
    }

    async fn keep_keys(self: Arc<Self>, client: Client, neighbours: Neighbours) {
        let period = self.sign_on.refresh_s.map_or(REFRESH, |it| Duration::from_secs(it.get()));
        let mut emptiness = Emptiness::new(period.saturating_mul(2).max(EMPTY_SET_WAIT));
        let mut saved = self.known().set;
        loop {
            let began = Instant::now();
            let result = emptiness.doubt(self.fetch(&client).await).and_then(|it| self.take_up(it));
            if let Err(why) = &result {
                if !matches!(*self.fetched.borrow(), Some((_, false))) {
                    tracing::warn!(
                        "the keys of {} cannot be fetched, so the latest that this node or its peers know stay in use: {why}",
                        self.sign_on.issuer,
                    );
                }
                for theirs in neighbours.key_sets().await {
                    if theirs.supersedes(&self.known()) {
                        _ = self.take_up(theirs);
                    }
                }
            }
            self.save(&mut saved).await;
            self.fetched.send_replace(Some((began, result.is_ok())));
            // Anyone can show a token that names an unknown key.
            sleep(FETCH_SPACING).await;
            _ = timeout(period.saturating_sub(FETCH_SPACING), self.wanted.notified()).await;
        }
    }

    async fn fetch(&self, client: &Client) -> Result<KeySet, String> {
        let (issuer, fetched_ms) = (self.sign_on.issuer.clone(), now_ms());
        let discovery =
            format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let (configuration, _) = get(client, &discovery).await?;
        if configuration["issuer"] != *issuer {
            return Err(format!("it calls itself {}", configuration["issuer"]));
        }
        let (set, date) =
            get(client, configuration["jwks_uri"].as_str().ok_or("it has no jwks_uri")?).await?;
        Ok(KeySet { issuer, set, fetched_ms: by_issuers_clock(fetched_ms, date.as_deref()) })
    }

    fn take_up(&self, new: KeySet) -> Result<(), String> {
        let (mut keys, mut known) = (self.keys.write(), self.known.write());
        keys.replace(&new.set).map_err(|why| why.to_string())?;
        for id in keys.unreadable().iter().filter(|_| new.set != known.set) {
            tracing::warn!("the issuer's key {id} is malformed, or not for RSA, ECDSA or Ed25519");
        }
        *known = new;
        Ok(())
    }

    async fn save(&self, saved: &mut Value) {
        let (known, path) = (self.known(), self.file.clone());
        if known.set != *saved {
            let text = json!(known).to_string();
            let write = move || crank_trust::write_secret(&path, text.as_bytes());
            match tokio::task::spawn_blocking(write).await {
                Ok(Ok(())) => *saved = known.set,
                failure => tracing::warn!("{} cannot be written: {failure:?}", self.file.display()),
            }
        }
    }
}

impl Neighbours {
    /// What a few nodes know, drawn anew each time.
    async fn key_sets(&self) -> Vec<KeySet> {
        let mut nodes = Vec::from_iter(self.maps.borrow().nodes().map(|(node, _)| node));
        nodes.shuffle(&mut rand::rng());
        let ask = async |node| {
            let question = Question::Get(KEYS_PATH.into());
            let Response::Relayed(answer) = self.peers.ask(node, question, PEER_WAIT).await? else {
                return None;
            };
            // A node that was removed must not add a key of its own.
            let is_member = timeout(PEER_WAIT, self.peers.believes(node)).await == Ok(true);
            serde_json::from_slice(&answer.body).ok().filter(|_| is_member)
        };
        join_all(nodes.into_iter().take(PEERS_ASKED).map(ask)).await.into_iter().flatten().collect()
    }
}

/// Whoever can alter the keys on their way can make any token.
fn private_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|why| format!("{text} is no URL: {why}"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    match url.scheme() {
        "https" => Ok(url),
        "http" if is_local => Ok(url),
        _ => Err(format!("{text} must use https, unless it is on this machine")),
    }
}

fn connect(ca_cert: Option<&Path>) -> Result<Client, String> {
    crate::outbound::choose_cryptography();
    let builder = || Client::builder().redirect(redirect::Policy::none()).timeout(FETCH_LIMIT);
    let Some(path) = ca_cert else {
        // A machine that has no certificates can still speak plain HTTP.
        let client = builder().build().or_else(|_| builder().tls_certs_only([]).build());
        return client.map_err(|why| why.to_string());
    };
    let pem = crank_files::read_bytes(path).map_err(|why| format!("{}: {why}", path.display()))?;
    let roots = Certificate::from_pem_bundle(&pem).ok().filter(|roots| !roots.is_empty());
    let roots = roots.ok_or_else(|| format!("{} has no certificate", path.display()))?;
    builder().tls_certs_only(roots).build().map_err(|why| why.to_string())
}

/// A document, and its `Date` header.
async fn get(client: &Client, url: &str) -> Result<(Value, Option<String>), String> {
    let failure = |error: reqwest::Error| format!("{error:?}");
    let mut response = client.get(private_url(url)?).send().await.map_err(failure)?;
    if response.status() != 200 {
        return Err(format!("{url} answers {}", response.status()));
    }
    let date = response.headers().get("date").and_then(|it| Some(it.to_str().ok()?.to_owned()));
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(failure)? {
        body.extend(chunk);
        if body.len() > DOCUMENT_BYTES_MAX {
            return Err(format!("{url} has over {DOCUMENT_BYTES_MAX} bytes"));
        }
    }
    let document = serde_json::from_slice(&body).map_err(|why| format!("{url} is not JSON: {why}"));
    Ok((document?, date))
}

#[test]
fn keys_travel_in_the_clear_only_within_this_machine() {
    for url in ["https://login.example", "http://localhost:1", "http://[::1]/a", "http://127.0.0.2"]
    {
        assert!(private_url(url).is_ok(), "{url}");
    }
    for url in ["http://login.example", "http://localhost.example", "ftp://localhost", "login"] {
        assert!(private_url(url).is_err(), "{url}");
    }
}
