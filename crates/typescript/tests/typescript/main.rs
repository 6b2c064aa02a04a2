//! The compiler's messages, and what it builds as the sandbox runs it. The same probe app meets a real
//! cluster in `crates/cli/tests/cluster/typescript.rs`.

mod actor;
mod deliveries;
mod engine;
mod errands;
mod frozen;
mod messages;
mod post;
mod rig;
mod stores;
mod values;
