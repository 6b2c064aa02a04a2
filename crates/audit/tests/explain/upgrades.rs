//! Histories in which apps are deployed and upgraded.

use std::fs::{self, File};

use crank_abi::Vats;
use crank_audit::{Paging, Period, Subject};
use crank_kernel::{Candidate, Command, Hash, Input, KernelId};
use parquet::file::reader::SerializedFileReader;
use probe_actors::Step::{Blind, Sleep};

use crate::cluster::{Cluster, SANDBOX, actor};
use crate::fate::Fate;
use crate::mimic::{manifest, module, postcard};
use crate::network::Weather::Calm;
use crate::record::{Record, SEGMENT};

/// One version of the app `purses`.
fn version(number: u8) -> Vec<u8> {
    variant(b'0' + number)
}

fn variant(name: u8) -> Vec<u8> {
    let mut wasm = crank_forge::app("purses");
    let mark = wasm.windows(16).position(|text| text == b"purses version ?").unwrap();
    wasm[mark + 15] = name;
    wasm
}

/// Activates a version on kernel 0, from which the others hear of it.
fn release(cluster: &mut Cluster, number: u8) {
    cluster.command(&Command::Install { module: version(number).into() }).unwrap();
    let activate = Command::Activate { module: Hash::of(&version(number)) };
    let ticket = cluster.submit_to(0, Input::Command(activate));
    assert_eq!(cluster.wait(ticket), Fate::Done);
    cluster.drain();
}

fn purse(cluster: &Cluster, kernel: usize) -> (String, String) {
    let id = cluster.id_on(kernel, "purse", "p");
    (format!("purse/{id}"), id)
}

fn last_request(record: &Record) -> Subject {
    let admitted = record.deliveries.iter().filter_map(|it| Some((it.time, it.admitted?)));
    Subject::Request(admitted.max().unwrap().1)
}

#[test]
fn a_trace_goes_on_past_a_delivery_that_a_failed_migration_held_back() {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(&version(1)).unwrap();
    let [(payer, _), (payee, id)] = [0, 1].map(|kernel| purse(&cluster, kernel));
    // The second version cannot migrate 13 coins, and the third can.
    cluster.call(&payee, "add", &13).bytes();
    release(&mut cluster, 2);
    let payment = cluster.start(&payer, "pay", &id);
    cluster.drain();
    let held = Record::of(&cluster);
    release(&mut cluster, 3);
    cluster.wait(payment).bytes();

    let record = Record::of(&cluster);
    let trace = record.auditor(1).trace(last_request(&record), 100).unwrap();
    assert_eq!((trace.deliveries.len(), trace.pending.len()), (record.deliveries.len() - 1, 0));
    assert!(trace.outcome.is_some());
    let trace = held.auditor(1).trace(last_request(&held), 100).unwrap();
    assert_eq!((trace.deliveries.len(), trace.pending.len()), (2, 2), "both calls still wait");
}

#[test]
fn a_trace_reads_the_keys_of_an_app_that_was_deployed_after_its_request() {
    let mut cluster = Cluster::new(2, &["probe"], Calm, 0);
    let ticket = cluster.begin("p", &[Sleep(60_000), Blind("purse".into(), "add".into())]);
    cluster.drain();
    cluster.deploy(&version(1)).unwrap();
    cluster.pass_time(60_000);
    cluster.wait(ticket).bytes();

    let record = Record::of(&cluster);
    let trace = record.auditor(1).trace(last_request(&record), 100).unwrap();
    let writes = trace.deliveries.iter().flat_map(|it| &it.delivery.writes);
    let keys: Vec<_> = writes.filter_map(|it| Some(it.key.as_ref()?.text())).collect();
    assert!(matches!(keys[..], [key] if key.parse::<u64>().is_ok()), "{keys:?}");
}

#[test]
fn tables_read_the_keys_of_a_release_that_came_from_another_kernel() {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    // Only kernel 0 is told to activate either, and it announces nothing until there are two.
    cluster.command(&Command::Install { module: version(1).into() }).unwrap();
    cluster.submit_to(0, Input::Command(Command::Activate { module: Hash::of(&version(1)) }));
    release(&mut cluster, 2);
    let fill = |id| cluster.request(&format!("purse/p{id}"), "add", crate::cluster::encode(&1));
    // Each is refused by the kernel that does not hold its purse.
    for request in (0..20).map(fill).collect::<Vec<_>>() {
        cluster.submit_to(1, Input::Request(request));
    }
    cluster.drain();

    let folder = tempfile::tempdir().unwrap();
    Record::of(&cluster).auditor(1).tabulate(Some(KernelId(1)), folder.path()).unwrap();
    let files = fs::read_dir(folder.path().join("writes")).unwrap();
    let files = files.map(|file| File::open(file.unwrap().path()).unwrap());
    let rows = files.flat_map(|file| SerializedFileReader::new(file).unwrap());
    let rows: Vec<_> = rows.map(|row| row.unwrap().to_string()).collect();
    assert!(rows.iter().any(|row| row.contains("pockets")), "{rows:?}");
    assert!(rows.iter().all(|row| !row.contains("$hex")), "{rows:?}");
}

#[test]
fn a_candidate_that_differs_only_after_a_long_sleep_is_caught_on_any_number_of_threads() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&version(1)).unwrap();
    let ticket = cluster.start("purse/p", "add_later", &(100 * SEGMENT, 1));
    cluster.wait(ticket).bytes();

    let (record, candidate) = (Record::of(&cluster), Candidate::load(&SANDBOX, &version(2)));
    let candidate = candidate.unwrap();
    let tried = |jobs| {
        let it = record.auditor(jobs).what_if(&candidate, None, Period::default(), 1).unwrap();
        (it.same, it.different, it.skipped)
    };
    assert_eq!(tried(1), (1, 1, 0));
    (0..10).for_each(|_| assert_eq!(tried(16), (1, 1, 0)));
}

/// A cluster in which the variant `booking` of the purses has taken one order.
fn booked(method: &str) -> Cluster {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&variant(b'p')).unwrap();
    cluster.call("purse/p", method, &()).bytes();
    cluster.drain();
    cluster
}

fn differences(cluster: &Cluster, candidate: u8) -> Vec<String> {
    let candidate = Candidate::load(&SANDBOX, &variant(candidate)).unwrap();
    let tried = Record::of(cluster).auditor(1).what_if(&candidate, None, Period::default(), 9);
    tried.unwrap().differences.iter().map(|it| serde_json::to_string(it).unwrap()).collect()
}

#[test]
fn a_candidate_differs_where_it_forbids_a_call_or_a_view() {
    let cluster = booked("buy");
    assert_eq!(differences(&cluster, b'p'), [""; 0]);
    let found = differences(&cluster, b'q');
    assert!(found.len() == 2 && found.iter().all(|it| it.contains("may not be")), "{found:#?}");
}

#[test]
fn a_candidate_differs_where_it_cancels_another_timer() {
    assert_eq!(differences(&booked("order"), b'q').len(), 1);
}

#[test]
fn a_candidate_differs_where_it_fails_alike_but_leaves_out_an_undo() {
    let mut cluster = booked("note");
    cluster.call("purse/p", "regret", &()).failure();
    assert_eq!(differences(&cluster, b'p'), [""; 0]);
    assert!(differences(&cluster, b'q').iter().any(|it| it.contains("linger")));
}

#[test]
fn the_keys_of_a_retired_map_and_of_a_candidates_new_one_are_read() {
    let mut cluster = booked("note");
    cluster.deploy(&variant(b'q')).unwrap();
    cluster.drain();
    let (record, purse) = (Record::of(&cluster), actor("purse/p"));
    let paging = Paging { period: Period::default(), until_time: None, limit: 9, latest: false };
    let changes = serde_json::to_string(&record.auditor(1).changes(&purse, paging).unwrap());
    let state = serde_json::to_string(&record.auditor(1).state(&purse, None, 9).unwrap());
    let [tried, untried] = [&cluster, &booked("note")].map(|it| differences(it, b'q').concat());
    for text in [changes.unwrap(), state.unwrap(), tried, untried] {
        assert!(text.contains(r#""key":7"#) && !text.contains("$hex"), "{text}");
    }
}

#[test]
fn a_view_is_tried_once_though_a_task_of_an_earlier_leg_still_waits() {
    let mut cluster = booked("note");
    let ticket = cluster.start("purse/p", "linger", &(100 * SEGMENT));
    for _ in 0..20 {
        (0..SEGMENT).for_each(|_| cluster.step());
        cluster.call("purse/p", "buy", &()).bytes();
    }
    cluster.wait(ticket).bytes();
    let (record, candidate) = (Record::of(&cluster), Candidate::load(&SANDBOX, &variant(b'p')));
    let candidate = candidate.unwrap();
    let tried = |jobs| {
        let it = record.auditor(jobs).what_if(&candidate, None, Period::default(), 1).unwrap();
        (it.same, it.different, it.skipped)
    };
    (0..10).for_each(|_| assert_eq!(tried(16), tried(1)));
}

#[test]
fn an_actor_is_looked_for_where_a_release_puts_it_and_not_a_module_that_was_only_installed() {
    let mut cluster = Cluster::new(4, &[], Calm, 0);
    let mut pooled = manifest("purse");
    pooled.types[0].vats = Vats::Pool(std::num::NonZeroU32::MIN);
    let abandoned = module(&postcard(&pooled), "", "");
    cluster.command(&Command::Install { module: abandoned.into() }).unwrap();
    cluster.deploy(&version(1)).unwrap();
    let purses = [0, 1].map(|kernel| purse(&cluster, kernel).0);
    purses.iter().for_each(|purse| _ = cluster.call(purse, "add", &5).bytes());
    cluster.drain();

    let record = Record::of(&cluster);
    for purse in purses {
        let home = record.auditor(1).state(&actor(&purse), None, 9).unwrap().home;
        assert!(home.state.is_some(), "{home:?}");
    }
}
