//! Kernels that take time for their work are given too much of it, or stand still for a while.
//!
//! `SURGE_SEED=7` runs them with other timings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::{Code, KernelId, Key, Request};
use crank_node::{NodeId, Operation, Reply, Ticket, Until};
use serde_json::json;

use super::{Stage, call, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Optimize, Shape};

const PATIENCE: Duration = Duration::from_secs(1);
const NODES: u64 = 3;

/// Clients whose calls each go from one drill to another and back, by way of any node.
struct Market {
    stage: Stage,
    open: BTreeMap<Ticket, Duration>,
    patience: Duration,
    /// The calls whose fate does not count.
    flood: BTreeSet<Ticket>,
}

/// The waits of the calls that ended in some span of time.
#[derive(Debug, Default)]
struct Waits {
    finished: Vec<Duration>,
    refused: Vec<Duration>,
    others: usize,
    /// Those of the others that were neither saved nor refused.
    unknown: usize,
}

impl Market {
    fn open() -> Self {
        Self::of(Shape::new(NODES, 2, 3))
    }

    fn of(shape: Shape) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
        let seed = std::env::var("SURGE_SEED").map_or(0, |it| it.parse().expect("it is a number"));
        stage.found_with_seed(shape, seed);
        (1..=NODES).for_each(|node| stage.world.machine(NodeId(node)).pace.run_estimates = 30);
        Self { stage, open: BTreeMap::new(), patience: PATIENCE, flood: BTreeSet::new() }
    }

    fn set_pace(&mut self, estimates: u32) {
        let world = &mut self.stage.world;
        (1..=NODES).for_each(|it| world.machine(NodeId(it)).pace.run_estimates = estimates);
    }

    fn ask(&mut self) {
        let ticket = self.ask_of(&format!("drill/a{}", self.stage.keys + 1));
        self.open.insert(ticket, self.stage.world.now());
    }

    fn ask_of(&mut self, drill: &str) -> Ticket {
        self.stage.keys += 1;
        let number = self.stage.keys;
        let relay = call(drill, "relay", json!({"path": [format!("b{number}")]}));
        let (kernel, Call { actor, method, argument }) = (self.stage.home(&relay), relay);
        let (key, argument) = (Key::Text(number.to_string()), encode(&argument));
        let request = Request::new("", &key, actor.address(), &method, &argument);
        let (world, node) = (&mut self.stage.world, NodeId(1 + number % NODES));
        let ticket =
            world.ask(node, kernel, Operation::Call(request, Until::Finished), self.patience);
        ticket.expect("every node is up")
    }

    fn hear_until(&mut self, until: Duration, waits: &mut Waits) {
        while let Some((ticket, reply)) = self.stage.world.advance(until) {
            if self.flood.remove(&ticket) {
                continue;
            }
            let wait = self.stage.world.now() - self.open.remove(&ticket).expect("it was asked");
            waits.unknown += usize::from(matches!(reply, None | Some(Reply::Unknown(_))));
            match reply {
                Some(Reply::Finished(_)) => waits.finished.push(wait),
                Some(Reply::Refused(why)) if why.code == Code::Overloaded => {
                    waits.refused.push(wait)
                }
                _ => waits.others += 1,
            }
        }
    }

    /// How many calls finish in a second, from clients that wait for each.
    fn capacity(&mut self) -> u32 {
        let mut waits = Waits::default();
        for _ in 0..2 {
            waits = Waits::default();
            for _ in 0..1_000 {
                (self.open.len()..128).for_each(|_| self.ask());
                self.hear_until(self.stage.world.now() + ms(1), &mut waits);
            }
        }
        waits.finished.len() as u32
    }

    fn offer(&mut self, per_s: u32, seconds: u32) -> Waits {
        self.offer_for(per_s, Duration::from_secs(seconds.into()))
    }

    fn offer_for(&mut self, per_s: u32, span: Duration) -> Waits {
        let mut waits = Waits::default();
        for _ in 0..(span * per_s).as_secs() {
            self.ask();
            self.hear_until(self.stage.world.now() + Duration::from_secs(1) / per_s, &mut waits);
        }
        waits
    }

    /// The longest wait at half of the capacity, from two seconds on. Nothing may be refused then.
    fn calm(&mut self, capacity: u32) -> Duration {
        self.offer(capacity / 2, 2);
        let waits = self.offer(capacity / 2, 1);
        assert_eq!((waits.refused.len(), waits.others), (0, 0));
        waits.finished.into_iter().max().expect("some have finished")
    }

    fn overloads(&self) -> Vec<String> {
        let kernels = self.stage.world.shape.placement.kernels();
        let statuses = kernels.flat_map(|kernel| self.stage.world.statuses(kernel));
        statuses.filter_map(|(_, status)| status.overload).collect()
    }
}

#[test]
fn at_three_times_their_capacity_kernels_do_what_they_can_and_refuse_the_rest_at_once() {
    let mut market = Market::open();
    let capacity = market.capacity();
    let usual = market.calm(capacity);

    market.offer(3 * capacity, 2);
    let Waits { finished, refused, others, .. } = market.offer(3 * capacity, 2);
    assert!(
        finished.len() * 10 >= 2 * capacity as usize * 9,
        "{} of {capacity}",
        finished.len() / 2
    );
    assert_eq!(others, 0, "neither answered in time nor refused");
    assert!(refused.into_iter().max().is_some_and(|wait| wait <= ms(200)));
    let said = market.overloads();
    assert!(said.len() == 2 && said.iter().all(|it| it.contains("to run them")), "{said:?}");

    assert!(market.calm(capacity) <= 2 * usual);
    assert_eq!(market.overloads(), [""; 0]);
    market.stage.world.audit();
}

/// The onset counts too.
#[test]
fn at_twice_their_capacity_nearly_every_call_ends_within_half_a_second() {
    let mut market = Market { patience: 5 * PATIENCE, ..Market::open() };
    let capacity = market.capacity();
    let usual = market.calm(capacity);
    let Waits { finished, refused, others, .. } = market.offer(2 * capacity, 8);
    assert!(finished.len() * 10 >= 8 * capacity as usize * 9, "{} of {capacity}", finished.len());
    let late = |waits: &[Duration], most| waits.iter().filter(|it| **it > ms(most)).count();
    let late = late(&finished, 500) + late(&refused, 100) + others;
    assert!(100 * late <= finished.len(), "{late} of {} were late", finished.len());
    assert!(market.calm(capacity) <= 2 * usual);
}

/// Its own leader cannot help it, since most of its work comes in packets.
#[test]
fn one_slow_kernel_has_a_bounded_backlog_and_only_the_calls_that_need_it_are_refused() {
    slow_one_kernel(5 * PATIENCE);
}

/// This is a known issue, so the test is expected to fail.
#[test]
#[should_panic(expected = "calls that need it take")]
fn calls_that_need_one_slow_kernel_end_within_half_a_second() {
    slow_one_kernel(ms(500));
}

fn slow_one_kernel(most: Duration) {
    let mut market = Market { patience: 5 * PATIENCE, ..Market::of(Shape::new(NODES, 3, 1)) };
    let (capacity, slow) = (market.capacity(), KernelId(0));
    let usual = market.calm(capacity);
    let node = market.stage.world.leader(slow).expect("it has a leader");
    market.stage.world.machine(node).pace.run_estimates *= 5;
    for counts_slow in [true, true, false] {
        let mut waits = Waits::default();
        for _ in 0..2 * capacity {
            let (number, stage) = (market.stage.keys + 1, &mut market.stage);
            let drills = ["a", "b"].map(|it| call(&format!("drill/{it}{number}"), "", json!(null)));
            let needs_slow = drills.iter().any(|it| stage.home(it) == slow);
            let ticket = market.ask_of(&format!("drill/a{number}"));
            match needs_slow == counts_slow {
                true => _ = market.open.insert(ticket, market.stage.world.now()),
                false => _ = market.flood.insert(ticket),
            }
            market.hear_until(market.stage.world.now() + 2 * PATIENCE / capacity, &mut waits);
        }
        market.flood.extend(std::mem::take(&mut market.open).into_keys());
        waits.finished.sort();
        let p99 = waits.finished[waits.finished.len() * 99 / 100];
        assert!(
            waits.others == 0 && (counts_slow || p99 <= 3 * usual),
            "{p99:?}, against {usual:?}"
        );
        assert!(p99 <= most, "calls that need it take {p99:?}");
        assert_eq!(waits.refused.is_empty(), !counts_slow);
    }
}

#[test]
fn one_short_stall_refuses_nobody() {
    let mut market = Market { patience: 5 * PATIENCE, ..Market::open() };
    let capacity = market.capacity();
    market.calm(capacity);
    for stalled in [1..=1, 2..=3, 1..=NODES] {
        stalled.clone().for_each(|node| market.stage.world.pause(NodeId(node), false));
        let during = market.offer_for(capacity * 2 / 3, ms(250));
        stalled.clone().for_each(|node| market.stage.world.resume(NodeId(node)));
        for Waits { refused, others, .. } in [during, market.offer(capacity * 2 / 3, 3)] {
            assert_eq!((refused.len(), others), (0, 0), "after a stall of nodes {stalled:?}");
        }
    }
}

#[test]
fn clients_that_wait_for_long_make_an_overload_no_worse() {
    let mut market = Market { patience: 5 * PATIENCE, ..Market::open() };
    let capacity = market.capacity();
    let usual = market.calm(capacity);
    market.offer(3 * capacity, 8);
    let Waits { finished, others, .. } = market.offer(3 * capacity, 2);
    assert!(finished.len() * 10 >= 2 * capacity as usize * 9, "{}", finished.len() / 2);
    assert_eq!(others, 0, "neither answered in time nor refused");
    assert!(market.calm(capacity) <= 2 * usual);
}

#[test]
fn far_too_many_calls_to_one_actor_keep_no_neighbour_waiting_for_long() {
    let (mut market, mut waits) = (Market::open(), Waits::default());
    let capacity = market.capacity();
    market.calm(capacity);
    for _ in 0..capacity / 2 {
        for _ in 0..30 {
            let ticket = market.ask_of("drill/hot");
            market.flood.insert(ticket);
        }
        market.ask();
        market.hear_until(market.stage.world.now() + 10 * PATIENCE / capacity, &mut waits);
    }
    let (failed, longest) = (waits.refused.len() + waits.others, waits.finished.iter().max());
    assert!(failed == 0 && longest < Some(&ms(500)), "{failed} failed, and one took {longest:?}");
}

#[test]
fn machines_that_are_starved_in_a_surge_still_finish_what_they_can() {
    starve(10);
}

/// This is what is left of the known issue K57, so the test is expected to fail.
#[test]
#[should_panic(expected = "had no answer")]
fn machines_that_are_forty_times_slower_still_finish_what_they_can() {
    starve(40);
}

/// A single batch then outlasts its clients' patience, so most calls get 503.
#[test]
fn machines_that_are_forty_times_slower_still_answer_and_then_recover() {
    let mut market = Market::open();
    let capacity = market.capacity();
    market.set_pace(30 * 40);
    market.offer(capacity / 2, 10);
    let Waits { finished, unknown, .. } = market.offer(capacity / 2, 10);
    let (finished, offered) = (finished.len() as u32, 5 * capacity as usize);
    assert!(50 * unknown <= offered, "{unknown} of {offered} had no answer");
    assert!(4 * finished >= 10 * capacity / 40, "{finished} finished");
    market.set_pace(30);
    market.offer(capacity / 2, 4);
    market.calm(capacity);
}

fn starve(slowdown: u32) {
    let mut market = Market::open();
    let capacity = market.capacity();
    market.set_pace(30 * slowdown);
    market.offer(capacity / 2, 10);
    let Waits { finished, others, .. } = market.offer(capacity / 2, 10);
    let (finished, possible) = (finished.len(), (10 * capacity / slowdown) as usize);
    assert!(
        2 * finished >= possible && 4 * others <= finished,
        "{finished} of {possible} finished, and {others} had no answer"
    );
    market.set_pace(30);
    market.calm(capacity);
}

#[test]
fn work_is_as_usual_two_seconds_after_a_stall() {
    recover_from_stalls(2);
}

#[test]
fn work_is_as_usual_six_seconds_after_a_stall() {
    recover_from_stalls(6);
}

fn recover_from_stalls(seconds: u32) {
    let mut market = Market::open();
    let capacity = market.capacity();
    let usual = market.calm(capacity);
    for stalled in [1..=1, 1..=2, 1..=NODES] {
        stalled.clone().for_each(|node| market.stage.world.pause(NodeId(node), false));
        market.offer(capacity / 2, 4);
        stalled.clone().for_each(|node| market.stage.world.resume(NodeId(node)));
        market.offer(capacity / 2, seconds);
        let Waits { finished, refused, others, .. } = market.offer(capacity / 2, 1);
        let (failed, longest) = (refused.len() + others, finished.into_iter().max());
        assert!(
            failed == 0 && longest.is_some_and(|it| it <= 2 * usual),
            "after a stall of nodes {stalled:?}, {failed} failed and one took {longest:?}, against {usual:?}"
        );
    }
    market.stage.world.audit();
}
