//! The few nodes that a client asks for its routes.
//!
//! To describe a large cluster, a node must have connections to some dozens of others. Clients ask most often while nodes
//! fail or return, so if they asked any node, every node would open those just then.

use std::sync::Arc;

use rand::seq::{IndexedRandom, IteratorRandom};

use crate::link::Link;

/// More than one, so that one node's view is not all that a client ever gets.
const COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct Informants(Vec<Arc<Link>>);

impl Informants {
    /// Whom to ask now: not a node whose silence may be the reason for asking.
    pub fn choose(&mut self, links: &[Arc<Link>]) -> Option<Arc<Link>> {
        let is_fit = |link: &Arc<Link>| link.is_up() && !link.is_silent();
        self.0.retain(is_fit);
        let is_new = |link: &Arc<Link>| !self.0.iter().any(|it| Arc::ptr_eq(it, link));
        let others = links.iter().filter(|it| is_fit(it) && is_new(it)).cloned();
        let recruits = others.sample(&mut rand::rng(), COUNT - self.0.len());
        self.0.extend(recruits);
        self.0.choose(&mut rand::rng()).cloned()
    }

    /// Its answer was of no use, so another gets its place.
    pub fn dismiss(&mut self, link: &Arc<Link>) {
        self.0.retain(|it| !Arc::ptr_eq(it, link));
    }
}
