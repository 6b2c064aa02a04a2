//! Who belongs in a cluster, and what they may do there. `docs/operations/security.md` has the threat model.
//!
//! Everything descends from one [`Authority`], which is three files:
//!
//! ```text
//! authority.key   on the seeds      signs nodes' certificates, and clients' tokens
//! join.secret     on every node     lets a machine ask a seed for an identity, and tell a real seed
//! ca.pem          for everyone      lets a client tell a real node
//! ```
//!
//! A node shows an [`Identity`]: a short-lived certificate that names its id. A client shows a token:
//! a signed [`Grant`]. Both are checked with public keys alone, so no check waits for another machine.

mod authority;
mod error;
mod files;
mod identity;
mod join_secret;
mod jwt;
mod role;
mod scope;
mod sign_on;
#[cfg(test)]
mod tests;
mod tls;
mod token;

pub use authority::{AUTHORITY_KEY_FILE, Authority, CA_FILE, JOIN_SECRET_FILE};
pub use error::TrustError;
pub use files::write_secret;
pub use identity::{Application, Holder, Identity, NewKey};
pub use join_secret::JoinSecret;
pub use role::{Need, Role};
pub use scope::{Scope, ScopeError};
pub use sign_on::{IssuerKey, IssuerKeys, Rejection, SignOn};
pub use tls::Tls;
pub use token::{Grant, Terms, TokenChecker, TokenId, check_principal};

/// This machine's clock, in milliseconds since 1970.
pub fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
