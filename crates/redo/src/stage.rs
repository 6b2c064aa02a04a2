//! All kernels side by side, with packets that are never lost or late.
//!
//! The script is taken in *windows*: stretches in which no timer falls due and no command is given. A window runs in *waves* of
//! requests that do not [conflict](crate::footprints), and a wave in *rounds*, in each of which every kernel that has work runs one batch.

mod member;
mod recall;
mod rehearsal;
mod results;
mod window;

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{
    Answer, Command, Era, FetchKey, Fetched, Hash, Input, Kernel, KernelId, Outcome, Query,
    RequestId, RequestTag, Time,
};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use self::member::Member;
use self::recall::Recall;
pub use self::rehearsal::Rehearsal;
use self::results::Results;
use self::window::Window;
use crate::by_request::ByRequest;
use crate::cut::Cut;
use crate::footprints::{Footprints, Observed};
use crate::progress::Progress;
use crate::script::{Action, Retry, Script, Step};
use crate::{Changed, DroppedCommand, Error, Releases, Survivors, events};

/// An app may never come to rest. So a wave ends so many rounds after its requests, or after so many in all.
const ROUNDS_MAX: usize = 64;
const AWAITING_ROUNDS_MAX: usize = 4096;

/// A window's batches have the time of its first step, so it spans no more than this.
const WINDOW_MS: u64 = 100;

/// How often the transactions that have failed their trials are tried again, while each time some more succeed.
const RETRIALS_MAX: usize = 256;

/// The same at the end of each window.
const PROMPT_RETRIALS_MAX: usize = 4;

/// A rehearsal's windows end at the first conflict, so it looks no further ahead than this.
const REHEARSED_STEPS_MAX: usize = 256;

/// How many more timers than batches survive the redo stops at, between two steps, before it begins to pass over some.
const SPARE_STOPS: usize = 1024;

/// With fewer inputs than this, a round is over before other threads could wake.
const SHARED_INPUTS_MIN: usize = 8;
/// The same for handing out a wave's requests.
const SHARED_REQUESTS_MIN: usize = 1024;

/// A kernel, and its batches after the floor.
type Ended = (Kernel, Vec<(Bytes, Hash)>);

/// A pass under way.
pub struct Stage {
    members: Vec<Member>,
    time: Time,
    /// All seeds follow from this, and so from the surviving history.
    salt: Hash,
    answers: BTreeMap<FetchKey, Fetched>,
    /// At how many timers it stops between two steps, before it begins to pass over some.
    stops_max: usize,
    /// The transactions that have failed a trial, whatever became of them later.
    failed_trials: FxHashSet<RequestTag>,
}

/// What has come of one run through the whole script.
pub struct Pass {
    /// By kernel.
    results: Vec<Results>,
    windows: Vec<Window>,
    failed_trials: FxHashSet<RequestTag>,
}

impl Stage {
    /// Every kernel just after the cut, and told of the recovery.
    pub fn at_cut(survivors: &dyn Survivors, cut: &Cut, script: &Script) -> Result<Self, Error> {
        let runs = cut.runs();
        let salt = Hash::of(&Vec::from_iter(runs.iter().flat_map(|run| run.hash.0)));
        let era = Era(runs.iter().map(|run| run.era.0 + 1).max().unwrap_or_default());
        let commands =
            [Command::Restored { mark: salt.short() as u32 }, Command::Recovered { era }];
        let start = |step: &Step| {
            Some((step.retry().filter(|it| it.redo.outcome.is_none())?.tag, step.time))
        };
        let starts = ByRequest::new(script.steps.par_iter().filter_map(start).collect());
        let era_end = events::era_end(cut);
        let members = runs.par_iter().map(|run| {
            let recall = Recall::of(cut.beyond(run.id), &starts);
            Member::at_cut((survivors, cut), run.id, (&era_end, &commands), recall)
        });
        let members = members.collect::<Result<Vec<_>, _>>()?;
        let time = members.iter().map(|it| it.pressure.time).min().unwrap_or_default();
        let stops_max = runs.iter().map(|run| survivors.tail(run.id).len()).sum::<usize>();
        let (answers, stops_max) = (script.answers.clone(), stops_max + SPARE_STOPS);
        Ok(Self { members, time, salt, answers, stops_max, failed_trials: FxHashSet::default() })
    }

    /// Runs the script, with so many steps in a window at most.
    pub fn perform(
        &mut self,
        script: &Script,
        (footprints, window_max): (&Footprints, usize),
        progress: &Progress,
    ) -> Result<Pass, Error> {
        let mut windows = self.run_steps(script, (footprints, window_max), progress, None)?;
        self.pass_time(script.end)?;
        self.settle(AWAITING_ROUNDS_MAX, true)?;
        self.try_again(script, (footprints, window_max), &mut windows)?;
        let results = self.members.iter_mut().map(|it| std::mem::take(&mut it.results)).collect();
        Ok(Pass { results, windows, failed_trials: std::mem::take(&mut self.failed_trials) })
    }

    /// Runs the script for a rehearsal, and keeps nothing but what that has found.
    pub fn rehearse(
        mut self,
        script: &Script,
        footprints: &Footprints,
        progress: &Progress,
        mut rehearsal: Rehearsal,
    ) -> Result<Rehearsal, Error> {
        let limits = (footprints, REHEARSED_STEPS_MAX);
        self.run_steps(script, limits, progress, Some(&mut rehearsal))?;
        Ok(rehearsal)
    }

    fn run_steps(
        &mut self,
        script: &Script,
        (footprints, window_max): (&Footprints, usize),
        progress: &Progress,
        mut rehearsal: Option<&mut Rehearsal>,
    ) -> Result<Vec<Window>, Error> {
        let is_done = self.begin(script)?;
        let (mut next, mut windows) = (0, Vec::new());
        while let Some(first) = script.steps.get(next) {
            self.pass_time(first.time)?;
            let rest = &script.steps[next..script.steps.len().min(next + window_max)];
            let mut window = &rest[..self.window_length(rest, footprints)];
            if rehearsal.is_some() {
                window = &window[..Rehearsal::window_length(window, footprints)];
            }
            match &first.action {
                Action::Command(_) if is_done.contains(&next) => {}
                Action::Command(input) => {
                    self.member(first.kernel).inbox.push((**input).clone());
                    self.settle(ROUNDS_MAX, true)?;
                    self.finish_deploys()?;
                }
                Action::Request(_) => {
                    self.recall(window.last().map_or(self.time, |it| it.time));
                    windows.push(self.run_window(
                        &Vec::from_iter(window.iter().filter_map(Step::retry)),
                        footprints,
                    )?);
                    if let Some(rehearsal) = &mut rehearsal {
                        rehearsal.follow(self, (script, footprints), next..next + window.len())?;
                    }
                }
            }
            progress.advance(window.len());
            next += window.len();
        }
        Ok(windows)
    }

    /// Ends the redo on every kernel. Gives each with its batches after the floor.
    pub fn finish(mut self, cut: &Cut, changed: &[Changed]) -> Result<Vec<Ended>, Error> {
        let muted =
            Vec::from_iter(self.members.iter_mut().map(|it| &it.kernel.handler_log().muted));
        let corrections = events::corrections(cut, &muted);
        let finish = |(mut member, corrections): (Member, Vec<_>)| {
            let own = changed.iter().map(|it| it.request).filter(|it| it.kernel == member.id);
            member.finish(own.collect(), &corrections)?;
            Ok((member.kernel, member.batches))
        };
        self.members.into_par_iter().zip(corrections).map(finish).collect()
    }

    /// Withdraws the open transactions, and lets other work go on. Gives the places of the commands that need no turn of their own.
    fn begin(&mut self, script: &Script) -> Result<Vec<usize>, Error> {
        self.finish_deploys()?;
        let under_way = || script.requests().filter(|it| it.is_under_way);
        for retry in under_way() {
            let withdraw =
                Command::Withdraw { request: retry.id, actor: retry.redo.request.actor() };
            self.member(retry.id.kernel).inbox.push(Input::Command(withdraw));
        }
        let mut done = Vec::new();
        for (place, step) in script.steps.iter().enumerate() {
            let (Action::Command(input), member) = (&step.action, self.member(step.kernel)) else {
                continue;
            };
            match input.command() {
                // Incidents get other numbers from here on, so a remedy for a later one could hit the wrong one.
                Some(command @ &Command::Resolve { incident, .. })
                    if !member.has_incident(incident) =>
                {
                    let (command, reason) =
                        (command.clone(), "that incident was opened beyond the cut".into());
                    member.results.dropped_commands.push(DroppedCommand {
                        kernel: step.kernel,
                        command,
                        reason,
                    });
                }
                // Work that was under way must not end before it hears of its cancel.
                Some(Command::Cancel { request, .. }) if script.under_way.contains_key(request) => {
                    member.inbox.push((**input).clone())
                }
                _ => continue,
            }
            done.push(place);
        }
        self.recall(self.time);
        self.run_round(&vec![true; self.members.len()])?;
        self.send_again()?;
        self.settle(AWAITING_ROUNDS_MAX, true)?;
        for Retry { id, .. } in self.withdrawn(under_way())? {
            self.member(id.kernel).results.withdrawn.insert(*id);
        }
        Ok(done)
    }

    /// Has the transactions that have failed their trials run after all others, for as long as that helps. Revokes the rest.
    fn try_again(
        &mut self,
        script: &Script,
        (footprints, window_max): (&Footprints, usize),
        windows: &mut Vec<Window>,
    ) -> Result<(), Error> {
        let outcomes = Vec::from_iter(self.members.iter().map(|it| &it.results.outcomes));
        // A withdrawal may have ended only after the request's turn.
        let is_open = |it: &&Retry| {
            (it.redo.is_on_trial || it.is_under_way)
                && !outcomes[it.id.kernel.0 as usize].contains_key(&it.id)
        };
        let open: Vec<_> = script.par_requests().filter(is_open).collect();
        let mut failed = self.withdrawn(open)?;
        for Retry { id, .. } in failed.iter().filter(|it| it.is_under_way) {
            self.member(id.kernel).results.withdrawn.insert(*id);
        }
        if failed.is_empty() {
            return Ok(());
        }
        let tags = failed.iter().map(|it| it.tag).collect();
        for member in &mut self.members {
            member.inbox.push(Input::Recovery(Box::new(member.recall.again(&tags))));
        }
        for _ in 0..RETRIALS_MAX {
            for window in failed.chunks(window_max) {
                windows.push(self.run_waves(window, footprints)?.0);
            }
            let before = failed.len();
            failed = self.withdrawn(failed)?;
            if failed.len() == before {
                break;
            }
        }
        for window in failed.chunks(window_max) {
            for retry in window {
                let member = self.member(retry.id.kernel);
                member.results.revoked.insert(retry.id);
                member.inbox.push(Input::Redo(Box::new(retry.revocation())));
            }
            self.settle(AWAITING_ROUNDS_MAX, true)?;
        }
        Ok(())
    }

    fn withdrawn<'r>(
        &self,
        among: impl IntoIterator<Item = &'r Retry>,
    ) -> Result<Vec<&'r Retry>, Error> {
        let is_withdrawn = |retry: &'r Retry| {
            Ok(self.members[retry.id.kernel.0 as usize].is_withdrawn(retry)?.then_some(retry))
        };
        among.into_iter().filter_map(|it| is_withdrawn(it).transpose()).collect()
    }

    /// How many of some steps can begin at the present time. It is at least one.
    fn window_length(&self, steps: &[Step], footprints: &Footprints) -> usize {
        let dues = self.members.iter().filter_map(|it| it.pressure.next_due);
        let mut until =
            dues.filter(|&due| due > self.time).fold(Time(self.time.0 + WINDOW_MS), Ord::min);
        let fits = |step: &&Step| {
            let wake = step.running().and_then(|it| footprints.wake_of(it));
            // A sleep that began early would end early.
            let fits = step.retry().is_some()
                && step.time < until
                && !wake.is_some_and(|it| it.is_sleep && step.time > self.time);
            until = wake.map_or(until, |it| until.min(it.at));
            fits
        };
        steps.iter().take_while(fits).count().max(1)
    }

    /// Runs some requests. A transaction that fails its trial may have overtaken one that pays for it, where lost batches have hidden
    /// that. So it is tried again at once, which mostly saves a pass.
    fn run_window(
        &mut self,
        requests: &[&Retry],
        footprints: &Footprints,
    ) -> Result<Window, Error> {
        self.members.iter_mut().for_each(|member| member.results.short.clear());
        let (mut window, mut failed) = self.run_waves(requests, footprints)?;
        let mut late = Vec::new();
        for _ in 0..PROMPT_RETRIALS_MAX {
            let again = Vec::from_iter(failed.iter().map(|&place| requests[place]));
            let tags = FxHashSet::from_iter(again.iter().map(|it| it.tag));
            self.members.iter_mut().for_each(|it| it.results.short.retain(|it| !tags.contains(it)));
            let (retrial, still) = self.run_waves(&again, footprints)?;
            if still.len() == failed.len() {
                break;
            }
            let succeeded =
                retrial.waves().into_iter().flatten().filter(|it| still.binary_search(it).is_err());
            late.extend(succeeded.map(|it| failed[it]));
            failed = still.iter().map(|&it| failed[it]).collect();
        }
        let is_any_short = self.members.iter().any(|it| !it.results.short.is_empty());
        window.end(late, is_any_short || !failed.is_empty());
        Ok(window)
    }

    /// Runs each of some requests once. Also gives the places of those that have failed their trials, in order.
    fn run_waves(
        &mut self,
        requests: &[&Retry],
        footprints: &Footprints,
    ) -> Result<(Window, Vec<usize>), Error> {
        let window = Window::plan(requests.iter().map(|it| it.running()).collect(), footprints);
        let mut failed = Vec::new();
        for wave in window.waves() {
            self.run_wave(wave.iter().map(|&place| requests[place]).collect())?;
            if self.members.iter().all(|it| it.results.awaited.is_empty()) {
                continue;
            }
            for (place, retry) in wave.into_iter().map(|place| (place, requests[place])) {
                let member = self.member(retry.id.kernel);
                if member.results.awaited.remove(&retry.id) && member.is_withdrawn(retry)? {
                    self.failed_trials.insert(retry.tag);
                    failed.push(place);
                }
            }
        }
        failed.sort_unstable();
        Ok((window, failed))
    }

    /// Those that are refused as too many are sent again, for as long as some get in.
    fn run_wave(&mut self, mut wave: Vec<&Retry>) -> Result<(), Error> {
        self.members.iter_mut().for_each(|member| member.results.awaited.clear());
        while !wave.is_empty() {
            let mut shares = vec![Vec::new(); self.members.len()];
            wave.iter().for_each(|it| shares[it.id.kernel.0 as usize].push(*it));
            let submit = |(member, own): (&mut Member, Vec<&Retry>)| {
                for retry in own {
                    if !retry.is_under_way || member.results.withdrawn.contains(&retry.id) {
                        if member.results.overloaded.remove(&retry.id) {
                            member.results.outcomes.remove(&retry.id);
                        }
                        member.inbox.push(Input::Redo(Box::new(retry.redo.clone())));
                    }
                }
            };
            match wave.len() < SHARED_REQUESTS_MIN {
                true => self.members.iter_mut().zip(shares).for_each(submit),
                false => self.members.par_iter_mut().zip(shares).for_each(submit),
            }
            self.settle(ROUNDS_MAX, false)?;
            if self.members.iter().all(|it| it.results.overloaded.is_empty()) {
                break;
            }
            let sent = wave.len();
            wave.retain(|it| {
                self.members[it.id.kernel.0 as usize].results.overloaded.contains(&it.id)
            });
            if wave.len() == sent {
                break;
            }
            self.settle(ROUNDS_MAX, true)?;
        }
        self.members.iter_mut().for_each(|member| member.results.overloaded.clear());
        Ok(())
    }

    fn member(&mut self, kernel: KernelId) -> &mut Member {
        &mut self.members[kernel.0 as usize]
    }

    /// Has every kernel know the times and seeds that it needs by then.
    fn recall(&mut self, until: Time) {
        for member in &mut self.members {
            let recall = member.recall.until(until, self.time);
            member.inbox.extend(recall.map(|it| Input::Recovery(Box::new(it))));
        }
    }

    /// Sends what was on its way at the cut.
    fn send_again(&mut self) -> Result<(), Error> {
        for place in 0..self.members.len() {
            for stream in self.members[place].kernel.streams() {
                let query = Query::Resend { to: stream.peer, after: stream.acked };
                if let Answer::Resend(packets) = self.members[place].ask(&query)? {
                    self.member(stream.peer).inbox.extend(packets.into_iter().map(Input::Packet));
                }
            }
        }
        Ok(())
    }

    fn finish_deploys(&mut self) -> Result<(), Error> {
        let mut releases = Releases::default();
        for member in &self.members {
            releases.note(&member.kernel).map_err(|fault| member.fault(fault))?;
        }
        for member in &mut self.members {
            let commands = releases.commands_for(&member.kernel);
            member.inbox.splice(..0, commands.into_iter().map(Input::Command));
        }
        Ok(())
    }

    /// Moves on to a time, and stops at each timer on the way. Where that is far more often than the kernels stopped at first, as
    /// when clocks have jumped, it takes ever longer strides.
    fn pass_time(&mut self, until: Time) -> Result<(), Error> {
        let (mut reached, mut stride) = (Time::default(), 1_u64);
        for stops in 0.. {
            if stops > self.stops_max {
                stride = stride.saturating_mul(2);
            }
            let dues = self.members.iter().filter_map(|member| member.pressure.next_due);
            match dues.min().map(|due| due.max(Time(reached.0.saturating_add(stride)))) {
                Some(due) if due <= until => {
                    (self.time, reached) = (due.max(self.time), due.max(self.time))
                }
                _ => break,
            }
            self.recall(self.time);
            self.settle(ROUNDS_MAX, true)?;
        }
        self.time = self.time.max(until);
        self.recall(self.time);
        Ok(())
    }

    /// Runs rounds until no kernel has anything to do. Acknowledgements count as work if `wants_acks`, or while a request has not ended.
    fn settle(&mut self, mut rounds: usize, wants_acks: bool) -> Result<(), Error> {
        for _ in 0..AWAITING_ROUNDS_MAX {
            let is_awaiting = self.members.iter().any(|it| !it.results.awaited.is_empty());
            let busy = |wants_acks| {
                Vec::from_iter(self.members.iter().map(|it| it.has_work(self.time, wants_acks)))
            };
            let mut has_work = busy(false);
            if !has_work.contains(&true) && (is_awaiting || wants_acks) {
                has_work = busy(true);
            }
            if !has_work.contains(&true) || rounds == 0 {
                break;
            }
            rounds -= usize::from(!is_awaiting);
            self.run_round(&has_work)?;
        }
        Ok(())
    }

    /// No kernel hears anything of the same round, so the result does not depend on which runs first.
    fn run_round(&mut self, has_work: &[bool]) -> Result<(), Error> {
        let Self { members, time, salt, answers, .. } = self;
        let busy =
            Vec::from_iter(members.iter_mut().zip(has_work).filter(|it| *it.1).map(|it| it.0));
        let is_small = busy.len() == 1
            || busy.iter().map(|it| it.inbox.len()).sum::<usize>() < SHARED_INPUTS_MIN;
        let run = |member: &mut Member| member.run(*time, *salt, answers);
        let packets: Result<Vec<_>, _> = match is_small {
            true => busy.into_iter().map(run).collect(),
            false => busy.into_par_iter().with_max_len(1).map(run).collect(),
        };
        for packet in packets?.into_iter().flatten() {
            self.member(packet.to).inbox.push(Input::Packet(packet));
        }
        Ok(())
    }
}

impl Pass {
    /// How a request has ended, if it has.
    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.of(request.kernel).outcomes.get(&request)
    }

    /// The requests of a kernel that have ended, in no order.
    pub fn ended(&self, kernel: KernelId) -> impl Iterator<Item = (RequestId, &Outcome)> {
        self.of(kernel).outcomes.iter().map(|(request, outcome)| (*request, outcome))
    }

    /// Whether a request was admitted, and has not ended.
    pub fn is_running(&self, request: RequestId) -> bool {
        self.of(request.kernel).running.contains(&request)
    }

    pub fn has_withdrawn(&self, request: RequestId) -> bool {
        self.of(request.kernel).withdrawn.contains(&request)
    }

    pub fn has_called(&self, key: &FetchKey) -> bool {
        self.results.iter().any(|it| it.calls.contains(key))
    }

    pub fn dropped_commands(&self) -> impl Iterator<Item = &DroppedCommand> {
        self.results.iter().flat_map(|it| &it.dropped_commands)
    }

    pub fn observed(&self) -> Vec<&Observed> {
        self.results.iter().map(|it| &it.observed).collect()
    }

    pub fn failed_trials(&self) -> &FxHashSet<RequestTag> {
        &self.failed_trials
    }

    /// Whether it has run every two requests that conflict in their order, by all that is known now.
    pub fn has_kept_order(&self, footprints: &Footprints) -> bool {
        self.windows.par_iter().all(|window| window.has_kept_order(footprints))
    }

    /// Whether it has revoked a transaction that had failed all its trials.
    pub fn has_revoked(&self, request: RequestId) -> bool {
        self.of(request.kernel).revoked.contains(&request)
    }

    pub fn has_revoked_any(&self) -> bool {
        self.results.iter().any(|it| !it.revoked.is_empty())
    }

    fn of(&self, kernel: KernelId) -> &Results {
        &self.results[kernel.0 as usize]
    }
}
