//! Whether a task grows, or grows dearer to resume, the longer it has run.

use anyhow::Result;
use bytes::Bytes;
use crank_kernel::RootSum;
use serde_json::json;

use crate::exchange::{Exchange, Spent};
use crate::{IN_FLIGHT, report};

/// Each figure rests on about `waits` waits in all.
pub fn run(mut exchange: Exchange, waits: usize) -> Result<()> {
    let [drill, partner] = [0, 1].map(|kernel| exchange.ids_on(kernel, "drill", "d", 1).remove(0));
    for calls in [2, 10, 50, 500] {
        let (result, rounds) = (json!({"hops": calls}), waits.div_ceil(calls * IN_FLIGHT));
        let ask = |exchange: &mut Exchange| exchange.ask_to_rally(&drill, &partner, calls);

        // Alone, a task makes one call at each step. What the last step changes is its size, with
        // its call and a little of the kernel's own.
        ask(&mut exchange)?;
        (1..calls).try_for_each(|_| exchange.step(&result).map(drop))?;
        exchange.checkpoint();
        exchange.step(&result)?;
        let records = exchange.kernels[0].checkpoint().seal(&mut RootSum::default());
        let bytes: usize = records.iter().flat_map(|record| &record.value).map(Bytes::len).sum();
        exchange.expect(1, &result)?;

        exchange.spent = Spent::default();
        for _ in 0..rounds {
            (0..IN_FLIGHT).try_for_each(|_| ask(&mut exchange))?;
            exchange.expect(IN_FLIGHT, &result)?;
        }
        let each_us = exchange.spent.cpu.as_secs_f64() * 1e6 / (rounds * IN_FLIGHT) as f64;
        let costs = report(&format!("a task of {calls} calls"), exchange.spent);
        println!("{costs}; {each_us:.0} us a task; {bytes} B to checkpoint at its last wait");
    }
    Ok(())
}
