//! Things worth knowing about: the server logs and counts them, and the simulator uses them as probes.

/// Something that happened to one kernel on this node. `Display` is its log line.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Remark {
    /// This replica now leads.
    #[error("leads in term {0}")]
    Elected(u64),
}

impl Remark {
    /// A stable `snake_case` name for each kind.
    pub const NAMES: &[&str] = &["elected"];

    /// This remark's kind: one of [`NAMES`](Self::NAMES).
    pub fn name(&self) -> &'static str {
        "elected"
    }

    /// How loudly to log it.
    pub fn level(&self) -> tracing::Level {
        tracing::Level::INFO
    }
}
