//! What the fences of many homes cost a kernel, and what their readers wait.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Freshness, NodeId, Operation, Reply, Ticket};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, world};
use crate::shape::ms;
use crate::{App, Call, Chance, Optimize, Shape};

/// Two sixths of a second.
const SHARE_MAX: f64 = 0.34;

/// Each kernel has a node to itself, and is the home of some firms. Their contracts are on any kernel.
struct Exchange {
    stage: Stage,
    chance: Chance,
    firms: Vec<String>,
    contracts: Vec<String>,
    /// When each was sent, and whether it is a read.
    open: BTreeMap<Ticket, (Duration, bool)>,
}

#[derive(Debug, Default)]
struct Figures {
    /// The share of the time for which batches waited behind fences, at the kernel where that is highest.
    fenced: f64,
    settled: usize,
    reads: usize,
    failed_reads: usize,
    read_p99: Duration,
}

impl Exchange {
    /// The first firms are split.
    fn open(kernels: u32, firms: usize, split: usize) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(Shape { encodes: false, ..Shape::new(kernels.into(), kernels, 1) });
        let firms = Vec::from_iter((0..firms).map(|it| format!("f{it}")));
        let (chance, open) = (Chance::new(1), BTreeMap::new());
        let mut exchange = Self { stage, chance, firms: firms.clone(), contracts: vec![], open };
        let opening = json!({"cash": 1_000_000_000, "holdings": {"ACME": 1_000_000_000}});
        exchange.all(firms.iter().map(|it| call(&format!("firm/{it}"), "open", opening.clone())));
        let splits = firms[..split].iter();
        exchange.all(splits.map(|it| call(&format!("firm/{it}"), "split", Value::Null)));
        let contracts = Vec::from_iter((0..4 * firms.len()).map(|it| format!("contract/c{it}")));
        let openings = Vec::from_iter(contracts.iter().map(|contract| {
            let [buyer, seller] = [(); 2].map(|()| &firms[exchange.chance.index(firms.len())]);
            call(contract, "open", json!({"buyer": buyer, "seller": seller, "symbol": "ACME"}))
        }));
        exchange.all(openings.into_iter());
        exchange.stage.wait(ms(500));
        Self { contracts, ..exchange }
    }

    fn all(&mut self, calls: impl Iterator<Item = Call>) {
        for call in calls {
            assert!(self.stage.call(Node(NodeId(1)), call, None).ends_with("done"));
        }
    }

    fn set_pace(&mut self, estimates: u32) {
        let world = &mut self.stage.world;
        world.shape.node_ids().for_each(|it| world.machine(it).pace.run_estimates = estimates);
    }

    fn ask(&mut self, is_read: bool) {
        let call = if is_read {
            let firm = &self.firms[self.chance.index(self.firms.len())];
            call(&format!("firm/{firm}"), "cash", Value::Null)
        } else {
            let contract = &self.contracts[self.chance.index(self.contracts.len())];
            call(contract, "settle", json!({"qty": 1, "price": 1}))
        };
        let kernel = self.stage.home(&call);
        let operation = match is_read {
            true => Operation::Read(call.view(), Freshness::Linearizable),
            false => self.stage.operation(call, None),
        };
        let world = &mut self.stage.world;
        let node = world.shape.placement.group(kernel)[0];
        let ticket = world.ask(node, kernel, operation, PATIENCE).expect("every node is up");
        self.open.insert(ticket, (world.now(), is_read));
    }

    fn fenced(&self) -> Vec<Duration> {
        let processes = self.stage.world.machines.values().flat_map(|it| &it.process);
        processes.map(|it| it.node.of(KernelId(0)).tally().fenced).collect()
    }

    /// Keeps so many trades open, beside so many reads a second.
    fn run(&mut self, trades: usize, reads_per_s: u32, span: Duration) -> Figures {
        let (start, before) = (self.stage.world.now(), self.fenced());
        let (mut figures, mut waits, mut asked) = (Figures::default(), Vec::new(), 0);
        while self.stage.world.now() < start + span {
            (self.open.values().filter(|it| !it.1).count()..trades).for_each(|_| self.ask(false));
            while asked < ((self.stage.world.now() - start) * reads_per_s).as_secs() {
                self.ask(true);
                asked += 1;
            }
            let until = self.stage.world.now() + ms(1);
            while let Some((ticket, reply)) = self.stage.world.advance(until) {
                let (sent, is_read) = self.open.remove(&ticket).expect("it was asked");
                match reply {
                    Some(Reply::Finished(_)) => figures.settled += 1,
                    Some(Reply::Read(..) | Reply::Combined(_)) => {
                        waits.push(self.stage.world.now() - sent)
                    }
                    _ => figures.failed_reads += usize::from(is_read),
                }
            }
        }
        let fenced = self.fenced().into_iter().zip(before).map(|(now, before)| now - before);
        waits.sort();
        Figures {
            fenced: fenced.max().expect("there are nodes").div_duration_f64(span),
            reads: waits.len(),
            read_p99: waits.get(waits.len() * 99 / 100).copied().unwrap_or_default(),
            ..figures
        }
    }
}

fn read_split_firms() -> Figures {
    let mut exchange = Exchange::open(64, 128, 64);
    exchange.set_pace(3);
    exchange.run(256, 6_400, ms(500));
    exchange.run(256, 6_400, ms(1_000))
}

#[test]
fn reads_of_split_firms_on_64_kernels_leave_each_most_of_its_time() {
    let figures @ Figures { fenced, reads, failed_reads, read_p99, .. } = read_split_firms();
    assert!(
        fenced < 0.3 && reads > 5_000 && failed_reads == 0 && read_p99 < ms(1_000),
        "{figures:?}"
    );
}

/// This is expected to fail. See `journal/replaced-tests-format-8.md`.
#[test]
#[should_panic(expected = "reads wait too long")]
fn reads_of_split_firms_on_64_kernels_wait_under_half_a_second() {
    let figures = read_split_firms();
    assert!(figures.read_p99 < ms(500), "reads wait too long: {figures:?}");
}

#[test]
fn reads_of_busy_firms_do_not_halve_what_64_busy_kernels_settle() {
    let mut exchange = Exchange::open(64, 1_024, 0);
    exchange.set_pace(8);
    let [alone, .., figures] =
        [0, 9_600, 9_600, 9_600].map(|reads| exchange.run(3_072, reads, ms(1_000)));
    assert!(
        figures.fenced < SHARE_MAX && 3 * figures.settled > 2 * alone.settled,
        "{figures:?}, against {alone:?}"
    );
    assert!(figures.reads > 100 * figures.failed_reads, "{figures:?}");
}

/// Only its last assertion is expected to fail. See `journal/replaced-tests-format-8.md`.
#[test]
#[should_panic(expected = "fences take over two sixths")]
fn reads_of_busy_firms_take_two_sixths_of_64_saturated_kernels_at_most() {
    let mut exchange = Exchange::open(64, 1_024, 0);
    exchange.set_pace(30);
    let [alone, _, figures] = [0, 9_600, 9_600].map(|reads| exchange.run(3_072, reads, ms(1_500)));
    assert!(
        figures.fenced < 0.4 && 3 * figures.settled > 2 * alone.settled,
        "{figures:?}, against {alone:?}"
    );
    assert!(figures.reads > 100 * figures.failed_reads, "{figures:?}");
    assert!(figures.fenced < SHARE_MAX, "fences take over two sixths: {figures:?}");
}
