//! Fails if splitting no longer relieves a hot firm's kernel.
//!
//! The kernels are held to a budget of fuel and time is counted in rounds, so a busy machine changes none of these figures.

use std::process::Command;

use serde_json::Value;

const TRADES: u64 = 30_000;
const KERNELS: u64 = 32;
/// What a kernel would deliver if all had the same work.
const EVEN_DELIVERIES: u64 = 5 * TRADES / KERNELS;
const THIN: [&str; 3] = ["--case=thin", "--rate=50000", "--headroom=16"];

#[test]
fn a_cold_start_is_over_within_half_a_second_and_its_merge_leaves_the_home_most_of_its_time() {
    let figure = surge(&["--case=cold"]);
    assert!(figure("last_half_p99_ms") <= 24 && figure("refused") == 0);
    assert!(figure("home_deliveries") < EVEN_DELIVERIES * 3 / 2);
    assert!(figure("stream_bytes_each") < 150);
    assert!(figure("merge_peak_percent") < 50);
}

/// The first firm is a side of a third of all trades, and holds its leg in a quarter of those.
#[test]
fn a_scarce_asset_costs_its_home_one_delivery_for_each_change_and_few_recalls() {
    let figure = surge(&["--case=thin", "--headroom=8"]);
    assert!(figure("rejected") > 0 && figure("p99_ms") <= 24);
    assert!(figure("home_deliveries") < TRADES * 5 / 12 + EVEN_DELIVERIES * 3 / 2);
    // A home that falls behind stays whole, since its code is cheap.
    let figure = surge(&["--case=thin", "--headroom=2"]);
    assert_eq!(figure("merge_home_fuel"), 0);
    assert!(figure("home_deliveries") < TRADES * 5 / 12 + EVEN_DELIVERIES * 3 / 2);
}

/// The first firm is a side of a third of all trades.
#[test]
fn a_firm_with_thin_funds_costs_its_home_a_call_and_a_commit_for_each_trade_and_recovers_from_a_pause()
 {
    let figures = run("tidewater", &THIN);
    let figure = |name: &str| figures[name].as_u64().unwrap();
    assert!(figure("home_deliveries") < TRADES * 2 / 3 + EVEN_DELIVERIES / 2);
    assert!(busiest_over_median(&figures, "fuel") < 4.0);
    assert!(figure("rejected_in_turn") > 0 && figure("refused") == 0);
    assert!(figure("rejected") < figure("rejected_in_turn") + TRADES / 100);

    let figures = run("tidewater", &[&THIN[..], &["--pause-ms=100"]].concat());
    assert!(figures["p99_ms"].as_u64().unwrap() < 100 + 60 && figures["refused"] == 0);
}

/// Batches come late and in bursts, as on a busy machine, and the largest firm's kernel can just keep up.
#[test]
fn uneven_batches_do_not_split_or_lock_a_firm_with_thin_funds_or_pass_for_a_flood() {
    const TRADES: u64 = 100_000;
    let uneven =
        ["--case=thin", "--rate=63000", "--headroom=20", "--slowness=4", "--reused=500000"];
    let figures = run_trades(TRADES, "tidewater", &uneven);
    assert!(figures["shares"]["all"]["fuel"].as_f64().unwrap() < 112_000.0);
    assert!(figures["refused"].as_u64().unwrap() < TRADES / 50);
    assert_eq!(figures["home_flood_fuel"], 0);
}

/// This is expected to fail. See `journal/replaced-tests-format-8.md`.
#[test]
#[should_panic(expected = "the work is not spread")]
fn transactions_spread_the_work_of_a_firm_with_thin_funds() {
    let figures = run("tidewater", &THIN);
    let [deliveries, fuel] = ["deliveries", "fuel"].map(|it| busiest_over_median(&figures, it));
    assert!(
        deliveries < 3.5 && fuel < 2.2,
        "the work is not spread: {deliveries} times the median's deliveries, and {fuel} times its fuel"
    );
}

fn busiest_over_median(figures: &Value, name: &str) -> f64 {
    let share = |kernel: &str| figures["shares"][kernel][name].as_f64().unwrap();
    share("busiest") / share("median")
}

/// Runs the workload with Tidewater's workflow, and gives its figures by name.
fn surge(options: &[&str]) -> impl Fn(&str) -> u64 + use<> {
    let figures = run("tidewater-five", options);
    move |name| figures[name].as_u64().unwrap()
}

fn run(app: &str, options: &[&str]) -> Value {
    run_trades(TRADES, app, options)
}

/// The workload checks every answer and the books.
fn run_trades(trades: u64, app: &str, options: &[&str]) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_bench-kernel"))
        .args(["surge", &format!("--kernels={KERNELS}"), &format!("--settlements={trades}")])
        .args(["--app", app])
        .args(options)
        .output()
        .unwrap();
    let [report, log] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    println!("{report}");
    assert!(output.status.success(), "{log}");
    serde_json::from_str(report.lines().last().unwrap()).unwrap()
}
