//! Each kernel's share of a load: how much the busiest has to do, beside the median one.

use std::time::Duration;

use crank_kernel::{Batch, Input, Outputs};
use serde_json::{Value, json};

/// What one kernel has done.
#[derive(Clone, Copy, Default)]
struct Share {
    deliveries: u64,
    /// The frames that it has taken in from other kernels, and sent to them.
    messages: u64,
    /// Its batches, which its leader saves and sends to each follower.
    log_bytes: u64,
    sent_bytes: u64,
    fuel: u64,
    cpu_ns: u64,
}

pub struct Shares(Vec<Share>);

impl Shares {
    pub fn new(kernels: usize) -> Self {
        Self(vec![Share::default(); kernels])
    }

    pub fn add(&mut self, kernel: usize, batch: &Batch, outputs: &Outputs, cpu: Duration) {
        let share = &mut self.0[kernel];
        let taken = batch.inputs.iter().filter_map(|input| match input {
            Input::Packet(packet) => Some(packet),
            _ => None,
        });
        share.deliveries += outputs.deliveries;
        share.messages += taken.chain(&outputs.packets).map(|it| u64::from(it.count)).sum::<u64>();
        share.log_bytes += batch.encode().len() as u64;
        share.sent_bytes += outputs.packets.iter().map(|it| it.messages.len() as u64).sum::<u64>();
        share.fuel += outputs.fuel_used;
        share.cpu_ns += cpu.as_nanos() as u64;
    }

    /// Prints the figures for each of so many trades, and gives them too. Kernels are ranked by their fuel.
    pub fn report(&self, trades: usize) -> Value {
        let mut ranked = Vec::from_iter(self.0.iter().copied().enumerate());
        ranked.sort_by_key(|it| it.1.fuel);
        println!("for each trade     deliveries  messages  log bytes  sent bytes    fuel  CPU ns");
        let row = |name: &str, shares: &[(usize, Share)]| {
            let each = |figure: fn(&Share) -> u64| {
                shares.iter().map(|it| figure(&it.1)).sum::<u64>() as f64 / trades as f64
            };
            let (deliveries, messages) = (each(|it| it.deliveries), each(|it| it.messages));
            let (log_bytes, sent_bytes) = (each(|it| it.log_bytes), each(|it| it.sent_bytes));
            let (fuel, cpu_ns) = (each(|it| it.fuel), each(|it| it.cpu_ns));
            let name =
                if let [(number, _)] = shares { &format!("{name} ({number})") } else { name };
            println!(
                "{name:<18}{deliveries:11.3}{messages:10.3}{log_bytes:11.1}{sent_bytes:12.1}{fuel:8.0}{cpu_ns:8.0}"
            );
            json!({"deliveries": deliveries, "messages": messages, "log_bytes": log_bytes, "fuel": fuel})
        };
        json!({
            "busiest": row("busiest", &ranked[ranked.len() - 1..]),
            "median": row("median", &ranked[ranked.len() / 2..][..1]),
            "all": row("all kernels", &ranked),
        })
    }
}
