//! The line to the test, on standard input and output.

use std::io::{self, Write};

use anyhow::{Context, Result};
use crank_abi::{Failure, FailureKind, HttpAnswer, HttpRequest, HttpResponse};
use crankworks_test::protocol::{Heard, Said};
use crankworks_test::{Request, Response};

/// What the test says next, unless it has gone.
pub fn listen() -> Result<Option<Said>> {
    let Some(line) = io::stdin().lines().next() else { return Ok(None) };
    serde_json::from_str(&line?).context("the test's kit is another `crank`'s; run it again")
}

pub fn say(heard: &Heard) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(heard)?)?)
}

/// Has the test play a server outside. Simulated time stands still meanwhile.
pub fn fetch(request: &HttpRequest) -> HttpAnswer {
    crank_server::play_call(request, || serve(request))
}

fn serve(request: &HttpRequest) -> HttpAnswer {
    let HttpRequest { method, url, body, .. } = request.clone();
    let asked = say(&Heard::Fetch(Request { method, url, headers: request.shown_headers(), body }));
    // A test that has gone is noticed at the next line.
    let response = match asked.and_then(|()| listen()) {
        Ok(Some(Said::Respond(response))) => response,
        _ => Response::Unreachable,
    };
    let fail = |kind, words| HttpAnswer::Failure(Failure::new(kind, words));
    let answer = |status, media_type: &str, body| {
        let headers = vec![("content-type".to_owned(), media_type.to_owned())];
        HttpAnswer::Response(HttpResponse { status, headers, body })
    };
    match response {
        Response::Text(status, text) => answer(status, "text/plain", text),
        Response::Json(status, value) => answer(status, "application/json", value.to_string()),
        Response::Unreachable => fail(FailureKind::Unsent, "the server cannot be reached"),
        Response::Lost => fail(FailureKind::Timeout, "the server did not answer in time"),
    }
}
