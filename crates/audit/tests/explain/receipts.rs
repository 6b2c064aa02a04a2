//! Answers that clients were given, held against the history.

use std::sync::atomic::Ordering::Relaxed;

use crank_audit::{Json, Options, Receipt};
use crank_kernel::{
    Answer, Command, Finished, Input, Notice, Outcome, Query, Remedy, RequestState, Settings,
};
use probe_actors::Step::{Add, Call, Panic};

use crate::cluster::encode;
use crate::network::Weather;
use crate::puppets::stage;
use crate::record::{Record, tangle};

/// An answer as a client gets it. `rest` is its `result` or its `outcome`.
fn receipt(Finished { request, batch, hash, .. }: &Finished, rest: &str) -> Receipt {
    let kernel = request.kernel;
    let answer = format!(
        r#"{{"request": "{request}", "kernel": {kernel}, "batch": {batch}, "hash": "{hash}", {rest}}}"#
    );
    serde_json::from_str(&answer).unwrap()
}

/// A history in which an operator gave a stalled request a result, and what its client then heard.
fn decided(result: &[u8]) -> (Record, Finished) {
    let (mut cluster, [a, b, _]) = stage(Weather::Calm, 0);
    cluster.perform(&a, &[Call(b, vec![Add(1)]), Panic]).stall();
    let Answer::Stalled(stalled) = cluster.query(0, &Query::Stalled { after: 0 }) else { panic!() };
    let remedy = Remedy::Decide(Outcome::Returned(result.to_vec().into()));
    let decide =
        Command::Resolve { incident: stalled[0].number, key: 1, remedy, accept_repeat: false };
    cluster.submit_to(0, Input::Command(decide));
    cluster.drain();
    let ask = Query::Request(stalled[0].request.unwrap(), "exchange".into());
    let Answer::Request(RequestState::Finished(end)) = cluster.query(0, &ask) else { panic!() };
    (Record::of(&cluster), end)
}

#[test]
fn the_outcome_that_an_operator_gave_to_a_stalled_request_is_borne_out() {
    let (record, end) = decided(&encode(&"settled by hand"));
    let receipts = [r#""result": "settled by hand""#, r#""outcome": "stalled""#];
    let checked = record.auditor(1).check_receipts(&receipts.map(|it| receipt(&end, it)));
    assert!(matches!(checked[..], [Ok(_), Err(_)]), "{checked:?}");
}

#[test]
fn a_trace_has_the_outcome_that_an_operator_gave() {
    let (record, end) = decided(&encode(&"settled by hand"));
    let trace = record.auditor(1).trace(crank_audit::Subject::Request(end.request), 100).unwrap();
    assert!(matches!(trace.outcome, Some(crank_audit::OutcomeView::Returned { .. })), "{trace:?}");
}

#[test]
fn every_digit_of_a_result_counts_but_not_how_it_is_laid_out() {
    // {"b": 1.5, "a": [2 ** 64]}, the latter as a big integer.
    let cbor = b"\xa2\x61b\xf9\x3e\x00\x61a\x81\xc2\x49\x01\0\0\0\0\0\0\0\0";
    let (record, end) = decided(cbor);
    let receipts = [
        r#""result": {"a": [ 18446744073709551616 ], "\u0062": 15e-1}"#,
        r#""result": {"b":1.5,"a":[18446744073709551617]}"#,
        r#""result": {"b":1.5}"#,
        r#""result": null"#,
    ];
    let checked = record.auditor(1).check_receipts(&receipts.map(|it| receipt(&end, it)));
    assert!(matches!(checked[..], [Ok(_), Err(_), Err(_), Err(_)]), "{checked:?}");
}

#[test]
fn a_result_that_json_cannot_hold_is_compared_by_its_bytes() {
    // {[1, 2]: 3}
    let (record, end) = decided(b"\xa1\x82\x01\x02\x03");
    let receipts = [
        r#""result": null, "result_cbor": "a182010203""#,
        r#""result": null, "result_cbor": "a182010204""#,
        r#""result": 7, "result_cbor": "a182010203""#,
        r#""result_cbor": "a182010204""#,
        r#""result": null"#,
    ];
    let checked = record.auditor(1).check_receipts(&receipts.map(|it| receipt(&end, it)));
    assert!(matches!(checked[..], [Ok(_), Err(_), Err(_), Err(_), Err(_)]), "{checked:?}");
}

#[test]
fn receipts_cost_a_replay_no_batch_and_no_restore_and_are_all_checked_however_little_it_runs() {
    let cluster = tangle(&Settings::new(3), Weather::Stormy, 2);
    let mut receipts = Vec::new();
    for notice in cluster.outputs().flat_map(|outputs| &outputs.notices) {
        if let Notice::Finished(end @ Finished { outcome: Outcome::Returned(result), .. }) = notice
        {
            receipts.push(receipt(end, &format!(r#""result": {}"#, Json::of(result))));
            receipts.push(receipt(end, r#""outcome": "failed""#));
        }
    }
    assert!(receipts.len() > 20, "{}", receipts.len());
    let assert_true_and_false = |checked: Vec<Result<(), _>>| {
        assert_eq!(checked.len(), receipts.len());
        assert!(checked.chunks(2).all(|it| matches!(it, [Ok(()), Err(_)])), "{checked:?}");
    };
    let whole = Options { from_start: true, ..Options::default() };
    let cost = |receipts| {
        let record = Record::of(&cluster);
        assert!(record.auditor(1).replay_against(&whole, receipts).0.ok);
        (record.progress.done(), record.restores.load(Relaxed))
    };
    assert_eq!(cost(&receipts), cost(&[]));

    let record = Record::of(&cluster);
    assert_true_and_false(record.auditor(1).check_receipts(&receipts));
    assert!(record.progress.done() <= cost(&[]).0, "no batch is run twice");
    for options in [whole, Options::default()] {
        assert_true_and_false(record.auditor(8).replay_against(&options, &receipts).1);
    }
}
