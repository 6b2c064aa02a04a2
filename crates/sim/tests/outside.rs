//! Calls to the world outside, and events, under every fault. Tidewater makes neither, so puppets do.

use std::collections::BTreeSet;

use crank_sim::{
    Action, Aftermath, App, Call, Chance, Fault, Faults, Optimize, Simulator, Workload,
};
use serde_json::{Value, json};

/// The server answers each call with its key.
struct Errands;

impl Workload for Errands {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        Vec::new()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let mut puppet = || format!("p{}", chance.between(0..=7));
        let (first, second) = (puppet(), puppet());
        let mut errand = || {
            let payment = format!("http://outside/once/{:x}", chance.between(0..=u64::MAX));
            json!([{"Fetch": ["POST", payment, 1000]}, {"Emit": "fetched"}])
        };
        let script = json!([errand()[0], {"Join": [[second, errand()], [first, errand()]]}]);
        Action::Call(Call::new("puppet", &first, "perform", script))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut keys = BTreeSet::new();
        for (call, told) in aftermath.returned("perform") {
            let told: Vec<_> = told.as_array().unwrap().iter().filter_map(Value::as_str).collect();
            assert_eq!(told.len(), 3, "{call:?}");
            for answer in told {
                assert!(answer.starts_with("200 ") && keys.insert(answer), "{call:?} got {answer}");
            }
        }
    }
}

#[test]
fn every_call_leaves_after_the_gate_and_gets_one_answer_of_its_own() {
    sweep(Faults::new());
}

#[test]
fn no_call_is_made_twice_after_a_loss_without_consent() {
    sweep([Fault::MajorityWipe].into());
}

fn sweep(forced: Faults) {
    let app = App::new(crank_forge::app("probe"), Optimize::None);
    let seeds = std::env::var("SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let simulator = Simulator { forced, ..Simulator::new(app, |_| vec![Box::new(Errands)]) };
    let sweep = simulator.sweep(0..seeds, threads, 1, |_| {});
    if let Some(report) = sweep.failed.first() {
        panic!(
            "seed {} with {:?}: {}",
            report.seed,
            report.faults,
            report.failure.as_ref().expect("it failed")
        );
    }
}
