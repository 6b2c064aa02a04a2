//! What became of a call, found by its key or its id.

use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use tokio::time::{Instant, sleep};

use crate::api::Problem;
use crate::client::ATTEMPT_LIMIT;
use crate::paths::{escape, query};
use crate::{Answer, Client, Error};

const POLL_PAUSE_MAX: Duration = Duration::from_secs(1);

impl Client {
    /// Polls until a saved call has ended. After the client's timeout, the error is `unknown`.
    pub async fn wait(&self, request: &str) -> Result<Answer, Error> {
        let (path, began) = (format!("/v1/requests/{}", escape(request)), Instant::now());
        loop {
            let polled = self.json::<Answer>(Method::GET, &path, Bytes::new(), ATTEMPT_LIMIT).await;
            // The call is saved, so a poll that is refused says nothing of it.
            let answer = polled.map_err(|mut error| {
                error.attempts.unknown += 1;
                error
            })?;
            if answer.result.is_some() || answer.result_cbor.is_some() {
                return Ok(answer);
            }
            if began.elapsed() >= self.timeout() {
                return Err(Problem::running(answer.request).into());
            }
            sleep(POLL_PAUSE_MAX.min(began.elapsed() / 2)).await;
        }
    }

    /// The answer to the last call of an actor that this client's principal made with a key, however long ago. Nothing is run.
    ///
    /// It is `None` if there was no such call, and has no `result` while the call runs. A call that failed or stalled gives
    /// that error again. Any other error, such as `not_indexed`, says nothing of the call.
    pub async fn look_up(
        &self,
        actor_type: &str,
        id: &str,
        key: &str,
    ) -> Result<Option<Answer>, Error> {
        self.look_up_for(None, actor_type, id, key).await
    }

    /// The same for any principal, which takes an auditor's or an admin's token.
    pub async fn look_up_for(
        &self,
        principal: Option<&str>,
        actor_type: &str,
        id: &str,
        key: &str,
    ) -> Result<Option<Answer>, Error> {
        let query = query([("principal", principal)]);
        let path = format!("/v1/keys/{}/{}/{}{query}", escape(actor_type), escape(id), escape(key));
        match self.json(Method::GET, &path, Bytes::new(), ATTEMPT_LIMIT).await {
            Err(error) if error.problem.code == "unknown_request" => Ok(None),
            found => found.map(Some),
        }
    }
}
