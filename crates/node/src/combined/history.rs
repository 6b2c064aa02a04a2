//! How the last passes of one view have fared, and what follows for its next.
//!
//! To ask the roots of open parts stops the home's kernel for a round trip. But at most actors those parts soon end, and the view
//! then needs no other kernel. So it asks roots only once it has found parts open again and again, and from then on until it finds none.

use std::time::Duration;

use super::pass::Outcome;
use crate::Instant;

/// A view waits this long for open parts to end, which is about two trades across kernels.
const WAITING_TIME: Duration = Duration::from_millis(50);
/// A view that rounds have had no time for is refused after this long.
const LEFT_OUT_MAX: Duration = Duration::from_millis(600);

#[derive(Default, Clone, Copy)]
pub struct History {
    /// Since when it has waited for open parts.
    waits_since: Option<Instant>,
    /// Whether it has waited in vain, and has found parts open ever since.
    pub is_busy: bool,
    /// Since when rounds have had no time for it.
    pub left_out_since: Option<Instant>,
}

impl History {
    /// A pass has found parts open. Says whether it is to wait, rather than ask their roots.
    pub fn waits_for_parts(&mut self, now: Instant) -> bool {
        self.is_busy |= now >= *self.waits_since.get_or_insert(now) + WAITING_TIME;
        !self.is_busy
    }

    /// A pass has ended so.
    pub fn note(&mut self, outcome: &Outcome, now: Instant) {
        self.waits_since.take_if(|_| matches!(outcome, Outcome::Reply(_)));
        self.left_out_since = match outcome {
            Outcome::LeftOut => self.left_out_since.or(Some(now)),
            Outcome::Later => self.left_out_since,
            _ => None,
        };
    }

    /// Whether it has been left out for too long.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.left_out_since.is_some_and(|since| now >= since + LEFT_OUT_MAX)
    }
}
