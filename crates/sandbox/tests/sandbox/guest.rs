//! A guest that is run at both optimisation levels, which must agree in every respect.

use std::sync::LazyLock;

use crank_abi::{Failure, FailureKind};
use crank_sandbox::{End, Host, Image, Module, Optimize, Run, Sandbox, Stop};

pub const FUEL: u64 = 50_000_000;

pub static SANDBOXES: LazyLock<[Sandbox; 2]> =
    LazyLock::new(|| [Optimize::None, Optimize::Speed].map(|level| Sandbox::new(level).unwrap()));

/// Remembers each question and answers with the same bytes, except that it stops at `stop`.
#[derive(Default)]
pub struct Echo(pub Vec<Vec<u8>>);

impl Host for Echo {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        assert!(answer.is_empty());
        self.0.push(question.to_vec());
        match question {
            b"stop" => return Err(Stop),
            b"dear" => return Ok(u64::MAX),
            b"bang" => panic!("the host has a bug"),
            _ => answer.extend_from_slice(question),
        }
        Ok(7)
    }
}

pub struct Guest(pub [Module; 2]);

/// All that can be seen of a run.
#[derive(Debug, PartialEq)]
pub struct Seen {
    pub run: Run,
    pub asks: Vec<Vec<u8>>,
}

impl Guest {
    /// `body` runs with `$length` set to the entry's length, which tests use to choose what it does.
    /// Unless it returns, the run is done. `$say` asks with one number, and spoils bytes 0 to 8.
    pub fn new(items: &str, body: &str) -> Self {
        let memory =
            if items.contains("(memory (") { "" } else { r#"(memory (export "memory") 2)"# };
        let text = format!(
            r#"(module
                 (import "crank" "ask" (func $ask (param i32 i32) (result i32)))
                 (import "crank" "ask_into" (func $ask_into (param i32 i32 i32 i32) (result i32)))
                 (import "crank" "take" (func $take (param i32)))
                 {memory} {items}
                 (func $say (param i64)
                   (i64.store (i32.const 0) (local.get 0))
                   (drop (call $ask (i32.const 0) (i32.const 8))))
                 (func (export "crank_run") (param $length i32) (result i32) {body} (i32.const 0)))"#
        );
        let wasm = wat::parse_str(text).unwrap();
        Self(SANDBOXES.each_ref().map(|sandbox| sandbox.load(&wasm).unwrap()))
    }

    pub fn run(&self, length: usize) -> Seen {
        self.run_with(&vec![0xee; length], None, FUEL)
    }

    pub fn resume(&self, length: usize, task: &Image) -> Seen {
        self.run_with(&vec![0xee; length], Some(task), FUEL)
    }

    pub fn run_with(&self, entry: &[u8], task: Option<&Image>, fuel: u64) -> Seen {
        let [plain, optimised] = self.0.each_ref().map(|module| {
            let mut host = Echo::default();
            Seen { run: module.run(entry, task, fuel, &mut host).unwrap(), asks: host.0 }
        });
        assert!(plain == optimised, "optimisation changed {:?} to {:?}", plain.run, optimised.run);
        assert!(plain.run.fuel_used <= fuel);
        plain
    }
}

impl Seen {
    pub fn said(&self) -> Vec<u64> {
        self.asks.iter().map(|ask| u64::from_le_bytes(ask[..].try_into().unwrap())).collect()
    }

    #[track_caller]
    pub fn image(&self) -> &Image {
        let End::Waiting(image) = &self.run.end else { panic!("not waiting: {:?}", self.run) };
        image
    }

    #[track_caller]
    pub fn assert_failed(&self, expected: FailureKind, words: &str) {
        let End::Failed(Failure { kind, message }) = &self.run.end else {
            panic!("did not fail: {:?}", self.run)
        };
        assert!(*kind == expected && message.contains(words), "{kind:?}: {message}");
    }
}

/// Does `work` where no instance is warm.
pub fn on_a_fresh_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}
