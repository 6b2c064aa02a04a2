//! One thread's share of the trading: it places orders while it has room, and enters their ends.
//!
//! Both happen many at a time, so that the pages of the books that they need are all fetched from memory at once.

use std::time::{Duration, Instant};

use crank_client::{Attempts, Bulk, Client, Ended};

use crate::Watch;
use crate::tally::Tally;
use crate::trading::{Ending, Expectation, Fate, Floor};
use crate::traffic::{Due, Order};

/// So many orders are placed at a go, or end at a go. What they need of the books then fits in the nearest caches.
const STRIDE: usize = 64;

/// Lines leave only while this task waits, which it would not do for as long as orders are overdue.
const UNSENT_MAX: usize = 1_024;

/// An order, when it was first sent, and what its answer is checked against.
type Placed = (Due, Instant, Expectation);

pub(crate) struct Worker<'a> {
    pub number: usize,
    pub floor: &'a Floor<'a>,
    pub tally: &'a Tally,
    pub watch: &'a Watch,
    pub in_flight_max: usize,
    pub timeout: Duration,
}

impl Worker<'_> {
    /// Trades until the orders have run out or the run is stopped, and all have ended.
    ///
    /// `next_orders` adds up to so many to a list, and says whether the run goes on. Nothing may be lost if it is dropped.
    pub async fn trade(
        &self,
        client: &Client,
        mut next_orders: impl AsyncFnMut(&mut Vec<Due>, usize) -> bool,
    ) {
        let (mut bulk, mut is_open) = (client.bulk(), true);
        let (mut orders, mut ended, mut unsent) = (Vec::new(), Vec::new(), 0);
        while is_open || !bulk.is_empty() {
            let room = (self.in_flight_max - bulk.len()).min(STRIDE);
            tokio::select! {
                biased;
                () = bulk.next_ended(&mut ended) => {
                    self.end(&mut ended);
                    unsent = 0;
                }
                goes_on = next_orders(&mut orders, room), if is_open && room > 0 => {
                    is_open = goes_on && !self.watch.is_stopped();
                    unsent += orders.len();
                    self.place(client, &mut bulk, &mut orders);
                }
            }
            if unsent >= UNSENT_MAX {
                tokio::task::yield_now().await;
                unsent = 0;
            }
        }
    }

    fn place(&self, client: &Client, bulk: &mut Bulk<Placed>, orders: &mut Vec<Due>) {
        self.floor.books.prefetch(orders.iter().filter_map(|it| it.order.contract()));
        let now = Instant::now();
        for due in orders.drain(..) {
            // Orders queue when too many are in flight. That time counts against them too.
            if now - due.at < self.timeout {
                let (request, expectation) = self.floor.begin(client, due.order);
                bulk.push(request, (due, now, expectation));
            } else {
                self.record(due, Ending::unanswered(Fate::Refused, Attempts::default()), now);
            }
        }
    }

    fn end(&self, ended: &mut Vec<Ended<Placed>>) {
        let mut ended = ended.drain(..);
        while ended.len() > 0 {
            let orders = ended.as_slice().iter().take(STRIDE).map(|it| it.tag.0.order);
            self.floor.books.prefetch(orders.filter_map(Order::contract));
            let now = Instant::now();
            for Ended { request, tag, result } in ended.by_ref().take(STRIDE) {
                let (due, sent, expectation) = tag;
                let mut ending = self.floor.end(request, expectation, result);
                // The client times only the attempts of a request that has needed several.
                if ending.attempts.total() == 0 {
                    ending.attempts.answered_in_us = (now - sent).as_micros() as u32;
                }
                self.record(due, ending, now);
            }
        }
    }

    fn record(&self, due: Due, ending: Ending, now: Instant) {
        self.tally.record(self.number, due, ending, now);
        self.watch.count(self.number, ending.fate);
    }
}
