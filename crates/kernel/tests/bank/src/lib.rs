//! Actors that move money and then fail, for the kernel's tests of undo.

mod card;
mod debtor;
mod gate;
mod jug;
mod ledger;
mod purse;
mod shop;
mod till;
mod vault;
mod wallet;

use card::Card;
use debtor::Debtor;
use gate::Gate;
use jug::Jug;
pub use ledger::{End, Ledger, Op, Target};
use purse::Purse;
use shop::Shop;
use till::Till;
use vault::Vault;
use wallet::Wallet;

crankworks::app!("bank": Ledger, Shop, Wallet, Gate, Vault, Jug, Card, Debtor, Purse, Till);
