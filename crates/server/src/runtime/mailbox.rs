//! A shard's queue, which a sender may fill without waking the shard's thread.
//!
//! A wake-up costs both threads more than most mail does. So mail that can wait for the next round is only left for it,
//! and whoever brings urgent mail may [do that round](super::shared_worker) itself.

use std::collections::VecDeque;
use std::sync::Arc;
#[cfg(test)]
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::runtime::bell::Bell;

/// Has no bound of its own.
pub struct Mailbox<T>(Mutex<State<T>>);

/// How soon mail must be taken.
#[derive(Clone, Copy)]
pub enum Urgency {
    Now,
    /// Now, unless the receiver waits for a beat.
    NextBeat,
    /// Once it is [hurried](Mailbox::hurry).
    Later,
}

struct State<T> {
    mail: VecDeque<T>,
    /// Whether the mail should be taken now.
    is_urgent: bool,
    /// Whether somebody is sure to look at it: the receiver has been woken, or a round is under way.
    will_look: bool,
    /// Whether the receiver will wake by itself within a beat.
    awaits_beat: bool,
    receiver: Option<Arc<Bell>>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let (mail, is_urgent, will_look, awaits_beat, receiver) = Default::default();
        Self(Mutex::new(State { mail, is_urgent, will_look, awaits_beat, receiver }))
    }
}

impl<T> Mailbox<T> {
    /// Adds mail, and says whether the caller must now have it taken, as by a call of [`wake`](Self::wake).
    #[must_use]
    pub fn put(&self, mail: T, urgency: Urgency) -> bool {
        let mut state = self.0.lock();
        state.mail.push_back(mail);
        let is_urgent = match urgency {
            Urgency::Now => true,
            Urgency::NextBeat => !state.awaits_beat,
            Urgency::Later => false,
        };
        state.is_urgent |= is_urgent;
        is_urgent && !state.will_look
    }

    /// Makes its mail urgent, and says the same.
    #[must_use]
    pub fn hurry(&self) -> bool {
        let mut state = self.0.lock();
        state.is_urgent = !state.mail.is_empty();
        state.is_urgent && !state.will_look
    }

    /// Wakes the receiver if it has urgent mail.
    pub fn wake(&self) {
        let mut state = self.0.lock();
        if state.is_urgent && !std::mem::replace(&mut state.will_look, true) {
            let receiver = state.receiver.clone();
            drop(state);
            receiver.inspect(|bell| bell.ring());
        }
    }

    /// From now on it is this bell that is rung.
    pub fn receive_at(&self, bell: &Arc<Bell>) {
        self.0.lock().receiver = Some(Arc::clone(bell));
    }

    /// Whether the receiver may sleep. It says whether it will wake by itself within a beat.
    pub fn can_wait(&self, awaits_beat: bool) -> bool {
        let mut state = self.0.lock();
        state.awaits_beat = awaits_beat;
        // Mail may have been left for a beat that has just passed.
        let can_wait = !state.is_urgent && (awaits_beat || state.mail.is_empty());
        state.will_look &= !can_wait;
        can_wait
    }

    /// Moves all mail to `taken`, which must be empty. Nobody is woken for later mail until [`can_wait`](Self::can_wait) has said yes.
    pub fn take_now(&self, taken: &mut VecDeque<T>) {
        let mut state = self.0.lock();
        (state.is_urgent, state.will_look) = (false, true);
        std::mem::swap(&mut state.mail, taken);
    }

    /// The same, once it is woken or the time is up.
    #[cfg(test)]
    pub fn take(&self, timeout: Duration, awaits_beat: bool, taken: &mut VecDeque<T>) {
        let (bell, end) = (Arc::new(Bell::new().unwrap()), Instant::now() + timeout);
        self.receive_at(&bell);
        bell.set_alarm(end);
        while self.can_wait(awaits_beat) && Instant::now() < end {
            bell.wait();
        }
        self.take_now(taken);
    }
}

#[test]
fn mail_that_was_left_for_a_beat_is_not_forgotten_when_no_further_beat_comes() {
    let (mailbox, mut taken) = (Mailbox::default(), VecDeque::new());
    mailbox.take(Duration::ZERO, true, &mut taken);
    assert!(!mailbox.put(1, Urgency::NextBeat));
    mailbox.take(Duration::from_secs(3_600), false, &mut taken);
    assert_eq!(taken, [1]);
}

#[test]
fn each_sender_must_see_to_its_urgent_mail_unless_somebody_is_sure_to_look() {
    let mailbox = Mailbox::default();
    assert!(mailbox.put(1, Urgency::Now) && mailbox.put(2, Urgency::Now));
    mailbox.wake();
    assert!(!mailbox.put(3, Urgency::Now) && !mailbox.hurry());
    mailbox.take_now(&mut VecDeque::new());
    assert!(!mailbox.put(4, Urgency::Now) && !mailbox.can_wait(false));
    mailbox.take_now(&mut VecDeque::new());
    assert!(mailbox.can_wait(false));
    assert!(!mailbox.put(5, Urgency::Later) && mailbox.hurry());
}
