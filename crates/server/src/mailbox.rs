//! A queue for one thread, which a sender may fill without waking that thread.
//!
//! A wake-up costs both threads more than most mail does. So mail that can wait for the receiver's next round
//! is only left for it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

pub fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(usual)
}

/// Has no bound of its own.
pub struct Mailbox<T> {
    state: Mutex<State<T>>,
    woken: Condvar,
    pub notify: tokio::sync::Notify,
    spin: Duration,
}

struct State<T> {
    mail: VecDeque<T>,
    /// Whether the receiver should take its mail now.
    is_urgent: bool,
    /// Whether it will wake by itself within a beat.
    wakes_soon: bool,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let state = State { mail: VecDeque::new(), is_urgent: false, wakes_soon: false };
        let spin = Duration::from_micros(knob("CW_SPIN", 0));
        Self { state: Mutex::new(state), woken: Condvar::new(), notify: Default::default(), spin }
    }
}

impl<T> Mailbox<T> {
    /// Adds mail, and wakes the receiver.
    pub fn post(&self, mail: T) {
        self.add(mail, |_| true);
    }

    /// Adds mail, and wakes the receiver unless it waits for a beat.
    pub fn post_for_beat(&self, mail: T) {
        self.add(mail, |state| !state.wakes_soon);
    }

    /// Adds mail for the receiver's next round.
    pub fn leave(&self, mail: T) {
        self.add(mail, |_| false);
    }

    /// Wakes the receiver if any mail was left.
    pub fn wake(&self) {
        let mut state = self.state.lock();
        if !state.mail.is_empty() && !std::mem::replace(&mut state.is_urgent, true) {
            drop(state);
            self.woken.notify_one();
            self.notify.notify_one();
        }
    }

    /// Waits until it is woken or the time is up, and then moves all mail to an empty queue.
    pub fn take(&self, timeout: Duration, is_beat: bool, taken: &mut VecDeque<T>) {
        let began = std::time::Instant::now();
        while began.elapsed() < self.spin.min(timeout) && !self.state.lock().is_urgent {
            std::thread::yield_now();
        }
        let timeout = timeout.saturating_sub(began.elapsed());
        let mut state = self.state.lock();
        state.wakes_soon = is_beat;
        if !state.is_urgent && !timeout.is_zero() && (is_beat || state.mail.is_empty()) {
            self.woken.wait_for(&mut state, timeout);
        }
        state.is_urgent = false;
        std::mem::swap(&mut state.mail, taken);
    }

    pub async fn take_async(&self, timeout: Duration, is_beat: bool, taken: &mut VecDeque<T>) {
        let waits = {
            let mut state = self.state.lock();
            state.wakes_soon = is_beat;
            !state.is_urgent && !timeout.is_zero() && (is_beat || state.mail.is_empty())
        };
        if waits {
            let _ = tokio::time::timeout(timeout, self.notify.notified()).await;
        } else {
            tokio::task::yield_now().await;
        }
        let mut state = self.state.lock();
        state.is_urgent = false;
        std::mem::swap(&mut state.mail, taken);
    }

    fn add(&self, mail: T, wakes: impl FnOnce(&State<T>) -> bool) {
        let mut state = self.state.lock();
        state.mail.push_back(mail);
        if wakes(&state) && !std::mem::replace(&mut state.is_urgent, true) {
            drop(state);
            self.woken.notify_one();
            self.notify.notify_one();
        }
    }
}
