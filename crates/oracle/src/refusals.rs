//! The one departure from a serial run: an escrow's refusal need only be true when it is given, counting holds.
//!
//! While a transaction runs, its purse has at least what had been confirmed when it began, less all that the transactions
//! beside it could take or hold. A refusal of less than that is untrue. The same holds for overflows, from above.

use std::collections::BTreeMap;

use oracle_actors::{Job, Op, Program};

use crate::model::{Model, Refusal, net};
use crate::search::Placed;
use crate::{Span, Violation};

/// A transaction that may have held funds, whether or not it has committed.
pub(crate) struct Attempt {
    path: String,
    span: Span,
    /// For each purse, the sum of all debits in its program, and that of all credits.
    reach: BTreeMap<String, (i128, i128)>,
}

impl Attempt {
    pub fn new(actor: &str, job: &Job, span: Span) -> Self {
        let mut attempt = Self { path: job.path.clone(), span, reach: BTreeMap::new() };
        attempt.add_program(actor, &job.program.parse().expect("that is a program"));
        attempt
    }

    /// The undo of some of these, which has this path and this span.
    pub fn undo_of(steps: &[Self], path: String, span: Span) -> Self {
        let mut undo = Self { path, span, reach: BTreeMap::new() };
        for (purse, (debits, credits)) in steps.iter().flat_map(|it| &it.reach) {
            [debits, credits].into_iter().for_each(|change| undo.add_change(purse, -change));
        }
        undo
    }

    fn add_program(&mut self, actor: &str, program: &Program) {
        for step in &program.0 {
            match &step.op {
                Op::Add(amount, _) | Op::Hold(amount, _) => self.add_change(actor, i128::from(*amount)),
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
    for Placed { transaction, refusals, .. } in order {
        let Span { began, ended, .. } = transaction.span;
        for Refusal { path, purse, total, is_overflow } in refusals {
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
            let reaches = attempts.iter().filter(is_beside).filter_map(|it| it.reach.get(purse));
            let others: i128 = reaches.map(|it| if *is_overflow { it.1 } else { it.0 }).sum();
            let worst = confirmed + others + total;
            if if *is_overflow { worst <= i64::MAX.into() } else { worst >= 0 } {
                let detail = format!(
                    "{path} was refused a change of {total} in all, though {purse} had {confirmed} when it began, \
                     and others could change or hold no more than {others}"
                );
                return Err(Violation { rule: "a refusal is untrue", detail });
            }
        }
    }
    Ok(())
}
