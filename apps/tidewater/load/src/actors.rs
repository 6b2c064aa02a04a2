//! Tidewater's actors as a client sees them: the requests that they take, and their results.
//!
//! These are written from the public interface and share no code with the actors, so that a mistake
//! there cannot agree with itself here.

use std::collections::BTreeMap;

use crank_client::Request;
use serde::{Deserialize, Serialize};
use serde_json::json;

/// The argument of `contract.settle`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trade {
    /// How many shares the seller delivers.
    pub qty: u64,
    /// What the buyer pays for each.
    pub price: u64,
}

/// The result of `contract.settle`.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Settlement {
    /// Whether cash and shares moved.
    pub status: Status,
    /// Why not.
    pub reason: Option<String>,
}

/// How a settlement ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Both legs moved.
    Settled,
    /// Neither did.
    Rejected,
}

/// The result of `firm.balance`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Its cash, held or not.
    pub cash: u64,
    /// Its shares by symbol, held or not.
    pub holdings: BTreeMap<String, u64>,
    /// How many holds are open.
    pub open_holds: u64,
    /// How many notices it has had.
    pub notices: u64,
    /// How many of those were not their drill's next.
    pub notices_out_of_order: u64,
}

/// The result of `contract.summary`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The firm that pays.
    pub buyer: String,
    /// The firm that delivers.
    pub seller: String,
    /// What is delivered.
    pub symbol: String,
    /// How many trades have settled.
    pub settled_count: u64,
    /// Their total quantity.
    pub settled_qty: u64,
}

/// Opens a firm.
pub fn open_firm(firm: &str, cash: u64, holdings: &BTreeMap<String, u64>) -> Request {
    call("firm", firm, "open", &json!({"cash": cash, "holdings": holdings}))
}

/// Reads a firm's [`Balance`].
pub fn balance(firm: impl Into<String>) -> Request {
    Request::view("firm", firm, "balance")
}

/// Reads a firm's cash, which is a number.
pub fn cash(firm: impl Into<String>) -> Request {
    Request::view("firm", firm, "cash")
}

/// Opens a contract.
pub fn open_contract(contract: &str, buyer: &str, seller: &str, symbol: &str) -> Request {
    #[derive(Serialize)]
    struct Terms<'a> {
        buyer: &'a str,
        seller: &'a str,
        symbol: &'a str,
    }
    call("contract", contract, "open", &Terms { buyer, seller, symbol })
}

/// Settles a trade, giving a [`Settlement`].
pub fn settle(contract: impl Into<String>, trade: Trade) -> Request {
    call("contract", contract, "settle", &trade)
}

/// Reads a contract's [`Summary`].
pub fn summary(contract: impl Into<String>) -> Request {
    Request::view("contract", contract, "summary")
}

/// Has a drill call the first drill on a path, which calls the next, and so on.
pub fn relay(drill: &str, path: &[String], forward: bool) -> Request {
    call("drill", drill, "relay", &json!({"path": path, "forward": forward}))
}

/// Has a drill send numbered notices to a firm, each costing it `spin` loop turns.
pub fn flood(drill: &str, firm: &str, count: u64, spin: u64) -> Request {
    call("drill", drill, "flood", &json!({"firm": firm, "count": count, "spin": spin}))
}

fn call(actor_type: &str, id: impl Into<String>, method: &str, args: &impl Serialize) -> Request {
    Request::call(actor_type, id, method).args(args).expect("these arguments are plain data")
}
