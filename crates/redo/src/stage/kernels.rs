//! All kernels side by side, with packets that are never lost or late.
//!
//! They run in *rounds*, in each of which every kernel that has work runs one batch.

use bytes::Bytes;
use crank_kernel::{
    Answer, Command, Era, Hash, Input, Kernel, KernelId, Query, Recalled, RecoveryInput, Release,
    Time,
};
use rayon::prelude::*;

use super::member::Member;
use crate::amendments::Debit;
use crate::cut::Cut;
use crate::first_run::FirstRun;
use crate::script::Script;
use crate::{Changed, Error, Releases, Survivors, events};

/// No step runs without its turn, so only a fault of the kernel's own could keep it busy for so many rounds.
const ROUNDS_MAX: usize = 65_536;

/// With fewer inputs than this, a round is over before other threads could wake.
const SHARED_INPUTS_MIN: u64 = 8;

/// A kernel, and its batches after the floor.
pub type Ended = (Kernel, Vec<(Bytes, Hash)>);

pub struct Kernels {
    pub members: Vec<Member>,
    pub time: Time,
    /// All seeds follow from this, and so from the surviving history.
    pub salt: Hash,
    heed_cancels: bool,
}

impl Kernels {
    /// Every kernel just after the cut, and told of the recovery.
    pub fn at_cut(
        (survivors, ready): (&dyn Survivors, &mut [Option<Kernel>]),
        cut: &Cut,
        refusals: &[Debit],
    ) -> Result<Self, Error> {
        let runs = cut.runs();
        let salt = Hash::of(&Vec::from_iter(runs.iter().flat_map(|run| run.hash.0)));
        let era = Era(runs.iter().map(|run| run.era.0 + 1).max().unwrap_or_default());
        let commands =
            [Command::Recovered { era }, Command::Restored { mark: salt.short() as u32 }];
        let era_end = events::era_end(cut);
        let member = |(run, ready): (&FirstRun, &mut Option<Kernel>)| {
            let kernel =
                ready.take().map_or_else(|| run.kernel_at(survivors, cut.ends(run.id).cut), Ok)?;
            Member::at_cut(cut, (run.id, kernel), (&era_end, &commands), refusals)
        };
        let members = runs
            .par_iter()
            .zip(ready)
            .with_max_len(1)
            .map(member)
            .collect::<Result<Vec<_>, _>>()?;
        let time = members.iter().map(|it| it.pressure.time).min().unwrap_or_default();
        Ok(Self { members, time, salt, heed_cancels: false })
    }

    pub fn member(&mut self, kernel: KernelId) -> &mut Member {
        &mut self.members[kernel.0 as usize]
    }

    /// Some batches beyond the cut, latest first. Between two of a kernel, either little time has passed, or it has run none.
    pub fn ticks_for_keys(&self, cut: &Cut) -> Vec<(Time, KernelId)> {
        let mut ticks = Vec::new();
        for Member { id, kernel, .. } in &self.members {
            let half_step = kernel.key_step_ms().div_ceil(2);
            let stretches =
                cut.beyond(*id).chunk_by(|a, b| a.time.0 / half_step == b.time.0 / half_step);
            ticks.extend(stretches.filter_map(|it| Some((it.last()?.time, *id))));
        }
        ticks.sort_unstable_by_key(|it| std::cmp::Reverse(*it));
        ticks
    }

    /// Has one run a batch, though it may have nothing to do.
    pub fn run_one(&mut self, kernel: KernelId, script: &Script) -> Result<(), Error> {
        self.run_round(&Vec::from_iter(self.members.iter().map(|it| it.id == kernel)), script)
    }

    /// Sends what was on its way at the cut.
    pub fn send_again(&mut self, script: &Script) -> Result<(), Error> {
        self.run_round(&vec![true; self.members.len()], script)?;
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

    /// Has a kernel take a release, with another kernel's copy of the module if it has none.
    pub fn give_release(&mut self, kernel: KernelId, release: Release) -> Result<(), Error> {
        let own = &self.members[kernel.0 as usize];
        if own.kernel.versions().iter().any(|it| it.release == release) {
            return Ok(());
        }
        let copy = |it: &Member| {
            let module = it.kernel.module(release.module).map_err(|fault| it.fault(fault));
            module.map(|module| module.map(|module| (it.id, module))).transpose()
        };
        let found = [own].into_iter().chain(&self.members).find_map(copy).transpose()?;
        if let Some((holder, module)) = found {
            let install = (holder != kernel).then_some(Command::Install { module });
            let commands = install.into_iter().chain([Command::Follow(release)]);
            self.member(kernel).inbox.extend(commands.map(Input::Command));
        }
        Ok(())
    }

    /// Has all act on cancels from now on.
    pub fn heed_cancels(&mut self) {
        if !std::mem::replace(&mut self.heed_cancels, true) {
            self.heed(Recalled::CANCELS);
        }
    }

    /// The same for any such thing, by its name.
    pub fn heed(&mut self, name: u64) {
        let choices = vec![(name, Recalled::Heeded)];
        let input = Box::new(RecoveryInput::Recall { choices, last_numbers: [0; 2] });
        self.members.iter_mut().for_each(|it| it.inbox.push(Input::Recovery(input.clone())));
    }

    /// Gives every kernel the latest releases that any has.
    pub fn finish_deploys(&mut self) -> Result<(), Error> {
        let mut releases = Releases::default();
        for member in &self.members {
            releases.note(&member.kernel).map_err(|fault| member.fault(fault))?;
        }
        for member in &mut self.members {
            let commands = releases.commands_for(&member.kernel);
            member.inbox.extend(commands.into_iter().map(Input::Command));
        }
        Ok(())
    }

    /// Runs rounds until no kernel has anything to do.
    pub fn settle(&mut self, script: &Script) -> Result<(), Error> {
        for _ in 0..ROUNDS_MAX {
            let has_work = Vec::from_iter(self.members.iter().map(|it| it.has_work(self.time)));
            if !has_work.contains(&true) {
                break;
            }
            self.run_round(&has_work, script)?;
        }
        Ok(())
    }

    /// Ends the redo on every kernel.
    pub fn finish(mut self, cut: &Cut, changed: &[Changed]) -> Result<Vec<Ended>, Error> {
        let logs = Vec::from_iter(self.members.iter_mut().map(|it| &*it.kernel.handler_log()));
        let corrections = events::corrections(cut, &logs);
        let finish = |(mut member, corrections): (Member, Vec<_>)| {
            let own = changed.iter().map(|it| it.request).filter(|it| it.kernel == member.id);
            member.finish(own.collect(), &corrections)?;
            Ok((member.kernel, member.batches))
        };
        self.members.into_par_iter().zip(corrections).map(finish).collect()
    }

    /// No kernel hears anything of the same round, so the result does not depend on which runs first.
    fn run_round(&mut self, has_work: &[bool], script: &Script) -> Result<(), Error> {
        let Self { members, time, salt, .. } = self;
        let busy =
            Vec::from_iter(members.iter_mut().zip(has_work).filter(|it| *it.1).map(|it| it.0));
        let is_small =
            busy.len() == 1 || busy.iter().map(|it| it.inputs()).sum::<u64>() < SHARED_INPUTS_MIN;
        let run = |member: &mut Member| member.run(*time, *salt, script);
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
