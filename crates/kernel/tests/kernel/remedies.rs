//! Dead letters and stalled tasks can be seen to their end.

use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Answer, Code, Command, Incident, Invocation, KernelId, Outcome, Query, Remedy, RequestState,
};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, actor, encode};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

/// Fails by overflow while the puppet's count is above zero, and otherwise leaves it one lower.
fn fragile() -> Vec<Step> {
    vec![Add(i64::MAX), Add(-i64::MAX), Add(-1)]
}

fn perform(id: &str, script: &[Step]) -> Invocation {
    let actor = actor(&format!("puppet/{id}"));
    Invocation { actor, method: "perform".into(), argument: encode(&script) }
}

/// A call as an operator makes it, who has copied it from the list.
pub fn copied(call: &Invocation) -> Remedy {
    let mut text = Vec::new();
    crank_json::write_json(&mut text, &call.argument).unwrap();
    let argument = crank_json::Argument::parse(&text).unwrap().0;
    assert_ne!(argument, call.argument);
    Remedy::Call(Invocation { argument, ..call.clone() })
}

fn only(cluster: &mut Cluster, kernel: usize) -> Incident {
    cluster.drain();
    let [incident] = cluster.incidents(kernel).try_into().unwrap();
    incident
}

#[test]
fn a_dead_letter_is_retried_in_its_senders_name_until_it_is_delivered_once() {
    let (mut cluster, [a, b, _]) = stage(Stormy, 3);
    cluster.tell(&b, &[Add(1)]);
    cluster.tell(&a, &[Send(b.clone(), fragile())]);
    let letter = only(&mut cluster, 1);
    assert_eq!(letter.sender, Some(actor(&format!("puppet/{a}"))));

    assert_eq!(cluster.resolve(&letter, Remedy::Retry), Fate::Done);
    let [repair] = only(&mut cluster, 1).repairs.try_into().unwrap();
    assert!(
        matches!(repair.outcome, Some(Outcome::Failed(_) | Outcome::Compensated(_)))
            && repair.principal == "olga"
    );

    cluster.tell(&b, &[Add(-1)]);
    let retry = Command::Resolve {
        incident: letter.number,
        key: 7,
        remedy: Remedy::Retry,
        accept_repeat: false,
    };
    for _copy in 0..2 {
        assert_eq!(cluster.direct(1, retry.clone()), Fate::Done);
        cluster.drain();
    }
    assert_eq!((cluster.count(&b), cluster.incidents(1)), (-1, vec![]));
    assert_eq!(cluster.resolve(&letter, Remedy::Retry).refusal().code, Code::UnknownIncident);
    cluster.assert_replays(1);
}

#[test]
fn a_dead_letter_cannot_be_discarded_while_its_retry_waits() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    cluster.tell(&a, &[Send(b.clone(), fragile())]);
    let letter = only(&mut cluster, 1);
    cluster.pull(&format!("puppet/{b}"), Command::Pause);
    assert_eq!(cluster.resolve(&letter, Remedy::Retry), Fate::Done);
    assert_eq!(cluster.resolve(&letter, Remedy::Discard).refusal().code, Code::Conflict);
    cluster.pull(&format!("puppet/{b}"), Command::Resume);
    assert_eq!(only(&mut cluster, 1).repairs.len(), 1);
    assert_eq!(cluster.resolve(&letter, Remedy::Discard), Fate::Done);
}

#[test]
fn a_timers_dead_letter_is_retried_with_a_timers_rights() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), Remind, Sleep(10)]);
    let letter = only(&mut cluster, 0);
    cluster.tell(&a, &[Add(-1)]);
    assert_eq!(cluster.resolve(&letter, Remedy::Retry), Fate::Done);
    cluster.drain();
    assert_eq!((cluster.count(&a), cluster.incidents(0)), (-1, vec![]));
    cluster.assert_replays(1);
}

#[test]
fn a_repairs_key_outlasts_its_entry_in_the_logbook() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[Add(1), Sleep(1), Panic]).stall();
    let (incident, remedy) = (only(&mut cluster, 0).number, Remedy::Call(perform(&b, &[Add(100)])));
    let refund = Command::Resolve { incident, key: 7, remedy, accept_repeat: false };
    assert_eq!(cluster.direct(0, refund.clone()), Fate::Done);
    (0..1_000).for_each(|_| cluster.pull(&format!("puppet/{a}"), |it| Command::LimitVat(it, None)));
    assert_eq!(cluster.direct(0, refund), Fate::Done);
    cluster.drain();
    assert_eq!(cluster.count(&b), 100);
}

/// A call that brings this undo back.
fn undo_at(id: &str, undo: Vec<Step>) -> Step {
    Call(id.into(), vec![Undoable(0, undo)])
}

#[test]
fn an_undo_that_was_made_by_hand_is_not_made_again_by_a_retry() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let undo = [fragile(), vec![Remark { words: 1, by: 2 }]].concat();
    cluster.perform(&a, &[undo_at(&b, undo), Sleep(1), Panic]).stall();
    let task = only(&mut cluster, 0);
    cluster.tell(&b, &[Add(-1)]);
    assert_eq!(cluster.resolve(&task, copied(&task.failed_undos[0])), Fate::Done);
    assert_eq!((only(&mut cluster, 0).failed_undos, cluster.count(&b)), (vec![], -1));
}

#[test]
fn a_retry_that_came_too_early_does_not_end_the_repair_of_many_undos() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let script = [vec![undo_at(&b, fragile()); 120], vec![Sleep(1), Panic]].concat();
    cluster.perform(&a, &script).stall();
    let task = only(&mut cluster, 0);
    assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
    cluster.drain();
    cluster.tell(&b, &[Add(-1)]);
    assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
    assert_eq!((only(&mut cluster, 0).failed_undos, cluster.count(&b)), (vec![], -120));
    assert_eq!(cluster.resolve(&task, Remedy::Call(perform(&b, &[Add(1)]))), Fate::Done);
}

#[test]
fn the_undo_of_a_call_that_stalled_or_failed_is_sent_neither_at_once_nor_by_a_retry() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let saga = Saga(vec![
        (b.clone(), vec![Undoable(0, fragile())]),
        (c.clone(), vec![Emit("half done".into()), Sleep(1), Book(1), Panic]),
        (c.clone(), vec![Book(10), Refuse]),
    ]);
    cluster.perform(&a, &[saga]).stall();
    let task = only(&mut cluster, 0);
    assert_eq!(task.undos, [perform(&b, &fragile())]);
    assert_eq!(task.failed_undos, [perform(&b, &fragile())]);

    cluster.tell(&b, &[Add(-1)]);
    assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
    assert_eq!(only(&mut cluster, 0).failed_undos, []);
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [-1, 0]);
}

#[test]
fn a_retry_makes_only_the_undo_calls_that_failed_and_one_repair_runs_at_a_time() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let undos = [undo_at(&b, fragile()), undo_at(&c, vec![Add(-1)]), Sleep(1), Panic];
    cluster.perform(&a, &undos).stall();
    let task = only(&mut cluster, 0);
    assert_eq!(task.failed_undos, [perform(&b, &fragile())]);

    cluster.tell(&b, &[Add(-1)]);
    cluster.pull(&format!("puppet/{b}"), Command::Pause);
    assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
    assert_eq!(cluster.resolve(&task, Remedy::Retry).refusal().code, Code::Conflict);
    cluster.pull(&format!("puppet/{b}"), Command::Resume);
    assert_eq!(only(&mut cluster, 0).failed_undos, []);
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [-1, -1]);

    assert_eq!(cluster.resolve(&task, Remedy::Retry).refusal().code, Code::Conflict);
    assert_eq!(cluster.resolve(&task, Remedy::Discard), Fate::Done);
    assert_eq!(cluster.incidents(0), []);
    cluster.assert_replays(1);
}

/// Adds 100, and then stalls if the bank's count is above zero.
fn refund(bank: &str) -> Vec<Step> {
    vec![Add(100), Call(bank.into(), fragile())]
}

#[test]
fn an_undo_that_stalled_is_not_made_again() {
    for stalls_at_once in [true, false] {
        let (mut cluster, [a, b, bank]) = stage(Calm, 0);
        cluster.tell(&bank, &[Add(1)]);
        cluster.tell(&b, &[Add((!stalls_at_once).into())]);
        let undo = [vec![Add(i64::MAX), Add(-i64::MAX)], refund(&bank)].concat();
        cluster.perform(&a, &[undo_at(&b, undo), Sleep(1), Refuse]).stall();
        let task = only(&mut cluster, 0);
        if !stalls_at_once {
            cluster.tell(&b, &[Add(-1)]);
            assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
        }
        assert_eq!(only(&mut cluster, 0).failed_undos, []);
        assert_eq!(cluster.resolve(&task, Remedy::Retry).refusal().code, Code::Conflict);
        assert_eq!(only(&mut cluster, 1).invocation.unwrap().actor, perform(&b, &[]).actor);
        assert_eq!(cluster.count(&b), 100);
    }
}

#[test]
fn a_dead_letter_whose_retry_stalled_is_not_delivered_again() {
    let (mut cluster, [a, b, bank]) = stage(Calm, 0);
    [&b, &bank].into_iter().for_each(|id| drop(cluster.tell(id, &[Add(1)])));
    cluster.tell(&a, &[Send(b.clone(), [fragile(), refund(&bank)].concat())]);
    let letter = only(&mut cluster, 1);
    cluster.tell(&b, &[Add(-1)]);
    assert_eq!(cluster.resolve(&letter, Remedy::Retry), Fate::Done);
    cluster.drain();
    assert_eq!(cluster.count(&b), 99);

    cluster.tell(&b, &[Add(-99)]);
    assert_eq!(cluster.resolve(&letter, Remedy::Retry).refusal().code, Code::Conflict);
    assert_eq!(cluster.resolve(&letter, Remedy::Discard), Fate::Done);
    assert_eq!(only(&mut cluster, 1).repairs, [], "the stalled task stays");
    assert_eq!(cluster.count(&b), 0);
}

#[test]
fn an_operator_finishes_a_stalled_tasks_work_and_gives_its_request_a_final_outcome() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let half = [Call(b.clone(), vec![Add(-5)]), Panic, Call(c.clone(), vec![Add(5)])];
    let request = cluster.request(&format!("puppet/{a}"), "perform", encode(&half));
    let first = cluster.send(request.clone());
    first.stall();
    let task = only(&mut cluster, 0);

    let confide = Invocation { method: "confide".into(), ..perform(&c, &[]) };
    assert_eq!(cluster.resolve(&task, Remedy::Call(confide)).refusal().code, Code::Forbidden);
    cluster.resolve(&task, Remedy::Call(perform(&c, &[Add(5), Caller])));
    let heard = Outcome::Returned(encode(&[format!("puppet/{a}")]));
    assert_eq!(only(&mut cluster, 0).repairs[0].outcome, Some(heard));
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [-5, 5]);

    let outcome = Outcome::Returned(encode(&"settled by hand"));
    assert_eq!(cluster.resolve(&task, Remedy::Decide(outcome.clone())), Fate::Done);
    let receipt = cluster.members[0].log.last().map(|(_, end)| (end.batch, end.hash)).unwrap();
    assert_eq!(cluster.send(request), first, "a key always gets its first answer");

    cluster.time.0 += 86_400_000;
    cluster.tell(&a, &[]);
    let ask = |who: &str| cluster.query(0, &Query::Request(task.request.unwrap(), who.into()));
    let Answer::Request(RequestState::Finished(end)) = ask("exchange") else { panic!("forgotten") };
    assert_eq!((end.outcome, (end.batch, end.hash)), (outcome, receipt));
    assert_eq!(ask("mallory"), Answer::Request(RequestState::Absent));
    cluster.assert_replays(1);
}

#[test]
fn only_a_task_that_a_request_heard_of_can_be_given_an_outcome() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&a, &[Send(b.clone(), vec![Add(1), Sleep(1), Panic])]);
    cluster.drain();
    cluster.pass_time(10);
    let task = only(&mut cluster, 1);
    let failed = Outcome::Failed(Failure::new(FailureKind::Error, "undone by hand"));
    assert_eq!(cluster.resolve(&task, Remedy::Decide(failed)).refusal().code, Code::Conflict);
    assert_eq!(only(&mut cluster, 1), task);
}

/// A vat is parked, since its messages for a kernel that is down pile up. An operator then retries one
/// of its incidents. Returns what becomes of a later request to an unrelated vat.
fn retry_for_a_parked_vat() -> (Cluster, Fate) {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let bystander = cluster.id_on(0, "puppet", "bystander");
    cluster.perform(&a, &[undo_at(&b, vec![Refuse]), Sleep(1), Panic]).stall();
    cluster.drain();
    let [task] = cluster.incidents(0).try_into().unwrap();
    let mut quotas = cluster.standing(0).quotas;
    (quotas.runaway_backlog, quotas.window_messages) = (100, 10);
    cluster.direct(0, Command::SetQuotas(quotas.into()));
    cluster.network.cut_off = Some(KernelId(1));
    cluster.tell(&a, &vec![Send(b, vec![Add(1)]); 200]);
    assert_eq!(cluster.resolve(&task, Remedy::Retry), Fate::Done);
    (0..6).for_each(|_| cluster.step());
    cluster.tell(&bystander, &[Add(1)]);
    cluster.network.cut_off = None;
    cluster.drain();
    let fate = cluster.perform(&bystander, &[Add(1)]);
    (cluster, fate)
}

#[test]
fn a_repair_parks_no_other_vat() {
    retry_for_a_parked_vat().1.bytes();
}

#[test]
fn a_kernel_that_is_restored_after_a_repair_runs_like_one_that_never_stopped() {
    retry_for_a_parked_vat().0.assert_replays(1);
}
