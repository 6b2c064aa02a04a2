//! Has all kernels take a cut. For a close, their leaders keep new requests waiting, and cuts are taken one after
//! another until one finds no trade open, no message undelivered, the books in no doubt, and if possible no commit on its way.
//!
//! Whether a cut is a close follows from what the kernels held at it. So a leader that fails, or lets requests go too early, can
//! only make a close fail.

use std::time::Duration;

use axum::http::StatusCode;
use crank_kernel::{Answer, CutEnd, Imbalance, InFlight, KernelId, Query, Source};
use crank_node::{Freshness, Operation, Reply, longest_hold};
use futures_util::future::join_all;
use tokio::time::Instant;

use crate::http::ApiState;
use crate::http::answer::turned_away;
use crate::http::error::ApiError;

/// How many pieces of work a failed close names.
const NAMED_MAX: usize = 10;
/// How often a cut is taken again, because another has overtaken it or a replica has restarted since.
const LOST_CUTS_MAX: u32 = 3;

/// What a cut must be like to be a close.
#[derive(Clone, Copy)]
pub struct Terms {
    /// That of the last close, if it is known.
    pub imbalance: Option<Imbalance>,
    /// Whether an operator has said that any difference from that was paid in or out.
    pub accepts_difference: bool,
    /// Whether an operator has said that any messages which remain carry no amounts.
    pub accepts_messages: bool,
}

/// Where the kernels stood at one cut.
pub struct Cut {
    /// Every kernel's, in order.
    pub ends: Vec<CutEnd>,
    /// Nothing if a kernel's rules are too old to keep it.
    pub imbalance: Option<Imbalance>,
}

/// The greater is the further from a close.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Objection {
    Difference,
    Undelivered,
    OpenTrades,
}

impl Cut {
    pub fn is_in_doubt(&self, terms: Terms) -> bool {
        let comparable = terms.imbalance.and(self.imbalance);
        CutEnd::are_in_doubt(&self.ends, comparable, terms.imbalance.unwrap_or_default())
    }

    pub fn has_undelivered(&self) -> bool {
        CutEnd::undelivered(&self.ends).next().is_some()
    }

    /// Why it is no close, even with all that the operator has accepted.
    fn objection(&self, terms: Terms) -> Option<Objection> {
        if CutEnd::open_trades(&self.ends).next().is_some() {
            Some(Objection::OpenTrades)
        } else if self.has_undelivered() && !terms.accepts_messages {
            Some(Objection::Undelivered)
        } else {
            (self.is_in_doubt(terms) && !terms.accepts_difference).then_some(Objection::Difference)
        }
    }
}

/// The cut is later than every answer that was given before this began.
pub async fn cut(api: &ApiState, close: Option<Terms>) -> Result<Cut, ApiError> {
    // Nobody is kept waiting unless every kernel is there.
    let mut number = latest(&ask_all(api, Freshness::Linearizable).await?);
    let longest = longest_hold(api.surveyor.round_trip());
    let deadline = Instant::now() + close.map_or(Duration::ZERO, |_| longest);
    let (mut lost_cuts, mut best) = (0, None);
    let outcome = loop {
        let hold = deadline.saturating_duration_since(Instant::now());
        let wanted = number.saturating_add(1);
        let answers = ask_all(api, Freshness::Cutting { number: wanted, hold }).await?;
        number = latest(&answers);
        let Some(cut) = join(answers, wanted) else {
            lost_cuts += 1;
            if lost_cuts > LOST_CUTS_MAX {
                break Err(ApiError::unavailable("another snapshot is being taken; try again"));
            }
            continue;
        };
        let Some(terms) = close else { break Ok(cut) };
        let strict = Terms { accepts_difference: false, accepts_messages: false, ..terms };
        // The history up to a cut has whole transactions only if no commit is on its way.
        let has_commits = |cut: &Cut| CutEnd::commits(&cut.ends).next().is_some();
        let rank = |cut: &Cut| (cut.objection(terms), cut.objection(strict), has_commits(cut));
        if rank(&cut) == (None, None, false) {
            break Ok(cut);
        }
        let cut = best.take().filter(|best| rank(best) < rank(&cut)).unwrap_or(cut);
        // Nothing is accepted until all that was about to end has had its time.
        if Instant::now() >= deadline {
            break cut
                .objection(terms)
                .map(|it| it.explain(&cut.ends, longest))
                .map_or(Ok(cut), Err);
        }
        best = Some(cut);
    };
    if Instant::now() < deadline {
        // A hold that this does not reach ends by itself.
        _ = ask_all(api, Freshness::Cutting { number, hold: Duration::ZERO }).await;
    }
    outcome
}

/// A kernel's last cut, and its end and its imbalance if those are known.
type Standing = (u64, Option<CutEnd>, Option<Imbalance>);

fn latest(answers: &[Standing]) -> u64 {
    answers.iter().map(|(number, ..)| *number).max().unwrap_or(0)
}

/// Nothing unless all kernels still know of this cut.
fn join(answers: Vec<Standing>, number: u64) -> Option<Cut> {
    let imbalance = answers.iter().map(|(.., imbalance)| *imbalance).sum();
    let ends = answers.into_iter().map(|(_, end, _)| end.filter(|end| end.number == number));
    Some(Cut { ends: ends.collect::<Option<_>>()?, imbalance })
}

async fn ask_all(api: &ApiState, freshness: Freshness) -> Result<Vec<Standing>, ApiError> {
    let least = if let Freshness::Cutting { number, .. } = freshness { number } else { 0 };
    let deadline = Instant::now() + api.settings.request_timeout;
    let ask = async |kernel| loop {
        let patience = deadline.saturating_duration_since(Instant::now());
        match api.inbox.perform(kernel, Operation::Read(Query::Cut, freshness), patience).await {
            Reply::Read(Answer::Cut(number, end), _) if number >= least => {
                return Ok((number, end.map(|end| *end), None));
            }
            Reply::Read(Answer::CountedCut(end, imbalance), _) if end.number >= least => {
                return Ok((end.number, Some(*end), Some(imbalance)));
            }
            // The read has overtaken its command.
            Reply::Read(Answer::Cut(..) | Answer::CountedCut(..), _) if !patience.is_zero() => {}
            Reply::Read(Answer::Cut(..) | Answer::CountedCut(..), _) => {
                return Err(ApiError::unavailable(format!(
                    "kernel {kernel} logs nothing; try again"
                )));
            }
            other => return Err(turned_away(other)),
        }
    };
    join_all((0..api.settings.kernel.kernels).map(KernelId).map(ask)).await.into_iter().collect()
}

impl Objection {
    fn explain(self, ends: &[CutEnd], waited: Duration) -> ApiError {
        let waited_ms = waited.as_millis();
        let detail = match self {
            Self::OpenTrades => format!(
                "trades were still open after {waited_ms} ms, so nothing was closed: {}. `crank tasks` says what \
                 they wait for, and `crank incidents` lists those that have stalled",
                name_some(CutEnd::open_trades(ends))
            ),
            Self::Undelivered => format!(
                "messages between actors were still in flight after {waited_ms} ms, and may carry half of a trade, so nothing was \
                 closed: {}. Let them arrive, and end any dead letters. If they carry no amounts, close with \
                 `accept_messages` (`--accept-messages`)",
                name_some(CutEnd::undelivered(ends))
            ),
            Self::Difference => format!(
                "the changes since the last close are not known to add up, and unfinished work may hold their \
                 other half, so nothing was closed: {}. Take a snapshot without `close`, and compare its balances with the last \
                 close's. If the difference was paid in or out, close with `accept_difference` (`--accept-difference`)",
                name_some(CutEnd::suspects(ends))
            ),
        };
        ApiError::refused(StatusCode::CONFLICT, "trades_open", detail)
    }
}

fn name_some<'a>(work: impl Iterator<Item = &'a InFlight>) -> String {
    Vec::from_iter(work.take(NAMED_MAX).map(describe)).join("; ")
}

fn describe(work: &InFlight) -> String {
    let handler = work.invocation.as_ref().map(|it| format!(" {} {}", it.actor, it.method));
    let name = match (work.request, work.source) {
        (Some(request), _) => format!(" (request {request})"),
        (None, Source::Delivery(cause)) => format!(" (from delivery {cause})"),
        (None, Source::Request(_)) => String::new(),
    };
    format!("{}{}{name}", work.kind.name(), handler.unwrap_or_default())
}
