//! The bounds are as tight as they claim to be, and no tighter.

use super::{Books, Chains, End};
use crate::actors::{Balance, Summary, Trade};
use crate::market::{Asset, Market, symbol_name};
use crate::skew::Skew;

const TRADE: Trade = Trade { qty: 3, price: 10 };

/// Four firms: 0 and 1 have plenty, 2 is short of shares and 3 of cash.
fn market() -> Market {
    Market::new("test".to_owned(), 1, 4, 200, Skew::Uniform)
}

fn contract_between(market: &Market, buyer: u32, seller: u32) -> u32 {
    let sides = |contract| (market.terms(contract).buyer, market.terms(contract).seller);
    (0..market.contracts()).find(|&contract| sides(contract) == (buyer, seller)).unwrap()
}

fn opening_balance(market: &Market, firm: u32) -> Balance {
    let mut balance = Balance::default();
    for (asset, amount) in market.endowment(firm) {
        match asset {
            Asset::Cash => balance.cash = amount,
            Asset::Shares(symbol) => drop(balance.holdings.insert(symbol_name(symbol), amount)),
        }
    }
    balance
}

fn summary(market: &Market, contract: u32, settled_count: u64, settled_qty: u64) -> Summary {
    let terms = market.terms(contract);
    let (buyer, seller) = (market.firm_id(terms.buyer), market.firm_id(terms.seller));
    Summary { buyer, seller, symbol: symbol_name(terms.symbol), settled_count, settled_qty }
}

#[test]
fn a_balance_may_or_may_not_show_a_trade_only_while_they_overlap() {
    let market = market();
    let (books, contract) = (Books::new(&market, true), contract_between(&market, 0, 1));
    let unpaid = opening_balance(&market, 0);
    let holding = Balance { open_holds: 1, ..unpaid.clone() };
    let mut paid = Balance { cash: unpaid.cash - 30, ..unpaid.clone() };
    *paid.holdings.get_mut(&symbol_name(market.terms(contract).symbol)).unwrap() += 3;
    let passes = |before| {
        [&unpaid, &holding, &paid].map(|read| books.check_balance(0, before, read).is_ok())
    };

    let at_first = books.firm(0);
    assert_eq!(passes(&at_first), [true, false, false]);
    books.end(books.offer(contract, TRADE), End::Settled).unwrap();
    assert_eq!(passes(&at_first), [true, true, true]);
    let at_last = books.firm(0);
    assert_eq!(passes(&at_last), [false, false, true]);
}

#[test]
fn a_balance_shows_both_halves_of_a_leg_in_flight_or_neither() {
    let market = market();
    let (books, contract) = (Books::new(&market, true), contract_between(&market, 0, 1));
    let (before, _in_flight) = ([0, 1].map(|firm| books.firm(firm)), books.offer(contract, TRADE));
    for (firm, sign) in [(0, 1), (1, -1)] {
        let passes = |(cash, shares): (i64, i64)| {
            let mut read = opening_balance(&market, firm);
            read.cash = read.cash.wrapping_add_signed(-sign * cash);
            let held = read.holdings.get_mut(&symbol_name(market.terms(contract).symbol)).unwrap();
            *held = held.wrapping_add_signed(sign * shares);
            books.check_balance(firm, &before[firm as usize], &read).is_ok()
        };
        assert_eq!([(0, 0), (30, 3), (30, 0), (0, 3)].map(passes), [true, true, false, false]);
    }
}

#[test]
fn a_summary_shows_whole_trades_and_never_goes_back() {
    let market = market();
    let (books, contract) = (Books::new(&market, true), contract_between(&market, 0, 1));
    let passes = |count, qty| {
        let read = summary(&market, contract, count, qty);
        books.check_summary(contract, &books.contract(contract), &read).is_ok()
    };
    let _in_flight = books.offer(contract, TRADE);
    assert!(!passes(0, 3) && !passes(1, 2) && !passes(1, 4) && !passes(2, 6));
    assert!(passes(0, 0) && passes(1, 3));
    assert!(!passes(0, 0), "an earlier read has shown the trade");
}

#[test]
fn a_rejection_needs_a_side_that_can_have_been_short() {
    let market = market();
    let (books, contract) = (Books::new(&market, true), contract_between(&market, 3, 0));
    let all_its_cash = Trade { qty: 1, price: opening_balance(&market, 3).cash };
    assert!(books.end(books.offer(contract, all_its_cash), End::Rejected).is_err());

    // Two trades that overlap can each be turned away by the other's hold.
    let both = [books.offer(contract, all_its_cash), books.offer(contract, all_its_cash)];
    assert!(both.into_iter().all(|offer| books.end(offer, End::Rejected).is_ok()));

    assert!(books.end(books.offer(contract, all_its_cash), End::Settled).is_ok());
    assert!(books.end(books.offer(contract, TRADE), End::Rejected).is_ok());
    assert!(books.end(books.offer(contract, TRADE), End::Settled).is_err());
}

#[test]
fn a_batch_has_one_hash() {
    let answer = |batch: u64, hash: &str| {
        let json = serde_json::json!({"request": "r", "kernel": 3, "batch": batch, "hash": hash});
        serde_json::from_str(&json.to_string()).unwrap()
    };
    let chains = Chains::new();
    let mark = Some(chains.mark(3));
    assert!(chains.check_call(mark, &answer(8, "aa")).is_ok());
    assert!(chains.check_call(mark, &answer(7, "bb")).is_ok(), "the calls overlapped");
    assert!(chains.check_call(mark, &answer(8, "aa")).is_ok());
    assert!(chains.check_call(mark, &answer(8, "cc")).is_err());
}
