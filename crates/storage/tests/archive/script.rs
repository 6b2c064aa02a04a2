//! A real kernel's history to test with: Tidewater, opening firms and contracts and settling trades.

use std::sync::LazyLock;

use bytes::Bytes;
use crank_kernel::{
    ActorId, BATCH_FUEL, Batch, BatchIndex, Command, Hash, Input, Kernel, KernelId, Key, Optimize,
    Request, Sandbox, Settings, Time,
};
use crank_node::archive::Recorded;
use serde_json::{Value, json};

pub static SANDBOX: LazyLock<Sandbox> =
    LazyLock::new(|| crank_code_cache::sandbox(Optimize::None).unwrap());

static MODULE: LazyLock<Bytes> = LazyLock::new(|| crank_forge::app("tidewater").into());

/// A checkpoint follows every so many batches.
pub const SPAN: u64 = 4;

/// One is opened with each trade, until there are this many: one kernel's share of two million.
const CONTRACTS: u64 = 31_250;

/// Keys expire within a few checkpoints, so that deltas hold removals.
pub fn settings(kernels: u32) -> Settings {
    Settings { key_window_ms: 20_000, ..Settings::new(kernels) }
}

/// So many batches of so many trades each, a second apart, with their hashes.
pub fn script(id: KernelId, settings: Settings, batches: u64, trades: u64) -> Vec<Recorded> {
    let mut kernel = Kernel::new(id, settings, SANDBOX.clone());
    let mut random = fastrand::Rng::with_seed(id.0.into());
    let mut call = |actor_type, id: u64, method: &str, argument: Value| {
        let (key, actor) =
            (Key::Text(random.u128(..).to_string()), ActorId::new(actor_type, id.to_string()));
        let argument = serde_cbor_2::to_vec(&argument).unwrap();
        Input::Request(Request::new("", &key, actor.address(), method, &argument))
    };
    let record = |index: u64| {
        let mut inputs = Vec::new();
        if index == 1 {
            inputs.push(Input::Command(Command::Install { module: MODULE.clone() }));
            inputs.push(Input::Command(Command::Activate { module: Hash::of(&MODULE) }));
            let opening = json!({"cash": 1_u64 << 40, "holdings": {"ACME": 1_u64 << 40}});
            inputs.extend((0..10).map(|firm| call("firm", firm, "open", opening.clone())));
        }
        for trade in (index - 1) * trades..index * trades {
            let [buyer, seller] = [trade % 10, trade % 7].map(|firm| firm.to_string());
            let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
            inputs.extend((trade < CONTRACTS).then(|| call("contract", trade, "open", terms)));
            let contract = trade * 7919 % CONTRACTS.min(trade + 1);
            inputs.push(call("contract", contract, "settle", json!({"qty": 1, "price": trade})));
        }
        let time = Time(1_800_000_000_000 + index * 1000);
        let batch = Batch {
            memory: Default::default(),
            members: None,
            time,
            fuel: BATCH_FUEL,
            seed: index,
            checkpoint: index.is_multiple_of(SPAN),
            inputs,
        };
        let hash = kernel.run(&batch).unwrap().hash;
        Recorded { index: BatchIndex(index), batch: batch.encode(), hash }
    };
    (1..=batches).map(record).collect()
}
