//! Reading the history backwards for a reopened kernel's [`Search`], a little for each time that it asks.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, Search};
use crank_node::archive::{Recorded, Report};

use super::Archive;
use crate::{ReadError, Reader, Summary};

/// A segment that cannot be read may be on its way. It is given up after so many questions, of which two come in a second.
const TRIES_MAX: u32 = 20;

/// A store that is down takes seconds to say so, and checkpoints wait meanwhile. So it is asked only once in so many ticks.
const STORE_REST_TICKS: u64 = 10;

pub(super) struct Searching {
    search: Search,
    /// The last batch that is still to be read.
    unread: BatchIndex,
    /// The last batch of the segment that was read last.
    read_from: Option<BatchIndex>,
    failures: u32,
    /// The tick before which nothing is read.
    rests_until: u64,
}

impl Archive {
    pub(super) fn search(&mut self, search: Search, tail: &[Recorded]) {
        let asker = search.asker();
        let mut searching = match self.searches.remove(&asker) {
            Some(known) if known.search.asks_the_same(&search) => known,
            Some(Searching { search: last, read_from: Some(batch), .. })
                if search.goes_on_from(&last) =>
            {
                Searching::new(search, batch)
            }
            _ => {
                let kept = self.kept.checkpoint.batch;
                let mut searching = Searching::new(search, kept);
                searching
                    .read(&self.kept.summary, &tail[tail.partition_point(|it| it.index <= kept)..]);
                searching
            }
        };
        if self.ticks >= searching.rests_until {
            self.read_back(&mut searching);
        }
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
            // To give up would stall requests that lost nothing, and let lost ones run again.
            if let Err(ReadError::Store(error)) = &segment {
                let asker = searching.search.asker();
                tracing::warn!(
                    "kernel {asker} cannot reopen until the history of kernel {kernel} can be read: {error}"
                );
                searching.rests_until = self.ticks + STORE_REST_TICKS;
                return;
            }
            let Some((Ok(batches), segment)) = segment.ok().flatten().map(|it| (it.batches(), it))
            else {
                searching.failures += 1;
                return;
            };
            bytes += batches.iter().map(|it| it.batch.len() + size_of::<Recorded>()).sum::<usize>();
            searching.read_from = Some(searching.unread);
            searching.read(segment.before(), &batches);
        }
    }
}

impl Searching {
    fn new(search: Search, unread: BatchIndex) -> Self {
        Self { search, unread, read_from: None, failures: 0, rests_until: 0 }
    }

    fn read(&mut self, before: &Summary, batches: &[Recorded]) {
        let heard = before.heard.get(&self.search.asker()).copied();
        self.search.read(heard, batches.iter().flat_map(|it| Batch::decode(&it.batch)));
        self.unread = before.batch;
    }

    fn is_over(&self) -> bool {
        self.search.is_over() || self.failures >= TRIES_MAX
    }
}
