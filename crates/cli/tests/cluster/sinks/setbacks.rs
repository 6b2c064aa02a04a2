//! What befalls a sink besides kills: mistakes, restores, pools and pauses.

use std::fs;
use std::process::Command;

use crank_client::{Client, Events};
use crank_harness::Cluster;
use crank_sink::{Batch, Destination, Error, Feed, Kafka, Saved, Source, Span};
use rustix::process::Signal;
use serde_json::json;

use super::brokers::Brokers;
use super::database::{Database, PASSWORD};
use super::{Running, catch_up, to_kafka, whole_feed};
use crate::archive::{passes, path};
use crate::events::{emit, perform, puppets};
use crate::lost_disks::recover;
use crate::recoveries::{Loss, booked};

fn start() -> Cluster {
    puppets(1, 1).shape(1, 1, 1).start().unwrap()
}

fn sink(cluster: &Cluster, to: &[&str]) -> Command {
    let mut crank = cluster.crank();
    crank.args(["sink", "*/*", "--to"]).args(to).env("PGPASSWORD", PASSWORD);
    crank
}

fn topics(database: &Database) -> String {
    database
        .try_to_ask("select string_agg(topic, ' ' order by number) from events")
        .unwrap_or_default()
}

fn await_topics(cluster: &mut Cluster, database: &Database, all: &str) {
    cluster.wait_for(all, |_| (topics(database) == all).then_some(())).unwrap();
}

/// A sink, and the file into which it says what it does.
struct Logged(Running, std::path::PathBuf);

impl Logged {
    fn new(cluster: &Cluster, mut sink: Command) -> Self {
        let log = cluster.folder().join("sink.log");
        sink.stderr(fs::File::create(&log).unwrap());
        Self(Running::new(sink), log)
    }

    fn says(&mut self, cluster: &mut Cluster, words: &str) {
        let said = |_: &Cluster| {
            let log = fs::read_to_string(&self.1).unwrap();
            assert_eq!(self.0.0.try_wait().unwrap(), None, "{log}");
            log.contains(words).then_some(())
        };
        cluster.wait_for(words, said).unwrap();
    }
}

#[test]
fn a_destination_takes_no_other_cluster() {
    let (real, staging, database, brokers) =
        (start(), start(), Database::start(), Brokers::start());
    let (url, kafka) = (database.url(), format!("kafka://{}/trades", brokers.addresses));
    emit(&real, "p", "real");
    emit(&staging, "p", "staged");
    for to in [&[&*url][..], &[&kafka, "--dir", &path(&real, "spool")]] {
        catch_up(sink(&real, to));
        let astray = sink(&staging, to).arg("--once").output().unwrap();
        let said = String::from_utf8(astray.stderr).unwrap();
        assert!(astray.status.code() == Some(1) && said.contains("is for the cluster"), "{said}");
    }
    assert_eq!((topics(&database), brokers.partitions().0.concat().len()), ("real".into(), 1));

    // The tables of an earlier release keep to the next cluster that they hear from.
    database.ask("alter table events_cursor drop cluster");
    emit(&real, "p", "later");
    catch_up(sink(&real, &[&url]));
    assert!(!sink(&staging, &[&url]).arg("--once").status().unwrap().success());
    assert_eq!(topics(&database), "real later");
}

#[test]
fn a_running_sink_follows_its_cluster_through_two_restores() {
    let (mut cluster, database) = (start(), Database::start());
    let running = Running::new(sink(&cluster, &[&database.url()]));
    cluster.wait_for("the tables", |_| database.try_to_ask("select from events_cursor")).unwrap();
    let mut restore = |name: &str| {
        let (export, last) = (path(&cluster, "export") + name, path(&cluster, "last") + name);
        passes(&cluster, &["history", "export", &export]);
        cluster.kill(&[1]).and_then(|()| cluster.wipe(1)).unwrap();
        let recovery = ["recover", "--from", &export, "--to", &last];
        let report = passes(&cluster, &recovery);
        passes(
            &cluster,
            &[&recovery[..], &["--accept", report["hash"].as_str().unwrap()]].concat(),
        );
        cluster.set_flag(1, "--restore", &last).and_then(|()| cluster.restart(&[1])).unwrap();
        let call = |it: &Cluster| {
            let script = json!([{"Emit": name}]).to_string();
            crank_forge::run(
                it.crank().args(["call", "puppet/p", "perform", &script, "--key", name]),
            )
            .ok()
        };
        cluster.wait_for("the restore", call).unwrap();
        cluster.wait_for(name, |_| topics(&database).ends_with(name).then_some(())).unwrap();
    };
    restore("a");
    restore("b");
    assert_eq!(topics(&database), "a b");
    running.kill();
}

#[test]
fn after_counts_only_at_the_first_start() {
    let (mut cluster, database) = (start(), Database::start());
    let url = database.url();
    let now = [&*url, "--after", "now"];
    // No batch can be saved, as if the sink were killed before its first.
    database.ask(
        "create function refuse() returns trigger language plpgsql as 'begin raise deadlock_detected; end';
         create function guard() returns event_trigger language plpgsql as $$ begin
           if to_regclass('events_cursor') is not null then
             create or replace trigger refusal before update on events_cursor execute function refuse();
           end if;
         end $$;
         create event trigger guard on ddl_command_end when tag in ('create table') execute function guard()",
    );
    emit(&cluster, "p", "before");
    let mut first = Logged::new(&cluster, sink(&cluster, &now));
    first.says(&mut cluster, "copying");
    emit(&cluster, "p", "meanwhile");
    first.0.kill();
    database.ask("drop trigger refusal on events_cursor");
    catch_up(sink(&cluster, &now));
    assert_eq!(topics(&database), "meanwhile");
}

#[test]
fn a_running_sink_waits_while_its_database_is_restored() {
    let (mut cluster, database) = (start(), Database::start());
    let mut running = Logged::new(&cluster, sink(&cluster, &[&database.url(), "--after", "now"]));
    running.says(&mut cluster, "copying");
    emit(&cluster, "p", "a");
    await_topics(&mut cluster, &database, "a");
    let dump = path(&cluster, "dump");
    database.run("pg_dump", &["-Fc", "-f", &dump]);
    database.ask_in("postgres", "drop database books with (force)").unwrap();
    emit(&cluster, "p", "b");
    running.says(&mut cluster, "does not exist");
    database.ask_in("postgres", "create database books").unwrap();
    running.says(&mut cluster, "waits for a restore");
    for section in ["pre-data", "data", "post-data"] {
        database.run("pg_restore", &["--section", section, &dump]);
    }
    await_topics(&mut cluster, &database, "a b");
}

/// The role does not own its schema, and a restore gives it back its rights only after the triggers.
#[test]
fn a_running_sink_writes_nothing_until_its_triggers_and_rights_are_restored() {
    let (mut cluster, database) = (start(), Database::start());
    database.ask(&format!(
        "create role clerk login password '{PASSWORD}'; create schema s; grant all on schema s to clerk"
    ));
    let url = database.url().replace("crank@", "clerk@");
    let mut running = Logged::new(&cluster, sink(&cluster, &[&url, "--table", "s.t"]));
    running.says(&mut cluster, "copying");
    database.ask(
        "create table seen (topic text);
         create function note() returns trigger language plpgsql security definer as 'begin insert into public.seen values (new.topic); return new; end';
         create trigger note after insert on s.t for each row execute function note()",
    );
    let dump = path(&cluster, "dump");
    database.run("pg_dump", &["-Fc", "-f", &dump]);
    let steps = database.run("pg_restore", &["-l", &dump]);
    let restore = |is_wanted: &dyn Fn(&str) -> bool| {
        let list = format!("{dump}.list");
        fs::write(&list, Vec::from_iter(steps.lines().filter(|it| is_wanted(it))).join("\n"))
            .unwrap();
        database.run("pg_restore", &["-L", &list, &dump]);
    };
    let is_late =
        |step: &str| [" TRIGGER ", " ACL ", " VIEW DATA "].iter().any(|it| step.contains(it));
    running.0.signal(Signal::STOP);
    database.ask("select pg_terminate_backend(pid) from pg_stat_activity where usename = 'clerk'");
    database.ask("drop schema s cascade; drop table seen; drop function note");
    restore(&|step| !is_late(step));
    running.0.signal(Signal::CONT);
    emit(&cluster, "p", "a");
    running.says(&mut cluster, "waits for a restore");
    restore(&is_late);
    cluster.wait_for("the trigger", |_| (database.ask("table seen") == "a").then_some(())).unwrap();
}

/// As `pg_restore --clean --single-transaction` does, a session takes the table of events first.
#[test]
fn a_sink_holds_no_table_while_it_waits_for_another() {
    let (mut cluster, database) = (start(), Database::start());
    let mut running = Logged::new(&cluster, sink(&cluster, &[&database.url()]));
    running.says(&mut cluster, "copying");
    database.ask("create table turn ()");
    std::thread::scope(|threads| {
        threads.spawn(|| {
            database.ask(
                "lock events; select pg_advisory_lock(7);
                 do 'begin while not exists (table turn) loop perform pg_sleep(0.05); end loop; end';
                 lock events_cursor",
            )
        });
        let is_locked = "select count(*) from pg_locks where locktype = 'advisory' and objid = 7";
        cluster.wait_for("the lock", |_| (database.ask(is_locked) == "1").then_some(())).unwrap();
        emit(&cluster, "p", "a");
        let waiters = "select count(*) from pg_locks where not granted";
        let has_met = |_: &Cluster| {
            database.ask(waiters) != "0" || database.log().contains("could not obtain lock")
        };
        cluster.wait_for("the sink", |it| has_met(it).then_some(())).unwrap();
        database.ask("insert into turn default values");
    });
    await_topics(&mut cluster, &database, "a");
    assert!(!database.log().contains("deadlock"), "{}", database.log());
}

/// A pool hands the session to another program between transactions.
#[test]
fn no_setting_outlasts_a_transaction() {
    let (cluster, database) = (start(), Database::start());
    database.ask("alter database books set log_statement = 'all'");
    emit(&cluster, "p", "a");
    catch_up(sink(&cluster, &[&database.url()]));
    let log = database.log();
    let settings =
        Vec::from_iter(log.split([':', ';']).map(str::trim).filter(|it| it.starts_with("set ")));
    assert!(
        !settings.is_empty() && settings.iter().all(|it| it.starts_with("set local ")),
        "{log}"
    );
}

#[test]
fn a_sink_that_was_cut_off_in_a_copy_is_replaced() {
    let (mut cluster, database) = (start(), Database::start());
    let url = database.url();
    catch_up(sink(&cluster, &[&url]));
    emit(&cluster, "p", "a");
    let _cut_off = Running::new(sink(&cluster, &[&database.relay_until(b"PGCOPY")]));
    let copying =
        "select count(*) from pg_stat_activity where state = 'active' and query like 'copy%'";
    cluster.wait_for("a COPY", |_| (database.ask(copying) == "1").then_some(())).unwrap();
    catch_up(sink(&cluster, &[&url]));
    assert_eq!(topics(&database), "a");
}

#[test]
fn a_sink_to_kafka_outlasts_an_outage_of_both_sides_and_a_spent_producer() {
    let (mut cluster, mut brokers) = (start(), Brokers::start());
    let to = [&format!("kafka://{}/trades", brokers.addresses), "--dir", &path(&cluster, "spool")];
    let mut command = sink(&cluster, &to);
    command.args(["--timeout-ms", "3000"]);
    let mut running = Logged::new(&cluster, command);
    let arrives = |cluster: &mut Cluster, brokers: &Brokers, count| {
        cluster.send(&perform("p", json!([{"Emit": "a"}]))).unwrap();
        let has_all = |_: &Cluster| (brokers.partitions().0.concat().len() == count).then_some(());
        cluster.wait_for("the event", has_all).unwrap();
    };
    arrives(&mut cluster, &brokers, 1);
    brokers.order("disorder");
    arrives(&mut cluster, &brokers, 2);
    brokers.order("down");
    cluster.kill(&[1]).unwrap();
    running.says(&mut cluster, "Kafka: Local");
    brokers.order("up");
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    arrives(&mut cluster, &brokers, 3);
}

#[test]
fn kafka_gets_a_recoverys_retractions_though_the_folder_is_lost() {
    let brokers = Brokers::start();
    let Loss { mut cluster, .. } = Loss::seen_by(|cluster| catch_up(to_kafka(cluster, &brokers)));
    fs::remove_dir_all(cluster.folder().join("trades-sink")).unwrap();
    recover(&mut cluster, &[]);
    catch_up(to_kafka(&cluster, &brokers));
    let mut stand = Vec::from_iter(brokers.partitions().0.iter().flat_map(|it| booked(it)));
    stand.sort_unstable();
    assert_eq!(stand, [1, 2]);
}

/// A sink that is killed just before its first batch.
struct OnlyBegins(Kafka);

impl Destination for OnlyBegins {
    async fn resume(&mut self, feed: &Feed<'_, impl Source>) -> Result<Saved, Error> {
        self.0.resume(feed).await
    }

    async fn begin(&mut self, feed: &Feed<'_, impl Source>, at: Option<&str>) -> Result<(), Error> {
        self.0.begin(feed, at).await
    }

    async fn write(&mut self, _: &Feed<'_, impl Source>, _: &Batch) -> Result<(), Error> {
        Err(Error::Lasting("killed".into()))
    }
}

/// The whole feed, under a name.
struct Named(Client, String);

impl Source for Named {
    async fn connect(&self) -> Result<Client, Error> {
        Ok(self.0.clone())
    }

    fn open(&self, client: &Client) -> Events {
        client.feed("*", "*")
    }

    fn name(&self) -> String {
        self.1.clone()
    }
}

/// Lets a sink catch up, and gives its feed's name once its folder is lost.
fn lose_folder(cluster: &Cluster, brokers: &Brokers) -> String {
    catch_up(to_kafka(cluster, brokers));
    let folder = cluster.folder().join("trades-sink");
    let lost: serde_json::Value =
        fs::read_to_string(folder.join("cursor")).unwrap().parse().unwrap();
    fs::remove_dir_all(&folder).unwrap();
    lost["feed"].as_str().unwrap().into()
}

fn only_begin(cluster: &Cluster, brokers: &Brokers, feed: &str) {
    let url = format!("kafka://{}/trades", brokers.addresses);
    let folder = cluster.folder().join("trades-sink");
    let mut kafka = OnlyBegins(Kafka::new(&url, None, &folder).unwrap());
    let ended = cluster.with_client(async |client| {
        let source = Named(client.clone(), feed.into());
        crank_sink::copy(&source, Span { after: None, follows: false }, &mut kafka, |_| {}).await
    });
    assert_eq!(ended.err().unwrap().to_string(), "killed");
}

#[test]
fn kafka_gets_a_recoverys_retractions_though_the_folder_is_lost_again_among_the_repeats() {
    let brokers = Brokers::start();
    let Loss { mut cluster, .. } = Loss::seen_by(|cluster| {
        let feed = lose_folder(cluster, &brokers);
        only_begin(cluster, &brokers, &feed);
        // As if every emitter had had an early event, and the new sink had just saved those as its first batch.
        let (folder, events) = (cluster.folder().join("trades-sink"), whole_feed(cluster));
        let mut spool = fs::read_to_string(folder.join("cursor")).unwrap();
        for event in &events {
            let mut early = events[0].clone();
            early["id"] = event["id"].clone();
            spool += &(early.to_string() + "\n");
        }
        fs::write(folder.join("cursor"), spool).unwrap();
        only_begin(cluster, &brokers, &feed);
        fs::remove_dir_all(folder).unwrap();
    });
    recover(&mut cluster, &[]);
    catch_up(to_kafka(&cluster, &brokers));
    let mut stand = Vec::from_iter(brokers.partitions().0.iter().flat_map(|it| booked(it)));
    stand.sort_unstable();
    assert_eq!(stand, [1, 2]);
}

#[test]
fn kafka_gets_the_retractions_of_a_recovery_that_comes_before_a_new_folder_has_caught_up() {
    let brokers = Brokers::start();
    let Loss { mut cluster, .. } =
        Loss::seen_by(|cluster| only_begin(cluster, &brokers, &lose_folder(cluster, &brokers)));
    recover(&mut cluster, &[]);
    catch_up(to_kafka(&cluster, &brokers));
    let mut stand = Vec::from_iter(brokers.partitions().0.iter().flat_map(|it| booked(it)));
    stand.sort_unstable();
    assert_eq!(stand, [1, 2]);
}

/// A sink whose folder is put back gets the retraction anew, as does one that is killed while it repeats that time.
#[test]
fn a_repeated_history_takes_nothing_back_from_kafka() {
    let (running, later) = (Brokers::start(), Brokers::start());
    let mut old = serde_json::Value::Null;
    let file = |cluster: &Cluster| cluster.folder().join("trades-sink/cursor");
    let header = |cluster: &Cluster| -> serde_json::Value {
        fs::read_to_string(file(cluster)).unwrap().parse().unwrap()
    };
    let Loss { mut cluster, .. } = Loss::seen_by(|cluster| {
        catch_up(to_kafka(cluster, &running));
        old = header(cluster);
        old["cursor"] = whole_feed(cluster).pop().unwrap()["cursor"].take();
    });
    recover(&mut cluster, &[]);
    for brokers in [running, later] {
        catch_up(to_kafka(&cluster, &brokers));
        let before = brokers.partitions().0;
        fs::write(file(&cluster), old.to_string()).unwrap();
        catch_up(to_kafka(&cluster, &brokers));
        // A partition with nothing from after the recovery may get the retraction, which takes nothing from it.
        let is_later = |it: &serde_json::Value| it["cursor"].as_str().unwrap().contains('.');
        assert!(before.iter().flatten().any(is_later));
        for (now, before) in brokers.partitions().0.iter().zip(&before) {
            assert_eq!(booked(now), booked(before));
            assert!(now == before || !before.iter().any(is_later), "{now:?}");
        }
        fs::remove_file(file(&cluster)).unwrap();
    }
}

#[test]
fn a_new_folder_refuses_a_topic_with_events_that_a_restore_has_lost() {
    let (mut cluster, brokers) = (start(), Brokers::start());
    let (export, spool) = (path(&cluster, "export"), path(&cluster, "spool"));
    let to = [&format!("kafka://{}/trades", brokers.addresses), "--dir", &spool];
    emit(&cluster, "p", "kept");
    passes(&cluster, &["history", "export", &export]);
    emit(&cluster, "p", "lost");
    catch_up(sink(&cluster, &to));
    cluster.kill(&[1]).and_then(|()| cluster.wipe(1)).unwrap();
    fs::remove_dir_all(&spool).unwrap();
    cluster.set_flag(1, "--restore", &export).and_then(|()| cluster.restart(&[1])).unwrap();
    let status = |it: &Cluster| crank_forge::run(it.crank().args(["feed", "*/*"])).ok();
    cluster.wait_for("the restore", status).unwrap();
    let refused = sink(&cluster, &to).arg("--once").output().unwrap();
    let said = String::from_utf8(refused.stderr).unwrap();
    assert!(refused.status.code() == Some(1) && said.contains("use a new topic"), "{said}");
}

#[test]
fn kafka_gets_a_recoverys_retractions_though_the_folder_is_an_old_copy() {
    let brokers = Brokers::start();
    let Loss { mut cluster, .. } = Loss::seen_by(|cluster| {
        catch_up(to_kafka(cluster, &brokers));
        let file = cluster.folder().join("trades-sink/cursor");
        let mut header: serde_json::Value = fs::read_to_string(&file).unwrap().parse().unwrap();
        header["cursor"] = whole_feed(cluster)[0]["cursor"].clone();
        fs::write(file, header.to_string()).unwrap();
    });
    recover(&mut cluster, &[]);
    catch_up(to_kafka(&cluster, &brokers));
    let mut stand = Vec::from_iter(brokers.partitions().0.iter().flat_map(|it| booked(it)));
    stand.sort_unstable();
    assert_eq!(stand, [1, 2]);
}
