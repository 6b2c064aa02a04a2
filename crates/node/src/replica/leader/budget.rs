//! A leader's budget for load. It is a time: **a queue may hold what it has lately served in its time.**
//!
//! An input passes two queues, which have about 100 ms between them.
//!
//! - **The log,** until its batch is released. What is there must be run, by every replica and on every kernel that it reaches.
//!   Packets carry on what was admitted before, so they always go in. Clients get what they leave.
//! - **The [waiting room](super::waiting_room),** where the rest waits, and where it is cheap to refuse. A queue that drains by
//!   itself may be far longer, so a burst or a stall refuses nobody. Only one that keeps growing is held to its time.
//!
//! Time for the network and the disk does not count, so a kernel that is far away takes as much as a near one.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{BatchIndex, Outputs, Pressure};

use crate::{Instant, Limits};

/// How long a saved batch may wait for a majority's kernels. A trade across kernels waits three such times.
const IN_LOG: Duration = Duration::from_millis(30);
/// The same while the excess is for a few actors. Their neighbours have not caused it, and should hardly notice.
const IN_LOG_BESIDE_HOT_ACTORS: Duration = Duration::from_millis(10);
/// How long a newcomer may have to wait in the room under load that lasts. That room's pace is measured over as long.
const IN_ROOM: Duration = Duration::from_millis(60);
/// And after a stall or a burst.
const IN_ROOM_WHILE_IT_DRAINS: Duration = Duration::from_millis(600);
/// Load lasts if the room has grown in so many periods in a row. A stall makes it grow in two: its own, and that in which
/// the sockets are emptied.
const GROWING_PERIODS: u32 = 3;
/// It also lasts for this long after a refusal. Clients that hold back would otherwise seem to have ended it.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);

/// Whatever else keeps a kernel busy, clients may have so many inputs in the log. With fewer, a batch is mostly overhead.
const CLIENTS_LEAST: usize = 64;
/// On a starved machine, that is only as many as take this long, with the packets. But it is one for so much of a batch's fuel, or
/// costly cranks would shut them out.
const CLIENTS_LEAST_TIME: Duration = Duration::from_millis(125);
const FUEL_A_CLIENT: u64 = 500_000;
const CLIENTS_MOST: usize = 4096;
/// A batch that was released sooner says little of how many more would have fitted.
const SHORTEST_WAIT: Duration = Duration::from_micros(2_500);
/// More than most requests take.
const DELIVERIES_A_REQUEST: usize = 8;

/// How many inputs a batch has, or all that are not released.
#[derive(Clone, Copy, Default)]
pub struct Inputs {
    pub clients: usize,
    /// Those in packets.
    pub messages: usize,
}

pub struct Budget {
    log: Log,
    room: Room,
}

struct Log {
    /// The batches that are not released. Each has its own inputs, and how many were in the log with it.
    batches: VecDeque<(BatchIndex, Inputs, usize)>,
    held: Inputs,
    clients_most: usize,
    /// Inputs a second, by each of the last releases. The median counts, so one slow batch does not.
    paces: [f64; 3],
    pace: f64,
    time: Duration,
    /// What the last batch has spent.
    fuel: u64,
    /// How many batches it takes to reach a newcomer, by what the last one left undone.
    batches_to_wait: f64,
    /// If the last batch left work undone: how many requests one like it can surely see through.
    behind: Option<usize>,
}

/// A period ends only when something is served, so a stall is in one period however long it is.
#[derive(Default)]
struct Room {
    since: Instant,
    served: usize,
    waited_before: usize,
    /// Inputs a second, in each of the last periods. The better counts.
    paces: [f64; 2],
    growing_periods: u32,
    refused_at: Option<Instant>,
}

impl Inputs {
    fn all(self) -> usize {
        self.clients + self.messages
    }
}

impl Budget {
    /// Half of all that may be undecided stays outside the log, where it shows who has sent it.
    pub fn new(limits: &Limits) -> Self {
        let pace = (2 * CLIENTS_LEAST) as f64 / IN_LOG.as_secs_f64();
        let log = Log {
            batches: VecDeque::new(),
            held: Inputs::default(),
            clients_most: (limits.queued_requests / 2).clamp(1, CLIENTS_MOST),
            paces: [pace; 3],
            pace,
            time: IN_LOG,
            fuel: 0,
            batches_to_wait: 1.0,
            behind: None,
        };
        Self { log, room: Room::default() }
    }

    /// How many clients' inputs are in batches that are not released.
    pub fn clients_in_log(&self) -> usize {
        self.log.held.clients
    }

    /// How many clients' inputs a batch may take now, from so many flows and beside so many messages.
    ///
    /// Fair turns hide one actor's backlog from the others, but calls to that actor would make it grow without end. So while
    /// work is left over, a batch takes one request of each flow, and only as many more as it can see through.
    pub fn for_batch(&self, flows: usize, messages: usize) -> usize {
        self.for_batch_beside(self.log.held, flows, messages)
    }

    /// How many it could take if the log were empty.
    pub fn for_full_batch(&self, flows: usize) -> usize {
        self.for_batch_beside(Inputs::default(), flows, 0)
    }

    fn for_batch_beside(&self, held: Inputs, flows: usize, messages: usize) -> usize {
        let Log { clients_most, pace, time, fuel, behind, .. } = self.log;
        let in_time = served_in(time, pace);
        let least = served_in(CLIENTS_LEAST_TIME, pace).saturating_sub(held.messages + messages);
        let least = least.max((fuel / FUEL_A_CLIENT) as usize);
        let least = least.clamp(1, CLIENTS_LEAST.min(behind.unwrap_or(usize::MAX)));
        // With half, one batch runs while the other is at the gate.
        let free = in_time.saturating_sub(held.all()).min(in_time / 2).saturating_sub(messages);
        free.max(least.saturating_sub(held.clients))
            .min(clients_most.saturating_sub(held.clients))
            .min(behind.map_or(usize::MAX, |more| flows + more - 1))
    }

    /// How many may wait in the room ahead of a newcomer, whose client waits for so long.
    pub fn for_room(&self, patience: Duration, now: Instant) -> usize {
        let Room { since, served, paces, growing_periods, refused_at, .. } = self.room;
        let lasts = growing_periods >= GROWING_PERIODS
            || refused_at.is_some_and(|at| now < at + REFUSAL_LASTS);
        let time = if lasts { IN_ROOM } else { IN_ROOM_WHILE_IT_DRAINS };
        let present = served as f64 / (now - since).max(IN_ROOM).as_secs_f64();
        // The rest of a client's patience is for running the request.
        served_in(time.min(patience / 3), paces.into_iter().fold(present, f64::max))
    }

    /// A newcomer had more ahead of it than that.
    pub fn refused(&mut self, now: Instant) {
        self.room.refused_at = Some(now);
    }

    /// A batch has taken these inputs, and left so many in the room.
    pub fn cut(&mut self, batch: BatchIndex, inputs: Inputs, waiting: usize, now: Instant) {
        let Self { log, room } = self;
        log.held.clients += inputs.clients;
        log.held.messages += inputs.messages;
        log.batches.push_back((batch, inputs, log.held.all()));

        if inputs.clients > 0 && now - room.since >= IN_ROOM {
            room.paces = [room.served as f64 / (now - room.since).as_secs_f64(), room.paces[0]];
            let has_grown = waiting > room.waited_before + room.served / 16;
            room.growing_periods = if has_grown { room.growing_periods + 1 } else { 0 };
            (room.since, room.served, room.waited_before) = (now, 0, waiting);
        }
        room.served += inputs.clients;
    }

    /// Learns from a batch that was run.
    pub fn ran(&mut self, outputs: &Outputs) {
        // Requests that wait while no vat is in line are for one that rests or is paused.
        let Pressure { vats_in_line, queued_requests, .. } = outputs.pressure;
        let left = if vats_in_line == 0 { 0 } else { vats_in_line.max(queued_requests) };
        self.log.fuel = outputs.fuel_used;
        self.log.batches_to_wait = 1.0 + left as f64 / outputs.deliveries.max(1) as f64;
        self.log.behind =
            (left > 0).then_some(1 + outputs.deliveries as usize / DELIVERIES_A_REQUEST);
    }

    /// The batches up to this one are released. The first of them waited so long for the kernels.
    pub fn released(&mut self, through: BatchIndex, waited: Duration, has_hot_actors: bool) {
        let (log, mut first) = (&mut self.log, None);
        while let Some((_, inputs, with)) = log.batches.pop_front_if(|it| it.0 <= through) {
            log.held.clients -= inputs.clients;
            log.held.messages -= inputs.messages;
            first.get_or_insert(with);
        }
        let Some(inputs) = first.filter(|&inputs| inputs > 0) else { return };
        let waited = waited.mul_f64(log.batches_to_wait).max(SHORTEST_WAIT);
        log.paces = [inputs as f64 / waited.as_secs_f64(), log.paces[0], log.paces[1]];
        let [a, b, c] = log.paces;
        log.pace = c.clamp(a.min(b), a.max(b));
        log.time = if has_hot_actors { IN_LOG_BESIDE_HOT_ACTORS } else { IN_LOG };
    }
}

fn served_in(time: Duration, pace: f64) -> usize {
    (pace * time.as_secs_f64()) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: BatchIndex = BatchIndex(1);
    const PATIENCE: Duration = Duration::from_secs(10);

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    /// What a batch may take after so many full ones, which have so many messages, and in which each input takes so long.
    fn run(budget: &mut Budget, batches: usize, messages: usize, input_us: u64) -> usize {
        for _ in 0..batches {
            let inputs = Inputs { clients: budget.for_batch(1, messages), messages };
            budget.cut(BATCH, inputs, 0, at(0));
            budget.released(BATCH, Duration::from_micros(input_us * inputs.all() as u64), false);
        }
        budget.for_batch(1, messages)
    }

    #[test]
    fn a_batch_takes_what_the_kernels_run_in_half_of_the_logs_time() {
        let budget = &mut Budget::new(&Limits::default());
        let half_us = IN_LOG.as_micros() as usize / 2;
        for input_us in [20, 100] {
            assert!(run(budget, 8, 0, input_us).abs_diff(half_us / input_us as usize) <= 1);
        }
        assert_eq!(run(budget, 3, 0, 1_000), CLIENTS_LEAST);
        assert_eq!(run(budget, 12, 0, 1), CLIENTS_MOST);
        assert_eq!(run(budget, 1, 0, 1_000_000), CLIENTS_MOST, "one slow batch does not count");
        assert_eq!(run(budget, 2, 0, 1_000_000), 1);
        assert_eq!(run(budget, 12, 0, 1), CLIENTS_MOST);
    }

    #[test]
    fn clients_get_what_packets_leave_and_never_nothing() {
        let budget = &mut Budget::new(&Limits::default());
        let alone = run(budget, 8, 0, 20);
        assert!(run(budget, 8, 300, 20).abs_diff(alone - 300) <= 1);
        assert_eq!(run(budget, 8, 5_000, 20), CLIENTS_LEAST);
    }

    #[test]
    fn a_kernel_that_is_behind_takes_one_call_of_each_flow_and_few_more() {
        let mut budget = Budget::new(&Limits::default());
        budget.log.behind = Some(3);
        assert_eq!([1, 10, 1_000].map(|flows| budget.for_batch(flows, 0)), [3, 12, CLIENTS_LEAST]);
    }

    /// A kernel serves one input a millisecond. Gives how many may wait after each period, which leaves so many waiting.
    fn room_after<const N: usize>(waiting: [usize; N]) -> [usize; N] {
        let (mut budget, period) = (Budget::new(&Limits::default()), IN_ROOM.as_millis() as u64);
        let inputs = Inputs { clients: period as usize, messages: 0 };
        let mut times = (1..).map(|nth| at(nth * period));
        waiting.map(|waiting| {
            let now = times.next().unwrap();
            budget.cut(BATCH, inputs, waiting, now);
            budget.for_room(PATIENCE, now).next_multiple_of(10)
        })
    }

    #[test]
    fn only_a_room_that_keeps_growing_is_held_to_its_time() {
        assert_eq!(room_after([0, 100, 400, 350, 300]), [600; 5]);
        assert_eq!(room_after([0, 60, 120, 180, 240]), [600, 600, 600, 60, 60]);
    }
}
