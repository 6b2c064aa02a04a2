//! All that a new machine is given: proof that it may join, and the means to tell the real cluster.
//!
//! The secret is the key of a client certificate. So it never crosses the network, a machine that poses
//! as a seed learns nothing, and a stranger gets no further than the TLS handshake.

use std::path::Path;

use rustls::pki_types::CertificateDer;

use crate::files::Blocks;
use crate::{Holder, Identity, TokenChecker, TrustError};

const TOKEN_PUBLIC_KEY: &str = "CRANKWORKS TOKEN PUBLIC KEY";

/// The contents of `join.secret`.
#[derive(Clone)]
pub struct JoinSecret {
    pub(crate) applicant: Identity,
    pub(crate) tokens: TokenChecker,
}

impl JoinSecret {
    /// Reads the file.
    pub fn load(path: &Path) -> Result<Self, TrustError> {
        Blocks::read(path, |blocks| {
            let tokens = TokenChecker(blocks.first(TOKEN_PUBLIC_KEY)?.to_vec());
            let applicant = Identity::from_blocks(&blocks)?;
            if applicant.holder() != Some(Holder::Applicant) || applicant.chain.len() < 2 {
                return Err(TrustError::unfit("it is not a join secret"));
            }
            Ok(Self { applicant, tokens })
        })
    }

    /// What checks this cluster's tokens.
    pub fn tokens(&self) -> TokenChecker {
        self.tokens.clone()
    }

    /// Whether a caller's certificate is that of this very secret, and not of one that it replaced.
    pub fn is_shown_by(&self, certificate: &CertificateDer<'_>) -> bool {
        self.applicant.chain[0] == *certificate
    }

    /// Whether the same authority signed an identity.
    pub fn is_kin_of(&self, identity: &Identity) -> bool {
        identity.chain.get(1) == Some(self.authority())
    }

    /// Writes the authority's certificate, which is no secret, as a client would be given it.
    pub fn write_authority(&self, path: &Path) -> Result<(), TrustError> {
        Blocks::default()
            .with_certificates(std::slice::from_ref(self.authority()))
            .write(path, 0o644)
    }

    /// The certificate of the authority that made it.
    pub fn authority(&self) -> &CertificateDer<'static> {
        &self.applicant.chain[1]
    }

    pub(crate) fn save(&self, path: &Path) -> Result<(), TrustError> {
        self.applicant.to_blocks().with(TOKEN_PUBLIC_KEY, &self.tokens.0).write(path, 0o600)
    }
}
