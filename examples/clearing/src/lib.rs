//! A clearing house: credit limits, frozen accounts, lots, fees, amendments, busts and netting.
//!
//! ```text
//! curl -d '{"cash": 1000, "limit": 500}' localhost:7401/v1/actors/account/ada/open
//! curl -d '{"cash": 0, "limit": 0, "holdings": {"ACME": 20}}' localhost:7401/v1/actors/account/bob/open
//! curl -d '{"buyer": "ada", "seller": "bob", "symbol": "ACME", "qty": 5, "price": 100}' localhost:7401/v1/actors/trade/t1/execute
//! curl -d '{"qty": 4, "price": 90}' localhost:7401/v1/actors/trade/t1/amend
//! curl -X POST localhost:7401/v1/actors/trade/t1/bust
//! curl localhost:7401/v1/actors/account/ada/statement
//! ```
//!
//! Every method is a transaction, and money is kept in plain fields. If one account refuses, no other has changed, so there
//! is no line here for undoing, locking or retrying. `example-loads clearing` loads it, and checks its books.

mod account;
mod cycle;
mod net;
mod terms;
mod totals;
mod trade;

crankworks::app!("clearing": account::Account, trade::Trade, cycle::Cycle, totals::House, totals::Symbol);
