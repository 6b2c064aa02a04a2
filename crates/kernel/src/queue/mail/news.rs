//! What a packet says beside its messages.

use crate::Release;
use crate::admission::limits::{Culprits, Limits};

/// What a peer tells of itself.
#[derive(Default)]
pub(crate) struct News {
    pub limits: Option<Limits>,
    pub ceiling: Option<Culprits>,
    pub releases: Vec<(String, Release)>,
}
