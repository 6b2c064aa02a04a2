//! Workloads for an app whose requests fail midway, and whose next version changes what its messages mean.
//!
//! Tidewater writes no undo, and its versions send the same messages. So it cannot show an undo that is lost or sent
//! wrongly, nor a message that runs on the wrong version after a rollback. The app is in `tests/sagas`.

use std::collections::BTreeMap;

use crank_kernel::Outcome;
use serde_json::{Value, json};

use crate::transfers::Transfers;
use crate::{Action, Aftermath, App, Call, Chance, Ended, Optimize, Workload};

const ACCOUNTS: [&str; 3] = ["a0", "a1", "a2"];
const POOL_CASH: u64 = 1_000_000;

/// The app, and its next version.
pub fn app(optimize: Optimize) -> App {
    App::new(crank_forge::app("sagas"), optimize).with_next(crank_forge::app("sagas-next"))
}

/// One seed's workloads.
pub fn workloads(_: &mut Chance) -> Vec<Box<dyn Workload>> {
    vec![Box::new(Sagas::default()), Box::new(Spending)]
}

/// Transfers among the app's pools, and nothing else. In half of the seeds, clients cancel them too.
pub fn transfers(chance: &mut Chance) -> Vec<Box<dyn Workload>> {
    vec![if chance.one_in(2) {
        Box::new(Cancelled(Box::new(Transfers)))
    } else {
        Box::new(Transfers)
    }]
}

/// The same with handlers that wait for each other, and with clients that cancel half of all calls.
pub fn cancelled_workloads(chance: &mut Chance) -> Vec<Box<dyn Workload>> {
    let all = workloads(chance).into_iter().chain([Box::new(Meetings::default()) as _]);
    all.map(|workload| Box::new(Cancelled(workload)) as _).collect()
}

/// A workload whose checks must hold though its calls are cancelled.
struct Cancelled(Box<dyn Workload>);

/// One call waits for another's change, with no timeout. So a request whose wake-up is lost never ends.
#[derive(Default)]
struct Meetings {
    drawn: u64,
}

/// Runs scripts of entries and undos. One that returns has made each entry once, and one that fails has left none.
#[derive(Default)]
struct Sagas {
    drawn: u64,
}

/// Spends from a split actor, mostly to fail afterwards. That must never stall, nor leave anything spent.
struct Spending;

impl Workload for Cancelled {
    fn set_up(&mut self, chance: &mut Chance) -> Vec<Call> {
        self.0.set_up(chance)
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        self.0.next(chance)
    }

    fn is_cancelled(&self) -> bool {
        true
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        self.0.check(aftermath);
    }
}

impl Workload for Meetings {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        Vec::new()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        self.drawn += 1;
        let meeting = json!([self.drawn, chance.scale(1..=2_000), chance.one_in(4)]);
        Action::Call(Call::new("saga", &saga(chance), "meet", meeting))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut guests = 0;
        for Ended { call, result, .. } in aftermath.ended() {
            assert!(!matches!(result, Err(Outcome::Stalled(_))), "{call:?} ended as {result:?}");
            guests += u64::from(result.is_ok());
        }
        let counted = aftermath.read(&Call::new("hall", "hall", "count", Value::Null));
        assert_eq!(counted, guests, "promise 1: the guests are not those who were answered");
    }
}

impl Workload for Sagas {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        Vec::new()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        self.drawn += 1;
        let is_plain = !chance.one_in(3);
        let steps: Vec<_> =
            (0..chance.between(1..=4)).map(|it| step(chance, it, is_plain)).collect();
        let script =
            json!({"name": self.drawn.to_string(), "steps": steps, "fails": chance.one_in(2)});
        Action::Call(Call::new("saga", &saga(chance), "run", script))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        // A script runs twice if its client repeats it after its key is forgotten.
        let mut sums = BTreeMap::new();
        for Ended { call, result, .. } in aftermath.ended() {
            let name = call.argument["name"].as_str().expect("a script has a name");
            let (_, sum) = sums.entry(name).or_insert((call, Some(0)));
            match result {
                Err(Outcome::Failed(_) | Outcome::Compensated(_)) => {}
                // An operator may have decided that a stalled one has returned.
                Err(_) | Ok(Value::Null) => {
                    assert!(!is_plain(&call.argument), "promise 1: {call:?} ended as {result:?}");
                    *sum = None;
                }
                Ok(entered) => *sum = sum.zip(entered.as_u64()).map(|(sum, it)| sum + it),
            }
        }
        for (name, (call, sum)) in sums {
            let Some(sum) = sum else { continue };
            let read = |account| aftermath.read(&Call::new("account", account, "sum", json!(name)));
            let left: u64 = ACCOUNTS.into_iter().filter_map(|account| read(account).as_u64()).sum();
            assert_eq!(left, sum, "promise 1: the entries are not what was answered to {call:?}");
        }
    }
}

impl Workload for Spending {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        vec![pool("open", json!(POOL_CASH))]
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        if chance.one_in(5) {
            return Action::Call(pool(
                chance.pick(&["split", "split", "split", "merge"]),
                Value::Null,
            ));
        }
        // What fails is often more than a branch has, so that it must ask its home.
        let fails = !chance.one_in(3);
        let amount = chance.between(1..=if fails { POOL_CASH } else { 1_000 });
        Action::Call(Call::new("saga", &saga(chance), "spend", json!([amount, fails])))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut cash = POOL_CASH;
        for Ended { call, result, .. } in aftermath.ended() {
            match result {
                _ if call.method != "spend" => {}
                Ok(_) => cash -= call.argument[0].as_u64().expect("it is an amount"),
                Err(Outcome::Failed(_) | Outcome::Compensated(_)) => {}
                Err(outcome) => panic!("promise 1: {call:?} ended as {outcome:?}"),
            }
        }
        assert_eq!(aftermath.read(&pool("cash", Value::Null)), cash, "promise 1: the pool's cash");
    }
}

/// No two sets of a script's entries have the same sum, with or without their fees.
fn step(chance: &mut Chance, place: u64, is_plain: bool) -> Value {
    let forms = ["Call", "Nested", "Forwarded", "Joined", "OneWay"];
    let form = chance.pick(&forms[..if is_plain { 4 } else { 5 }]);
    let mut time = || if chance.one_in(2) { chance.scale(1..=2_000) } else { 0 };
    let (delay_ms, pause_ms) = (time(), time());
    json!({
        "account": chance.pick(&ACCOUNTS), "amount": 64u64 << (2 * place), "delay_ms": delay_ms, "pause_ms": pause_ms,
        "is_refused": form != "OneWay" && chance.one_in(6), "form": form,
    })
}

/// Whether every entry of a script can be undone, so that it must not stall.
fn is_plain(script: &Value) -> bool {
    let mut steps = script["steps"].as_array().into_iter().flatten();
    steps.all(|step| step["form"] != "OneWay")
}

fn saga(chance: &mut Chance) -> String {
    format!("s{}", chance.between(0..=7))
}

fn pool(method: &str, argument: Value) -> Call {
    Call::new("pool", "pool", method, argument)
}
