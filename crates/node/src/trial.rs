//! Switches and counters for one comparison of designs on separate machines. `journal/rides-and-bytes.md` has the results.
#![allow(missing_docs, clippy::disallowed_types, clippy::disallowed_methods)]

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::Message;
use crate::message::{Body, Speech};

pub const NAMES: [&str; 13] = [
    "way",
    "beat",
    "one",
    "out",
    "in",
    "contended",
    "gather",
    "nospare",
    "pingpong",
    "acknow",
    "pack",
    "pass",
    "nostandby",
];
/// 1: streams go directly. 2: through carriers.
pub const WAY: usize = 0;
/// The period, in microseconds.
pub const BEAT: usize = 1;
/// There is only one carrier.
pub const ONE: usize = 2;
/// The longest wait for a ride to a carrier, and from one, in microseconds.
pub const OUT: usize = 3;
pub const IN: usize = 4;
/// 1: yes. 2: no.
pub const CONTENDED: usize = 5;
pub const GATHER: usize = 6;
pub const NO_SPARE: usize = 7;
/// TCP is told before each read to delay its acknowledgement.
pub const PINGPONG: usize = 8;
/// An acknowledgement does not wait for its hash.
pub const ACK_NOW: usize = 9;
/// zstd's level for appends.
pub const PACK: usize = 10;
/// Followers pass batches on.
pub const PASS: usize = 11;
pub const NO_STANDBY: usize = 12;

static SWITCHES: [AtomicI64; 13] = [const { AtomicI64::new(0) }; 13];

pub const FIGURES: [&str; 11] = [
    "batches",
    "inputs",
    "saving",
    "running",
    "gate",
    "plain",
    "packed",
    "packing_ns",
    "unpacking_ns",
    "contended",
    "carried",
];
pub static COUNTS: [AtomicU64; 11] = [const { AtomicU64::new(0) }; 11];
/// Packets in and out, by the kinds of messages in them.
pub static PACKETS: [[AtomicU64; 256]; 2] = [const { [const { AtomicU64::new(0) }; 256] }; 2];

pub fn get(switch: usize) -> i64 {
    SWITCHES[switch].load(Relaxed)
}

pub fn micros(switch: usize) -> Option<Duration> {
    (get(switch) > 0).then(|| Duration::from_micros(get(switch) as u64))
}

pub fn forced(switch: usize, usual: bool) -> bool {
    [usual, true, false][get(switch) as usize]
}

pub fn count(figure: usize, more: u64) {
    COUNTS[figure].fetch_add(more, Relaxed);
}

pub fn timed<T>(figure: usize, work: impl FnOnce() -> T) -> T {
    let began = std::time::Instant::now();
    let done = work();
    count(figure, began.elapsed().as_nanos() as u64);
    done
}

pub fn count_packet(is_out: bool, kinds: u8) {
    PACKETS[usize::from(is_out)][usize::from(kinds)].fetch_add(1, Relaxed);
}

pub fn kind(message: &Message) -> u8 {
    match &message.body {
        Body::Group { speech: Speech::Raft(_) | Speech::PackedRaft(_), .. } => 1,
        Body::Group { .. } | Body::PassOn(..) => 2,
        Body::Stream { packet, .. } if packet.count > 0 => 4,
        Body::Stream { .. } => 8,
        Body::Forward(_) | Body::Return { .. } => 16,
        Body::WhoLeads { .. } | Body::Leading { .. } | Body::Referral { .. } => 32,
        _ => 64,
    }
}

/// Takes the lines of a file in turns of three seconds by the wall clock, and prints each second's counts.
pub fn follow(file: String) {
    std::thread::spawn(move || {
        loop {
            let now = || std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
            std::thread::sleep(Duration::from_nanos(
                1_000_000_000 - u64::from(now().subsec_nanos()),
            ));
            let (second, text) =
                (now().as_secs(), std::fs::read_to_string(&file).unwrap_or_default());
            let lines = Vec::from_iter(text.lines());
            let line = lines.get(second as usize / 3 % lines.len().max(1)).unwrap_or(&"");
            for (name, switch) in NAMES.iter().zip(&SWITCHES) {
                let value = |it: &str| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
                switch.store(line.split(' ').find_map(value).unwrap_or(0), Relaxed);
            }
            let figures = FIGURES.iter().zip(&COUNTS).map(|(name, it)| (name.to_string(), it));
            let packets = ["in", "out"].iter().zip(&PACKETS).flat_map(|(way, all)| {
                all.iter().enumerate().map(move |(kinds, it)| (format!("{way}{kinds}"), it))
            });
            let all = figures.chain(packets).map(|(name, it)| (name, it.swap(0, Relaxed)));
            let all = all.filter(|it| it.1 > 0).map(|(name, count)| format!(" {name}={count}"));
            eprintln!("trial {} {}", second - 1, String::from_iter(all));
        }
    });
}
