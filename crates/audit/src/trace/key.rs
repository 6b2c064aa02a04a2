//! From a client's own key to its request, with no index.
//!
//! The key is among the inputs of its actor's kernel, so only that kernel's segments are read, side by side. What became
//! of the attempt takes a replay from the checkpoint before it.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{
    ActorId, Attempt, Batch, BatchIndex, KernelId, Key, Notice, Request, RequestId,
};
use crank_storage::segment::Span;
use crank_storage::{Damage, innermost_batches};
use memchr::memmem::Finder;

use crate::sweep::in_turns;
use crate::{AuditError, Auditor, Finding, Outline};

/// What looks like an attempt with a key, from before an upgrade. Only the earlier program can tell what became of it.
pub struct EarlierAttempt {
    /// Its request, had the attempt's own batch admitted it.
    pub request: RequestId,
    /// Who made it.
    pub principal: String,
    /// The last batch of its format. The earlier program hands a period on to its own predecessor only if that ends by then.
    pub until: BatchIndex,
}

impl Auditor<'_> {
    /// The last request to an actor that had a key. A principal must be named only if several have used that key.
    pub fn request_with_key(
        &self,
        actor: &ActorId,
        key: &Key,
        principal: Option<&str>,
    ) -> Result<RequestId, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let mut attempts = self.attempts(kernel, actor, key)?;
        attempts.retain(|(_, by)| principal.is_none_or(|it| it == by));
        let principals: BTreeSet<_> = attempts.iter().map(|(_, by)| by).collect();
        if principals.len() > 1 {
            let words =
                format!("several principals have used that key; name one of {principals:?}");
            return Err(self.absent(words));
        }
        let mut words = format!("in this history no request to {actor} has the key `{key}`");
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

    /// Who has used a key since the last upgrade.
    pub fn principals_with_key(
        &self,
        actor: &ActorId,
        key: &Key,
    ) -> Result<BTreeSet<String>, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        Ok(self.attempts(kernel, actor, key)?.into_iter().map(|(_, by)| by).collect())
    }

    /// Those since the last upgrade, oldest first, each with its principal.
    fn attempts(
        &self,
        kernel: KernelId,
        actor: &ActorId,
        key: &Key,
    ) -> Result<Vec<(Attempt, String)>, Finding> {
        let (Outline { mut spans, seam, .. }, mut attempts) =
            (self.history.outline(kernel)?, Vec::new());
        spans.retain(|span| span.last > seam);
        let search = |&span: &Span| self.attempts_in((kernel, span), actor, key);
        for found in in_turns(&spans, self.budget.jobs.get(), search) {
            attempts.extend(found?);
        }
        Ok(attempts)
    }

    /// The attempts with a key from before the upgrade, oldest first.
    pub fn earlier_attempts(
        &self,
        actor: &ActorId,
        key: &Key,
    ) -> Result<Vec<EarlierAttempt>, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let Outline { mut spans, seam, .. } = self.history.outline(kernel)?;
        spans.retain(|span| span.last <= seam);
        let search = |&span: &Span| {
            let unreadable = |why: Damage| Finding::in_file(kernel, span.first, &span.name(), why);
            let (segment, mut attempts) = (self.history.segment(kernel, span)?, Vec::new());
            let old = segment.earlier().and_then(|it| innermost_batches(&it.segment));
            let (format, batches) = old.map_err(unreadable)?;
            for (batch, bytes) in (span.first.0..).map(BatchIndex).zip(batches) {
                for principal in principals_in(&bytes, actor, key) {
                    let sent = Request::new(&principal, key, actor.address(), "", &[]);
                    let request = RequestId { kernel, batch, key: sent.digest() };
                    attempts.push(EarlierAttempt { request, principal, until: span.last });
                }
            }
            Ok::<_, Finding>((format, span.last, attempts))
        };
        let found = in_turns(&spans, self.budget.jobs.get(), search);
        let found = found.into_iter().collect::<Result<Vec<_>, _>>()?;
        let ends = BTreeMap::from_iter(found.iter().map(|&(format, last, _)| (format, last)));
        let attempts = found.into_iter().flat_map(|(format, _, attempts)| {
            let until = ends[&format];
            attempts.into_iter().map(move |it| EarlierAttempt { until, ..it })
        });
        Ok(attempts.collect())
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
            for (position, input) in (0..).zip(&batch.inputs) {
                if let Some(request) = input.request()
                    && request.address() == actor.address()
                    && request.key() == *key
                {
                    attempts.push((
                        Attempt { batch: recorded.index, position },
                        request.principal().to_owned(),
                    ));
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

/// Who seems to have used a key in a batch of an earlier format. There a request is a zero, its principal, its key and its actor.
fn principals_in(batch: &[u8], actor: &ActorId, key: &Key) -> BTreeSet<String> {
    let (sought, mut found) =
        (postcard::to_allocvec(&(key, actor)).expect("they encode"), BTreeSet::new());
    for end in Finder::new(&sought).find_iter(batch) {
        for start in end.saturating_sub(crank_kernel::NAME_BYTES_MAX + 3)..end {
            if let Ok(((0_u8, principal), [])) = postcard::take_from_bytes(&batch[start..end]) {
                found.insert(principal);
            }
        }
    }
    found
}
