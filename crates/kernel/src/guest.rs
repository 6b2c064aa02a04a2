//! Running a guest, whose asks somebody [answers](Answers).

pub mod wire;

use crank_abi::{Ask, Entry, Failure, FailureKind};
use crank_sandbox::{End, Host, Module, Paused, Resumable, Run, Stop, Usage};

use crate::api::rules::{ASK_FUEL, BYTE_FUEL, FAILURE_BYTES_MAX};
use crate::collections::encoding::encode;
use crate::guest::wire::read_ask;
use crate::{CRANK_FUEL, Fault, VALUE_BYTES_MAX};

/// Why the host ends a run. It is one word, so that the result of every step of an ask fits in registers.
pub(crate) struct Halt(Box<Reason>);

enum Reason {
    /// The guest's doing.
    Failure(Failure),
    /// This replica's.
    Fault(Fault),
}

impl From<Fault> for Halt {
    #[cold]
    #[inline(never)]
    fn from(fault: Fault) -> Self {
        Self(Box::new(Reason::Fault(fault)))
    }
}

impl Halt {
    /// The run fails so.
    #[cold]
    #[inline(never)]
    pub fn failure(failure: Failure) -> Self {
        Self(Box::new(Reason::Failure(failure)))
    }

    /// The guest broke a rule.
    #[cold]
    pub fn violation(message: impl Into<String>) -> Self {
        Self::failure(Failure::new(FailureKind::Violation, message))
    }

    /// The guest has failed of its own accord. A migration's failure pauses a vat, so that kind is the kernel's alone.
    pub fn of_guest(Failure { kind, message }: Failure) -> Self {
        let kind = if kind == FailureKind::Migration { FailureKind::Error } else { kind };
        Self::failure(Failure { kind, message })
    }

    /// Tells a result from a fault.
    #[cold]
    pub fn into_failure(self) -> Result<Failure, Fault> {
        match *self.0 {
            Reason::Failure(mut failure) => {
                failure.message.truncate(failure.message.floor_char_boundary(FAILURE_BYTES_MAX));
                Ok(failure)
            }
            Reason::Fault(fault) => Err(fault),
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

    /// Hears what the guest has used, before each ask.
    #[inline(always)]
    fn note_usage(&mut self, _usage: Usage) {}

    /// Hears how much of the fuel of a run that has ended was for conversions, if any was.
    fn note_conversions(&mut self, _fuel: u64) {}

    /// Whether it pays for misses of the cache.
    fn counts_misses(&self) -> bool {
        false
    }

    /// Whether the ask that has just failed is to be put again later.
    fn is_pausing(&self) -> bool {
        false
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
    let run = module.run_live(entry, memory, fuel, &mut host);
    host.report_conversions();
    // To move the whole of it would wait for all the stores of the instance's reset.
    if let Ok(Run { fuel_used, end: End::Done }) = run {
        return Ok((fuel_used + host.converted, Ok(None)));
    }
    host.finish(run?)
}

/// The same for a guest that can pause, and is then given back. Its fuel counts from its start.
pub(crate) fn resume_guest(
    module: &Module,
    guest: Resumable,
    answers: &mut (impl Answers + Send),
) -> Result<(Ran, Option<Resumable>), Fault> {
    let mut host = Decoder { answers, halt: None, converted: 0 };
    let (run, paused) = guest.run(module, &mut host)?;
    host.report_conversions();
    Ok((host.finish(run)?, paused))
}

#[cold]
fn failure_of(end: End<Paused>, halt: Option<Halt>) -> Result<Failure, Fault> {
    match (halt, end) {
        (Some(halt), _) => halt.into_failure(),
        (None, End::Failed(failure)) => Ok(failure),
        _ => unreachable!("the host gives a reason whenever it stops a run"),
    }
}

struct Decoder<'a, A> {
    answers: &'a mut A,
    halt: Option<Halt>,
    /// The fuel of migrations, and of adding up an actor's parts. The batch pays for it, but the guest has as much left as it would have without them.
    converted: u64,
}

impl<A: Answers> Decoder<'_, A> {
    #[inline(always)]
    fn report_conversions(&mut self) {
        if self.converted > 0 {
            self.answers.note_conversions(self.converted);
        }
    }

    #[inline(always)]
    fn finish(self, run: Run<Paused>) -> Result<Ran, Fault> {
        let end = match run.end {
            End::Done => Ok(None),
            End::Waiting(image) => Ok(Some(image)),
            failed => Err(failure_of(failed, self.halt)?),
        };
        Ok((run.fuel_used + self.converted, end))
    }
}

impl<A: Answers> Host for Decoder<'_, A> {
    fn is_pausing(&self) -> bool {
        self.answers.is_pausing()
    }

    fn counts_misses(&self) -> bool {
        self.answers.counts_misses()
    }

    fn ask_with_usage(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        usage: Usage,
    ) -> Result<u64, Stop> {
        self.answers.note_usage(usage);
        self.ask(question, answer)
    }

    #[inline(always)]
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

/// A view's fuel and result.
pub(crate) type Viewed = (u64, Result<Vec<u8>, Failure>);

/// Keeps the result of a run that cannot wait, and passes on its other asks.
pub(crate) struct Returning<A> {
    others: A,
    result: Option<Vec<u8>>,
}

impl<A> Returning<A> {
    pub fn new(others: A) -> Self {
        Self { others, result: None }
    }

    pub fn finish(self, (fuel, end): Ran) -> Viewed {
        let result = end.and_then(|image| {
            let message = "a view must return a result, and cannot wait";
            let result = self.result.filter(|_| image.is_none());
            result.ok_or_else(|| Failure::new(FailureKind::Violation, message))
        });
        (fuel, result)
    }
}

impl<A: Answers> Answers for Returning<A> {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let Ask::Return(result) = ask else {
            return self.others.answer(ask, question, answer, converted);
        };
        check_size("a result", result, VALUE_BYTES_MAX)?;
        match self.result.replace(result.to_vec()) {
            Some(_) => Err(answered_twice()),
            None => Ok(0),
        }
    }

    fn fuel(&self) -> u64 {
        self.others.fuel()
    }

    fn counts_misses(&self) -> bool {
        self.others.counts_misses()
    }
}

/// Answers a module that describes itself or migrates a value.
pub(crate) struct NoActor;

impl Answers for NoActor {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        _: &[u8],
        _: &mut Vec<u8>,
        _: &mut u64,
    ) -> Result<u64, Halt> {
        match ask {
            Ask::Log { .. } | Ask::ReadTime => Ok(0),
            Ask::Fail(failure) => Err(Halt::of_guest(failure)),
            _ => Err(Halt::violation("a manifest or a migration has no actor to use")),
        }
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
    let mut answers = Returning::new(NoActor);
    let ran = run_guest(module, encode(&mut Vec::new(), &Entry::Describe), None, &mut answers)?;
    Ok(answers.finish(ran).1)
}
