//! Nothing passes an earlier message between two actors, whether they split or merge.

use crank_kernel::Outcome;
use deals_actors::Op::{self, *};
use deals_actors::Report;

use crate::cluster::Cluster;
use crate::deals::{firms, name, note};
use crate::fate::Fate;

/// So little that messages stay in their lanes for many batches.
const SMALL_BATCH_FUEL: u64 = 200_000;

fn split(cluster: &mut Cluster, firm: &str) {
    cluster.deal(firm, &[Split]);
    cluster.drain();
}

/// Enough messages to keep a lane busy for many batches, and then a credit of 1,000.
fn slow_credit(firm: &str) -> Vec<Op> {
    let mut script = vec![SendNear(firm.into(), vec![Apply(0)]); 600];
    script.push(SendNear(firm.into(), vec![Apply(1_000)]));
    script
}

#[test]
fn a_debit_follows_a_credit_across_a_split_or_a_merge() {
    let debits: [(_, fn(_, _) -> _); 4] =
        [("run", SendNear), ("run", Near), ("work", Near), ("work", WorkNear)];
    for (merges, (method, debit)) in
        [false, true].into_iter().flat_map(|it| debits.map(|debit| (it, debit)))
    {
        let (mut cluster, [account, payer]) = firms(2, [0, 1]);
        cluster.fuel = Some(SMALL_BATCH_FUEL);
        if merges {
            split(&mut cluster, &account);
        }
        let change =
            cluster.start(&name(&account), "work", &[Sleep(2), if merges { Merge } else { Split }]);
        cluster.deal(&payer, &slow_credit(&account));
        cluster.wait(change).bytes();
        cluster.run_for(3);
        cluster.call(&name(&payer), method, &[debit(account.clone(), vec![Apply(-1_100)])]).bytes();
        cluster.drain();
        cluster.assert_no_incidents();
        assert_eq!(cluster.combined::<u64>(&name(&account), "cash"), 0);
    }
}

#[test]
fn a_workflows_call_follows_the_message_that_it_has_just_sent() {
    let (mut cluster, [account, payer]) = firms(2, [0, 1]);
    cluster.fuel = Some(SMALL_BATCH_FUEL);
    split(&mut cluster, &account);
    let mut script = slow_credit(&account);
    script.push(Near(account.clone(), vec![Apply(-1_100)]));
    cluster.call(&name(&payer), "work", &script).bytes();
}

#[test]
fn calls_use_the_branch_again_once_the_messages_are_delivered() {
    for payers_kernel in [0, 1] {
        let (mut cluster, [account, payer]) = firms(2, [0, payers_kernel]);
        cluster.fuel = Some(SMALL_BATCH_FUEL);
        split(&mut cluster, &account);
        // Only the home has fields.
        let is_at_home = |cluster: &mut Cluster| {
            let script = [Near(account.clone(), vec![note("here")])];
            let ticket = cluster.begin_deal(&payer, &script);
            matches!(cluster.wait(ticket), Fate::Finished(it) if matches!(it.outcome, Outcome::Returned(_)))
        };
        assert!(!is_at_home(&mut cluster));
        cluster.deal(&payer, &slow_credit(&account));
        assert!(is_at_home(&mut cluster));
        assert!((0..100).any(|_| !is_at_home(&mut cluster)));
    }
}

#[test]
fn a_split_actors_messages_arrive_in_the_order_sent() {
    let calls: [(_, fn(_, _) -> _); 3] = [("run", Near), ("work", Near), ("work", WorkNear)];
    for (method, call) in calls {
        let (mut cluster, [book, auditor, first, second]) = firms(3, [0, 0, 1, 2]);
        cluster.fuel = Some(SMALL_BATCH_FUEL);
        split(&mut cluster, &book);
        let mut sent = Vec::new();
        for (clerk, count) in [(&first, 300), (&second, 1), (&first, 1)] {
            let words = Vec::from_iter((sent.len()..sent.len() + count).map(|it| it.to_string()));
            let sends = words.iter().map(|it| Send(auditor.clone(), vec![note(it)])).collect();
            cluster.call(&name(clerk), method, &[call(book.clone(), sends)]).result::<Report>();
            sent.extend(words);
        }
        assert!(cluster.notes_of(&auditor) == sent, "by way of `{method}`");
    }
}

#[test]
fn a_timer_that_sends_at_a_branch_runs_once() {
    let (mut cluster, [book, auditor, clerk]) = firms(2, [0, 0, 1]);
    split(&mut cluster, &book);
    let timer = At(cluster.time.0 + 100, vec![Send(auditor.clone(), vec![note("due")])]);
    cluster.deal(&clerk, &[Near(book, vec![timer])]);
    cluster.pass_time(200);
    assert_eq!(cluster.notes_of(&auditor), ["due"]);
}

/// W3 in `journal/weakened-promises.md`.
#[test]
#[should_panic(expected = "a later message has passed")]
fn a_message_that_waits_for_funds_keeps_its_place() {
    let (mut cluster, [clerk, book]) = firms(1, [0, 0]);
    let waits = vec![deals_actors::Op::ApplyUntil(-101, cluster.time.0 + 60_000), note("first")];
    cluster.deal(&clerk, &[Send(book.clone(), waits), Send(book.clone(), vec![note("second")])]);
    cluster.drain();
    cluster.deal(&book, &[deals_actors::Op::Apply(1)]);
    cluster.pass_time(100);
    let notes = cluster.notes_of(&book);
    assert_eq!(notes.len(), 2);
    assert_eq!(notes, ["first", "second"], "a later message has passed");
}

/// The branch cannot know of them without asking its home.
#[test]
#[should_panic(expected = "the call has passed")]
fn a_call_from_a_branch_follows_the_messages_from_its_home() {
    let (mut cluster, [book, auditor, clerk]) = firms(2, [0, 0, 1]);
    cluster.fuel = Some(SMALL_BATCH_FUEL);
    split(&mut cluster, &book);
    cluster.deal(&book, &vec![Send(auditor.clone(), vec![note("message")]); 300]);
    cluster.deal(&clerk, &[Near(book, vec![Call(auditor.clone(), vec![note("call")])])]);
    assert_eq!(cluster.notes_of(&auditor).last().unwrap(), "call", "the call has passed");
}
