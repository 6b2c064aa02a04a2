//! What a client can know of one firm.

use super::End;
use super::account::{Account, Flow};
use crate::market::Asset;

/// A firm's accounts. Those of its shares never move, so a contract looks for its two only once.
#[derive(Debug, Clone, Default)]
pub(crate) struct FirmBook {
    cash: Account,
    /// Counts the legs that this firm gives, each of which may be a hold.
    legs: Flow,
    shares: Vec<Account>,
    /// Each symbol and the place of its account, in the order of the symbols.
    places: Vec<(u32, Place)>,
}

/// Where a firm's book has the account of one symbol.
#[derive(Debug, Clone, Copy)]
pub(super) struct Place(u32);

/// What a trade moves.
#[derive(Clone, Copy)]
pub(super) struct Amounts {
    pub cost: u64,
    pub qty: u64,
}

impl FirmBook {
    pub(super) fn opened_with(endowment: impl Iterator<Item = (Asset, u64)>) -> Self {
        let mut book = Self::default();
        for (asset, opening) in endowment {
            match asset {
                Asset::Cash => book.cash.opening = opening,
                Asset::Shares(symbol) => {
                    let Place(place) = book.place_of(symbol);
                    book.shares[place as usize].opening = opening;
                }
            }
        }
        book
    }

    /// Opens an account for the symbol, if there is none.
    pub(super) fn place_of(&mut self, symbol: u32) -> Place {
        let found = self.places.binary_search_by_key(&symbol, |&(symbol, _)| symbol);
        let index = found.unwrap_or_else(|index| {
            self.places.insert(index, (symbol, Place(self.shares.len() as u32)));
            self.shares.push(Account::default());
            index
        });
        self.places[index].1
    }

    /// Records the buyer's side of a trade, and returns the account that it pays from.
    pub(super) fn buy(
        &mut self,
        Place(place): Place,
        moved: Amounts,
        end: Option<End>,
    ) -> &Account {
        let shares = &mut self.shares[place as usize];
        shares.incoming.record(moved.qty, end);
        shares.paid.record(moved.cost, end);
        self.cash.outgoing.record(moved.cost, end);
        self.legs.record(1, end);
        &self.cash
    }

    /// Records the seller's side, and returns the account that it delivers from.
    pub(super) fn sell(
        &mut self,
        Place(place): Place,
        moved: Amounts,
        end: Option<End>,
    ) -> &Account {
        let shares = &mut self.shares[place as usize];
        shares.outgoing.record(moved.qty, end);
        shares.received.record(moved.cost, end);
        self.cash.incoming.record(moved.cost, end);
        self.legs.record(1, end);
        shares
    }

    pub(super) fn cash(&self) -> &Account {
        &self.cash
    }

    pub(super) fn legs(&self) -> &Flow {
        &self.legs
    }

    pub(super) fn shares_at(&self, Place(place): Place) -> &Account {
        &self.shares[place as usize]
    }

    /// Every account of shares, with its symbol and place.
    pub(super) fn shares(&self) -> impl Iterator<Item = (u32, Place, &Account)> {
        self.places.iter().map(|&(symbol, place)| (symbol, place, self.shares_at(place)))
    }
}
