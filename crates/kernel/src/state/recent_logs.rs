//! The lines that a kernel's actors have logged lately. They change no result and are not saved: a replay gives them all.

use std::collections::VecDeque;

use crank_abi::{Address, LogLevel, home_id};
use serde::{Deserialize, Serialize};

use crate::{ActorId, BatchIndex, DeliveryId, Time};

const KEPT_BYTES_MAX: usize = 256 << 10;
const TEXT_BYTES_MAX: usize = 4 << 10;

/// One line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// The crank that logged it, which may then have failed.
    pub delivery: DeliveryId,
    /// The time of its batch.
    pub time: Time,
    /// The actor. A branch goes by its actor's name.
    pub actor: ActorId,
    /// How much it matters.
    pub level: LogLevel,
    /// Its first 4 KiB.
    pub text: String,
}

/// Which lines to give.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFilter {
    /// Only those of later batches.
    pub after: BatchIndex,
    /// Only those of this type of actor.
    pub actor_type: Option<String>,
    /// Only those of actors with this id.
    pub id: Option<String>,
}

/// The lines that a filter has let through, oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// The lines.
    pub lines: Vec<LogLine>,
    /// Whether some that were asked for may no longer be kept.
    pub has_gap: bool,
}

/// Invariant: it has every line of the batches after `complete_after`.
pub(crate) struct RecentLogs {
    lines: VecDeque<LogLine>,
    bytes: usize,
    complete_after: BatchIndex,
}

impl LogLine {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.actor.actor_type.len() + self.actor.id.len() + self.text.len()
    }
}

impl RecentLogs {
    /// For a kernel that was restored at this batch.
    pub fn new(restored: BatchIndex) -> Self {
        Self { lines: VecDeque::new(), bytes: 0, complete_after: restored }
    }

    #[cold]
    pub fn add(
        &mut self,
        (delivery, time): (DeliveryId, Time),
        actor: Address<'_>,
        level: LogLevel,
        text: &str,
    ) {
        let actor = ActorId::new(actor.actor_type, home_id(actor.id));
        let text = text[..text.floor_char_boundary(TEXT_BYTES_MAX)].into();
        let line = LogLine { delivery, time, actor, level, text };
        self.bytes += line.bytes();
        self.lines.push_back(line);
        while self.bytes > KEPT_BYTES_MAX
            && let Some(oldest) = self.lines.pop_front()
        {
            self.bytes -= oldest.bytes();
            self.complete_after = oldest.delivery.batch;
        }
    }

    pub fn page(&self, LogFilter { after, actor_type, id }: &LogFilter) -> LogPage {
        let first = self.lines.partition_point(|line| line.delivery.batch <= *after);
        let is_wanted = |line: &&LogLine| {
            actor_type.as_ref().is_none_or(|wanted| *wanted == line.actor.actor_type)
                && id.as_ref().is_none_or(|wanted| *wanted == line.actor.id)
        };
        let lines = self.lines.range(first..).filter(is_wanted).cloned().collect();
        LogPage { lines, has_gap: *after < self.complete_after }
    }
}

#[test]
fn old_lines_make_room_and_a_reader_hears_of_the_gap() {
    let mut logs = RecentLogs::new(BatchIndex(0));
    for batch in (1..=1000).map(BatchIndex) {
        let delivery = DeliveryId { kernel: crate::KernelId(0), batch, position: 0 };
        let actor = Address { actor_type: "firm", id: "a" };
        logs.add((delivery, Time(0)), actor, LogLevel::Info, &"€".repeat(5000));
    }
    let page =
        |after| logs.page(&LogFilter { after: BatchIndex(after), actor_type: None, id: None });
    assert!(page(0).has_gap && page(0).lines.len() < KEPT_BYTES_MAX / TEXT_BYTES_MAX);
    assert_eq!((page(990).has_gap, page(990).lines.len()), (false, 10));
}
