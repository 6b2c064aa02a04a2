//! The kernel from outside: several of them, running real actors, joined by an unreliable network.

mod bad_input;
mod cluster;
mod fairness;
mod fate;
mod features;
mod fetches;
mod isolation;
mod joins;
mod keys;
mod levers;
mod lost_batches;
mod mimic;
mod network;
mod observers;
mod operator;
mod puppets;
mod remedies;
mod replay;
mod settlement;
mod traffic;
mod typescript;
mod undo;
mod upgrades;
