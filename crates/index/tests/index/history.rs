//! A made-up kernel: its excerpts, and what an index must say of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_index::{KeyState, Place};
use crank_kernel::{
    ActorId, Attempt, BranchBooks, Era, Event, Finished, Hash, KernelId, KeyDigest, Mark, Notice,
    Outcome, Outputs, RequestId, Time,
};
use crank_node::excerpt::Excerpt;
use fastrand::Rng;

pub struct History {
    pub kernel: KernelId,
    /// That of batch 1 is the first.
    pub excerpts: Vec<Arc<Excerpt>>,
    pub keys: BTreeMap<KeyDigest, KeyState>,
    events: Vec<(Place, Event)>,
    running: Vec<RequestId>,
    mark: Mark,
    dice: Rng,
}

pub fn firm(number: u32) -> ActorId {
    ActorId::new("firm", number.to_string())
}

impl History {
    pub fn new(kernel: u32) -> Self {
        let (excerpts, keys, events, running, mark) = Default::default();
        let dice = Rng::with_seed(kernel.into());
        Self { kernel: KernelId(kernel), excerpts, keys, events, running, mark, dice }
    }

    /// The numbers of the events for any of some actors, in a feed's order.
    pub fn feed(histories: &[&Self], actors: &[ActorId]) -> Vec<u64> {
        let all = histories.iter().flat_map(|history| &history.events);
        let mut events: Vec<_> =
            all.filter(|(_, it)| it.feeds().iter().any(|it| actors.contains(it))).collect();
        events.sort_by_key(|(place, _)| *place);
        assert!(!events.is_empty());
        events.iter().map(|(_, event)| event.topic.parse().unwrap()).collect()
    }

    /// Runs so many batches, of which many share a millisecond. Some requests end later, and some keys are used again.
    pub fn run(&mut self, batches: u64, checkpoint_every: u64) {
        for _ in 0..batches {
            let time = Time(self.mark.time.0 + self.dice.u64(..2) * 20);
            let (mark, mut outputs) = (self.next_mark(time), Outputs::default());
            for position in 0..self.dice.u32(..8) {
                self.admit(Attempt { batch: mark.batch, position }, mark.hash, &mut outputs);
                self.emit(
                    Place { time, kernel: self.kernel, batch: mark.batch, position },
                    &mut outputs,
                );
                while let Some(request) = self.running.pop_if(|_| self.dice.u8(..3) > 0) {
                    let outcome =
                        Outcome::Returned(vec![self.dice.u8(..); self.dice.usize(..200)].into());
                    let finished =
                        Finished { request, batch: mark.batch, hash: mark.hash, outcome };
                    outputs.notices.push(Notice::Finished(finished.clone()));
                    self.keys.insert(request.key, KeyState::Finished(finished));
                }
            }
            self.add(outputs, mark, mark.batch.0 % checkpoint_every == 0);
        }
    }

    pub fn tick(&mut self, time: Time) {
        let mark = self.next_mark(time);
        self.add(Outputs::default(), mark, false);
    }

    /// Runs a batch that destroys these actors, each with a last state of one byte.
    pub fn destroy(&mut self, actors: &[(ActorId, u8)]) {
        let (mark, mut outputs) = (self.next_mark(self.mark.time), Outputs::default());
        for (actor, state) in actors {
            outputs.emitted.add_end((0, None), actor.address(), &[*state]);
        }
        self.add(outputs, mark, false);
    }

    /// Runs a batch that takes a cut, so many milliseconds after the last.
    pub fn cut(&mut self, after_ms: u64) -> BranchBooks {
        let books = BranchBooks::empty(self.mark.batch, self.mark.hash);
        let mark = self.next_mark(Time(self.mark.time.0 + after_ms));
        let marks = [std::mem::replace(&mut self.mark, mark), mark];
        let excerpt = Excerpt::of(&Outputs::default(), marks, false);
        self.excerpts.push(Arc::new(excerpt.with_branch_books(Some(books.clone()))));
        books
    }

    /// Runs a batch that admits a call with this key, and ends it.
    pub fn call(&mut self, key: KeyDigest, is_checkpoint: bool) -> Finished {
        let request = RequestId { kernel: self.kernel, batch: self.mark.batch.next(), key };
        let (finished, mark) = self.end(request);
        let notices = vec![Notice::Finished(finished.clone())];
        self.add(Outputs { notices, ..Outputs::default() }, mark, is_checkpoint);
        finished
    }

    /// Runs one in which an operator gives a request another outcome.
    pub fn decide(&mut self, request: RequestId, is_checkpoint: bool) -> Finished {
        let (finished, mark) = self.end(request);
        let decisions = vec![finished.clone()];
        self.add(Outputs { decisions, ..Outputs::default() }, mark, is_checkpoint);
        finished
    }

    fn end(&mut self, request: RequestId) -> (Finished, Mark) {
        let mark = self.next_mark(Time(self.mark.time.0 + 1000));
        let outcome = Outcome::Returned(mark.batch.to_string().into());
        (Finished { request, batch: mark.batch, hash: mark.hash, outcome }, mark)
    }

    /// From here on it goes another way than any history of an earlier era.
    pub fn reopen(&mut self, era: Era, time: Time) {
        self.dice = Rng::with_seed(time.0);
        let mark = Mark { era, ..self.next_mark(time) };
        self.add(Outputs::default(), mark, false);
    }

    fn admit(&mut self, attempt: Attempt, hash: Hash, outputs: &mut Outputs) {
        let key = KeyDigest(self.dice.u128(..3000).to_le_bytes());
        match self.keys.get(&key) {
            Some(KeyState::Running(request, _)) => {
                outputs.notices.push(Notice::Saved(attempt, *request))
            }
            Some(KeyState::Finished(first)) if self.dice.bool() => {
                outputs.notices.extend([
                    Notice::Saved(attempt, first.request),
                    Notice::Finished(first.clone()),
                ]);
            }
            _ => {
                let request = RequestId { kernel: self.kernel, batch: attempt.batch, key };
                outputs.notices.push(Notice::Saved(attempt, request));
                outputs.admitted.add(key, firm(0).address(), "call");
                self.keys.insert(key, KeyState::Running(request, hash));
                self.running.push(request);
            }
        }
    }

    /// Firm 0 is the busiest.
    fn emit(&mut self, place: Place, outputs: &mut Outputs) {
        let dice = &mut self.dice;
        let recipients = [firm(dice.u32(..3)), firm(dice.u32(3..50))][..dice.usize(..3)].to_vec();
        let (actor, topic) = (firm(dice.u32(..50)), dice.u64(..).to_string());
        let data = vec![0; dice.usize(..300)].into();
        let event = Event { actor, topic, data, recipients, crank: 0, request: None };
        let to: Vec<_> = event.recipients.iter().map(ActorId::address).collect();
        outputs.emitted.add(0, event.actor.address(), (&event.topic, &event.data), &to);
        self.events.push((place, event));
    }

    fn next_mark(&mut self, time: Time) -> Mark {
        let hash = Hash::of(&self.dice.u64(..).to_le_bytes());
        Mark { batch: self.mark.batch.next(), time, hash, era: self.mark.era }
    }

    fn add(&mut self, outputs: Outputs, mark: Mark, is_checkpoint: bool) {
        let marks = [std::mem::replace(&mut self.mark, mark), mark];
        self.excerpts.push(Arc::new(Excerpt::of(&outputs, marks, is_checkpoint)));
    }
}
