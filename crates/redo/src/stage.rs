//! Runs the script once.
//!
//! It is taken in *windows*: stretches in which no command is given, and for which the clock can stand still. A window runs in
//! *waves* of steps that do not [conflict](crate::footprints). A wave's steps are given their turns together, and it ends when the
//! kernels have nothing left to do.

mod callees;
mod kernels;
mod member;
mod pass;
mod results;
mod waiting;
mod window;

use std::ops::Range;

use crank_abi::FailureKind;
use crank_kernel::{
    Command, Held, Input, Kernel, KernelId, Outcome, REVOKED, Recalled, StepEnd, Time, Turn,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::callees::Callees;
use self::kernels::{Ended, Kernels};
use self::pass::Notes;
pub use self::pass::Pass;
use self::waiting::{Due, Waiting};
use self::window::Window;
use crate::amendments::Amendments;
use crate::cut::Cut;
use crate::footprints::Footprints;
use crate::progress::Progress;
use crate::records::RecordedEnd;
use crate::script::{Action, Entry, Retry, Script, Scripted, Trace, revoked};
use crate::{Changed, DroppedCommand, Error, Survivors};

/// A window's batches have the time of its first step, so it spans no more than this.
const WINDOW_MS: u64 = 100;

/// How often the transactions that have failed their trials are tried again, while each time some more succeed.
const RETRIALS_MAX: usize = 256;

/// The same at the end of each window.
const PROMPT_RETRIALS_MAX: usize = 4;

/// An app may never come to rest. After the script, what is left goes on for so many steps in a row, and then waits for the cluster.
const LAST_STEPS_MAX: usize = 64;

/// At how many timers of lost batches the redo stops, between two steps, before it begins to pass over some.
const STOPS_MAX: usize = 16_384;

/// A pass under way.
pub struct Stage<'a> {
    cut: &'a Cut,
    script: &'a Script,
    amendments: &'a Amendments,
    kernels: Kernels,
    waiting: Waiting,
    callees: Callees<'a>,
    /// No lost batch can have had a later time.
    latest_time: Time,
    /// For each entry, whether it has had its turn.
    is_past: Vec<bool>,
    /// The time of the present window's last entry.
    window_end: Time,
    /// When a kernel must run a batch, so that its keys age as they did at first. The next is last.
    ticks: Vec<(Time, KernelId)>,
    notes: Notes,
}

/// A trace whose step is being looked for.
struct Sought<'a> {
    entry: &'a Entry,
    trace: &'a Trace,
    /// Whether any step has been let go for it.
    has_led_on: bool,
}

impl<'a> Stage<'a> {
    /// It takes those of the kernels that stand at the cut already.
    pub fn at_cut(
        survivors: (&dyn Survivors, &mut [Option<Kernel>]),
        cut: &'a Cut,
        script: &'a Script,
        amendments: &'a Amendments,
    ) -> Result<Self, Error> {
        let (callees, latest_time) = (Callees::new(script), survivors.0.latest_time());
        let kernels = Kernels::at_cut(survivors, cut, &amendments.refusals())?;
        let (waiting, is_past) = (Waiting::new(cut, script), vec![false; script.entries.len()]);
        let (window_end, notes) = (kernels.time, Notes::default());
        let ticks = kernels.ticks_for_keys(cut);
        Ok(Self {
            cut,
            script,
            amendments,
            kernels,
            waiting,
            callees,
            latest_time,
            is_past,
            window_end,
            ticks,
            notes,
        })
    }

    /// Runs the script, with so many steps in a window at most.
    pub fn perform(
        &mut self,
        limits: (&Footprints, usize),
        progress: &Progress,
    ) -> Result<Pass, Error> {
        let Script { entries, decided, .. } = self.script;
        // A kernel that has lost everything needs its apps before it hears from others.
        let is_early = |it: &&Entry| {
            matches!(it.action, Action::Release(_)) && self.cut.may_have_lost(it.kernel)
        };
        let early = entries.iter().take_while(is_early).count();
        for entry in &entries[..early] {
            if let Action::Release(release) = &entry.action {
                self.kernels.give_release(entry.kernel, **release)?;
            }
        }
        self.kernels.send_again(self.script)?;
        self.run_entries(early..*decided, limits, progress)?;
        self.pass_time(self.script.end)?;
        self.try_again(self.failed_among(0..*decided), limits)?;

        // What is left has no refusal to recall, and runs after funds that came too late for it.
        self.kernels.heed(Recalled::DEADLINES);
        self.kernels.finish_deploys()?;
        self.kernels.settle(self.script)?;
        self.run_what_is_left()?;
        self.run_entries(*decided..entries.len(), limits, progress)?;
        self.run_what_is_left()?;
        let failed = self.try_again(self.failed_among(0..entries.len()), limits)?;
        self.revoke(&failed)?;
        self.run_what_is_left()?;

        for member in &mut self.kernels.members {
            member.results.unanswered =
                member.kernel.unanswered_calls().map_err(|it| member.fault(it))?;
            let messages = member.kernel.causes_of_messages(self.latest_time);
            let messages = messages.map_err(|it| member.fault(it))?.into_iter();
            self.notes
                .handlers
                .extend(messages.filter(|it| self.cut.may_have_lost(it.0)).map(|it| it.1));
        }
        let results = self.kernels.members.iter_mut().map(|it| std::mem::take(&mut it.results));
        let lossy =
            self.cut.runs().iter().map(|run| run.id).filter(|it| self.cut.may_have_lost(*it));
        Ok(Pass::new(results.collect(), std::mem::take(&mut self.notes), lossy.collect()))
    }

    /// Ends the redo on every kernel. Gives each with its batches after the floor.
    pub fn finish(self, changed: &[Changed]) -> Result<Vec<Ended>, Error> {
        self.kernels.finish(self.cut, changed)
    }

    fn run_entries(
        &mut self,
        mut places: Range<usize>,
        (footprints, window_max): (&Footprints, usize),
        progress: &Progress,
    ) -> Result<(), Error> {
        while let Some(first) = self.script.entries[places.clone()].first() {
            self.pass_time(first.time)?;
            let now = self.kernels.time;
            let until = self.next_lost_timer().into_iter().fold(Time(now.0 + WINDOW_MS), Ord::min);
            let fits = |it: &&Entry| match &it.action {
                Action::Command(..) | Action::Release(_) | Action::End(_) => false,
                Action::Step(step) if step.is_from_clock => it.time <= now,
                Action::Step(_) | Action::Trace(_) => it.time <= now || it.time < until,
            };
            let count = self.script.entries[places.clone()]
                .iter()
                .take(window_max)
                .take_while(fits)
                .count();
            let window = Vec::from_iter(places.by_ref().take(count.max(1)));
            match count {
                0 => self.command(first)?,
                _ => self.run_window(&window, footprints)?,
            }
            progress.advance(window.len());
        }
        Ok(())
    }

    fn command(&mut self, &Entry { kernel, ref action, .. }: &Entry) -> Result<(), Error> {
        match action {
            Action::Release(release) => self.kernels.give_release(kernel, **release)?,
            Action::End(end) => self.end_by_record(kernel, end),
            Action::Command(input, repairs) => {
                if let Some(Command::Cancel { .. }) = input.command() {
                    self.kernels.heed_cancels();
                }
                let (member, command) =
                    (self.kernels.member(kernel), input.command().expect("it is one"));
                let are_lacking =
                    repairs.map_or(Ok(false), |it| it.are_lacking(command, &member.kernel));
                if are_lacking.map_err(|fault| member.fault(fault))? {
                    let reason =
                        "a repair before it has not succeeded again, so the incident stays open"
                            .into();
                    member.results.dropped_commands.push(DroppedCommand {
                        kernel,
                        command: command.clone(),
                        reason,
                    });
                } else {
                    member.inbox.push(Input::clone(input));
                }
            }
            Action::Step(_) | Action::Trace(_) => unreachable!("those run in windows"),
        }
        self.run_wave(&[])
    }

    /// Gives a request's waiting transactions their turns. Nobody knows when their funds came, so they are told the earliest time.
    fn end_by_record(&mut self, kernel: KernelId, end: &RecordedEnd) {
        if !self.amendments.heeds_end_of(end.request) {
            return;
        }
        let cut = self.cut;
        let open = self.waiting.take_open(end.request, |it| cut.may_have_lost(it));
        let undecided = end.undecided.and_then(|it| self.script.place_of(it));
        if !open.is_empty() || undecided.is_some() {
            self.notes.ended_by_records.insert(end.request);
        }
        for due in open {
            let earliest = cut.runs()[due.0.0 as usize].time;
            self.let_go(vec![due], Some((earliest, None)));
        }
        if let Some(place) = undecided {
            self.is_past[place] = true;
            self.begin(kernel, self.step_at(place), false);
        }
    }

    /// Runs the entries at some places. A transaction that fails its trial may have overtaken one that pays for it, where lost batches
    /// have hidden that. So it is tried again at once, which mostly saves a pass.
    fn run_window(&mut self, places: &[usize], footprints: &Footprints) -> Result<(), Error> {
        self.window_end = places.last().map_or(self.window_end, |&it| self.script.entries[it].time);
        self.kernels.members.iter_mut().for_each(|member| member.results.short.clear());
        let (mut window, mut late) = (self.run_waves(places, footprints)?, Vec::new());
        let mut failed = self.failed_among(places.iter().copied());
        for _ in 0..PROMPT_RETRIALS_MAX {
            let tags =
                rustc_hash::FxHashSet::from_iter(failed.iter().map(|&it| self.step_at(it).request));
            self.kernels
                .members
                .iter_mut()
                .for_each(|it| it.results.short.retain(|it| !tags.contains(it)));
            let retrial = self.run_waves(&failed, footprints)?;
            let still = self.failed_among(failed.iter().copied());
            if still.len() == failed.len() {
                break;
            }
            let again = retrial.waves().into_iter().flatten().map(|it| failed[it]);
            late.extend(
                again.filter(|it| still.binary_search(it).is_err()).map(|it| it - places[0]),
            );
            failed = still;
        }
        let is_any_short = self.kernels.members.iter().any(|it| !it.results.short.is_empty());
        window.end(late, is_any_short || !failed.is_empty());
        self.notes.windows.push(window);
        Ok(())
    }

    /// Runs each of the entries at some places once.
    fn run_waves(&mut self, places: &[usize], footprints: &Footprints) -> Result<Window, Error> {
        let unit = |&place: &usize| {
            let entry = &self.script.entries[place];
            entry.unit().filter(|_| !entry.step().is_some_and(|it| self.amendments.is_struck(it)))
        };
        let window = Window::plan(places.iter().map(unit).collect(), footprints);
        for wave in window.waves() {
            let wave = Vec::from_iter(wave.into_iter().map(|it| places[it]));
            self.run_wave(&wave)?;
            self.judge_trials(&wave)?;
        }
        Ok(window)
    }

    fn run_wave(&mut self, places: &[usize]) -> Result<(), Error> {
        self.kernels.members.iter_mut().for_each(|member| member.results.ended.clear());
        let (script, mut sought) = (self.script, Vec::new());
        for &place in places {
            let entry = &script.entries[place];
            let is_retrial = std::mem::replace(&mut self.is_past[place], true);
            match &entry.action {
                // It has begun at its recorded end.
                Action::Step(step)
                    if place >= script.decided
                        && self.notes.ended_by_records.contains(&step.request) => {}
                Action::Step(step) => self.begin(entry.kernel, step, is_retrial),
                Action::Trace(trace) => sought.push(Sought { entry, trace, has_led_on: false }),
                Action::Command(..) | Action::Release(_) | Action::End(_) => {
                    unreachable!("those run alone")
                }
            }
        }
        loop {
            self.settle()?;
            sought.retain_mut(|it| self.seek(it));
            // A step that has not come was sent by one that has another name now, as when a change has had to wait for rights.
            for step in places.iter().filter_map(|&it| script.entries[it].step()) {
                let has_ended = |it: &member::Member| it.results.ended.contains(&step.turn.step);
                if self.waiting.has_others_of(step.request)
                    && step.runs()
                    && !self.kernels.members.iter().any(has_ended)
                {
                    let due = self.waiting.take_oldest(step.request).unwrap_or_default();
                    self.let_go(due, None);
                }
            }
            let times = self.kernels.time..=self.window_end.max(self.kernels.time);
            let due = self.waiting.take_free(times, self.amendments.sleepers());
            self.let_go(due, None);
            if self.kernels.members.iter().all(|it| it.turns.is_empty()) {
                return Ok(());
            }
        }
    }

    /// Gives a step its turn. If it begins a request, that is admitted first.
    fn begin(&mut self, kernel: KernelId, step: &Scripted, is_retrial: bool) {
        let is_struck = self.amendments.is_struck(step);
        if let Some(retry) = &step.retry {
            let input = match is_struck {
                true => retry.answered(retry.revocation()),
                false => Input::Redo(Box::new(retry.redo.clone())),
            };
            let member = self.kernels.member(kernel);
            member.inbox.push(input);
            member.results.left_nothing.remove(&step.turn.step);
            if is_struck || !step.runs() {
                return;
            }
        }
        let mut turn = step.turn.clone();
        if is_struck || !is_retrial && self.amendments.is_put_off(step) {
            turn.ending = StepEnd::LeavesNothing(Box::new(revoked(REVOKED)));
        }
        let kernel = self.waiting.take_scripted(turn.step).unwrap_or(kernel);
        self.kernels.member(kernel).turns.push(turn);
    }

    /// Lets a lost step go on that may leave a trace. Says whether another may have to follow.
    fn seek(&mut self, Sought { entry, trace, has_led_on }: &mut Sought<'_>) -> bool {
        let has_come = |it| {
            self.waiting.has_scripted(it)
                || self.script.place_of(it).is_some_and(|it| self.is_past[it])
        };
        let taken = match trace.sent.is_some_and(has_come) {
            true => None,
            false => self.waiting.take_for(entry.kernel, trace).or_else(|| {
                self.notes.sleepers.extend(has_led_on.then_some(trace.request));
                None
            }),
        };
        let goes_on = taken.is_some_and(|(due, is_it)| {
            self.let_go(due, Some((entry.time, trace.values.filter(|_| is_it))));
            *has_led_on = true;
            !is_it || trace.sent.is_some()
        });
        if !goes_on {
            self.waiting.pass(entry.kernel, trace);
        }
        goes_on
    }

    /// Gives steps their turns that have no place in the script: now, or at the time of a trace. That may have the values of the last.
    fn let_go(&mut self, due: Vec<Due>, trace: Option<(Time, Option<(Time, u64)>)>) {
        let ((now, mut values), count) = (trace.unwrap_or((self.kernels.time, None)), due.len());
        for (nth, (kernel, step)) in (1..).zip(due) {
            let anew = (now, xxh3_64_with_seed(&step.to_le_bytes(), self.kernels.salt.short()));
            let (time, seed) = values.take_if(|_| nth == count).unwrap_or(anew);
            let failure = self.callees.take_failure(step, &self.waiting);
            self.notes.failures_due.extend(failure.map(|it| it.0));
            let ending = match failure.filter(|it| self.amendments.must_hear_failure(it.0)) {
                Some((_, it)) => StepEnd::LeavesNothing(Box::new(Outcome::Failed(it.clone()))),
                None => StepEnd::Open,
            };
            self.kernels.member(kernel).turns.push(Turn { step, time, seed, ending });
        }
    }

    /// Runs the kernels until they have nothing to do, and takes note of what they have held back. A step that comes after its
    /// turn is given another.
    fn settle(&mut self) -> Result<(), Error> {
        self.kernels.settle(self.script)?;
        let mut others = Vec::new();
        for member in &mut self.kernels.members {
            for held in std::mem::take(&mut member.results.held) {
                let name = held.head.name;
                match self.script.place_of(name).zip(self.script.step(name)) {
                    Some((place, step)) if self.is_past[place] => {
                        let time = if held.was_open { self.kernels.time } else { Time::default() };
                        member
                            .turns
                            .push(Turn { time: time.max(step.turn.time), ..step.turn.clone() })
                    }
                    Some(_) => self.waiting.add_scripted(member.id, name),
                    None => others.push((member.id, held)),
                }
            }
        }
        others.into_iter().try_for_each(|(kernel, held)| self.add_other(kernel, held))
    }

    /// Takes note of a step that has no place in the script.
    fn add_other(&mut self, kernel: KernelId, held: Held) -> Result<(), Error> {
        self.waiting.add_other(kernel, held);
        if !self.cut.may_have_lost(kernel) || held.head.is_escrows {
            return Ok(());
        }
        let member = self.kernels.member(kernel);
        let cause = member.kernel.cause_of_step(held.head.name).map_err(|it| member.fault(it))?;
        let Some((handler, mut next)) = cause else { return Ok(()) };
        self.notes.handlers.push(handler);
        while let Some(call) = next.filter(|_| !self.callees.is_empty()) {
            let caller = &self.kernels.member(call.kernel).kernel;
            let reply = caller.step_of_reply(call);
            let is_linked = reply.is_some_and(|it| self.callees.add(held.head.name, it));
            next = caller
                .call_above(call)
                .filter(|_| !is_linked && self.cut.may_have_lost(call.kernel));
        }
        Ok(())
    }

    /// Runs what had not run when the history ends.
    fn run_what_is_left(&mut self) -> Result<(), Error> {
        for _ in 0..LAST_STEPS_MAX {
            let due = self.waiting.take_all();
            self.let_go(due, None);
            self.settle()?;
        }
        self.kernels.settle(self.script)
    }

    fn pass_time(&mut self, until: Time) -> Result<(), Error> {
        while let Some((tick, kernel)) = self.ticks.pop_if(|it| it.0 <= until) {
            self.pass_timers(tick)?;
            self.kernels.run_one(kernel, self.script)?;
        }
        self.pass_timers(until)
    }

    /// Moves on to a time, and stops at each timer on the way that may have rung in a lost batch. Where those are very many, as when
    /// clocks have jumped, it takes ever longer strides.
    fn pass_timers(&mut self, until: Time) -> Result<(), Error> {
        let (mut reached, mut stride) = (Time::default(), 1_u64);
        for stops in 0.. {
            if stops > STOPS_MAX {
                stride = stride.saturating_mul(2);
            }
            match self.next_lost_timer().map(|due| due.max(Time(reached.0.saturating_add(stride))))
            {
                Some(due) if due < until => reached = due.max(self.kernels.time),
                _ => break,
            }
            self.kernels.time = reached;
            self.run_wave(&[])?;
        }
        self.kernels.time = self.kernels.time.max(until);
        self.run_wave(&[])
    }

    fn next_lost_timer(&self) -> Option<Time> {
        let due = |it: &member::Member| {
            it.pressure.next_due.filter(|due| Some(*due) <= self.waiting.lost_until(it.id))
        };
        self.kernels.members.iter().filter_map(due).min()
    }

    /// Takes note of the trials that have failed. A record that has dropped its changes and given its result was a rejection.
    fn judge_trials(&mut self, places: &[usize]) -> Result<(), Error> {
        for place in places.iter().copied() {
            let Some(step) = self.script.entries[place].step() else { continue };
            let Some(retry) = step.retry.as_ref().filter(|it| it.redo.is_on_trial) else {
                continue;
            };
            let member = self.kernels.member(retry.id.kernel);
            if let Some((_, problem)) =
                member.results.refused.iter().find(|it| retry.is_added && it.0 == retry.id)
            {
                return Err(Error::Record(retry.id, problem.detail.clone()));
            }
            match member.results.left_nothing.get(&step.turn.step) {
                Some(Outcome::Failed(why))
                    if retry.is_added && why.kind == FailureKind::BadArgument =>
                {
                    return Err(Error::Record(retry.id, why.message.clone()));
                }
                Some(given) if retry.is_added && retry.is_answered_by(given) => {
                    member.inbox.push(retry.answered(given.clone()));
                    self.kernels.settle(self.script)?;
                }
                Some(_) => _ = self.notes.failed_trials.insert(step.turn.step),
                None => {}
            }
        }
        Ok(())
    }

    /// The places of the requests that have failed their trials, and so have no outcome and do not run.
    fn failed_among(&self, places: impl Iterator<Item = usize>) -> Vec<usize> {
        let has_failed = |step: &Scripted, retry: &Retry| {
            let results = &self.kernels.members[retry.id.kernel.0 as usize].results;
            results.left_nothing.contains_key(&step.turn.step)
                && !results.outcomes.contains_key(&retry.id)
        };
        let on_trial = |step: &Scripted| {
            step.retry.as_ref().is_some_and(|it| it.redo.is_on_trial && has_failed(step, it))
        };
        places.filter(|&it| self.script.entries[it].step().is_some_and(on_trial)).collect()
    }

    /// Has those run after all others, for as long as that helps. Gives the ones that still fail.
    fn try_again(
        &mut self,
        mut failed: Vec<usize>,
        (footprints, window_max): (&Footprints, usize),
    ) -> Result<Vec<usize>, Error> {
        for _ in 0..RETRIALS_MAX {
            for places in failed.chunks(window_max) {
                let window = self.run_waves(places, footprints)?;
                self.notes.windows.push(window);
            }
            let before = failed.len();
            failed = self.failed_among(failed.into_iter());
            if failed.len() == before {
                break;
            }
        }
        Ok(failed)
    }

    fn revoke(&mut self, places: &[usize]) -> Result<(), Error> {
        for places in places.chunks(crate::WINDOW_STEPS_MAX) {
            for &place in places {
                let retry = self.step_at(place).retry.as_ref().expect("it was on trial");
                self.kernels.member(retry.id.kernel).inbox.push(retry.answered(retry.revocation()));
            }
            self.settle()?;
        }
        Ok(())
    }

    fn step_at(&self, place: usize) -> &'a Scripted {
        self.script.entries[place].step().expect("it is a step")
    }
}
