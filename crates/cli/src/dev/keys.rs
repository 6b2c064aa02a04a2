//! The keys of a `crank dev --secure`, laid out as they would be on separate machines.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use crank_client::CredentialFlags;
use crank_trust::{AUTHORITY_KEY_FILE, Authority, CA_FILE, JOIN_SECRET_FILE, Role, Terms};

const TOKEN_LIFETIME_S: u64 = 365 * 86_400;

/// Makes the authority, unless an earlier run has, and an admin's token.
pub fn prepare(dir: &Path) -> Result<CredentialFlags> {
    let folder = dir.join("authority");
    let authority = match folder.join(AUTHORITY_KEY_FILE).exists() {
        true => Authority::load(&folder)?,
        false => Authority::create(&folder)?,
    };
    let copy = fs::read(join_secret(dir, true))
        .and_then(|secret| crank_trust::write_secret(&join_secret(dir, false), &secret));
    copy.context("cannot copy the join secret")?;
    let (principal, role, lifetime_s) = ("admin".to_owned(), Role::Admin, TOKEN_LIFETIME_S);
    let terms = Terms { principal, role, scopes: Vec::new(), lifetime_s, rate: None };
    let token = Some(authority.grant(terms)?.0);
    Ok(CredentialFlags { token, ca_cert: Some(folder.join(CA_FILE)) })
}

/// Only an issuer's has the authority's key beside it.
pub fn join_secret(dir: &Path, is_issuer: bool) -> PathBuf {
    dir.join(if is_issuer { "authority" } else { "" }).join(JOIN_SECRET_FILE)
}
