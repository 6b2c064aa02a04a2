//! Why a sink has stopped. No message holds an address, since that may hold a password.

/// A failure of either side.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The sink was told something that makes no sense.
    #[error("{0}")]
    Usage(String),
    /// Trying again may help.
    #[error("{0}")]
    Passing(String),
    /// Somebody must act first.
    #[error("{0}")]
    Lasting(String),
}

impl Error {
    pub(crate) fn other_feed(keeper: impl std::fmt::Display, saved: &str, given: &str) -> Self {
        Self::Usage(format!("{keeper} is for the feed `{saved}`, and not for `{given}`"))
    }
}

impl From<crank_client::Error> for Error {
    fn from(error: crank_client::Error) -> Self {
        let words = format!("the cluster: {error}");
        if error.problem.is_transient() { Self::Passing(words) } else { Self::Lasting(words) }
    }
}
