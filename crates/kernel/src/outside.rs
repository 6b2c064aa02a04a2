//! How actors reach the world outside: calls to servers, and events.

pub mod feed;
pub mod fetch;
pub mod restores;
mod servers;
pub mod turns;
