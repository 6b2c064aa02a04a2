//! Settlement instructions, which both firms must affirm before a deadline.
//!
//! ```text
//! unaffirmed ──▶ queued ───▶ settled      by itself, as soon as both firms have the funds
//!      │
//!      └───────▶ netting ──▶ settled      in a batch, where each firm needs only its net amounts
//! ```
//!
//! One that has not settled by its deadline ends as `expired`. One that is unaffirmed or queued can be cancelled.
//! `docs/guide/instructions.md` has calls to try.

mod batch;
mod firm;
mod instruction;
mod trade;

crankworks::app!("instructions": firm::Firm, instruction::Instruction, batch::Batch);
