//! How quick a machine is, whatever its load.
//!
//! A majority hides a slow follower, but every request that touches a kernel waits for its leader. So a slow machine
//! should not lead. Latency cannot tell which one that is: leading is most of the work, so a busy leader always answers
//! later than its followers, and so would each of them in its place. Only two figures are compared, which load cannot fake:
//!
//! - **How long the disk takes for a sync,** without any wait for a core. All replicas write the same batches. A disk
//!   that stalls makes no syncs meanwhile, so a plain mean would hide the stalls. Each sync counts for as long as it took.
//!   So does each time that the process was stopped, when it neither ran nor waited for a core.
//! - **How much CPU the machine has been seen to give.** While a process waits for a core, what it uses is all that there
//!   is. At other times there is at least as much as it has ever used since.
//!
//! The same windows tell whether threads *contend* for cores, which is when a node spends time to save packets.
//!
//! Time that a virtual machine's host takes delays every wake-up. Small bursts are not worth following, but some hosts
//! take much for minutes. So it is averaged over seconds, rises at once only for a great loss, and moves a lead only between machines that have no other kernel.
//!
//! All are taken over several short windows, so one stall changes nothing. `journal/slow-leaders.md` has the other designs.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

const WINDOWS: usize = 5;

/// A smaller difference between two disks is noise, and not worth a change of leader.
const SYNC_MARGIN_US: u64 = 3_000;
/// The same for stolen time, in millionths.
const STOLEN_MARGIN_PPM: u32 = 50_000;
/// Even a good host takes up to this much from a machine that is full.
const STOLEN_WHEN_FULL_PPM: u32 = 250_000;

/// That is averaged over about so many windows.
const STOLEN_WINDOWS: u32 = 20;
/// But it is at least this part of what each of the last two has lost.
const SUDDEN_LOSS_DIVISOR: u32 = 3;
/// Threads contend for cores once they wait for this part of the time, and until it is under half of that.
const CONTENDED_PERMILLE: u32 = 100;

/// What a driver has measured since it last said.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    /// The CPU time of the whole process.
    pub cpu: Duration,
    /// For how long the node's own thread was ready to run, and had no core.
    pub cpu_wait: Duration,
    /// For how long a core of this virtual machine was ready to run while its host ran another, on average over the cores.
    pub stolen: Duration,
    /// The sum of the squares of the times, in microseconds, for which the process was stopped, as by a signal.
    pub stop_squares: u128,
    /// How often the log was synced.
    pub syncs: u32,
    /// How long those syncs took together, apart from waiting for a core.
    pub syncing: Duration,
    /// The sum of the squares of their times in microseconds.
    pub sync_squares: u128,
}

/// What a busy machine can do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speed {
    sync_us: u32,
    /// The most that the process has used since it was last short of CPU, or what it gets if it is now.
    millicores: u32,
    is_short_of_cpu: bool,
    stolen_ppm: u32,
}

#[derive(Default)]
pub struct Speedometer {
    /// The last windows, newest first.
    windows: [Window; WINDOWS],
    /// When the present window began, and what it holds.
    since: Instant,
    usage: Usage,
    millicores: u32,
    /// The part of the time that the host takes, and over how many windows that is.
    stolen_ppm: u32,
    stolen_windows: u32,
    speed: Option<Speed>,
    is_contended: bool,
    last_sync: Instant,
}

#[derive(Clone, Copy, Default)]
struct Window {
    millicores: u32,
    is_short_of_cpu: bool,
    /// The part of the time that it waited for a core, here or at the host, and the latter alone.
    waited_permille: u32,
    stolen_ppm: u32,
    sync_us: Option<u32>,
}

impl Usage {
    /// A driver should report at least this often.
    pub const WINDOW: Duration = Duration::from_millis(200);

    /// One sync, and nothing else.
    pub const fn of_sync(took: Duration) -> Self {
        let [cpu, cpu_wait, stolen] = [Duration::ZERO; 3];
        Self {
            cpu,
            cpu_wait,
            stolen,
            stop_squares: 0,
            syncs: 1,
            syncing: took,
            sync_squares: took.as_micros().pow(2),
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, more: Self) {
        self.cpu += more.cpu;
        self.cpu_wait += more.cpu_wait;
        self.stolen += more.stolen;
        self.stop_squares += more.stop_squares;
        self.syncs = self.syncs.wrapping_add(more.syncs);
        self.syncing += more.syncing;
        self.sync_squares += more.sync_squares;
    }
}

impl Speed {
    pub fn is_short_of_cpu(self) -> bool {
        self.is_short_of_cpu
    }

    /// Orders machines by how soon they have saved a batch, quickest first. A busy host shows in that too.
    pub fn rank(speed: Option<Self>) -> u32 {
        speed.map_or(u32::MAX, |speed| speed.sync_us)
    }

    pub fn stolen_ppm(self) -> u32 {
        self.stolen_ppm
    }

    /// Whether its host takes so much more time than the other's that a lead should move.
    pub fn is_robbed_much_more_than(self, other: Self) -> bool {
        self.stolen_ppm.saturating_sub(STOLEN_MARGIN_PPM) / 2 > other.stolen_ppm
    }

    /// Whether its host takes more time than a full load explains.
    pub fn is_mostly_robbed(self) -> bool {
        self.stolen_ppm > STOLEN_WHEN_FULL_PPM
    }

    /// Whether a lead should not move back.
    pub fn is_robbed_more_than(self, other: Self) -> bool {
        self.stolen_ppm.saturating_sub(STOLEN_MARGIN_PPM / 5) > other.stolen_ppm
    }

    /// This speed, if every sync took so much longer.
    pub fn delayed_by(self, delay: Duration) -> Self {
        Self { sync_us: self.sync_us.saturating_add(saturated(delay.as_micros())), ..self }
    }

    /// Whether a leader of this speed should give way to a follower of the other.
    pub fn is_much_slower_than(self, other: Self) -> bool {
        self.is_slower_by(4, other) && !other.is_slower_than(self)
    }

    /// Whether a follower of this speed should not take over. It is true sooner, so that the lead does not go back and forth.
    pub fn is_slower_than(self, other: Self) -> bool {
        self.is_slower_by(3, other)
    }

    fn is_slower_by(self, halves: u64, other: Self) -> bool {
        let exceeds = |more: u32, less: u32, margin| {
            2 * u64::from(more) > halves * u64::from(less) + (halves - 2) * margin
        };
        exceeds(self.sync_us, other.sync_us, SYNC_MARGIN_US)
            || (self.is_short_of_cpu && exceeds(other.millicores, self.millicores, 0))
    }
}

impl Speedometer {
    pub fn new(now: Instant) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub fn note(&mut self, usage: Usage, now: Instant) {
        self.usage += usage;
        if usage.syncs > 0 {
            self.last_sync = now;
        }
        let span = now - self.since;
        if span < Usage::WINDOW {
            return;
        }
        let Usage { cpu, cpu_wait, stolen, stop_squares, syncs, syncing, sync_squares } =
            std::mem::take(&mut self.usage);
        self.since = now;
        self.windows.rotate_right(1);
        let permille = |time: Duration| saturated(time.as_micros() * 1000 / span.as_micros());
        // What a write that comes at any moment waits, on average, for the process to go on.
        let stopped_us = stop_squares / (2 * span.as_micros());
        self.windows[0] = Window {
            millicores: permille(cpu),
            is_short_of_cpu: cpu_wait > span / 2,
            waited_permille: permille(cpu_wait + stolen),
            stolen_ppm: permille(stolen.min(span)) * 1000,
            sync_us: (syncs > 0)
                .then(|| saturated(sync_squares / syncing.as_micros().max(1) + stopped_us)),
        };

        let threshold = if self.is_contended { CONTENDED_PERMILLE / 2 } else { CONTENDED_PERMILLE };
        self.is_contended = self.median(|it| Some(it.waited_permille)) > Some(threshold);
        let is_short_of_cpu = self.median(|it| Some(it.is_short_of_cpu)) == Some(true);
        self.millicores = match is_short_of_cpu {
            true => self.median(|it| Some(it.millicores)).unwrap_or_default(),
            false => self.millicores.max(self.windows[0].millicores),
        };
        let (sync_us, millicores) = (self.median(|it| it.sync_us), self.millicores);
        let windows = (self.stolen_windows + 1).min(STOLEN_WINDOWS);
        let [last, before] = [0, 1].map(|age| self.windows[age].stolen_ppm);
        let mean = (self.stolen_ppm * (windows - 1) + last) / windows;
        let stolen_ppm = mean.max(last.min(before) / SUDDEN_LOSS_DIVISOR);
        (self.stolen_ppm, self.stolen_windows) = (stolen_ppm, windows);
        self.speed =
            sync_us.map(|sync_us| Speed { sync_us, millicores, is_short_of_cpu, stolen_ppm });
    }

    /// Whether the node's thread waits for a core a tenth of the time.
    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    /// Nothing is known of a machine that has been idle for all of the windows.
    pub fn read(&self, now: Instant) -> Option<Speed> {
        self.speed.filter(|_| now - self.last_sync < Usage::WINDOW * WINDOWS as u32)
    }

    /// Of the windows that have the figure, if most do.
    fn median<T: Ord + Copy>(&self, figure: impl Fn(&Window) -> Option<T>) -> Option<T> {
        let mut figures = self.windows.each_ref().map(figure);
        figures.sort_unstable();
        figures[WINDOWS / 2]
    }
}

fn saturated(number: u128) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine after each of these spells: windows, millicores used, percent of the time waited, and milliseconds a sync.
    fn after(spells: &[(usize, u32, u32, u64)]) -> Speed {
        let (mut meter, mut now) = (Speedometer::default(), Instant::default());
        for &(windows, millicores, waited, sync_ms) in spells {
            for _ in 0..windows {
                now = now + Usage::WINDOW;
                let (cpu, cpu_wait) =
                    (Usage::WINDOW * millicores / 1000, Usage::WINDOW * waited / 100);
                let sync = Usage::of_sync(Duration::from_millis(sync_ms));
                meter.note(Usage { cpu, cpu_wait, ..sync }, now);
            }
        }
        assert_eq!(meter.read(now + Usage::WINDOW * WINDOWS as u32), None);
        meter.read(now).unwrap()
    }

    #[test]
    fn an_overloaded_leader_is_no_slower_than_an_idle_follower_of_its_size() {
        let follower = after(&[(5, 2_000, 80, 1), (20, 300, 0, 1)]);
        assert!(!after(&[(20, 2_000, 90, 1)]).is_much_slower_than(follower));
    }

    #[test]
    fn a_machine_that_has_lost_its_cores_is_slower_than_one_that_is_idle_since() {
        let follower = after(&[(5, 900, 0, 1), (20, 100, 0, 1)]);
        assert!(after(&[(5, 1_500, 10, 1), (3, 200, 90, 1)]).is_much_slower_than(follower));
    }

    fn with_stolen(percent: u32) -> Speedometer {
        let mut meter = Speedometer::default();
        let sync = Usage::of_sync(Duration::from_millis(1));
        let usage = Usage { stolen: Usage::WINDOW * percent / 100, ..sync };
        (1..=5).for_each(|window| meter.note(usage, Instant(Usage::WINDOW * window)));
        meter
    }

    #[test]
    fn time_that_a_host_takes_is_contention_and_does_not_make_a_machine_slow() {
        let meters = [25, 1].map(with_stolen);
        assert_eq!(meters.each_ref().map(Speedometer::is_contended), [true, false]);
        let [robbed, spared] = meters.map(|it| it.read(Instant(Usage::WINDOW * 5)).unwrap());
        assert!(!robbed.is_much_slower_than(spared));
    }

    #[test]
    fn a_host_that_takes_time_for_seconds_or_takes_much_counts_and_one_burst_does_not() {
        let robbed_for = |percent: u32, windows: u32| {
            let mut meter = Speedometer::default();
            for window in 1..=50 {
                let stolen = Usage::WINDOW * percent / 100 * u32::from(window > 50 - windows);
                let usage = Usage { stolen, ..Usage::of_sync(Duration::from_millis(1)) };
                meter.note(usage, Instant(Usage::WINDOW * window));
            }
            meter.read(Instant(Usage::WINDOW * 50)).unwrap()
        };
        let moves = |(percent, windows)| {
            robbed_for(percent, windows).is_robbed_much_more_than(robbed_for(0, 0))
        };
        assert_eq!([(10, 20), (10, 5), (25, 2), (50, 1)].map(moves), [true, false, true, false]);
        assert!(!robbed_for(25, 50).is_robbed_much_more_than(robbed_for(15, 50)));
        assert!(robbed_for(10, 5).is_robbed_more_than(robbed_for(0, 0)));
    }

    /// After 2 s of syncs that take 1 ms, with a stall of 30 ms after every so many.
    fn with_stalls(every: u64) -> Speed {
        let (mut meter, mut now) = (Speedometer::default(), Instant::default());
        for sync in 1.. {
            let took = Duration::from_millis(if sync % every == 0 { 30 } else { 1 });
            now = now + took;
            meter.note(Usage::of_sync(took), now);
            if now.0 >= Duration::from_secs(2) {
                break;
            }
        }
        meter.read(now).unwrap()
    }

    #[test]
    fn frequent_stalls_count_although_few_syncs_meet_them_and_a_rare_one_does_not() {
        let healthy = with_stalls(u64::MAX);
        assert!(with_stalls(80).is_much_slower_than(healthy));
        assert_eq!(with_stalls(1_500), healthy);
    }

    #[test]
    fn a_leader_that_needs_little_is_not_slow() {
        assert!(!after(&[(20, 100, 5, 1)]).is_much_slower_than(after(&[(5, 8_000, 0, 1)])));
    }

    #[test]
    fn a_slow_disk_counts_however_busy_the_cores_are_but_one_stall_does_not() {
        let follower = after(&[(5, 500, 0, 1)]);
        assert!(after(&[(5, 2_000, 90, 1), (3, 2_000, 90, 30)]).is_much_slower_than(follower));
        assert!(!after(&[(5, 500, 0, 1), (2, 10, 99, 300)]).is_much_slower_than(follower));
    }
}
