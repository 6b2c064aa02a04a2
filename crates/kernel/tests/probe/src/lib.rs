//! Actors with which the kernel's tests reach every feature of the SDK.

mod gossip;
mod puppet;

pub use gossip::{Gossip, Rumour, Word};
pub use puppet::{Puppet, Script, Step};

crankworks::app!("probe": Puppet, Gossip);
