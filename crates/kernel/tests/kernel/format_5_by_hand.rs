//! What no recorded story of format 5 has: a call that waits for room, and a request in doubt. Each is written into the last
//! records of a story, in the old layouts.

use bytes::Bytes;
use crank_abi::{CallId, HttpAnswer, HttpResponse};
use crank_format_5::id::Origin;
use crank_format_5::message::Waiter;
use crank_format_5::outside::{Fetch, Turn};
use crank_format_5::recovery::{Doubt, Eras};
use crank_format_5::section;
use crank_format_5::task::Task;
use crank_kernel::{Answer, Fetched, Input, Query};
use serde::Serialize;

use crate::cluster::{actor, encode};
use crate::recording::{Moment, Recording};

fn stored(value: &impl Serialize) -> Bytes {
    postcard::to_allocvec(value).unwrap().into()
}

/// The kernel of the story's first clerk, and whom each of its tasks runs for.
fn clerks_tasks(moment: &Moment<'_>) -> (usize, Vec<Origin>) {
    let kernel = moment.convert(&[]).unwrap().home(&actor("clerk/a"));
    let tasks = moment.records[kernel].iter().filter(|(key, _)| key[0] == section::TASKS);
    (kernel, tasks.map(|(_, it)| postcard::from_bytes::<Task<'_>>(it).unwrap().origin).collect())
}

#[test]
fn a_call_that_waited_for_room_leaves_under_its_key_and_is_answered() {
    let recording = Recording::read("relics");
    let mut moment = recording.end();
    let (kernel, origins) = clerks_tasks(&moment);
    let records = &mut moment.records[kernel];
    let open = records.keys().find(|key| key[0] == section::FETCHES).unwrap().clone();
    let call = records.remove(&open).unwrap();
    let turn = Turn { is_ordinary: true, size: 10, number: 1 };
    let waiting = [stored(&origins[0]), call.clone()].concat();
    records.insert(stored(&(section::WAITING_FETCHES, turn)), waiting.into());
    // It waits behind a call whose task has ended.
    let ahead = Fetch {
        key: [7; 16],
        waiter: Waiter::Task(u64::MAX, CallId(0), [0; 4]),
        ..postcard::from_bytes(postcard::from_bytes(&call).unwrap()).unwrap()
    };
    records.insert(stored(&(section::FETCHES, ahead.key)), stored(&stored(&ahead)));

    let cluster = &mut moment.convert(&[]).unwrap();
    for (key, body) in [(&ahead.key[..], "for nobody"), (&open[1..], "paid")] {
        let Answer::Fetches(calls) = cluster.query(kernel, &Query::Fetches) else { panic!() };
        assert_eq!(Vec::from_iter(calls.iter().map(|it| it.key.0)), [key]);
        let response = HttpResponse { status: 200, headers: Vec::new(), body: body.into() };
        let (key, answer) = (calls[0].key, encode(&HttpAnswer::Response(response)));
        cluster.submit_to(kernel, Input::Fetched(Box::new(Fetched { key, answer, effects: true })));
        cluster.drain();
    }
    assert_eq!(moment.call("fetch").outcome(cluster).result::<String>(), "paid");
}

#[test]
fn a_request_that_was_in_doubt_is_listed_when_it_answers_unless_it_already_was() {
    let recording = Recording::read("relics");
    for is_listed in [false, true] {
        let mut moment = recording.end();
        let (kernel, origins) = clerks_tasks(&moment);
        let record = moment.records[kernel].get_mut(&[section::ERAS][..]).unwrap();
        let mut eras: Eras<'_> = postcard::from_bytes(record).unwrap();
        let doubt = Doubt { is_passed_on: false, may_be_answered: true, is_listed };
        eras.doubts = origins.iter().map(|origin| (origin.account, doubt)).collect();
        *record = stored(&eras);

        let cluster = &mut moment.convert(&[]).unwrap();
        cluster.pass_time(3_600_000);
        moment.call("write later").outcome(cluster).bytes();
        let incidents = cluster.incidents(kernel);
        let listed = incidents.iter().any(|it| it.failure.message.contains("another answer"));
        assert_eq!(listed, !is_listed, "{incidents:?}");
    }
}
