//! The `Prefer` header of RFC 7240, by which whatever is not understood must be ignored.

use std::time::Duration;

use axum::http::HeaderMap;

/// How long a client wants to wait.
pub struct Preferences {
    /// Only until its call is saved.
    pub is_async: bool,
    pub wait: Duration,
}

impl Preferences {
    /// No wait is longer than `limit`.
    pub fn of(headers: &HeaderMap, limit: Duration) -> Self {
        let mut found = Self { is_async: false, wait: limit };
        let lists = headers.get_all("prefer").into_iter().filter_map(|list| list.to_str().ok());
        for preference in lists.flat_map(|list| list.split([',', ';'])) {
            let (name, value) = preference.split_once('=').unwrap_or((preference, ""));
            found.is_async |= name.trim().eq_ignore_ascii_case("respond-async");
            if name.trim().eq_ignore_ascii_case("wait")
                && let Ok(Ok(wait)) = value.trim().parse().map(Duration::try_from_secs_f64)
            {
                found.wait = within(wait, limit);
            }
        }
        found
    }
}

/// The wait that a client has asked for. No request could even be saved in no time, so zero asks for nothing.
pub fn within(wait: Duration, limit: Duration) -> Duration {
    if wait.is_zero() { limit } else { wait.min(limit) }
}

#[test]
fn a_wait_only_shortens_the_limit_and_nonsense_is_ignored() {
    let wait_ms = |text: &str| {
        let headers = HeaderMap::from_iter([("prefer".parse().unwrap(), text.parse().unwrap())]);
        Preferences::of(&headers, Duration::from_secs(10)).wait.as_millis()
    };
    assert_eq!(["wait=2", "respond-async, Wait = 0.5"].map(wait_ms), [2_000, 500]);
    assert_eq!(
        ["wait=11", "wait=0", "wait=-1", "wait=nan", "wait=1e99", "wait"].map(wait_ms),
        [10_000; 6]
    );
}
