//! `crank sql` and `crank snapshot --assert`, as `docs/operations/sql.md` has them.

use std::fs;
use std::process::Command;

use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::archive::path;
use crate::feeds::Market;
use crate::stage::{CALM, Trading, crank, setup, start};

const MANUAL: &str = include_str!("../../../../docs/operations/sql.md");

/// Each value must be 0. Every trade changes a contract, four balances and the events.
const DISAGREEMENTS: &str = "
    with contracts as (from actors where actor_type = 'contract')
    select (select sum((state->>'count')::bigint) from contracts) - (select count(*) from events) as count,
           (select sum((state->>'qty')::bigint) from contracts) - (select sum((data->>'qty')::bigint) from events) as qty";
const TOTALS: &str = "select asset, sum(amount) from balances group by all order by all";

fn block(number: usize) -> &'static str {
    MANUAL.split("```").nth(2 * number + 1).unwrap().split_once('\n').unwrap().1
}

/// The exit status, and all that was printed.
fn run(cluster: &Cluster, crank: &mut Command) -> (i32, String) {
    let ran = crank.current_dir(cluster.folder()).output().unwrap();
    (ran.status.code().unwrap(), String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap())
}

#[test]
fn every_cut_under_load_has_whole_trades() {
    let mut cluster = start(3, 4);
    let trading = Trading::begin(&mut cluster);
    let rows = |cluster: &Cluster, query| crank(cluster, &["sql", query])["rows"].take();
    let totals = rows(&cluster, TOTALS);
    for round in 0..4 {
        if round == 2 {
            cluster.kill(&[2]).unwrap();
        }
        trading.goes_on(&mut cluster);
        assert_eq!(rows(&cluster, TOTALS), totals);
        assert_eq!(rows(&cluster, DISAGREEMENTS), json!([{"count": "0", "qty": "0"}]));
    }
    let settled = trading.finish().settled;
    assert_eq!(rows(&cluster, "select count(*) as n from Events"), json!([{"n": settled}]));
}

#[test]
fn an_auditor_asks_about_now_or_a_close_and_a_close_checks_its_books() {
    let cluster = setup(1, 2).shape(1, 2, 1).flags(["--secure"]).flags(CALM).start().unwrap();
    let market = Market::open(&cluster);
    (1..=3).for_each(|qty| _ = market.trade(&cluster, qty));
    let snapshot = |words: &str| run(&cluster, cluster.crank().args(words.split_whitespace()));
    let write = |name, text: &str| fs::write(cluster.folder().join(name), text).unwrap();
    write("books.sql", block(1));
    let (status, said) = snapshot(block(2).strip_prefix("crank").unwrap());
    assert_eq!(status, 0, "{said}");
    market.trade(&cluster, 4);

    let token = |terms: &[&str]| {
        let made = crank(&cluster, &[&["token", "new", "--principal", "eve"], terms].concat());
        made["token"].as_str().unwrap().to_owned()
    };
    let (auditor, client) = (token(&["--role", "auditor"]), token(&["--scope", "*/*/*"]));
    let ask = |token: &str, query: &str, flags: &[&str]| {
        run(&cluster, cluster.crank().args(["sql", query]).args(flags).env("CRANK_TOKEN", token))
    };
    let (query, folder) = (block(0).split('"').nth(1).unwrap(), path(&cluster, "tuesday"));
    let id: Value = crank(&cluster, &["snapshots"])["snapshots"][0]["id"].take();
    for (flags, shares) in [
        (&["--csv"][..], 10),
        (&["--csv", "--snapshot", id.as_str().unwrap()], 6),
        (&["--csv", "--from", &folder], 6),
    ] {
        assert_eq!(ask(&auditor, query, flags), (0, format!("firm,shares\nada,{shares}\n")));
    }
    for (token, query, flags, status, words) in [
        (&auditor, "-- All.\nselect count(*) + 7 from rows, in_flight", &[][..], 0, " 7 "),
        (&client, query, &[], 1, "auditor"),
        (&auditor, "from balance", &[], 1, "balance does not exist"),
        (&auditor, "selec 1", &[], 1, "syntax error"),
        (&auditor, " ", &[], 2, "empty"),
        (&auditor, query, &["--snapshot", "nothing"], 1, "no such snapshot"),
        (&auditor, query, &["--from", "nowhere"], 1, "cannot read"),
    ] {
        let said = ask(token, query, flags);
        assert!(said.0 == status && said.1.contains(words), "{query} {flags:?}: {said:?}");
    }

    write("wrong.sql", &block(1).replace("2000000", "1999999"));
    write("broken.sql", "from nothing");
    write("blank.sql", "-- To do.");
    for (words, expected) in [
        ("wednesday --close --assert absent.sql", "cannot read absent.sql"),
        ("wednesday --close --assert books.sql --assert wrong.sql", r#"{"cash":"2000000"}"#),
        ("wednesday --check --assert broken.sql", "broken.sql cannot be run"),
        ("wednesday --check --assert blank.sql", "there is no query"),
    ] {
        let (status, said) = snapshot(&format!("snapshot {words}"));
        assert!(status == 1 && said.contains(expected) && !said.contains("books.sql"), "{said}");
    }
    assert_eq!(snapshot("snapshot wednesday --check --assert books.sql").0, 0);
}

#[test]
fn sql_installs_nothing() {
    let cache = tempfile::tempdir().unwrap();
    let mut sql = Command::new(env!("CARGO_BIN_EXE_crank"));
    sql.args(["sql", "select 1"]).env("PATH", cache.path()).env("XDG_CACHE_HOME", cache.path());
    let said = String::from_utf8(sql.output().unwrap().stderr).unwrap();
    assert!(said.contains("this needs DuckDB"), "{said}");
    assert_eq!(fs::read_dir(cache.path()).unwrap().count(), 0);
}
