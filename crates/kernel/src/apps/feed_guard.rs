//! The view by which an actor decides who may read its feed.

use crank_abi::{Access, ActorType, Method, MethodKind};

/// The name of the view that a node reads, if the actor has it, before it shows a client that actor's feed.
pub const FEED_GUARD: &str = "authorize_feed";

/// Refuses what looks like that view and is not, since it would leave the feed open.
pub(crate) fn check_feed_guard(actor_type: &ActorType) -> Result<(), String> {
    for Method { name, kind, access, .. } in &actor_type.methods {
        let letters = name.replace(['_', '-'], "").to_ascii_lowercase();
        let is_meant = matches!(letters.trim_end_matches('s'), "authorizefeed" | "authorisefeed");
        if is_meant && (&**name, kind, access) != (FEED_GUARD, &MethodKind::View, &Access::Public) {
            return Err(format!(
                "`{}.{name}` would not guard the actor's feed; make it a view that clients may \
                 read, and name it exactly `{FEED_GUARD}`",
                actor_type.name
            ));
        }
    }
    Ok(())
}
