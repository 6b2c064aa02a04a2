//! Has all kernels take a cut. For a close, their leaders keep new requests waiting, and cuts are taken one after
//! another until one finds no trade open.
//!
//! Whether a cut is a close follows from what the kernels held at it. So a leader that fails, or lets requests go too early, can
//! only make a close fail.

use std::time::Duration;

use axum::http::StatusCode;
use crank_kernel::{Answer, CutEnd, InFlight, InFlightKind, KernelId, Query, Source};
use crank_node::{Freshness, LONGEST_HOLD, Operation, Reply};
use futures_util::future::join_all;
use tokio::time::Instant;

use crate::http::ApiState;
use crate::http::answer::turned_away;
use crate::http::error::ApiError;

/// How many open trades a failed close names.
const NAMED_MAX: usize = 10;
/// How often a cut is taken again, because another has overtaken it or a replica has restarted since.
const LOST_CUTS_MAX: u32 = 3;

/// Every kernel's end, in order. The cut is later than every answer that was given before this began.
pub async fn cut(api: &ApiState, close: bool) -> Result<Vec<CutEnd>, ApiError> {
    // Nobody is kept waiting unless every kernel is there.
    let mut number = latest(&ask_all(api, Freshness::Linearizable).await?);
    let deadline = Instant::now() + if close { LONGEST_HOLD } else { Duration::ZERO };
    let mut lost_cuts = 0;
    let outcome = loop {
        let hold = deadline.saturating_duration_since(Instant::now());
        let wanted = number.saturating_add(1);
        let answers = ask_all(api, Freshness::Cutting { number: wanted, hold }).await?;
        number = latest(&answers);
        let ends = answers.into_iter().map(|(_, end)| end.filter(|end| end.number == wanted));
        match ends.collect::<Option<Vec<_>>>() {
            Some(ends) if !close || CutEnd::open_trades(&ends).next().is_none() => break Ok(ends),
            Some(ends) if Instant::now() >= deadline => break Err(still_open(&ends)),
            Some(_) => {}
            None if lost_cuts < LOST_CUTS_MAX => lost_cuts += 1,
            None => break Err(ApiError::unavailable("another snapshot is being taken; try again")),
        }
    };
    if Instant::now() < deadline {
        // A hold that this does not reach ends by itself.
        _ = ask_all(api, Freshness::Cutting { number, hold: Duration::ZERO }).await;
    }
    outcome
}

/// A kernel's last cut, and its end if that is still known.
type Standing = (u64, Option<CutEnd>);

fn latest(answers: &[Standing]) -> u64 {
    answers.iter().map(|(number, _)| *number).max().unwrap_or(0)
}

async fn ask_all(api: &ApiState, freshness: Freshness) -> Result<Vec<Standing>, ApiError> {
    let least = if let Freshness::Cutting { number, .. } = freshness { number } else { 0 };
    let deadline = Instant::now() + api.settings.request_timeout;
    let ask = async |kernel| loop {
        let patience = deadline.saturating_duration_since(Instant::now());
        match api.inbox.perform(kernel, Operation::Read(Query::Cut, freshness), patience).await {
            Reply::Read(Answer::Cut(number, end), _) if number >= least => {
                return Ok((number, end.map(|end| *end)));
            }
            // The read has overtaken its command.
            Reply::Read(Answer::Cut(..), _) if !patience.is_zero() => {}
            Reply::Read(Answer::Cut(..), _) => {
                return Err(ApiError::unavailable(format!(
                    "kernel {kernel} logs nothing; try again"
                )));
            }
            other => return Err(turned_away(other)),
        }
    };
    join_all((0..api.settings.kernel.kernels).map(KernelId).map(ask)).await.into_iter().collect()
}

fn still_open(ends: &[CutEnd]) -> ApiError {
    let named = Vec::from_iter(CutEnd::open_trades(ends).take(NAMED_MAX).map(describe));
    let mut detail = format!(
        "trades were still open after {} ms, so nothing was closed: {}. `crank tasks` says what \
         they wait for, and `crank incidents` lists those that have stalled",
        LONGEST_HOLD.as_millis(),
        named.join("; ")
    );
    if CutEnd::open_trades(ends).any(|work| work.kind == InFlightKind::Timer) {
        detail += ". A timer that is set after a change to an escrow may have to complete that \
                   trade; set any other before the change";
    }
    ApiError::refused(StatusCode::CONFLICT, "trades_open", detail)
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
