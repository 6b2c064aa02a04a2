//! Runs stories on the kernel of `c45a34cd`, and records its state after every batch.

use std::collections::BTreeMap;
use std::path::PathBuf;

use bytes::Bytes;
use crank_kernel::{
    Answer, Command, Directive, Era, Input, Key, Outcome, Query, QuotaChanges, Remedy, Vat,
};
use serde::Serialize;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, actor, encode};
use crate::fate::Fate;
use crate::network::Weather;

#[derive(Serialize)]
struct Call {
    label: String,
    key: String,
    actor: String,
    method: String,
    argument: Bytes,
    /// Its request's id, and the batch and hash of its answer.
    receipt: Option<(String, u64, String)>,
}

#[derive(Serialize)]
struct Moment {
    time: u64,
    /// How many calls had been made.
    calls: usize,
    /// The kernel, key and value of each record that has changed.
    changes: Vec<(usize, Bytes, Option<Bytes>)>,
}

struct Recorder {
    cluster: Cluster,
    calls: Vec<(Call, Ticket)>,
    moments: Vec<Moment>,
    records: Vec<BTreeMap<Bytes, Bytes>>,
}

fn path(name: &str) -> PathBuf {
    PathBuf::from(std::env::var("RECORDINGS").unwrap()).join(name)
}

impl Recorder {
    fn new(module: &str) -> Self {
        let cluster = Cluster::new(3, &[], Weather::Calm, 0);
        let mut recorder = Self {
            cluster,
            calls: Vec::new(),
            moments: Vec::new(),
            records: vec![BTreeMap::new(); 3],
        };
        recorder.deploy(module);
        // One crank in each batch, so that every message is seen waiting.
        recorder.cluster.fuel = Some(1);
        recorder
    }

    fn deploy(&mut self, module: &str) {
        self.cluster.deploy(&std::fs::read(path(&format!("{module}.wasm"))).unwrap()).unwrap();
        self.settle();
    }

    fn name_on(&self, kernel: usize, actor_type: &str, stem: &str) -> String {
        format!("{actor_type}/{}", self.cluster.id_on(kernel, actor_type, stem))
    }

    fn start(&mut self, label: &str, name: &str, method: &str, argument: Value) {
        let request = self.cluster.request(name, method, encode(&argument));
        let (Key::Text(key), argument) = (request.key.clone(), request.argument.clone()) else {
            unreachable!()
        };
        let call = Call {
            label: label.into(),
            key,
            actor: name.into(),
            method: method.into(),
            argument,
            receipt: None,
        };
        self.calls.push((call, self.cluster.submit(request)));
    }

    fn call(&mut self, label: &str, name: &str, method: &str, argument: Value) {
        self.start(label, name, method, argument);
        self.settle();
    }

    fn direct(&mut self, kernel: usize, command: Command) {
        let directive = Directive::new(Key::Text(self.moments.len().to_string()), command);
        let directive = Directive { principal: "olga".into(), ..directive };
        self.cluster.submit_to(kernel, Input::Directive(Box::new(directive)));
        self.settle();
    }

    fn pull(&mut self, name: &str, lever: impl FnOnce(Vat) -> Command) {
        let vat = Vat { id: self.cluster.vat(&actor(name)), name: name.into() };
        self.direct(self.cluster.home(&actor(name)), lever(vat));
    }

    fn pass_time(&mut self, ms: u64) {
        self.cluster.time.0 += ms;
        self.settle();
    }

    /// Runs until nothing changes but the heads and the keys' clocks.
    fn settle(&mut self) {
        let mut quiet = 0;
        while quiet < 12 {
            self.cluster.step();
            let now: Vec<_> = self.cluster.members.iter().map(|it| it.kernel.records()).collect();
            let mut changes = Vec::new();
            for (kernel, (before, now)) in self.records.iter().zip(&now).enumerate() {
                let gone = before.keys().filter(|key| !now.contains_key(*key));
                changes.extend(gone.map(|key| (kernel, key.clone(), None)));
                let new = now.iter().filter(|(key, value)| before.get(*key) != Some(value));
                changes.extend(new.map(|(key, value)| (kernel, key.clone(), Some(value.clone()))));
            }
            quiet += 1;
            if changes.iter().any(|(_, key, _)| ![0, 10].contains(&key[0])) {
                self.moments.push(Moment {
                    time: self.cluster.time.0,
                    calls: self.calls.len(),
                    changes,
                });
                (self.records, quiet) = (now, 0);
            }
        }
    }

    fn save(self, story: &str) {
        let with_receipt = |(call, ticket): (Call, _)| match self.cluster.fate(ticket) {
            Fate::Finished(it) => Call {
                receipt: Some((it.request.to_string(), it.batch.0, it.hash.to_string())),
                ..call
            },
            Fate::Saved(_) => call,
            other => panic!("{} {}: {other:?}", call.actor, call.method),
        };
        let calls: Vec<_> = self.calls.into_iter().map(with_receipt).collect();
        let bytes = encode(&(calls, self.moments));
        std::fs::write(path(&format!("{story}.zst")), zstd::encode_all(&bytes[..], 19).unwrap())
            .unwrap();
    }
}

/// A firm with 120 assets splits, trades at its branches and beyond their rights, merges, and splits again.
#[test]
fn tidewater() {
    let mut it = Recorder::new("tidewater");
    let mut holdings: BTreeMap<_, _> = (0..119).map(|it| (format!("S{it}"), 600)).collect();
    holdings.insert("ACME".into(), 1000);
    it.call("", "firm/large", "open", json!({"cash": 60_000, "holdings": holdings}));
    it.call("", "firm/small", "open", json!({"cash": 0, "holdings": {"ACME": 1000}}));
    let contracts = [0, 1, 2].map(|kernel| it.name_on(kernel, "contract", "c"));
    for contract in &contracts {
        it.call(
            "",
            contract,
            "open",
            json!({"buyer": "large", "seller": "small", "symbol": "ACME"}),
        );
    }
    it.call("nap", "drill/d", "nap", json!({"ms": 60_000}));
    it.call("", &contracts[0], "settle", json!({"qty": 1, "price": 10}));
    it.call("", "firm/large", "split", json!(null));
    for (contract, price) in [(0, 100), (1, 12_000), (2, 40_000), (1, 50_000)] {
        it.call("", &contracts[contract], "settle", json!({"qty": 1, "price": price}));
    }
    it.call("", "drill/d", "flood", json!({"firm": "large", "count": 3}));
    it.call("", "drill/d", "relay", json!({"path": ["a", "b", "c"], "forward": false}));
    it.call("", "firm/large", "merge", json!(null));
    it.pass_time(1000);
    it.call("", "firm/large", "split", json!(null));
    it.pass_time(100);
    it.save("tidewater");
}

fn order(shop: &str, change: i64, pause_ms: u64) -> Value {
    json!({"shop": shop, "changes": [["stock", change]], "pause_ms": pause_ms, "commits": true, "other": ""})
}

/// A shop splits by itself, recalls its stock and lends it again, and merges by itself. Then others are left with tasks.
fn shops(module: &str) {
    let mut it = Recorder::new(module);
    let tills = [0, 1, 2].map(|kernel| it.name_on(kernel, "till", "t"));
    it.call("", "shop/hot", "open", json!([["stock", 6000]]));
    it.cluster.fuel = None;
    (0..30).for_each(|_| it.start("", "shop/hot", "change", order("hot", -1, 0)));
    it.settle();
    it.cluster.fuel = Some(1);
    it.call("", "shop/hot", "change", order("hot", -1, 0));
    it.call("", &tills[0], "change", order("hot", -7, 0));
    it.call("", &tills[1], "later", order("hot", -11, 60_000));
    it.call("", &tills[2], "change", order("hot", -5000, 0));
    it.pass_time(2000);
    it.call("", "shop/hot", "deposit", json!([["stock", 90_000]]));
    it.call("", "shop/hot", "change", order("hot", -1, 0));
    it.call("", &tills[2], "change", order("hot", 13, 0));
    it.pass_time(10_000);

    for shop in ["waiting", "stalled"] {
        it.call("", &format!("shop/{shop}"), "open", json!([["stock", 100]]));
    }
    it.call("", "shop/stalled", "regret", json!([order("stalled", -40, 0), ["hold", "yield"]]));
    it.call("timer", "shop/waiting", "much_later", order("waiting", -2, 60_000));
    for step in ["apply", "commit", "hold"] {
        it.call(
            step,
            "shop/waiting",
            "regret",
            json!([order("waiting", -10, 60_000), ["pause", step, "yield"]]),
        );
    }
    it.call("", "shop/waiting", "reserve", order("waiting", -20, 100));
    it.pass_time(100);
    it.save(module);
}

#[test]
fn shops_in_rust() {
    shops("shops");
}

#[test]
fn shops_in_typescript() {
    shops("shops-ts");
}

/// An app without an escrow is left with one of everything, after a reopening and an upgrade.
#[test]
fn relics() {
    let mut it = Recorder::new("relics-1");
    it.call("", "clerk/a", "write", json!([1, "first", 0]));
    it.direct(it.cluster.home(&actor("clerk/a")), Command::Reopen { era: Era(1) });
    it.pass_time(1000);
    it.call("", "clerk/a", "write", json!([2, "long ".repeat(400), 0]));
    it.call("write later", "clerk/a", "write_later", json!([3, "rewritten"]));
    it.call("", "clerk/a", "borrow_note", json!(3));
    it.deploy("relics-2");
    it.call("", "clerk/a", "write", json!([3, "starred", 5]));
    it.pass_time(60_000);
    it.pass_time(60_000);

    it.cluster.fuel = None;
    (0..600).for_each(|at| it.start("", &format!("wallet/w{at}"), "freeze", json!(false)));
    it.settle();
    for clerk in ["clerk/a", "clerk/b"] {
        it.call("", clerk, "set_timer", json!(null));
    }
    it.call("fetch", "clerk/a", "ask_outside", json!(null));
    it.call("has charged", "clerk/a", "regret", json!(["before", 10, [0, 3600]]));
    it.call("will charge", "clerk/a", "regret", json!(["after", 20, [3600, 0]]));
    it.call("will be declined", "clerk/a", "regret", json!(["frozen", 30, [3600, 0]]));

    for label in ["decided", "stalled"] {
        it.call(label, "clerk/b", "regret", json!(["frozen", 40, [0, 1]]));
    }
    it.call("undoing", "clerk/a", "regret", json!(["paused", 50, [0, 1]]));
    it.call("", "wallet/frozen", "freeze", json!(true));
    it.call("join", "clerk/a", "charge_both", json!(["free", "paused"]));
    it.call("receipt", "clerk/a", "post", json!("paused"));
    it.pull("wallet/paused", Command::Pause);
    it.pass_time(1000);
    it.call("dead letter", "clerk/a", "post", json!("frozen"));

    let kernel = it.cluster.home(&actor("clerk/b"));
    let Answer::Stalled(stalled) = it.cluster.query(kernel, &Query::Stalled { after: 0 }) else {
        panic!()
    };
    let remedy = Remedy::Decide(Outcome::Returned(encode(&"by hand")));
    it.direct(kernel, Command::Resolve { incident: stalled[0].number, key: 0, remedy });
    it.direct(
        0,
        Command::SetQuotas(QuotaChanges { vat_backlog: Some(777), ..QuotaChanges::default() }),
    );
    it.direct(0, Command::AdoptRules { rules: 2 });
    it.pull("clerk/a", |vat| Command::LimitVat(vat, Some(55)));
    it.save("relics");
}
