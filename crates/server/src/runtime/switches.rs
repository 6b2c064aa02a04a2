//! Switches the designs of a rehearsal. `CRANK_TRIAL_FILE` names a file with their names, or with `mix` for a new draw every two seconds.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crank_node::trial::{AWAKE, NAMES, NO_SPARE, NO_STANDBY, PRIO, SLICE, SWITCHES, is_on};

pub static ROUNDS: AtomicU64 = AtomicU64::new(0);

pub fn start() {
    let Some(file) = std::env::var_os("CRANK_TRIAL_FILE") else { return };
    for _ in 0..2 {
        let _ = Builder::new().name("awake".into()).spawn(keep_awake);
    }
    let _ = Builder::new().name("switches".into()).spawn(move || {
        loop {
            let wall = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            sleep(Duration::from_micros(2_000_100 - (wall().as_micros() % 2_000_000) as u64));
            let text = std::fs::read_to_string(&file).unwrap_or_default();
            let has = |name: &str| text.split_whitespace().any(|word| word == name);
            let named = |sign: &str| -> u32 {
                (0..8)
                    .filter(|&bit| has(&format!("{sign}{}", NAMES[bit])))
                    .map(|bit| 1 << bit)
                    .sum()
            };
            let drawn = if has("mix") { draw(wall().as_secs() / 2) | 256 } else { 0 };
            let switches = (drawn | named("")) & !named("-");
            if (SWITCHES.swap(switches, Relaxed) ^ switches) & (PRIO | SLICE) != 0 {
                schedule_threads();
            }
        }
    });
}

fn draw(slot: u64) -> u32 {
    let mut bits = slot.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB) >> 32;
    let followers = [0, NO_SPARE, NO_STANDBY][(bits >> 8) as usize % 3];
    bits as u32 & 0xff & !(NO_SPARE | NO_STANDBY) | followers
}

fn keep_awake() {
    schedule(0, libc::SCHED_IDLE, 0, 0);
    let (mut seen, mut at) = (0, Instant::now());
    loop {
        if std::mem::replace(&mut seen, ROUNDS.load(Relaxed)) != seen {
            at = Instant::now();
        }
        if !is_on(AWAKE) {
            sleep(Duration::from_millis(50));
        } else if at.elapsed() > Duration::from_millis(4) {
            sleep(Duration::from_millis(10));
        }
    }
}

fn schedule_threads() {
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let name = std::fs::read_to_string(task.path().join("comm")).unwrap_or_default();
        let Ok(thread) = task.file_name().to_string_lossy().parse() else { continue };
        let is = |names: &[&str]| names.iter().any(|it| name.starts_with(it));
        let slice_ns = if is_on(SLICE) { 300_000 } else { 0 };
        if is(&["node", "log\n", "peers", "clients"]) {
            schedule(thread, libc::SCHED_OTHER, 0, slice_ns);
        } else if is(&["run-"]) {
            schedule(thread, libc::SCHED_OTHER, if is_on(PRIO) { 0 } else { 5 }, 0);
        } else if is(&["archive", "index"]) {
            schedule(thread, if is_on(PRIO) { libc::SCHED_IDLE } else { libc::SCHED_OTHER }, 5, 0);
        }
    }
}

fn schedule(thread: i64, policy: i32, nice: u32, slice_ns: u64) {
    let attributes: [u64; 6] = [48 | (policy as u64) << 32, 0, nice.into(), slice_ns, 0, 0];
    if unsafe { libc::syscall(libc::SYS_sched_setattr, thread, attributes.as_ptr(), 0) } != 0 {
        tracing::warn!(
            "a thread's scheduling was not changed: {}",
            std::io::Error::last_os_error()
        );
    }
}
