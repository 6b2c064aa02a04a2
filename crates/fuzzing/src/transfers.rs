//! Transfers, cancels, splits and merges among a few shops, with packets that are lost, late or repeated. Nothing is bent here
//! but the amounts, so the answers fix what each shop must own in the end.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use crank_abi::VatRule;
use crank_kernel::{
    ActorId, Answer, Batch, BatchIndex, Command, Hash, Input, Kernel, KernelId, Key, Notice,
    Outcome, Packet, Query, RULES, Request, RequestId, Time,
};
use serde_json::{Value, json};

use crate::market::{KERNELS, SANDBOX, START, newborn, settings};

const TOKEN: &[u8] = b"shops";
const SHOPS: [&str; 4] = ["a", "b", "c", "d"];
const ASSETS: [&str; 2] = ["cash", "seats"];
const OPENING: u64 = 10;
const STEPS_MAX: usize = 96;
const FUEL: u64 = 20_000_000;
/// Far more than any input needs for its work to end.
const ROUNDS_MAX: usize = 2_000;

/// From, to, asset and amount.
type Leg = (&'static str, &'static str, &'static str, u64);
/// A call, by its kernel and the batch that it was alone in. It may be admitted in a later one.
type Call = (usize, BatchIndex);

static OPENED: LazyLock<(Time, [BTreeMap<Bytes, Bytes>; 2])> = LazyLock::new(|| {
    SANDBOX.alias(TOKEN, &SANDBOX.load(&crank_forge::app("shops")).unwrap());
    let kernels = [0, 1].map(|id| {
        let commands = [
            Command::AdoptRules { rules: RULES },
            Command::Install { module: TOKEN.into() },
            Command::Activate { module: Hash::of(TOKEN) },
        ];
        let (mut kernel, inputs) = (newborn(KernelId(id)), commands.map(Input::Command).into());
        kernel.run(&Batch { time: START, inputs, ..Batch::default() }).unwrap();
        kernel
    });
    let mut market = Market::new(START, kernels);
    for shop in SHOPS {
        market.call(ActorId::new("shop", shop), "open", json!(ASSETS.map(|it| (it, OPENING))));
    }
    market.settle();
    (market.time, market.kernels.map(|kernel| kernel.records()))
});

struct Market {
    kernels: [Kernel; 2],
    placement: BTreeMap<String, VatRule>,
    time: Time,
    fuel: u64,
    packets: Vec<Packet>,
    saved: BTreeMap<Call, RequestId>,
    outcomes: BTreeMap<RequestId, Outcome>,
}

impl Market {
    fn new(time: Time, kernels: [Kernel; 2]) -> Self {
        let Ok(Answer::Apps(apps)) = kernels[0].query(&Query::Apps) else { panic!("no apps") };
        let placement = apps.iter().flat_map(|app| app.manifest.vat_rules()).collect();
        let (packets, saved, outcomes) = Default::default();
        Self { kernels, placement, time, fuel: FUEL, packets, saved, outcomes }
    }

    fn home(&self, actor: &ActorId) -> usize {
        self.placement[&actor.actor_type].kernel_of(&actor.id, KERNELS) as usize
    }

    fn run(&mut self, at: usize, inputs: Vec<Input>) {
        let batch = Batch { time: self.time, fuel: self.fuel, inputs, ..Batch::default() };
        let outputs = self.kernels[at].run(&batch).expect("no input is a fault");
        self.packets.extend(outputs.packets);
        for notice in outputs.notices {
            match notice {
                Notice::Saved(attempt, request) => {
                    _ = self.saved.insert((at, attempt.batch), request)
                }
                Notice::Finished(end) => {
                    let first = self.outcomes.entry(end.request).or_insert(end.outcome.clone());
                    assert_eq!(*first, end.outcome, "a request has two answers");
                }
                _ => {}
            }
        }
    }

    fn call(&mut self, actor: ActorId, method: &str, argument: Value) -> Call {
        let at = self.home(&actor);
        let (key, method) = (Key::Text(self.kernels[at].batch().to_string()), method);
        let argument = serde_cbor_2::to_vec(&argument).unwrap();
        let request = Request::new("", &key, actor.address(), method, &argument);
        self.run(at, vec![Input::Request(request)]);
        (at, self.kernels[at].batch())
    }

    fn deliver(&mut self, packet: Packet) {
        self.run(packet.to.0 as usize, vec![Input::Packet(packet)]);
    }

    /// Has each kernel run, and send again all that was not acknowledged. Then delivers everything.
    fn round(&mut self) {
        for at in 0..2 {
            self.run(at, Vec::new());
            let resend = Query::Resend { to: KernelId(1 - at as u32), after: 0 };
            if let Answer::Resend(again) = self.kernels[at].query(&resend).unwrap() {
                self.packets.extend(again);
            }
        }
        std::mem::take(&mut self.packets).into_iter().for_each(|packet| self.deliver(packet));
    }

    /// Lets a second pass in each round, until three in a row have found nothing to do.
    fn settle(&mut self) {
        let mut quiet = 0;
        self.fuel = FUEL;
        for _ in 0..ROUNDS_MAX {
            self.time.0 += 1_000;
            self.round();
            let mut pressures = self.kernels.iter().map(Kernel::pressure);
            let is_busy = pressures.any(|it| it.runnable || it.unacknowledged > 0);
            quiet = if is_busy { 0 } else { quiet + 1 };
            if quiet == 3 {
                return;
            }
        }
        panic!("the work never ends");
    }

    fn owns(&self, shop: &str, asset: &str) -> i128 {
        let (actor, argument) = (ActorId::new("shop", shop), serde_cbor_2::to_vec(&()).unwrap());
        let (kernel, view) = (&self.kernels[self.home(&actor)], "stock".into());
        let query =
            Query::View { principal: String::new(), actor, view, argument: argument.into() };
        let Ok(Answer::View(Ok(stock))) = kernel.query(&query) else { panic!("{shop} is split") };
        let stock: Value = serde_cbor_2::from_slice(&stock).unwrap();
        assert_eq!(stock["holds"], 0, "{shop} is left with a hold");
        stock["amounts"][asset].as_u64().unwrap_or(0).into()
    }
}

fn leg(choices: &mut Unstructured<'_>) -> Result<Leg> {
    let amounts = [1, 2, 4, OPENING, OPENING + 1, 0, i64::MAX as u64, u64::MAX];
    let [from, to] = [*choices.choose(&SHOPS)?, *choices.choose(&SHOPS)?];
    Ok((from, to, *choices.choose(&ASSETS)?, *choices.choose(&amounts)?))
}

pub fn run(choices: &mut Unstructured<'_>) -> Result<()> {
    let restore = |at: usize, records: BTreeMap<Bytes, Bytes>| {
        Kernel::restore(KernelId(at as u32), settings(), SANDBOX.clone(), records.into_iter())
            .expect("it restores")
    };
    let mut market = Market::new(OPENED.0, [0, 1].map(|at| restore(at, OPENED.1[at].clone())));
    let mut transfers: Vec<(Call, Vec<Leg>)> = Vec::new();
    for _ in 0..STEPS_MAX {
        if choices.is_empty() {
            break;
        }
        market.fuel = *choices.choose(&[FUEL, 1])?;
        let (name, at) = (*choices.choose(&SHOPS)?, choices.choose_index(2)?);
        match choices.int_in_range(0..=11)? {
            0..=2 => {
                let legs: Vec<_> = (0..*choices.choose(&[1, 1, 2, 3])?)
                    .map(|_| leg(choices))
                    .collect::<Result<_>>()?;
                let wait_ms = choices.choose(&[None, Some(0), Some(900)])?;
                let then = choices.choose(&["answer", "answer", "fail", "fail_later", "leave"])?;
                let plan = json!([legs, wait_ms, then]);
                transfers.push((market.call(ActorId::new("till", name), "transfer", plan), legs));
            }
            3 if !transfers.is_empty() => {
                let (call, _) = choices.choose(&transfers[transfers.len().saturating_sub(3)..])?;
                let Some(&request) = market.saved.get(call) else { continue };
                let cancel = Input::Command(Command::Cancel { request, owner: None });
                market.run(request.kernel.0 as usize, vec![cancel]);
            }
            4 => {
                let method = choices.choose(&["split", "merge"])?;
                market.call(ActorId::new("shop", name), method, Value::Null);
            }
            5 => market.time.0 += choices.choose(&[1, 100, 1_000])?,
            6 => market.kernels[at] = restore(at, market.kernels[at].records()),
            7..=9 if !market.packets.is_empty() => {
                let packet = market.packets.remove(choices.choose_index(market.packets.len())?);
                (0..*choices.choose(&[1, 1, 2, 0])?).for_each(|_| market.deliver(packet.clone()));
            }
            _ => market.round(),
        }
    }
    market.settle();
    for shop in SHOPS {
        market.call(ActorId::new("shop", shop), "merge", Value::Null);
    }
    market.settle();
    check_books(&market, &transfers);
    Ok(())
}

fn check_books(market: &Market, transfers: &[(Call, Vec<Leg>)]) {
    let transfers = transfers.iter().filter(|it| market.saved.contains_key(&it.0));
    let outcome = |call| market.outcomes.get(&market.saved[call]).expect("every request ends");
    // What a failed transfer paid may have been spent. Its request then stalls, and only an operator can say what is owed.
    if transfers.clone().any(|it| matches!(outcome(&it.0), Outcome::Stalled(..))) {
        return;
    }
    let made = Outcome::Returned(serde_cbor_2::to_vec(&()).unwrap().into());
    let legs = transfers.filter(|it| *outcome(&it.0) == made).flat_map(|it| &it.1);
    for (shop, asset) in SHOPS.into_iter().flat_map(|shop| ASSETS.map(|asset| (shop, asset))) {
        let gain = |&(from, to, _, amount): &Leg| {
            i128::from(amount) * (i128::from(to == shop) - i128::from(from == shop))
        };
        let gained: i128 = legs.clone().filter(|leg| leg.2 == asset).map(gain).sum();
        assert_eq!(market.owns(shop, asset), i128::from(OPENING) + gained, "{asset} of {shop}");
    }
}
