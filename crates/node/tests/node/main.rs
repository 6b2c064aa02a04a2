//! A few nodes and one kernel, for what needs a frame limit, a kernel or an archive that a test controls.

mod builds;
mod busy_archives;
mod checkpoints;
mod flips;
mod group;
mod halts;
mod messages;
mod overload;
mod panics;
mod progress;
mod revocations;
mod shortages;
mod sizes;
mod snapshots;
mod standby;
mod succession;
mod views;
