//! The feed that is copied, and what tells it from any other.

use crank_client::{Client, Events};
use serde::Deserialize;

use crate::Error;

/// What a sink was told to read.
#[allow(async_fn_in_trait, reason = "it is used on one thread")]
pub trait Source {
    /// A new client, for whichever cluster is at the addresses now.
    async fn connect(&self) -> Result<Client, Error>;

    /// The whole feed, from the oldest event that is kept.
    fn open(&self, client: &Client) -> Events;

    /// Says which events it has.
    fn name(&self) -> String;
}

/// A [`Source`] at one cluster. Its client talks to no other.
pub struct Feed<'a, S> {
    source: &'a S,
    client: Client,
    pub(crate) origin: Origin,
}

/// Whose events a destination holds. A cursor does not say, so this is saved beside it.
#[derive(Clone, Default)]
pub(crate) struct Origin {
    pub(crate) feed: String,
    /// The cluster's lineage, which outlasts recoveries and restores.
    pub(crate) cluster: String,
}

#[derive(Deserialize)]
struct Described {
    lineage: String,
}

impl<'a, S: Source> Feed<'a, S> {
    pub(crate) async fn connect(source: &'a S) -> Result<Self, Error> {
        let client = source.connect().await?;
        let Described { lineage } = client.get("/v1/cluster").await?;
        Ok(Self { source, client, origin: Origin { feed: source.name(), cluster: lineage } })
    }

    pub(crate) fn after(&self, cursor: Option<&str>) -> Events {
        cursor.into_iter().fold(self.source.open(&self.client), Events::after)
    }

    /// A cursor for `after` that means the same at any later time. Fails if the cluster refuses that or the feed, since a
    /// destination keeps to what it began with.
    pub(crate) async fn fix(&self, after: Option<&str>) -> Result<Option<String>, Error> {
        let mut probe = self.after(after.or(Some("now"))).so_far();
        probe.next().await?;
        Ok(if after == Some("now") { probe.cursor() } else { after }.map(str::to_owned))
    }
}

impl Origin {
    /// Fails unless `keeper` has saved this origin. One that names no cluster takes any, and `forget` says how to make it so.
    pub(crate) fn check(
        &self,
        keeper: &str,
        (feed, cluster): (&str, Option<&str>),
        forget: &str,
    ) -> Result<(), Error> {
        match cluster {
            _ if feed != self.feed => Err(Error::other_feed(keeper, feed, &self.feed)),
            Some(cluster) if cluster != self.cluster => Err(Error::Lasting(format!(
                "{keeper} is for the cluster {cluster}, and this one is {}; check --url and \
                 CRANK_URL. If this one has taken that one's place for good, {forget}",
                self.cluster
            ))),
            _ => Ok(()),
        }
    }
}
