//! A round with thin funds and a split buyer, after the good record's, and lies about that.
//!
//! The buyer can pay for two of the cheapest trades. It has its home on kernel 0, and a branch there and on kernel 1.

use super::*;

/// Its digits give the buyer the least cash, and firm 2 enough to buy from it.
const THIN: Round = Round { number: 1 << 12, funding: Funding::Thin };
/// The buyer of `CONTRACT` sells under this one.
const SALE: Actor = Actor::Contract(2);
const END: u64 = 40;

fn rejected(key: u32, batch: u64, asset: &str) -> Reply {
    let firm = THIN.address(if asset == "cash" { BUYER } else { SELLER }).1;
    let reason = format!("firm/{firm} is short of {asset}");
    ended(key, batch, json!({"status": "rejected", "reason": reason}))
}

fn failed(key: u32, batch: u64) -> Reply {
    Reply::Ended(receipt(key, batch), Err("failed".into()))
}

/// It is a combined read if it has a batch for kernel 1.
fn shown(actor: Actor, batch: u64, branch: Option<u64>, purchases: u64, sales: u64) -> Reply {
    let of = |contract, trades| if market::parties(contract).contains(&actor) { trades } else { 0 };
    let sight = Sight { trades: [of(0, purchases), 0, of(2, sales), 0], ..Sight::default() };
    let both = |other| vec![Position { kernel: 0, batch }, Position { kernel: 1, batch: other }];
    let batches = branch.map(both).unwrap_or_default();
    Reply::Seen { kernel: 0, batch, batches, view: THIN.view(actor, sight) }
}

impl Record {
    pub(super) fn add_split_round(&mut self) {
        use Action::*;
        self.thin(40_000, BUYER, Split, 1, ended(1, 10, Value::Null));
        self.thin(40_010, BUYER, Split, 2, failed(2, 11));
        self.thin(40_020, CONTRACT, Settle(0), 3, settled(3, 12));
        self.combined(40_030, shown(BUYER, 12, Some(5), 0b1, 0));
        self.thin(40_040, CONTRACT, Settle(1), 4, rejected(4, 14, "cash"));
        self.thin(40_050, SALE, Settle(1), 5, settled(5, 16));
        self.thin(40_060, CONTRACT, Settle(2), 6, settled(6, 18));
        self.combined(40_070, shown(BUYER, 18, Some(7), 0b101, 0b10));
        self.thin(40_080, BUYER, Merge, 7, ended(7, 20, Value::Null));
        let rounds = vec![THIN];
        self.0.push(Entry::KernelsDown { from: at(40_045), until: at(40_068), rounds });
        for (ms, actor) in (50_000..).zip(market::bookkeepers()) {
            self.push(ms, Request::read(THIN, actor, None), shown(actor, END, None, 0b101, 0b10));
        }

        self.0[0] = Entry::Groups(vec![vec![1, 2, 3]; 2]);
        for (kernel, batch) in (10..=END).map(|batch| (0, batch)).chain([(1, 7)]) {
            self.0.extend((1..=3).map(|node| Entry::Hash {
                node,
                kernel,
                batch,
                hash: hash(batch),
            }));
        }
        for (kernel, batch) in [(0, 20), (0, END), (1, 7)] {
            self.0.push(Entry::Replayed { kernel, batch, hash: hash(batch) });
        }
    }

    fn thin(&mut self, ms: i64, actor: Actor, action: Action, key: u32, reply: Reply) {
        let request = Request { round: THIN, actor, action, key: Some(key), until_saved: false };
        self.push(ms, request, reply);
    }

    fn combined(&mut self, ms: i64, reply: Reply) {
        self.push(ms, Request::read(THIN, BUYER, None), reply);
    }
}

#[track_caller]
fn breaks(checks: &[Check], doctor: impl FnOnce(&mut Record)) {
    super::breaks(checks, |record| {
        record.add_split_round();
        doctor(record);
    });
}

#[test]
fn a_rejection_that_the_firm_could_have_paid_for() {
    let offer = |it: &mut Record, ms, batch, asset| {
        it.thin(ms, CONTRACT, Action::Settle(3), 8, rejected(8, batch, asset));
    };
    breaks(&[Rejections], |it| {
        offer(it, 40_011, 11, "cash");
    });
    // Another trade may hold the cash, even one that is then rejected too.
    breaks(&[], |it| offer(it, 40_015, 12, "cash"));
    // Only the confirmed sale pays for this one.
    breaks(&[], |it| offer(it, 40_054, 17, "cash"));
    breaks(&[Rejections], |it| {
        offer(it, 40_056, 17, "cash");
        it.attempt(40_056).ended = at(40_058);
    });
    breaks(&[Rejections], |it| offer(it, 40_075, 19, "S0"));
}

#[test]
fn a_rejection_that_blames_the_wrong_firm() {
    let reason = format!("firm/{} is short of cash", THIN.address(SELLER).1);
    let reply = ended(4, 14, json!({"status": "rejected", "reason": reason}));
    breaks(&[Answers], |it| it.attempt(40_040).reply = reply);
}

#[test]
fn a_rejection_where_funds_are_exact_or_plenty() {
    for funding in [Funding::Exact, Funding::Plenty] {
        breaks(&[Answers, Rejections, Progress], |it| {
            let round = Round { number: 7, funding };
            let outcome = json!({"status": "rejected", "reason": round.shortfalls(0)[1]});
            it.thin(60_000, CONTRACT, Action::Settle(9), 1, ended(1, END + 1, outcome));
            it.attempt(60_000).request.round = round;
            let (kernel, batch, hash) = (0, END + 1, hash(END + 1));
            it.0.extend((1..=3).map(|node| Entry::Hash {
                node,
                kernel,
                batch,
                hash: hash.clone(),
            }));
            it.0.push(Entry::Replayed { kernel, batch, hash });
        });
    }
}

#[test]
fn a_combined_read_that_misses_a_confirmed_trade() {
    breaks(&[Linearizability, Combined], |it| {
        it.attempt(40_030).reply = shown(BUYER, 12, Some(5), 0, 0)
    });
    // It may miss one that is still under way, even if its home's batch is no earlier than another's.
    breaks(&[], |it| {
        it.combined(40_061, shown(BUYER, 18, Some(7), 0b101, 0b10));
        it.combined(40_062, shown(BUYER, 18, Some(6), 0b1, 0b10));
    });
}

#[test]
fn a_combined_read_with_a_later_trade_and_without_an_earlier_one() {
    // A purchase is confirmed before the sale is sent, and both happen while the read runs.
    breaks(&[Linearizability, Batches], |it| {
        it.combined(40_019, shown(BUYER, 16, Some(6), 0, 0b10));
        it.attempt(40_019).ended = at(40_058);
    });
}

#[test]
fn a_combined_read_with_a_trade_that_was_unsent_or_rejected() {
    breaks(&[Refused, Linearizability], |it| {
        it.combined(40_042, shown(BUYER, 14, Some(5), 0b1, 0b10))
    });
    breaks(&[Refused, Linearizability, Batches, Combined], |it| {
        it.combined(40_069, shown(BUYER, 18, Some(7), 0b11, 0b10))
    });
}

#[test]
fn a_leg_that_is_counted_twice_or_in_part_or_before_its_credit() {
    let add_cash = |it: &mut Record, more: i64| {
        it.view(40_070)["cash"] = json!(it.view(40_070)["cash"].as_i64().unwrap() + more);
    };
    breaks(&[Conservation], |it| add_cash(it, THIN.cost(0b10).cast_signed()));
    breaks(&[Conservation], |it| it.view(40_070)["holdings"]["S0"] = json!(1));
    breaks(&[Conservation], |it| it.attempt(40_070).reply = shown(BUYER, 18, Some(7), 0b101, 0));
}

#[test]
fn a_combined_read_that_names_the_wrong_batches() {
    let rename = |it: &mut Record, named: &[(u32, u64)]| {
        let Reply::Seen { batches, .. } = &mut it.attempt(40_070).reply else { unreachable!() };
        *batches = named.iter().map(|&(kernel, batch)| Position { kernel, batch }).collect();
    };
    breaks(&[Combined], |it| rename(it, &[]));
    breaks(&[Combined], |it| rename(it, &[(0, 18)]));
    breaks(&[Combined], |it| rename(it, &[(0, 19), (1, 7)]));
    breaks(&[Batches], |it| rename(it, &[(0, 18), (1, 4)]));
    // A whole firm cannot escape linearizability by calling its read combined.
    breaks(&[Combined], |it| it.attempt(50_001).reply = shown(SELLER, END, Some(7), 0b101, 0b10));
}

#[test]
fn a_split_that_is_repeated_and_succeeds() {
    breaks(&[Combined, Splits], |it| it.attempt(40_010).reply = ended(2, 11, Value::Null));
}

#[test]
fn a_trade_that_waits_for_a_kernel_that_it_does_not_need() {
    breaks(&[Delays], |it| it.attempt(40_060).ended = at(40_069));
}

#[test]
fn a_contracts_read_names_another_kernel_only_if_a_trade_may_have_moved_there() {
    let is_wrong = |firm: Actor, ms: i64| {
        let mut record = Record::good();
        record.add_split_round();
        // The firm's home is kernel 1.
        let reply = Reply::Ended(Receipt { kernel: 1, ..receipt(8, 7) }, Err("failed".into()));
        record.thin(45_000, firm, Action::Merge, 8, reply);
        let trades = u64::from(ms > 40_020);
        let read = shown(CONTRACT, 11, Some(5), trades, 0);
        record.push(ms, Request::read(THIN, CONTRACT, None), read);
        judge(&record.0).broken().contains(&Combined)
    };
    assert!(!is_wrong(SELLER, 40_021));
    assert!(is_wrong(Actor::Firm(2), 40_021), "it is no party to the contract");
    assert!(is_wrong(SELLER, 40_011), "no trade has begun");
}
