//! A chain of objects. Restate cannot forward a call, so the last drill resolves an awakeable.

use restate_sdk::prelude::*;
use serde::{Deserialize, Serialize};

pub struct Drill;

/// The argument of `relay`, and with the later members a relay under way.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Baton {
    path: Vec<String>,
    forward: bool,
    hops: u64,
    awakeable: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Hops {
    hops: u64,
}

#[restate_sdk::object(name = "drill")]
impl Drill {
    #[handler]
    async fn relay(&self, ctx: ObjectContext<'_>, baton: Json<Baton>) -> HandlerResult<Json<Hops>> {
        let Json(mut baton) = baton;
        let hops = baton.hops;
        if baton.path.is_empty() {
            if let Some(awakeable) = &baton.awakeable {
                ctx.resolve_awakeable(awakeable, Json(Hops { hops }));
            }
            return Ok(Json(Hops { hops }));
        }
        let next = ctx.object_client::<DrillClient>(baton.path.remove(0));
        baton.hops += 1;
        if !baton.forward {
            Ok(next.relay(Json(baton)).call().await?)
        } else if baton.awakeable.is_some() {
            next.relay(Json(baton)).send();
            Ok(Json(Hops { hops }))
        } else {
            let (awakeable, answer) = ctx.awakeable();
            next.relay(Json(Baton { awakeable: Some(awakeable), ..baton })).send();
            Ok(answer.await?)
        }
    }
}
