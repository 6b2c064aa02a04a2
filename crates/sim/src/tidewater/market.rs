//! Trades between a few firms, which are split and merged meanwhile.

use std::collections::BTreeMap;

use crank_kernel::{ActorId, Outcome};
use serde_json::{Value, json};

use super::amount;
use super::books::{Amounts, Books, CASH, Leg, SHARES, Verdict};
use crate::{Action, Aftermath, Call, Chance, Ended, OutageCalls, Workload};

const SYMBOL: &str = "ACME";
const NEVER_OPENED: &str = "never-opened";

/// The only reasons for which a split or a merge may fail.
const OBJECTIONS: [&str; 3] = ["is already split", "is not split", "in the middle of a merge"];

/// Settles trades, and checks every outcome, every read and the final books.
pub struct Market {
    funding: Funding,
    /// What each firm opened with.
    firms: BTreeMap<String, Amounts>,
    contracts: Vec<Contract>,
    /// With exact funding, the trades that have yet to be sent.
    planned: Vec<Call>,
    /// The odds that an action is a split or a merge by hand.
    split_odds: f64,
    /// A market that acts in place of the trades that this one has run out of.
    reserve: Option<Box<Market>>,
}

/// How much the firms open with.
#[derive(Clone, Copy, PartialEq)]
pub enum Funding {
    /// They are often short, or have so much that they would overflow.
    Thin,
    /// Each has just what its trades will take, so no rejection can be explained.
    Exact,
}

#[derive(Clone)]
struct Contract {
    id: String,
    buyer: String,
    seller: String,
}

impl Market {
    pub fn new(funding: Funding) -> Self {
        let (firms, contracts, planned) = Default::default();
        Self { funding, firms, contracts, planned, split_odds: 0.0, reserve: None }
    }

    /// A market with exact funding, and a thin one that goes on trading once those funds are spent.
    pub fn exact_then_thin() -> Self {
        Self { reserve: Some(Box::new(Self::new(Funding::Thin))), ..Self::new(Funding::Exact) }
    }

    fn draw_contracts(&self, chance: &mut Chance, firms: &[String]) -> Vec<Contract> {
        // Only a firm that never gains an asset runs out of it for good.
        let is_one_way = chance.one_in(2);
        let (buyers, sellers) =
            if is_one_way { firms.split_at(firms.len() / 2) } else { (firms, firms) };
        let draw = |number| {
            let (buyer, mut seller) = (chance.pick(buyers), chance.pick(sellers));
            if self.funding == Funding::Thin && chance.one_in(10) {
                seller = NEVER_OPENED.to_owned();
            }
            let name = format!("{}c{number}", firms[0]);
            let ids = [format!("{buyer}:{name}"), format!("{seller}:{name}"), name.clone(), name];
            Contract { id: chance.pick(&ids), buyer, seller }
        };
        (0..2 * firms.len()).map(draw).collect()
    }

    /// Plans all trades, and gives each firm what they take from it.
    fn fund_exactly(&mut self, chance: &mut Chance) {
        for _ in 0..chance.scale(6..=100) {
            let contract = chance.pick(&self.contracts);
            let trade = draw_trade(chance, &contract.id);
            for (firm, opening) in &mut self.firms {
                let needs = contract.needs(firm, &trade).unwrap_or_default();
                *opening = [CASH, SHARES].map(|asset| opening[asset] - needs[asset].min(0));
            }
            self.planned.push(trade);
        }
    }

    fn trade(&mut self, chance: &mut Chance, contract: &str) -> Option<Call> {
        match self.funding {
            Funding::Thin => Some(draw_trade(chance, contract)),
            Funding::Exact => {
                let place = self.planned.iter().position(|trade| trade.actor.id == contract)?;
                Some(self.planned.swap_remove(place))
            }
        }
    }

    fn books(&self, firm: &str, aftermath: &Aftermath<'_>) -> Books {
        let leg = |Ended { call, result, times }: &Ended| {
            let contract = self.contracts.iter().find(|it| it.id == call.actor.id)?;
            let needs = contract.needs(firm, call)?;
            let result = result.as_ref().unwrap_or_else(|why| panic!("{call:?} ended as {why:?}"));
            let verdict = contract.verdict(firm, needs, result);
            let moves = verdict == Verdict::Settled && contract.buyer != contract.seller;
            Some(Leg { needs, made: if moves { needs } else { [0, 0] }, verdict, times: *times })
        };
        let legs = aftermath.ended().iter().filter(|it| it.call.method == "settle").filter_map(leg);
        Books { firm: firm.to_owned(), opening: self.firms[firm], legs: legs.collect() }
    }

    fn check_firm(&self, firm: &str, aftermath: &Aftermath<'_>) {
        let books = self.books(firm, aftermath);
        books.check_verdicts();
        for reading in aftermath.readings().iter().filter(|it| it.view.actor == firm_id(firm)) {
            match &reading.result {
                Some(result) => books.check_reading(reading, &shown(result)),
                None => assert!(!reading.is_linearizable, "an open firm fails {reading:?}"),
            }
        }
        let (balance, closing) = (aftermath.read(&balance(firm)), books.closing());
        assert_eq!(shown(&balance), closing, "firm/{firm} did not move by the trades that settled");
        assert_eq!(balance["open_holds"], 0, "firm/{firm} is left with a hold");
    }
}

impl Workload for Market {
    fn set_up(&mut self, chance: &mut Chance) -> Vec<Call> {
        let letter = if self.funding == Funding::Thin { 't' } else { 'x' };
        let firms: Vec<_> = (0..chance.between(2..=4)).map(|n| format!("{letter}{n}")).collect();
        self.firms = firms.iter().map(|firm| (firm.clone(), [0, 0])).collect();
        self.contracts = self.draw_contracts(chance, &firms);
        self.split_odds = chance.pick(&[0.0, 0.05, 0.15, 0.3]);
        match self.funding {
            Funding::Exact => self.fund_exactly(chance),
            Funding::Thin => self.firms.values_mut().for_each(|opening| {
                *opening = [200..=50_000, 4..=500].map(|range| {
                    let amount = i128::from(chance.scale(range));
                    if chance.one_in(10) { i128::from(i64::MAX) - amount } else { amount }
                });
            }),
        }
        let firms = self.firms.iter().map(|(firm, [cash, shares])| {
            Call::new("firm", firm, "open", json!({"cash": cash, "holdings": {SYMBOL: shares}}))
        });
        let contracts = self.contracts.iter().map(|Contract { id, buyer, seller }| {
            let terms = json!({"buyer": buyer, "seller": seller, "symbol": SYMBOL});
            Call::new("contract", id, "open", terms)
        });
        let reserve = self.reserve.iter_mut().flat_map(|reserve| reserve.set_up(chance));
        firms.chain(contracts).chain(reserve).collect()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let Contract { id, buyer, seller } = chance.pick(&self.contracts);
        let firm = chance.pick(&[buyer, seller]);
        if firm != NEVER_OPENED && chance.odds(self.split_odds) {
            let method = chance.pick(&["split", "split", "merge"]);
            return Action::Call(Call::new("firm", &firm, method, Value::Null));
        }
        match chance.between(1..=12) {
            1 | 2 => Action::Read(balance(&firm)),
            3 => Action::Read(Call::new("firm", &firm, "cash", Value::Null)),
            4 => Action::Read(summary(&id)),
            _ => match (self.trade(chance, &id), &mut self.reserve) {
                (Some(trade), _) => Action::Call(trade),
                (None, Some(reserve)) => reserve.next(chance),
                (None, None) => Action::Read(balance(&firm)),
            },
        }
    }

    fn another(&mut self, chance: &mut Chance, actor: &ActorId) -> Option<Call> {
        if let Some(reserve) = &mut self.reserve
            && reserve.contracts.iter().any(|contract| contract.id == actor.id)
        {
            return reserve.another(chance, actor);
        }
        let is_trade = actor.actor_type == "contract" && chance.one_in(5);
        is_trade.then(|| self.trade(chance, &actor.id))?
    }

    fn calls_for_outage(&self, chance: &mut Chance) -> OutageCalls {
        let stem = format!("o{}", chance.between(0..=u32::MAX.into()));
        let firms = Vec::from_iter((0..6).map(|it| format!("{stem}f{it}")));
        let opening = json!({"cash": 1_000_000_000, "holdings": {SYMBOL: 1_000_000_000}});
        let set_up = firms.iter().map(|it| Call::new("firm", it, "open", opening.clone()));
        let mut all = OutageCalls { set_up: set_up.collect(), calls: Vec::new() };
        for id in (0..24).map(|it| format!("{stem}c{it}")) {
            let [buyer, seller] = [(); 2].map(|()| chance.pick(&firms));
            let terms = json!({"buyer": buyer, "seller": seller, "symbol": SYMBOL});
            all.set_up.push(Call::new("contract", &id, "open", terms));
            all.calls.push((draw_trade(chance, &id), vec![firm_id(&buyer), firm_id(&seller)]));
        }
        all
    }

    fn check_recovered(&self, recovered: &crate::Recovered<'_>) {
        let settled =
            recovered.returned().iter().filter(|(_, result)| result["status"] == "settled");
        for (firm, opening) in &self.firms {
            // Its opening may be lost.
            let Some(balance) = recovered.read(&balance(firm)) else { continue };
            let legs = settled.clone().filter_map(|(call, _)| {
                let contract = self.contracts.iter().find(|it| it.id == call.actor.id)?;
                contract.needs(firm, call).filter(|_| contract.buyer != contract.seller)
            });
            let closing =
                legs.fold(*opening, |sum, leg| [CASH, SHARES].map(|it| sum[it] + leg[it]));
            assert_eq!(
                shown(&balance),
                closing,
                "after a recovery, firm/{firm} did not move by the trades that stand"
            );
            assert_eq!(balance["open_holds"], 0, "a recovery leaves firm/{firm} with a hold");
        }
        self.reserve.iter().for_each(|reserve| reserve.check_recovered(recovered));
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        for Ended { call, result, .. } in aftermath.ended() {
            let is_objection = |outcome: &Outcome| {
                let text = format!("{outcome:?}");
                ["split", "merge"].contains(&call.method.as_str())
                    && OBJECTIONS.iter().any(|objection| text.contains(objection))
            };
            assert!(result.as_ref().err().is_none_or(is_objection), "{call:?} ended as {result:?}");
        }
        for Contract { id, seller, .. } in &self.contracts {
            let trades = aftermath.returned("settle").filter(|(call, _)| call.actor.id == *id);
            let settled = trades.filter(|(_, result)| result["status"] == "settled");
            let (count, shares) = settled.fold((0, 0), |(count, shares), (call, _)| {
                (count + 1, shares + amount(&call.argument["qty"]))
            });
            assert!(count == 0 || seller != NEVER_OPENED, "contract/{id} settles with no seller");
            let summary = aftermath.read(&summary(id));
            let counted = (amount(&summary["settled_count"]), amount(&summary["settled_qty"]));
            assert_eq!(counted, (count, shares), "contract/{id} counts other trades than settled");
        }
        self.firms.keys().for_each(|firm| self.check_firm(firm, aftermath));
        self.reserve.iter().for_each(|reserve| reserve.check(aftermath));
    }
}

impl Contract {
    /// What a firm must afford for a trade, if it is a party. One that trades with itself needs both assets.
    fn needs(&self, firm: &str, trade: &Call) -> Option<Amounts> {
        let [qty, price] = ["qty", "price"].map(|name| i128::from(amount(&trade.argument[name])));
        match (self.buyer == firm, self.seller == firm) {
            (true, true) => Some([-qty * price, -qty]),
            (true, false) => Some([-qty * price, qty]),
            (false, true) => Some([qty * price, -qty]),
            (false, false) => None,
        }
    }

    /// Reads an outcome. A rejection must name a party, and something that the trade could run into.
    fn verdict(&self, firm: &str, needs: Amounts, outcome: &Value) -> Verdict {
        if outcome["status"] == "settled" {
            return Verdict::Settled;
        }
        let reason = outcome["reason"].as_str().unwrap_or_default();
        for (asset, name) in [(CASH, "cash"), (SHARES, SYMBOL)] {
            let own = match needs[asset] < 0 {
                true => format!("firm/{firm} is short of {name}"),
                false => format!("firm/{firm}'s {name} would overflow"),
            };
            if reason == own {
                return Verdict::Refused(asset);
            }
        }
        // The other firm's own books check the rest of such a reason.
        let other = if self.buyer == firm { &self.seller } else { &self.buyer };
        let is_others = other != firm && reason.starts_with(&format!("firm/{other}"));
        assert!(is_others, "contract/{} rejects a trade without cause: {reason}", self.id);
        Verdict::RefusedByOther
    }
}

/// Prices differ widely, so that few sets of trades have the same sum.
fn draw_trade(chance: &mut Chance, contract: &str) -> Call {
    let trade = json!({"qty": chance.between(1..=5), "price": chance.between(1..=120)});
    Call::new("contract", contract, "settle", trade)
}

/// The amounts in the result of `cash` or of `balance`.
fn shown(result: &Value) -> Vec<i128> {
    if result.is_number() {
        return vec![amount(result).into()];
    }
    vec![amount(&result["cash"]).into(), result["holdings"].get(SYMBOL).map_or(0, amount).into()]
}

fn firm_id(firm: &str) -> ActorId {
    ActorId::new("firm", firm)
}

pub fn balance(firm: &str) -> Call {
    Call::new("firm", firm, "balance", Value::Null)
}

fn summary(contract: &str) -> Call {
    Call::new("contract", contract, "summary", Value::Null)
}
