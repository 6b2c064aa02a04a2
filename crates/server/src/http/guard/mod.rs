//! Decides who is let in.

mod pass;

use axum::extract::Request;
use crank_trust::Need;

pub use self::pass::Pass;
use super::error::ApiError;

/// Stands before every route.
#[derive(Default)]
pub struct Guard {}

impl Guard {
    /// The sender's pass, if it meets a route's need.
    pub fn admit(&self, _request: &Request, need: Need) -> Result<Pass, ApiError> {
        let pass = Pass::open();
        pass.meets(need)?;
        Ok(pass)
    }
}
