//! The protocol by which the parts of a split actor share its amounts.
//!
//! Each asset is a whole number from 0 to 2^63 - 1. The [`Home`] is the actor itself. While it is split it has a
//! [`Branch`] on every kernel, which begins with equal [`Shares`]. A branch that has the rights to a change makes it at once. Any other change goes to the
//! home, which lends the branch more rights if the asset is plentiful. The home knows which branches have borrowed each
//! asset. It recalls their rights if it must, and refuses only what the actor as a whole cannot afford.
//!
//! A [`Transfer`] changes several actors at once, at their homes, and may wait for funds.
//!
//! This folder imports nothing else of the kernel, and reaches the world only through a [`Store`]. So `model` can run the
//! same code through every order of events. [`parts`](crate::parts) connects it to cranks, tasks and rows.

mod account;
mod branch;
mod cut_off;
mod ending;
mod format_5;
mod history;
mod home;
mod lifecycle;
mod line;
mod message;
mod shares;
mod side;
mod status;
mod store;
mod sums;
mod transfer;

pub(crate) use self::account::Account;
pub(crate) use self::branch::{AskHome, Branch};
pub(crate) use self::cut_off::Shortage;
pub(crate) use self::ending::{destroyed, is_predecessors, note_undo, objection_to_destroy};
pub(crate) use self::history::{Key as HistoryKey, Table as HistoryTable};
pub(crate) use self::home::{Decision, Home, Lack, Request};
pub(crate) use self::lifecycle::extra_changes;
pub(crate) use self::line::{Birth, Subtotal, Turn};
pub(crate) use self::message::{Action, Change, Message, Refusal, Ruling, borrow_all, own_all};
pub(crate) use self::shares::{Share, Shares};
pub(crate) use self::side::Side;
pub(crate) use self::status::Status;
pub(crate) use self::store::{Heard, Held, Store, Ticket};
pub(crate) use self::sums::{Page, Part, Split, Sums};
pub(crate) use self::transfer::{Aim, Party, Transfer};

#[cfg(test)]
mod model;
