//! Why a command or a query is not carried out.

use crate::{Code, Fault, Problem};

/// Why a command was not carried out.
pub(crate) enum Objection {
    /// The command's doing. It has changed nothing.
    Problem(Problem),
    /// This replica's.
    Fault(Fault),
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

pub(crate) fn require(holds: bool, code: Code, detail: impl Into<String>) -> Result<(), Problem> {
    if holds { Ok(()) } else { Err(Problem::new(code, detail)) }
}
