//! What the process uses, under the names that every Prometheus client gives it.

use std::fs;
use std::sync::LazyLock;

use super::page::Page;

/// Linux reports CPU time in these on every architecture that we run on, whatever its own tick.
const TICKS_PER_S: f64 = 100.0;

/// Read once: it shifts whenever the clock is set, which would look like a restart.
static BOOT_S: LazyLock<Option<f64>> = LazyLock::new(|| field("/proc/stat", "btime"));

/// Adds what `/proc` says, where there is one.
pub fn describe(page: &mut Page) {
    if let Some((cpu_s, start_s)) = times() {
        page.single("process_cpu_seconds_total", "User and system CPU time.", cpu_s);
        page.single("process_start_time_seconds", "When it started, since 1970.", start_s);
    }
    if let Some(kib) = field("/proc/self/status", "VmRSS:") {
        page.single("process_resident_memory_bytes", "Resident memory.", kib * 1024.0);
    }
}

/// What counts against `ulimit -d`.
pub fn data_bytes() -> Option<u64> {
    field("/proc/self/status", "VmData:").map(|kib| kib as u64 * 1024)
}

fn times() -> Option<(f64, f64)> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    // proc(5) numbers the fields from 1. The second is the program's name, which may hold anything.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let seconds = |number: usize| Some(fields.get(number - 3)?.parse::<f64>().ok()? / TICKS_PER_S);
    Some((seconds(14)? + seconds(15)?, (*BOOT_S)? + seconds(22)?))
}

fn field(file: &str, name: &str) -> Option<f64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
