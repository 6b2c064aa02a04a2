//! Fails if a settlement has become a tenth dearer, in fuel or in instructions.
//!
//! Valgrind counts the instructions that decode and run batches, so a busy machine changes nothing. They are those of the tests'
//! profile, which inlines less than a release. If a rise is worth its price, or the count has fallen, record the new figure.

use std::process::Command;

const SETTLEMENTS: u64 = 1000;

/// What one settlement took when it was last recorded.
struct Recorded {
    fuel: u64,
    instructions: u64,
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_settlement_on_one_kernel_is_within_a_tenth_of_its_recorded_cost() {
    check("tidewater", "small", &Recorded { fuel: 55_900, instructions: 92_000 });
    check("tidewater-five", "small", &Recorded { fuel: 86_500, instructions: 159_200 });
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_settlement_across_kernels_is_within_a_tenth_of_its_recorded_cost() {
    check("tidewater", "streams", &Recorded { fuel: 93_500, instructions: 228_000 });
    check("tidewater-five", "streams", &Recorded { fuel: 87_700, instructions: 219_600 });
}

fn check(app: &str, workload: &str, recorded: &Recorded) {
    let counts = tempfile::NamedTempFile::new().unwrap();
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no"])
        .arg(format!("--callgrind-out-file={}", counts.path().display()))
        .args([env!("CARGO_BIN_EXE_bench-kernel"), workload, "--module"])
        .arg(crank_forge::app_path(app))
        .arg(format!("--settlements={SETTLEMENTS}"))
        .output()
        .expect("this test needs valgrind: install it");
    let [report, log] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{report}{log}");

    let fuel = number_after(&report, " us and ", " fuel a settlement");
    let instructions = number_after(&log, "Collected : ", "\n") / SETTLEMENTS;
    println!("{app}, {workload}: {fuel} fuel and {instructions} instructions a settlement");
    for (what, now, then) in
        [("fuel", fuel, recorded.fuel), ("instructions", instructions, recorded.instructions)]
    {
        assert!(now > then / 10, "only {now} {what} were counted, so the count is broken");
        assert!(now < then + then / 10, "a settlement takes {now} {what}, and took {then}");
    }
}

/// The number between the last `start` and the next `end`.
fn number_after(text: &str, start: &str, end: &str) -> u64 {
    let number = text.rsplit_once(start).and_then(|(_, rest)| rest.split_once(end));
    number
        .and_then(|(number, _)| number.parse().ok())
        .unwrap_or_else(|| panic!("no figure in {text}"))
}
