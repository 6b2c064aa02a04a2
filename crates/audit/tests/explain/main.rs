//! Every answer of an auditor, against what watching the kernels from their first batch shows.

#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/cluster.rs"]
mod cluster;
#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/fate.rs"]
mod fate;
#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/mimic.rs"]
mod mimic;
#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/network.rs"]
mod network;
#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/puppets.rs"]
mod puppets;

mod actors;
mod branches;
mod candidates;
mod cuts;
mod proofs;
mod receipts;
mod record;
mod shortfalls;
mod snapshots;
mod stories;
mod tables;
mod traces;
mod upgrades;
