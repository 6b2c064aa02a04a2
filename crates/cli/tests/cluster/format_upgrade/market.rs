//! Trades whose every answer is kept, so that another cluster can be held to them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use crank_client::{Endpoint, Method, Request};
use crank_harness::Cluster;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater::actors::{self, Balance, Trade};

const FIRMS: u64 = 6;
const CONTRACTS: u64 = 30;
const CASH: u64 = 100_000_000;
const SHARES: u64 = 10_000_000;
const IN_FLIGHT: usize = 24;

#[derive(Default)]
pub struct Market {
    /// How many trades were sent, whether or not they had an answer.
    sent: AtomicU64,
    /// By the trade's number.
    answers: Mutex<BTreeMap<u64, Value>>,
    is_closed: AtomicBool,
}

/// The buyer and the seller of a contract.
fn parties(contract: u64) -> [u64; 2] {
    [contract % FIRMS, (contract + 1 + contract / FIRMS) % FIRMS]
}

/// Every tenth is more than the seller has.
fn trade(number: u64) -> Trade {
    Trade {
        qty: if number % 10 == 9 { 10 * SHARES } else { 1 + number % 7 },
        price: 1 + number % 5,
    }
}

fn request(number: u64) -> Request {
    actors::settle(format!("c{}", number % CONTRACTS), trade(number)).key(format!("t{number}"))
}

impl Market {
    /// Opens the firms, of which the first is split, and the contracts.
    pub fn open(cluster: &Cluster) -> Arc<Self> {
        let shares = [("S".to_owned(), SHARES)].into();
        let firms = (0..FIRMS).map(|firm| actors::open_firm(&format!("f{firm}"), CASH, &shares));
        let contracts = (0..CONTRACTS).map(|contract| {
            let [buyer, seller] = parties(contract).map(|firm| format!("f{firm}"));
            actors::open_contract(&format!("c{contract}"), &buyer, &seller, "S")
        });
        assert!(cluster.send_all(firms.chain(contracts)).iter().all(Result::is_ok));
        cluster.send(&Request::call("firm", "f0", "split")).unwrap();
        Arc::default()
    }

    /// Trades through the first two nodes while something else is done. Each trade is sent once.
    pub fn trade_during(self: &Arc<Self>, cluster: &mut Cluster, act: impl FnOnce(&mut Cluster)) {
        let nodes = cluster.all().into_iter().take(2).map(|it| cluster.endpoint(it).unwrap());
        let (nodes, market) = (nodes.collect::<Vec<_>>(), Arc::clone(self));
        self.is_closed.store(false, Relaxed);
        let trading = thread::spawn(move || {
            let traders = nodes.iter().cycle().take(IN_FLIGHT).map(|it| market.trade_through(it));
            tokio::runtime::Runtime::new().unwrap().block_on(join_all(traders));
        });
        act(cluster);
        self.is_closed.store(true, Relaxed);
        trading.join().unwrap();
    }

    async fn trade_through(&self, node: &Endpoint) {
        while !self.is_closed.load(Relaxed) {
            let number = self.sent.fetch_add(1, Relaxed);
            let path = format!("/v1/actors/contract/c{}/settle", number % CONTRACTS);
            let (key, body) = (format!("t{number}"), json!(trade(number)).to_string());
            let headers = [("idempotency-key", key.as_str())];
            let Ok(response) = node.exchange(Method::POST, &path, &headers, body).await else {
                return;
            };
            match response.json() {
                Ok(answer) => drop(self.answers.lock().unwrap().insert(number, answer)),
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(100)).await,
            }
        }
    }

    pub fn await_answers(&self, cluster: &mut Cluster, more: usize) {
        let count = || self.answers.lock().unwrap().len();
        let enough = count() + more;
        cluster.wait_for("more answers", |_| (count() >= enough).then_some(())).unwrap();
    }

    pub fn answers(&self) -> BTreeMap<u64, Value> {
        self.answers.lock().unwrap().clone()
    }

    /// The other trades then count as unanswered, as those after an export do once it is restored.
    pub fn forget_all_but(&self, answers: BTreeMap<u64, Value>) {
        *self.answers.lock().unwrap() = answers;
    }

    pub fn last_answer(&self) -> Value {
        self.answers.lock().unwrap().last_key_value().unwrap().1.clone()
    }

    /// Writes every answer to a file, and returns how many there are.
    pub fn write_receipts(&self, file: &Path) -> usize {
        let answers = self.answers.lock().unwrap();
        fs::write(file, answers.values().map(|it| format!("{it}\n")).collect::<String>()).unwrap();
        answers.len()
    }

    /// Sends every trade again. Each that had an answer must get the same, and the books must show each once.
    pub fn check(&self, cluster: &Cluster) {
        let answers = self.answers.lock().unwrap();
        let mut books = [(CASH, SHARES); FIRMS as usize];
        for (number, again) in
            (0..).zip(cluster.send_all((0..self.sent.load(Relaxed)).map(request)))
        {
            let again = again.unwrap();
            let result: Value = again.decode().unwrap();
            if let Some(first) = answers.get(&number) {
                let first = ["result", "request", "batch", "hash"].map(|name| &first[name]);
                assert_eq!(json!([result, again.request, again.batch, again.hash]), json!(first));
            }
            if result["status"] == "settled" {
                let Trade { qty, price } = trade(number);
                let [buyer, seller] = parties(number % CONTRACTS).map(|firm| firm as usize);
                books[buyer] = (books[buyer].0 - qty * price, books[buyer].1 + qty);
                books[seller] = (books[seller].0 + qty * price, books[seller].1 - qty);
            }
        }
        for (firm, (cash, shares)) in books.into_iter().enumerate() {
            let balance: Balance = cluster.result(&actors::balance(format!("f{firm}"))).unwrap();
            let found = (balance.cash, balance.holdings["S"], balance.open_holds);
            assert_eq!(found, (cash, shares, 0), "firm {firm}");
        }
    }
}
