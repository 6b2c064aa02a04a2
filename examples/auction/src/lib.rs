//! Auctions that close by a timer, and wallets to bid from.
//!
//! ```text
//! curl -d 100 localhost:7401/v1/actors/wallet/ann/deposit
//! curl -d '{"seller": "sam", "seconds": 60}' localhost:7401/v1/actors/auction/vase/open
//! curl -d '{"bidder": "ann", "amount": 30}' localhost:7401/v1/actors/auction/vase/bid
//! curl localhost:7401/v1/actors/auction/vase/standing
//! ```
//!
//! A bid's money is held in its wallet for as long as it is the best, and goes to the seller when time is up.
//! Anyone may bid from any wallet: `docs/guide/sdk.md` shows how to check who is calling.

mod auction;
mod wallet;

crankworks::app!("auction": auction::Auction, wallet::Wallet);
