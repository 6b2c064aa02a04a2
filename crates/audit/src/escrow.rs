//! Reads the two maps in which the SDKs' escrow libraries keep a split actor's assets.

use std::collections::BTreeMap;

use crank_kernel::ActorState;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::{Json, read_key};

/// The map whose only row is a part's status.
pub const ESCROW_STATUS: &str = "escrow_status";
/// The map of a part's accounts, by asset.
const ACCOUNTS: &str = "escrow";

#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    branches: u32,
    stage: Stage,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    #[default]
    Steady,
    Merging,
    Moving,
    Recovering,
}

#[derive(Default, Deserialize)]
struct Account {
    owned: i64,
}

/// What the home or one branch records.
pub(crate) struct Escrow {
    status: Option<Status>,
    owned: Vec<(String, i64)>,
}

/// How many branches an actor has, given its row of [`ESCROW_STATUS`]. They are on the kernels below that number.
pub fn count_branches(status: &[u8]) -> u32 {
    parse::<Status>(status).branches
}

impl Escrow {
    /// The state must have all of its rows.
    pub fn of(state: &ActorState) -> Self {
        let rows = |name| state.rows.iter().filter(move |(map, ..)| map == name);
        let owned = rows(ACCOUNTS).map(|(_, key, value)| {
            let asset = read_key(&json!({"type": "string"}), key);
            let name = serde_json::from_str(asset.text()).unwrap_or_else(|_| asset.to_string());
            (name, parse::<Account>(value).owned)
        });
        let status = rows(ESCROW_STATUS).next().map(|(.., value)| parse(value));
        Self { status, owned: owned.collect() }
    }

    pub fn branches(&self) -> u32 {
        self.status.as_ref().map_or(0, |status| status.branches)
    }

    /// What a home and its branches own together at a consistent cut. Gives nothing if some accounts may
    /// have left a closing branch and not reached the home.
    pub fn totals(&self, branches: &[Self]) -> Option<BTreeMap<String, u64>> {
        let highest_is_open = branches.last().is_some_and(Self::is_steady);
        let is_recovering = self.status.as_ref().is_some_and(|it| it.stage == Stage::Recovering);
        if is_recovering || (!self.is_steady() && !highest_is_open) {
            return None;
        }
        let mut totals = BTreeMap::<String, u64>::new();
        for (asset, owned) in branches.iter().chain([self]).flat_map(|part| &part.owned) {
            let total = totals.entry(asset.clone()).or_default();
            *total = total.wrapping_add_signed(*owned);
        }
        totals.retain(|_, total| *total != 0);
        Some(totals)
    }

    fn is_steady(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.stage == Stage::Steady)
    }
}

/// An app that has no escrow may have a map of the same name, with anything in it.
fn parse<T: DeserializeOwned + Default>(value: &[u8]) -> T {
    serde_json::from_str(Json::of(value).text()).unwrap_or_default()
}
