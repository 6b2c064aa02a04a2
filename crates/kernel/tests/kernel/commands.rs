//! An operator's command takes effect once, and never after a later one that it would undo.

use crank_kernel::{
    Answer, Code, Command, Directive, Input, Invocation, Key, Query, QuotaChanges, Remedy,
    Revision, Vat, Versioned,
};
use probe_actors::Step::{Add, Call, Panic};

use crate::cluster::{Cluster, actor, encode};
use crate::fate::Fate;
use crate::keys::{STEPS, window_ms};
use crate::network::Weather::Calm;
use crate::puppets::stage;

fn give(cluster: &mut Cluster, directive: &Directive) -> Fate {
    let ticket = cluster.submit_to(0, Input::Directive(Box::new(directive.clone())));
    cluster.wait(ticket)
}

fn given_now(cluster: &Cluster, key: &str, command: Command) -> Directive {
    let directive = Directive::new(Key::Text(key.into()), command);
    Directive { given: cluster.time, note: key.into(), ..directive }
}

fn commands_obeyed(cluster: &Cluster) -> usize {
    let Answer::Logbook(logbook) = cluster.query(0, &Query::Logbook) else { panic!() };
    logbook.len()
}

fn vat_of(cluster: &Cluster, puppet: &str) -> Vat {
    Vat::nameless(cluster.vat(&actor(&format!("puppet/{puppet}"))))
}

fn backlog(most: u64) -> Command {
    Command::SetQuotas(QuotaChanges { vat_backlog: Some(most), ..QuotaChanges::default() })
}

#[test]
fn a_copy_of_a_resume_does_not_lift_a_later_pause() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let vat = vat_of(&cluster, &a);
    let resume = Directive::new(Key::Text("once".into()), Command::Resume(vat.clone()));
    for _ in 0..2 {
        assert_eq!(cluster.direct(0, Command::Pause(vat.clone())), Fate::Done);
        assert_eq!(give(&mut cluster, &resume), Fate::Done);
    }
    assert_eq!(cluster.standing(0).paused.len(), 1);
    let other = Directive { command: backlog(7), ..resume };
    assert_eq!(give(&mut cluster, &other).refusal().code, Code::KeyConflict);
    cluster.assert_replays(1);
}

#[test]
fn a_command_that_was_held_up_is_refused_if_it_would_undo_a_later_one() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let vat = vat_of(&cluster, &a);
    let write = |after| {
        let values = vec![Versioned { key: "node".into(), version: after + 1, value: "".into() }];
        Command::Revise(Revision { after, values })
    };
    for (number, (early, later)) in (0..).zip([
        (Command::Resume(vat.clone()), Command::Pause(vat.clone())),
        (Command::LimitVat(vat.clone(), None), Command::LimitVat(vat.clone(), Some(5))),
        (backlog(7), backlog(8)),
        (write(1), write(0)),
    ]) {
        let early = given_now(&cluster, &format!("early {number}"), early);
        cluster.time.0 += 1_000;
        let later = given_now(&cluster, &format!("later {number}"), later);
        assert_eq!(give(&mut cluster, &later), Fate::Done);
        assert_eq!(give(&mut cluster, &early).refusal().code, Code::Overtaken);
        let anew = Directive { given: cluster.time, ..early };
        assert_eq!(give(&mut cluster, &anew), Fate::Done);
    }
}

#[test]
fn a_copy_that_was_held_up_until_its_key_is_forgotten_does_nothing() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let limit = Command::LimitVat(vat_of(&cluster, &a), Some(5));
    let originals = [given_now(&cluster, "undone", backlog(7)), given_now(&cluster, "kept", limit)];
    for original in &originals {
        assert_eq!(give(&mut cluster, original), Fate::Done);
    }
    cluster.pass_time(1_000);
    assert_eq!(cluster.direct(0, backlog(8)), Fate::Done);
    cluster.pass_time(1_000);
    let [undone, kept] = originals.map(|it| Directive { given: cluster.time, ..it });
    for _ in 0..2 * STEPS {
        cluster.time.0 += window_ms() / STEPS;
        cluster.tell(&a, &[Add(1)]);
    }
    let entries = commands_obeyed(&cluster);
    let fates = [&undone, &kept].map(|copy| give(&mut cluster, copy));
    assert_eq!((cluster.standing(0).quotas.vat_backlog, commands_obeyed(&cluster)), (8, entries));
    let [undone, kept] = fates;
    assert_eq!((undone.refusal().code, kept), (Code::Overtaken, Fate::Done));
    cluster.assert_replays(1);
}

#[test]
fn changes_of_different_quotas_both_stand() {
    let (mut cluster, _) = stage(Calm, 0);
    let early = given_now(&cluster, "early", backlog(7));
    cluster.time.0 += 1_000;
    let window = QuotaChanges { window_messages: Some(9), ..QuotaChanges::default() };
    assert_eq!(cluster.direct(0, Command::SetQuotas(window)), Fate::Done);
    assert_eq!(give(&mut cluster, &early), Fate::Done);
    let quotas = cluster.standing(0).quotas;
    assert_eq!((quotas.vat_backlog, quotas.window_messages), (7, 9));
}

#[test]
fn a_remedy_that_was_held_up_is_not_added_to_a_later_one() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[Call(b.clone(), vec![Add(1)]), Panic]).stall();
    let incident = cluster.incidents(0)[0].number;
    let (actor, argument) = (actor(&format!("puppet/{b}")), encode(&[Add(-1)]));
    let remedy = Remedy::Call(Invocation { actor, method: "perform".into(), argument });
    let refund =
        |key| Command::Resolve { incident, key, remedy: remedy.clone(), accept_repeat: false };
    let early = given_now(&cluster, "early", refund(1));
    cluster.time.0 += 1_000;
    assert_eq!(cluster.direct(0, refund(2)), Fate::Done);
    cluster.drain();
    let fate = give(&mut cluster, &early);
    cluster.drain();
    assert_eq!((cluster.count(&b), fate.refusal().code), (0, Code::Overtaken));
}
