//! How actors reach the world outside: calls to servers, and events.

mod event;
pub mod feed;
pub mod fetch;
