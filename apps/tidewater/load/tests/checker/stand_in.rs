//! A stand-in for a cluster: Tidewater's rules in one process, behind `/v1/batch`. It can be made to
//! lie, once, in each of the ways that a real cluster might.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use futures_util::StreamExt;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater::actors::{Balance, Summary, Trade};

/// The stand-in lies at its first chance after this many settlements.
const HONEST_SETTLEMENTS: u64 = 300;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    LosesATrade,
    SettlesTwice,
    SkimsOneCent,
    DropsOneShare,
    LeavesAHold,
    RejectsTheSolvent,
    SettlesTheInsolvent,
    RefusesWhatItSaved,
    ForgetsAKey,
    ShowsAnOldSummary,
    ShowsAnOldBalance,
    NamesAnOldBatch,
    ReopensABatch,
    Stalls,
    RejectsTheFunded,
    ShowsNegativeCash,
    ListsAnOldBatch,
    ListsAKernelTwice,
    LeavesOutTheHome,
}

#[derive(Default)]
pub struct StandIn {
    /// Taken when it is told.
    lie: Option<Lie>,
    /// Whether it also refuses, loses answers and breaks connections, as an honest cluster may.
    troubled: bool,
    firms: HashMap<String, Balance>,
    contracts: HashMap<String, Summary>,
    keys: HashMap<String, String>,
    batch: u64,
    lines: u64,
    settlements: u64,
    /// The key that is refused for ever, although it was saved.
    disowned: Option<String>,
    /// Whether any settlement has come again.
    has_seen_a_repeat: bool,
}

#[derive(Deserialize)]
struct Line {
    #[serde(rename = "type")]
    actor_type: String,
    id: String,
    #[serde(alias = "view")]
    method: String,
    #[serde(default)]
    args: Value,
    key: Option<String>,
}

pub type Shared = Arc<Mutex<StandIn>>;

/// Serves on a free port until the runtime ends, and returns its URL and its state.
pub async fn serve(lie: Option<Lie>, troubled: bool) -> (String, Shared) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let cluster = json!({"nodes": [{"id": 1, "url": url, "up": true}],
                         "kernels": [{"id": 0, "leader": 1, "replicas": []}]});
    let types = ["firm", "contract"].map(|name| {
        json!({"name": name, "docs": "", "vats": "OneEach", "state_schema": "", "methods": [], "maps": [], "migrations": [], "retired": []})
    });
    let manifest = json!({"name": "tidewater", "version": "", "types": types});
    let apps = json!({"kernels": 1, "apps": [{"module": "", "manifest": manifest}]});
    let shared = Arc::new(Mutex::new(StandIn { lie, troubled, ..StandIn::default() }));
    let router = Router::new()
        .route("/healthz", get(async || "ok"))
        .route("/v1/cluster", get(Json(cluster)))
        .route("/v1/apps", get(Json(apps)))
        .route("/v1/batch", post(batch))
        .with_state(shared.clone());
    let listener = listener.tap_io(|socket| socket.set_nodelay(true).unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    (url, shared)
}

async fn batch(State(shared): State<Shared>, body: Body) -> Body {
    let (mut unread, mut index) = (Vec::new(), 0);
    Body::from_stream(body.into_data_stream().map(move |data| {
        unread.extend_from_slice(&data?);
        let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        let mut answers = String::new();
        for line in serde_json::Deserializer::from_slice(&unread[..whole]).into_iter() {
            let members = shared.lock().answer(line?).ok_or("the connection breaks")?;
            answers += &format!("{{\"index\":{index},{members}}}\n");
            index += 1;
        }
        unread.drain(..whole);
        Ok::<_, axum::BoxError>(answers)
    }))
}

fn problem(status: u16, outcome: &str) -> String {
    format!(r#""status":{status},"code":"staged","detail":"staged","outcome":"{outcome}""#)
}

impl StandIn {
    pub fn has_seen_a_repeat(&self) -> bool {
        self.has_seen_a_repeat
    }

    fn answer(&mut self, line: Line) -> Option<String> {
        self.lines += 1;
        let trouble = if self.troubled { self.lines % 997 } else { u64::MAX };
        match trouble {
            10 | 500 => return Some(problem(429, "refused")),
            20 | 600 => return Some(problem(503, "refused")),
            _ if line.key.is_some() && line.key == self.disowned => {
                return Some(problem(503, "refused"));
            }
            _ => {}
        }
        let answer = match &line.key {
            Some(key) => self.call(key, &line),
            None => self.view(&line),
        };
        match trouble {
            30 | 700 => Some(problem(504, "unknown")),
            900 => None,
            _ => Some(answer),
        }
    }

    fn tells(&mut self, lie: Lie) -> bool {
        self.settlements > HONEST_SETTLEMENTS && self.lie.take_if(|ours| *ours == lie).is_some()
    }

    fn view(&mut self, line: &Line) -> String {
        let mut batches = String::new();
        let result = if let Some(mut balance) = self.firms.get(&line.id).cloned() {
            balance.cash += u64::from(self.tells(Lie::ShowsAnOldBalance)) * 1_000_000;
            if self.tells(Lie::ShowsNegativeCash) {
                balance.cash = (-5i64).cast_unsigned();
            }
            batches = format!(r#","batches":{}"#, self.batches());
            if line.method == "cash" { json!(balance.cash) } else { json!(balance) }
        } else if let Some(summary) = self.contracts.get(&line.id).cloned() {
            match summary.settled_count > 2 && self.tells(Lie::ShowsAnOldSummary) {
                true => json!(Summary { settled_count: 0, settled_qty: 0, ..summary }),
                false => json!(summary),
            }
        } else {
            return problem(422, "failed");
        };
        let batch = if self.tells(Lie::NamesAnOldBatch) { 1 } else { self.batch };
        format!(r#""status":200,"result":{result},"kernel":0,"batch":{batch}{batches}"#)
    }

    /// Every firm is read as if it had a branch on a second kernel.
    fn batches(&mut self) -> Value {
        let home = if self.tells(Lie::LeavesOutTheHome) { 2 } else { 0 };
        let branch = if self.tells(Lie::ListsAKernelTwice) { 0 } else { 1 };
        let batch = if self.tells(Lie::ListsAnOldBatch) { 1 } else { self.batch };
        json!([{"kernel": home, "batch": self.batch}, {"kernel": branch, "batch": batch}])
    }

    fn call(&mut self, key: &str, line: &Line) -> String {
        if let Some(first) = self.keys.get(key) {
            self.has_seen_a_repeat |= line.method == "settle";
            return first.clone();
        }
        let text = |name: &str| line.args[name].as_str().unwrap().to_owned();
        let result = match (line.actor_type.as_str(), line.method.as_str()) {
            ("firm", "open") if self.firms.contains_key(&line.id) => return problem(422, "failed"),
            ("firm", "open") => {
                let cash = line.args["cash"].as_u64().unwrap();
                let holdings = Deserialize::deserialize(&line.args["holdings"]).unwrap();
                self.firms
                    .insert(line.id.clone(), Balance { cash, holdings, ..Balance::default() });
                "null"
            }
            ("contract", "open") => {
                let (buyer, seller, symbol) = (text("buyer"), text("seller"), text("symbol"));
                let summary = Summary { buyer, seller, symbol, ..Summary::default() };
                self.contracts.insert(line.id.clone(), summary);
                "null"
            }
            _ if self.tells(Lie::Stalls) => return problem(500, "stalled"),
            _ => match self.settle(&line.id, Trade::deserialize(&line.args).unwrap()) {
                true => r#"{"status":"settled"}"#,
                false => r#"{"status":"rejected","reason":"a side is short"}"#,
            },
        };
        if result.contains("settled") && self.tells(Lie::RefusesWhatItSaved) {
            self.disowned = Some(key.to_owned());
            return problem(503, "refused");
        }
        if result.contains("settled") && self.tells(Lie::ForgetsAKey) {
            return problem(504, "unknown");
        }
        self.batch += u64::from(!self.tells(Lie::ReopensABatch));
        let (batch, line) = (self.batch, self.lines);
        let place =
            format!(r#""request":"0-{line}","kernel":0,"batch":{batch},"hash":"{line:064x}""#);
        let answer = format!(r#""status":200,"result":{result},{place}"#);
        self.keys.insert(key.to_owned(), answer.clone());
        answer
    }

    fn settle(&mut self, contract: &str, trade: Trade) -> bool {
        self.settlements += 1;
        let Summary { buyer, seller, symbol, .. } = &self.contracts[contract];
        let cash = self.firms[buyer].cash;
        let shares = self.firms[seller].holdings.get(symbol).copied().unwrap_or(0);
        if cash < trade.qty * trade.price || shares < trade.qty {
            return self.tells(Lie::SettlesTheInsolvent);
        }
        if self.tells(Lie::RejectsTheFunded) {
            return false;
        }
        if cash.min(shares) < 1 << 40 {
            self.transfer(contract, trade);
        } else if self.tells(Lie::RejectsTheSolvent) {
            return false;
        } else if !self.tells(Lie::LosesATrade) {
            self.transfer(contract, trade);
            self.tamper(contract, trade);
        }
        true
    }

    fn tamper(&mut self, contract: &str, trade: Trade) {
        let lies = [Lie::SettlesTwice, Lie::SkimsOneCent, Lie::DropsOneShare, Lie::LeavesAHold];
        let Some(lie) = lies.into_iter().find(|&lie| self.tells(lie)) else { return };
        let terms = &self.contracts[contract];
        let seller = self.firms.get_mut(&terms.seller).unwrap();
        match lie {
            Lie::SkimsOneCent => seller.cash -= 1,
            Lie::DropsOneShare => *seller.holdings.get_mut(&terms.symbol).unwrap() -= 1,
            Lie::LeavesAHold => seller.open_holds += 1,
            _ => self.transfer(contract, trade),
        }
    }

    fn transfer(&mut self, contract: &str, Trade { qty, price }: Trade) {
        let terms = self.contracts.get_mut(contract).unwrap();
        terms.settled_count += 1;
        terms.settled_qty += qty;
        let buyer = self.firms.get_mut(&terms.buyer).unwrap();
        buyer.cash -= qty * price;
        *buyer.holdings.entry(terms.symbol.clone()).or_default() += qty;
        let seller = self.firms.get_mut(&terms.seller).unwrap();
        seller.cash += qty * price;
        let shares = seller.holdings.get_mut(&terms.symbol).unwrap();
        *shares -= qty;
        if *shares == 0 {
            seller.holdings.remove(&terms.symbol);
        }
    }
}
