//! The roles, and what each is good for.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantArray};

/// What kind of work a token is for.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    /// Uses actors.
    Client,
    /// Reads everything, and changes nothing.
    Auditor,
    /// Keeps the cluster running, and has no business with actors or their history.
    Operator,
    /// All of the above, and decides what code runs and who is let in.
    Admin,
    /// Scrapes metrics, and sees nothing of actors or their failures.
    Monitor,
}

/// What a route asks of whoever uses it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Not even a token. For what tells nothing of the cluster: probes, and static pages.
    Nothing,
    /// Any token. For what every client needs to find its way.
    Token,
    /// Reading actors and their events. The token's scopes say which.
    Read,
    /// Calling actors. The token's scopes say which.
    Call,
    /// Cancelling requests: a client's own, or anybody's for whoever may also operate.
    Cancel,
    /// Reading `/metrics`.
    Scrape,
    /// Seeing how the cluster fares, failed messages included.
    Watch,
    /// Reading history, and so all that anyone ever sent.
    Audit,
    /// Changing how the cluster runs.
    Operate,
    /// Changing what code runs, or who is let in.
    Administer,
}

impl Need {
    /// The roles that meet it.
    pub fn roles(self) -> &'static [Role] {
        use Role::{Admin, Auditor, Client, Monitor, Operator};
        match self {
            Self::Nothing | Self::Token => Role::VARIANTS,
            Self::Read => &[Client, Auditor, Admin],
            Self::Call => &[Client, Admin],
            Self::Cancel => &[Client, Operator, Admin],
            Self::Scrape => &[Auditor, Operator, Admin, Monitor],
            Self::Watch => &[Auditor, Operator, Admin],
            Self::Audit => &[Auditor, Admin],
            Self::Operate => &[Operator, Admin],
            Self::Administer => &[Admin],
        }
    }
}
