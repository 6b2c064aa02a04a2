//! `crank sink`, as `docs/guide/sinks.md` has it, while either side fails.

mod brokers;
mod database;
mod setbacks;

use std::fs;
use std::process::{Child, Command};

use crank_harness::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use self::brokers::Brokers;
use self::database::{Database, PASSWORD};
use crate::events::{emit, perform, puppets};
use crate::feeds::Market;
use crate::lost_disks::recover;
use crate::recoveries::{Loss, booked, settle};
use crate::stage::{Trading, setup, start};

const MANUAL: &str = include_str!("../../../../../docs/guide/sinks.md");

/// A sink that is killed when this is dropped.
struct Running(Child);

impl Running {
    fn new(mut sink: Command) -> Self {
        Self(sink.spawn().unwrap())
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Kills it, and requires that it had not given up.
    fn kill(mut self) {
        assert_eq!(self.0.try_wait().unwrap(), None);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The manual's command that has an address, with another in its place.
fn example(cluster: &Cluster, shown: &str, address: &str) -> Command {
    let line = MANUAL.lines().find(|it| it.contains(shown)).unwrap().replace(shown, address);
    let mut crank = cluster.crank();
    crank.args(line.split_whitespace().skip(1).map(|word| word.trim_matches('\'')));
    crank.current_dir(cluster.folder()).env("PGPASSWORD", PASSWORD);
    crank
}

fn to_postgres(cluster: &Cluster, database: &Database) -> Command {
    example(cluster, "@localhost/", &format!("@localhost:{}/", database.port))
}

fn to_kafka(cluster: &Cluster, brokers: &Brokers) -> Command {
    example(cluster, "localhost:9092", &brokers.addresses)
}

fn catch_up(mut sink: Command) {
    crank_forge::run(sink.args(["--once", "--timeout-ms", "90000"])).unwrap();
}

fn whole_feed(cluster: &Cluster) -> Vec<Value> {
    cluster.with_client(async |client| {
        let (mut feed, mut events) = (client.feed("*", "*").so_far(), Vec::new());
        while let Some(event) = feed.next().await.unwrap() {
            events.push(serde_json::json!(event));
        }
        events
    })
}

#[test]
fn postgres_has_each_trade_once_whatever_is_killed() {
    let (mut cluster, mut database) = (start(3, 2), Database::start());
    let sink =
        |cluster: &Cluster, database: &Database| Running::new(to_postgres(cluster, database));
    let (trading, first) = (Trading::begin(&mut cluster), sink(&cluster, &database));
    for node in cluster.all() {
        database.grows(&mut cluster);
        database.crash();
        database.restart();
        let second = sink(&cluster, &database);
        database.grows(&mut cluster);
        cluster.kill(&[node]).unwrap();
        trading.goes_on(&mut cluster);
        database.grows(&mut cluster);
        drop(second);
        cluster.restart(&[node]).and_then(|()| cluster.wait_until_serving()).unwrap();
    }
    let report = trading.finish();
    let cursors =
        whole_feed(&cluster).into_iter().map(|it| it["cursor"].as_str().unwrap().to_owned());
    let cursors = Vec::from_iter(cursors);
    assert_eq!(cursors.len() as u64, report.settled);
    let last = cursors.len().to_string();
    let has_all =
        |_: &Cluster| (database.ask("select number from trades_cursor") == last).then_some(());
    cluster.wait_for("the last trade", has_all).unwrap();
    first.kill();
    assert!(database.ask("select cursor from trades order by number") == cursors.join("\n"));
}

/// Batches fill up while they wait for their turn, which once left the sink waiting for itself.
#[test]
fn a_slow_database_gets_large_and_odd_events() {
    let (mut cluster, database) =
        (puppets(1, 1).shape(1, 1, 1).start().unwrap(), Database::start());
    let url = format!("postgres://crank:{PASSWORD}@localhost:{}/books", database.port);
    let command = |cluster: &Cluster| {
        let mut crank = cluster.crank();
        crank.args(["sink", "*/*", "--to", &url]);
        crank
    };
    emit(&cluster, "p", "a\0b");
    catch_up(command(&cluster));
    database.ask(
        "create function dawdle() returns trigger language plpgsql as 'begin perform pg_sleep(1); return null; end';
         create trigger slowly after insert on events execute function dawdle()",
    );
    let sink = Running::new(command(&cluster));
    for _ in 0..30 {
        cluster.send(&perform("p", serde_json::json!([{"Shout": 1_000_000}]))).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(30));
    }
    let topics = "select topic, count(*) from events group by 1 order by 1";
    let has_all = |_: &Cluster| (database.ask(topics) == "a\u{fffd}b|1\nshout|30").then_some(());
    cluster.wait_for("every event", has_all).unwrap();
    sink.kill();
}

#[test]
fn a_nul_in_an_events_data_spoils_no_query() {
    let (cluster, database) = (setup(1, 1).shape(1, 1, 1).start().unwrap(), Database::start());
    let calls = [
        ("firm/ada", "open", r#"{"cash": 9, "holdings": {"A\u0000": 1}}"#),
        ("contract/c", "open", r#"{"buyer": "ada", "seller": "ada", "symbol": "A\u0000"}"#),
        ("contract/c", "settle", r#"{"qty": 1, "price": 1}"#),
    ];
    for (actor, method, argument) in calls {
        crate::stage::crank(&cluster, &["call", actor, method, argument]);
    }
    catch_up(to_postgres(&cluster, &database));
    assert_eq!(database.ask("select data ->> 'symbol', data ->> 'qty' from trades"), "A\u{fffd}|1");
}

#[test]
fn kafka_has_each_trade_in_its_emitters_order_whatever_is_killed() {
    let (mut cluster, mut brokers) = (start(3, 2), Brokers::start());
    let market = Market::open(&cluster);
    let mut quantities = 1..;
    let mut trade = |cluster: &Cluster| {
        quantities.by_ref().take(10).for_each(|qty| _ = market.trade(cluster, qty));
    };
    let arrives = |cluster: &mut Cluster, brokers: &Brokers| {
        let count = whole_feed(cluster).len();
        let has_all = |_: &Cluster| (brokers.partitions().0.concat().len() == count).then_some(());
        cluster.wait_for("the trades", has_all).unwrap();
    };
    let sink = Running::new(to_kafka(&cluster, &brokers));
    for orders in [&["move"][..], &["down", "move", "up"]] {
        trade(&cluster);
        arrives(&mut cluster, &brokers);
        for order in orders {
            brokers.order(order);
            trade(&cluster);
        }
    }
    arrives(&mut cluster, &brokers);

    // It is killed with a batch that it could not send. A copy of its folder then sends that a second time.
    brokers.order("down");
    cluster.kill(&[1]).unwrap();
    trade(&cluster);
    let spool = cluster.folder().join("trades-sink/cursor");
    let unsent = |_: &Cluster| fs::read_to_string(&spool).ok().filter(|it| it.lines().count() > 1);
    let unsent = cluster.wait_for("a saved batch", unsent).unwrap();
    sink.kill();
    brokers.order("up");
    catch_up(to_kafka(&cluster, &brokers));
    fs::write(&spool, unsent).unwrap();
    catch_up(to_kafka(&cluster, &brokers));

    let ((partitions, repeats), feed) = (brokers.partitions(), whole_feed(&cluster));
    assert_eq!((partitions.concat().len(), repeats), (feed.len(), 10));
    for events in partitions {
        let is_here = |event: &&Value| events.iter().any(|it| it["id"] == event["id"]);
        assert_eq!(events, Vec::from_iter(feed.iter().filter(is_here).cloned()));
    }
}

#[test]
fn both_take_back_what_a_recovery_retracts() {
    let (database, brokers) = (Database::start(), Brokers::start());
    let copy = |cluster: &Cluster| {
        catch_up(to_postgres(cluster, &database));
        catch_up(to_kafka(cluster, &brokers));
    };
    let Loss { mut cluster, trades, .. } = Loss::seen_by(copy);
    let shares =
        |table| database.ask(&format!("select data ->> 'qty' from {table} order by number"));
    assert_eq!(shares("trades"), "1\n2\n3\n4");
    recover(&mut cluster, &[]);
    copy(&cluster);
    assert_eq!([shares("trades"), shares("trades_retracted")], ["1\n2", "3\n4"]);

    settle(&cluster, &trades[3].0, 4);
    copy(&cluster);
    assert_eq!(shares("trades"), "1\n2\n4");
    let mut stand = Vec::from_iter(brokers.partitions().0.iter().flat_map(|it| booked(it)));
    stand.sort_unstable();
    assert_eq!(stand, [1, 2, 4]);
}

#[test]
fn bad_input_is_explained_and_no_password_is_shown() {
    let (cluster, database) = (setup(1, 2).shape(1, 2, 1).start().unwrap(), Database::start());
    let (market, brokers) = (Market::open(&cluster), Brokers::start());
    (1..=3).for_each(|qty| _ = market.trade(&cluster, qty));
    let place = format!("localhost:{}/books", database.port);
    let (url, kafka) = (format!("postgres://crank:{PASSWORD}@{place}"), &brokers.addresses);
    let trusted = format!("{url}?sslrootcert={}", database.certificate());
    fs::write(cluster.folder().join("bare"), format!("sasl.password=\n{PASSWORD}")).unwrap();
    fs::write(cluster.folder().join("typo"), format!("sasl.pasword={PASSWORD}")).unwrap();
    database.ask("create table mine (x int)");
    for (arguments, status, words) in [
        (format!("*/* --app farm --to {url} --table trades"), 1, "no such app"),
        (format!("*/* --to {trusted} --table trades"), 0, "copied 3 events"),
        (format!("*/* --to {url} --table trades --after 0"), 0, "copied 0 events"),
        (format!("*/* --to {url} --table later --after now"), 0, "copied 0 events"),
        (format!("firm/* --to {url} --table trades"), 2, "is for the feed `*/*`"),
        (format!("*/* --to {url} --table mine"), 1, "only some of the tables"),
        (format!("*/* --to {url} --table a;b"), 2, "a table is NAME"),
        (format!("*/* --to {url}?sslmode=require"), 1, "certificate"),
        (format!("*/* --to postgres://crank:{PASSWORD}x@{place}"), 1, "authentication failed"),
        (format!("*/* --to mysql://crank:{PASSWORD}@{place}"), 2, "must begin with"),
        (format!("*/* --to kafka://crank:{PASSWORD}@{kafka}/trades --dir d"), 2, "--kafka-config"),
        (format!("*/* --to kafka://{kafka}/trades"), 2, "needs --dir"),
        (format!("*/* --to kafka://{kafka} --dir d"), 2, "/TOPIC"),
        (format!("*/* --to kafka://{kafka}/trades --dir d --kafka-config bare"), 2, "line 2"),
        (format!("*/* --to kafka://{kafka}/trades --dir d --kafka-config typo"), 2, "pasword"),
        (format!("*/* --to kafka://{kafka}/trades --dir d"), 0, "copied 3 events"),
        (format!("*/* --to kafka://{kafka}/other --dir d"), 2, "into trades"),
    ] {
        let mut sink = cluster.crank();
        sink.args(["sink", "--once"]).args(arguments.split(' ')).current_dir(cluster.folder());
        let ran = sink.output().unwrap();
        let said = String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap();
        assert_eq!(ran.status.code(), Some(status), "{arguments}: {said}");
        assert!(said.contains(words) && !said.contains(PASSWORD), "{arguments}: {said}");
    }
    assert_eq!(
        database.ask(MANUAL.split("```").nth(1).unwrap().trim_start_matches("sql")),
        "ACME|3|6"
    );
}
