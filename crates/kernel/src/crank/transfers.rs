//! Connects [transfers](crate::escrow::Transfer), and changes that wait for funds, to tasks and calls.
//!
//! A guest's [ask](asks) is one call to its own actor, where a task with no guest is the [`coordinator`]. That calls the home
//! of each escrow, where another such task is the [`side`]. So a hold belongs to a task, and whoever waits has an open call.
//! Undo, closes and forced recovery therefore treat them like any other work.

pub mod asks;
pub mod coordinator;
pub mod failure;
pub mod side;
