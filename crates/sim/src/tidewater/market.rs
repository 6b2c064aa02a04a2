//! Trades between a few firms, which are often short of cash or shares.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::amount;
use crate::{Action, Aftermath, Call, Chance, Workload};

const SYMBOL: &str = "ACME";

/// Settles trades, and checks that the books moved by exactly those that were reported settled.
#[derive(Default)]
pub struct Market {
    /// What each firm opened with.
    firms: BTreeMap<String, Account>,
    contracts: Vec<Contract>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct Account {
    cash: i64,
    shares: i64,
}

#[derive(Clone)]
struct Contract {
    id: String,
    buyer: String,
    seller: String,
}

impl Workload for Market {
    fn set_up(&mut self, chance: &mut Chance) -> Vec<Call> {
        let firms: Vec<String> = (0..chance.between(2..=5)).map(|n| format!("f{n}")).collect();
        let mut calls = Vec::new();
        for firm in &firms {
            let (cash, shares) = (chance.scale(20..=5_000) as i64, chance.scale(4..=500) as i64);
            self.firms.insert(firm.clone(), Account { cash, shares });
            let opening = json!({"cash": cash, "holdings": {SYMBOL: shares}});
            calls.push(Call::new("firm", firm, "open", opening));
        }
        for id in (0..chance.between(2..=6)).map(|n| format!("c{n}")) {
            let buyer = chance.pick(&firms);
            let seller =
                if chance.one_in(10) { "never-opened".to_owned() } else { chance.pick(&firms) };
            let terms = json!({"buyer": buyer, "seller": seller, "symbol": SYMBOL});
            calls.push(Call::new("contract", &id, "open", terms));
            self.contracts.push(Contract { id, buyer, seller });
        }
        calls
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let contract = chance.pick(&self.contracts);
        match chance.between(1..=10) {
            1..=3 => Action::Read(balance(&chance.pick(&[contract.buyer, contract.seller]))),
            4 => Action::Read(summary(&contract.id)),
            _ => {
                let trade = json!({"qty": chance.between(1..=5), "price": chance.between(1..=12)});
                Action::Call(Call::new("contract", &contract.id, "settle", trade))
            }
        }
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut books = self.firms.clone();
        for Contract { id, buyer, seller } in &self.contracts {
            let (mut count, mut shares, mut cash) = (0, 0, 0);
            for (call, result) in aftermath.returned("settle") {
                if call.actor.id == *id && result["status"] == "settled" {
                    count += 1;
                    shares += amount(&call.argument["qty"]);
                    cash += amount(&call.argument["qty"]) * amount(&call.argument["price"]);
                }
            }
            for (firm, sign) in [(buyer, 1), (seller, -1)] {
                let Some(account) = books.get_mut(firm) else {
                    assert_eq!(count, 0, "contract/{id} settles with a firm that is not open");
                    continue;
                };
                account.cash -= sign * cash;
                account.shares += sign * shares;
            }
            let summary = aftermath.read(&summary(id));
            let counted = (amount(&summary["settled_count"]), amount(&summary["settled_qty"]));
            assert_eq!(counted, (count, shares), "contract/{id} counts other trades than settled");
        }
        for (firm, expected) in books {
            let balance = aftermath.read(&balance(&firm));
            let shares = balance["holdings"].get(SYMBOL).map_or(0, amount);
            let found = Account { cash: amount(&balance["cash"]), shares };
            assert_eq!(found, expected, "firm/{firm} did not move by the trades that settled");
            assert_eq!(balance["open_holds"], 0, "firm/{firm} is left with a hold");
        }
    }
}

pub fn balance(firm: &str) -> Call {
    Call::new("firm", firm, "balance", Value::Null)
}

fn summary(contract: &str) -> Call {
    Call::new("contract", contract, "summary", Value::Null)
}
