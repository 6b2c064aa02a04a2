//! A fix differs from the faulty module in the deliveries that the fault touched, and in no others.

use crank_audit::{Period, Subject};
use crank_kernel::{BatchIndex, Candidate};
use serde_json::json;

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather;
use crate::record::Record;

#[test]
fn a_fix_differs_only_where_the_fault_struck_even_in_tasks_that_outlast_a_leg() {
    let mut cluster = Cluster::new(3, &["tidewater-faulty"], Weather::Stormy, 1);
    for firm in ["firm/a", "firm/b"] {
        cluster.call(firm, "open", &json!({"cash": 100_000, "holdings": {"ACME": 1000}})).bytes();
    }
    for number in 0..10 {
        let terms = json!({"buyer": "a", "seller": "b", "symbol": "ACME"});
        cluster.call(&format!("contract/x-c{number}"), "open", &terms).bytes();
    }
    for trade in 0..50 {
        let contract = format!("contract/x-c{}", trade % 10);
        cluster.start(&contract, "settle", &json!({"qty": 2, "price": 10}));
        (0..9).for_each(|_| cluster.step());
    }
    cluster.drain();
    let record = Record::of(&cluster);
    let load = |app| Candidate::load(&SANDBOX, &crank_forge::app(app)).unwrap();
    let (fix, faulty) = (load("tidewater-five"), load("tidewater-faulty"));

    let alone = record.auditor(1).what_if(&fix, None, Period::default(), 3).unwrap();
    assert_eq!((alone.different, alone.skipped, alone.differences.len()), (5, 0, 3));
    assert!(alone.same >= 50 * 5 - 5);
    let first = serde_json::to_value(&alone.differences[0]).unwrap();
    let trace = record.auditor(1).trace(Subject::Delivery(alone.differences[0].delivery.id), 1);
    let root = serde_json::to_value(&trace.unwrap().deliveries[0]).unwrap();
    assert_eq!(root["handler"]["actor"], "contract/x-c7");
    let cash = |who: &str| {
        let write = first[who]["writes"].as_array().unwrap().iter().find(|it| it["key"] == "cash");
        write.unwrap()["after"]["owned"].as_u64().unwrap()
    };
    assert_eq!(cash("recorded"), cash("candidate") + 1);

    let shared = record.auditor(64).what_if(&fix, None, Period::default(), 3).unwrap();
    assert_eq!((shared.different, shared.same, shared.skipped), (5, alone.same, 0));
    assert_eq!(shared.differences[0].delivery.id, alone.differences[0].delivery.id);

    let period = Period { after: BatchIndex(77), until: Some(BatchIndex(123)) };
    let part = record.auditor(2).what_if(&faulty, None, period, 3).unwrap();
    assert!(part.different == 0 && part.skipped > 0 && part.same < alone.same / 2, "{part:?}");
}

/// Trades between two firms with thin funds, from contracts on all kernels, many at a time.
///
/// If the firms are apart, a part serves one call. Otherwise it may serve both.
fn transactions(weather: Weather, seed: u64, are_apart: bool) -> Record {
    let mut cluster = Cluster::new(3, &["tidewater"], weather, seed);
    let b = &*if are_apart { cluster.id_on(2, "firm", "b") } else { "b".to_owned() };
    for firm in ["firm/a", &format!("firm/{b}")] {
        cluster.call(firm, "open", &json!({"cash": 100, "holdings": {"ACME": 1000}})).bytes();
    }
    for number in 0..10 {
        let (buyer, seller) = if number % 3 == 0 { (b, "a") } else { ("a", b) };
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
        cluster.call(&format!("contract/x{number}-c"), "open", &terms).bytes();
    }
    for trade in 0..100 {
        let contract = format!("contract/x{}-c", trade % 10);
        cluster.start(&contract, "settle", &json!({"qty": 2, "price": 10}));
        if trade == 70 {
            cluster.start("firm/a", "split", &json!(null));
        }
        (0..trade % 4).for_each(|_| cluster.step());
    }
    cluster.drain();
    Record::of(&cluster)
}

#[test]
fn the_same_code_in_another_module_plays_every_part_of_every_transaction_alike() {
    let with_a_custom_section = [&crank_forge::app("tidewater")[..], b"\0\x06\x01nabcd"].concat();
    let candidate = Candidate::load(&SANDBOX, &with_a_custom_section).unwrap();
    for (weather, seed) in [(Weather::Calm, 1), (Weather::Stormy, 2), (Weather::Stormy, 3)] {
        let record = transactions(weather, seed, false);
        let tried = record.auditor(1).what_if(&candidate, None, Period::default(), 3).unwrap();
        assert_eq!((tried.different, tried.skipped), (0, 0), "{tried:?}");
        // There are 113 requests, and most trades have a part on another kernel.
        assert!(tried.same > 170, "{tried:?}");
    }
}

#[test]
fn a_difference_is_found_where_only_a_part_of_a_transaction_runs() {
    let mut module = crank_forge::app("tidewater").to_vec();
    let (words, other) = (b" is short of ", b" is SHORT of ");
    let place = module.windows(words.len()).position(|it| it == words).unwrap();
    module[place..][..other.len()].copy_from_slice(other);
    let candidate = Candidate::load(&SANDBOX, &module).unwrap();
    let record = transactions(Weather::Calm, 1, true);
    let tried = record.auditor(1).what_if(&candidate, None, Period::default(), 1000).unwrap();
    let differences = serde_json::to_value(&tried.differences).unwrap();
    let is_in_a_part = |it: &serde_json::Value| {
        let reply = &it["candidate"]["outcome"]["result"];
        reply.as_str().is_some_and(|it| it.contains("SHORT"))
    };
    assert!(differences.as_array().unwrap().iter().any(is_in_a_part), "{differences}");
}

#[test]
fn a_call_of_a_method_that_only_the_candidate_has_is_not_passed() {
    let mut deployed = crank_forge::app("probe").to_vec();
    for place in Vec::from_iter(memchr::memmem::find_iter(&deployed, "start")) {
        deployed[place..][..5].copy_from_slice(b"begin");
    }
    let mut cluster = Cluster::new(1, &[], Weather::Calm, 0);
    cluster.deploy(&deployed).unwrap();
    let candidate = Candidate::load(&SANDBOX, &crank_forge::app("probe")).unwrap();
    for (method, skipped) in [("nothing", 0), ("start", 1)] {
        cluster.tell("a", &[probe_actors::Step::Blind("gossip".into(), method.into())]);
        let record = Record::of(&cluster);
        let tried = record.auditor(1).what_if(&candidate, None, Period::default(), 3).unwrap();
        assert_eq!((tried.different, tried.skipped), (0, skipped), "{tried:?}");
    }
}

#[test]
fn a_long_transaction_is_tried_though_others_have_come_to_an_actor_that_it_has_passed() {
    let candidate = Candidate::load(&SANDBOX, &crank_forge::app("deals")).unwrap();
    for home in [0, 1] {
        let mut cluster = Cluster::new(3, &["deals"], Weather::Calm, 0);
        let [desk, busy, far, other] = [(0, "desk"), (home, "busy"), (1, "far"), (2, "other")]
            .map(|it| cluster.id_on(it.0, "firm", it.1));
        for id in [&desk, &busy, &far, &other] {
            cluster.call(&format!("firm/{id}"), "open", &100).bytes();
        }
        let emit = json!({"Call": [busy, [{"Emit": "news"}]]});
        let script = [vec![emit.clone()], vec![json!({"Call": [far, []]}); 100]].concat();
        let long = cluster.start(&format!("firm/{desk}"), "run", &script);
        let before = cluster.deliveries();
        while cluster.deliveries() < before + 80 {
            cluster.step();
        }
        assert!(cluster.fate(long).is_open());
        while cluster.fate(long).is_open() {
            cluster.call(&format!("firm/{other}"), "run", &[&emit]).bytes();
        }
        cluster.fate(long).bytes();
        let record = Record::of(&cluster);
        let tried = record.auditor(1).what_if(&candidate, None, Period::default(), 3).unwrap();
        assert_eq!((tried.different, tried.skipped), (0, 0), "on {home}: {tried:?}");
    }
}

#[test]
fn a_transaction_that_becomes_long_with_its_last_reply_does_the_same() {
    let mut cluster = Cluster::new(2, &["deals"], Weather::Calm, 0);
    let [desk, far] = [(0, "desk"), (1, "far")].map(|it| cluster.id_on(it.0, "firm", it.1));
    for id in [&desk, &far] {
        cluster.call(&format!("firm/{id}"), "open", &100).bytes();
    }
    for count in 1..40 {
        let script = [vec![json!({"Apply": 7})], vec![json!({"Call": [far, []]}); count]].concat();
        cluster.call(&format!("firm/{desk}"), "run", &script).bytes();
    }
    let candidate = Candidate::load(&SANDBOX, &crank_forge::app("deals")).unwrap();
    let tried = Record::of(&cluster).auditor(1).what_if(&candidate, None, Period::default(), 1);
    let tried = tried.unwrap();
    assert_eq!((tried.different, tried.skipped), (0, 0), "{tried:?}");
}

#[test]
fn whether_calls_are_taken_back_is_compared_wherever_they_ran() {
    let mut module = crank_forge::app("deals").to_vec();
    let place = memchr::memmem::find(&module, b"only a quote").unwrap();
    module[place..][..4].copy_from_slice(b"ONLY");
    let candidate = Candidate::load(&SANDBOX, &module).unwrap();
    for (home, word) in
        [0, 1].map(|it| ["only a quote", "ONLY a quote"].map(|word| (it, word))).concat()
    {
        let mut cluster = Cluster::new(2, &["deals"], Weather::Calm, 0);
        let [desk, payer] =
            [(0, "desk"), (home, "payer")].map(|it| cluster.id_on(it.0, "firm", it.1));
        for id in [&desk, &payer] {
            cluster.call(&format!("firm/{id}"), "open", &100).bytes();
        }
        let script = json!([{"Call": [payer, [{"Apply": -10}]]}]);
        for word in [word, "neither takes this back"] {
            cluster.call(&format!("firm/{desk}"), "quote", &(&script, word)).bytes();
        }
        let record = Record::of(&cluster);
        let tried = record.auditor(1).what_if(&candidate, None, Period::default(), 3).unwrap();
        assert_eq!((tried.different, tried.skipped), (1, 0), "{word} on {home}: {tried:?}");
    }
}
