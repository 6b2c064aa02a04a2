//! Why a sink has stopped. No message holds an address, since that may hold a password.

/// A failure of either side.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The sink was told something that makes no sense.
    #[error("{0}")]
    Usage(String),
    /// The destination is not there. That passes if it has been, and otherwise its address is probably wrong.
    #[error("{0}")]
    Absent(String),
    /// Trying again may help.
    #[error("{0}")]
    Passing(String),
    /// The same, but of the cluster.
    #[error("the cluster: {0}")]
    Interrupted(String),
    /// Somebody must act first.
    #[error("{0}")]
    Lasting(String),
}

impl Error {
    pub(crate) fn other_feed(keeper: &str, saved: &str, given: &str) -> Self {
        Self::Usage(format!("{keeper} is for the feed `{saved}`, and not for `{given}`"))
    }
}

impl From<crank_client::Error> for Error {
    fn from(error: crank_client::Error) -> Self {
        match &*error.problem.code {
            _ if error.problem.is_transient() => Self::Interrupted(error.to_string()),
            "cursor_expired" => Self::Lasting(format!(
                "the cluster: {error}. A sink does that into a new table, or a new topic and folder"
            )),
            _ => Self::Lasting(format!("the cluster: {error}")),
        }
    }
}
