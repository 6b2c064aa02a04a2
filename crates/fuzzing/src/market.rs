//! A little of Tidewater, so that the targets have real work to bend.

use std::sync::LazyLock;

use bytes::Bytes;
use crank_abi::{VatRule, Vats};
use crank_kernel::{
    ActorId, Answer, Batch, Command, Hash, Input, Kernel, KernelId, Key, Notice, Optimize, Outcome,
    Query, Request, Sandbox, Settings, Time,
};
use serde_json::json;

pub const KERNELS: u32 = 2;
pub const START: Time = Time(1_800_000_000_000);

/// Deployed in place of the module, which would outweigh all else.
const TOKEN: &[u8] = b"tidewater";

pub static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| {
    let sandbox = Sandbox::new(Optimize::None).unwrap();
    sandbox.alias(TOKEN, &sandbox.load(&crank_forge::app("tidewater")).unwrap());
    sandbox
});

static CONTRACTS: LazyLock<VatRule> = LazyLock::new(|| {
    let mut kernel = newborn(KernelId(0));
    kernel.run(&Batch { inputs: deploy().map(Input::Command).into(), ..Batch::default() }).unwrap();
    let Ok(Answer::Apps(apps)) = kernel.query(&Query::Apps) else { panic!("it lists its apps") };
    apps[0].manifest.vat_rule(apps[0].manifest.actor_type("contract").unwrap())
});

/// So tight that a few requests fill windows and make vats busy.
pub fn settings() -> Settings {
    let mut settings = Settings::new(KERNELS);
    let quotas = &mut settings.quotas;
    (quotas.window_messages, quotas.vat_backlog, quotas.runaway_backlog) = (8, 8, 40);
    settings
}

pub fn newborn(id: KernelId) -> Kernel {
    Kernel::new(id, settings(), SANDBOX.clone())
}

pub fn deploy() -> [Command; 2] {
    [Command::Install { module: TOKEN.into() }, Command::Activate { module: Hash::of(TOKEN) }]
}

/// The request with this number, and its kernel. The first few open the actors that the rest use.
pub fn request(number: u64) -> (KernelId, Request) {
    let [firm, other] = [number, number + 1].map(|number| format!("f{}", number % 4));
    let contract = format!("c{}", number % 2);
    let (actor_type, id, method, argument) = match (number, number % 5) {
        (0..4, _) => ("firm", firm, "open", json!({"cash": 99, "holdings": {"A": 99}})),
        (4..6, _) => {
            ("contract", contract, "open", json!({"buyer": firm, "seller": other, "symbol": "A"}))
        }
        (_, 0) => ("drill", other, "flood", json!({"firm": firm, "count": 30, "spin": 0})),
        (_, 1) => {
            ("drill", firm, "relay", json!({"path": ["a", "b", "c"], "forward": number % 2 == 1}))
        }
        (_, 2) => ("drill", firm, "nap", json!({"ms": 300})),
        _ => ("contract", contract, "settle", json!({"qty": 1, "price": 1})),
    };
    let vats =
        if actor_type == "contract" { *CONTRACTS } else { VatRule::new(actor_type, Vats::OneEach) };
    let actor = ActorId::new(actor_type, id);
    let kernel = KernelId(vats.kernel_of(&actor.id, KERNELS));
    let (key, argument) = (Key::Text(number.to_string()), serde_cbor_2::to_vec(&argument).unwrap());
    let argument = Bytes::from(argument);
    (kernel, Request::new("", &key, actor.address(), method, &argument))
}

/// Each kernel's batches in a run that leaves work of every kind unfinished.
pub static HISTORY: LazyLock<[Vec<Batch>; 2]> = LazyLock::new(|| {
    let mut kernels = [0, 1].map(|id| newborn(KernelId(id)));
    let mut waiting = [0, 1].map(|_| Vec::from(deploy().map(Input::Command)));
    let (mut history, mut returned) = ([Vec::new(), Vec::new()], 0);
    for number in 0..24 {
        let (home, request) = request(number);
        waiting[home.0 as usize].push(Input::Request(request));
        for (at, kernel) in kernels.iter_mut().enumerate() {
            let (time, inputs) = (Time(START.0 + number), std::mem::take(&mut waiting[at]));
            let batch = Batch { time, fuel: 100_000, inputs, ..Batch::default() };
            let outputs = kernel.run(&batch).unwrap();
            waiting[1 - at].extend(outputs.packets.into_iter().map(Input::Packet));
            returned += outputs.notices.iter().filter(|it| has_returned(it)).count();
            history[at].push(batch);
        }
    }
    assert!(
        returned > 6,
        "nothing to bend: {returned} requests returned, and six only open actors"
    );
    history
});

fn has_returned(notice: &Notice) -> bool {
    matches!(notice, Notice::Finished(it) if matches!(it.outcome, Outcome::Returned(_)))
}
