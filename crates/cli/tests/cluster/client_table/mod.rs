//! What every client must do against a real cluster, written once.
//!
//! A client has a *driver*, which takes orders as lines of JSON and carries them out side by side. It
//! answers each with `[number, end]`. `clients/cases.json` lists orders with the ends that they must have.
//! An expected object names only the members that matter, and `"$/name/member"` stands for a part of the
//! end that an earlier step kept `as` that name. A case with a `stand_in` runs against that, and not against the cluster.

mod rust;
mod stand_in;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use crank_forge::run;
use crank_harness::{Cluster, PATIENCE};
use serde_json::{Value, json};

use crate::stage::crank;

const CASES: &str = include_str!("../../../../../clients/cases.json");

type Environment = BTreeMap<String, String>;

/// How to reach a client.
#[derive(Clone, Copy)]
pub enum Driver<'a> {
    Program(&'a (dyn Fn() -> Command + Sync)),
    Rust,
}

/// A driver that runs. It ends when this is dropped.
struct Session {
    orders: Sender<Value>,
    ends: Receiver<(u64, Value)>,
    sent: u64,
}

/// The variables that lead a client to the cluster, and those that cases put in their place.
pub fn environment(cluster: &Cluster) -> Environment {
    let narrow = ["token", "new", "--principal", "narrow", "--scope", "puppet/mine/*"];
    let (other, credentials) = (cluster.folder().join("other-authority"), cluster.credentials());
    if !other.exists() {
        run(cluster.crank().args(["authority", "new"]).arg(&other)).unwrap();
    }
    let variables = [
        ("CRANK_URL", cluster.urls()),
        ("CRANK_TOKEN", credentials.token.clone().unwrap()),
        ("CRANK_CA_CERT", credentials.ca_cert.as_ref().unwrap().display().to_string()),
        ("NARROW_TOKEN", crank(cluster, &narrow)["token"].as_str().unwrap().to_owned()),
        ("OTHER_CA_CERT", other.join("ca.pem").display().to_string()),
    ];
    variables.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// The cluster must be new and secure, and have Tidewater and the probe on three nodes and two kernels.
pub fn check(cluster: &mut Cluster, driver: Driver<'_>) {
    let (cases, usual): (Vec<Value>, _) =
        (serde_json::from_str(CASES).unwrap(), environment(cluster));
    thread::scope(|scope| {
        for case in &cases {
            let mut environment = usual.clone();
            for (name, other) in case["environment"].as_object().into_iter().flatten() {
                let value = usual.get(other.as_str().unwrap()).cloned();
                environment.insert(name.clone(), value.unwrap_or_default());
            }
            if let Some(said) = case.get("stand_in") {
                environment.insert("CRANK_URL".into(), stand_in::serve(said));
            }
            scope.spawn(move || check_case(case, Session::start(driver, environment)));
        }
    });
    let mut session = Session::start(driver, usual);
    large_requests_are_answered_in_order(&mut session);
    large_slow_calls_each_get_their_answer(&mut session);
    each_call_and_event_happens_once_while_nodes_are_killed(cluster, &mut session);
}

fn check_case(case: &Value, mut session: Session) {
    let mut kept = json!({});
    for step in case["steps"].as_array().unwrap() {
        let step = fill_in(step, &kept);
        let end = session.ask(step.clone());
        assert!(fits(&end, &step["expect"]), "{}:\n{step}\nended as {end}", case["name"]);
        if let Some(name) = step["as"].as_str() {
            kept[name] = end;
        }
    }
}

fn fill_in(value: &Value, kept: &Value) -> Value {
    match value {
        Value::String(text) if text.starts_with("$/") => {
            let part = kept.pointer(&text[1..]).filter(|it| !it.is_null());
            part.unwrap_or_else(|| panic!("{kept} has no {text}")).clone()
        }
        Value::Array(items) => items.iter().map(|item| fill_in(item, kept)).collect(),
        Value::Object(members) => {
            members.iter().map(|(name, member)| (name.clone(), fill_in(member, kept))).collect()
        }
        other => other.clone(),
    }
}

fn fits(end: &Value, expected: &Value) -> bool {
    match (end, expected) {
        (Value::Object(_), Value::Object(members)) => {
            members.iter().all(|(name, member)| fits(&end[name], member))
        }
        (Value::Array(ends), Value::Array(items)) => {
            ends.len() == items.len() && ends.iter().zip(items).all(|(end, item)| fits(end, item))
        }
        _ => end == expected,
    }
}

fn perform(id: &str, script: Value) -> Value {
    json!({"do": "send", "type": "puppet", "id": id, "method": "perform", "args": script})
}

fn peek(id: &str, script: Value) -> Value {
    json!({"do": "send", "type": "puppet", "id": id, "view": "peek", "args": script})
}

/// The batch is longer than any client's window, and the first call is longer than a shared body.
fn large_requests_are_answered_in_order(session: &mut Session) {
    let row = |number: usize| number.to_string().repeat(if number == 7 { 70_000 } else { 500 });
    session.ask(perform("rows", (0..8).map(|it| json!({"Put": [it, row(it)]})).collect()));
    let rows = || (0..5000).map(|it| it % 7).chain([7]);
    let reads: Value = rows().map(|it| peek("rows", json!([{"Get": it}]))).collect();
    let ends = session.ask(json!({"do": "batch", "requests": reads}));
    assert!(fits(&ends, &rows().map(|it| json!({"result": [row(it)]})).collect()));
}

/// There are more than a client has connections for, so it must poll for some.
fn large_slow_calls_each_get_their_answer(session: &mut Session) {
    let call = |number: u64| {
        let script =
            json!([{"Put": [0, "x".repeat(70_000)]}, {"Add": number}, {"Sleep": 3000}, "Count"]);
        (session.order(perform(&format!("large-{number}"), script)), json!([number.to_string()]))
    };
    let expected = BTreeMap::from_iter((0..150).map(call));
    let ends = expected.iter().map(|_| session.next_end());
    assert_eq!(
        BTreeMap::from_iter(ends.map(|(order, end)| (order, end["result"].clone()))),
        expected
    );
}

/// Each node dies once, so whichever the client uses does.
fn each_call_and_event_happens_once_while_nodes_are_killed(
    cluster: &mut Cluster,
    session: &mut Session,
) {
    // The sleep keeps most calls saved but unanswered, which is when a kill hurts.
    let call = perform("killed", json!([{"Add": 1}, "Count", {"Emit": "added"}, {"Sleep": 30}]));
    let batch = json!({"do": "batch", "requests": vec![&call; 20]});
    let feed = json!({"do": "feed", "type": "puppet", "id": "killed", "after": "0"});
    let mut follow = feed.clone();
    follow["until"] = "end".into();
    let follower = session.order(follow);
    let workers = [&call, &call, &call, &call, &batch];
    workers.iter().for_each(|&order| _ = session.order(order.clone()));

    let mut counts = Vec::new();
    let mut note = |(number, end): (u64, Value)| {
        assert_ne!(number, follower, "the feed has ended: {end}");
        for answer in end.as_array().map_or(std::slice::from_ref(&end), Vec::as_slice) {
            let count = answer["result"][0].as_str().unwrap_or_else(|| panic!("{answer}"));
            counts.push(count.parse::<usize>().unwrap());
        }
        if end.is_array() { batch.clone() } else { call.clone() }
    };
    let mut go_on = |session: &mut Session| {
        for _ in 0..40 {
            let again = note(session.next_end());
            session.order(again);
        }
    };
    for node in cluster.all() {
        go_on(session);
        cluster.kill(&[node]).unwrap();
        go_on(session);
        cluster.restart(&[node]).unwrap();
        cluster.wait_until_serving().unwrap();
    }
    workers.iter().for_each(|_| _ = note(session.next_end()));

    counts.sort_unstable();
    assert_eq!(counts, Vec::from_iter(1..=counts.len()));
    let total = session.ask(peek("killed", json!(["Count"])));
    assert_eq!(total["result"], json!([counts.len().to_string()]));
    let emitted = session.ask(feed);
    assert_eq!(emitted.as_array().map(Vec::len), Some(counts.len()));
    session.order(perform("killed", json!([{"Emit": "end"}])));
    let mut last = BTreeMap::from([session.next_end(), session.next_end()]);
    assert!(last.remove(&follower) == Some(emitted), "the follower heard other events");
}

impl Session {
    fn start(driver: Driver<'_>, environment: Environment) -> Self {
        let ((orders, inbox), (outbox, ends)) = (channel(), channel());
        match driver {
            Driver::Rust => _ = thread::spawn(move || rust::obey(&environment, inbox, &outbox)),
            Driver::Program(command) => relay(command().envs(environment), inbox, outbox),
        }
        Self { orders, ends, sent: 0 }
    }

    fn order(&mut self, mut order: Value) -> u64 {
        self.sent += 1;
        order["number"] = self.sent.into();
        self.orders.send(order).unwrap();
        self.sent
    }

    fn next_end(&self) -> (u64, Value) {
        self.ends.recv_timeout(PATIENCE).expect("the driver answers")
    }

    /// The end of an order, while no other is about to end.
    fn ask(&mut self, order: Value) -> Value {
        let (sent, (answered, end)) = (self.order(order), self.next_end());
        assert_eq!(sent, answered, "{end}");
        end
    }
}

fn relay(command: &mut Command, orders: Receiver<Value>, ends: Sender<(u64, Value)>) {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
    thread::spawn(move || {
        orders.iter().for_each(|order| _ = input.write_all(format!("{order}\n").as_bytes()));
        drop(input);
        child.wait()
    });
    thread::spawn(move || {
        for line in BufReader::new(output).lines().map(Result::unwrap) {
            _ = ends.send(serde_json::from_str(&line).unwrap_or_else(|_| panic!("{line}")));
        }
    });
}
