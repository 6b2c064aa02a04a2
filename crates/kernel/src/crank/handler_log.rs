//! Sums up what each run of a handler does, for the [`HandlerLog`](crate::HandlerLog). In a redo, it also has the kernel choose
//! for that run as it did at first.

use std::sync::Arc;

use bytes::Bytes;
use crank_abi::{
    Address, Ask, Called, Caller, Cause, Envelope, EscrowAsk, Failure, FailureKind, Leg, Progress,
    TimerId, home_id, read_amounts,
};
use crank_sandbox::Paused;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::apps::Program;
use crate::collections::encoding::{append, decode};
use crate::crank::steps::{hash_of, hash_of_reply};
use crate::crank::txn::transfer::TOO_LATE;
use crate::crank::writer::Writer;
use crate::crank::{Crank, adapter};
use crate::guest::wire::read_ask;
use crate::guest::{Answers, Halt, Ran, run_guest};
use crate::parts::{ESCROW, to_cbor};
use crate::tasks::task::Task;
use crate::{
    ActorId, AmountChange, Effect, Fault, HandlerRun, Recalled, RequestTag, SeenCall, StepEnd, Uses,
};

/// Answers as a [`Writer`] does, and takes notes.
struct Logging<'w, 'a, 'k> {
    writer: &'w mut Writer<'a, 'k>,
    name: u64,
    /// Whether its actor is the one that the step was delivered to, and no callee.
    is_first: bool,
    uses: Uses,
    effect: Effect,
    choices: Vec<(u64, Recalled)>,
    /// How many changes of amounts and timers it has asked for.
    count: u64,
    has_returned: bool,
}

impl Crank<'_> {
    /// The number of the next run in the log.
    #[inline(always)]
    pub fn next_logged(&self) -> u64 {
        self.state.handler_log.as_ref().map_or(0, |it| it.drafted)
    }

    /// Changes the draft of the crank under way, if a log is kept.
    #[inline(always)]
    pub fn change_draft(&mut self, change: impl FnOnce(&mut crate::api::handler_log::Draft)) {
        if self.state.handler_log.is_some() {
            let owner = self.owner_of_runs();
            self.state.handler_log.as_mut().and_then(|it| it.drafts.get_mut(&owner)).map(change);
        }
    }

    /// Logs a view that a workflow has called.
    #[cold]
    pub fn log_view(&mut self, task: &Task, actor: Address<'_>) {
        self.log_run(task.origin.account.tag(), actor, Uses::default());
    }

    /// Logs a transaction's call for a change of an actor's amounts, in which no guest runs.
    #[cold]
    pub fn log_change(
        &mut self,
        task: &Task,
        (asker, party): (Address<'_>, Address<'_>),
        changes: &[(&str, i64)],
    ) {
        let (request, owner) = (task.origin.account.tag(), self.owner_of_runs());
        self.log_run(request, party, Uses { changes_amounts: true, ..Uses::default() });
        let by_asset =
            || to_cbor(&std::collections::BTreeMap::from_iter(changes.iter().copied())).into();
        self.log_call(request, (Caller::Actor(asker), party), ESCROW, by_asset);
        let Some(log) = &mut self.state.handler_log else { return };
        log.draft(owner, self.id);
        // Whether a branch must ask its own home depends on where the rights are.
        if hash_of(asker) == hash_of(party) {
            return;
        }
        let weights = changes.iter().map(|&(asset, amount)| weight(party, asset, amount));
        let (actor, amounts) = (hash_of(party), weights.fold(0, u64::wrapping_add));
        let effect = Effect { request, owner, actor, amounts, is_leg: true, ..Effect::default() };
        log.add_run(self.id, name_of_run(task, party), effect);
    }

    /// The module that a handler of a transaction ran on at first, if that may no longer be the active one.
    #[cold]
    pub fn first_module(&self, task: &Task, actor: Address<'_>) -> Option<Arc<Program>> {
        match self.state.turns.recalled(name_of_run(task, actor))? {
            Recalled::Module(module) => self.state.apps.program(*module).ok().cloned(),
            _ => None,
        }
    }

    /// Numbers an incident. In a redo it gets its first number, by which operators' commands name it.
    pub fn number_incident(&mut self, task: Option<&Task>, failure: &Failure) -> u64 {
        if !self.state.minds_steps() {
            return self.state.head.next_number();
        }
        // A task that goes on can have several, and a reply that nobody has waited for has none.
        let failed = task.filter(|it| it.phase.has_failed());
        let words = if failed.is_some() { "" } else { &failure.message };
        let whose = task.map_or(self.vat.0.to_le_bytes(), |it| it.alias().to_bytes());
        let name = xxh3_64_with_seed(&whose, xxh3_64(words.as_bytes()));
        let number = match self.state.turns.take_recalled(name) {
            Some(Recalled::Number(number)) => number,
            _ => self.state.head.next_number(),
        };
        if let Some(log) = &mut self.state.handler_log {
            log.entries.choices.push((name, Recalled::Number(number)));
            log.entries.incidents.extend(failed.map(|it| (it.origin.account.tag(), name)));
        }
        number
    }

    /// Logs that a task fails, if a cancel is the cause.
    #[cold]
    pub fn log_if_cancelled(&mut self, task: &Task, failure: &Failure) {
        if failure.kind == FailureKind::Cancelled && !crate::crank::cancel::is_withdrawal(failure) {
            let cancel = (task.origin.account.tag(), self.state.moment());
            self.state.handler_log.iter_mut().for_each(|log| log.entries.cancels.push(cancel));
        }
    }

    fn log_run(&mut self, request: RequestTag, actor: Address<'_>, uses: Uses) {
        let run = HandlerRun { request, owner: self.owner_of_runs(), actor: hash_of(actor), uses };
        self.state.handler_log.iter_mut().for_each(|log| log.entries.runs.push(run));
    }

    fn log_call(
        &mut self,
        request: RequestTag,
        (caller, actor): (Caller<'_>, Address<'_>),
        method: &str,
        argument: impl FnOnce() -> Bytes,
    ) {
        let log = self.state.handler_log.as_mut().filter(|log| log.sought.contains(&request));
        let Some(log) = log else { return };
        let named = |it: Address<'_>| ActorId::new(it.actor_type, home_id(it.id));
        let caller = if let Caller::Actor(it) = caller { Some(named(it)) } else { None };
        let (actor, method, argument) = (named(actor), method.to_owned(), argument());
        log.entries.calls.push(SeenCall { request, caller, actor, method, argument });
    }
}

impl Writer<'_, '_> {
    /// Runs its program while steps [matter](crate::state::State::minds_steps).
    #[cold]
    #[inline(never)]
    pub(super) fn run_logged(
        &mut self,
        (entry, cause): (&[u8], &Cause<'_>),
        memory: Option<Paused>,
    ) -> Result<Ran, Fault> {
        let (task, program, actor) = (self.task, self.program, self.actor);
        let (request, owner) = (task.origin.account.tag(), self.crank.owner_of_runs());
        let mut effect = Effect { request, owner, actor: hash_of(actor), ..Effect::default() };
        if let Cause::Start { caller, method, argument } = *cause {
            effect.digest.dealings = hash_of_call(0, Envelope { to: actor, method, argument });
            self.crank
                .log_call(request, (caller, actor), method, || Bytes::copy_from_slice(argument));
        }
        let (name, is_first) =
            (name_of_run(task, actor), self.crank.work.scope.run.frame.depth == 0);
        if is_first && self.crank.work.scope.run.is_atomic {
            self.crank.change_draft(|draft| (draft.effects, draft.served) = Default::default());
        }
        let told = self.crank.handlers_time(self.name);
        self.crank.work.step.iter_mut().for_each(|step| step.told = Some(told));
        let (uses, choices, count, has_returned) = Default::default();
        let mut logging =
            Logging { writer: self, name, is_first, uses, effect, choices, count, has_returned };
        let (fuel, mut end) = match program.is_old {
            true => {
                logging.uses.is_exclusive = true;
                adapter::run_method(entry, memory, logging.writer)?
            }
            false => run_guest(&program.module, entry, memory, &mut logging)?,
        };
        let Logging { mut uses, mut effect, choices, has_returned, .. } = logging;
        let scope = &self.crank.work.scope;
        let is_whole = is_first && matches!(end, Ok(None)) && (scope.run.is_atomic || has_returned);
        if let (Err(failure), false) = (&end, scope.is_interrupted()) {
            uses.drops_changes = true;
            add(&mut effect.digest.dealings, hash_of_reply(Err(failure)));
        }
        if let Some(StepEnd::Repeats(first)) = self.crank.turn().map(|it| &it.ending)
            && is_whole
            && first.places == effect.digest.places
            && first.dealings != effect.digest.dealings
        {
            end = Err(Failure::new(FailureKind::Revoked, crate::REVOKED));
        }
        self.crank.log_run(request, actor, uses);
        if let Some(log) = &mut self.crank.state.handler_log {
            let draft = log.add_run(self.crank.id, name, effect);
            draft.choices.extend(choices);
            draft.modules.push((name, program.hash));
            if is_first {
                draft.whole = is_whole.then_some(effect.digest);
            }
        }
        Ok((fuel, end))
    }
}

impl Logging<'_, '_, '_> {
    fn note(&mut self, ask: &Ask<'_>, question: &[u8], answer: &[u8]) {
        let Self { uses, effect: Effect { digest, stored, .. }, .. } = self;
        // Each kind of ask begins with a byte of its own.
        let kind = question.first().copied().unwrap_or_default();
        match *ask {
            Ask::SetRoot(_) | Ask::Put { .. } | Ask::Destroy => {
                uses.is_exclusive = true;
                add(stored, xxh3_64(question));
            }
            Ask::Emit { .. } | Ask::EmitTo { .. } => add(stored, xxh3_64(question)),
            Ask::SetTimer { .. } | Ask::CancelTimer(_) => {
                uses.is_exclusive = true;
                add(&mut digest.dealings, xxh3_64(question));
            }
            Ask::Send(message) | Ask::Call { message, .. } | Ask::Forward(message) => {
                add(&mut digest.dealings, hash_of_call(kind, message))
            }
            Ask::CallNow(message) => add(&mut digest.dealings, hash_of_calls(&[message], answer)),
            Ask::CallAllNow(ref calls) => add(&mut digest.dealings, hash_of_calls(calls, answer)),
            Ask::Sleep { .. } | Ask::Fetch(_) => add(&mut digest.dealings, xxh3_64(question)),
            Ask::Undone(_) => add(&mut digest.dealings, xxh3_64(&[kind])),
            Ask::Return(_) => {
                self.has_returned = true;
                add(&mut digest.dealings, xxh3_64(question));
            }
            Ask::RollBack(result) => {
                add(&mut digest.dealings, xxh3_64(question));
                if self.is_first {
                    self.writer.crank.note_dropped(result);
                }
            }
            Ask::Locate(_) => add(&mut digest.places, xxh3_64_with_seed(answer, xxh3_64(question))),
            Ask::Escrow(
                EscrowAsk::Split | EscrowAsk::Merge | EscrowAsk::Total(_) | EscrowAsk::Totals(_),
            ) => uses.is_exclusive = true,
            _ => {}
        }
    }

    fn note_escrow(&mut self, ask: EscrowAsk<'_>, answer: &[u8], is_recalled: bool) {
        let (own, progress) = (self.writer.actor, decode::<Progress<'_>>(answer));
        match ask {
            EscrowAsk::EndHold(_, end) => {
                add(&mut self.effect.digest.dealings, xxh3_64(&[end as u8]))
            }
            EscrowAsk::Change(..)
            | EscrowAsk::ChangeUntil(..)
            | EscrowAsk::Deposit(_)
            | EscrowAsk::Transfer(..)
            | EscrowAsk::Resume(_) => {}
            _ => return,
        }
        self.uses.changes_amounts = true;
        let (mut refusal, mut late) = match progress {
            Some(Progress::Short(asset)) => (Some((own, asset, true)), None),
            Some(Progress::Overflow(asset)) => (Some((own, asset, false)), None),
            Some(Progress::PartyShort(party, asset)) => (Some((party, asset, true)), None),
            Some(Progress::PartyOverflow(party, asset)) => (Some((party, asset, false)), None),
            Some(Progress::Late(party)) => (None, Some(party)),
            Some(Progress::Objection(TOO_LATE)) => (None, Some(own)),
            _ => (None, None),
        };
        let is_made = refusal.is_none() && late.is_none();
        if !is_made {
            add(&mut self.effect.digest.dealings, xxh3_64(b"refused"));
        }
        // A change that waits may yet be refused, so it counts when it is resumed.
        let waits = matches!(progress, Some(Progress::Wait(_)));
        let counts =
            is_made && !(waits && matches!(ask, EscrowAsk::Change(..) | EscrowAsk::Resume(_)));
        if let (EscrowAsk::Resume(call), true) = (ask, counts) {
            let list = self.writer.task.claims.waiting_for(call);
            for (asset, amount) in list.into_iter().flat_map(read_amounts).flatten() {
                add(&mut self.effect.amounts, weight(own, asset, amount));
            }
        }
        each_change(own, ask, |party, asset, amount| {
            let (name, weight) = (self.next_name(), weight(party, asset, amount));
            add(&mut self.effect.digest.dealings, xxh3_64(&weight.to_le_bytes()));
            add(&mut self.effect.amounts, if counts { weight } else { 0 });
            let is_refused = refusal.take_if(|it| *it == (party, asset, amount < 0)).is_some();
            let late = late.take().map(|it| Box::new(ActorId::new(it.actor_type, it.id)));
            let choice = late.map(Recalled::Late).or(is_refused.then_some(Recalled::Refusal));
            self.choices.extend(choice.map(|it| (name, it)));
            self.note_change((name, account_of(party, asset), amount), (is_refused, is_recalled));
        });
        // A change that has had to wait is refused only when it is resumed.
        if let Some((party, asset, is_debit)) = refusal {
            let change = (self.name, account_of(party, asset), if is_debit { -1 } else { 1 });
            self.note_change(change, (true, false));
        }
    }

    fn note_change(
        &mut self,
        (name, account, amount): (u64, u64, i64),
        (is_refused, is_recalled): (bool, bool),
    ) {
        let (Effect { request, owner, .. }, crank) = (self.effect, &mut *self.writer.crank);
        let is_final = crank.work.scope.run.is_atomic && !crank.work.scope.record.terms.keeps_undos;
        let change = AmountChange {
            request,
            owner,
            account,
            amount,
            name,
            is_final,
            is_refused,
            is_recalled,
        };
        crank.state.handler_log.iter_mut().for_each(|log| log.entries.amounts.push(change));
    }

    /// Refuses a change that was refused the first time, and says whether it has.
    fn repeat_refusal(&mut self, ask: EscrowAsk<'_>, answer: &mut Vec<u8>) -> bool {
        let (turns, start, mut count) = (&self.writer.crank.state.turns, answer.len(), self.count);
        each_change(self.writer.actor, ask, |party, asset, amount| {
            count += 1;
            let recalled = turns.recalled(self.name.wrapping_add(count));
            let Some(recalled) = recalled.filter(|_| answer.len() == start) else { return };
            let progress = match (recalled, matches!(ask, EscrowAsk::Transfer(..)), amount < 0) {
                (Recalled::Late(party), true, _) => Progress::Late(party.address()),
                (Recalled::Late(_), false, _) => Progress::Objection(TOO_LATE),
                (Recalled::Refusal, true, true) => Progress::PartyShort(party, asset),
                (Recalled::Refusal, true, false) => Progress::PartyOverflow(party, asset),
                (Recalled::Refusal, false, true) => Progress::Short(asset),
                (Recalled::Refusal, false, false) => Progress::Overflow(asset),
                _ => return,
            };
            append(answer, &progress);
        });
        answer.len() > start
    }

    /// Answers an ask for a timer with the number that it had at first, which its app may have stored or told.
    fn set_timer(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        // The number names the part that has set it.
        let name = xxh3_64_with_seed(self.writer.actor.id.as_bytes(), self.next_name());
        if let Some(&Recalled::Number(number)) = self.writer.crank.state.turns.recalled(name) {
            self.writer.crank.work.scope.run.timer = Some(TimerId(number));
        }
        let (start, answered) =
            (answer.len(), self.writer.answer_encoded(question, answer, converted));
        self.writer.crank.work.scope.run.timer = None;
        let timer = answer.get(start..).and_then(decode::<TimerId>);
        self.choices.extend(timer.map(|it| (name, Recalled::Number(it.0))));
        answered
    }

    /// Answers an ask that tries a change, and has that wait if it did at first. `which` tells it from the others of this run.
    fn change(
        &mut self,
        which: u64,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let (name, start) = (xxh3_64_with_seed(&which.to_le_bytes(), self.name), answer.len());
        let has_waited = self.writer.crank.state.turns.recalled(name) == Some(&Recalled::Wait);
        self.writer.crank.work.step.iter_mut().for_each(|step| step.waits_again = has_waited);
        let answered = self.writer.answer_encoded(question, answer, converted);
        self.writer.crank.work.step.iter_mut().for_each(|step| step.waits_again = false);
        if let Some(Progress::Wait(_)) = answer.get(start..).and_then(decode::<Progress<'_>>) {
            self.choices.push((name, Recalled::Wait));
        }
        answered
    }

    fn next_name(&mut self) -> u64 {
        self.count += 1;
        self.name.wrapping_add(self.count)
    }
}

impl Answers for Logging<'_, '_, '_> {
    fn note_conversions(&mut self, fuel: u64) {
        self.writer.note_conversions(fuel);
    }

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
        let is_recalled = matches!(ask, Some(Ask::Escrow(ask)) if self.repeat_refusal(ask, answer));
        let answered = match ask {
            _ if is_recalled => Ok(0),
            Some(Ask::SetTimer { .. }) => self.set_timer(question, answer, converted),
            Some(Ask::Escrow(EscrowAsk::Change(..))) => {
                self.change(self.count << 1, question, answer, converted)
            }
            Some(Ask::Escrow(EscrowAsk::Resume(call))) => {
                self.change(u64::from(call.0) << 1 | 1, question, answer, converted)
            }
            _ => self.writer.answer_encoded(question, answer, converted),
        };
        let answer = answer.get(start..).filter(|_| answered.is_ok()).unwrap_or_default();
        ask.iter().for_each(|ask| self.note(ask, question, answer));
        if let Some(Ask::Escrow(ask)) = ask {
            self.note_escrow(ask, answer, is_recalled);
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

fn add(sum: &mut u64, hash: u64) {
    *sum = sum.wrapping_add(hash);
}

/// A task has made more calls at each of its runs, or has fewer open.
fn name_of_run(task: &Task, actor: Address<'_>) -> u64 {
    let progress = u64::from(task.next_call) << 32 | task.calls.len() as u64;
    let bytes = [task.alias().to_bytes(), progress.to_le_bytes()];
    xxh3_64_with_seed(bytes.as_flattened(), hash_of(actor))
}

fn hash_of_call(kind: u8, Envelope { to, method, argument }: Envelope<'_>) -> u64 {
    xxh3_64_with_seed(argument, xxh3_64_with_seed(method.as_bytes(), hash_of(to) ^ u64::from(kind)))
}

/// Of a transaction's calls, each with its reply.
fn hash_of_calls(calls: &[Envelope<'_>], answer: &[u8]) -> u64 {
    let replies = decode::<Called<'_>>(answer).map(|it| it.replies).unwrap_or_default();
    let replies = replies.iter().map(|it| hash_of_reply(it.as_ref().copied()));
    let each = calls.iter().zip(replies);
    each.map(|(call, reply)| xxh3_64_with_seed(&reply.to_le_bytes(), hash_of_call(0, *call)))
        .fold(0, u64::wrapping_add)
}

fn account_of(party: Address<'_>, asset: &str) -> u64 {
    xxh3_64_with_seed(asset.as_bytes(), hash_of(party))
}

/// A hash that is linear in the amount, so that changes add up as their amounts do.
fn weight(party: Address<'_>, asset: &str, amount: i64) -> u64 {
    (account_of(party, asset) | 1).wrapping_mul(amount as u64)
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
