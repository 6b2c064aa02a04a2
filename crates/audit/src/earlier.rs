//! The part of a history from before an upgrade. Only the earlier program can run it, so this hands it over.

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_storage::checkpoint::{PieceId, landmark};
use crank_storage::{Damage, Store, envelope, format7};
use rayon::prelude::*;

use crate::index::{INDEX, Index, Listing, Text};
use crate::{AuditError, Auditor, Finding};

impl Auditor<'_> {
    /// Writes the batches from before the upgrade as an export of the earlier format.
    pub fn unpack_earlier(&self, store: &dyn Store) -> Result<(), AuditError> {
        let kernels = self.kernels(None).into_par_iter().map(|id| self.unpack_kernel(id, store));
        let kernels = kernels.collect::<Result<_, _>>()?;
        let index = Index {
            format: format7::FORMAT,
            settings: self.history.settings().clone(),
            cut: Text::default(),
            kernels,
            control: None,
        };
        put(store, INDEX, envelope::wrap_json(&index))
    }

    fn unpack_kernel(&self, kernel: KernelId, store: &dyn Store) -> Result<Listing, AuditError> {
        let outline = self.history.outline(kernel)?;
        if outline.seam == BatchIndex(0) {
            return Err(AuditError::Absent("this history has had no upgrade".into()));
        }
        self.progress.expect(outline.seam.0);
        let mut listing = Listing::new(kernel, &Default::default());
        for &span in outline.spans.iter().filter(|span| span.last <= outline.seam) {
            let finding =
                |damage: Damage| Finding::in_file(kernel, span.first, &span.name(), damage);
            let segment = self.history.segment(kernel, span)?;
            let earlier = segment.earlier().map_err(finding)?;
            let mut files = vec![(span.name(), &earlier.segment)];
            files.extend(earlier.manifest.iter().map(|it| (landmark::name(span.last), it)));
            files.extend(earlier.pieces.iter().map(|it| (PieceId::of(it).name(), it)));
            for (name, file) in files {
                put(store, &listing.path(&name), file.clone())?;
                listing.files.insert(name, Text(Hash::of(file)));
            }
            if span.last == outline.seam {
                let old = format7::Segment::decode(kernel, &earlier.segment).map_err(finding)?;
                let last = old.batches().map_err(finding)?.pop().expect("a span is never empty");
                (listing.batch, listing.seam) = (span.last, old.older_seam());
                (listing.hash, listing.digest) = (Text(last.hash), Text(old.digest()));
            }
            self.progress.advance(span.last.0 + 1 - span.first.0);
        }
        Ok(listing)
    }
}

fn put(store: &dyn Store, name: &str, file: Bytes) -> Result<(), AuditError> {
    store.put(name, file).map_err(|error| AuditError::Unwritable(name.into(), error.to_string()))
}
