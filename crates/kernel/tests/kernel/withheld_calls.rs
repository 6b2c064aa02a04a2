//! Calls to the outside that lost batches of format 5 may have made.

use crank_abi::HttpResponse;
use crank_kernel::{Code, Command, Incident, Key, Outcome, Remedy, Request};
use probe_actors::Step;

use crate::cluster::{Cluster, Ticket, encode};
use crate::fate::Fate;
use crate::fetches::{answer, open};
use crate::recording::Recording;

const SLEEP_MS: u64 = 60_000;

fn fetch(method: &str, path: &str) -> Step {
    Step::Fetch(method.into(), format!("http://outside/{path}"), 1000)
}

/// Upgrades a story's cluster, and restores it while a puppet on kernel 0 is about to follow each script.
fn restore<const N: usize>(story: &str, scripts: [Vec<Step>; N]) -> (Cluster, String, [Ticket; N]) {
    let apps = ["probe", "tidewater"].map(|app| crank_forge::app(app).into());
    let mut cluster = Recording::read(story).end().convert(&apps).unwrap();
    let puppet = cluster.id_on(0, "puppet", "p");
    let tickets = scripts
        .map(|script| cluster.begin(&puppet, &[vec![Step::Sleep(SLEEP_MS)], script].concat()));
    cluster.drain();
    cluster.command(&Command::Restored { mark: 7 }).unwrap();
    cluster.pass_time(SLEEP_MS);
    (cluster, puppet, tickets)
}

/// The keys of all calls that have left since the upgrade.
fn sent(cluster: &Cluster) -> Vec<String> {
    cluster.outputs().flat_map(|it| &it.fetches).map(|it| it.key.to_string()).collect()
}

fn incident(cluster: &Cluster, words: &str) -> Option<Incident> {
    cluster.incidents(0).into_iter().find(|it| it.failure.message.contains(words))
}

#[test]
fn an_operator_sends_a_withheld_call_or_answers_it_or_gives_it_up() {
    let undoable = Step::Post("http://outside/unknown".into(), vec![fetch("POST", "refund")]);
    let scripts = [fetch("POST", "new"), fetch("POST", "paid"), undoable].map(|step| vec![step]);
    let (mut cluster, _, [new, paid, unknown]) = restore("relics", scripts);
    assert_eq!(sent(&cluster), [""; 0]);

    let withheld = incident(&cluster, "POST http://outside/new").unwrap();
    assert_eq!(cluster.resolve(&withheld, Remedy::Retry).refusal().code, Code::MayRepeat);
    assert_eq!(cluster.resolve_accepting_repeat(&withheld, Remedy::Retry), Fate::Done);
    let [key] = sent(&cluster).try_into().unwrap();
    assert!(withheld.failure.message.contains(&key));
    open(&cluster).iter().for_each(|call| answer(&mut cluster, call, "sent"));
    assert_eq!(cluster.wait(new).result::<Vec<String>>(), ["200 sent"]);

    let withheld = incident(&cluster, "/paid").unwrap();
    let malformed = Remedy::Decide(Outcome::Returned(encode(&"paid")));
    assert_eq!(cluster.resolve(&withheld, malformed).refusal().code, Code::Conflict);
    let response = HttpResponse { status: 201, headers: Vec::new(), body: "by hand".into() };
    let by_hand = Remedy::Decide(Outcome::Returned(encode(&response)));
    cluster.resolve(&withheld, by_hand.clone());
    assert_eq!(cluster.wait(paid).result::<Vec<String>>(), ["201 by hand"]);

    // It may have been carried out, so its undo is due, and that may have been too.
    cluster.resolve(&incident(&cluster, "/unknown").unwrap(), Remedy::Discard);
    cluster.drain();
    cluster.resolve(&incident(&cluster, "/refund").unwrap(), by_hand);
    assert!(cluster.wait(unknown).failure().message.contains("may have been carried out"));
    assert_eq!((sent(&cluster), incident(&cluster, "http://outside/")), (vec![key], None));
}

#[test]
fn reads_go_out_and_an_operator_can_end_the_withholding() {
    let pay_after = |sleeps| vec![Step::Sleep(sleeps * SLEEP_MS), fetch("POST", "pay")];
    let scripts = [vec![fetch("GET", "rate")], pay_after(0), pay_after(10), pay_after(20)];
    let (mut cluster, puppet, _) = restore("relics", scripts);
    cluster.begin(&puppet, &[fetch("GET", "new")]);
    cluster.pass_time(1000);
    assert_eq!(sent(&cluster).len(), 2);

    let notice = |cluster: &Cluster| incident(cluster, "this kernel withholds");
    assert_eq!(cluster.resolve(&notice(&cluster).unwrap(), Remedy::Discard), Fate::Done);
    cluster.pass_time(10 * SLEEP_MS);
    assert_eq!(sent(&cluster).len(), 2);
    cluster.resolve_accepting_repeat(&notice(&cluster).unwrap(), Remedy::Retry);
    assert_eq!(sent(&cluster).len(), 4);
    cluster.pass_time(10 * SLEEP_MS);
    assert_eq!(
        (sent(&cluster).len(), notice(&cluster), incident(&cluster, "/pay")),
        (5, None, None)
    );
}

#[test]
fn a_key_from_a_fast_clock_may_be_that_of_a_lost_request() {
    let (mut cluster, puppet, []) = restore("relics", []);
    let pay = |cluster: &mut Cluster| {
        let made_ms = cluster.time.0 + 5 * 60_000;
        let key = Key::Uuid((u128::from(made_ms) << 80 | 0x7000_8000 << 48).to_be_bytes());
        let script = encode(&[fetch("POST", "pay")]);
        let request = cluster.request(&format!("puppet/{puppet}"), "perform", script);
        cluster.submit(Request { key, ..request });
        cluster.drain();
    };
    pay(&mut cluster);
    assert!(sent(&cluster).is_empty() && incident(&cluster, "/pay").is_some());

    cluster.pass_time(11 * 60_000);
    pay(&mut cluster);
    assert_eq!(sent(&cluster).len(), 1);
}

#[test]
fn a_cluster_that_lost_nothing_withholds_nothing() {
    let apps = ["probe", "tidewater"].map(|app| crank_forge::app(app).into());
    let mut cluster = Recording::read("tidewater").end().convert(&apps).unwrap();
    cluster.begin("p", &[fetch("POST", "pay")]);
    cluster.drain();
    assert_eq!(sent(&cluster).len(), 1);
    cluster.assert_no_incidents();
}

#[test]
fn a_withheld_call_keeps_the_day_open_but_the_notice_does_not() {
    let mut cluster = Cluster::new(3, &["probe"], crate::network::Weather::Calm, 0);
    let puppet = cluster.id_on(0, "puppet", "p");
    cluster.begin(&puppet, &[Step::Sleep(SLEEP_MS), fetch("POST", "pay")]);
    cluster.drain();
    cluster.command(&Command::Restored { mark: 7 }).unwrap();
    cluster.pass_time(SLEEP_MS);
    let is_open = |cluster: &mut Cluster, number| {
        crank_kernel::CutEnd::open_trades(&cluster.counted_cut(number).0).next().is_some()
    };
    assert!(is_open(&mut cluster, 1));
    cluster.resolve_accepting_repeat(&incident(&cluster, "/pay").unwrap(), Remedy::Retry);
    assert!(incident(&cluster, "this kernel withholds").is_some() && !is_open(&mut cluster, 2));
}
