//! The evidence of a divergence, and the second copy of a halt. The first is in the log, which may be slow to sync, and may be lost.

use crank_node::archive::{Halt, Report};

use super::{Archive, Result};
use crate::envelope::{self, Kind};
use crate::evidence;

/// The name of that copy in the kernel's folder.
pub const HALT: &str = "halt";

const KIND: Kind = *b"CWHT";

impl Archive {
    /// The halt that stands, if one does. A file that is damaged counts as one.
    pub(super) fn standing_halt(&self) -> Result<Option<Halt>> {
        let Some(file) = self.store.get(HALT)? else { return Ok(self.halt.clone()) };
        let saved = envelope::unwrap(KIND, &file).unwrap_or_else(|_| {
            let reason = "it had halted, and the record of why is damaged".to_owned();
            Some(Halt { reason, diverged_at: None, released: Default::default() })
        });
        if saved.is_none() {
            self.store.delete(HALT)?;
        }
        Ok(self.halt.clone().or(saved))
    }

    /// Writes the halt, unless its file is as it should be. Each tick tries again.
    pub(super) fn save_halt(&mut self) -> Result {
        if self.halt.is_some() {
            let file = envelope::wrap(KIND, &self.halt);
            if self.store.get(HALT)?.as_ref() != Some(&file) {
                self.put(HALT, file)?;
            }
        }
        Ok(())
    }

    /// Writes the evidence that waits, if any does. Each tick tries again.
    pub(super) fn save_evidence(&mut self) -> Result {
        let Some(it) = &self.evidence else { return Ok(()) };
        let (batch, file) = (it.batch, evidence::encode(it));
        if self.put(evidence::FILE, file)? {
            self.evidence = None;
            self.report(Report::Preserved(batch));
        }
        Ok(())
    }

    pub(super) fn end_halt(&mut self) -> Result {
        self.halt = None;
        if self.store.get(HALT)?.is_some() {
            // A crash may bring back a file that was deleted, so first it is made to say nothing.
            self.put(HALT, envelope::wrap(KIND, &self.halt))?;
            self.store.delete(HALT)?;
        }
        Ok(())
    }
}
