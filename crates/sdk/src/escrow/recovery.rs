//! Making an actor consistent again after a kernel has given up batches.
//!
//! The rest of the protocol assumes that no message is lost or repeated, and that no part goes back in time.
//! When that may have happened, every kernel sends [`Message::Lost`] to the parts that live on it. The home
//! then merges the actor in a way that trusts none of its records:
//!
//! 1. It asks the branch on every kernel, open or not, for all accounts, and adds them to its own. Changes wait.
//! 2. It takes back all rights and forgets all holds. An amount that is out of range becomes the nearest that is not.
//!
//! Each recovery has a number that no earlier one had, even in the lost batches. A further loss begins the next,
//! and answers to any other are ignored. So the last one runs on messages that arrive exactly once and in order.
//! A hold carries the number under which it was taken, so that one that was forgotten frees nothing when it ends.

use super::account::Account;
use super::message::Message;
use super::status::{Stage, Status};
use super::store::Store;

/// A sum below this has wrapped round from above 2^63 - 1.
const WRAPPED_BELOW: i64 = i64::MIN / 2;

/// At the home: its kernel says that batches were lost. An actor that has never split has no part in that.
pub fn hear_of_loss(store: &mut impl Store, status: Status) {
    if status.generation > 0 || status.branches > 0 {
        begin(store, status);
    }
}

/// At the home: begins a recovery, in place of any that is under way.
pub fn begin(store: &mut impl Store, status: Status) {
    // Batch time does not go back with the batches, as a count would.
    let recovery = store.now_ms().max(status.recovery.max(status.generation) + 1);
    let branches = store.kernels();
    store.send_branches(0..branches, &Message::Surrender { recovery });
    store.set_status(Some(&Status {
        generation: status.generation,
        recovery,
        branches,
        stage: Stage::Recovering,
        awaited_counts: branches,
        ..Status::default()
    }));
}

/// At a branch: sends the next of its accounts home and, once it has none, is gone and says so.
pub fn surrender(store: &mut impl Store, number: u32, recovery: u64) {
    let pages: Vec<_> = store.pages().map(|page| page.number).collect();
    pages.into_iter().for_each(|number| store.set_page(number, None));
    let (accounts, is_last) = store.first_page(1);
    if !accounts.is_empty() {
        accounts.iter().for_each(|(asset, _)| store.set_account(asset, &Account::default()));
        let owned =
            |(asset, Account { owned, .. })| (asset, Account { owned, ..Account::default() });
        let accounts = accounts.into_iter().map(owned).collect();
        store.send_home(&Message::Absorb { accounts, holds: None });
    }
    if is_last {
        store.set_status(None);
        store.send_home(&Message::Surrendered { recovery });
    } else {
        store.set_status(Some(&Status { stage: Stage::Moving, ..Status::default() }));
        store.send_branches(number..number + 1, &Message::Surrender { recovery });
    }
}

/// At the home: one more branch is gone.
pub fn surrendered(store: &mut impl Store, mut status: Status, recovery: u64) {
    if is_under_way(&status, recovery) && status.awaited_counts > 0 {
        status.awaited_counts -= 1;
        store.set_status(Some(&status));
        if status.awaited_counts == 0 {
            correct(store, status, recovery, "");
        }
    }
}

/// At the home: corrects the next accounts and, with the last, ends the recovery.
pub fn correct(store: &mut impl Store, status: Status, recovery: u64, from: &str) {
    if !is_under_way(&status, recovery) {
        return;
    }
    let (mut accounts, is_last) = store.page_from(from, 1);
    for (asset, Account { owned: sum, .. }) in &accounts {
        let owned = if *sum < WRAPPED_BELOW { i64::MAX } else { (*sum).max(0) };
        if owned != *sum {
            store
                .warn(&format!("after lost batches, {asset} added up to {sum} and is now {owned}"));
        }
        store.set_account(asset, &Account { owned, ..Account::default() });
    }
    match accounts.pop().filter(|_| !is_last) {
        Some((from, _)) => store.send_home(&Message::Correct { recovery, from }),
        // No later split may have the generation of one in the lost batches.
        None => {
            store.set_status(Some(&Status { generation: recovery, recovery, ..Status::default() }))
        }
    }
}

fn is_under_way(status: &Status, recovery: u64) -> bool {
    status.stage == Stage::Recovering && status.recovery == recovery
}
