//! One kernel with Tidewater deployed, spoken to in JSON.

use std::sync::LazyLock;

use crank_kernel::{
    ActorId, Answer, BATCH_FUEL, Batch, Command, Event, Hash, Input, Kernel, KernelId, Key, Notice,
    Optimize, Outcome, Query, RequestParts, Sandbox, Settings, Time,
};
use serde_json::{Value, json};

/// A result, or the words of a refusal or a failure.
pub type Reply = Result<Value, String>;

pub struct Exchange {
    kernel: Kernel,
    requests: u64,
    /// The time of the next batch.
    pub now_ms: u64,
    /// Whose token is shown.
    pub principal: &'static str,
    /// What the latest requests cost, all together.
    pub deliveries: u64,
    pub fuel: u64,
    /// All that has been emitted.
    pub events: Vec<Event>,
}

impl Exchange {
    pub fn new() -> Self {
        Self::first_of(1)
    }

    /// The first of several kernels. The others never answer.
    pub fn first_of(kernels: u32) -> Self {
        static SANDBOX: LazyLock<Sandbox> =
            LazyLock::new(|| crank_code_cache::sandbox(Optimize::Speed).unwrap());
        let mut settings = Settings::new(kernels);
        // Only a window of messages may wait for a kernel that never answers.
        settings.quotas.window_messages = 16_384;
        let kernel = Kernel::new(KernelId(0), settings, SANDBOX.clone());
        let mut exchange = Self {
            kernel,
            requests: 0,
            now_ms: 1,
            principal: "",
            deliveries: 0,
            fuel: 0,
            events: Vec::new(),
        };
        let wasm = crank_forge::app(crate::APP);
        let activate = Command::Activate { module: Hash::of(&wasm) };
        let commands = [Command::Install { module: wasm.into() }, activate];
        exchange.run(commands.map(Input::Command).into());
        exchange
    }

    pub fn open_firm(&mut self, id: &str, cash: i64, acme: i64) {
        let opening = json!({"cash": cash, "holdings": {"ACME": acme}});
        assert_eq!(self.call(&format!("firm/{id}/open"), opening), Ok(Value::Null));
    }

    pub fn open_contract(&mut self, id: &str, buyer: &str, seller: &str) {
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
        assert_eq!(self.call(&format!("contract/{id}/open"), terms), Ok(Value::Null));
    }

    /// A firm's cash and its shares of ACME, once no hold is open.
    pub fn books(&self, firm: &str) -> (i64, i64) {
        let balance = self.view(&format!("firm/{firm}/balance")).unwrap();
        assert_eq!(balance["open_holds"], 0);
        (balance["cash"].as_i64().unwrap(), balance["holdings"]["ACME"].as_i64().unwrap_or(0))
    }

    pub fn call(&mut self, path: &str, argument: Value) -> Reply {
        self.call_at_once([(path, argument)]).remove(0)
    }

    /// Puts requests in one batch, and returns their replies in the order in which they came.
    pub fn call_at_once<'a>(
        &mut self,
        calls: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Vec<Reply> {
        let request = |(path, argument): (&str, Value)| {
            self.requests += 1;
            let (actor, method) = split(path);
            let (key, argument) = (Key::Text(self.requests.to_string()), cbor(&argument).into());
            Input::Request(
                RequestParts { principal: self.principal.into(), key, actor, method, argument }
                    .into(),
            )
        };
        let inputs = calls.into_iter().map(request).collect();
        self.run(inputs)
    }

    pub fn view(&self, path: &str) -> Reply {
        let ((actor, view), argument) = (split(path), cbor(&Value::Null).into());
        match self.kernel.query(&Query::View {
            principal: self.principal.into(),
            actor,
            view,
            argument,
        }) {
            Ok(Answer::View(result)) => {
                result.map(|bytes| value(&bytes)).map_err(|why| why.message)
            }
            other => panic!("{other:?}"),
        }
    }

    /// Runs batches until the kernel has nothing left to do.
    fn run(&mut self, inputs: Vec<Input>) -> Vec<Reply> {
        (self.deliveries, self.fuel) = (0, 0);
        let mut replies = Vec::new();
        let mut batch =
            Batch { time: Time(self.now_ms), fuel: BATCH_FUEL, inputs, ..Batch::default() };
        loop {
            let outputs = self.kernel.run(&batch).unwrap();
            self.deliveries += outputs.deliveries;
            self.fuel += outputs.fuel_used;
            self.events.extend(outputs.emitted.iter().map(|event| event.decode()));
            replies.extend(outputs.notices.into_iter().filter_map(reply));
            batch.inputs.clear();
            match outputs.pressure.next_due {
                _ if outputs.pressure.runnable => {}
                Some(due) => batch.time = due,
                None => return replies,
            }
        }
    }
}

fn reply(notice: Notice) -> Option<Reply> {
    match notice {
        Notice::Refused(_, problem) => Some(Err(format!("{:?}: {problem}", problem.code))),
        Notice::Finished(finished) => Some(match finished.outcome {
            Outcome::Returned(bytes) => Ok(value(&bytes)),
            Outcome::Failed(failure) | Outcome::Compensated(failure) => {
                Err(format!("Failed: {failure}"))
            }
            Outcome::Stalled(failure) => panic!("stalled: {failure}"),
        }),
        _ => None,
    }
}

fn split(path: &str) -> (ActorId, String) {
    let parts: Vec<_> = path.split('/').collect();
    (ActorId::new(parts[0], parts[1]), parts[2].to_owned())
}

fn cbor(value: &Value) -> Vec<u8> {
    serde_cbor_2::to_vec(value).unwrap()
}

fn value(cbor: &[u8]) -> Value {
    serde_cbor_2::from_slice(cbor).unwrap()
}
