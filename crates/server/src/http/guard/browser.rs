//! Keeps web pages away from a cluster that has no tokens.
//!
//! Loopback is no shelter from the user's own browser. Any page can have it post to `127.0.0.1`, and a
//! page whose host name is then pointed at `127.0.0.1` can read the answers too. In the first case the
//! browser says where the page is from, and in the second it sends a `Host` that is not ours. Other
//! programs say neither, and pass.
//!
//! A cluster with tokens needs none of this: a browser never adds a bearer token by itself.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use crank_trust::Need;

use crate::http::error::ApiError;

/// Refuses a request that a page from elsewhere has caused.
pub fn check(request: &Request, hosts: &[String], need: Need) -> Result<(), ApiError> {
    let value = |name| request.headers().get(name).map(|value| value.as_bytes());
    let in_uri = request.uri().authority().map(|authority| authority.as_str().as_bytes());
    let addressed = in_uri.or(value(header::HOST.as_str()));
    if addressed.is_some_and(|addressed| !is_ours(addressed, hosts)) {
        let detail = "this node is not known by that name; start it with the name in --hosts";
        return Err(ApiError::refused(StatusCode::FORBIDDEN, "foreign_host", detail));
    }
    let origin = value(header::ORIGIN.as_str());
    let is_foreign = origin
        .is_some_and(|it| it.strip_prefix(b"http://") != addressed.or(Some(b"")))
        || value("sec-fetch-site").is_some_and(|site| site != b"same-origin" && site != b"none");
    // A link from anywhere may lead to the front page.
    if is_foreign && need != Need::Nothing {
        let detail = "a cluster without tokens answers no web page but its own";
        return Err(ApiError::refused(StatusCode::FORBIDDEN, "foreign_origin", detail));
    }
    Ok(())
}

/// Nobody can point a numeric address, or `localhost`, anywhere else.
fn is_ours(addressed: &[u8], hosts: &[String]) -> bool {
    Authority::try_from(addressed).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        let mut names = hosts.iter().map(String::as_str).chain(["localhost"]);
        host.parse::<IpAddr>().is_ok() || names.any(|name| name.eq_ignore_ascii_case(host))
    })
}
