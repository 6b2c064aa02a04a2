//! Calls to a server that an app's test plays.

use crank_abi::{HttpAnswer, HttpRequest};
use reqwest::Url;

use super::attempts::Attempts;
use super::call::{Call, Ending};
use super::{Allowed, Secrets};

/// What a node would tell the actor, if it allowed every server and had every secret, and each attempt got what `serve` gives.
pub fn play_call(request: &HttpRequest, serve: impl FnOnce() -> HttpAnswer) -> HttpAnswer {
    let origin = Url::parse(&request.url).map(|it| it.origin().ascii_serialization());
    let allowed: Allowed = origin.ok().and_then(|it| it.parse().ok()).unwrap_or_default();
    let (headers, secret_headers) = (request.shown_headers(), Some(Vec::new()));
    let request = HttpRequest { headers, secret_headers, ..request.clone() };
    let attempts = Attempts::new(false);
    match Call::of(request, "", &allowed, &Secrets::default()).map(|call| (call, serve())) {
        Ok((call, HttpAnswer::Response(it))) => attempts.all_end_in(&call, Ending::Answered(it)),
        Ok((_, failure)) => failure,
        Err(why) => attempts.fail(&why),
    }
}

#[cfg(test)]
mod tests {
    use crank_abi::FailureKind::{Timeout, Unsent};
    use crank_abi::HttpResponse;

    use super::*;

    #[test]
    fn a_test_hears_what_a_node_would_say() {
        for (method, url, header, status, heard) in [
            ("POST", "http://bank.test/pay", "accept", 200, Ok(200)),
            ("POST", "http://bank.test/pay", "accept", 503, Ok(503)),
            ("GET", "http://bank.test/pay", "accept", 502, Ok(502)),
            ("POST", "http://bank.test/pay", "accept", 502, Err(Timeout)),
            ("POST", "http://bank.test/pay", "Host", 200, Err(Unsent)),
            ("POST", "bank.test/pay", "accept", 200, Err(Unsent)),
        ] {
            let (method, url, headers) =
                (method.into(), url.into(), vec![(header.into(), "a".into())]);
            let (body, secret_headers, timeout_ms) = Default::default();
            let request = HttpRequest { method, url, headers, secret_headers, body, timeout_ms };
            let response = HttpResponse { status, headers: Vec::new(), body: String::new() };
            let answer = match play_call(&request, || HttpAnswer::Response(response)) {
                HttpAnswer::Response(response) => Ok(response.status),
                HttpAnswer::Failure(failure) => Err(failure.kind),
            };
            assert_eq!(answer, heard, "{request:?}");
        }
    }
}
