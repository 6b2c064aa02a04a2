//! An escrow refuses a change only for debits that happen.
//!
//! A change may be short only because of what open transactions have reserved, and those may yet fail. It then waits for the asset's lock like any
//! other crank. That bars younger ones, and lets the older of two go first. A busy asset cannot stand still for each refusal, so there it first waits and bars nobody:
//!
//! - Once debits have been committed that leave too little even without the open ones, the refusal stands.
//! - Once no other transaction is open at that asset, it runs again, and gets a certain answer.
//! - If only a few younger ones are left and none of them ends, or after [`DOUBT_MS`], it waits for the lock after all.

use crate::Time;
use crate::actors::ActorName;
use crate::api::rules::{DOUBT_MS, GLANCE_FUEL};
use crate::crank::Crank;
use crate::crank::parts::asks::Part;
use crate::crank::writer::Writer;
use crate::escrow::{Change, Lack, Refusal};
use crate::state::State;
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::record::{Record, Wait};

/// With more open transactions than this, an asset is busy.
const QUIET_HOLDERS_MAX: usize = 4;
/// With more than this, a batch in which none of them ends is only a short batch, and the lock would stop hundreds.
const STILL_HOLDERS_MAX: usize = 32;

/// What a record notes of a refusal, beside the lock of its asset.
const HAS_WAITED: u64 = 1;
const STANDS: u64 = 2;

impl Part<'_, '_, '_> {
    /// Interrupts the run if the home's refusal of one of these changes may not stand. One whose deadline has come `is_urgent`.
    pub fn check_refusal(
        &mut self,
        refusal: Refusal<&str>,
        changes: &[Change<'_>],
        is_urgent: bool,
    ) {
        let (Refusal::Short(asset) | Refusal::Overflow(asset)) = refusal;
        if !self.store().writer().crank.state.txns.locks.is_empty()
            && let Some(&change) = changes.iter().find(|it| it.0 == asset)
            && let Some(lack) = self.home().lack(change)
        {
            let Writer { crank, name, .. } = self.store().writer();
            crank.doubt_refusal(name, change, lack, is_urgent);
        }
    }
}

impl Crank<'_> {
    fn doubt_refusal(
        &mut self,
        home: &ActorName,
        (asset, change): Change<'_>,
        Lack { missing, set_aside }: Lack,
        is_urgent: bool,
    ) {
        let (lock, vat) = (Lock::of(home, Item::Asset(asset)), home.vat());
        let (is_interrupted, record) = (self.work.scope.is_interrupted(), &self.work.scope.record);
        if is_interrupted
            || self.work.scope.run.refuses_at_once
            || !self.state.txns.locks.is_held_against(lock, Mode::Exclusive, record.id())
            || record.flushed.contains(&lock.with_note(STANDS))
        {
            return;
        }
        let own = record.holds.iter().find(|it| it.0 == home && it.1 == asset);
        let own = own.map_or(0, |(.., hold)| if change < 0 { hold.lowest } else { hold.highest });
        let others = match set_aside {
            Some(all) => all.saturating_sub(own.unsigned_abs()),
            None => self.set_aside_by_others(home, (asset, change)),
        };
        let Some(slack) = others.checked_sub(missing) else { return };
        let record = &self.work.scope.record;
        let locks = &self.state.txns.locks;
        let is_busy = locks.unordered_holders(lock).nth(QUIET_HOLDERS_MAX).is_some()
            || locks.has_claims_on(lock, 1);
        if change > 0
            || is_urgent
            || !is_busy
            || record.flushed.contains(&lock.with_note(HAS_WAITED))
        {
            _ = self.pass_lock(lock, Mode::Exclusive, vat);
            return;
        }
        // What this batch has spent so far is in that figure, and will be taken off again at its end.
        let slack = slack.saturating_add(self.state.txns.doubts.spent(lock));
        let until = Time(self.state.head.time.0.saturating_add(DOUBT_MS));
        self.wait(Wait::Debits { lock, vat, slack, until });
    }

    /// What parts have set aside of the rights that a change needs. That leaves out the record in the scope.
    pub(in crate::crank) fn set_aside_by_others(
        &mut self,
        home: &ActorName,
        (asset, change): Change<'_>,
    ) -> u64 {
        let (txns, mut sum) = (&self.state.txns, 0_u64);
        for holder in txns.locks.unordered_holders(Lock::of(home, Item::Asset(asset))) {
            let held = txns.get(holder.txn).and_then(|record| {
                let mut holds = record.holds.iter();
                holds.find(|it| it.0 == home && it.1 == asset).map(|it| [it.2.lowest, it.2.highest])
            });
            let [lowest, highest] = held.unwrap_or_default();
            let amount = if change < 0 { lowest.min(0) } else { highest.max(0) };
            (sum, self.fuel) = (sum.saturating_add(amount.unsigned_abs()), self.fuel + GLANCE_FUEL);
        }
        sum
    }
}

impl Record {
    /// Notes that it begins to wait for the open debits of an asset. A run must not, since its request may yet be refused.
    pub(super) fn note_doubt(&mut self, asset: Lock) {
        self.flushed.push(asset.with_note(HAS_WAITED));
    }
}

impl State {
    /// Wakes those whose refusals stand. Debits are mostly committed as a batch begins, so these run in the same one, after its new calls.
    #[inline]
    pub fn wake_refused(&mut self) {
        let txns = &self.txns;
        if txns.doubts.is_empty() {
            return;
        }
        let stands = |txn| txns.doubts.have_ended(&txns.get(txn).expect("it waits").wait);
        for (lock, txn, _) in
            Vec::from_iter(txns.doubts.news().filter(|it| it.2 > 0 && stands(it.1)))
        {
            let mut record = self.txns.take(txn).expect("it waits");
            record.flushed.push(lock.with_note(STANDS));
            self.txns.put(record);
            self.wake(txn);
        }
    }

    /// Ends a batch. Wakes those whose refusals are no longer in doubt.
    pub fn review_refusals(&mut self) {
        self.wake_refused();
        for (lock, txn, spent) in self.txns.doubts.take_news() {
            if spent > 0 {
                let mut record = self.txns.take(txn).expect("it waits");
                let Wait::Debits { slack, .. } = &mut record.wait else {
                    unreachable!("it waits for that")
                };
                *slack -= spent;
                self.txns.put(record);
            }
            let is_alone = !self.txns.locks.is_held_against(lock, Mode::Exclusive, txn);
            let age = self.txns.get(txn).expect("it waits").age();
            let holders = || self.txns.locks.unordered_holders(lock);
            // The oldest of some that wait for each other comes to this.
            let most = if spent == 0 { STILL_HOLDERS_MAX } else { QUIET_HOLDERS_MAX };
            if is_alone || holders().nth(most).is_none() && holders().all(|it| it >= age) {
                self.wake(txn);
            }
        }
    }
}
