//! The judge must refuse wrong histories, and accept their right twins.

use super::*;
use crate::Population;
use crate::deadlines::Clock;
use crate::refusals::{self, Attempt};

/// When it began and ended, its actor, its program and its notes. With no actor, the program is the path of a message.
type Line<'a> = (u64, u64, &'a str, &'a str, &'a str);

/// The requests are `r0`, `r1` and so on. There are two cells, and a purse with 1.
fn judge(lines: &[Line<'_>]) -> Result<(), &'static str> {
    judge_with(lines, false)
}

/// The same for a history in which workflows have held amounts.
fn judge_beside_holds(lines: &[Line<'_>]) -> Result<(), &'static str> {
    judge_with(lines, true)
}

fn judge_with(lines: &[Line<'_>], has_holds: bool) -> Result<(), &'static str> {
    let population =
        Population { cells: vec!["a".into(), "b".into()], purses: [("p".into(), 1)].into() };
    let (mut transactions, mut attempts) = (Vec::new(), Vec::new());
    for (number, &(began, ended, actor, program, notes)) in lines.iter().enumerate() {
        let span = Span { began, decided: ended, crank: 0, ended };
        let job = Job { path: format!("r{number}"), program: program.into(), ..Job::default() };
        let (path, work) = if actor.is_empty() {
            (program.into(), Work::Message)
        } else {
            attempts.push(Attempt::new(actor, &job, span));
            (job.path.clone(), Work::Request(actor.into(), job))
        };
        let ending =
            if program.ends_with("fail") { Ending::Failed } else { Ending::Returned }(notes.into());
        transactions.push(Transaction { path, work, ending, span, after: Vec::new() });
    }
    let (model, events) = (Model::new(&population), BTreeSet::new());
    let clock = Clock { ticks_per_ms: 1, skew_ms: 0 };
    let order =
        Search::new(&transactions, &events, has_holds).find_order(&model).map_err(|it| it.rule)?;
    attempts.extend(refusals::cancelled_timers(&order, Some(clock)));
    clock
        .check(&order)
        .and_then(|()| refusals::check(&model, &order, attempts))
        .map_err(|it| it.rule)
}

const NO_ORDER: Result<(), &str> = Err("no serial order explains the history");

#[test]
fn write_skew_has_no_order() {
    let first = (0, 9, "a", "call b { get } set", "r0.0.0=b r0.1=a");
    assert_eq!(judge(&[first, (0, 8, "b", "call a { get } set", "r1.0.0=r0.1 r1.1=b")]), Ok(()));
    assert_eq!(judge(&[first, (0, 8, "b", "call a { get } set", "r1.0.0=a r1.1=b")]), NO_ORDER);
}

#[test]
fn a_read_may_be_stale_only_beside_the_write() {
    let write = (0, 5, "a", "set", "r0.0=a");
    assert_eq!(judge(&[write, (5, 6, "a", "get", "r1.0=a")]), Ok(()));
    assert_eq!(judge(&[write, (6, 7, "a", "get", "r1.0=a")]), NO_ORDER);
}

#[test]
fn a_failed_callee_leaves_nothing() {
    let caught = (0, 1, "a", "try call b { set fail }", "r0.0.0=b r0.0=failed");
    assert_eq!(judge(&[caught, (2, 3, "b", "get", "r1.0=b")]), Ok(()));
    assert_eq!(judge(&[caught, (2, 3, "b", "get", "r1.0=r0.0.0")]), NO_ORDER);
}

#[test]
fn messages_take_effect_once_and_in_order() {
    let sender = (0, 1, "a", "send b { set } send b { set }", "");
    let first = (0, 9, "", "r0.0", "r0.0.0=b");
    assert_eq!(judge(&[sender, first, (0, 9, "", "r0.1", "r0.1.0=r0.0.0")]), Ok(()));
    assert_eq!(judge(&[sender, first]), NO_ORDER);
    let swapped = [sender, (0, 9, "", "r0.0", "r0.0.0=r0.1.0"), (0, 9, "", "r0.1", "r0.1.0=b")];
    assert_eq!(judge(&swapped), NO_ORDER);
}

#[test]
fn senders_that_share_only_a_lane_are_put_in_order_however_late_it_is_served() {
    let inserts = Vec::from_iter((0..30).map(|key| format!("insert {key}")));
    let mut lines = vec![(0, 5, "a", "send b { set }", ""), (0, 6, "a", "send b { set }", "")];
    lines.extend(inserts.iter().map(|it| (7, 50, "a", &**it, "")));
    lines.extend([(0, 98, "", "r1.0", "r1.0.0=b"), (0, 99, "", "r0.0", "r0.0.0=r1.0.0")]);
    assert_eq!(judge(&lines), Ok(()));
}

#[test]
fn a_call_follows_a_message_that_was_sent_before_it_began() {
    let [sender, message] = [(0, 2, "a", "send b { set }", ""), (0, 9, "", "r0.0", "r0.0.0=b")];
    assert_eq!(judge(&[sender, message, (1, 4, "a", "call b { get }", "r2.0.0=b")]), Ok(()));
    assert_eq!(judge(&[sender, message, (3, 4, "a", "call b { get }", "r2.0.0=b")]), NO_ORDER);
}

#[test]
fn only_a_hold_beside_it_explains_a_refusal() {
    let holder = (0, 5, "p", "add -1 fail", "r0.0=done");
    assert_eq!(judge_beside_holds(&[holder, (4, 7, "p", "try add -1", "r1.0=short")]), Ok(()));
    assert_eq!(
        judge_beside_holds(&[holder, (6, 7, "p", "try add -1", "r1.0=short")]),
        Err("a refusal is untrue")
    );
}

#[test]
fn a_refusal_is_in_the_order_with_the_other_reads() {
    let payment = (0, 9, "a", "call p { add 1 } set", "r0.0.0=done r0.1=a");
    let refused = |notes| judge(&[payment, (0, 9, "a", "get call p { try add -2 }", notes)]);
    assert_eq!(refused("r1.0=a r1.1.0=short"), Ok(()));
    assert_eq!(refused("r1.0=r0.1 r1.1.0=short"), NO_ORDER);
}

#[test]
fn two_refusals_do_not_excuse_each_other() {
    let both = [(0, 5, "p", "try add -1", "r0.0=short"), (0, 5, "p", "try add -1", "r1.0=short")];
    assert_eq!(judge_beside_holds(&both), Err("a refusal is untrue"));
}

#[test]
fn funds_are_spent_once() {
    assert_eq!(
        judge(&[(0, 5, "p", "add -1", "r0.0=done"), (0, 5, "p", "add -1", "r1.0=done")]),
        NO_ORDER
    );
}

#[test]
fn a_change_is_short_at_its_deadline_and_late_only_after_it() {
    let early = Err("a change has given up early");
    let short = |ended| judge(&[(0, ended, "p", "try add -2 wait 5", "r0.0=short")]);
    assert_eq!([short(4), short(5)], [early, Ok(())]);
    let late = |ended| judge(&[(0, ended, "a", "try transfer leg p q 1 wait 5", "r0.0=late")]);
    assert_eq!([late(5), late(6)], [early, Ok(())]);
}

#[test]
fn a_cancelled_timer_explains_a_refusal_only_once_it_is_due() {
    let refused_at = |time| {
        let timer = (0, 1, "a", "timer 5 { call p { add -1 } }", "");
        judge_beside_holds(&[
            timer,
            (2, time, "p", "try add -1", "r1.0=short"),
            (8, 9, "a", "cancel", "r2.0=true"),
        ])
    };
    assert_eq!([refused_at(4), refused_at(5)], [Err("a refusal is untrue"), Ok(())]);
}
