//! A node's place in its cluster: joining it, trusting its peers, and keeping the map.

pub mod control;
pub mod desk;
pub mod inquiry;
pub mod join;
pub mod links;
pub mod survey;
pub mod trust;
