//! The feeds `TYPE/*` and `*/*`. No `authorize_feed` is asked, so they are for those who may read the history anyway.

use std::collections::HashMap;

use crank_kernel::{App, Event};
use crank_trust::Need;
use tokio::time::Instant;

use crate::http::error::ApiError;
use crate::http::{ApiState, Pass};

/// Stands for every id, or for every type, as in a scope.
pub const ANY: &str = "*";

/// Every event that an actor of some type, or of some app, emits or is sent.
pub struct WideFeed {
    actor_type: Option<String>,
    app: Option<String>,
    /// For each type that has emitted, whether it is another app's.
    is_foreign: HashMap<String, bool>,
}

pub fn require_role(pass: &Pass) -> Result<(), ApiError> {
    pass.meets(Need::Audit).map_err(|error| error.about("a feed of many actors"))
}

impl WideFeed {
    /// Fails if there is no such type or app.
    pub async fn open(
        api: &ApiState,
        actor_type: String,
        app: Option<String>,
    ) -> Result<Self, ApiError> {
        let actor_type = Some(actor_type).filter(|it| it != ANY);
        match (&actor_type, &app) {
            (Some(_), Some(_)) => return Err(misplaced_app()),
            (Some(actor_type), None) => _ = api.catalog.vats(actor_type, Instant::now()).await?,
            (None, Some(app)) => {
                api.catalog.refresh(Instant::now()).await?;
                if api.catalog.known().apps.iter().all(|it| it.manifest.name != *app) {
                    return Err(ApiError::not_found("there is no such app; /v1/apps lists them"));
                }
            }
            (None, None) => {}
        }
        Ok(Self { actor_type, app, is_foreign: HashMap::new() })
    }

    pub async fn holds(&mut self, api: &ApiState, event: &Event) -> Result<bool, ApiError> {
        let Some(app) = &self.app else {
            let mut actors = event.recipients.iter().chain([&event.actor]);
            return Ok(self
                .actor_type
                .as_ref()
                .is_none_or(|it| actors.any(|a| a.actor_type == *it)));
        };
        let emitter = &event.actor.actor_type;
        if let Some(is_foreign) = self.is_foreign.get(emitter) {
            return Ok(!is_foreign);
        }
        // A deploy may have added the type. One that no app has any more is shown, since it may have been this one's.
        api.catalog.refresh(Instant::now()).await?;
        let apps = &api.catalog.known().apps;
        let is_foreign = apps.iter().any(|it| it.manifest.name != *app && has_type(it, emitter));
        self.is_foreign.insert(emitter.clone(), is_foreign);
        Ok(!is_foreign)
    }
}

pub fn misplaced_app() -> ApiError {
    ApiError::bad_request("`app` is only for the feed `*/*`")
}

fn has_type(app: &App, actor_type: &str) -> bool {
    app.others.iter().chain([&app.manifest]).any(|it| it.actor_type(actor_type).is_some())
}
