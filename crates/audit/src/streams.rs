//! The proof of kernels against each other: each stream delivered what its sender produced, in order.
//!
//! A kernel's own replay cannot show this, since a packet is an input to it like any other. Nor can the
//! two sides be compared message by message: they are replayed at different moments, in pieces, and one
//! would have to be kept for the other. So each message is hashed together with its number. Its sender
//! adds that *mark* to a sum and its receiver subtracts it, and the sum must come to nothing. The hash is
//! keyed at random, so that no forger can pick messages whose marks cancel.
//!
//! There is a sum for each block of numbers, dropped once it is settled. One that is left over says
//! which few batches to run again to find the message.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use crank_kernel::{
    Answer, BatchIndex, KernelId, Observer, Outputs, Packet, Query, StreamPosition,
};

use crate::cursor::Cursor;
use crate::{Auditor, Finding, Streams};

const BLOCK_MESSAGES: u64 = 1024;

/// From whom, and to whom.
type Stream = (KernelId, KernelId);

/// What all threads have seen.
pub(crate) struct Ledger {
    key: [u8; 32],
    blocks: Mutex<BTreeMap<(Stream, u64), Block>>,
    /// Where the history of the earlier format ended, if there is one.
    beginnings: Mutex<BTreeMap<KernelId, Ending>>,
    endings: Mutex<BTreeMap<KernelId, Ending>>,
}

/// One message, as one end of its stream has it.
#[derive(Clone, Copy)]
struct Entry {
    batch: BatchIndex,
    mark: u128,
}

/// What one thread has seen since it last told the ledger.
pub(crate) struct Page<'a> {
    ledger: &'a Ledger,
    /// The batch under way.
    batch: BatchIndex,
    blocks: BTreeMap<(Stream, u64), Block>,
}

#[derive(Default)]
struct Block {
    sum: u128,
    sent: Side,
    taken: Side,
}

#[derive(Default)]
struct Side {
    count: u64,
    batches: Option<RangeInclusive<BatchIndex>>,
}

/// Where a kernel stood when its history ended.
struct Ending {
    batch: BatchIndex,
    positions: Vec<StreamPosition>,
    /// What it had sent and was not acknowledged: to whom, the number and the mark.
    unacknowledged: Vec<(KernelId, u64, u128)>,
}

impl Ledger {
    pub fn new() -> Self {
        let (blocks, beginnings, endings) = Default::default();
        Self { key: rand::random(), blocks, beginnings, endings }
    }

    pub fn page(&self) -> Page<'_> {
        Page { ledger: self, batch: BatchIndex(0), blocks: BTreeMap::new() }
    }

    /// Notes a kernel that has yet to run a batch.
    pub fn begin(&self, cursor: &Cursor<'_>) -> Result<(), Finding> {
        let beginning = self.ending(cursor)?;
        self.beginnings.lock().expect("nothing panics under it").insert(cursor.id, beginning);
        Ok(())
    }

    /// Notes a kernel that has run its last batch.
    pub fn end(&self, cursor: &Cursor<'_>) -> Result<(), Finding> {
        let ending = self.ending(cursor)?;
        self.endings.lock().expect("nothing panics under it").insert(cursor.id, ending);
        Ok(())
    }

    fn ending(&self, cursor: &Cursor<'_>) -> Result<Ending, Finding> {
        let ask = |query| cursor.kernel.query(&query).map_err(|fault| cursor.fault(fault));
        let (positions, mut unacknowledged) = (cursor.kernel.streams(), Vec::new());
        for &StreamPosition { peer, acked, .. } in &positions {
            let Answer::Resend(packets) = ask(Query::Resend { to: peer, after: acked })? else {
                unreachable!("a query gets its own kind of answer")
            };
            let marks = packets.iter().flat_map(|packet| self.marks(packet, 0));
            unacknowledged.extend(marks.map(|(number, mark)| (peer, number, mark)));
        }
        Ok(Ending { batch: cursor.batch(), positions, unacknowledged })
    }

    /// Once every kernel has ended: what was proved, and the first fault of each stream that has one.
    pub fn close(&self, auditor: &Auditor<'_>) -> (Streams, Vec<Finding>) {
        let mut blocks = std::mem::take(&mut *self.blocks.lock().expect("nothing panics under it"));
        let endings = &*self.endings.lock().expect("nothing panics under it");
        let (mut streams, mut findings) = (Streams::default(), BTreeMap::new());

        // What was on its way at an upgrade counts as sent then.
        let beginnings = &*self.beginnings.lock().expect("nothing panics under it");
        for (&from, beginning) in beginnings {
            for &(to, number, mark) in &beginning.unacknowledged {
                if number > beginnings[&to].position(from).received {
                    let block = blocks.entry(((from, to), number / BLOCK_MESSAGES)).or_default();
                    block.sum = block.sum.wrapping_add(mark);
                }
            }
        }
        for (&from, ending) in endings {
            for &(to, number, mark) in &ending.unacknowledged {
                if number > endings[&to].position(from).received {
                    let block = blocks.entry(((from, to), number / BLOCK_MESSAGES)).or_default();
                    block.sum = block.sum.wrapping_sub(mark);
                    streams.in_flight += 1;
                }
            }
            for &StreamPosition { peer: to, acked, received, .. } in &ending.positions {
                streams.messages += received;
                let taken = endings[&to].position(from).received;
                if acked > taken {
                    let words = format!(
                        "kernel {to} is said to have acknowledged message {acked}, \
                         but it took in only {taken}"
                    );
                    findings.insert((from, to), Finding::in_file(from, ending.batch, "", words));
                }
            }
        }
        for ((stream, index), block) in blocks.iter().filter(|(_, it)| it.sum != 0) {
            let first = (index * BLOCK_MESSAGES).max(1);
            let last = (index + 1) * BLOCK_MESSAGES - 1;
            if findings.contains_key(stream) {
                continue;
            }
            let (Ok(finding) | Err(finding)) = self.explain(auditor, *stream, first..=last, block);
            findings.insert(*stream, finding);
        }
        (streams, findings.into_values().collect())
    }

    /// Names the first message in which a block's sides differ.
    fn explain(
        &self,
        auditor: &Auditor<'_>,
        stream @ (from, to): Stream,
        numbers: RangeInclusive<u64>,
        block: &Block,
    ) -> Result<Finding, Finding> {
        let sent = self.list(auditor, from, stream, &numbers, &block.sent)?;
        let taken = self.list(auditor, to, stream, &numbers, &block.taken)?;
        let mut due = taken.iter();
        let differing =
            due.find_map(|(number, &Entry { batch, mark, .. })| match sent.get(number) {
                None => {
                    Some((batch, format!("message {number} from kernel {from} was never sent")))
                }
                Some(&Entry { batch: when, mark: theirs, .. }) if theirs != mark => Some((
                    batch,
                    format!("message {number} is not what kernel {from} sent in its batch {when}"),
                )),
                Some(_) => None,
            });
        let (batch, words) = differing.unwrap_or_else(|| {
            let words = format!("messages {numbers:?} from kernel {from} did not all arrive");
            (block.taken.batches.as_ref().map(|it| *it.start()).unwrap_or_default(), words)
        });
        let file = auditor.history.outline(to)?.span(batch).map(|span| span.name());
        Ok(Finding::in_file(to, batch, &file.unwrap_or_default(), words))
    }

    /// Some messages, as one end of their stream has them.
    fn list(
        &self,
        auditor: &Auditor<'_>,
        kernel: KernelId,
        stream: Stream,
        numbers: &RangeInclusive<u64>,
        side: &Side,
    ) -> Result<BTreeMap<u64, Entry>, Finding> {
        let mut found = BTreeMap::new();
        let Some(batches) = &side.batches else { return Ok(found) };
        let mut cursor = auditor.cursor_after(kernel, BatchIndex(batches.start().0 - 1))?;
        let mut intake = Intake::default();
        while cursor.batch() < *batches.end()
            && let Some(outputs) = cursor.step(Some(&mut intake))?
        {
            let packets = intake.0.drain(..).chain(outputs.packets.into_iter().map(|it| (it, 0)));
            for (packet, after) in packets.filter(|(it, _)| (it.from, it.to) == stream) {
                let marks = self.marks(&packet, after).filter(|(at, _)| numbers.contains(at));
                let batch = outputs.batch;
                found.extend(marks.map(|(number, mark)| (number, Entry { batch, mark })));
            }
        }
        Ok(found)
    }

    /// The number and the mark of each of a packet's messages that comes after the given one.
    fn marks(&self, packet: &Packet, after: u64) -> impl Iterator<Item = (u64, u128)> {
        packet.frames().filter(move |(number, _)| *number > after).map(|(number, frame)| {
            let mut key = self.key;
            key.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, digit)| *byte ^= digit);
            let hash = blake3::keyed_hash(&key, frame);
            (number, u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32")))
        })
    }
}

impl Page<'_> {
    /// Runs a cursor's next batch, and notes what it took in and sent.
    pub fn step(&mut self, cursor: &mut Cursor<'_>) -> Result<Option<Outputs>, Finding> {
        self.batch = cursor.batch().next();
        let outputs = cursor.step(Some(self))?;
        for packet in outputs.iter().flat_map(|outputs| &outputs.packets) {
            self.note(packet, 0, |block, mark| {
                block.sum = block.sum.wrapping_add(mark);
                &mut block.sent
            });
        }
        Ok(outputs)
    }

    /// Tells the ledger what it has noted.
    pub fn post(&mut self) {
        let mut blocks = self.ledger.blocks.lock().expect("nothing panics under it");
        for (name, ours) in std::mem::take(&mut self.blocks) {
            let block = blocks.entry(name).or_default();
            block.sum = block.sum.wrapping_add(ours.sum);
            block.sent.add(ours.sent);
            block.taken.add(ours.taken);
            if (block.sum, block.sent.count, block.taken.count)
                == (0, BLOCK_MESSAGES, BLOCK_MESSAGES)
            {
                blocks.remove(&name);
            }
        }
    }

    fn note(&mut self, packet: &Packet, after: u64, enter: fn(&mut Block, u128) -> &mut Side) {
        for (number, mark) in self.ledger.marks(packet, after) {
            let name = ((packet.from, packet.to), number / BLOCK_MESSAGES);
            let side = enter(self.blocks.entry(name).or_default(), mark);
            side.add(Side { count: 1, batches: Some(self.batch..=self.batch) });
        }
    }
}

impl Observer for Page<'_> {
    fn wants(&mut self, _: &crank_kernel::Glimpse<'_>) -> bool {
        false
    }

    fn taken(&mut self, packet: &Packet, after: u64) {
        self.note(packet, after, |block, mark| {
            block.sum = block.sum.wrapping_sub(mark);
            &mut block.taken
        });
    }
}

/// Keeps the packets that were taken in.
#[derive(Default)]
struct Intake(Vec<(Packet, u64)>);

impl Observer for Intake {
    fn taken(&mut self, packet: &Packet, after: u64) {
        self.0.push((packet.clone(), after));
    }
}

impl Side {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.batches = match (self.batches.take(), other.batches) {
            (Some(a), Some(b)) => Some(*a.start().min(b.start())..=*a.end().max(b.end())),
            (a, b) => a.or(b),
        };
    }
}

impl Ending {
    fn position(&self, peer: KernelId) -> StreamPosition {
        let used = self.positions.iter().find(|position| position.peer == peer).copied();
        used.unwrap_or(StreamPosition { peer, sent: 0, acked: 0, received: 0 })
    }
}
