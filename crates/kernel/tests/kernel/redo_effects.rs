//! A recovery judges a request by all that it did, and lists whatever has come out otherwise.

use crank_abi::FailureKind;
use crank_kernel::{Invocation, Outcome, Remedy, RequestId};
use crank_redo::{ClientRecord, Difference, Error, Report};
use probe_actors::Step::*;
use serde_json::json;

use crate::cluster::{Cluster, Ticket, actor, encode};
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::progress::Stage;
use crate::recovery::Logs;
use crate::redone::{lose_from_here, puppets};
use crate::transfers::Market;

fn id_of(cluster: &mut Cluster, ticket: Ticket) -> RequestId {
    let Fate::Finished(finished) = cluster.wait(ticket) else { panic!("it is refused") };
    cluster.drain();
    finished.request
}

fn revoked(report: &Report) -> Vec<RequestId> {
    let is_revoked =
        |it: &Outcome| matches!(it, Outcome::Failed(why) if why.kind == FailureKind::Revoked);
    assert!(report.changed.iter().all(|it| it.after.iter().any(is_revoked)), "{report:?}");
    report.changed.iter().map(|it| it.request).collect()
}

fn differing(report: &Report) -> Vec<(Option<RequestId>, Difference)> {
    report.differing.iter().map(|it| (it.request, it.difference)).collect()
}

#[test]
fn a_request_is_taken_back_whole_if_a_step_has_read_what_a_lost_one_wrote() {
    let (mut cluster, names) = puppets();
    let (survive, [near, far]) = (lose_from_here(&mut cluster, &names), &names);
    cluster.tell(near, &[Add(10)]);
    // Its answer is empty, and only the reply that its message's handler gets shows the difference.
    let later = vec![Call(near.clone(), vec![Count]), Add(2)];
    let ticket = cluster.begin(far, &[Add(1), Send(far.clone(), later)]);
    let request = id_of(&mut cluster, ticket);
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert_eq!((revoked(&report), cluster.count(far), after.count(far)), (vec![request], 3, 0));
}

#[test]
fn one_that_only_stores_another_value_stands_and_is_listed() {
    let (mut cluster, [near, far]) = puppets();
    let survive = cluster.members[0].log.len();
    cluster.tell(&near, &[Call(far.clone(), vec![Add(10)])]);
    let ticket = cluster.begin(&far, &[Add(1)]);
    let request = id_of(&mut cluster, ticket);
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert_eq!(
        (revoked(&report), differing(&report)),
        (vec![], vec![(Some(request), Difference::Stored)])
    );
    assert_eq!(after.count(&far), 1);
}

#[test]
fn a_lost_delivery_that_is_now_a_dead_letter_is_listed() {
    let mut stage = Stage::new();
    let [lost, gone, sender] = [0, 0, 1].map(|kernel| stage.cell(kernel));
    let survive = stage.cluster.members[0].log.len();
    stage.start(&gone, "destroy");
    stage.cluster.drain();
    let ticket = stage.start(&sender, &format!("send {lost} {{ open {gone} }}"));
    let request = id_of(&mut stage.cluster, ticket);
    assert!(stage.cluster.incidents(0).is_empty());
    let (after, report) = Logs::losing(&stage.cluster, survive).recover();
    assert_eq!(
        (differing(&report), after.incidents(0).len()),
        (vec![(Some(request), Difference::Incident)], 1)
    );
}

#[test]
fn what_a_failed_workflow_has_kept_stands() {
    let (mut cluster, names) = puppets();
    let (survive, other) = (lose_from_here(&mut cluster, &names), cluster.id_on(1, "puppet", "q"));
    cluster.perform(&names[1], &[Kept(vec![Add(7)]), Call(other, vec![Refuse])]).failure();
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert!(report.changed.is_empty() && report.differing.is_empty(), "{report:?}");
    assert_eq!(after.count(&names[1]), 7);
}

#[test]
fn a_request_whose_call_outside_was_made_in_a_lost_batch_waits_for_an_operator() {
    let (mut cluster, names) = puppets();
    let (survive, [near, far]) = (lose_from_here(&mut cluster, &names), &names);
    let wire = vec![Fetch("POST".into(), "http://outside/pay".into(), 60_000)];
    let ticket = cluster.begin(far, &[Book(-100), Call(near.clone(), wire)]);
    cluster.drain();
    let call = crate::fetches::open(&cluster).remove(0);
    crate::fetches::answer(&mut cluster, &call, "paid");
    let request = id_of(&mut cluster, ticket);

    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert!(
        report.changed.iter().map(|it| (it.request, &it.after)).eq([(request, &None)]),
        "{report:?}"
    );
    assert!(report.unanswered.iter().map(|it| &it.line).eq(["POST http://outside/pay"]));
    assert!(after.incidents(0).iter().any(|it| it.failure.message.contains("/pay")));
    assert!(after.count(far) == -100 && crate::fetches::open(&after).is_empty());
}

#[test]
fn a_repair_and_the_close_after_it_are_redone_wherever_their_incident_was_opened() {
    for is_opened_before_cut in [true, false] {
        let (mut cluster, names) = puppets();
        let (payee, mut survive) = (cluster.id_on(1, "puppet", "q"), 0);
        if !is_opened_before_cut {
            survive = lose_from_here(&mut cluster, &names);
        }
        cluster.perform(&names[1], &[Add(-100), Call(payee.clone(), vec![Refuse])]).stall();
        if is_opened_before_cut {
            survive = lose_from_here(&mut cluster, &names);
        }
        let incident = cluster.incidents(1).remove(0);
        let (actor, argument) = (actor(&format!("puppet/{payee}")), encode(&[Add(100)]));
        let repair = Remedy::Call(Invocation { actor, method: "perform".into(), argument });
        for remedy in [repair, Remedy::Decide(Outcome::Returned(encode(&())))] {
            assert_eq!(cluster.resolve(&incident, remedy), Fate::Done);
            cluster.drain();
        }
        let (after, report) = Logs::losing(&cluster, survive).recover();
        assert!(report.commands.is_empty() && after.incidents(1).is_empty(), "{report:?}");
        assert_eq!([after.count(&names[1]), after.count(&payee)], [-100, 100]);
    }
}

#[test]
fn a_lost_transfer_is_named_by_its_legs() {
    let mut market = Market::new(3, Calm, 0);
    let survive = market.cluster.members[0].log.len();
    market.start(0, &[(1, 2, "cash", 30)], None, "answer");
    market.cluster.drain();
    let report = Logs::losing(&market.cluster, survive).recover().1;
    let calls = report.lost.iter().flat_map(|it| &it.calls);
    let mut legs = Vec::from_iter(calls.map(|it| (it.actor.id.clone(), it.argument.clone())));
    legs.sort();
    let leg = |shop: usize, cash: i64| (market.ids[shop].clone(), encode(&json!({"cash": cash})));
    assert_eq!(legs, [leg(1, -30), leg(2, 30)]);
}

#[test]
fn a_record_must_make_the_calls_that_other_kernels_have_seen() {
    let (mut cluster, [near, far]) = puppets();
    let survive = cluster.members[0].log.len();
    let script = |amount| encode(&[Call(far.clone(), vec![Add(amount)])]);
    let request = cluster.request(&format!("puppet/{near}"), "perform", script(5));
    let Fate::Finished(first) = cluster.send(request.clone()) else { panic!("it is refused") };
    let Outcome::Returned(result) = first.outcome else { panic!("it has failed") };
    let with = |argument: bytes::Bytes| {
        let (mut logs, mut request) = (Logs::losing(&cluster, survive), request.clone());
        request.change(|it| it.argument = argument);
        logs.3.push(ClientRecord {
            request,
            id: first.request,
            batch: first.batch,
            result: result.clone(),
        });
        logs
    };
    let (after, report) = with(script(5)).recover();
    assert_eq!((revoked(&report), after.count(&far)), (vec![], 5));
    let (after, report) = with(script(500)).recover();
    assert_eq!((revoked(&report), after.count(&far)), (vec![first.request], 0));
    let undecodable = crank_redo::recover(&with(encode(&())), &Default::default());
    assert!(matches!(undecodable, Err(Error::Record(id, _)) if id == first.request));
}
