//! Commands: what the cluster and its operators do to a kernel.
//!
//! Each is an input like any other, so it happens at one place in the log, on every replica and in
//! every replay. An operator's has a key, as a call has, so its copies and repeats do nothing. It also
//! has a date, so one that was held up cannot undo a command that was given after it.

use bytes::Bytes;

use crate::admission::keys::{Claim, KeyHome};
use crate::api::objection::{Objection, require};
use crate::api::origin::Account;
use crate::api::rules::{OVERTAKING_MS, RULES};
use crate::crank::work::Work;
use crate::state::State;
use crate::{
    Attempt, Code, Command, Directive, Fault, LogbookEntry, NAME_BYTES_MAX, NOTE_BYTES_MAX, Notice,
    Outcome, Pause, Problem, Quotas, Revision, Time, Vat, Versioned, delay_max_ms,
};

/// A whole window must fit in the queues between two nodes.
const WINDOW_BYTES_MAX: u64 = 16 << 20;

impl State {
    /// Carries out a command or refuses it, and says which.
    pub fn obey(
        &mut self,
        attempt: Attempt,
        command: &Command,
        given: Option<&Directive>,
        work: &mut Work,
    ) -> Result<(), Fault> {
        if let Command::Cancel { request, owner } = command {
            let queued = given.map_or(Ok(()), |it| check_author(&it.principal, &it.note));
            let queued = queued.and_then(|()| {
                self.queue_cancel((*request, owner.as_deref()), (attempt, given), work)
            });
            work.notices.extend(queued.err().map(|problem| Notice::Refused(attempt, problem)));
            return Ok(());
        }
        let obeyed = match given {
            Some(directive) => self.carry_out_once(attempt, directive, work),
            None => self.carry_out(attempt, command, ("", ""), work),
        };
        let notice = match obeyed {
            Ok(()) => Notice::Done(attempt),
            Err(Objection::Problem(problem)) => Notice::Refused(attempt, problem),
            Err(Objection::Fault(fault)) => return Err(fault),
        };
        work.notices.push(notice);
        Ok(())
    }

    fn carry_out_once(
        &mut self,
        attempt: Attempt,
        directive: &Directive,
        work: &mut Work,
    ) -> Result<(), Objection> {
        let Directive { principal, given, note, command, .. } = directive;
        let claim = Claim::of_directive(directive);
        if self.look_up_key(claim)??.is_some() {
            return Ok(());
        }
        let overtaken = "this command was held up, and a later one about the same thing has taken \
                         effect; look at how things stand before giving it again";

        let original = self.forgotten_original(command, *given);
        let since = original.unwrap_or(Time(given.0.saturating_add(OVERTAKING_MS)));
        require(!self.is_overtaken(command, since), Code::Overtaken, overtaken)?;
        if original.is_some() {
            return Ok(());
        }
        self.carry_out(attempt, command, (principal, note), work)?;
        self.keys.admit(claim, (Account::default(), KeyHome::default()), attempt.batch);
        self.keys.end(claim.digest, attempt.batch, Outcome::Returned(Bytes::new()));
        Ok(())
    }

    /// When an equal command took effect, whose key was kept when this one was given and may be
    /// forgotten by now. Only a step of a deploy reaches the log so late.
    fn forgotten_original(&self, command: &Command, Time(given): Time) -> Option<Time> {
        let window_ms = self.keys.window_ms();
        let in_time = self.head.time.0.saturating_sub(delay_max_ms(window_ms));
        let [from, to] = [given, in_time].map(|time| Time(time.saturating_sub(window_ms)));
        self.logbook.time_of(command, from..to)
    }

    /// Whether a command would undo one that took effect after that time.
    fn is_overtaken(&self, command: &Command, since: Time) -> bool {
        let Some(mut later) = self.logbook.since(since) else { return true };
        later.any(|later| self.would_undo(command, later))
    }

    fn would_undo(&self, command: &Command, other: &Command) -> bool {
        use Command::{Activate, LimitVat, Pause, Resolve, Resume, Revise, SetQuotas};
        match (command, other) {
            (Pause(vat), Resume(other)) | (Resume(vat), Pause(other)) => vat.id == other.id,
            (LimitVat(vat, limit), LimitVat(other, its)) => vat.id == other.id && limit != its,
            (SetQuotas(changes), SetQuotas(others)) => changes.contradicts(*others),
            (Activate { module }, Activate { module: other }) => {
                module != other && !self.apps.are_of_different_apps(*module, *other)
            }
            (Resolve { incident, .. }, Resolve { incident: its, .. }) => {
                incident == its && command != other
            }
            (Revise(revision), Revise(other)) => revision
                .values
                .iter()
                .any(|value| other.values.iter().any(|it| it.key == value.key)),
            _ => false,
        }
    }

    fn carry_out(
        &mut self,
        attempt: Attempt,
        command: &Command,
        (principal, note): (&str, &str),
        work: &mut Work,
    ) -> Result<(), Objection> {
        check_author(principal, note)?;
        let (time, mut decided) = (self.head.time, None);
        match command {
            Command::Cancel { .. } => {
                unreachable!("a cancel is queued, and has its notice later")
            }
            // These are the cluster's own business, or too large for the logbook.
            Command::Tick => return Ok(()),
            Command::Restrain(storers) => {
                self.footprints.restrain(storers, time);
                return Ok(());
            }
            Command::Cut { .. } => return Ok(()),
            Command::Recovered { era } => {
                (self.restores.era, self.restores.recovered_in) = (*era, attempt.batch);
                self.restores.is_redoing = true;
                self.forget_cancels();
                return Ok(self.hold_open_roots()?);
            }
            Command::Restored { mark } => {
                self.feed.shift_eras(*mark);
                (self.restores.mark, self.restores.restored_by) = (*mark, crate::Time(u64::MAX));
                self.begin_withholding();
                // A redo gives the open calls the answers that survive, and another of these follows it.
                if self.restores.recovered_in != attempt.batch {
                    self.end_redo();
                    self.withhold_open_calls()?;
                    self.fetches.open_waiting(attempt.batch, &mut work.fetches)?;
                }
                return Ok(());
            }
            Command::Revise(revision) if note.is_empty() => {
                return Ok(self.registry.revise(revision)?);
            }
            Command::Install { module } => return self.apps.install(module, time),
            Command::Follow(release) => return Ok(self.follow(*release).map(drop)?),

            // An operator's order, which its note names.
            Command::Revise(revision) => self.registry.revise(revision)?,
            Command::Activate { module } => self.activate(*module)?,
            Command::Pause(vat) => {
                let (principal, note) = (Some(principal.to_owned()), note.to_owned());
                self.pause(Pause {
                    vat: self.own(vat)?.clone(),
                    time,
                    principal,
                    note,
                    branches: 0,
                    is_inherited: false,
                })?;
            }
            Command::Resume(vat) => self.resume(self.own(vat)?)?,
            Command::SetQuotas(changes) => {
                self.mail.set_quotas(workable(changes.apply(self.mail.quotas()))?)
            }
            Command::LimitVat(vat, limit) => {
                require(*limit != Some(0), Code::BadArgument, "to admit nothing, pause the vat")?;
                self.mail.limit_vat(self.own(vat)?, *limit);
            }
            Command::Resolve { .. } if self.logbook.has(command) => return Ok(()),
            Command::Resolve { incident, key, remedy, accept_repeat } => {
                let order = (*key, remedy, *accept_repeat);
                decided = self.resolve(attempt, *incident, order, principal, work)?;
            }
            Command::AdoptRules { rules } if *rules <= self.head.version() => return Ok(()),
            Command::AdoptRules { rules } => {
                // To refuse would be to part ways with the replicas that do know them.
                if *rules > RULES {
                    return Err(Fault::UnknownRules(*rules).into());
                }
                self.head.adopted = *rules;
            }
        }
        let (principal, note, command) = (principal.into(), note.into(), abridged(command));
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

fn check_author(principal: &str, note: &str) -> Result<(), Problem> {
    require(principal.len() <= NAME_BYTES_MAX, Code::TooLarge, "the principal is too long")?;
    let too_long = format!("a note may have at most {NOTE_BYTES_MAX} bytes");
    require(note.len() <= NOTE_BYTES_MAX, Code::TooLarge, too_long)
}

/// A command as the logbook keeps it. Of a revision, that is only which values it wrote.
fn abridged(command: &Command) -> Command {
    let Command::Revise(Revision { after, values }) = command else { return command.clone() };
    let values = values.iter().map(|it| Versioned { value: Bytes::new(), ..it.clone() });
    Command::Revise(Revision { after: *after, values: values.collect() })
}

fn workable(quotas: Quotas) -> Result<Quotas, Problem> {
    let Quotas {
        vat_backlog,
        kernel_backlog,
        runaway_backlog,
        window_messages,
        window_bytes,
        result_bytes,
    } = quotas;
    let all =
        [vat_backlog, kernel_backlog, runaway_backlog, window_messages, window_bytes, result_bytes];
    require(!all.contains(&0), Code::BadArgument, "every quota must be at least 1")?;
    let too_wide = format!("`window_bytes` may be at most {WINDOW_BYTES_MAX}");
    require(window_bytes <= WINDOW_BYTES_MAX, Code::BadArgument, too_wide).map(|()| quotas)
}
