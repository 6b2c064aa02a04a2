//! Orders that a loss cuts in two, and an operator who mends them as `docs/operations/recovery.md` says.
//!
//! An order has four effects: a transfer's two sides, an entry that has an undo, and a payment outside. Each bears the
//! order's name, so it can be counted. Clients cancel half of the orders, and repeat all calls and cancels after the loss.
//!
//! The operator makes each lost call again, with consent. No effect may then stand twice. Whatever is still half done must
//! have an incident, through which the operator finishes it. Once all incidents are closed, every order must be whole or absent.

use crank_kernel::{Incident, Invocation, KernelId, Outcome, Remedy};
use serde_json::{Value, json};

use crate::probe::Probe;
use crate::workload::encode;
use crate::{Action, Aftermath, Call, Chance, Console, Ended, Workload};

const POOLS: [&str; 4] = ["r0", "r1", "r2", "r3"];
const ORDERS_MAX: usize = 200;
/// What each pool has of each order's asset at first.
const STOCK: i64 = 10;

/// How often an order's debit, credit, entry and payment stand.
type Effects = [i64; 4];

#[derive(Default)]
pub(crate) struct Orders {
    drawn: Vec<Order>,
}

struct Order(Value);

impl Order {
    fn text(&self, field: &str) -> &str {
        self.0[field].as_str().expect("it is a name")
    }

    /// All but the payment.
    fn in_books(&self, mut read: impl FnMut(Call) -> Option<Value>) -> [i64; 3] {
        let mut number = |kind, field, view| {
            read(Call::new(kind, self.text(field), view, self.0["name"].clone()))?.as_i64()
        };
        let [from, to] = ["from", "to"].map(|it| number("pool", it, "amount").expect("it is open"));
        [STOCK - from, to - STOCK, number("account", "account", "sum").unwrap_or(0)]
    }

    fn effects(&self, console: &mut Console<'_>) -> Effects {
        let [debit, credit, entry] = self.in_books(|view| console.read(view));
        let effects = [debit, credit, entry, console.was_paid(self.text("name")).into()];
        assert!(effects.iter().all(|it| (0..=1).contains(it)), "{effects:?} stand of {}", self.0);
        effects
    }

    /// The calls that make each effect by hand.
    fn by_hand(&self) -> [Invocation; 4] {
        let name = &self.0["name"];
        [
            Call::new("pool", self.text("from"), "adjust", json!([name, -1])),
            Call::new("pool", self.text("to"), "adjust", json!([name, 1])),
            Call::new("account", self.text("account"), "book", name.clone()),
            Call::new("saga", self.text("payer"), "pay", name.clone()),
        ]
        .map(|it| Invocation {
            actor: it.actor,
            method: it.method,
            argument: encode(&it.argument),
        })
    }

    /// Reads both pools' amounts, and has the lost side of the transfer, or of its undo, made.
    fn even_out(&self, console: &mut Console<'_>, kernel: KernelId, incident: &Incident) {
        let [debit, credit, _] = self.in_books(|view| console.read(view));
        for (pool, own, other, sign) in [("from", debit, credit, -1), ("to", credit, debit, 1)] {
            let lack = other.clamp(0, 1) - own;
            if let Some(call) = incident.invocation.clone()
                && call.actor.id == self.text(pool)
                && own <= 1
                && lack.abs() == 1
            {
                let argument = encode(&json!({self.text("name"): sign * lack}));
                console.resolve(kernel, incident, Remedy::Call(Invocation { argument, ..call }));
            }
        }
    }

    fn is_named_by(&self, incident: &Incident) -> bool {
        let name = self.text("name").as_bytes();
        incident.invocation.iter().any(|it| it.argument.windows(name.len()).any(|it| it == name))
    }
}

impl Orders {
    /// Step 4 of a forced recovery. The server's records show which calls would pay again.
    fn repeat_lost_calls(&self, console: &mut Console<'_>, listed: &[(KernelId, Incident)]) {
        for (kernel, incident) in listed {
            let is_gone = incident.failure.message.contains("what it did there is gone");
            let Some(call) = incident.invocation.clone().filter(|_| is_gone) else { continue };
            if call.method == "#escrow" {
                let named = self.drawn.iter().filter(|it| it.is_named_by(incident));
                named.for_each(|order| order.even_out(console, *kernel, incident));
                continue;
            }
            let is_paid =
                |it: &Order| it.is_named_by(incident) && console.was_paid(it.text("name"));
            if !self.drawn.iter().any(is_paid)
                && console.resolve(*kernel, incident, Remedy::Call(call))
            {
                console.reach(Probe::LostCallRepeated);
            }
        }
    }

    fn finish(order: &Order, console: &mut Console<'_>, listed: &[(KernelId, Incident)]) {
        let effects = order.effects(console);
        if is_whole_or_absent(effects) {
            return;
        }
        let found = listed.iter().find(|(_, it)| order.is_named_by(it));
        // One that names no call leaves the operator to a trace.
        let is_vague = |(_, it): &(_, Incident)| {
            it.invocation.is_none() && !it.failure.message.starts_with("this kernel withholds")
        };
        let is_listed = found.is_some() || listed.iter().any(is_vague);
        assert!(is_listed, "{effects:?} stand of {}, and it has no incident", order.0);
        for (call, _) in order.by_hand().into_iter().zip(effects).filter(|it| it.1 == 0) {
            match found {
                Some((kernel, incident)) => {
                    assert!(console.resolve(*kernel, incident, Remedy::Call(call)), "{incident:?}");
                    console.reach(Probe::FinishedByHand);
                }
                None => console.call(call),
            }
        }
    }
}

impl Workload for Orders {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        let assets = json!(Vec::from_iter((0..ORDERS_MAX).map(|it| (name(it), STOCK))));
        POOLS.map(|id| Call::new("pool", id, "stock", assets.clone())).into()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let pools = chance.shuffled(POOLS);
        if self.drawn.len() == ORDERS_MAX {
            return Action::Read(Call::new("pool", pools[0], "cash", Value::Null));
        }
        let [saga, clerk, payer, account] = [(); 4].map(|()| format!("o{}", chance.between(0..=7)));
        let order = json!({
            "name": name(self.drawn.len()), "clerk": clerk, "payer": payer, "from": pools[0], "to": pools[1],
            "account": account, "pause_ms": chance.scale(1..=3_000), "fails": chance.one_in(4),
        });
        self.drawn.push(Order(order.clone()));
        Action::Call(Call::new("saga", &saga, "settle", order))
    }

    fn is_cancelled(&self) -> bool {
        true
    }

    fn is_mended(&self) -> bool {
        true
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        for Ended { call, result, .. } in aftermath.ended() {
            let due = match result {
                Ok(_) if call.method == "settle" => 1,
                Err(Outcome::Failed(_)) if call.method == "settle" => 0,
                _ => continue,
            };
            let found = Order(call.argument.clone()).in_books(|view| Some(aftermath.read(&view)));
            assert_eq!(found, [due; 3], "promise 1: {call:?} ended as {result:?}");
        }
    }

    fn mend(&self, console: &mut Console<'_>) {
        let listed = console.incidents();
        self.repeat_lost_calls(console, &listed);
        let listed = console.incidents();
        self.drawn.iter().for_each(|order| Self::finish(order, console, &listed));
        for (kernel, incident) in console.incidents() {
            console.resolve(kernel, &incident, Remedy::Discard);
        }
        console.rest();
        for order in &self.drawn {
            let effects = order.effects(console);
            assert!(is_whole_or_absent(effects), "in the end, {effects:?} stand of {}", order.0);
        }
        for id in POOLS {
            let books = console.read(Call::new("pool", id, "books", Value::Null));
            assert_eq!(books, Some(json!([0, 0])), "pool/{id} is left with a hold");
        }
    }
}

/// A lost request that has paid, and of which nothing else stands, leaves no incident.
fn is_whole_or_absent(effects: Effects) -> bool {
    matches!(effects, [1, 1, 1, 1] | [0, 0, 0, _])
}

fn name(number: usize) -> String {
    format!("order-{number:03}")
}
