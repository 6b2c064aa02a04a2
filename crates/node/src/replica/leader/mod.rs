//! What a replica does only while it leads.

mod attempts;
pub mod budget;
mod fair_queue;
mod hold;
pub mod intake;
pub mod lag;
pub mod lead;
mod memory;
pub mod quorum;
mod refusals;
pub mod sender;
pub mod transfer;
mod waiting_room;
