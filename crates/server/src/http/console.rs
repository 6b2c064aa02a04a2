//! The console's three files, which `build.rs` takes from `console/dist`.
//!
//! They are the same for every cluster, and so need no token. All that the console shows, it fetches
//! from the API with its user's own.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use crank_trust::Need;

use super::error::ApiError;
use super::route::{Route, text};

/// Nothing from elsewhere, nothing inline, and no string may ever be parsed as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Each is empty in a build without the console.
const PAGE: &str = include_str!(concat!(env!("OUT_DIR"), "/index.html"));
const SCRIPT: &str = include_str!(concat!(env!("OUT_DIR"), "/console.js"));
const STYLE: &str = include_str!(concat!(env!("OUT_DIR"), "/console.css"));

const WITHOUT: &str = "<!doctype html><title>Crankworks</title><pre>
Crankworks

This crank was built without its console. To get it, install Node.js 20.19 or later,
and run `cargo xtask build` in the repository.

/openapi.json  the API and the deployed apps
/v1/cluster    nodes, kernels and replicas
/metrics       for Prometheus
</pre>
";

pub fn routes() -> Vec<Route> {
    vec![
        Route::get("/", Need::Nothing, page).named("console", "The web console").answers_as(
            200,
            "text/html",
            "Its page, or how to get it.",
            text(),
        ),
        Route::get("/console.js", Need::Nothing, script)
            .named("consoleScript", "The console's script")
            .answers_as(200, "text/javascript", "All of it.", text()),
        Route::get("/console.css", Need::Nothing, style)
            .named("consoleStyle", "The console's style sheet")
            .answers_as(200, "text/css", "All of it.", text()),
    ]
}

pub async fn page() -> Response {
    file("text/html; charset=utf-8", if PAGE.is_empty() { WITHOUT } else { PAGE })
}

pub async fn script() -> Response {
    file("text/javascript; charset=utf-8", SCRIPT)
}

pub async fn style() -> Response {
    file("text/css; charset=utf-8", STYLE)
}

fn file(media_type: &'static str, contents: &'static str) -> Response {
    if contents.is_empty() {
        return ApiError::not_found("this crank has no console; / says how to get it")
            .into_response();
    }
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // The files are small, and must never be of different releases.
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, contents).into_response()
}
