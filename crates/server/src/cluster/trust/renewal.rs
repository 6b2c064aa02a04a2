//! Getting an identity, and getting the next before it expires.
//!
//! A new identity is shown on new connections only. No connection is closed for it, so renewal cannot be
//! felt. It is kept in the data folder, so that a node can restart while no issuer is up.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crank_node::NodeId;
use crank_trust::{Holder, Identity, NewKey, now_ms};
use tokio::time::sleep;

use super::Trust;
use super::issuing::{Issued, Petition};

use crate::timeouts::trust_renewal::{PAUSE_MAX, PAUSE_MIN, RETRY_PAUSE_MIN};

pub const IDENTITY_FILE: &str = "identity.pem";

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Trust {
    /// Returns once this node can prove its id, and sees to it that it always will.
    pub async fn identify(self: &Arc<Self>, me: NodeId, cluster: u64, data_dir: &Path) {
        let _ = self.cluster.set(cluster);
        let path = data_dir.join(IDENTITY_FILE);
        let saved = Identity::load(&path).ok().filter(|saved| {
            let is_ours =
                saved.holder() == Some(Holder::Node(me.0)) && self.secret.is_kin_of(saved);
            is_ours
                && saved.is_of(cluster)
                && !self.is_issuer()
                && saved.is_valid_at(now_ms() / 1000)
        });
        let identity = match saved {
            Some(saved) => saved,
            None => self.obtain(me, &path).await,
        };
        self.show(&identity);
        tokio::spawn(Arc::clone(self).keep_fresh(me, path, identity));
    }

    async fn keep_fresh(self: Arc<Self>, me: NodeId, path: PathBuf, mut identity: Identity) {
        loop {
            let has_moved = !self.hosts.iter().all(|host| identity.covers(host));
            // An issuer may have made its own while its clock was ahead.
            let is_useless = has_moved || !identity.is_valid_at(now_ms() / 1000);
            let due = Duration::from_secs(if is_useless { 0 } else { identity.renew_at_s() });
            let wait = due.saturating_sub(Duration::from_millis(now_ms()));
            // Never at once: where an issuer's clock is far behind, every certificate comes due.
            sleep(wait.clamp(PAUSE_MIN, PAUSE_MAX)).await;
            if wait <= PAUSE_MAX {
                identity = self.obtain(me, &path).await;
                self.show(&identity);
            }
        }
    }

    /// Tries until it has a new one.
    async fn obtain(&self, me: NodeId, path: &Path) -> Identity {
        let (mut pause, mut said) = (RETRY_PAUSE_MIN, String::new());
        loop {
            match self.try_to_obtain(me, path).await.map_err(|failure| failure.to_string()) {
                Ok(identity) => return identity,
                // The first tries often come before the seeds have heard of this node.
                Err(why) if pause >= PAUSE_MAX / 4 && why != said => {
                    tracing::warn!("cannot get a certificate: {why}");
                    said = why;
                }
                Err(_) => {}
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = PAUSE_MAX.min(pause * 2);
        }
    }

    async fn try_to_obtain(&self, me: NodeId, path: &Path) -> Result<Identity, Failure> {
        if let Some(authority) = &self.authority {
            return Ok(authority.own_identity(Some(me.0), &self.hosts, self.lifetime)?);
        }
        let key = NewKey::generate()?;
        let petition = Petition::Certificate(key.apply(me.0, self.hosts.clone()));
        // The secret needs no control plane, but may have been replaced. The certificate may have expired.
        let issued = match self.petition(&*self.as_applicant()?, &petition).await {
            Err(first) if now_ms() / 1000 < self.expires_s() => {
                let renewed = self.petition(&self.tls.as_node, &petition).await;
                renewed.map_err(|second| {
                    format!("{}; and as a node: {}", first.detail, second.detail)
                })?
            }
            applied => applied.map_err(|problem| problem.detail)?,
        };
        let Issued::Certificate(chain) = issued else { return Err("a seed misunderstood".into()) };
        let identity = key.certified(chain)?;
        if !identity.is_valid_at(now_ms() / 1000) {
            return Err(
                "a seed made one that is not valid now; its clock or this node's is wrong".into()
            );
        }
        let (copy, path) = (identity.clone(), path.to_owned());
        // A full disk is no reason to let a certificate expire.
        if let Err(error) = tokio::task::spawn_blocking(move || copy.save(&path)).await? {
            tracing::warn!("the new certificate will not outlast a restart: {error}");
        }
        tracing::info!("has a new certificate");
        Ok(identity)
    }
}
