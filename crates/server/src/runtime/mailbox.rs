//! A queue for one thread, which a sender may fill without waking that thread.
//!
//! A wake-up costs both threads more than most mail does. So mail that can wait for the receiver's next round
//! is only left for it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Has no bound of its own.
pub struct Mailbox<T> {
    state: Mutex<State<T>>,
    woken: Condvar,
}

struct State<T> {
    mail: VecDeque<T>,
    /// Whether the receiver should take its mail now.
    is_urgent: bool,
    /// Whether the receiver will wake by itself within a beat.
    awaits_beat: bool,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let state = State { mail: VecDeque::new(), is_urgent: false, awaits_beat: false };
        Self { state: Mutex::new(state), woken: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    /// Adds mail, and wakes the receiver.
    pub fn post(&self, mail: T) {
        self.change(Some(mail), |_| true);
    }

    /// Adds mail, and wakes the receiver unless it waits for a beat.
    pub fn post_for_beat(&self, mail: T) {
        self.change(Some(mail), |state| !state.awaits_beat);
    }

    /// Adds mail, and leaves the waking to a later call of [`wake`](Self::wake).
    pub fn leave(&self, mail: T) {
        self.change(Some(mail), |_| false);
    }

    /// Wakes the receiver if it has any mail.
    pub fn wake(&self) {
        self.change(None, |state| !state.mail.is_empty());
    }

    /// Waits until it is woken or the time is up, and then moves all mail to `taken`, which must be empty.
    pub fn take(&self, timeout: Duration, awaits_beat: bool, taken: &mut VecDeque<T>) {
        let mut state = self.state.lock();
        state.awaits_beat = awaits_beat;
        // Mail may have been left for a beat that has just passed.
        let can_wait = !state.is_urgent && (awaits_beat || state.mail.is_empty());
        if can_wait && !timeout.is_zero() {
            self.woken.wait_for(&mut state, timeout);
        }
        state.is_urgent = false;
        std::mem::swap(&mut state.mail, taken);
    }

    fn change(&self, mail: Option<T>, wakes: impl FnOnce(&State<T>) -> bool) {
        let mut state = self.state.lock();
        state.mail.extend(mail);
        if wakes(&state) && !std::mem::replace(&mut state.is_urgent, true) {
            drop(state);
            self.woken.notify_one();
        }
    }
}

#[test]
fn mail_that_was_left_for_a_beat_is_not_forgotten_when_no_further_beat_comes() {
    let (mailbox, mut taken) = (Mailbox::default(), VecDeque::new());
    mailbox.take(Duration::ZERO, true, &mut taken);
    mailbox.post_for_beat(1);
    assert!(!mailbox.state.lock().is_urgent);
    mailbox.take(Duration::from_secs(3_600), false, &mut taken);
    assert_eq!(taken, [1]);
}
