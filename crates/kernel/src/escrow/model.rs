//! Explores every order of events for a small split actor, with the protocol's own code.
//!
//! `explorer` has the steps, `rules` has what must hold after each, and this file has the sizes.
//! `journal/escrow-model.md` says what is left out.

mod explorer;
mod memory;
mod rules;
mod world;

use stateright::{Checker, Model};

use self::explorer::Explorer;
use self::rules::Broken;
use self::world::{Mistake, Reached, Size};

/// A page of a merge holds one account, and an actor that has both assets is wide.
const SMALL_PAGE: usize = 1;
/// A page holds all accounts, and no actor is wide.
const LARGE_PAGE: usize = 1000;

/// Each branch gets 2 of the first asset, and the home keeps 4.
const THIN: Size = Size {
    opening: [8, 0],
    menu: &[[-2, 1], [-8, 0], [3, -1]],
    changes: 2,
    commands: 3,
    ticks: 0,
    has_holds: true,
    has_read: false,
    has_deadlines: false,
    split_above: u64::MAX,
    mistake: None,
};

/// The first asset has too little room to hand out. Two changes fill the second, and a third overflows it.
const FULL: Size = Size {
    opening: [i64::MAX - 2, 1 << 62],
    menu: &[[2, 0], [-1, 1 << 60], [0, (1 << 62) - 1]],
    ..THIN
};

/// The actor splits after its first change, and merges when it makes no more than one in ten seconds.
const AUTOMATIC: Size =
    Size { menu: &[[-2, 0], [-7, 0]], changes: 2, commands: 2, ticks: 2, split_above: 1, ..THIN };

/// A recall ends, and the rights are handed out again.
const PLENTY: Size =
    Size { menu: &[[-8, 0], [-1, 0]], opening: [16, 0], changes: 3, commands: 1, ticks: 1, ..THIN };

/// With small pages no asset is handed out until a branch asks for it.
const WIDE: Size = Size { opening: [8, 8], menu: &[[0, -1], [-1, 1], [0, -8]], ..THIN };

/// A credit at one branch can pay for a spend at the other.
const READ: Size =
    Size { menu: &[[-2, 1], [3, 0], [-11, 0]], has_holds: false, has_read: true, ..THIN };

/// The same with room, so that a sum can pass 2^63 - 1.
const READ_FULL: Size = Size {
    opening: [1 << 62, 0],
    menu: &[[-1, 1], [1 << 62, 0]],
    has_holds: true,
    commands: 2,
    ..READ
};

/// Gives the first rule that was broken, and the rare paths that were reached.
fn explore<const PAGE_BYTES: usize>(size: Size) -> (Option<Broken>, Vec<Reached>) {
    let threads = if size.changes > 2 && size.commands > 2 { 6 } else { 2 };
    let checker = Explorer::<PAGE_BYTES>::new(size).checker().threads(threads).spawn_dfs().join();
    println!("{} states, pages of {PAGE_BYTES}, {size:?}", checker.unique_state_count());
    let broken = checker.discoveries().into_values().next().map(|path| {
        let broken = path.last_state().broken.expect("only a broken rule is a discovery");
        println!("{broken:?} after {:?}", path.into_actions());
        broken
    });
    (broken, checker.model().reached())
}

#[track_caller]
fn assert_holds<const PAGE_BYTES: usize>(size: Size, paths: &[Reached]) {
    let (broken, reached) = explore::<PAGE_BYTES>(size);
    assert_eq!(broken, None);
    assert!(paths.iter().all(|path| reached.contains(path)), "only {reached:?} were reached");
}

#[test]
fn a_thin_actor_splits_merges_and_splits_again() {
    use Reached::*;
    assert_holds::<SMALL_PAGE>(
        THIN,
        &[Short, Page, ClosedBranch, HoldEndedAtHome, Resplit, Woken, ShareAbsorbed],
    );
    // A branch spends its share, and is lent more.
    let small = Size { menu: &[[-2, 1], [-1, 0]], commands: 2, ..THIN };
    assert_holds::<SMALL_PAGE>(small, &[Grant, Page, ClosedBranch]);
}

#[test]
fn room_is_recalled_like_any_other_right() {
    assert_holds::<LARGE_PAGE>(FULL, &[Reached::Overflow, Reached::RoomReturned]);
    assert_holds::<SMALL_PAGE>(Size { commands: 2, ..FULL }, &[Reached::Overflow, Reached::Page]);
    // With one account it opens with room, and with two it closes in pages, the last of which brings that room.
    let growing =
        Size { opening: [1 << 62, 0], menu: &[[-1, 1], [1 << 62, 0]], commands: 2, ..THIN };
    assert_holds::<SMALL_PAGE>(growing, &[Reached::Overflow, Reached::Page]);
}

#[test]
fn the_automatic_rule_meets_splits_and_merges_by_hand() {
    assert_holds::<LARGE_PAGE>(
        AUTOMATIC,
        &[Reached::CoolMerge, Reached::Resplit, Reached::AckAwaited],
    );
    let both = Size { menu: &[[-2, 1], [-5, 0]], commands: 1, ticks: 3, ..AUTOMATIC };
    assert_holds::<SMALL_PAGE>(Size { opening: [64, 64], ..both }, &[Reached::PausedMerge]);
}

#[test]
fn recalled_rights_are_handed_out_again() {
    assert_holds::<LARGE_PAGE>(PLENTY, &[Reached::RecallEnded]);
}

#[test]
fn a_wide_actor_lends_and_recalls_only_where_an_asset_is_used() {
    use Reached::*;
    assert_holds::<SMALL_PAGE>(WIDE, &[Grant, RecallOfOne, RefusedAtOnce, Woken, Resplit]);
    let ample = Size { opening: [8, 64], menu: &[[-1, 0], [0, -64]], ..WIDE };
    assert_holds::<SMALL_PAGE>(ample, &[LentAhead, Woken]);
    // The asset that was handed out is merged in the first page, and may be recalled before the second.
    let mixed = Size { opening: [64, 8], menu: &[[-16, 0], [-64, 0], [-1, -1]], ..WIDE };
    assert_holds::<SMALL_PAGE>(mixed, &[LentAhead, Grant, Short, ShareAbsorbed, Resplit]);
}

#[test]
fn a_change_that_waits_for_funds_is_woken_wherever_they_come_in() {
    let waiting = Size { menu: &[[-9, 0], [1, 1]], has_holds: false, has_deadlines: true, ..THIN };
    assert_holds::<SMALL_PAGE>(waiting, &[Reached::Funded, Reached::Page, Reached::Resplit]);
    let plenty =
        Size { menu: &[[-18, 0], [1, 0]], has_holds: false, has_deadlines: true, ..PLENTY };
    assert_holds::<LARGE_PAGE>(plenty, &[Reached::Funded]);
    let held = Size { menu: &[[-2, 1], [-7, 0]], commands: 2, has_deadlines: true, ..THIN };
    assert_holds::<SMALL_PAGE>(held, &[Reached::Funded, Reached::ShareAbsorbed]);
}

#[test]
fn a_credit_by_the_old_library_wakes_the_line() {
    use super::{Account, Home, Side, Store};
    let mut store = memory::Memory::<SMALL_PAGE>::default();
    Side::new(&mut store, u64::MAX, &[("a", -5)], Some(memory::birth(1))).join_line("a");
    let old = crank_format_5::escrow::Account { owned: 5, ..Default::default() };
    store.set_account("a", &Account::from_old(old, Some(&Default::default())));
    Home::load(&mut store, u64::MAX).restore_line("a", 0);
    assert!(store.account("a").has_line() && store.woken == [1]);
}

#[test]
fn a_combined_read_shows_whole_changes() {
    assert_holds::<SMALL_PAGE>(READ, &[Reached::ReadAgain, Reached::WrongSum]);
    assert_holds::<LARGE_PAGE>(READ_FULL, &[Reached::WrongSum]);
}

#[test]
fn planted_mistakes_are_found() {
    for (size, mistake, broken) in [
        (THIN, Mistake::BranchStaysBorrower, Broken::WrongRefusal),
        (THIN, Mistake::ReturnOvertakes, Broken::WrongRefusal),
        (THIN, Mistake::ReturnIsNotCounted, Broken::NeedlessWait),
        (THIN, Mistake::AbsorbTwice, Broken::Ownership),
        (THIN, Mistake::AbsorbDropsHolds, Broken::Holds),
        (WIDE, Mistake::HomeForgetsBorrower, Broken::WrongRefusal),
        (THIN, Mistake::WakeIsLost, Broken::NeedlessWait),
        (FULL, Mistake::OpenIgnoresWithheld, Broken::Rights),
        (THIN, Mistake::HomeForgetsShares, Broken::Rights),
        (READ, Mistake::ReadIgnoresMoving, Broken::WrongRead),
        (READ, Mistake::ReadHomeFirst, Broken::WrongRead),
    ] {
        let size = Size { mistake: Some(mistake), ..size };
        let found = match size.opening == FULL.opening {
            true => explore::<LARGE_PAGE>(size),
            false => explore::<SMALL_PAGE>(size),
        };
        assert_eq!(found.0, Some(broken), "{mistake:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn larger() {
    assert_holds::<SMALL_PAGE>(Size { changes: 3, ..THIN }, &[]);
    assert_holds::<LARGE_PAGE>(Size { changes: 3, ..FULL }, &[]);
    assert_holds::<SMALL_PAGE>(Size { changes: 3, ..READ }, &[]);
    assert_holds::<LARGE_PAGE>(Size { changes: 3, commands: 3, ..AUTOMATIC }, &[]);
}
