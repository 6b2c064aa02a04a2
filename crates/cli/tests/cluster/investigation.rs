//! Runs the commands of `examples/investigation.md`, at a smaller size, and holds them to what it says.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use crank_harness::Pen;

/// Of about 4,000 trades, one in 200 is wrong. Small segments give every command many legs.
const SIZE: [(&str, &str); 5] = [
    ("FIRMS", "40"),
    ("CONTRACTS", "200"),
    ("RATE", "500"),
    ("DURATION", "8"),
    ("CRANK_CHECKPOINT_BYTES", "100000"),
];

/// What the page leaves to the reader's eye. Each line fails the script unless it holds.
const CHECKS: &str = r#"
books() { duckdb -noheader -list $WORK/books.db "$1"; }
wrong=$(books 'select count(*) from suspects')
[ $wrong -gt 0 ]
[ $(books 'select count(*) from trades') -gt 2000 ]
[ $(books "select count(*) from balances where asset = 'cash'") -ge $FIRMS ]
[ "$(books 'from discrepancies')" = "$(suspect firm)|cash|$wrong" ]
[ $(books 'select count(*) from deliveries where (coalesce(request, answered) is null) != (idempotency_key is null)') = 0 ]
crank what-if $WORK/history target/apps/tidewater-five.wasm --json | grep "\"different\":$wrong,"
crank what-if $WORK/history target/apps/tidewater-faulty.wasm --check
# Its trade is a transaction, so it cannot play the workflow's deliveries.
if crank what-if $WORK/history target/apps/tidewater.wasm --check; then exit 1; fi

# The query's balances are those that the cluster serves, for a firm that the fault did not touch.
firm=$(books "select firm from balances where asset != 'cash' and firm not in (
  select unnest([argument->>'buyer', argument->>'seller']) from opened where actor_id like '%c7') limit 1")
crank read firm/$firm balance --json --timeout-ms 600000 |
  grep "\"cash\":$(books "select amount from balances where firm = '$firm' and asset = 'cash'"),"

# The cluster and its export tell the same story, and a replica's evidence can be read offline.
crank trace $WORK/history $(suspect delivery) --json > $WORK/offline.json
crank trace $CRANK_URL $(suspect delivery) --json | cmp - $WORK/offline.json
[ $(ask "select count(distinct it.id) from (select unnest(deliveries) it from '$WORK/offline.json')") = 5 ]
crank history export $WORK/history
evidence=$(node data_dir 1)/kernels/$(suspect kernel)/evidence
crank divergence --evidence $evidence --kernel $(suspect kernel) --source $WORK/history | grep 'first crank'
"#;

#[test]
fn the_walk_through_finds_the_trade_traces_it_and_tries_the_fix() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let page = fs::read_to_string(root.join("examples/investigation.md")).unwrap();
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script: String = blocks.chain([CHECKS]).collect();

    crank_forge::app_path("tidewater-five");
    let duckdb = crank_forge::duckdb_programs().unwrap();
    let programs = Path::new(env!("CARGO_BIN_EXE_crank")).parent().unwrap();
    let path = format!("{}:{}:{}", programs.display(), duckdb.display(), env::var("PATH").unwrap());
    let pen = Pen::new(Path::new(env!("CARGO_TARGET_TMPDIR"))).unwrap();
    let log = pen.folder().join("output");
    let output = fs::File::create(&log).unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", &script]).current_dir(root);
    bash.env("PATH", path).env("WORK", pen.folder()).envs(SIZE);
    let status = pen.enclose(&mut bash).stdout(output.try_clone().unwrap()).stderr(output).status();

    let output = fs::read_to_string(log).unwrap();
    println!("{output}");
    assert!(status.unwrap().success());
    for words in [
        "each as it was sent and in order",
        "goes on with the reply",
        "writes  state.pending",
        "writes  escrow[\"cash\"].owned",
        "candidate  writes",
        "The first crank that differs",
    ] {
        assert!(output.contains(words), "nothing says {words:?}");
    }
}
