//! What a split actor owns, for a view that a client reads.
//!
//! The kernel adds up the parts, and the view pays only for the amounts that it is given. So a view that has the fuel to
//! read a whole actor has it for a split one, in any language.

use std::cell::OnceCell;

use crank_abi::Address;

use crate::api::rules::{ASK_FUEL, RANGE_BYTES_MAX, ROW_KEY_BYTES_MAX};
use crate::crank::parts::books::Books;
use crate::crank::parts::branches::{Branches, EVERYTHING, malformed_result};
use crate::crank::txn::reads::Outlook;
use crate::escrow::Sums;
use crate::guest::{Halt, check_size};
use crate::parts::to_cbor;
use crate::state::State;

/// The view of a branch that the kernel answers itself. Its argument is one asset, or null for all.
pub(crate) const OWNED: &str = "#owned";

/// What one run of a view has added up. It does that only once, however often it asks.
#[derive(Default)]
pub(crate) struct Totals {
    branches: OnceCell<Sums>,
    /// The holds, and the amounts that are not zero.
    all: OnceCell<(u64, Vec<(String, u64)>)>,
}

/// One question of such a run.
pub(crate) struct Adder<'a> {
    pub state: &'a State,
    pub actor: Address<'a>,
    pub branches: &'a Branches<'a>,
    /// The fuel of work that is done once. The guest does not pay for it.
    pub overhead: &'a mut u64,
}

impl<'a> Adder<'a> {
    /// The amount of one asset, and the fuel that the guest pays for it.
    pub fn total(mut self, asset: &str) -> Result<(u64, u64), Halt> {
        check_size("an asset's name", asset, ROW_KEY_BYTES_MAX)?;
        let (sums, fuel) = self.add_up(Some(asset))?;
        Ok((sums.amounts.get(asset).map_or(0, |sum| sum.cast_unsigned()), fuel))
    }

    /// A page of all amounts, and the fuel that the guest pays for it.
    pub fn totals(mut self, first: usize) -> Result<(crank_abi::Totals<'a>, u64), Halt> {
        let all = &self.branches.totals.all;
        if all.get().is_none() {
            let (Sums { holds, amounts }, fuel) = self.add_up(None)?;
            *self.overhead += fuel;
            let amounts = amounts.into_iter().filter(|(_, sum)| *sum != 0);
            let amounts = amounts.map(|(asset, sum)| (asset, sum.cast_unsigned())).collect();
            _ = all.set((holds.max(0).cast_unsigned(), amounts));
        }
        let (holds, all) = all.get().expect("it was just set");
        let (rest, mut bytes) = (all.get(first..).unwrap_or_default(), 0);
        let page = rest.iter().take_while(|(asset, _)| {
            bytes += asset.len() + size_of::<u64>();
            bytes <= RANGE_BYTES_MAX
        });
        let amounts = Vec::from_iter(page.map(|(asset, amount)| (&**asset, *amount)));
        let (more, fuel) = (amounts.len() < rest.len(), ASK_FUEL * amounts.len() as u64);
        Ok((crank_abi::Totals { holds: *holds, more, amounts }, fuel))
    }

    /// Gives sums that are not negative, and the fuel that the home's rows took.
    fn add_up(&mut self, only: Option<&str>) -> Result<(Sums, u64), Halt> {
        let mut books = Books::open(self.state, self.actor, self.branches.fuel())?;
        let sums = self.add_parts(&mut books, only);
        let fuel = self.branches.fuel() - books.fuel_left();
        sums.inspect_err(|_| *self.overhead += fuel).map(|sums| (sums, fuel))
    }

    fn add_parts(&mut self, books: &mut Books<'_>, only: Option<&str>) -> Result<Sums, Halt> {
        let (view, split) = (OWNED, books.status().split());
        let argument = only.map_or_else(|| EVERYTHING.to_vec(), |it| to_cbor(&it));
        self.branches.read(split.branches, view, &argument, false)?;
        let again = || self.branches.read_again(split.branches, view, &argument);

        let theirs = &self.branches.totals.branches;
        if theirs.get().is_none() {
            let (mut sums, mut open) = (Sums::default(), self.state.open_changes(self.actor, None));
            for number in 0..split.branches {
                let (part, outlook) =
                    Outlook::read(self.branches.result(number)?).ok_or_else(malformed_result)?;
                open.extend(outlook.open);
                *self.overhead += ASK_FUEL * part.owned.len() as u64;
                sums.add_branch(split, number, &part).ok_or_else(again)?;
            }
            if !open.is_empty() {
                let roots = || open.iter().map(|it| it.root(self.state));
                if !self.branches.has_roots(self.state, roots()) {
                    return Err(self.branches.want_roots(self.state, roots()));
                }
                let decided = self.branches.decided(self.state)?;
                open.iter().for_each(|it| it.add_to(&mut sums, decided));
                *self.overhead += ASK_FUEL * open.len() as u64;
            }
            _ = theirs.set(sums);
        }
        let theirs = theirs.get().expect("it was just set");
        let mut sums = if only.is_none() { theirs.clone() } else { Sums::default() };
        sums.amounts.extend(only.and_then(|it| Some((it.into(), *theirs.amounts.get(it)?))));

        let own = books.owned(only)?;
        sums.add(own.holds, &own.owned);
        if sums.is_possible() { Ok(sums) } else { Err(again()) }
    }
}
