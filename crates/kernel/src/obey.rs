//! Commands: what the cluster and its operators do to a kernel.
//!
//! Each is an input like any other, so it happens at one place in the log, on every replica and in
//! every replay. A door may send one twice, so each must bear that.

use crate::rules::Rules;
use crate::state::State;
use crate::work::Work;
use crate::{
    Attempt, Code, Command, Directive, Fault, LogbookEntry, NAME_BYTES_MAX, NOTE_BYTES_MAX, Notice,
    Pause, Problem, Quotas, Vat,
};

/// A whole window must fit in the queues between two nodes.
const WINDOW_BYTES_MAX: u64 = 16 << 20;

/// Why a command was not carried out.
pub(crate) enum Objection {
    /// The command's doing. It has changed nothing.
    Problem(Problem),
    /// This replica's.
    Fault(Fault),
}

impl State {
    /// Carries out a command or refuses it, and says which.
    pub fn obey(
        &mut self,
        attempt: Attempt,
        command: &Command,
        given: Option<&Directive>,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let (principal, note) = given.map_or(("", ""), |given| (&given.principal, &given.note));
        let notice = match self.carry_out(attempt, command, (principal, note), work) {
            Ok(()) => Notice::Done(attempt),
            Err(Objection::Problem(problem)) => Notice::Refused(attempt, problem),
            Err(Objection::Fault(fault)) => return Err(fault),
        };
        work.notices.push(notice);
        Ok(())
    }

    fn carry_out(
        &mut self,
        attempt: Attempt,
        command: &Command,
        (principal, note): (&str, &str),
        work: &mut Work,
    ) -> Result<(), Objection> {
        require(principal.len() <= NAME_BYTES_MAX, Code::TooLarge, "the principal is too long")?;
        let too_long = format!("a note may have at most {NOTE_BYTES_MAX} bytes");
        require(note.len() <= NOTE_BYTES_MAX, Code::TooLarge, too_long)?;
        let (time, mut decided) = (self.head.time, None);
        match command {
            // These are the cluster's own business, or too large for the logbook.
            Command::Reopen { era } => return Ok(self.reopen(*era, attempt, work)?),
            Command::Revise(revision) => return Ok(self.registry.revise(revision)?),
            Command::Install { module } => return self.apps.install(module, time),
            Command::Follow(release) => return Ok(self.follow(*release).map(drop)?),

            Command::Activate { module } => self.activate(*module)?,
            Command::Pause(vat) => {
                let (principal, note) = (Some(principal.to_owned()), note.to_owned());
                self.pause(Pause {
                    vat: self.own(vat)?.clone(),
                    time,
                    principal,
                    note,
                    branches: 0,
                })?;
            }
            Command::Resume(vat) => self.resume(self.own(vat)?)?,
            Command::SetQuotas(quotas) => self.mail.set_quotas(workable(*quotas)?),
            Command::LimitVat(vat, limit) => {
                require(*limit != Some(0), Code::BadArgument, "to admit nothing, pause the vat")?;
                self.mail.limit_vat(self.own(vat)?, *limit);
            }
            Command::Resolve { .. } if self.logbook.has(command) => return Ok(()),
            Command::Resolve { incident, remedy, .. } => {
                decided = self.resolve(attempt, *incident, remedy, principal, work)?;
            }
            Command::AdoptRules { rules } if *rules <= self.head.version() => return Ok(()),
            Command::AdoptRules { rules } => {
                // To refuse would be to part ways with the replicas that do know them.
                Rules::of(*rules).ok_or(Fault::UnknownRules(*rules))?;
                self.head.adopted = *rules;
            }
        }
        let (principal, note, command) = (principal.into(), note.into(), command.clone());
        self.logbook.add(LogbookEntry { attempt, time, principal, note, command }, decided);
        Ok(())
    }

    /// Refuses a vat of another kernel.
    pub fn own<'a>(&self, vat: &'a Vat) -> Result<&'a Vat, Problem> {
        let is_short = vat.name.len() <= 2 * NAME_BYTES_MAX + 1;
        require(is_short, Code::TooLarge, "no vat has so long a name")?;
        let owner = self.mail.slots.owner(vat.id);
        let elsewhere = format!("{} lives on kernel {owner}", vat.name);
        require(owner == self.id, Code::WrongKernel, elsewhere).map(|()| vat)
    }
}

fn workable(quotas: Quotas) -> Result<Quotas, Problem> {
    let Quotas { vat_backlog, kernel_backlog, runaway_backlog, window_messages, window_bytes } =
        quotas;
    let all = [vat_backlog, kernel_backlog, runaway_backlog, window_messages, window_bytes];
    require(!all.contains(&0), Code::BadArgument, "every quota must be at least 1")?;
    let too_wide = format!("`window_bytes` may be at most {WINDOW_BYTES_MAX}");
    require(window_bytes <= WINDOW_BYTES_MAX, Code::BadArgument, too_wide).map(|()| quotas)
}

pub(crate) fn require(holds: bool, code: Code, detail: impl Into<String>) -> Result<(), Problem> {
    if holds { Ok(()) } else { Err(Problem::new(code, detail)) }
}

impl From<Problem> for Objection {
    fn from(problem: Problem) -> Self {
        Self::Problem(problem)
    }
}

impl From<Fault> for Objection {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}
