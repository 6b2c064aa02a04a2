//! A waiting task as a journal: all that its earlier cranks were told.
//!
//! To resume it, those cranks are run again from pristine memory, with their answers read from the
//! journal and their effects dropped. The first crank's cause is not here, since the task keeps the
//! message that started it.

use crank_abi::{Address, CallId, Cause, Entry, Failure, FailureKind, Scene};
use crank_sandbox::rules::MAX_IMAGE_BYTES;
use crank_sandbox::{Host, Image, Stop};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::encoding::{append, decode_own, encode};

#[derive(Serialize, Deserialize)]
enum Line<'a> {
    Crank {
        /// Since the crank before.
        after_ms: u64,
        /// Nothing if it is what the crank before was told.
        #[serde(borrow)]
        root: Option<Option<&'a serde_bytes::Bytes>>,
        #[serde(borrow)]
        resume: Option<(CallId, Result<&'a serde_bytes::Bytes, Failure>)>,
    },
    /// Only answers that say something are kept. `ask` is the first byte of the question: its kind.
    Answer {
        ask: u8,
        #[serde(with = "serde_bytes")]
        answer: &'a [u8],
    },
}

/// One task's journal, as it is played and then added to.
pub(crate) struct Journal<'a> {
    earlier: &'a [u8],
    unread: &'a [u8],
    /// What the latest crank that was played was told.
    scene: Scene<'a>,
    start: Option<Cause<'a>>,
    /// The entry of the crank that is new.
    entry: &'a [u8],
    is_live: bool,
    /// That crank's answers.
    answers: &'a mut Vec<u8>,
}

/// Answers from a journal until that runs out, and then from the kernel.
pub(crate) struct Player<'a, 'j, H> {
    pub journal: &'a mut Journal<'j>,
    pub live: &'a mut H,
}

impl<'a> Journal<'a> {
    pub fn new(
        earlier: &'a [u8],
        (actor, start): (Address<'a>, Option<Cause<'a>>),
        entry: &'a [u8],
        answers: &'a mut Vec<u8>,
    ) -> Self {
        answers.clear();
        let scene = Scene { actor, now_ms: 0, root: None };
        Self { earlier, unread: earlier, scene, start, entry, is_live: false, answers }
    }

    /// Writes the next crank's entry, unless the new one has been run.
    pub fn next_entry(&mut self, entry: &mut Vec<u8>) -> bool {
        while let Ok((line, rest)) = postcard::take_from_bytes(self.unread) {
            self.unread = rest;
            let Line::Crank { after_ms, root, resume } = line else { continue };
            self.scene.now_ms += after_ms;
            self.scene.root = root.map_or(self.scene.root, |root| root.map(|root| &**root));
            let resume =
                resume.map(|(call, reply)| Cause::Resume { call, reply: reply.map(|got| &**got) });
            let cause = resume.or(self.start.take()).expect("a journal begins with a start");
            encode(entry, &Entry::Replay { scene: self.scene.clone(), cause });
            return true;
        }
        entry.clear();
        entry.extend_from_slice(self.entry);
        !std::mem::replace(&mut self.is_live, true)
    }

    /// The journal with the new crank added.
    pub fn extended(self, buffer: &mut Vec<u8>) -> Result<Result<Image, Failure>, Fault> {
        let Entry::Deliver { scene, cause } = decode_own(self.entry)? else {
            unreachable!("only a delivery can wait");
        };
        let bytes = serde_bytes::Bytes::new;
        let resume = match cause {
            Cause::Start { .. } => None,
            Cause::Resume { call, reply } => Some((call, reply.map(bytes))),
        };
        let root = (scene.root != self.scene.root).then(|| scene.root.map(bytes));
        buffer.clear();
        buffer.extend_from_slice(self.earlier);
        append(buffer, &Line::Crank { after_ms: scene.now_ms - self.scene.now_ms, root, resume });
        buffer.extend_from_slice(self.answers);
        Ok(if buffer.len() <= MAX_IMAGE_BYTES {
            Ok(Image(buffer.as_slice().into()))
        } else {
            Err(Failure::new(FailureKind::Violation, "the task's journal has grown too long"))
        })
    }
}

impl<H: Host> Host for Player<'_, '_, H> {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        let (journal, kind) = (&mut *self.journal, question.first().copied().unwrap_or(u8::MAX));
        if journal.is_live {
            let fuel = self.live.ask(question, answer)?;
            if !answer.is_empty() {
                append(journal.answers, &Line::Answer { ask: kind, answer });
            }
            return Ok(fuel);
        }
        if let Ok((Line::Answer { ask, answer: kept }, rest)) =
            postcard::take_from_bytes(journal.unread)
            && ask == kind
        {
            journal.unread = rest;
            answer.extend_from_slice(kept);
        }
        Ok(0)
    }

    fn keeps_journal(&self) -> bool {
        true
    }

    fn next_entry(&mut self, entry: &mut Vec<u8>) -> bool {
        self.journal.next_entry(entry)
    }
}
