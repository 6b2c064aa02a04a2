//! The refusals that the serial order cannot judge: a workflow's, one at a deadline, and any beside a workflow's holds.
//!
//! While a transaction runs, its purse has at least what had been confirmed when it began, less all that the transactions
//! beside it could take or hold. A refusal of less than that is untrue. The same holds for overflows, from above.
//!
//! A step that was itself refused can have held funds only in an earlier attempt, and so before its own refusal. The last of some
//! refusals is therefore explained by none of the others, and no two can excuse each other.

use std::collections::BTreeMap;

use oracle_actors::{Job, Op, Program};

use crate::deadlines::Clock;
use crate::model::{Model, Refusal, net};
use crate::search::{Placed, Transaction};
use crate::{Span, Violation};

/// A transaction that may have held funds, whether or not it has committed.
pub(crate) struct Attempt {
    path: String,
    span: Span,
    /// For each purse, the sum of all debits in its program, and that of all credits.
    reach: BTreeMap<String, (i128, i128)>,
    /// Whether it is a workflow that holds amounts.
    pub has_holds: bool,
}

impl Attempt {
    pub fn new(actor: &str, job: &Job, span: Span) -> Self {
        let mut attempt =
            Self { path: job.path.clone(), span, reach: BTreeMap::new(), has_holds: false };
        attempt.add_program(actor, &job.program.parse().expect("that is a program"));
        attempt
    }

    /// The undo of some of these, which has this path and this span.
    pub fn undo_of(steps: &[Self], path: String, span: Span) -> Self {
        let mut undo = Self { path, span, reach: BTreeMap::new(), has_holds: false };
        for (purse, (debits, credits)) in steps.iter().flat_map(|it| &it.reach) {
            [debits, credits].into_iter().for_each(|change| undo.add_change(purse, -change));
        }
        undo
    }

    fn add_program(&mut self, actor: &str, program: &Program) {
        for step in &program.0 {
            self.has_holds |= matches!(step.op, Op::Hold(..));
            match &step.op {
                Op::Add(amount, _) | Op::Hold(amount, _) => {
                    self.add_change(actor, i128::from(*amount))
                }
                Op::Transfer(legs, _) => {
                    net(legs).iter().for_each(|it| self.add_change(it.0, *it.1))
                }
                Op::Call(_, id) | Op::Forward(id) => self.add_program(id, &step.body),
                Op::Join | Op::Arms => self.add_program(actor, &step.body),
                _ => {}
            }
        }
    }

    fn add_change(&mut self, purse: &str, change: i128) {
        let (debits, credits) = self.reach.entry(purse.into()).or_default();
        *(if change < 0 { debits } else { credits }) += change;
    }
}

/// Fails if some refusal in this order cannot have been true.
pub(crate) fn check(
    start: &Model,
    order: &[Placed<'_>],
    mut attempts: Vec<Attempt>,
) -> Result<(), Violation> {
    for Placed { transaction, message, .. } in order {
        attempts
            .extend(message.iter().map(|(cell, job)| Attempt::new(cell, job, transaction.span)));
    }
    let refused =
        order.iter().flat_map(|it| it.refusals.iter().map(|refusal| (it.transaction, refusal)));
    let mut unexplained = Vec::from_iter(refused);
    loop {
        let untruth = |&it: &Refused<'_>| untruth(it, (start, order), &attempts, &unexplained);
        let untruths = Vec::from_iter(unexplained.iter().map(untruth));
        if untruths.iter().all(Option::is_some) {
            let detail = untruths.into_iter().flatten().next();
            return detail
                .map_or(Ok(()), |detail| Err(Violation { rule: "a refusal is untrue", detail }));
        }
        let mut untruths = untruths.into_iter();
        unexplained.retain(|_| untruths.next().flatten().is_some());
    }
}

/// A timer that has fired can be cancelled for as long as its transaction is open, and may have held funds until then.
/// One that was cancelled before its time has held nothing.
pub(crate) fn cancelled_timers(order: &[Placed<'_>], clock: Option<Clock>) -> Vec<Attempt> {
    let (mut waiting, mut attempts) = (BTreeMap::new(), Vec::new());
    for placed @ Placed { transaction, model, .. } in order {
        for (path, timer) in model.timers() {
            let fired = || clock.map_or(transaction.span.began, |it| it.firing(placed, path));
            waiting.entry(path).or_insert_with(|| (timer, fired()));
        }
        let gone = waiting.extract_if(.., |path, _| !model.timers().contains_key(*path));
        for (_, ((cell, job), began)) in gone.filter(|it| *it.0 != transaction.path) {
            if began <= transaction.span.ended {
                attempts.push(Attempt::new(cell, job, Span { began, ..transaction.span }));
            }
        }
    }
    attempts
}

type Refused<'a> = (&'a Transaction, &'a Refusal);

/// Why a refusal cannot have been true, if the steps that are `idle` held nothing at that moment.
fn untruth(
    (transaction, Refusal { path, purse, total, change }): Refused<'_>,
    (start, order): (&Model, &[Placed<'_>]),
    attempts: &[Attempt],
    idle: &[Refused<'_>],
) -> Option<String> {
    let (Span { began, ended, .. }, is_overflow) = (transaction.span, *change > 0);
    let (mut confirmed, mut before) = (start.purses()[purse], start.purses()[purse]);
    for placed in order {
        let after = placed.model.purses()[purse];
        if placed.transaction.span.ended < began {
            confirmed += after - before;
        }
        before = after;
    }
    let is_beside = |it: &&Attempt| {
        it.path != transaction.path && it.span.ended >= began && it.span.began <= ended
    };
    let reach = |attempt: &Attempt| {
        let (debits, credits) = attempt.reach.get(purse)?;
        let own = idle.iter().filter(|it| it.0.path == attempt.path && it.1.purse == *purse);
        let unheld: i128 = own.map(|it| it.1.change).filter(|it| (*it > 0) == is_overflow).sum();
        Some(if is_overflow { credits } else { debits } - unheld)
    };
    let others: i128 = attempts.iter().filter(is_beside).filter_map(reach).sum();
    let worst = confirmed + others + total;
    let is_untrue = if is_overflow { worst <= i64::MAX.into() } else { worst >= 0 };
    is_untrue.then(|| {
        format!(
            "{path} was refused a change of {total} in all, though {purse} had {confirmed} when it began, \
             and others could change or hold no more than {others}"
        )
    })
}
