//! The OpenID Connect issuer whose tokens this node accepts.
//!
//! A token is checked against keys that are already here, so an issuer that is down stops none. They are
//! fetched now and then, and when a token names one that is not known. A copy on disk outlasts restarts.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crank_trust::{Grant, IssuerKey, IssuerKeys, Rejection, SignOn, now_ms};
use parking_lot::RwLock;
use reqwest::{Certificate, Client, Url, redirect};
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::timeouts::http_guard_issuer::{FETCH_LIMIT, FETCH_SPACING, KEY_WAIT, REFRESH};

const KEYS_FILE: &str = "issuer-keys.json";
const DOCUMENT_BYTES_MAX: usize = 1 << 20;

pub struct Issuer {
    sign_on: SignOn,
    keys: RwLock<IssuerKeys>,
    wanted: Notify,
    /// When the latest fetch that has ended began, and whether it succeeded.
    fetched: watch::Sender<Option<(Instant, bool)>>,
}

impl Issuer {
    /// Fails only if the settings are unfit. It does not wait for the issuer.
    pub fn start(sign_on: SignOn, data_dir: &Path) -> Result<Arc<Self>, String> {
        private_url(&sign_on.issuer)?;
        let (client, file) = (connect(sign_on.ca_cert.as_deref())?, data_dir.join(KEYS_FILE));
        let saved = std::fs::read(&file).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (saved, mut keys): (Value, _) = (saved.unwrap_or_default(), IssuerKeys::default());
        if saved["issuer"] == *sign_on.issuer {
            // A copy that is damaged is as good as none.
            _ = keys.replace(&saved["set"]);
        }
        let (wanted, fetched) = Default::default();
        let issuer = Arc::new(Self { sign_on, keys: RwLock::new(keys), wanted, fetched });
        tokio::spawn(Arc::clone(&issuer).keep_keys(client, file, saved));
        Ok(issuer)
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

    async fn keep_keys(self: Arc<Self>, client: Client, file: PathBuf, mut saved: Value) {
        let period = self.sign_on.refresh_s.map_or(REFRESH, |it| Duration::from_secs(it.get()));
        loop {
            let began = Instant::now();
            let result = self.fetch(&client).await;
            let has_failed = matches!(*self.fetched.borrow(), Some((_, false)));
            match &result {
                Ok(set) => self.save(set, &file, &mut saved).await,
                Err(why) if !has_failed => tracing::warn!(
                    "the keys of {} cannot be fetched, so those that are known stay in use: {why}",
                    self.sign_on.issuer,
                ),
                Err(_) => {}
            }
            self.fetched.send_replace(Some((began, result.is_ok())));
            // Anyone can show a token that names an unknown key.
            sleep(FETCH_SPACING).await;
            _ = timeout(period.saturating_sub(FETCH_SPACING), self.wanted.notified()).await;
        }
    }

    /// Takes up the keys that the issuer publishes, and returns them.
    async fn fetch(&self, client: &Client) -> Result<Value, String> {
        let issuer = &self.sign_on.issuer;
        let discovery =
            format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let configuration = get(client, &discovery).await?;
        if configuration["issuer"] != **issuer {
            return Err(format!("it calls itself {}", configuration["issuer"]));
        }
        let set =
            get(client, configuration["jwks_uri"].as_str().ok_or("it has no jwks_uri")?).await?;
        self.keys.write().replace(&set).map_err(|why| why.to_string())?;
        Ok(set)
    }

    async fn save(&self, set: &Value, file: &Path, saved: &mut Value) {
        let copy = json!({"issuer": self.sign_on.issuer, "set": set});
        if copy != *saved {
            let (path, text) = (file.to_owned(), copy.to_string());
            let write = move || crank_trust::write_secret(&path, text.as_bytes());
            match tokio::task::spawn_blocking(write).await {
                Ok(Ok(())) => *saved = copy,
                failure => tracing::warn!("{} cannot be written: {failure:?}", file.display()),
            }
        }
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

async fn get(client: &Client, url: &str) -> Result<Value, String> {
    let failure = |error: reqwest::Error| format!("{error:?}");
    let mut response = client.get(private_url(url)?).send().await.map_err(failure)?;
    if response.status() != 200 {
        return Err(format!("{url} answers {}", response.status()));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(failure)? {
        body.extend(chunk);
        if body.len() > DOCUMENT_BYTES_MAX {
            return Err(format!("{url} has over {DOCUMENT_BYTES_MAX} bytes"));
        }
    }
    serde_json::from_slice(&body).map_err(|why| format!("{url} is not JSON: {why}"))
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
