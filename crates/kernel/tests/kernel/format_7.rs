//! Kernels that the last build of format 7 has left in the midst of their work go on after their conversion.
//!
//! `tests/format-7` has their records, which that build wrote. They are never recorded again.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{
    Answer, Converter, Finished, KernelId, Notice, Outcome, Query, Settings, TaskFilter, Time,
};
use serde::Deserialize;
use serde_json::Value;

use crate::cluster::{Cluster, SANDBOX, decode};
use crate::network::Weather;

/// What each firm of a scene of Tidewater was opened with, and the price of every trade.
const CASH: i64 = 300;
const SHARES: i64 = 40;
const PRICE: i64 = 10;

/// All kernels of a cluster at one moment. The packets between them are lost.
#[derive(Deserialize)]
struct Scene {
    time_ms: u64,
    kernels: Vec<Vec<(Bytes, Bytes)>>,
    /// The requests that were saved, and had not ended.
    open: Vec<String>,
    /// In Tidewater, the contracts, and how many trades had been answered as settled.
    contracts: Vec<String>,
    settled: usize,
}

fn recorded<T: serde::de::DeserializeOwned>(file: &[u8]) -> T {
    decode(&zstd::decode_all(file).unwrap())
}

impl Scene {
    /// Converts it, deploys these modules, and runs it until all is done. Gives the requests that have ended since.
    fn play(&self, weather: Weather, deploys: &[Bytes]) -> (Cluster, BTreeMap<String, Outcome>) {
        let settings = Settings::new(self.kernels.len() as u32);
        let convert = |(id, records): (u32, &Vec<(Bytes, Bytes)>)| {
            let mut converter = Converter::default();
            records.iter().for_each(|(key, value)| converter.add(key, value).unwrap());
            converter.finish(KernelId(id), &settings, &SANDBOX).unwrap().kernel
        };
        let kernels = (0..).zip(&self.kernels).map(convert).collect();
        let mut cluster = Cluster::of_kernels(kernels, Time(self.time_ms));
        cluster.members.iter_mut().for_each(|it| it.seam = it.kernel.batch().0);
        cluster.weather = weather;
        deploys.iter().for_each(|module| cluster.deploy(module).unwrap());
        for _ in 0..200 {
            cluster.drain();
            let due = cluster.members.iter().filter_map(|it| it.kernel.pressure().next_due).min();
            let is_soon = |due: &Time| due.0 < self.time_ms + 600_000;
            let Some(due) = due.filter(is_soon) else { break };
            cluster.time = due.max(cluster.time);
        }

        let notices = cluster.outputs().flat_map(|it| &it.notices);
        let ended = BTreeMap::from_iter(notices.filter_map(|notice| match notice {
            Notice::Finished(Finished { request, outcome, .. }) => {
                Some((request.to_string(), outcome.clone()))
            }
            _ => None,
        }));
        for kernel in 0..self.kernels.len() {
            let filter = TaskFilter { principal: None, from: (Time(0), 0), most: 10 };
            let tasks = cluster.query(kernel, &Query::Tasks(filter));
            assert!(matches!(&tasks, Answer::Tasks(tasks) if tasks.is_empty()), "{tasks:?}");
        }
        assert_eq!(self.open.iter().find(|it| !ended.contains_key(*it)), None, "it never ends");
        (cluster, ended)
    }
}

#[test]
fn trades_that_were_open_at_the_upgrade_settle_whole_or_not_at_all() {
    let scenes: Vec<Scene> = recorded(include_bytes!("../format-7/tidewater.zst"));
    assert!(scenes.iter().filter(|it| it.open.len() > 3).count() > 20);
    for (scene, weather) in scenes.iter().zip([Weather::Calm, Weather::Stormy].into_iter().cycle())
    {
        let (cluster, ended) = scene.play(weather, &[]);
        let is_settled = |outcome: &&Outcome| match outcome {
            Outcome::Returned(result) => decode::<Value>(result)["status"] == "settled",
            other => panic!("a trade has ended as {other:?}"),
        };
        let (mut bought, mut settled) = (BTreeMap::<String, i64>::new(), 0);
        for contract in &scene.contracts {
            let summary: Value = cluster.view(contract, "summary", &());
            settled += summary["settled_count"].as_u64().unwrap() as usize;
            for (party, sign) in [("buyer", 1), ("seller", -1)] {
                let firm = summary[party].as_str().unwrap().to_owned();
                *bought.entry(firm).or_default() += sign * summary["settled_qty"].as_i64().unwrap();
            }
        }
        assert_eq!(settled, scene.settled + ended.values().filter(is_settled).count());
        for (firm, shares) in bought {
            assert_eq!(cluster.books(&firm), (CASH - PRICE * shares, SHARES + shares, 0), "{firm}");
        }
        cluster.assert_no_incidents();
    }
}

#[test]
fn the_oracles_programs_that_were_open_at_the_upgrade_end() {
    let (module, tokens, scenes): (Bytes, Vec<Bytes>, Vec<Scene>) =
        recorded(include_bytes!("../format-7/oracle.zst"));
    let module = SANDBOX.load(&module).unwrap();
    tokens.iter().for_each(|token| SANDBOX.alias(token, &module));
    assert!(scenes.iter().filter(|it| it.open.len() > 1).count() > 100);
    for (number, scene) in scenes.iter().enumerate() {
        println!("scene {number}");
        // A deploy may have reached only some kernels, and calls to the others wait for the next.
        for (request, outcome) in scene.play(Weather::Calm, &tokens).1 {
            // Only an undo that an escrow refuses may stall one of these programs.
            if let Outcome::Stalled(failure) = outcome {
                let is_refusal = ["short", "too little", "overflow"]
                    .iter()
                    .any(|it| failure.message.contains(it));
                assert!(is_refusal, "{request}: {failure}");
            }
        }
    }
}
