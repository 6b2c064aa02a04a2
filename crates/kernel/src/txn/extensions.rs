//! Tells a deadline that has been extended from one that only moves with the time.
//!
//! A transaction that waits for funds runs again later, and may then ask for a later deadline. If it has read the time, that may be
//! `now + X` or the end of the day, which would never come. So its first deadline stands. But when that has come, the root makes
//! one *check*: an attempt on the present state, with the time and the random values of the first. It ends at that wait, and never
//! commits. If it asks for a later deadline, only the state can have moved it, and that one stands instead.
//!
//! A wait for `now + X` may have another asker or payee in each attempt, and is then known by its [shape](Deadline::shape). But the
//! next of some evenly spaced bills has that shape too. So a second check runs a millisecond before the first attempt's time, and the
//! wait keeps its shape only if that asks for an earlier deadline.

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::messages::txn::{Deadline, Lessons, Setback, Terms};

/// What a root keeps for those checks.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Extensions {
    /// The time and the seed of its latest attempt that has run here.
    latest: (Time, u64),
    /// The waits whose deadlines may yet be extended, by name, each with those values of the attempt that first asked for it.
    /// One that awaits its second check is here by its shape.
    unchecked: Vec<(u32, (Time, u64))>,
}

impl Extensions {
    /// Makes a new attempt a check, if a deadline has come that has had none. Gives the values for an attempt that is one.
    pub fn begin_attempt(&self, lessons: &mut Lessons, now: Time) -> Option<(Time, u64)> {
        let find = |key| self.unchecked.iter().find(|it| it.0 == key).map(|it| it.1);
        let of = |wait: &Deadline| find(wait.name()).or_else(|| find(wait.shape()?));
        if lessons.checked_wait().is_some() {
            return of(lessons.deadlines.last()?);
        }
        let mut due = lessons.deadlines.iter().filter(|it| it.at <= now);
        let (deadline, values) = due.find_map(|it| Some((it, of(it)?)))?;
        lessons.deadlines.push(Deadline { at: Lessons::CHECKED, ..deadline.clone() });
        Some(values)
    }

    /// Takes note of an attempt that ends for this reason, and gives the reason to act on.
    pub fn end_attempt(&mut self, terms: &mut Terms, why: Setback, may_use_time: bool) -> Setback {
        if let Some(name) = terms.lessons.checked_wait() {
            terms.lessons.deadlines.pop();
            return self.end_check(&mut terms.lessons, name, why);
        }
        if terms.now != Time::default() {
            self.latest = (terms.now, terms.seed);
        }
        // An earlier attempt may have taken another path, and have read no time.
        let is_ahead = |it: &Deadline| terms.now != Time::default() && terms.now < it.at;
        if let Some(name) = why.deadline().map(Deadline::name).filter(|_| may_use_time)
            && terms.lessons.deadlines.iter().all(|it| it.name() != name || is_ahead(it))
            && self.unchecked.iter().all(|it| it.0 != name)
        {
            self.unchecked.push((name, self.latest));
        }
        why
    }

    fn end_check(&mut self, lessons: &mut Lessons, name: u32, why: Setback) -> Setback {
        let asked = match why {
            Setback::Checked(asked) => asked,
            // It has taken another path, and what it met there rests on a time that has passed.
            Setback::Short(..) | Setback::Late(_) | Setback::PartFailed(_) => None,
            // The next attempt is a check again.
            other => return other,
        };
        let mut own = Vec::from_iter(lessons.deadlines.iter_mut().filter(|it| it.name() == name));
        let shape = own.iter().find_map(|it| it.shape());
        let first = self.unchecked.iter_mut().find(|it| it.0 == name);
        match (first, asked, shape) {
            (Some(_), Some(asked), _) if own.iter().all(|it| it.at < asked) => {
                own.iter_mut().for_each(|it| (it.at, it.last_try_ends) = (asked, None))
            }
            (Some((key, (time, _))), Some(_), Some(shape)) => {
                (*key, *time) = (shape, Time(time.0.saturating_sub(1)))
            }
            _ => {
                self.unchecked.retain(|it| it.0 != name && Some(it.0) != shape);
                let stays = own.iter_mut().filter(|it| asked.is_none_or(|asked| it.at <= asked));
                stays.for_each(|it| it.wait = Deadline::wait_of(name, None));
            }
        }
        Setback::Checked(asked)
    }
}
