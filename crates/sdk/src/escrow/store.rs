//! All that the protocol uses of the world, so that a model check can run the same code.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::Account;
use super::message::{Changes, Message};
use super::status::Status;

/// The row of an open hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Held {
    /// What a commit would change.
    pub changes: Changes,
    /// The number of the recovery under which that is set aside.
    pub recovery: u64,
}

/// What a closing branch has sent to the home in one message. Only the kernel reads it, to add up the parts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Page {
    /// The split that it belongs to.
    pub generation: u64,
    /// Its place among the branch's pages, from 0.
    pub number: u32,
    /// The branch's holds if it is the last, and otherwise 0.
    pub holds: i64,
    /// In the order of the names.
    pub owned: Changes,
}

/// What a branch has last heard from its home. It keeps that when it closes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Heard {
    /// The number of a split or a recovery. The branch's timers and changes name it.
    pub split: u64,
    /// The home's [`Status::ended`].
    pub ended: u64,
}

/// The stored rows, the clock and the messages of one part of an actor.
pub trait Store {
    /// How many bytes of accounts one message may carry. Each counts as its name and [`ACCOUNT_BYTES`].
    const PAGE_BYTES: usize = 512 << 10;
    /// How many assets a split hands out at a time. Each is a row that every replica of every kernel writes.
    const PAGE_SHARES: usize = 50;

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
    /// The copies that a branch keeps of the pages that it has sent.
    fn pages(&self) -> impl Iterator<Item = Page>;
    /// Writes or removes one.
    fn set_page(&mut self, number: u32, page: Option<&Page>);
    /// All that merges have ever moved of an asset: from this branch, or to this home. Each actor of this name has its own
    /// sums, under its [`Status::ended`].
    fn moved(&self, ended: u64, asset: &str) -> i64;
    /// Writes that.
    fn set_moved(&mut self, ended: u64, asset: &str, amount: i64);
    /// Those sums, in the order of the assets' names, from this name on.
    fn moved_from(&self, ended: u64, first: &str) -> impl Iterator<Item = (String, i64)>;
    /// At a branch: the most that the assets which it owns, or has moved, take in the result of a read.
    fn name_bytes(&self, ended: u64) -> u32;
    /// Writes that.
    fn set_name_bytes(&mut self, ended: u64, bytes: u32);
    /// At a branch: what it has last heard.
    fn heard(&self) -> Heard;
    /// Writes that.
    fn set_heard(&mut self, heard: Heard);
    /// The open holds of its tasks, in the order of their names, from this name on.
    fn holds_from(&self, first: &str) -> impl Iterator<Item = (String, Held)>;
    /// Writes or removes one.
    fn set_hold(&mut self, name: &str, held: Option<&Held>);

    /// Sends a one-way message to the home.
    fn send_home(&mut self, message: &Message);
    /// Sends one to each of these branches.
    fn send_branches(&mut self, branches: std::ops::Range<u32>, message: &Message);
    /// Sends one to this part at a later time.
    fn set_timer(&mut self, at_ms: u64, message: &Message);
    /// Says whether what follows is only bookkeeping, which a handler that fails need not undo.
    fn set_bookkeeping(&mut self, is_on: bool);

    /// The batch's time.
    fn now_ms(&self) -> u64;
    /// How many kernels there are.
    fn kernels(&self) -> u32;

    /// Adds to what was moved of an asset, and says whether that has brought it back to zero.
    fn add_moved(&mut self, ended: u64, asset: &str, amount: i64) -> bool {
        if amount == 0 {
            return false;
        }
        let sum = self.moved(ended, asset).wrapping_add(amount);
        self.set_moved(ended, asset, sum);
        sum == 0
    }

    /// All of its accounts that are not empty.
    fn accounts(&self) -> impl Iterator<Item = (String, Account)> {
        self.accounts_from("")
    }

    /// As many of its first accounts as fit in one message of this size to so many receivers, and whether those are all.
    fn first_page(&self, bytes_max: usize, receivers: u32) -> (Vec<(String, Account)>, bool) {
        let (mut page, mut bytes, mut sent) = (Vec::new(), 0, 0);
        for (asset, account) in self.accounts() {
            if bytes >= bytes_max || sent >= SENT_BYTES_MAX {
                return (page, false);
            }
            bytes += asset.len() + ACCOUNT_BYTES;
            sent += (asset.len() + SHARE_BYTES) * receivers as usize;
            page.push((asset, account));
        }
        (page, true)
    }
}

/// The most that an account takes in a message, apart from its name.
pub const ACCOUNT_BYTES: usize = 64;
/// The same for a branch's share of it, in a split.
const SHARE_BYTES: usize = 13;
/// What the messages of a split may have together. Sending that takes two fifths of a crank's fuel.
const SENT_BYTES_MAX: usize = 24 << 20;
