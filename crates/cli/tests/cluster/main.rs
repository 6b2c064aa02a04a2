//! Real processes, sockets and disks, seen from outside.
//!
//! No test asserts how fast anything is: each waits for what it expects, and gives up only after
//! [`crank_harness::PATIENCE`]. A test that fails prints the end of every node's log.

mod absences;
mod addresses;
mod archive;
mod audit;
mod bad_disks;
mod bad_input;
mod builds;
mod chaos;
mod clean_stops;
mod client_cases;
mod client_table;
mod clients;
mod clocks;
mod closes;
mod code_cache;
mod combined_reads;
mod compile_bombs;
mod crashes;
mod dead_kernels;
mod deploys;
mod disaster;
mod divergence;
mod doubles;
mod events;
mod examples;
mod failing_disks;
mod feeds;
mod format_upgrade;
mod formats;
mod founding;
mod full_size;
mod generated_clients;
mod http;
mod incidents;
mod instructions;
mod investigation;
mod keys;
mod levers;
mod live_history;
mod lost_disks;
mod lost_early;
mod lost_majority;
mod lost_nodes;
mod members;
#[allow(dead_code, reason = "the kernel's tests use the rest")]
#[path = "../../../kernel/tests/kernel/mimic.rs"]
mod mimic;
mod mishaps;
mod monitoring;
mod moves;
mod old_disks;
mod open_parts;
mod operations;
mod outbound;
mod packaging;
mod recoveries;
mod refusals;
mod restores;
mod security;
mod sinks;
mod sites;
mod spans;
mod split_firms;
mod sql;
mod stage;
mod streams;
mod stuck_feeds;
mod successors;
mod testing;
mod tutorial;
mod typescript;
mod unread_logs;
mod user_input;
