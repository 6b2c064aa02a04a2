//! A workload of transfers among the sagas' pools, which wait for funds, split and merge.

use crank_kernel::Outcome;
use serde_json::{Value, json};

use crate::{Action, Aftermath, Call, Chance, Ended, Workload};

const POOLS: [&str; 4] = ["p0", "p1", "p2", "p3"];
/// Nothing is ever taken from this one, so it can afford any undo.
const SINK: &str = "sink";
const OPENING: u64 = 1_000;

/// Each pool must own just what the answers add up to, with no hold left. Nothing may stall.
pub(crate) struct Transfers;

impl Workload for Transfers {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        pools().map(|id| Call::new("pool", id, "open", json!(OPENING))).collect()
    }

    fn next(&mut self, chance: &mut Chance) -> Action {
        let pool = chance.pick(&POOLS);
        if chance.one_in(8) {
            return Action::Call(Call::new(
                "pool",
                pool,
                chance.pick(&["split", "merge"]),
                Value::Null,
            ));
        }
        let wait_ms = (!chance.one_in(3)).then(|| chance.scale(1..=3_000));
        if chance.one_in(6) {
            let argument = json!([chance.scale(1..=OPENING), wait_ms.unwrap_or(0)]);
            return Action::Call(Call::new("pool", pool, "prove_funds", argument));
        }
        let (fails, mut legs) = (chance.one_in(4), Vec::new());
        for _ in 0..chance.between(1..=4) {
            let to = if fails { SINK } else { chance.pick(&POOLS) };
            legs.push(json!([chance.pick(&POOLS), to, chance.between(1..=OPENING)]));
        }
        let saga = format!("t{}", chance.between(0..=7));
        Action::Call(Call::new("saga", &saga, "transfer", json!([legs, wait_ms, fails])))
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut made: Vec<(String, String, i64)> = Vec::new();
        for Ended { call, result, .. } in aftermath.ended() {
            match (&*call.method, result) {
                ("transfer", Ok(Value::Bool(true))) => {
                    made.extend(
                        serde_json::from_value::<Vec<(_, _, _)>>(call.argument[0].clone())
                            .expect("those are legs"),
                    );
                }
                ("transfer" | "prove_funds", Err(Outcome::Stalled(_))) => {
                    panic!("promise 1: {call:?} ended as {result:?}")
                }
                _ => {}
            }
        }
        for id in pools() {
            let change = |(from, to, amount): &(String, String, i64)| {
                amount * (i64::from(to == id) - i64::from(from == id))
            };
            let cash = OPENING.cast_signed() + made.iter().map(change).sum::<i64>();
            let books = aftermath.read(&Call::new("pool", id, "books", Value::Null));
            assert_eq!(books, json!([cash, 0]), "promise 1: the cash and the holds of pool/{id}");
        }
    }
}

fn pools() -> impl Iterator<Item = &'static str> {
    POOLS.into_iter().chain([SINK])
}
