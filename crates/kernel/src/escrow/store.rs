//! All that the protocol uses of the world, so that a model check can run the same code.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::account::Account;
use super::history::{Key, Table};
use super::line::{Birth, Subtotal, Turn};
use super::message::{Changes, Message};
use super::shares::{Share, Shares};
use super::status::Status;
use super::sums::Page;

/// An open hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    /// What a commit would change.
    pub changes: Changes,
    /// The number of the recovery under which that is set aside.
    pub recovery: u64,
}

/// What a branch has last heard from its home. It keeps that when it closes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heard {
    /// The number of a split or a recovery. The branch's timers and changes name it.
    pub split: u64,
    /// The home's [`Status::ended`].
    pub ended: u64,
}

/// Names one wait at the home: its task, and that task's call.
pub(crate) type Ticket = (u64, u32);

/// The stored rows, the clock and the messages of one part of an actor.
pub(crate) trait Store {
    /// How many bytes of accounts one page of a merge may carry. Each counts as its name and [`Account::BYTES_USUAL`].
    const PAGE_BYTES: usize = 32 << 10;
    /// An actor with more assets than this is *wide*. To recall one that all branches have takes two messages for each
    /// kernel, so a wide actor hands out only those that it is unlikely to recall.
    const NARROW_ASSETS_MAX: usize = 32;
    /// If it is split by hand, its changes so far say little of those to come. A share must then be at least this.
    const SHARE_BY_HAND_MIN: i64 = 1024;

    /// Its status, if it has one.
    fn status(&self) -> Option<Status>;
    /// Writes or removes that.
    fn set_status(&mut self, status: Option<&Status>);
    /// Its account of an asset, which is empty if it has none.
    fn account(&self, asset: &str) -> Account;
    /// Writes that. An empty account takes no row.
    fn set_account(&mut self, asset: &str, account: &Account);
    /// All that are not empty, in the order of their names, from this name on.
    fn accounts_from(&self, first: &str) -> impl Iterator<Item = (String, Account)>;
    /// What the table of its split says of an asset.
    fn share(&self, asset: &str) -> Share;
    /// Writes or removes that table.
    fn set_shares(&mut self, shares: Option<&Shares>);
    /// Writes or removes one.
    fn set_page(&mut self, number: u32, page: Option<&Page>);
    /// All that merges have ever moved of an asset: from this branch, or to this home. Each actor of this name has its own
    /// sums, under its [`Status::ended`].
    fn moved(&self, ended: u64, asset: &str) -> i64;
    /// Writes that.
    fn set_moved(&mut self, ended: u64, asset: &str, amount: i64);
    /// At a branch: the most that the assets which it owns, or has moved, take in the result of a read.
    fn name_bytes(&self, ended: u64) -> u32;
    /// Writes that.
    fn set_name_bytes(&mut self, ended: u64, bytes: u32);
    /// At a branch: what it has last heard.
    fn heard(&self) -> Heard;
    /// Writes that.
    fn set_heard(&mut self, heard: Heard);

    /// The smallest of the changes that wait to add to an asset, or of those that wait to take from it.
    fn first_waiter(&self, asset: &str, adds: bool) -> Option<(i64, Ticket)>;
    /// One of those that wait for just this change.
    fn waiter_for(&self, asset: &str, change: i64) -> Option<Ticket>;
    /// Has a waiter try again. Says whether it was still there to do so.
    fn wake(&mut self, asset: &str, change: i64, ticket: Ticket) -> bool;
    /// Wakes all that wait, for whatever reason.
    fn wake_all(&mut self);

    /// The places in an asset's line that have come so far, oldest first and from this birth on, with what each needs.
    fn places(&self, asset: &str, turn: Turn, from: Birth) -> impl Iterator<Item = (Birth, u64)>;
    /// Writes or removes one. Only a change's own step puts it to sleep.
    fn set_place(&mut self, asset: &str, turn: Turn, birth: Birth, need: Option<u64>);
    /// Has the change in a place that is asleep go on.
    fn wake_place(&mut self, asset: &str, birth: Birth);
    /// Has [`Home::resume_line`](super::Home::resume_line) called in a later step.
    fn review_later(&mut self, asset: &str);
    /// When funds made a place due, if that was in format 7.
    fn funded_ms(&self, _asset: &str, _birth: Birth) -> Option<u64> {
        None
    }
    /// The rows of a table of an asset's history, from this key on.
    fn history(&self, asset: &str, table: Table, from: Key) -> impl Iterator<Item = (Key, i128)>;
    /// Writes or removes one.
    fn set_history(&mut self, asset: &str, table: Table, key: Key, amount: Option<i128>);
    /// How much of an asset other transactions have reserved here.
    fn reserved(&mut self, _asset: &str) -> u64 {
        0
    }
    /// What the places that are due need together.
    fn total_due(&self, asset: &str) -> u128;
    /// Writes that.
    fn set_total_due(&mut self, asset: &str, total: u128);

    /// The subtotal of an asset's line, if it has one.
    fn subtotal(&self, asset: &str) -> Option<Subtotal>;
    /// Writes or removes that.
    fn set_subtotal(&mut self, asset: &str, subtotal: Option<Subtotal>);

    /// Sends a one-way message to the home.
    fn send_home(&mut self, message: &Message);
    /// Sends one to each of these branches.
    fn send_branches(&mut self, branches: Range<u32>, message: &Message);
    /// Sends one to this part at a later time.
    fn set_timer(&mut self, at_ms: u64, message: &Message);
    /// Sees to it that the stream to a kernel has a frame that is not acknowledged. Gives what [`Self::heard_from`] reaches
    /// with the next news from there.
    fn ping(&mut self, kernel: u32) -> u64;
    /// A count that rises whenever a kernel sends or acknowledges a frame.
    fn heard_from(&self, kernel: u32) -> u64;

    /// Hears that a change is being refused for want of this asset, or of room for it.
    fn note_refusal(&mut self, _asset: &str) {}

    /// The batch's time.
    fn now_ms(&self) -> u64;
    /// When this step's changes were decided on.
    fn decided_ms(&self) -> u64 {
        self.now_ms()
    }
    /// How many kernels there are.
    fn kernels(&self) -> u32;
    /// How many messages wait for this part's vat.
    fn backlog(&self) -> u64;
    /// Whether its kernel's deliveries now cost far more than it takes to decide a change.
    fn is_costly(&self) -> bool {
        false
    }

    /// Adds to what was moved of an asset, and says whether that has brought it back to zero.
    fn add_moved(&mut self, ended: u64, asset: &str, amount: i64) -> bool {
        if amount == 0 {
            return false;
        }
        let sum = self.moved(ended, asset).wrapping_add(amount);
        self.set_moved(ended, asset, sum);
        sum == 0
    }
}
