//! What the tasks of a request say to each other about [cancelling it](crate::tasks::cancels).

use std::fmt;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::admission::keys::{Claim, Owner};
use crate::messages::message::Handle;
use crate::{Attempt, RequestId};

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Cancel<'a> {
    /// A command, which the request's kernel has queued for itself.
    Order(#[serde(borrow)] Order<'a>),
    /// One step between the two ends of a call.
    Step(Ballot, Step),
    /// A redo begins, so all that are under way are forgotten.
    Forget,
    /// In a redo, the step of this name was a cancel's work.
    Again(u64),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Order<'a> {
    pub request: RequestId,
    /// Whose request it must be, unless an operator asks.
    pub owner: Option<Owner>,
    pub asker: Asker,
    /// Who asks and why, for the request's trace.
    pub principal: &'a str,
    pub note: &'a str,
}

/// A command that waits for its notice, and its key if it has one.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Asker {
    pub attempt: Attempt,
    pub claim: Option<Claim>,
}

/// Names one try at cancelling a call. A later try by the same caller has a higher number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub call: Handle,
    pub number: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Step {
    /// To the callee. If it `decides`, all the rest of the request stands still for its word.
    Ask { decides: bool, route: Route },
    /// To the caller, about an ask that did or did not decide.
    Vote { decided: bool, vote: Vote },
    /// To the callee: the cancel is off.
    Release,
    /// From the caller's alarm: nobody had the handle, which may have been on its way.
    AskAgain,
    /// To a kernel that may have the call: it has timed out, so fail it unless it has begun to take effect.
    Withdraw,
    /// From the caller's alarm, so many milliseconds after it last asked for that.
    WithdrawAgain(u64),
}

/// How an ask finds whoever has the handle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Route {
    /// It goes to the vat that is known to have it.
    Behind,
    /// It goes to the kernel of this vat, and so passes a call that is still queued there.
    Ahead(VatId),
    /// A copy goes to every kernel, since the call may have been forwarded.
    Everywhere,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vote {
    /// The task in this vat can be cancelled, and so can all that it waits for. They stand still until they hear more.
    Agrees(VatId),
    Objects(TooLate),
    /// The call has been answered or forwarded, or has not arrived.
    NotHere,
    /// It has decided, and will answer with a failure.
    Decided,
}

/// Why a task cannot be cancelled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum TooLate {
    #[error("it has made a change that has no undo, or has passed its point of no return")]
    Marked,
    #[error("it holds amounts, and has made the call that decides what becomes of them")]
    Asked,
    #[error("it has added amounts to an escrow, which may have been spent")]
    Credited,
    #[error("one of its messages waits behind too many others; try again later")]
    Backlog,
}

impl fmt::Display for Cancel<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step = match *self {
            Self::Order(Order { principal, note, .. }) => {
                let who = if principal.is_empty() { "a client" } else { principal };
                let colon = if note.is_empty() { "" } else { ": " };
                return write!(formatter, "ordered by {who}{colon}{note}");
            }
            Self::Forget => return formatter.write_str("a recovery calls all off"),
            Self::Again(_) => return formatter.write_str("end it as at first"),
            Self::Step(_, step) => step,
        };
        formatter.write_str(match step {
            Step::Ask { decides: false, .. } => "can it be cancelled?",
            Step::Ask { decides: true, .. } => "end it, unless it is too late",
            Step::Vote { vote: Vote::Agrees(_), .. } => "it can be cancelled",
            Step::Vote { vote: Vote::NotHere, .. } => "the call is not there",
            Step::Vote { vote: Vote::Objects(why), .. } => {
                return write!(formatter, "too late, since {why}");
            }
            Step::Release => "it is called off",
            Step::Vote { vote: Vote::Decided, .. } => "it is being cancelled",
            Step::Withdraw => "it has timed out, so withdraw it if it has had no effect",
            Step::AskAgain | Step::WithdrawAgain(_) => "look for the call again",
        })
    }
}
