//! Lists across all kernels: of actors, of tasks and of log lines.

mod actors;
mod logs;
mod tasks;

use axum::extract::rejection::QueryRejection;
use crank_kernel::{Answer, BatchIndex, KernelId, Query, Subject};
use futures_util::FutureExt;
use futures_util::stream::{self, StreamExt};

use super::error::ApiError;
use super::guard::Places;
use super::route::Route;
use super::{ApiState, Pass};

const USUAL_LIMIT: u16 = 100;
const LIMIT_MAX: u16 = 10_000;
const KERNELS_AT_ONCE: u32 = 256;

type Given<T> = Result<axum::extract::Query<T>, QueryRejection>;

pub fn routes() -> Vec<Route> {
    vec![actors::route(), logs::route(), tasks::route()]
}

/// Shows `take` each kernel's answer as it comes. Each question that is open holds one of the asker's places.
async fn ask_all(
    (api, pass): (&ApiState, &Pass),
    query: impl Fn(KernelId) -> Query,
    mut take: impl FnMut(KernelId, Result<(Answer, BatchIndex), ApiError>),
) -> Result<(), ApiError> {
    let (kernels, mut places) = (api.settings.kernel.kernels, Places::default());
    pass.allowance().charge(0, kernels.min(KERNELS_AT_ONCE), &mut places)?;
    let ask = async |kernel| {
        let query = query(kernel);
        if let Query::Actors(filter) = &query {
            api.await_commits(kernel, Subject::Type(filter.actor_type.clone())).await?;
        }
        api.ask(kernel, query).await
    };
    let ask = |kernel| ask(kernel).map(move |answer| (kernel, answer));
    let asks = Vec::from_iter((0..kernels).map(KernelId).map(ask));
    let mut answers = stream::iter(asks).buffer_unordered(KERNELS_AT_ONCE as usize);
    while let Some((kernel, answer)) = answers.next().await {
        take(kernel, answer);
    }
    Ok(())
}

fn page_length(limit: Option<u64>) -> Result<u16, ApiError> {
    let limit = limit.map_or(Some(USUAL_LIMIT), |limit| u16::try_from(limit).ok());
    let bad = || ApiError::bad_request(format!("`limit` must be from 1 to {LIMIT_MAX}"));
    limit.filter(|limit| (1..=LIMIT_MAX).contains(limit)).ok_or_else(bad)
}

/// Reads a cursor of so many numbers, with dots between them.
fn read_cursor(text: &str, length: usize) -> Result<Vec<u64>, ApiError> {
    let numbers: Option<Vec<u64>> = text.split('.').map(|part| part.parse().ok()).collect();
    let bad = || ApiError::bad_request("`after` must be the `next` of an earlier answer");
    numbers.filter(|numbers| numbers.len() == length).ok_or_else(bad)
}

fn write_cursor(numbers: &[u64]) -> String {
    Vec::from_iter(numbers.iter().map(u64::to_string)).join(".")
}
