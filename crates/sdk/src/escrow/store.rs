//! All that the protocol uses of the world, so that a model check can run the same code.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::Account;
use super::message::{Changes, Message};
use super::status::Status;
use super::totals::Page;

/// The row of an open hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Held {
    /// What a commit would change.
    pub changes: Changes,
    /// The number of the recovery under which that is set aside.
    pub recovery: u64,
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
    /// Adds to all that merges have ever moved of an asset: from this branch, or to this home. Only a recovery reads that.
    fn add_moved(&mut self, asset: &str, amount: i64);
    /// Those sums, in the order of the assets' names, from this name on.
    fn moved_from(&self, first: &str) -> impl Iterator<Item = (String, i64)>;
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

    /// All of its accounts that are not empty.
    fn accounts(&self) -> impl Iterator<Item = (String, Account)> {
        self.accounts_from("")
    }

    /// As many of its first accounts as fit in one message to so many receivers, and whether those are all.
    fn first_page(&self, receivers: u32) -> (Vec<(String, Account)>, bool) {
        let (mut page, mut bytes, mut sent) = (Vec::new(), 0, 0);
        for (asset, account) in self.accounts() {
            if bytes >= Self::PAGE_BYTES || sent >= SENT_BYTES_MAX {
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
