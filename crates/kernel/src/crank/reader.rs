//! The asks that change nothing, and the runs that may make no others: views and manifests.

use crank_abi::{Ask, Cause, Entry, EscrowAsk, Failure, FailureKind, LogLevel, Rows, Scene};
use crank_sandbox::{End, Host, Module, Paused, Stop};

use crate::actors::Span;
use crate::api::guest::{read_ask, write_entry};
use crate::api::rules::{
    ASK_FUEL, BYTE_FUEL, FAILURE_BYTES_MAX, RANGE_BYTES_MAX, ROW_KEY_BYTES_MAX,
};
use crate::apps::shape::Lens;
use crate::collections::encoding::{append, encode};
use crate::import::adapter;
use crate::parts::branches::{Branches, standing};
use crate::parts::rows;
use crate::parts::totals::Adder;
use crate::{CRANK_FUEL, Fault, NAME_BYTES_MAX, VALUE_BYTES_MAX};

/// Why the host ends a run.
pub(crate) enum Halt {
    /// The guest's doing.
    Failure(Failure),
    /// This replica's.
    Fault(Fault),
}

impl From<Fault> for Halt {
    #[cold]
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl Halt {
    /// The guest broke a rule.
    #[cold]
    pub fn violation(message: impl Into<String>) -> Self {
        Self::Failure(Failure::new(FailureKind::Violation, message))
    }

    /// Tells a result from a fault.
    #[cold]
    pub fn into_failure(self) -> Result<Failure, Fault> {
        match self {
            Self::Failure(mut failure) => {
                failure.message.truncate(failure.message.floor_char_boundary(FAILURE_BYTES_MAX));
                Ok(failure)
            }
            Self::Fault(fault) => Err(fault),
        }
    }
}

#[inline(always)]
pub(crate) fn check_size(what: &str, bytes: impl AsRef<[u8]>, limit: usize) -> Result<(), Halt> {
    match bytes.as_ref().len() {
        size if size <= limit => Ok(()),
        size => Err(too_large(what, size, limit)),
    }
}

#[cold]
fn too_large(what: &str, size: usize, limit: usize) -> Halt {
    Halt::violation(format!("{what} has {size} bytes; the limit is {limit}"))
}

#[inline(always)]
fn check_map(map: &str) -> Result<(), Halt> {
    if rows::is_escrows(map) {
        return Err(Halt::violation("a map's name cannot begin with `/`"));
    }
    check_size("a map's name", map, NAME_BYTES_MAX)
}

#[inline(always)]
pub(crate) fn check_row(map: &str, key: &[u8]) -> Result<(), Halt> {
    check_map(map)?;
    check_size("a row's key", key, ROW_KEY_BYTES_MAX)
}

/// Answers decoded asks.
pub(crate) trait Answers {
    /// Returns the fuel that the ask costs the guest beyond its size. What migrations take is added to `converted`.
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt>;

    /// The same for an ask as the guest has put it.
    #[inline(always)]
    fn answer_encoded(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        match read_ask(question) {
            Some(ask) => self.answer(ask, question, answer, converted),
            None => Err(malformed_question()),
        }
    }

    /// The most that the guest may spend.
    fn fuel(&self) -> u64 {
        CRANK_FUEL
    }
}

/// How a guest's run went: its fuel, and what it waits in, if it does.
pub(crate) type Ran = (u64, Result<Option<Paused>, Failure>);

/// Runs a guest against the given answers.
#[inline(always)]
pub(crate) fn run_guest(
    module: &Module,
    entry: &[u8],
    memory: Option<Paused>,
    answers: &mut impl Answers,
) -> Result<Ran, Fault> {
    let fuel = answers.fuel();
    let mut host = Decoder { answers, halt: None, converted: 0 };
    let run = module.run_live(entry, memory, fuel, &mut host)?;
    let end = match (host.halt, run.end) {
        (Some(halt), _) => Err(halt.into_failure()?),
        (None, End::Done) => Ok(None),
        (None, End::Waiting(image)) => Ok(Some(image)),
        (None, End::Failed(failure)) => Err(failure),
        (None, End::Stopped) => unreachable!("the host gives a reason whenever it stops a run"),
    };
    Ok((run.fuel_used + host.converted, end))
}

struct Decoder<'a, A> {
    answers: &'a mut A,
    halt: Option<Halt>,
    /// The fuel of migrations, and of adding up an actor's parts. The batch pays for it, but the guest has as much left as it would have without them.
    converted: u64,
}

impl<A: Answers> Host for Decoder<'_, A> {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        match self.answers.answer_encoded(question, answer, &mut self.converted) {
            Ok(fuel) => Ok(fuel + ASK_FUEL + BYTE_FUEL * (question.len() + answer.len()) as u64),
            Err(halt) => {
                std::hint::cold_path();
                self.halt = Some(halt);
                Err(Stop)
            }
        }
    }
}

/// One actor's state, to read.
pub(crate) struct Reader<'a> {
    /// Nothing while a module describes itself or migrates a value.
    pub lens: Option<Lens<'a>>,
    pub logs: Option<&'a mut Vec<(LogLevel, String)>>,
    /// Only a view that a client reads has these, since a crank cannot wait for other kernels.
    pub branches: Option<&'a Branches<'a>>,
}

impl Reader<'_> {
    /// Answers an ask that has no effect, and refuses any other.
    pub fn read(
        &mut self,
        ask: Ask<'_>,
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        match (ask, &self.lens) {
            (Ask::Get { map, key }, Some(lens)) => lens.get((map, key), answer, converted),
            (Ask::Range { map, from, until, reverse, limit }, Some(lens)) => {
                // A byte longer than any key, since that is how a scan goes on after one.
                check_size("a range's bound", from, ROW_KEY_BYTES_MAX + 1)?;
                check_size("a range's bound", until.unwrap_or_default(), ROW_KEY_BYTES_MAX + 1)?;
                check_map(map)?;
                let span = Span { map, from, until, reverse, limit };
                let Rows { rows, more } = lens.state.actors.range(lens.name, &span)?;
                // A page ends at the same size, whether its rows had to be converted or not.
                let (mut values, mut bytes) = (Vec::with_capacity(rows.len()), 0);
                while let Some((key, stored)) = rows.get(values.len())
                    && bytes < RANGE_BYTES_MAX
                {
                    let value = lens.show(Some(map), stored, converted)?;
                    bytes += key.len() + value.len();
                    values.push(value);
                }
                let more = more || values.len() < rows.len();
                let rows = rows.iter().zip(&values).map(|((key, _), value)| (*key, &**value));
                append(answer, &Rows { rows: rows.collect(), more });
                Ok(ASK_FUEL * values.len() as u64)
            }
            (Ask::Escrow(EscrowAsk::Total(asset)), Some(Lens { state, actor, .. })) => {
                let adder =
                    Adder { state, actor: *actor, branches: self.branches()?, overhead: converted };
                let (amount, fuel) = adder.total(asset)?;
                append(answer, &amount);
                Ok(fuel)
            }
            (Ask::Escrow(EscrowAsk::Standing), Some(Lens { state, actor, name, .. })) => {
                append(answer, &standing(rows::Rows::new(&state.actors, name), actor.id)?);
                Ok(0)
            }
            (Ask::Escrow(EscrowAsk::Totals(first)), Some(Lens { state, actor, .. })) => {
                let adder =
                    Adder { state, actor: *actor, branches: self.branches()?, overhead: converted };
                let (page, fuel) = adder.totals(first as usize)?;
                append(answer, &page);
                Ok(fuel)
            }
            (Ask::Log { level, text }, _) => {
                if let Some(logs) = &mut self.logs {
                    logs.push((level, text.to_owned()));
                }
                Ok(0)
            }
            // That kind pauses a vat, so it is the kernel's alone.
            (Ask::Fail(Failure { kind: FailureKind::Migration, message }), _) => {
                Err(Halt::Failure(Failure::new(FailureKind::Error, message)))
            }
            (Ask::Fail(failure), _) => Err(Halt::Failure(failure)),
            (_, Some(_)) => Err(Halt::violation(
                "a view may only read: to write, send or draw randomness, make it a method",
            )),
            (_, None) => Err(Halt::violation("a manifest or a migration has no actor to use")),
        }
    }

    fn branches(&self) -> Result<&Branches<'_>, Halt> {
        let advice = "only a view that a client reads can add up an actor's branches";
        self.branches.ok_or_else(|| Halt::violation(advice))
    }

    /// Runs a guest that may only read and return.
    pub fn run(self, module: &Module, is_old: bool, entry: &[u8]) -> Result<Viewed, Fault> {
        let mut view = View { reader: self, result: None };
        let (fuel, end) = match is_old {
            true => adapter::run_view(module, entry, &mut view)?,
            false => run_guest(module, entry, None, &mut view)?,
        };
        let result = end.and_then(|image| {
            let message = "a view must return a result, and cannot wait";
            let result = view.result.filter(|_| image.is_none());
            result.ok_or_else(|| Failure::new(FailureKind::Violation, message))
        });
        Ok((fuel, result))
    }
}

/// A view's fuel and result.
pub(crate) type Viewed = (u64, Result<Vec<u8>, Failure>);

struct View<'a> {
    reader: Reader<'a>,
    result: Option<Vec<u8>>,
}

impl Answers for View<'_> {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        _: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let Ask::Return(result) = ask else { return self.reader.read(ask, answer, converted) };
        check_size("a result", result, VALUE_BYTES_MAX)?;
        match self.result.replace(result.to_vec()) {
            Some(_) => Err(answered_twice()),
            None => Ok(0),
        }
    }

    fn fuel(&self) -> u64 {
        self.reader.branches.map_or(CRANK_FUEL, Branches::fuel)
    }
}

pub(crate) fn malformed_question() -> Halt {
    Halt::violation("the guest put a malformed question to the host")
}

pub(crate) fn answered_twice() -> Halt {
    Halt::violation("the reply handle is already spent: a handler answers once")
}

/// A module's encoded manifest.
pub(crate) fn describe(module: &Module) -> Result<Result<Vec<u8>, Failure>, Fault> {
    let reader = Reader { lens: None, logs: None, branches: None };
    Ok(reader.run(module, false, encode(&mut Vec::new(), &Entry::Describe))?.1)
}

impl Lens<'_> {
    /// Answers an [`Ask::Get`].
    #[inline(always)]
    pub fn get(
        &self,
        (map, key): (&str, &[u8]),
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        check_row(map, key)?;
        let stored = self.state.actors.row(self.name, map, key)?;
        let value = stored.map(|it| self.show(Some(map), it, converted)).transpose()?;
        append(answer, &value.as_deref().map(serde_bytes::Bytes::new));
        Ok(0)
    }

    /// Writes what a guest is told as its run starts. That fails if the root value cannot be converted.
    #[inline]
    pub fn write_entry(
        &self,
        entry: &mut Vec<u8>,
        cause: &Cause<'_>,
        is_overtaken: bool,
        fuel: &mut u64,
    ) -> Result<Result<(), Failure>, Fault> {
        let root = self.state.actors.root(self.name)?;
        let root = match root.map(|stored| self.show(None, stored, fuel)).transpose() {
            Ok(root) => root,
            Err(halt) => return halt.into_failure().map(Err),
        };
        let now_ms = self.state.head.time.0;
        let scene = Scene { actor: self.actor, now_ms, root: root.as_deref() };
        write_entry(entry, scene, cause, is_overtaken);
        Ok(Ok(()))
    }

    /// Runs a view.
    pub fn view(
        self,
        entry: &mut Vec<u8>,
        cause: Cause<'_>,
        logs: Option<&mut Vec<(LogLevel, String)>>,
        branches: Option<&Branches<'_>>,
    ) -> Result<Viewed, Fault> {
        let mut fuel = 0;
        if let Err(failure) = self.write_entry(entry, &cause, false, &mut fuel)? {
            return Ok((fuel, Err(failure)));
        }
        let (spent, result) = Reader { lens: Some(self), logs, branches }.run(
            &self.program.module,
            self.program.is_old,
            entry,
        )?;
        Ok((fuel + spent, result))
    }
}
