//! Where a kernel's fuel has gone lately, by vat.
//!
//! To count every crank would cost each a search of a cold table. So cranks are sampled: one is looked
//! at whenever another *stride* of fuel has been spent, and stands for all of that stride. A costly crank
//! is thus never missed. The stride follows the load, so that a quiet kernel is counted exactly and a
//! busy one pays a subtraction for each crank.
//!
//! This is no part of the state. It starts afresh at a restore, and replicas may differ in it.

use std::collections::BTreeMap;
use std::mem;

use crank_abi::{Address, VatId};
use xxhash_rust::xxh3::xxh3_64;

use crate::actors::ActorName;
use crate::collections::lookup::Lookup;
use crate::messages::message::{Body, Letter, Message};
use crate::messages::txn::wire::first_callee;
use crate::messages::txn::{TxnMessage, side_vat};
use crate::{NAME_BYTES_MAX, Time};

/// A report covers the period under way and the one before.
const PERIOD_MS: u64 = 5_000;
/// The stride doubles after this many samples in a period, and the next period aims for this many. A vat with a
/// tenth of the load is then counted to within a few percent, where 1,000 samples would often miss by a tenth.
const SAMPLES: u64 = 4_000;

#[derive(Default)]
pub(crate) struct Heat {
    /// The fuel since the last stride ended.
    spent: u64,
    /// The average. At 0, every crank is a sample.
    stride: u64,
    /// The length of the one under way. Equal strides would fall in step with traffic that repeats.
    this_stride: u64,
    current: Period,
    previous: Period,
}

#[derive(Default)]
struct Period {
    began: Time,
    samples: u64,
    fuel: u64,
    vats: Lookup<VatId, Share>,
}

/// What one vat is estimated to have had.
#[derive(Clone, Default)]
pub(crate) struct Share {
    pub fuel: u64,
    pub deliveries: f64,
    /// One of its actors, by which to name it.
    pub actor: Option<ActorName>,
}

/// The vat that a message's work is for, and its actor if it names one. A transaction's own messages go to a side vat.
fn receiver(message: &Message) -> (VatId, Option<Address<'_>>) {
    let vat = message.lane.to;
    if let Some(bytes) = Letter::txn_message(message.letter.unchecked())
        && TxnMessage::root_in(bytes).is_some()
    {
        return (side_vat(vat), first_callee(bytes));
    }
    match message.open().map(|letter| letter.body) {
        Ok(Body::Start(start)) => (vat, Some(start.envelope.to)),
        Ok(Body::Txn(_, bytes)) => match TxnMessage::read(bytes) {
            Some(TxnMessage::Probe(..)) => (vat, None),
            _ => (side_vat(vat), None),
        },
        _ => (vat, None),
    }
}

impl Heat {
    /// Returns whether the crank that spent this is a sample.
    #[inline]
    pub fn spend(&mut self, fuel: u64) -> bool {
        self.spent += fuel;
        self.spent >= self.this_stride
    }

    #[cold]
    pub fn sample(&mut self, now: Time, message: &Message, fuel: u64) {
        let rest = (self.spent - self.this_stride).checked_rem(self.stride).unwrap_or(0);
        let stands_for = mem::replace(&mut self.spent, rest) - rest;
        let age_ms = now.0 - self.current.began.0;
        if age_ms >= PERIOD_MS {
            let ended = mem::replace(&mut self.current, Period { began: now, ..Period::default() });
            self.stride = ended.fuel / SAMPLES / (age_ms / PERIOD_MS);
            let idle = || Period { began: now, ..Period::default() };
            self.previous = if age_ms < 2 * PERIOD_MS { ended } else { idle() };
        }
        // Most messages are starts, for a vat that has been named before.
        let opened = (!Letter::is_start(message.letter.unchecked())).then(|| receiver(message));
        let vat = opened.map_or(message.lane.to, |(vat, _)| vat);
        self.current.fuel += stands_for;
        if self.current.vats.get(&vat).is_none() {
            self.current.vats.add(vat, Share::default());
        }
        let share = self.current.vats.get_mut(&vat).expect("just added");
        share.fuel += stands_for;
        share.deliveries += stands_for as f64 / fuel as f64;
        if share.actor.is_none()
            && let Some(actor) = opened
                .unwrap_or_else(|| receiver(message))
                .1
                .filter(|it| it.actor_type.len() <= NAME_BYTES_MAX)
        {
            share.actor = Some(ActorName::new(vat, actor));
        }
        self.current.samples += 1;
        if self.current.samples.is_multiple_of(SAMPLES) {
            self.stride = 2 * self.stride.max(fuel);
        }
        let chance = xxh3_64(&self.current.samples.to_le_bytes());
        self.this_stride = self.stride / 2 + chance.checked_rem(self.stride).unwrap_or(0);
    }

    /// Since when it has counted, and what.
    pub fn report(&self) -> (Time, BTreeMap<VatId, Share>) {
        let mut vats = BTreeMap::from_iter(self.previous.vats.unordered(0).cloned());
        for (vat, share) in self.current.vats.unordered(0) {
            let sum = vats.entry(*vat).or_default();
            (sum.fuel, sum.deliveries) = (sum.fuel + share.fuel, sum.deliveries + share.deliveries);
            sum.actor = sum.actor.take().or_else(|| share.actor.clone());
        }
        (self.previous.began, vats)
    }
}
