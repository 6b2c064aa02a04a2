//! Drills: floods of one-way messages, chains of calls, and timers.

use serde_json::json;

use super::amount;
use super::market::balance;
use crate::{Action, Aftermath, Call, Chance, Workload};

const SINKS: [&str; 2] = ["sink0", "sink1"];

/// A firm that is never opened, so that notices to it become dead letters.
const NOBODY: &str = "nobody";

/// Sends numbered notices, and checks that each arrived once and in order.
pub struct Floods;

/// Calls from drill to drill across kernels, and checks that every hop was made.
pub struct Relays {
    /// Every drill's name is at least this long. Long ones make messages that count as several.
    pub name_bytes: usize,
}

/// Sleeps, and checks that nobody woke early.
pub struct Naps;

impl Workload for Floods {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        let open = |sink| Call::new("firm", sink, "open", json!({"cash": 0, "holdings": {}}));
        SINKS.map(open).into()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let sink = chance.pick(&SINKS);
        if chance.one_in(3) {
            return Action::Read(balance(sink));
        }
        if chance.one_in(8) {
            let flood = json!({"firm": NOBODY, "count": chance.scale(1..=15), "spin": 0});
            return Action::Call(Call::new("drill", &drill(chance), "flood", flood));
        }
        let count =
            if chance.one_in(60) { chance.between(500..=1_200) } else { chance.scale(1..=15) };
        let flood = json!({"firm": sink, "count": count, "spin": 0});
        Action::Call(Call::new("drill", &drill(chance), "flood", flood))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        for sink in SINKS {
            let floods = aftermath.returned("flood").map(|(call, _)| &call.argument);
            let floods = floods.filter(|flood| flood["firm"] == sink);
            let sent: i64 = floods.map(|flood| amount(&flood["count"])).sum();
            let balance = aftermath.read(&balance(sink));
            assert_eq!(balance["notices"], sent, "promise 3: notices to {sink} were not exact");
            assert_eq!(balance["notices_out_of_order"], 0, "promise 3: notices were reordered");
        }
    }
}

impl Workload for Relays {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        Vec::new()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let drill = |chance: &mut Chance| format!("{:_<1$}", drill(chance), self.name_bytes);
        if chance.one_in(4) {
            let rally = json!({"partner": drill(chance), "calls": chance.scale(1..=15)});
            return Action::Call(Call::new("drill", &drill(chance), "rally", rally));
        }
        let path: Vec<String> = (0..chance.between(1..=8)).map(|_| drill(chance)).collect();
        let relay = json!({"path": path, "forward": chance.one_in(2)});
        Action::Call(Call::new("drill", &drill(chance), "relay", relay))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        for (call, result) in aftermath.returned("relay") {
            let hops = call.argument["path"].as_array().map_or(0, Vec::len);
            assert_eq!(result["hops"], hops, "{call:?} lost its way");
        }
        for (call, result) in aftermath.returned("rally") {
            assert_eq!(result["hops"], call.argument["calls"], "{call:?} lost count");
        }
    }
}

impl Workload for Naps {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        Vec::new()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let nap = json!({"ms": chance.scale(1..=1_000)});
        Action::Call(Call::new("drill", &drill(chance), "nap", nap))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        for (call, result) in aftermath.returned("nap") {
            let slept = amount(&result["until_ms"]) - amount(&result["from_ms"]);
            assert!(slept >= amount(&call.argument["ms"]), "{call:?} woke after {slept} ms");
        }
    }
}

fn drill(chance: &mut Chance) -> String {
    format!("d{}", chance.between(0..=5))
}
