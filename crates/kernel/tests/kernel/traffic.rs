//! Random traffic, and the checks that it must pass afterwards.

use std::collections::BTreeMap;

use crank_kernel::{ActorId, Request};
use probe_actors::{Script, Step, Word};
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, decode, encode};

const FIRMS: usize = 8;
const CONTRACTS: usize = 40;
const SYMBOLS: [&str; 2] = ["ACME", "BOLT"];
/// A trade moves up to 10 shares at up to 60, so firms are often short of one or the other.
const OPENING_CASH: i64 = 600;
const OPENING_SHARES: i64 = 25;

struct Terms {
    buyer: usize,
    seller: usize,
    symbol: &'static str,
}

struct Trade {
    contract: usize,
    qty: i64,
    price: i64,
    request: Request,
    attempts: Vec<Ticket>,
}

/// A small exchange, and all that was asked of it.
pub struct Market {
    contracts: Vec<Terms>,
    trades: Vec<Trade>,
    /// Each with its firm and its number of notices.
    floods: Vec<(Ticket, usize, u64)>,
    /// The requests that must succeed, unless they are turned away.
    others: Vec<Ticket>,
}

impl Market {
    pub fn open(cluster: &mut Cluster) -> Self {
        let mut others = Vec::new();
        let holdings = BTreeMap::from(SYMBOLS.map(|symbol| (symbol, OPENING_SHARES)));
        for firm in 0..FIRMS {
            let opening = json!({"cash": OPENING_CASH, "holdings": holdings});
            others.push(cluster.start(&format!("firm/f{firm}"), "open", &opening));
        }
        let mut contracts = Vec::new();
        for contract in 0..CONTRACTS {
            let [buyer, seller] = [(); 2].map(|()| cluster.random.random_range(0..FIRMS));
            let symbol = SYMBOLS[contract % SYMBOLS.len()];
            let terms = json!({"buyer": format!("f{buyer}"), "seller": format!("f{seller}"), "symbol": symbol});
            others.push(cluster.start(&format!("contract/c{contract}"), "open", &terms));
            contracts.push(Terms { buyer, seller, symbol });
        }
        cluster.drain();
        Self { contracts, trades: Vec::new(), floods: Vec::new(), others }
    }

    /// Submits one request: mostly a trade, else a retry of one, a flood or a relay.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let random = &mut cluster.random;
        let drill = format!("drill/d{}", random.random_range(0..4));
        match random.random_range(0..20) {
            0 => {
                let (firm, count) = (random.random_range(0..FIRMS), random.random_range(1..700));
                let flood = json!({"firm": format!("f{firm}"), "count": count, "spin": 0});
                self.floods.push((cluster.start(&drill, "flood", &flood), firm, count));
            }
            1 => {
                let path = [(); 3].map(|()| format!("d{}", random.random_range(0..4)));
                let relay = json!({"path": path, "forward": random.random_bool(0.5)});
                self.others.push(cluster.start(&drill, "relay", &relay));
            }
            2..=4 if !self.trades.is_empty() => {
                let back = random.random_range(0..self.trades.len().min(30));
                let trade = self.trades.iter_mut().nth_back(back).unwrap();
                trade.attempts.push(cluster.submit(trade.request.clone()));
            }
            _ => {
                let contract = random.random_range(0..CONTRACTS);
                let (qty, price) = (random.random_range(1..=10), random.random_range(0..=60));
                let argument = encode(&json!({"qty": qty, "price": price}));
                let request = cluster.request(&format!("contract/c{contract}"), "settle", argument);
                let attempts = vec![cluster.submit(request.clone())];
                self.trades.push(Trade { contract, qty, price, request, attempts });
            }
        }
    }

    /// At any moment, no firm owns less than nothing.
    pub fn check_solvency(cluster: &Cluster) {
        for firm in 0..FIRMS {
            let balance: Value = cluster.combined(&format!("firm/f{firm}"), "balance");
            let holdings = balance["holdings"].as_object().unwrap().values();
            let solvent = holdings.chain([&balance["cash"]]).all(|owned| owned.as_i64() >= Some(0));
            assert!(solvent, "f{firm}: {balance}");
        }
    }

    /// Once all is quiet, the books are the openings moved by just the trades that were reported
    /// settled, each once. That is stricter than conservation, which follows from it.
    pub fn check_books(&self, cluster: &Cluster) {
        let admitted =
            |ticket: Ticket| Some(cluster.fate(ticket)).filter(|fate| !fate.is_overloaded());
        for fate in self.others.iter().copied().filter_map(admitted) {
            fate.bytes();
        }
        let mut notices = [0; FIRMS];
        for &(ticket, firm, count) in &self.floods {
            notices[firm] += admitted(ticket).map_or(0, |fate| {
                assert_eq!(fate.result::<Value>()["sent"], count);
                count
            });
        }
        let mut cash = [OPENING_CASH; FIRMS];
        let mut shares =
            [SYMBOLS.map(|symbol| (symbol, OPENING_SHARES)); FIRMS].map(BTreeMap::from);
        let mut settled = [(0, 0); CONTRACTS];
        let mut short_of_cash = 0;
        for Trade { contract, qty, price, attempts, .. } in &self.trades {
            let mut fates = attempts.iter().copied().filter_map(admitted);
            let Some(fate) = fates.next() else { continue };
            assert!(fates.all(|retry| retry == fate), "a retry differs");
            let outcome: Value = fate.result();
            if outcome["status"] == "rejected" {
                short_of_cash += usize::from(outcome["reason"].as_str().unwrap().contains("cash"));
                continue;
            }
            let Terms { buyer, seller, symbol } = self.contracts[*contract];
            cash[buyer] -= qty * price;
            cash[seller] += qty * price;
            *shares[buyer].get_mut(symbol).unwrap() += qty;
            *shares[seller].get_mut(symbol).unwrap() -= qty;
            settled[*contract] = (settled[*contract].0 + 1, settled[*contract].1 + qty);
        }
        let settled_count: usize = settled.iter().map(|(count, _)| count).sum();
        assert!(settled_count >= 20 && short_of_cash >= 20, "{settled_count} and {short_of_cash}");

        for firm in 0..FIRMS {
            shares[firm].retain(|_, owned| *owned != 0);
            let expected = json!({
                "cash": cash[firm], "holdings": shares[firm], "open_holds": 0,
                "notices": notices[firm], "notices_out_of_order": 0,
            });
            assert_eq!(cluster.combined::<Value>(&format!("firm/f{firm}"), "balance"), expected);
        }
        for (contract, (count, qty)) in settled.into_iter().enumerate() {
            let summary: Value = cluster.view(&format!("contract/c{contract}"), "summary", &());
            assert!(
                summary["settled_count"] == count && summary["settled_qty"] == qty,
                "{summary}"
            );
        }
    }
}

pub fn start_a_rumour(cluster: &mut Cluster) {
    let gossip = format!("gossip/g{}", cluster.random.random_range(0..24));
    cluster.start(&gossip, "start", &3);
}

/// Once all is quiet, each vat has got from each other just what that one sent, in that order.
pub fn check_send_order(cluster: &Cluster) {
    let (mut sent, mut got) = (BTreeMap::new(), BTreeMap::new());
    for event in cluster.events().filter(|event| event.actor.actor_type == "gossip") {
        let Word { other, nonce } = decode(&event.data);
        let (here, there) =
            (cluster.vat(&event.actor), cluster.vat(&ActorId::new("gossip", other)));
        let messages: &mut Vec<u64> = match event.topic.as_str() {
            "sent" => sent.entry((here, there)).or_default(),
            _ => got.entry((there, here)).or_default(),
        };
        messages.push(nonce);
    }
    assert_eq!(sent.len(), 25, "every pair of the five vats spoke");
    assert!(got.keys().eq(sent.keys()));
    for (pair, messages) in sent {
        assert!(got[&pair] == messages, "between {pair:?}");
    }
}

/// Any script at all, most of which do not fail.
pub fn random_script(random: &mut StdRng, depth: u32) -> Script {
    (0..random.random_range(1..5)).map(|_| random_step(random, depth)).collect()
}

pub fn random_puppet(random: &mut StdRng) -> String {
    format!("p{}", random.random_range(0..12))
}

fn random_step(random: &mut StdRng, depth: u32) -> Step {
    let (key, ms) = (random.random_range(0..12), random.random_range(0..150));
    let choice = random.random_range(if depth == 0 { 14..40 } else { 0..40 });
    let id = random_puppet(random);
    let mut script = || random_script(random, depth - 1);
    match choice {
        0..2 => Step::Send(id, script()),
        2..4 => Step::Call(id, script()),
        4..6 => Step::Join(vec![(id, script()), ("p0".into(), script())]),
        6..8 => Step::Within(ms, id, script()),
        8 => Step::Forward(id, script()),
        9..11 => Step::Undoable(1, script()),
        11..14 => Step::After(ms, script()),
        14..17 => Step::Sleep(ms),
        17..20 => Step::Add(ms as i64),
        20..23 => Step::Put(key, ms.to_string()),
        23 | 24 => Step::Remove(key),
        25 | 26 => Step::Scan(key, 12),
        27 => Step::Count,
        28 | 29 => Step::Cancel,
        30 | 31 => Step::Random,
        32 => Step::Now,
        33 => Step::Emit(id),
        34 => Step::Static,
        35 => Step::Hoard(if key == 0 { 400_000 } else { 100 }),
        36 => Step::NoReturn,
        37 => Step::Destroy,
        38 => Step::Refuse,
        _ => [Step::Panic, Step::Recurse][usize::from(key == 0)].clone(),
    }
}
