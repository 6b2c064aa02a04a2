//! Reading the history backwards for a reopened kernel's [`Search`], a little for each time that it asks.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, Search};
use crank_node::archive::{Recorded, Report};

use super::Archive;
use crate::{ReadError, Reader, Summary};

/// A segment that cannot be read may be on its way. It is given up after so many questions, of which two come in a second.
const TRIES_MAX: u32 = 20;

pub(super) struct Searching {
    search: Search,
    /// The last batch that is still to be read.
    unread: BatchIndex,
    failures: u32,
}

impl Archive {
    pub(super) fn search(&mut self, search: Search, tail: &[Recorded]) {
        let asker = search.asker();
        let known = self.searches.remove(&asker).filter(|it| it.search.asks_the_same(&search));
        let mut searching = known.unwrap_or_else(|| {
            let unread = self.kept.checkpoint.batch;
            let mut searching = Searching { search, unread, failures: 0 };
            searching
                .read(&self.kept.summary, &tail[tail.partition_point(|it| it.index <= unread)..]);
            searching
        });
        self.read_back(&mut searching);
        if searching.is_over() {
            self.report(Report::Searched(asker, searching.search.finding()));
        }
        self.searches.insert(asker, searching);
    }

    fn read_back(&self, searching: &mut Searching) {
        let (kernel, settings) = (self.config.kernel, self.config.settings.clone());
        let reader = Reader::new(kernel, settings, Arc::clone(&self.store));
        let reader = self.shared.iter().cloned().fold(reader, Reader::sharing);
        let mut bytes = 0;
        while !searching.is_over() && bytes < self.config.tuning.supply_bytes_per_tick {
            let segment = reader.holding(searching.unread, self.kept.checkpoint.batch);
            // A store that is down takes seconds to say so, and checkpoints wait meanwhile.
            let weight =
                if matches!(segment, Err(ReadError::Store(_))) { TRIES_MAX / 2 } else { 1 };
            let Some((Ok(batches), segment)) = segment.ok().flatten().map(|it| (it.batches(), it))
            else {
                searching.failures += weight;
                return;
            };
            bytes += batches.iter().map(|it| it.batch.len() + size_of::<Recorded>()).sum::<usize>();
            searching.read(segment.before(), &batches);
        }
    }
}

impl Searching {
    fn read(&mut self, before: &Summary, batches: &[Recorded]) {
        let heard = before.heard.get(&self.search.asker()).copied();
        self.search.read(heard, batches.iter().flat_map(|it| Batch::decode(&it.batch)));
        self.unread = before.batch;
    }

    fn is_over(&self) -> bool {
        self.search.is_over() || self.failures >= TRIES_MAX
    }
}
