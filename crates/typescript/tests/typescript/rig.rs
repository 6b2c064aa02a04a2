//! The probe app in the sandbox, with a host that only says yes.

use std::path::Path;

use crank_abi::{Address, Ask, CallId, Caller, Cause, Entry, Failure, Scene};
use crank_sandbox::{End, Host, Image, Module, Run, Stop};
use serde_json::Value;

/// As much as a kernel gives.
pub const FUEL: u64 = 500_000_000;

pub fn probe() -> Vec<u8> {
    let project = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/probe");
    let module = crank_typescript::build(&project).unwrap_or_else(|error| panic!("{error}"));
    std::fs::read(module).unwrap()
}

/// One delivery to an actor of the probe, ready to be run any number of times.
pub struct Delivery {
    entry: Vec<u8>,
    task: Option<Image>,
}

/// All that a run did.
#[derive(Debug, PartialEq, Eq)]
pub struct Outcome {
    pub run: Run,
    pub asks: Vec<Vec<u8>>,
}

impl Delivery {
    #[allow(dead_code, reason = "the benchmark has no use for it")]
    pub fn of(entry: &Entry<'_>) -> Self {
        Self { entry: postcard::to_allocvec(entry).unwrap(), task: None }
    }

    /// `target` is `type.method`, and `root` is null for an actor with no state.
    pub fn start(target: &str, root: &Value, argument: &Value) -> Self {
        Self::start_encoded(target, root, &encode(argument))
    }

    pub fn start_encoded(target: &str, root: &Value, argument: &[u8]) -> Self {
        let (actor_type, method) = target.split_once('.').unwrap();
        let caller = Caller::Actor(Address { actor_type, id: "other" });
        let cause = Cause::Start { caller, method, argument };
        Self { entry: entry(actor_type, root, cause), task: None }
    }

    pub fn resume(actor_type: &str, root: &Value, task: &Outcome, reply: &Value) -> Self {
        let cause = Cause::Resume { call: CallId(0), reply: Ok(&encode(reply)) };
        Self { entry: entry(actor_type, root, cause), task: Some(task.image().clone()) }
    }

    pub fn run(&self, module: &Module) -> Outcome {
        let mut host = Yes(Vec::new());
        let run = module.run(&self.entry, self.task.as_ref(), FUEL, &mut host).unwrap();
        Outcome { run, asks: host.0 }
    }
}

impl Outcome {
    pub fn image(&self) -> &Image {
        let End::Waiting(image) = &self.run.end else { panic!("no task: {:?}", self.result()) };
        image
    }

    pub fn result(&self) -> Result<Value, Failure> {
        match (&self.run.end, self.asks.last().map(|ask| postcard::from_bytes(ask).unwrap())) {
            (End::Failed(failure), _) => Err(failure.clone()),
            (End::Stopped, Some(Ask::Fail(failure))) => Err(failure),
            (End::Done, Some(Ask::Return(value))) => Ok(serde_cbor_2::from_slice(value).unwrap()),
            other => panic!("no result: {other:?}"),
        }
    }
}

pub fn encode(value: &Value) -> Vec<u8> {
    serde_cbor_2::to_vec(value).unwrap()
}

fn entry(actor_type: &str, root: &Value, cause: Cause<'_>) -> Vec<u8> {
    let root = (!root.is_null()).then(|| encode(root));
    let actor = Address { actor_type, id: "one" };
    let scene = Scene { actor, now_ms: 1_800_000_000_000, root: root.as_deref() };
    postcard::to_allocvec(&Entry::Deliver { scene, cause, is_overtaken: false }).unwrap()
}

/// Has no rows, numbers every call and timer 0, and keeps the asks.
struct Yes(Vec<Vec<u8>>);

impl Host for Yes {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        self.0.push(question.to_vec());
        match postcard::from_bytes(question).unwrap() {
            Ask::Fail(_) => return Err(Stop),
            Ask::Random => answer.extend([0x80; 32]),
            Ask::Get { .. } | Ask::Call { .. } | Ask::Sleep { .. } | Ask::Fetch(_) => {
                answer.push(0)
            }
            _ => {}
        }
        Ok(0)
    }
}
