//! Keeps the [`HandlerLog`], and gives a handler that is redone the time and the seed that it had at first.

use bytes::Bytes;
use crank_abi::{
    Address, Ask, Caller, Cause, ChangeKind, EscrowAsk, HoldEnd, Leg, Progress, home_id,
    read_amounts,
};
use crank_sandbox::Paused;
use serde_cbor_2::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actors::shape::unmark;
use crate::api::origin::Account;
use crate::collections::encoding::{append, decode};
use crate::crank::writer::Writer;
use crate::crank::{Crank, adapter};
use crate::guest::wire::read_ask;
use crate::guest::{Answers, Halt, Ran, run_guest};
use crate::messages::lineage::Lineage;
use crate::messages::message::{Handle, Waiter};
use crate::messages::txn::LogicalTime;
use crate::tasks::task::Task;
use crate::txn::record::Record;
use crate::{
    ActorId, AmountChange, Fault, FirstValues, HandlerLog, HandlerRun, Moment, SeenCall, Time, Uses,
};

/// Answers as a [`Writer`] does, and takes notes.
struct Logging<'w, 'a, 'k> {
    writer: &'w mut Writer<'a, 'k>,
    run: HandlerRun,
    /// How many changes of amounts it has asked for.
    changes: u32,
}

impl HandlerRun {
    /// One that has only read.
    fn of(task: &Task, actor: Address<'_>, moment: Moment) -> Self {
        Self {
            name: name_of_run(task.lineage, task, actor),
            request: task.origin.account.tag(),
            actor: hash_of(actor),
            moment,
            is_start: task.next_call == 0,
            answers_client: matches!(task.handle, Some(Handle { waiter: Waiter::Client(_), .. })),
            ..Self::default()
        }
    }
}

impl Crank<'_> {
    /// The time and the seed of a handler that is not part of a transaction.
    pub fn values_of_run(&self, task: &Task, actor: Address<'_>) -> (Time, u64) {
        let place =
            [self.id.kernel.0.into(), self.id.batch.0, self.id.position].map(u64::to_le_bytes);
        let seed = xxh3_64_with_seed(place.as_flattened(), self.work.seed);
        self.recalled(task.lineage, task, actor).unwrap_or((self.state.head.time, seed))
    }

    /// Fixes the same for a transaction's attempt, unless that has begun in an earlier run.
    #[inline]
    pub fn fix_values_of_attempt(&mut self, lineage: Lineage, task: &Task, actor: Address<'_>) {
        let recalled = self.recalled(lineage, task, actor);
        let Record { terms, tape, .. } = &mut *self.work.scope.record;
        if tape.len() == 0 {
            let now = self.state.head.time;
            (terms.now, terms.seed) = recalled.unwrap_or((now.max(terms.now), self.work.seed));
            // At its first time, no attempt would ever see that a deadline has passed since.
            if terms.lessons.deadlines.iter().any(|it| (terms.now..=now).contains(&it.at)) {
                terms.now = now;
            }
        }
        if self.state.handler_log.is_some() && lineage != Lineage::default() {
            let values = (terms.now, terms.seed);
            self.log_values(task.origin.account, name_of_run(lineage, task, actor), values);
        }
    }

    #[inline]
    fn recalled(&self, lineage: Lineage, task: &Task, actor: Address<'_>) -> Option<(Time, u64)> {
        let recalled = &self.state.restores.first_values;
        (!recalled.is_empty()).then(|| recalled.get(&name_of_run(lineage, task, actor)))?.copied()
    }

    #[cold]
    fn log_values(&mut self, account: Account, run: u64, (time, seed): (Time, u64)) {
        self.log().values.push((account.tag(), FirstValues { run, time, seed }));
    }

    /// Logs what a moved request's own method is given. A redo runs that at this kernel.
    #[cold]
    pub fn log_moved_values(&mut self, task: &Task, actor: Address<'_>) {
        let values = (self.work.scope.record.terms.now, self.work.scope.record.terms.seed);
        self.log_values(task.origin.account, name_of_run(task.lineage, task, actor), values);
    }

    /// Logs that the transaction in the scope commits: now, or at the time of a `Commit` that has come.
    #[cold]
    pub fn log_decision(&mut self, heard: Option<LogicalTime>) {
        let terms = &self.work.scope.record.terms;
        if terms.keeps_undos || terms.is_from_message {
            return;
        }
        let request = terms.origin.account.tag();
        let moment = heard.map_or_else(|| self.moment(), |it| Moment::of_commit(it.0));
        self.log().decisions.push((request, moment));
    }

    /// Later than all that has been logged here.
    fn moment(&mut self) -> Moment {
        let time = self.state.txns.next_tick(self.state.head.time);
        self.log().next_moment(time.0)
    }

    /// Logs a view that a workflow has called.
    #[cold]
    pub fn log_view(&mut self, task: &Task, actor: Address<'_>) {
        let run = HandlerRun::of(task, actor, self.moment());
        self.log().runs.push(run);
    }

    fn log(&mut self) -> &mut HandlerLog {
        self.state.handler_log.as_mut().expect("a log is kept")
    }
}

impl Writer<'_, '_> {
    /// Runs its program while a log is kept.
    #[cold]
    #[inline(never)]
    pub(super) fn run_logged(
        &mut self,
        (entry, cause): (&[u8], &Cause<'_>),
        memory: Option<Paused>,
    ) -> Result<Ran, Fault> {
        let moment = self.crank.moment();
        let (Self { task, program, actor, .. }, scope) = (&*self, &self.crank.work.scope);
        let (task, program, actor) = (*task, *program, *actor);
        let mut run = HandlerRun::of(task, actor, moment);
        let terms = &scope.record.terms;
        run.is_in_clients_transaction =
            scope.run.is_atomic && !terms.keeps_undos && !terms.is_from_message;
        if !scope.run.is_atomic {
            let values = self.crank.values_of_run(task, actor);
            self.crank.log_values(task.origin.account, run.name, values);
        }
        if let Cause::Start { caller, method, argument } = *cause
            && self.crank.log().sought.contains(&run.request)
        {
            let named = |it: Address<'_>| ActorId::new(it.actor_type, home_id(it.id));
            self.crank.log().calls.push(SeenCall {
                request: run.request,
                caller: if let Caller::Actor(it) = caller { Some(named(it)) } else { None },
                actor: named(actor),
                method: method.to_owned(),
                argument: Bytes::copy_from_slice(argument),
            });
        }
        let ran = if program.is_old {
            (run.uses.is_exclusive, run.leaves_more) = (true, true);
            adapter::run_method(entry, memory, self)?
        } else {
            let mut logging = Logging { writer: self, run, changes: 0 };
            let ran = run_guest(&program.module, entry, memory, &mut logging)?;
            run = logging.run;
            ran
        };
        run.uses.drops_changes = ran.1.is_err() && !self.crank.work.scope.is_interrupted();
        self.crank.log().runs.push(run);
        Ok(ran)
    }
}

impl Logging<'_, '_, '_> {
    fn note(&mut self, ask: &Ask<'_>) -> Result<(), Fault> {
        let (run, now) = (&mut self.run, self.writer.crank.state.head.time);
        let mut wake = |at: Time| run.wakes_at = Some(run.wakes_at.map_or(at, |it| it.min(at)));
        match *ask {
            Ask::SetRoot(value) => self.note_write(None, Some(value))?,
            Ask::Put { map, key, value } => self.note_write(Some((map, key)), value)?,
            Ask::Call { .. } | Ask::CallNow(_) | Ask::Forward(_) => run.calls += 1,
            Ask::CallAllNow(ref calls) => run.calls += calls.len() as u32,
            Ask::Sleep { duration_ms } => {
                wake(Time(now.0.saturating_add(duration_ms)));
                run.sleeps = true;
            }
            Ask::SetTimer { at_ms, .. } => {
                wake(Time(at_ms));
                (run.uses.is_exclusive, run.leaves_more) = (true, true);
            }
            Ask::Destroy
            | Ask::CancelTimer(_)
            | Ask::Escrow(EscrowAsk::Split | EscrowAsk::Merge) => {
                (run.uses.is_exclusive, run.leaves_more) = (true, true)
            }
            Ask::Send(_) | Ask::Emit { .. } | Ask::EmitTo { .. } | Ask::Fetch(_) => {
                run.leaves_more = true
            }
            Ask::Escrow(EscrowAsk::Total(_) | EscrowAsk::Totals(_)) => run.uses.is_exclusive = true,
            _ => {}
        }
        Ok(())
    }

    fn note_write(
        &mut self,
        row: Option<(&str, &[u8])>,
        value: Option<&[u8]>,
    ) -> Result<(), Fault> {
        self.run.uses.is_exclusive = true;
        // Such a transaction says itself whether it has dropped its changes.
        if self.run.is_in_clients_transaction {
            return Ok(());
        }
        let (actors, name) = (&self.writer.crank.state.actors, self.writer.name);
        let (before, mut place) = (actors.root(name)?, xxh3_64(name.bytes()));
        let before = match row {
            Some((map, key)) => {
                place = xxh3_64_with_seed(key, xxh3_64_with_seed(map.as_bytes(), place));
                actors.row(name, map, key)?
            }
            None => before,
        };
        let weigh = |bytes: &[u8]| match serde_cbor_2::from_slice(bytes) {
            Ok(value) => weight(&value, place),
            Err(_) => xxh3_64_with_seed(bytes, place),
        };
        let difference =
            value.map_or(0, weigh).wrapping_sub(before.map_or(0, |it| weigh(unmark(it).1)));
        self.run.difference = self.run.difference.wrapping_add(difference);
        Ok(())
    }

    fn note_escrow(&mut self, ask: EscrowAsk<'_>, answer: &[u8]) {
        let progress = || decode::<Progress<'_>>(answer);
        let moves = match ask {
            EscrowAsk::Change(kind, _) | EscrowAsk::ChangeUntil(kind, ..) => {
                kind != ChangeKind::Hold && matches!(progress(), Some(Progress::Done))
            }
            EscrowAsk::EndHold(_, end) => end != HoldEnd::Release,
            EscrowAsk::Deposit(_) | EscrowAsk::Transfer(..) | EscrowAsk::Resume(_) => {
                matches!(progress(), Some(Progress::Done))
            }
            _ => return,
        };
        (self.run.uses.changes_amounts, self.run.leaves_more) =
            (true, self.run.leaves_more || moves);
        let own = self.writer.actor;
        let refusal = match progress() {
            Some(Progress::Short(asset)) => Some((own, asset, true)),
            Some(Progress::Overflow(asset)) => Some((own, asset, false)),
            Some(Progress::PartyShort(party, asset)) => Some((party, asset, true)),
            Some(Progress::PartyOverflow(party, asset)) => Some((party, asset, false)),
            _ => None,
        };
        match (refusal, progress()) {
            (None, _) => {}
            (_, Some(Progress::Short(_) | Progress::Overflow(_))) => {
                self.run.uses.is_refused = true
            }
            (Some((party, ..)), _) => self.note_party(party, true),
        }
        // A change that has had to wait is refused only when it is resumed.
        let mut unnamed = refusal;
        each_change(own, ask, |party, asset, amount| {
            if let EscrowAsk::Transfer(..) = ask {
                self.note_party(party, false);
            }
            let is_refused = unnamed.take_if(|it| *it == (party, asset, amount < 0)).is_some();
            self.note_change((party, asset), amount, is_refused);
        });
        if let Some((party, asset, is_debit)) = unnamed {
            self.note_change((party, asset), if is_debit { -1 } else { 1 }, true);
        }
    }

    fn note_change(&mut self, (party, asset): (Address<'_>, &str), amount: i64, is_refused: bool) {
        let HandlerRun { request, name, is_in_clients_transaction: is_final, .. } = self.run;
        let (account, name) = (account_of(party, asset), (name as u32).wrapping_add(self.changes));
        self.changes += 1;
        let change = AmountChange { request, account, amount, name, is_final, is_refused };
        self.writer.crank.log().amounts.push(change);
    }

    /// Refuses a debit of an account that is to seem empty, and says whether it has.
    fn feign_shortage(&mut self, ask: EscrowAsk<'_>, answer: &mut Vec<u8>) -> bool {
        let (own, request, mut is_short) = (self.writer.actor, self.run.request, false);
        let emptied = &self.writer.crank.log().emptied;
        if !emptied.is_empty() {
            each_change(own, ask, |party, asset, amount| {
                if amount < 0 && !is_short && emptied.contains(&(request, account_of(party, asset)))
                {
                    is_short = true;
                    match ask {
                        EscrowAsk::Transfer(..) => {
                            append(answer, &Progress::PartyShort(party, asset))
                        }
                        _ => append(answer, &Progress::Short(asset)),
                    }
                }
            });
        }
        is_short
    }

    /// A transfer runs no handler of its parties.
    fn note_party(&mut self, party: Address<'_>, is_refused: bool) {
        let (actor, uses) =
            (hash_of(party), Uses { changes_amounts: true, is_refused, ..Uses::default() });
        let HandlerRun { name, request, moment, is_in_clients_transaction, .. } = self.run;
        let name = name ^ actor.rotate_left(is_refused.into());
        let run = HandlerRun {
            name,
            request,
            actor,
            moment,
            uses,
            is_in_clients_transaction,
            ..Default::default()
        };
        self.writer.crank.log().runs.push(run);
    }
}

impl Answers for Logging<'_, '_, '_> {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.writer.answer(ask, question, answer, converted)
    }

    fn answer_encoded(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let (ask, start) = (read_ask(question), answer.len());
        ask.iter().try_for_each(|ask| self.note(ask))?;
        let answered = match ask {
            Some(Ask::Escrow(ask)) if self.feign_shortage(ask, answer) => Ok(0),
            _ => self.writer.answer_encoded(question, answer, converted),
        };
        if let Some(Ask::Escrow(ask)) = ask {
            self.note_escrow(
                ask,
                answer.get(start..).filter(|_| answered.is_ok()).unwrap_or_default(),
            );
        }
        answered
    }

    fn fuel(&self) -> u64 {
        self.writer.fuel()
    }

    fn note_usage(&mut self, usage: crank_sandbox::Usage) {
        self.writer.note_usage(usage);
    }

    fn counts_misses(&self) -> bool {
        self.writer.counts_misses()
    }
}

/// A task has made more calls at each of its runs, or has fewer open.
fn name_of_run(lineage: Lineage, task: &Task, actor: Address<'_>) -> u64 {
    let progress = u64::from(task.next_call) << 32 | task.calls.len() as u64;
    xxh3_64_with_seed([lineage.to_bytes(), progress.to_le_bytes()].as_flattened(), hash_of(actor))
}

fn hash_of(Address { actor_type, id }: Address<'_>) -> u64 {
    xxh3_64_with_seed(home_id(id).as_bytes(), xxh3_64(actor_type.as_bytes()))
}

fn account_of(party: Address<'_>, asset: &str) -> u64 {
    xxh3_64_with_seed(asset.as_bytes(), hash_of(party))
}

/// Visits the party, the asset and the amount of each change that an actor asks for.
fn each_change(
    own: Address<'_>,
    ask: EscrowAsk<'_>,
    mut visit: impl FnMut(Address<'_>, &str, i64),
) {
    match ask {
        EscrowAsk::Change(_, list)
        | EscrowAsk::ChangeUntil(.., list)
        | EscrowAsk::Deposit(list) => {
            read_amounts(list).flatten().for_each(|(asset, amount)| visit(own, asset, amount))
        }
        EscrowAsk::Transfer(_, legs) => {
            for Leg { from, to, asset, amount } in decode::<Vec<Leg<'_>>>(legs).unwrap_or_default()
            {
                let amount = i64::try_from(amount).unwrap_or(i64::MAX);
                visit(from, asset, -amount);
                visit(to, asset, amount);
            }
        }
        _ => {}
    }
}

/// A hash that is linear in each integer of a value. So a count that goes up, and later down again, adds nothing in all, even if
/// others have changed it in between.
fn weight(value: &Value, place: u64) -> u64 {
    let inside =
        |part: &Value| xxh3_64_with_seed(&serde_cbor_2::to_vec(part).unwrap_or_default(), place);
    match value {
        Value::Integer(number) => (place | 1).wrapping_mul(*number as u64).wrapping_add(place >> 1),
        Value::Array(items) => (0_u64..).zip(items).fold(place, |sum, (index, item)| {
            sum.wrapping_add(weight(item, xxh3_64_with_seed(&index.to_le_bytes(), place)))
        }),
        Value::Map(members) => members
            .iter()
            .fold(!place, |sum, (key, member)| sum.wrapping_add(weight(member, inside(key)))),
        other => inside(other),
    }
}
