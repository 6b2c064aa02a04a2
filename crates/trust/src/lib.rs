//! Who belongs in a cluster, and what they may do there. `docs/security.md` has the threat model.

mod role;
mod scope;

pub use role::{Need, Role};
pub use scope::{Scope, ScopeError};
