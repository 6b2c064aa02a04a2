//! `crank top`.

use std::cmp::Reverse;

use anyhow::Result;
use serde_json::{Value, json};

use super::survey::Kernels;
use super::table::table;
use crate::report::Report;

#[derive(clap::Args)]
pub struct Options {
    /// How many to show of each
    #[arg(long, value_name = "N", default_value_t = 10)]
    most: u16,
    #[command(flatten)]
    kernels: Kernels,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let mut survey = self.kernels.get(&format!("traffic?most={}", self.most)).await?;
        survey.answers.iter_mut().for_each(add_rates);
        let largest = |list, measures: &[&str]| {
            let mut all = survey.gather(list);
            let size = |item: &Value| measures.iter().map(|name| count(&item[name])).sum::<u64>();
            all.sort_by_key(|item| Reverse(size(item)));
            all.truncate(self.most.into());
            all
        };
        let (vats, lanes) = (largest("vats", &["fuel_per_s"]), largest("lanes", &["messages"]));
        let streams = largest("streams", &["unacknowledged", "waiting"]);
        let of_vats = ["vat", "kernel", "percent", "fuel_per_s", "deliveries_per_s", "backlog"];
        let words =
            table("hottest vats, in their kernels' last 5 to 10 busy seconds", &of_vats, &vats)
                + &table(
                    "longest lanes",
                    &["from", "to", "kernel", "to_kernel", "messages"],
                    &lanes,
                )
                + &table(
                    "fullest streams",
                    &["kernel", "peer", "unacknowledged", "waiting"],
                    &streams,
                );
        survey.report(report, json!({"vats": vats, "lanes": lanes, "streams": streams}), words)
    }
}

/// Kernels count over different spans, so only their rates can be compared.
fn add_rates(traffic: &mut Value) {
    let span_ms = count(&traffic["until_ms"]).saturating_sub(count(&traffic["since_ms"])).max(1000);
    let all_fuel = count(&traffic["fuel"]).max(1);
    for vat in traffic["vats"].as_array_mut().into_iter().flatten() {
        let (fuel, deliveries) = (count(&vat["fuel"]), count(&vat["deliveries"]));
        vat["percent"] = (fuel * 100 / all_fuel).into();
        vat["fuel_per_s"] = (fuel * 1000 / span_ms).into();
        vat["deliveries_per_s"] = (deliveries * 1000).div_ceil(span_ms).into();
    }
}

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}
