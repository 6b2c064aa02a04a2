//! From a client's own key to its request, with no index.
//!
//! The key is among the inputs of its actor's kernel, so only that kernel's segments are read, side by side. What became
//! of the attempt takes a replay from the checkpoint before it.

use std::collections::BTreeSet;

use crank_kernel::{ActorId, Attempt, Batch, BatchIndex, Input, KernelId, Key, Notice, RequestId};
use crank_storage::segment::Span;
use memchr::memmem::Finder;

use crate::sweep::in_turns;
use crate::{AuditError, Auditor, Finding, Outline};

impl Auditor<'_> {
    /// The last request to an actor that had a key. A principal must be named only if several have used that key.
    pub fn request_with_key(
        &self,
        actor: &ActorId,
        key: &Key,
        principal: Option<&str>,
    ) -> Result<RequestId, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let (Outline { spans, seam, .. }, mut attempts) =
            (self.history.outline(kernel)?, Vec::new());
        let search = |&span: &Span| self.attempts_in((kernel, span), actor, key);
        for found in in_turns(&spans, self.budget.jobs.get(), search) {
            attempts
                .extend(found?.into_iter().filter(|(_, by)| principal.is_none_or(|it| it == by)));
        }
        let principals: BTreeSet<_> = attempts.iter().map(|(_, by)| by).collect();
        if principals.len() > 1 {
            let words =
                format!("several principals have used that key; name one of {principals:?}");
            return Err(self.absent(words));
        }
        let searched = match seam {
            BatchIndex(0) => "in this history",
            _ => "the history before the upgrade cannot be searched, and since then",
        };
        let mut words = format!("{searched} no request to {actor} has the key `{key}`");
        for (number, (attempt, _)) in attempts.into_iter().rev().enumerate() {
            match self.notice_of(kernel, attempt)? {
                Some(Notice::Saved(_, request)) => return Ok(request),
                Some(Notice::Refused(_, problem)) if number == 0 => {
                    words = format!(
                        "every attempt with that key was refused, the last because {problem}"
                    );
                }
                _ => {}
            }
        }
        Err(self.absent(words))
    }

    /// Each with its principal.
    fn attempts_in(
        &self,
        (kernel, span): (KernelId, Span),
        actor: &ActorId,
        key: &Key,
    ) -> Result<Vec<(Attempt, String)>, Finding> {
        let unreadable = |why: String| Finding::in_file(kernel, span.first, &span.name(), why);
        let batches = self.history.segment(kernel, span)?.batches();
        let finder = Finder::new(match key {
            Key::Uuid(bytes) => &bytes[..],
            Key::Text(text) => text.as_bytes(),
        });
        let mut attempts = Vec::new();
        for recorded in batches.map_err(|it| unreadable(it.to_string()))? {
            if finder.find(&recorded.batch).is_none() {
                continue;
            }
            let batch = Batch::decode(&recorded.batch).map_err(|it| unreadable(it.to_string()))?;
            for (position, input) in (0..).zip(batch.inputs) {
                if let Input::Request(request) = input
                    && (&request.actor, &request.key) == (actor, key)
                {
                    attempts.push((Attempt { batch: recorded.index, position }, request.principal));
                }
            }
        }
        Ok(attempts)
    }

    /// Whether an attempt was saved or refused, unless the history ends while it waits for its turn.
    fn notice_of(&self, kernel: KernelId, attempt: Attempt) -> Result<Option<Notice>, Finding> {
        let mut cursor = self.cursor_after(kernel, BatchIndex(attempt.batch.0 - 1))?;
        let is_its = |notice: &Notice| matches!(notice, Notice::Saved(it, _) | Notice::Refused(it, _) if *it == attempt);
        while let Some(outputs) = cursor.step(None)? {
            if let Some(notice) = outputs.notices.into_iter().find(is_its) {
                return Ok(Some(notice));
            }
        }
        Ok(None)
    }
}
