//! What `--dead` names.

use std::str::FromStr;

use anyhow::{Result, ensure};
use crank_client::api::Cluster;

/// One item of the list.
#[derive(Clone)]
pub enum Dead {
    Node(u64),
    Site(String),
}

impl Dead {
    /// The nodes that they stand for. A site may have none left, if the recovery that removes them was installed before.
    pub fn numbers(
        all: &[Self],
        may_be_removed: bool,
        survey: impl Fn() -> Result<Cluster>,
    ) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for dead in all {
            match dead {
                Self::Node(node) => numbers.push(*node),
                Self::Site(site) => {
                    let mut nodes = survey()?.nodes;
                    nodes.retain(|node| node.site == *site);
                    ensure!(
                        may_be_removed || !nodes.is_empty(),
                        "no node is in a site named {site}"
                    );
                    numbers.extend(nodes.iter().map(|node| node.id));
                }
            }
        }
        Ok(numbers)
    }
}

impl FromStr for Dead {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.strip_prefix("site:") {
            Some(site) => crate::operate::sites::name(site).map(Self::Site),
            None => text
                .parse()
                .map(Self::Node)
                .map_err(|_| "give a node's number, or site:NAME".into()),
        }
    }
}
