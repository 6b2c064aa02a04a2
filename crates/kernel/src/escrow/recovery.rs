//! Making an actor consistent again after a kernel has given up batches.
//!
//! The rest of the protocol assumes that no message is lost or repeated, and that no part goes back in time. When that
//! may have happened, every kernel sends [`Message::Lost`] to the parts that live on it. The home then works out the
//! actor anew, from the two things that each part knows first hand:
//!
//! - **The changes that were made there.** A merge moves their sum to the home, so both ends keep count of all that was
//!   ever *moved*. The home takes out what it was given, and each branch says again what it has given.
//! - **The holds of its own tasks.** Each is in its task or its incident, so the two are kept or lost together.
//!
//! So the actor owns exactly what the changes in the surviving batches add up to, and every hold that a task or an
//! incident still has is set aside. Changes wait meanwhile, and the actor ends up whole.
//!
//! Each recovery has a number that no earlier one had, even in the lost batches. A further loss begins the next, and
//! answers to any other are ignored. A hold has the number of the last recovery that counted it.

use super::account::Account;
use super::branch::hand_over;
use super::ending::is_predecessors;
use super::line::Line;
use super::message::{Changes, Message, Step};
use super::status::{Stage, Status};
use super::store::{Heard, Held, Store};

/// A sum below this has wrapped round from above 2^63 - 1.
const WRAPPED_BELOW: i64 = i64::MIN / 2;
/// How many amounts one crank deals with.
const PAGE_AMOUNTS: usize = 100;

/// At the home: its kernel says that batches were lost. An actor that has never split has no part in that.
pub(super) fn hear_of_loss(store: &mut impl Store, status: Status) {
    if status.generation > 0 || status.branches > 0 {
        begin(store, status);
    } else if status.is_about_to_split() {
        // Its pings may be among what was lost.
        store.set_status(Some(&Status { hot_ms: None, ..status }));
    }
}

/// At a branch: the same. Its rights may be ones that it has since given back, so it uses none from now on.
pub(super) fn stop(store: &mut impl Store) {
    if let Some(status) = store.status() {
        store.set_status(Some(&Status { stage: Stage::Recovering, ..status }));
    }
    store.send_home(&Message::Recover);
}

/// At the home: begins a recovery, in place of any that is under way.
pub(super) fn begin(store: &mut impl Store, status: Status) {
    // Batch time does not go back with the batches, as a count would.
    let recovery = store.now_ms().max(status.recovery.max(status.generation) + 1);
    let branches = store.kernels();
    store.set_status(Some(&Status {
        generation: status.generation,
        recovery,
        branches,
        stage: Stage::Recovering,
        awaited_counts: branches,
        ended: status.ended,
        ..Status::default()
    }));
    store.set_shares(None);
    rebuild_home(store, recovery, Step::Accounts, "");
}

/// At the home: takes one page of a step, and has the next one follow.
pub(super) fn rebuild_home(store: &mut impl Store, recovery: u64, step: Step, from: &str) {
    let Some(status) = under_way(store, recovery) else { return };
    let next = match step {
        Step::Accounts => {
            let (accounts, rest) = page(store.accounts_from(from), |_| 1);
            for (asset, account) in accounts {
                store.set_account(&asset, &account.only_owning());
            }
            after(step, rest, Some(Step::Moved))
        }
        Step::Moved => {
            let (moved, rest) = page(store.moved_from(status.ended, from), |_| 1);
            let back = moved.into_iter().map(|(asset, it)| (asset, it.wrapping_neg())).collect();
            count(store, status, back, Vec::new());
            after(step, rest, Some(Step::Holds))
        }
        Step::Holds => {
            let (holds, rest) = renew_holds(store, recovery, status.ended, from);
            count(store, status, Vec::new(), holds);
            if rest.is_none() {
                store.send_branches(
                    0..status.branches,
                    &Message::Surrender { recovery, ended: status.ended },
                );
            }
            after(step, rest, None)
        }
        Step::Amounts => {
            let (accounts, rest) = page(store.accounts_from(from), |_| 1);
            accounts.into_iter().for_each(|(asset, account)| correct(store, &asset, account));
            if rest.is_none() {
                // No later split may have the generation of one in the lost batches.
                store.set_status(Some(&Status { generation: recovery, ..status.whole() }));
                store.wake_all();
            }
            after(step, rest, None)
        }
    };
    if let Some((step, from)) = next {
        store.send_home(&Message::Rebuild { recovery, step, from });
    }
}

/// At a branch: begins to tell the home all that it knows, and to close.
pub(super) fn surrender(store: &mut impl Store, number: u32, recovery: u64, ended: u64) {
    let pages: Vec<_> = store.pages().map(|page| page.number).collect();
    pages.into_iter().for_each(|number| store.set_page(number, None));
    store.set_shares(None);
    store.set_heard(Heard { split: recovery, ended });
    // Its accounts are another actor's if either end has lost a `destroy`.
    let ended = store.status().map_or(ended, |status| status.ended);
    store.set_status(Some(&Status {
        stage: Stage::Recovering,
        recovery,
        ended,
        ..Status::default()
    }));
    rebuild_branch(store, number, recovery, Step::Accounts, "");
}

/// At a branch: takes one page of a step, and has the next one follow. After the last it is gone, and says so.
pub(super) fn rebuild_branch(
    store: &mut impl Store,
    number: u32,
    recovery: u64,
    step: Step,
    from: &str,
) {
    let Some(status) = under_way(store, recovery) else { return };
    let ended = store.heard().ended;
    let (mut moved, mut holds) = (Vec::new(), Vec::new());
    let next = match step {
        Step::Accounts => {
            let (accounts, rest) = page(store.accounts_from(from), |_| 1);
            for (asset, account) in accounts {
                hand_over(store, status.ended, &asset, account.owned());
            }
            after(step, rest, Some(Step::Moved))
        }
        Step::Moved => {
            let rest;
            (moved, rest) = page(store.moved_from(ended, from), |_| 1);
            after(step, rest, Some(Step::Holds))
        }
        Step::Holds | Step::Amounts => {
            let rest;
            (holds, rest) = renew_holds(store, recovery, ended, from);
            after(step, rest, None)
        }
    };
    if !moved.is_empty() || !holds.is_empty() {
        store.send_home(&Message::Report { recovery, moved, holds });
    }
    if let Some((step, from)) = next {
        return store.send_branches(number..number + 1, &Message::Rebuild { recovery, step, from });
    }
    store.set_status(None);
    store.send_home(&Message::Surrendered { recovery });
}

/// At the home: a branch names some of what it has moved, or of its holds.
pub(super) fn reported(store: &mut impl Store, recovery: u64, moved: Changes, holds: Vec<Changes>) {
    if let Some(status) = under_way(store, recovery) {
        count(store, status, moved, holds);
    }
}

/// At the home: one more branch is gone.
pub(super) fn surrendered(store: &mut impl Store, recovery: u64) {
    if let Some(mut status) = under_way(store, recovery).filter(|it| it.awaited_counts > 0) {
        status.awaited_counts -= 1;
        store.set_status(Some(&status));
        if status.awaited_counts == 0 {
            rebuild_home(store, recovery, Step::Amounts, "");
        }
    }
}

/// Adds amounts to the home's accounts, and sets aside what some holds need.
fn count(store: &mut impl Store, mut status: Status, moved: Changes, holds: Vec<Changes>) {
    for (asset, amount) in moved {
        let mut account = store.account(&asset);
        account.add(amount);
        store.set_account(&asset, &account);
        store.add_moved(status.ended, &asset, amount);
    }
    for (asset, change) in holds.iter().flatten() {
        let mut account = store.account(asset);
        account.hold(*change);
        store.set_account(asset, &account);
    }
    status.holds += holds.len() as i64;
    store.set_status(Some(&status));
}

/// Marks a page of this part's holds as counted. Gives their changes, and the name of the next. It drops those of a
/// destroyed actor, which have ended in lost batches.
fn renew_holds(
    store: &mut impl Store,
    recovery: u64,
    ended: u64,
    from: &str,
) -> (Vec<Changes>, Option<String>) {
    let (holds, rest) = page(store.holds_from(from), |held| held.changes.len().max(1));
    let renew = |(name, held): (String, Held)| {
        let is_own = !is_predecessors(held.recovery, ended);
        store.renew_hold(&name, is_own.then_some(recovery));
        is_own.then_some(held.changes)
    };
    (holds.into_iter().filter_map(renew).collect(), rest)
}

/// Brings an amount into the range in which all holds can be committed. It is outside that only if a lost change had
/// paid for one that survives. An operator must hear of that, so it leaves a dead letter.
fn correct(store: &mut impl Store, asset: &str, mut account: Account) {
    let (sum, held) = (account.owned(), account.set_aside());
    let owned = in_range(sum).min(i64::MAX - held.room.max(0)).max(held.spend.max(0));
    if owned != sum {
        account.add(owned.wrapping_sub(sum));
        store.set_account(asset, &account);
        let words = format!("after lost batches, {asset} added up to {sum} and is now {owned}");
        store.set_timer(store.now_ms(), &Message::Corrected { words });
    }
    if account.has_line() {
        Line::new(store, asset).wake(owned.wrapping_sub(held.spend));
    }
}

/// The amount that is nearest to a sum of changes.
pub(crate) fn in_range(sum: i64) -> i64 {
    if sum < WRAPPED_BELOW { i64::MAX } else { sum.max(0) }
}

/// The first rows that fill a page, and the key of the next.
fn page<T>(
    rows: impl Iterator<Item = (String, T)>,
    amounts_in: impl Fn(&T) -> usize,
) -> (Vec<(String, T)>, Option<String>) {
    let (mut page, mut amounts) = (Vec::new(), 0);
    for (key, row) in rows {
        if amounts >= PAGE_AMOUNTS {
            return (page, Some(key));
        }
        amounts += amounts_in(&row);
        page.push((key, row));
    }
    (page, None)
}

/// Where to go on: with the rest of a step, or else with the next.
fn after(step: Step, rest: Option<String>, next: Option<Step>) -> Option<(Step, String)> {
    rest.map(|from| (step, from)).or(next.map(|next| (next, String::new())))
}

fn under_way(store: &impl Store, recovery: u64) -> Option<Status> {
    store.status().filter(|status| status.stage == Stage::Recovering && status.recovery == recovery)
}
