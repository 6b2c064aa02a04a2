//! Lists across all kernels: of actors, of tasks and of log lines.

mod actors;
mod logs;
mod tasks;

use axum::extract::rejection::QueryRejection;
use crank_kernel::{Answer, BatchIndex, KernelId, Query};
use futures_util::stream::{self, StreamExt};

use super::ApiState;
use super::error::ApiError;
use super::route::Route;

const USUAL_LIMIT: u16 = 100;
const LIMIT_MAX: u16 = 10_000;
const KERNELS_AT_ONCE: usize = 256;

type Given<T> = Result<axum::extract::Query<T>, QueryRejection>;

pub fn routes() -> Vec<Route> {
    vec![actors::route(), logs::route(), tasks::route()]
}

/// Each kernel's answer, in order.
async fn ask_all(
    api: &ApiState,
    query: impl Fn(KernelId) -> Query,
) -> Vec<Result<(Answer, BatchIndex), ApiError>> {
    let kernels = (0..api.settings.kernel.kernels).map(KernelId);
    let asks = Vec::from_iter(kernels.map(|kernel| api.ask(kernel, query(kernel))));
    stream::iter(asks).buffered(KERNELS_AT_ONCE).collect().await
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
