//! Where a node stands: its site, and its zone there.

use serde::{Deserialize, Serialize};

/// Parts the site from the name where a zone is saved. No flag can hold it.
const SEPARATOR: char = '\0';

/// Nodes of one zone may fail together, and so may all zones of one site.
///
/// It is saved as one string, which without a site is just the name. So the maps of format 6 are read as they are.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Zone {
    /// Such as a data centre. Empty if the node names none.
    pub site: String,
    /// Such as a rack. All of a site's nodes that name none count as one zone.
    pub name: String,
}

impl From<String> for Zone {
    fn from(saved: String) -> Self {
        let (site, name) =
            saved.split_once(SEPARATOR).filter(|it| !it.0.is_empty()).unwrap_or(("", &saved));
        Self { site: site.to_owned(), name: name.to_owned() }
    }
}

impl From<Zone> for String {
    fn from(Zone { site, name }: Zone) -> Self {
        if site.is_empty() { name } else { format!("{site}{SEPARATOR}{name}") }
    }
}
