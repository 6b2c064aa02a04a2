//! The cluster map, and the decisions that keep it good, without I/O.
//!
//! The [`Map`] says which nodes there are and where each kernel's replicas should be. Everything here
//! reads a map and returns the [`Fact`]s that should change it:
//!
//! - [`Map::found`] makes the first, and [`Map::admit`] lets a node in;
//! - an operator's [`Order`] drains a node or moves a replica;
//! - the [`Steward`] heals and evens out, from what a [`Survey`] of the nodes shows.
//!
//! Facts take effect by compare-and-set on the control kernel's registry, so any node may propose them,
//! and of two that decide on the same map only one is obeyed.
//!
//! The map only says what is *wanted*. Each kernel's own log says who its members *are*, and changes
//! that safely at its own pace. So a stale map costs time, and the kernels need no control plane to serve.

mod balance;
mod copies;
mod founding;
mod generation;
mod group;
mod layout;
mod map;
mod member;
mod order;
mod policy;
mod presence;
mod remainder;
mod role;
mod site_policy;
mod site_report;
mod sites;
mod standby_group;
mod steward;
mod survey;
mod switch;
mod zone;

pub use founding::{Charter, check_replicas};
pub use group::Group;
pub use map::{Delta, Fact, Map, Version};
pub use member::{Member, Profile, Standing};
pub use order::Order;
pub use policy::Policy;
pub use remainder::{Lack, Remainder};
pub use site_policy::SitePolicy;
pub use site_report::SiteReport;
pub use sites::{Site, Sites};
pub use standby_group::StandbyGroup;
pub use steward::{Decisions, Steward};
pub use survey::{Setting, Sighting, Survey, is_outage};
pub use zone::Zone;
