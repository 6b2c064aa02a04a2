//! How a link sends through an HTTP proxy: in whole `/v1/batch` requests, several at a time.
//!
//! A proxy such as nginx passes a request on only when its body has ended, and a link's usual stream
//! never ends. So the lines that have gathered leave together, with a [`Pipeline`] of their own.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::SendRequest;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Line, TICK};
use crate::api::Problem;
use crate::pipeline::{Pipeline, Told};

/// Lines that may gather for one request. Only a single line makes a larger one. By default, nginx takes a body of 1 MiB.
pub const UNSENT_BYTES_MAX: usize = 512 << 10;
/// Requests under way. Each holds 65 places of its principal's allowance, which has at least 4,096.
const REQUESTS_MAX: usize = 32;

type Connection = SendRequest<Full<Bytes>>;

/// Sends the link's lines until the proxy takes no more connections.
pub async fn send(line: &Arc<Line>) -> Result<Infallible, Problem> {
    let (mut requests, mut idle) = (JoinSet::<Option<Connection>>::new(), Vec::new());
    loop {
        line.has_requests_out.store(!requests.is_empty(), Relaxed);
        let gathered = poll_fn(|context| line.with_pipeline(|it| it.poll_unsent(context)));
        tokio::select! {
            biased;
            Some(ended) = requests.join_next() => idle.extend(ended.ok().flatten()),
            () = gathered, if requests.len() < REQUESTS_MAX => {
                let connection = connect(line, &mut idle).await?;
                let lines = line.with_pipeline(|it| it.take_front(UNSENT_BYTES_MAX));
                requests.spawn(post(line.clone(), connection, lines));
            }
        }
    }
}

async fn connect(line: &Line, idle: &mut Vec<Connection>) -> Result<Connection, Problem> {
    while let Some(mut connection) = idle.pop() {
        if connection.ready().await.is_ok() {
            return Ok(connection);
        }
    }
    let (connection, driver) = line.endpoint.dial().await?;
    // It ends when the other half is dropped.
    tokio::spawn(driver);
    Ok(connection)
}

/// Sends one request and tells each attempt its end. Returns the connection if it can be used again.
async fn post(
    line: Arc<Line>,
    mut connection: Connection,
    mut pipeline: Pipeline,
) -> Option<Connection> {
    let body = Full::new(pipeline.take_unsent());
    let pipeline = Mutex::new(pipeline);
    let answer =
        |index, told: Told| pipeline.lock().answer(index, told.map_err(Problem::through_a_proxy));
    let note = |is_so| pipeline.lock().set_in_mid_answer(is_so);
    let expired = async {
        while pipeline.lock().is_waiting() {
            sleep(TICK).await;
            pipeline.lock().expire(Instant::now());
        }
    };
    let ended = tokio::select! {
        biased;
        ended = line.exchange(&mut connection, body, answer, note) => ended.map_err(Problem::through_a_proxy),
        () = expired => return None,
    };
    let reusable = ended.is_ok().then_some(connection);
    pipeline.into_inner().abandon(&ended.err().unwrap_or_else(|| line.lost("the node ended it")));
    reusable
}
