//! Refuses query parameters that a route does not have. To ignore one, such as a guess at "as of",
//! would answer another question than the one that was asked.

use axum::http::Uri;
use serde_json::Value;

use super::error::ApiError;

/// The names that a route's query may have. Outside `/v1/` it may have any, since links and probes add their own.
pub struct KnownParameters(Option<Vec<String>>);

impl KnownParameters {
    /// Those in a route's OpenAPI description.
    pub fn of(path: &str, description: &Value) -> Self {
        let all = description["parameters"].as_array().into_iter().flatten();
        let names = all.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str());
        Self(path.starts_with("/v1/").then(|| names.map(str::to_owned).collect()))
    }

    pub fn check(&self, uri: &Uri) -> Result<(), ApiError> {
        let (Some(query), Some(known)) = (uri.query(), &self.0) else { return Ok(()) };
        let is_known = |name: &str| known.iter().any(|it| it == name);
        let mut names = form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        let Some(unknown) = names.find(|name| !is_known(name)) else { return Ok(()) };
        let takes = if known.is_empty() { "none".to_owned() } else { known.join(", ") };
        let mut detail = format!("this route has no parameter `{unknown:.64}`; it takes {takes}");
        if is_known("args") {
            detail += "; a view's argument goes in `?args=`, as JSON";
        }
        Err(ApiError::bad_request(detail))
    }
}
