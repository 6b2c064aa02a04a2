//! What a handler may ask in its role, and the locks that each ask takes.

use crank_abi::{Address, Ask, ChangeKind, EscrowAsk, Location, VatId, parse_branch_id};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::VALUE_BYTES_MAX;
use crate::actors::ActorName;
use crate::api::rules::EFFECT_FUEL;
use crate::collections::encoding::{append, encode};
use crate::crank::writer::Writer;
use crate::guest::{Halt, answered_twice, check_size};
use crate::messages::message::{Handle, Lane, Sender, Waiter};
use crate::tasks::task::Phase;
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::scope::Role;
use crate::txn::tape::Pin;

impl Writer<'_, '_> {
    /// Takes the locks with which a handler begins. A transaction's says when it reads its fields.
    #[inline]
    pub fn enter(&mut self) -> Result<(), Halt> {
        self.lock(Item::Existence, Mode::Shared)?;
        if self.task.isolation.is_watching() {
            // Any write that has been decided overtakes it.
            self.lock(Item::State, Mode::Shared)?;
        }
        self.show_time();
        match self.crank.work.scope.run.frame.role {
            Role::Atomic | Role::Escrow => Ok(()),
            Role::Alone | Role::Plain | Role::View => self.lock(Item::Fields, Mode::Shared),
        }
    }

    #[inline]
    pub fn lock(&mut self, item: Item<'_>, mode: Mode) -> Result<(), Halt> {
        self.crank.lock(self.name, item, mode)
    }

    /// Precedes every ask that may matter to a transaction. Gives its fuel if it has answered it.
    ///
    /// Where the kind of ask is known, only a few tests are left of this.
    #[inline(always)]
    pub fn guard(
        &mut self,
        ask: &Ask<'_>,
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<Option<u64>, Halt> {
        self.crank.pass_on_interrupt()?;
        let role = self.crank.work.scope.run.frame.role;
        self.check_role(role, ask)?;
        if role != Role::Alone
            && let Err(words) = self.crank.work.scope.run.size.count(ask)
        {
            return Err(self.crank.fail_whole(crank_abi::FailureKind::Violation, words));
        }
        if self.crank.minds_locks() {
            self.lock_for(ask)?;
        }
        let keeps_undos = self.crank.work.scope.record.terms.keeps_undos;
        Ok(Some(match ask {
            Ask::RollBack(result) => return Err(self.roll_back_with(result)),
            Ask::Random if role != Role::Alone || self.crank.work.scope.run.ends_at_workflow => {
                answer.extend_from_slice(self.draw().as_bytes());
                EFFECT_FUEL
            }
            _ if role == Role::Alone => return Ok(None),
            Ask::CallNow(envelope) => self.call_now(*envelope, answer, converted)?,
            Ask::CallAllNow(envelopes) => self.call_all_now(envelopes, answer, converted)?,
            Ask::Escrow(ask) => return self.change_in_transaction(*ask, answer),
            Ask::Locate(actor) => {
                append(answer, &self.locate_once(*actor)?);
                EFFECT_FUEL
            }
            Ask::SetTimer { .. } => {
                self.number_timer()?;
                return Ok(None);
            }
            Ask::ReadTime => {
                self.crank.work.scope.run.has_read_time = true;
                0
            }
            // It has no await in which another could overtake it.
            Ask::Watch => 0,
            Ask::Undo(_) | Ask::UndoIfChanged(_) | Ask::UndoInDoubt(_) if !keeps_undos => 0,
            _ => return Ok(None),
        }))
    }

    /// Every run of an attempt finds an actor's nearest part where the first did. Whether one on this kernel exists is a read like any other.
    #[inline(never)]
    fn locate_once(&mut self, actor: Address<'_>) -> Result<Location, Halt> {
        let hash = |seed, name: &str| xxh3_64_with_seed(name.as_bytes(), seed);
        let what = hash(hash(self.name.vat().0, actor.actor_type), actor.id);
        let ask = self.next_ask();
        let location = match self.crank.work.scope.record.tape.pinned(ask, what) {
            Some(Pin::Location(location)) => *location,
            _ => {
                let location = self.locate(actor)?;
                self.crank.work.scope.record.tape.pin(ask, what, Pin::Location(location));
                if !self.crank.minds_locks() {
                    return Ok(location);
                }
                location
            }
        };
        let is_local = matches!(location, Location::Here | Location::Absent);
        let Some(vat) = is_local.then(|| self.crank.state.apps.vat_of(actor)).flatten() else {
            return Ok(location);
        };
        let name = &ActorName::new(vat, actor);
        self.crank.lock(name, Item::Existence, Mode::Shared)?;
        Ok(if self.crank.state.actors.exists(name) { Location::Here } else { Location::Absent })
    }

    /// Whoever is told that number may cancel the timer before this part has its `Commit`, so it is locked.
    #[inline(never)]
    fn number_timer(&mut self) -> Result<(), Halt> {
        let (ask, what) = self.next_pin(&());
        let timer = match self.crank.work.scope.record.tape.pinned(ask, what) {
            Some(&Pin::Timer(timer)) => timer,
            _ => self.crank.new_timer(self.actor),
        };
        self.crank.work.scope.record.tape.pin(ask, what, Pin::Timer(timer));
        self.crank.work.scope.run.timer = Some(timer);
        self.crank.work.scope.run.timers += 1;
        // Nobody has used it before, at any time.
        let locked_at = self.crank.work.scope.record.locked_at;
        let locked = self.lock(Item::Timer(timer), Mode::Exclusive);
        self.crank.work.scope.record.locked_at = locked_at;
        locked
    }

    #[inline(never)]
    fn draw(&mut self) -> blake3::Hash {
        let effects = &mut self.crank.work.effects;
        effects.draws += 1;
        let draw = (self.crank.work.scope.record.terms.seed, self.task.lineage, effects.draws);
        blake3::hash(encode(&mut self.crank.work.scratch, &draw))
    }

    fn next_ask(&mut self) -> u32 {
        let run = &mut self.crank.work.scope.run;
        run.asks = run.asks.saturating_add(1);
        run.asks
    }

    /// The number of an ask whose answer may be pinned, and a hash of what it is about.
    pub(super) fn next_pin(&mut self, what: &impl serde::Serialize) -> (u32, u64) {
        (
            self.next_ask(),
            xxh3_64_with_seed(
                encode(&mut self.crank.work.scratch, what),
                xxh3_64(self.name.bytes()),
            ),
        )
    }

    #[inline(always)]
    fn check_role(&self, role: Role, ask: &Ask<'_>) -> Result<(), Halt> {
        let what = match ask {
            Ask::CallNow(_) | Ask::CallAllNow(_) if role != Role::Atomic => {
                return Err(Halt::violation("only a transaction can call within its crank"));
            }
            Ask::RollBack(_) if !matches!(self.task.phase, Phase::New) => {
                return Err(Halt::violation(
                    "a workflow cannot roll back what earlier cranks have committed",
                ));
            }
            _ if role == Role::Alone => return Ok(()),
            Ask::Escrow(EscrowAsk::Standing | EscrowAsk::Total(_) | EscrowAsk::Totals(_))
            | Ask::Get { .. }
            | Ask::Range { .. }
            | Ask::Log { .. }
            | Ask::ReadTime
            | Ask::Fail(_)
            | Ask::Return(_) => return Ok(()),
            _ if role == Role::View => {
                return Err(Halt::violation(
                    "a view may only read: to write, send or draw randomness, make it a method",
                ));
            }
            Ask::Call { .. } | Ask::Together(_) => "wait for a reply",
            Ask::Sleep { .. } => "sleep",
            Ask::Fetch(_) | Ask::AttachUndo(_) => "call the outside",
            Ask::BeginCondition | Ask::EndCondition { .. } => "wait for a condition",
            Ask::NoReturn => "pass a point of no return",
            Ask::UndoByHand | Ask::Undone(_) => "undo by hand",
            Ask::Escrow(EscrowAsk::Merge | EscrowAsk::Resume(_)) => "wait for a merge",
            Ask::Escrow(
                EscrowAsk::Change(ChangeKind::Hold, _)
                | EscrowAsk::ChangeUntil(ChangeKind::Hold, ..)
                | EscrowAsk::EndHold(..),
            ) => "hold amounts",
            _ => return Ok(()),
        };
        Err(self.refuse_in_transaction(what))
    }

    #[cold]
    fn refuse_in_transaction(&self, what: &str) -> Halt {
        Halt::violation(format!(
            "a handler of {}/{} is part of a transaction, and so cannot {what}; only a workflow can, and no transaction may call one",
            self.actor.actor_type, self.actor.id
        ))
    }

    #[inline(never)]
    fn lock_for(&mut self, ask: &Ask<'_>) -> Result<(), Halt> {
        match *ask {
            Ask::Watch => self.lock(Item::Fields, Mode::Shared),
            Ask::Get { map, key } => self.lock(Item::Row(map, key), Mode::Shared),
            Ask::Range { map, .. } => self.lock(Item::Map(map), Mode::Shared),
            Ask::SetRoot(_) => {
                if self.crank.state.actors.root(self.name)?.is_none() {
                    self.lock(Item::Existence, Mode::Exclusive)?;
                }
                self.lock(Item::Fields, Mode::Exclusive)?;
                self.lock(Item::State, Mode::Partial)
            }
            Ask::Put { map, key, .. } => {
                self.lock(Item::Row(map, key), Mode::Exclusive)?;
                self.lock(Item::Map(map), Mode::Partial)?;
                self.lock(Item::State, Mode::Partial)
            }
            Ask::Destroy => {
                self.lock(Item::Existence, Mode::Exclusive)?;
                self.lock(Item::State, Mode::Partial)?;
                let has_escrow = self.crank.state.has_escrow(self.actor);
                if has_escrow && parse_branch_id(self.actor.id).is_none() {
                    self.lock_escrow()
                } else {
                    Ok(())
                }
            }
            Ask::CancelTimer(timer) => self.lock(Item::Timer(timer), Mode::Exclusive),
            Ask::Emit { .. } | Ask::EmitTo { .. } => {
                self.lock(Item::Events, Mode::Partial)?;
                self.crank.flush_holders(self.name, Item::Events);
                self.crank.pass_on_interrupt()
            }
            Ask::Return(_) => match self.task.handle {
                Some(Handle { vat, waiter: Waiter::Task(..) }) => self.lock_lane(vat),
                _ => Ok(()),
            },
            Ask::Escrow(EscrowAsk::Transfer(..)) => Ok(()),
            Ask::Escrow(_) if self.crank.work.scope.run.frame.role == Role::Alone => {
                self.crank.lock_any_asset(self.name)
            }
            Ask::Escrow(_) => self.lock(Item::Escrow, Mode::Shared),
            // It is a call, which has its own rule.
            Ask::Forward(_) if self.crank.work.scope.run.is_atomic => Ok(()),
            Ask::Send(message) | Ask::Call { message, .. } | Ask::Forward(message) => {
                self.crank.state.apps.vat_of(message.to).map_or(Ok(()), |to| self.lock_lane(to))
            }
            _ => Ok(()),
        }
    }

    /// Keeps a message from passing one that a part has yet to send.
    fn lock_lane(&mut self, to: VatId) -> Result<(), Halt> {
        let lane = Lane { to, from: Sender::Vat(self.name.vat()) };
        self.crank.take_lock(Lock::of_lane(lane), Mode::Exclusive, self.name.vat())
    }

    /// Ends the handler's run. Whoever has run it then drops its changes.
    #[cold]
    fn roll_back_with(&mut self, result: &[u8]) -> Halt {
        if let Err(halt) = check_size("a result", result, VALUE_BYTES_MAX) {
            return halt;
        }
        if !self.crank.work.effects.answer.is_empty() {
            return answered_twice();
        }
        let run = &mut self.crank.work.scope.run;
        (run.is_used, run.frame.rolled_back) = (true, Some(result.to_vec()));
        Halt::violation("")
    }
}
