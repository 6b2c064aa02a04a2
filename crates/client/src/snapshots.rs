//! Taking, listing and reading snapshots.

use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use crate::paths::{escape, query};
use crate::{Address, Answer, Client, Error};

/// A consistent cut through all kernels.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its name.
    pub id: String,
    /// When it was taken.
    pub time_ms: u64,
    /// Whether it is a close, at which no trade was open.
    pub close: bool,
}

#[derive(Deserialize)]
struct Listed {
    snapshots: Vec<Snapshot>,
}

impl Client {
    /// Takes a snapshot. A close is refused with `trades_open` unless the trades under way end within 300 ms.
    pub async fn take_snapshot(&self, close: bool) -> Result<Snapshot, Error> {
        let order = json!({"close": close}).to_string().into();
        self.json(Method::POST, "/v1/snapshots", order, self.timeout()).await
    }

    /// All snapshots, oldest first.
    pub async fn snapshots(&self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.get::<Listed>("/v1/snapshots").await?.snapshots)
    }

    /// Reads a view as it was at a snapshot.
    pub async fn read_at(
        &self,
        snapshot: &str,
        actor: Address<'_>,
        view: &str,
        args: Option<&RawValue>,
    ) -> Result<Answer, Error> {
        let wanted = query([("snapshot", Some(snapshot)), ("args", args.map(RawValue::get))]);
        let [actor_type, id, view] = [actor.actor_type, actor.id, view].map(escape);
        let path = format!("/v1/actors/{actor_type}/{id}/{view}{wanted}");
        self.json(Method::GET, &path, Default::default(), self.timeout()).await
    }
}
