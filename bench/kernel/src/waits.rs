//! How the costs of conditions and of cancels grow with their numbers. The app is the tests' bank.

use anyhow::{Result, ensure};
use crank_kernel::{Command, Notice, RequestId};
use serde_json::{Value, json};

use crate::exchange::{Exchange, Spent};

const LONG_MS: u64 = 1_000_000_000;
/// More requests at once would be refused for load.
const AT_ONCE: usize = 200;

pub fn run(mut exchange: Exchange) -> Result<()> {
    for waiters in [10, 1000, 10_000] {
        time_waiters(&mut exchange, waiters)?;
    }
    [1, 100, 1000].into_iter().try_for_each(|calls| time_fan_out(&mut exchange, calls))
}

fn time_waiters(exchange: &mut Exchange, count: usize) -> Result<()> {
    let gate = format!("for-{count}");
    let call_each = |exchange: &mut Exchange, method, argument: fn(usize) -> Value| {
        let mut notices = Vec::new();
        for some in Vec::from_iter(0..count).chunks(AT_ONCE) {
            some.iter().try_for_each(|it| exchange.call("gate", &gate, method, &argument(*it)))?;
            notices.extend(exchange.drain()?);
        }
        anyhow::Ok(notices)
    };
    let finished =
        |all: &[Notice]| all.iter().filter(|it| matches!(it, Notice::Finished(_))).count();

    exchange.spent = Spent::default();
    call_each(exchange, "pass", |row| json!([row.to_string(), 1, LONG_MS]))?;
    report(&format!("{count} waiters on one actor"), exchange, count, "to begin a wait");
    exchange.answer("gate", &gate, "raise", &Value::Null)?;
    ensure!(exchange.spent.deliveries == 1 + count as u64, "a write to the fields wakes all");
    report("", exchange, count, "to look again, all at once");
    let notices = call_each(exchange, "mark", |row| row.to_string().into())?;
    ensure!(finished(&notices) == 2 * count, "a wake-up was lost");
    report("", exchange, count, "to write its row, and end it");

    let requests = saved(call_each(exchange, "pass", |_| json!(["never", 1, LONG_MS]))?);
    ensure!(requests.len() == count, "a waiter was refused");
    cancel(exchange, &requests)?;
    report("", exchange, count, "to cancel it");
    Ok(())
}

fn time_fan_out(exchange: &mut Exchange, calls: usize) -> Result<()> {
    let ops = json!([{"Field": [1, true]}, {"Sleep": LONG_MS}]);
    let call =
        |id: usize| json!([{"Call": [{"id": id.to_string(), "is_nearest": false}, LONG_MS, ops]}]);
    exchange.call(
        "ledger",
        "root",
        "run",
        &json!([{"Join": Vec::from_iter((0..calls).map(call))}]),
    )?;
    let request = saved(exchange.drain()?);
    cancel(exchange, &request)?;
    report(
        &format!("a request with {calls} open calls"),
        exchange,
        calls,
        "to cancel and undo one",
    );
    Ok(())
}

fn saved(notices: Vec<Notice>) -> Vec<RequestId> {
    let request =
        |notice| if let Notice::Saved(_, request) = notice { Some(request) } else { None };
    notices.into_iter().filter_map(request).collect()
}

fn cancel(exchange: &mut Exchange, requests: &[RequestId]) -> Result<()> {
    exchange.spent = Spent::default();
    for some in requests.chunks(AT_ONCE) {
        for &request in some {
            exchange.command(request.kernel, Command::Cancel { request, owner: None });
        }
        let done = exchange.drain()?.iter().filter(|it| matches!(it, Notice::Done(_))).count();
        ensure!(done == some.len(), "a cancel was refused");
    }
    Ok(())
}

fn report(name: &str, exchange: &mut Exchange, count: usize, unit: &str) {
    let Spent { cpu, longest_batch, .. } = std::mem::take(&mut exchange.spent);
    let each_us = cpu.as_secs_f64() * 1e6 / count as f64;
    println!("{name:<34}{each_us:6.2} us {unit}; longest batch {longest_batch:.1?}");
}
