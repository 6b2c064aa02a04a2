//! Why a key, certificate or token cannot be made or used.

use std::path::{Path, PathBuf};

/// What is wrong. It never quotes a secret.
#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    /// A file cannot be read or written, or does not hold what it should.
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, String),
    /// What was asked for, or given, will not do.
    #[error("{0}")]
    Unfit(String),
    /// A certificate cannot be made.
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
    /// A key and its certificate cannot be used for TLS.
    #[error(transparent)]
    Tls(#[from] rustls::Error),
}

impl TrustError {
    pub(crate) fn unfit(why: impl ToString) -> Self {
        Self::Unfit(why.to_string())
    }

    pub(crate) fn in_file(path: &Path, why: impl ToString) -> Self {
        Self::File(path.to_owned(), why.to_string())
    }
}
