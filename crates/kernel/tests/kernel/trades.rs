//! Tidewater's rules hold whichever firms are split, and whichever goes first.

use crank_kernel::{Finished, Outcome};
use serde_json::{Value, json};

use crate::cluster::{Cluster, encode};
use crate::exchange::{Books, verdict};
use crate::fate::Fate;
use crate::network::Weather::Calm;

const MAX: i64 = i64::MAX;

/// The buyer lives on kernel 1, and the seller on kernel 2.
#[derive(Debug, Clone, Copy)]
struct Layout {
    is_split: [bool; 2],
    contract_on: usize,
}

struct Pair {
    firms: [String; 2],
    contract: String,
}

fn layouts() -> impl Iterator<Item = Layout> {
    let splits = [[false, false], [false, true], [true, false], [true, true]].into_iter();
    splits.flat_map(|is_split| (0..3).map(move |contract_on| Layout { is_split, contract_on }))
}

impl Layout {
    fn open(self, cluster: &mut Cluster, openings: [(i64, i64); 2]) -> Pair {
        println!("{self:?}, {openings:?}");
        let firms = [0, 1].map(|it| cluster.open_firm(it + 1, openings[it], self.is_split[it]));
        Pair { contract: cluster.open_contract(self.contract_on, &firms[0], &firms[1]), firms }
    }

    /// 0 for the buyer, and 1 for the seller.
    fn first(self) -> usize {
        let rank =
            |it: usize| (self.is_split[it], !self.is_split[it] && self.contract_on != it + 1);
        usize::from(rank(1) < rank(0))
    }
}

impl Pair {
    fn books(&self, cluster: &Cluster) -> [Books; 2] {
        self.firms.each_ref().map(|firm| cluster.books(firm))
    }

    /// What the given principal hears, with the firms' ids replaced by their roles.
    fn trade_as(&self, cluster: &mut Cluster, principal: &str, qty: i64, price: i64) -> String {
        let trade = encode(&json!({"qty": qty, "price": price}));
        let mut request = cluster.request(&self.contract, "settle", trade);
        request.change(|it| it.principal = principal.into());
        let [buyer, seller] = self.firms.each_ref().map(|id| format!("firm/{id}"));
        verdict(&cluster.send(request)).replace(&buyer, "buyer").replace(&seller, "seller")
    }
}

#[test]
fn a_trade_is_rejected_exactly_when_a_whole_firm_is_short_or_would_overflow() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    for layout in layouts() {
        for (openings, reason) in [
            ([(600, 0), (0, 60)], "settled"),
            ([(600, MAX - 60), (MAX - 600, 60)], "settled"),
            ([(599, 0), (0, 60)], "buyer is short of cash"),
            ([(600, 0), (0, 59)], "seller is short of ACME"),
            ([(600, MAX - 59), (0, 60)], "buyer's ACME would overflow"),
            ([(600, 0), (MAX - 599, 60)], "seller's cash would overflow"),
        ] {
            let pair = layout.open(&mut cluster, openings);
            assert_eq!(pair.trade_as(&mut cluster, "exchange", 60, 10), reason);
            let moved = i64::from(reason == "settled");
            let after =
                |it: usize, by: i64| (openings[it].0 - 600 * by, openings[it].1 + 60 * by, 0);
            assert_eq!(pair.books(&cluster), [after(0, moved), after(1, -moved)]);
        }

        // All that there can be, which takes every branch's room.
        let pair = layout.open(&mut cluster, [(MAX, 0), (0, MAX)]);
        assert_eq!(cluster.trade(&pair.contract, 0, 1), "qty is 0");
        assert_eq!(cluster.trade(&pair.contract, MAX, 2), "qty x price would overflow");
        assert_eq!(cluster.trade(&pair.contract, MAX, 1), "settled");
        assert_eq!(pair.books(&cluster), [(0, MAX, 0), (MAX, 0, 0)]);
        assert!(cluster.trade(&pair.contract, 1, 0).contains("settled_qty would overflow"));
    }
    cluster.assert_no_incidents();
}

#[test]
fn a_self_trade_needs_the_cash_and_the_shares_and_moves_nothing() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    for (is_split, kernel) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let firm = cluster.open_firm(1, (600, 60), is_split);
        let contract = cluster.open_contract(kernel, &firm, &firm);
        for (qty, price, ending) in
            [(1, 1, "settled"), (60, 10, "settled"), (61, 0, "of ACME"), (1, 601, "of cash")]
        {
            assert!(cluster.trade(&contract, qty, price).ends_with(ending));
            assert_eq!(cluster.books(&firm), (600, 60, 0));
        }
        assert_eq!(cluster.view::<Value>(&contract, "summary", &())["settled_qty"], 61);

        let full = cluster.open_firm(1, (MAX, MAX), is_split);
        let contract = cluster.open_contract(kernel, &full, &full);
        assert_eq!(cluster.trade(&contract, MAX, 1), "settled");
    }
}

#[test]
fn a_firm_that_is_not_open_is_rejected_and_stays_unopened() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let ghost = cluster.id_on(2, "firm", "ghost");
    for is_split in [false, true] {
        let firm = cluster.open_firm(1, (100, 100), is_split);
        for kernel in 0..3 {
            for (buyer, seller) in [(&firm, &ghost), (&ghost, &firm), (&ghost, &ghost)] {
                let contract = cluster.open_contract(kernel, buyer, seller);
                assert_eq!(cluster.trade(&contract, 1, 0), format!("firm/{ghost} does not exist"));
                assert_eq!(cluster.books(&firm), (100, 100, 0));
            }
        }
    }
    cluster.call(&format!("firm/{ghost}"), "open", &json!({"cash": 1})).bytes();
    assert_eq!(cluster.books(&ghost), (1, 0, 0));
}

#[test]
fn a_firm_that_offers_what_it_cannot_pay_learns_nothing_of_the_other() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    for layout in layouts() {
        for (asker, reason) in [(0, "buyer is short of cash"), (1, "seller is short of ACME")] {
            for other in [(0, 0), (1000, 1000), (MAX, MAX)] {
                let mut openings = [other; 2];
                openings[asker] = (5, 5);
                let pair = layout.open(&mut cluster, openings);
                let principal = format!("firm/{}", pair.firms[asker]);
                assert_eq!(pair.trade_as(&mut cluster, &principal, 10, 1), reason);
                assert_eq!(pair.books(&cluster), openings.map(|(cash, shares)| (cash, shares, 0)));
            }
        }
    }
}

#[test]
fn a_firm_is_not_told_why_the_other_refuses() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    for layout in layouts() {
        // The first of each pair is short of what it must give. The second has no room for what it would get.
        for (asker, others, reason) in [
            (0, [(0, 0), (MAX, 0)], "seller cannot make its side of the trade"),
            (1, [(0, 0), (10, MAX)], "buyer cannot make its side of the trade"),
        ] {
            for other in others {
                let mut openings = [other; 2];
                openings[asker] = (50, 50);
                let pair = layout.open(&mut cluster, openings);
                let principal = format!("firm/{}", pair.firms[asker]);
                assert_eq!(pair.trade_as(&mut cluster, &principal, 10, 1), reason);
            }
        }
    }
}

/// A home cannot know what its branches have been paid, so it recalls their rights however large the demand is.
#[test]
fn a_refusal_takes_the_same_steps_however_much_the_other_firm_has() {
    for contract_on in 0..3 {
        let steps = |(cash, price)| {
            let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
            let layout = Layout { is_split: [true, false], contract_on };
            let pair = layout.open(&mut cluster, [(cash, 0), (0, 10)]);
            [(); 3].map(|()| {
                cluster.drain();
                let before = (cluster.outputs().count(), cluster.deliveries());
                let said =
                    pair.trade_as(&mut cluster, &format!("firm/{}", pair.firms[1]), 1, price);
                assert_eq!(said, "buyer cannot make its side of the trade");
                (cluster.outputs().count() - before.0, cluster.deliveries() - before.1)
            })
        };
        let cases = [(0, 5), (1 << 20, (1 << 20) + 1), (1 << 20, 1 << 40), (1 << 39, 1 << 40)];
        let cases = cases.map(steps);
        assert_eq!(cases, [cases[0]; 4]);
    }
}

/// Otherwise a small trade beside it would show whether the other firm could hold that much.
#[test]
fn an_offer_that_a_firm_cannot_cover_holds_nothing_of_the_others() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let layout = Layout { is_split: [false; 2], contract_on: 1 };
    let pair = layout.open(&mut cluster, [(1000, 0), (0, 1)]);
    let offer = |cluster: &mut Cluster, qty: i64, price: i64| {
        let trade = encode(&json!({"qty": qty, "price": price}));
        let mut request = cluster.request(&pair.contract, "settle", trade);
        request.change(|it| it.principal = format!("firm/{}", pair.firms[1]));
        request
    };
    let (large, small) = (offer(&mut cluster, 2, 500), offer(&mut cluster, 1, 1));
    cluster.submit(large);
    assert_eq!(verdict(&cluster.send(small)), "settled");
}

/// A price of 2 traps the first firm in the crank of its hold, which is no choice of that firm's.
#[test]
fn a_broken_hold_fails_the_trade_cleanly_even_if_the_other_firm_is_not_open() {
    let mut cluster = Cluster::new(1, &["traps"], Calm, 0);
    let firm = cluster.open_firm(0, (10, 0), false);
    let contract = cluster.open_contract(0, &firm, "ghost");
    let ticket = cluster.offer(&contract, 1, 2);
    assert!(cluster.wait(ticket).failure().message.contains("trap 1"));
    assert_eq!(cluster.books(&firm), (10, 0, 0));
}

/// A bit of the price sets off each trap: 1 in the contract, 2 in the first firm after its hold, 4 in the second
/// after its decision, 8 and 16 in the first before and after it ends its hold, and 32 in the contract again.
#[test]
fn a_trap_never_releases_a_hold_after_a_yes_and_is_failed_only_if_nothing_changed() {
    let mut cluster = Cluster::new(3, &["traps"], Calm, 0);
    let mut stalls_after_a_yes = 0;
    for layout in layouts().filter(|it| it.contract_on > 0) {
        let (first, second) = (layout.first(), 1 - layout.first());
        for traps in [0, 1, 2, 4, 8, 16, 32, 4 + 8, 4 + 16, 4 + 32] {
            let price = 64 + traps;
            // A branch has enough; it must ask its home; the second firm says no.
            for (wealth, says_yes) in [(100, true), (1, true), (1, false)] {
                let mut openings = [(price * wealth, 0), (0, wealth)];
                openings[second] = if says_yes { openings[second] } else { (0, 0) };
                let pair = layout.open(&mut cluster, openings);
                let before = pair.books(&cluster);
                let ticket = cluster.offer(&pair.contract, 1, price);
                let Fate::Finished(Finished { outcome, .. }) = cluster.wait(ticket) else {
                    panic!()
                };
                cluster.drain();

                let after = pair.books(&cluster);
                let has_moved = [0, 1].map(|it| after[it].0 != before[it].0);
                let story = format!("traps {traps}: {outcome:?}, {before:?} became {after:?}");
                assert!(has_moved[second] || !has_moved[first], "{story}");
                assert!(!has_moved[second] || has_moved[first] || after[first].2 == 1, "{story}");
                let is_clean = traps == 1 || (matches!(traps, 2 | 4) && wealth == 100);
                match outcome {
                    Outcome::Returned(_) => {
                        assert!(traps == 0 && has_moved == [says_yes; 2], "{story}");
                    }
                    Outcome::Failed(_) | Outcome::Compensated(_) => {
                        assert!(traps > 0 && after == before, "{story}");
                        // The contract has all its room again.
                        assert!(
                            cluster.trade(&pair.contract, MAX, 0).contains("is short"),
                            "{story}"
                        );
                    }
                    _ => {
                        assert!(traps > 0 && !is_clean, "{story}");
                        stalls_after_a_yes += u32::from(has_moved[second] && !has_moved[first]);
                    }
                }
            }
        }
    }
    assert!(stalls_after_a_yes > 0);
}
