//! `Crank-Cluster`: every response names this cluster, and a request that names another is refused.
//!
//! An address does not say which cluster it leads to: a tunnel can close, and a port can be used again.

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use super::error::ApiError;

const HEADER: HeaderName = HeaderName::from_static("crank-cluster");

/// The id that the cluster drew at its founding, in hex.
#[derive(Clone)]
pub struct ClusterId(HeaderValue);

impl ClusterId {
    pub fn new(id: u64) -> Self {
        // A process makes one. Leaked, it is copied into responses without a shared reference count.
        Self(HeaderValue::from_static(Self::text(id).leak()))
    }

    pub fn text(id: u64) -> String {
        format!("{id:016x}")
    }

    /// Fails if the request is meant for another cluster.
    pub fn check(&self, request: &HeaderMap) -> Result<(), ApiError> {
        if request.get_all(HEADER).iter().all(|meant| meant == self.0) {
            return Ok(());
        }
        let detail = format!(
            "this is cluster {:?}, and the request is meant for another; check the address, or start \
             the client again if its cluster was replaced",
            self.0
        );
        Err(ApiError::refused(StatusCode::CONFLICT, "wrong_cluster", detail))
    }

    pub fn add_to(&self, response: &mut HeaderMap) {
        response.insert(HEADER, self.0.clone());
    }
}
