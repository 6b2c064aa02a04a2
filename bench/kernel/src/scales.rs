//! How cost grows with the size of a row, of a map, and of a task's fan-out. The app is the tests' puppet.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::exchange::{Exchange, Spent};

/// How many rows one request reads and writes.
const ROWS_A_REQUEST: usize = 8;
/// A task may have 4,096 calls open, so more are made by several tasks.
const CALLS_A_TASK: usize = 4000;

pub fn run(mut exchange: Exchange) -> Result<()> {
    for (rows, bytes) in [(100, 10), (100, 1000), (100, 100_000), (1_000_000, 10)] {
        time_rows(&mut exchange, rows, bytes)?;
    }
    [10, 100, 1000, 4000, 10_000].into_iter().try_for_each(|calls| time_calls(&mut exchange, calls))
}

fn time_rows(exchange: &mut Exchange, rows: usize, bytes: usize) -> Result<()> {
    let id = format!("{rows}-of-{bytes}");
    for from in (0..rows).step_by(10_000) {
        perform(exchange, &id, &json!([{"Fill": [from, rows.min(from + 10_000), bytes]}]))?;
    }
    let (mut random, mut letters) = (SmallRng::seed_from_u64(1), vec!['x'; rows]);
    let requests = (20_000_000 / (ROWS_A_REQUEST * bytes)).min(5000);
    exchange.spent = Spent::default();
    for _ in 0..requests {
        let (mut script, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..ROWS_A_REQUEST {
            let (row, new) = (random.random_range(0..rows), random.random_range('a'..='z'));
            let old = std::mem::replace(&mut letters[row], new);
            let [old, new] = [old, new].map(|letter| letter.to_string().repeat(bytes));
            script.extend([json!({"Get": row}), json!({"Put": [row, new]})]);
            expected.push(old);
        }
        ensure!(perform(exchange, &id, &script.into())? == json!(expected), "a row is wrong");
    }
    report(
        &format!("{rows} rows of {bytes} B"),
        exchange,
        requests * ROWS_A_REQUEST,
        "to read and write one",
    );
    exchange.checkpoint();
    Ok(())
}

fn time_calls(exchange: &mut Exchange, calls: usize) -> Result<()> {
    let tasks = calls.div_ceil(CALLS_A_TASK).next_power_of_two();
    let join = |task: usize| {
        let call = |number: usize| json!([format!("callee-{task}-{number}"), [{"Add": 1}]]);
        json!([{"Join": Vec::from_iter((0..calls / tasks).map(call))}])
    };
    let of_tasks = (0..tasks).map(|task| json!([format!("caller-{task}"), join(task)]));
    let script = if tasks == 1 { join(0) } else { json!([{"Join": Vec::from_iter(of_tasks)}]) };
    let requests = 40_000 / calls;
    exchange.spent = Spent::default();
    (0..requests).try_for_each(|_| perform(exchange, "caller", &script).map(drop))?;
    let due = requests * (1 + 2 * (calls + if tasks == 1 { 0 } else { tasks }));
    ensure!(exchange.spent.deliveries == due as u64, "calls or replies were lost");
    report(&format!("{calls} calls at once"), exchange, requests * calls, "a call and its reply");
    Ok(())
}

fn perform(exchange: &mut Exchange, id: &str, script: &Value) -> Result<Value> {
    exchange.answer("puppet", id, "perform", script)
}

fn report(name: &str, exchange: &Exchange, count: usize, unit: &str) {
    let Spent { cpu, fuel, .. } = exchange.spent;
    let each_us = cpu.as_secs_f64() * 1e6 / count as f64;
    println!("{name:<34}{each_us:6.2} us and {} fuel {unit}", fuel / count as u64);
}
