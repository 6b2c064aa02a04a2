//! What the clocks say of a history: no change gives up before its deadline, and no timer fires before its time.

use std::collections::BTreeMap;

use oracle_actors::{Job, Op, Program, TOO_LATE};

use crate::search::{Placed, Work};
use crate::{Span, Violation};

/// How the times of a history relate to the kernels' clocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    pub ticks_per_ms: u64,
    /// The most by which two kernels differ.
    pub skew_ms: u64,
}

impl Clock {
    /// The earliest time at which so long can have passed for something that has this span.
    fn after(self, span: Span, ms: u64) -> u64 {
        span.began + ms.saturating_sub(self.skew_ms) * self.ticks_per_ms
    }

    /// Fails if a change was refused as short before its deadline, or as late before that had passed.
    pub fn check(self, order: &[Placed<'_>]) -> Result<(), Violation> {
        for placed in order {
            let (span, notes) = (placed.transaction.span, placed.transaction.ending.notes());
            if notes.contains(TOO_LATE) {
                let steps = placed.job().into_iter().flat_map(steps_of);
                let waits = steps.filter_map(|(_, op)| match op {
                    Op::Add(..0, ms) | Op::Hold(..0, ms) => ms,
                    _ => None,
                });
                if waits.min().is_none_or(|ms| span.ended < self.after(span, ms)) {
                    let detail =
                        format!("{} has failed as late in {span:?}", placed.transaction.path);
                    return Err(Violation { rule: "a change has given up early", detail });
                }
            }
            let notes = BTreeMap::from_iter(notes.split(' ').filter_map(|it| it.split_once('=')));
            for (path, op) in placed.job().into_iter().flat_map(steps_of) {
                let (Op::Add(_, Some(ms)) | Op::Hold(_, Some(ms)) | Op::Transfer(_, Some(ms))) = op
                else {
                    continue;
                };
                let earliest = match notes.get(&*path) {
                    Some(&"late") => self.after(span, ms + 1),
                    Some(note) if note.starts_with("short") => self.after(span, ms),
                    _ => continue,
                };
                if span.ended < earliest {
                    let detail = format!("{path} may wait {ms} ms, and was refused in {span:?}");
                    return Err(Violation { rule: "a change has given up early", detail });
                }
            }
        }
        Ok(())
    }

    /// When a timer that this transaction has set can have fired at the earliest.
    pub fn firing(self, setter: &Placed<'_>, timer: &str) -> u64 {
        let step = setter.job().into_iter().flat_map(steps_of).find(|it| it.0 == timer);
        let delay_ms = if let Some((_, Op::Timer(ms))) = step { ms } else { 0 };
        self.after(setter.transaction.span, delay_ms)
    }
}

impl Placed<'_> {
    fn job(&self) -> Option<&Job> {
        match &self.transaction.work {
            Work::Request(_, job) | Work::Stage(_, job) | Work::Undoable { job, .. } => Some(job),
            Work::Message | Work::Undo | Work::Amount(_) => self.message.as_ref().map(|it| &it.1),
        }
    }
}

/// Each step of a job and of its callees, with its path.
fn steps_of(job: &Job) -> Vec<(String, Op)> {
    fn add(program: &Program, path: &str, steps: &mut Vec<(String, Op)>) {
        for (path, step) in program.steps(path) {
            if !matches!(step.op, Op::Send(_) | Op::Timer(_)) {
                add(&step.body, &path, steps);
            }
            steps.push((path, step.op.clone()));
        }
    }
    let mut steps = Vec::new();
    add(&job.program.parse().expect("that is a program"), &job.path, &mut steps);
    steps
}
