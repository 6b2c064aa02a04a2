//! All kernels side by side, with packets that are never lost or late.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Answer, Attempt, BATCH_FUEL, Batch, BatchIndex, Command, Era, FetchKey, Fetched, Hash, Input,
    Kernel, KernelId, Notice, Outcome, Query, RequestId, Time,
};
use rayon::prelude::*;

use crate::first_run::FirstRun;
use crate::script::{Action, Script, Step};
use crate::{DroppedCommand, Error, Releases, Survivors, cut};

/// An app may never come to rest. So a step ends after so many rounds, or so many more while its request has not ended.
const ROUNDS_MAX: usize = 64;
const AWAITING_ROUNDS_MAX: usize = 4096;

/// Acknowledgements wait for a batch to ride in, until a kernel is owed so many.
const UNACKNOWLEDGED_MAX: u64 = 16;

/// One pass of a redo.
pub struct Stage {
    members: Vec<Member>,
    time: Time,
    /// All seeds follow from this, and so from the surviving history.
    salt: Hash,
    saved: BTreeSet<RequestId>,
    outcomes: BTreeMap<RequestId, Outcome>,
    /// The recorded answers of servers outside that no call has had yet.
    answers: BTreeMap<FetchKey, Fetched>,
    /// The calls to the outside that were made again.
    pub calls: BTreeSet<FetchKey>,
    pub dropped_commands: Vec<DroppedCommand>,
}

struct Member {
    id: KernelId,
    kernel: Kernel,
    /// Those after the floor.
    batches: Vec<(Bytes, Hash)>,
    inbox: Vec<Input>,
    /// The requests and commands that have yet to be admitted or carried out.
    attempts: BTreeMap<Attempt, Input>,
}

impl Stage {
    /// Every kernel just after the cut, and told of the recovery.
    pub fn at_cut(
        survivors: &dyn Survivors,
        runs: &[FirstRun],
        cut: &[BatchIndex],
    ) -> Result<Self, Error> {
        let salt = Hash::of(&Vec::from_iter(runs.iter().flat_map(|run| run.hash.0)));
        let era = Era(runs.iter().map(|run| run.era.0 + 1).max().unwrap_or_default());
        let member = |(run, &cut): (&FirstRun, &BatchIndex)| {
            let (kernel, (batches, inbox, attempts)) =
                (survivors.at_floor(run.id)?, Default::default());
            let mut member = Member { id: run.id, kernel, batches, inbox, attempts };
            for ran in run.through(cut) {
                member.run(&ran.batch, ran.bytes.clone())?;
            }
            let commands =
                [Command::Recovered { era }, Command::Restored { mark: salt.short() as u32 }];
            let first = Batch { inputs: commands.map(Input::Command).into(), ..Batch::default() };
            member.run(&first, first.encode())?;
            // A number that a receipt or a request's id may name is never used for other work.
            for _ in member.kernel.batch().0..cut::last_known(runs, run).0 {
                member.run(&Batch::default(), Bytes::new())?;
            }
            Ok(member)
        };
        let members = runs.par_iter().zip(cut).map(member).collect::<Result<Vec<_>, _>>()?;
        let (time, saved, outcomes, answers, calls, dropped_commands) = Default::default();
        Ok(Self { members, time, salt, saved, outcomes, answers, calls, dropped_commands })
    }

    pub fn perform(
        &mut self,
        script: &Script,
        progress: &dyn Fn(usize, usize),
    ) -> Result<(), Error> {
        self.answers.clone_from(&script.answers);
        // Incidents get other numbers from here on, so a remedy for a later one could hit the wrong one.
        let is_stray = |step: &Step| match step.command() {
            Some(&Command::Resolve { incident, .. }) => {
                !self.member(step.kernel).has_incident(incident)
            }
            Some(Command::Cut { .. }) => true,
            _ => false,
        };
        let (strays, steps): (Vec<_>, Vec<_>) = script.steps.iter().partition(|it| is_stray(it));
        for step in strays {
            let (kernel, command) = (step.kernel, step.command().expect("it is a command").clone());
            let reason = "what it names lay beyond the cut".to_owned();
            self.dropped_commands.push(DroppedCommand { kernel, command, reason });
        }
        self.finish_deploys()?;
        for retry in script.requests().filter(|it| script.under_way.contains_key(&it.id)) {
            let withdraw =
                Command::Withdraw { request: retry.id, actor: retry.redo.request.actor.clone() };
            self.members[retry.id.kernel.0 as usize].inbox.push(Input::Command(withdraw));
        }
        // Work that was under way must not end before it hears of its cancel.
        let is_early = |step: &&Step| matches!(step.command(), Some(Command::Cancel { request, .. }) if script.under_way.contains_key(request));
        let (early, steps): (Vec<_>, Vec<_>) = steps.into_iter().partition(is_early);
        early.into_iter().for_each(|step| self.submit(step));
        (0..self.members.len()).try_for_each(|place| self.run(place))?;
        self.send_again()?;
        self.settle(AWAITING_ROUNDS_MAX, None)?;
        for (done, &step) in steps.iter().enumerate() {
            progress(done, steps.len());
            self.pass_time(step.time)?;
            self.submit(step);
            match &step.action {
                Action::Request(retry) => self.settle(ROUNDS_MAX, Some(retry.id))?,
                Action::Command(_) => {
                    self.settle(ROUNDS_MAX, None)?;
                    self.finish_deploys()?;
                }
            }
        }
        self.pass_time(script.end)?;
        self.settle(AWAITING_ROUNDS_MAX, None)
    }

    /// How a request has ended in this pass, if it has.
    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.outcomes.get(&request)
    }

    /// Whether a request has been admitted in this pass, or its key was found to be spent.
    pub fn has_saved(&self, request: RequestId) -> bool {
        self.saved.contains(&request)
    }

    /// The hash of each kernel's last batch.
    pub fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.members.iter().map(|member| member.kernel.hash())
    }

    pub fn finish(self) -> impl Iterator<Item = (Kernel, Vec<(Bytes, Hash)>)> {
        self.members.into_iter().map(|member| (member.kernel, member.batches))
    }

    fn member(&self, kernel: KernelId) -> &Member {
        &self.members[kernel.0 as usize]
    }

    fn submit(&mut self, step: &Step) {
        self.members[step.kernel.0 as usize].inbox.push(match &step.action {
            Action::Request(retry) => Input::Redo(Box::new(retry.redo.clone())),
            Action::Command(input) => input.clone(),
        });
    }

    /// Sends what was on its way at the cut.
    fn send_again(&mut self) -> Result<(), Error> {
        for place in 0..self.members.len() {
            for stream in self.members[place].kernel.streams() {
                let query = Query::Resend { to: stream.peer, after: stream.acked };
                if let Answer::Resend(packets) = self.members[place].ask(&query)? {
                    self.members[stream.peer.0 as usize]
                        .inbox
                        .extend(packets.into_iter().map(Input::Packet));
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
            member
                .inbox
                .splice(..0, releases.commands_for(&member.kernel).into_iter().map(Input::Command));
        }
        Ok(())
    }

    /// Moves on to a time, and stops at each timer on the way.
    fn pass_time(&mut self, until: Time) -> Result<(), Error> {
        let mut reached = Time::default();
        loop {
            let dues = self.members.iter().filter_map(|member| member.kernel.pressure().next_due);
            match dues.min().map(|due| due.max(Time(reached.0 + 1))) {
                Some(due) if due <= until => (self.time, reached) = (due, due),
                _ => break,
            }
            self.settle(ROUNDS_MAX, None)?;
        }
        self.time = until;
        Ok(())
    }

    /// Runs batches until no kernel has anything to do.
    fn settle(&mut self, rounds: usize, awaited: Option<RequestId>) -> Result<(), Error> {
        for round in 0..AWAITING_ROUNDS_MAX {
            let is_awaiting = awaited.is_some_and(|request| !self.outcomes.contains_key(&request));
            let busy = |wants_acks| {
                let places = 0..self.members.len();
                Vec::from_iter(
                    places.filter(|&it| self.members[it].has_work(self.time, wants_acks)),
                )
            };
            let mut places = busy(false);
            if places.is_empty() && (is_awaiting || awaited.is_none()) {
                places = busy(true);
            }
            if places.is_empty() || (round >= rounds && !is_awaiting) {
                break;
            }
            places.into_iter().try_for_each(|place| self.run(place))?;
        }
        Ok(())
    }

    fn run(&mut self, place: usize) -> Result<(), Error> {
        let member = &mut self.members[place];
        let (kernel, index, inputs) =
            (member.id, member.kernel.batch().next(), std::mem::take(&mut member.inbox));
        for (position, input) in (0..).zip(&inputs) {
            if !matches!(
                input,
                Input::Packet(_) | Input::Fetched(_) | Input::Command(Command::Withdraw { .. })
            ) {
                member.attempts.insert(Attempt { batch: index, position }, input.clone());
            }
        }
        let seed =
            Hash::of(&[self.salt.short(), kernel.0.into(), index.0].map(u64::to_le_bytes).concat())
                .short();
        let batch = Batch { time: self.time, fuel: BATCH_FUEL, seed, inputs, ..Batch::default() };
        let outputs = member.run(&batch, batch.encode())?;
        for key in member.kernel.open_calls().map_err(|fault| member.fault(fault))? {
            self.calls.insert(key);
            member.inbox.extend(self.answers.remove(&key).map(|it| Input::Fetched(Box::new(it))));
        }
        for notice in outputs.notices {
            match notice {
                Notice::Finished(it) => _ = self.outcomes.insert(it.request, it.outcome),
                Notice::Saved(attempt, request) => {
                    self.saved.insert(request);
                    // Its key had expired and was used anew, but here the first use has ended later.
                    if let Some(Input::Redo(redo)) = member.attempts.remove(&attempt)
                        && redo.admitted != request.batch
                    {
                        let words = "its key is still that of an earlier request";
                        let failure = Failure::new(FailureKind::Revoked, words);
                        let own = RequestId { batch: redo.admitted, ..request };
                        self.outcomes.insert(own, Outcome::Failed(failure));
                    }
                }
                Notice::Done(attempt) => _ = member.attempts.remove(&attempt),
                Notice::Refused(attempt, problem) => match member.attempts.remove(&attempt) {
                    // That is not its first answer, so it is put off.
                    Some(Input::Redo(redo)) => {
                        let request =
                            RequestId { kernel, batch: redo.admitted, key: redo.request.digest() };
                        let failure = Failure::new(FailureKind::Revoked, problem.detail);
                        self.outcomes.insert(request, Outcome::Failed(failure));
                    }
                    Some(input) => {
                        let (command, reason) =
                            (input.command().expect("it is a command").clone(), problem.detail);
                        self.dropped_commands.push(DroppedCommand { kernel, command, reason });
                    }
                    // It was queued at the cut. If it was admitted later, it is in the script.
                    None => {}
                },
            }
        }
        for packet in outputs.packets {
            self.members[packet.to.0 as usize].inbox.push(Input::Packet(packet));
        }
        Ok(())
    }
}

impl Member {
    fn run(&mut self, batch: &Batch, bytes: Bytes) -> Result<crank_kernel::Outputs, Error> {
        let outputs = self.kernel.run(batch).map_err(|fault| self.fault(fault))?;
        self.batches.push((bytes, outputs.hash));
        Ok(outputs)
    }

    fn has_work(&self, now: Time, wants_acks: bool) -> bool {
        let pressure = self.kernel.pressure();
        let wants_acks = wants_acks || pressure.unacknowledged > UNACKNOWLEDGED_MAX;
        let is_news =
            |input: &Input| wants_acks || !matches!(input, Input::Packet(it) if it.count == 0);
        pressure.runnable
            || pressure.next_due.is_some_and(|due| due <= now)
            || self.inbox.iter().any(is_news)
    }

    fn has_incident(&self, number: u64) -> bool {
        let after = number.saturating_sub(1);
        [Query::Stalled { after }, Query::DeadLetters { after }].iter().any(|query| {
            matches!(self.ask(query), Ok(Answer::Stalled(page) | Answer::DeadLetters(page))
                if page.first().is_some_and(|it| it.number == number))
        })
    }

    fn ask(&self, query: &Query) -> Result<Answer, Error> {
        self.kernel.query(query).map_err(|fault| self.fault(fault))
    }

    fn fault(&self, fault: crank_kernel::Fault) -> Error {
        Error::Fault(self.id, self.kernel.batch(), fault)
    }
}
