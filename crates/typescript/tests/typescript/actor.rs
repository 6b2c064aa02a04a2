//! A host that keeps one actor's state.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{Address, Ask, CallId, Caller, Cause, Entry, EscrowAsk, Scene};
use crank_sandbox::{End, Host, Image, Module, Stop};
use serde_json::Value;

use crate::rig::{FUEL, Outcome, encode};

/// One actor, whose root and rows last from crank to crank. Its calls and sleeps are answered with null, shortest first.
pub struct Actor<'a> {
    module: &'a Module,
    actor_type: &'a str,
    root: Option<Vec<u8>>,
    rows: BTreeMap<(String, Vec<u8>), Option<Vec<u8>>>,
    asks: Vec<Vec<u8>>,
    /// The open calls and sleeps, by how many milliseconds they take.
    waits: BTreeSet<(u64, u32)>,
    /// How many replies the latest handler was given.
    pub replies: u32,
    /// The time, which passes only as a handler waits.
    now_ms: u64,
    /// The timers that are set. They are numbered from the top, since a kernel may use all 64 bits.
    pub timers: Vec<u64>,
}

impl<'a> Actor<'a> {
    pub fn new(module: &'a Module, actor_type: &'a str) -> Self {
        let (root, rows, asks, waits, replies, now_ms, timers) = Default::default();
        Self { module, actor_type, root, rows, asks, waits, replies, now_ms, timers }
    }

    pub fn root(&self) -> Value {
        self.root.as_ref().map_or(Value::Null, |root| serde_cbor_2::from_slice(root).unwrap())
    }

    pub fn call(&mut self, method: &str, argument: &Value) -> Outcome {
        self.call_encoded(method, &encode(argument))
    }

    /// Runs a handler to its end, and gives its last crank.
    pub fn call_encoded(&mut self, method: &str, argument: &[u8]) -> Outcome {
        let first = self.start(method, argument);
        self.finish(first)
    }

    /// Runs another handler while the first one waits for the first time.
    pub fn interrupt(&mut self, method: &str, other: &str) -> Outcome {
        let first = self.start(method, &encode(&Value::Null));
        let waits = std::mem::take(&mut self.waits);
        self.call(other, &Value::Null).result().unwrap();
        (self.waits, self.replies) = (waits, 0);
        self.finish(first)
    }

    fn start(&mut self, method: &str, argument: &[u8]) -> Outcome {
        let caller = Caller::Actor(Address { actor_type: self.actor_type, id: "one" });
        (self.waits, self.replies) = Default::default();
        self.crank(Cause::Start { caller, method, argument }, None)
    }

    fn finish(&mut self, mut last: Outcome) -> Outcome {
        while let End::Waiting(image) = &last.run.end {
            let (duration_ms, call) = self.waits.pop_first().unwrap();
            let call = CallId(call);
            self.now_ms += duration_ms;
            self.replies += 1;
            last = self.crank(Cause::Resume { call, reply: Ok(&[0xf6]) }, Some(image));
        }
        last
    }

    fn crank(&mut self, cause: Cause<'_>, task: Option<&Image>) -> Outcome {
        let actor = Address { actor_type: self.actor_type, id: "one" };
        let scene = Scene { actor, now_ms: self.now_ms, root: self.root.as_deref() };
        let entry =
            postcard::to_allocvec(&Entry::Deliver { scene, cause, is_overtaken: false }).unwrap();
        let run = self.module.run(&entry, task, FUEL, self).unwrap();
        Outcome { run, asks: std::mem::take(&mut self.asks) }
    }

    fn wait(&mut self, duration_ms: u64, answer: &mut Vec<u8>) {
        let call = self.replies + self.waits.len() as u32;
        self.waits.insert((duration_ms, call));
        answer.extend(postcard::to_allocvec(&call).unwrap());
    }
}

impl Host for Actor<'_> {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        self.asks.push(question.to_vec());
        match postcard::from_bytes(question).unwrap() {
            Ask::Fail(_) => return Err(Stop),
            Ask::SetRoot(root) => self.root = Some(root.to_vec()),
            Ask::Put { map, key, value } => {
                self.rows.insert((map.into(), key.into()), value.map(<[u8]>::to_vec));
            }
            Ask::Get { map, key } => {
                let row = self.rows.get(&(map.into(), key.into())).cloned().flatten();
                answer.extend(postcard::to_allocvec(&row).unwrap());
            }
            Ask::Call { .. } => self.wait(10, answer),
            Ask::Sleep { duration_ms } => self.wait(duration_ms, answer),
            Ask::EndCondition { until_ms } => {
                answer.push((until_ms > self.now_ms).into());
                if until_ms > self.now_ms {
                    self.wait(until_ms - self.now_ms, answer);
                }
            }
            Ask::SetTimer { .. } => {
                self.timers.push(u64::MAX - 1 - self.timers.len() as u64);
                answer.extend(postcard::to_allocvec(self.timers.last().unwrap()).unwrap());
            }
            Ask::CancelTimer(timer) => answer.push(self.timers.contains(&timer.0).into()),
            Ask::Destroy => (self.root, self.rows) = Default::default(),
            Ask::Escrow(EscrowAsk::Standing) => answer.extend([0; 3]),
            Ask::Escrow(_) => answer.push(0),
            Ask::Random => answer.extend([self.asks.len() as u8; 32]),
            Ask::Range { .. } => {
                let row = |((_, key), value): (&(String, Vec<u8>), &Option<Vec<u8>>)| {
                    Some((key.clone(), value.clone()?))
                };
                let rows: Vec<_> = self.rows.iter().filter_map(row).collect();
                answer.extend(postcard::to_allocvec(&(rows, false)).unwrap());
            }
            _ => {}
        }
        Ok(0)
    }
}
