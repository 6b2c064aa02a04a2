//! The vats at whose locks transactions have lately queued, as far as this kernel has heard, and how much each is used.
//!
//! A lock passes on only once for each round trip. A root takes none, so a request that needs such a vat [moves there](crate::crank::txn::moves).

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::Time;

/// Beyond so many, the least used is forgotten. The others' locks are then taken seldom enough.
const VATS_MAX: usize = 64;
/// Requests move to a vat for so long. They then try its locks again, to see whether the crowd is still there.
const CROWDED_MS: u64 = 10_000;
/// The counts of uses are halved so often.
const HALF_LIFE_MS: u64 = 2_000;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Crowds {
    all: Vec<Crowd>,
    halved_at: Time,
}

/// Of two, the greater is used more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Crowd {
    uses: u32,
    pub vat: VatId,
    until: Time,
}

impl Crowds {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Notes that transactions queue at a vat's locks.
    pub fn hear_of(&mut self, vat: VatId, now: Time) {
        let until = Time(now.0.saturating_add(CROWDED_MS));
        if let Some(known) = self.all.iter_mut().find(|it| it.vat == vat) {
            known.until = until;
            return;
        }
        if self.all.len() >= VATS_MAX {
            self.all.sort_unstable();
            self.all.remove(0);
        }
        self.all.push(Crowd { uses: 1, vat, until });
    }

    /// Counts a use of a vat, if it is one of these.
    pub fn count_use(&mut self, vat: VatId, now: Time) -> Option<Crowd> {
        let halvings = now.0.saturating_sub(self.halved_at.0) / HALF_LIFE_MS;
        if halvings > 0 {
            self.all.iter_mut().for_each(|it| it.uses >>= halvings.min(31));
            self.all.retain(|it| it.uses > 0 || it.is_crowded(now));
            self.halved_at = now;
        }
        let crowd = self.all.iter_mut().find(|it| it.vat == vat)?;
        crowd.uses = crowd.uses.saturating_add(1);
        Some(*crowd)
    }
}

impl Crowd {
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.until
    }
}

#[test]
fn a_crowd_is_tried_again_after_a_while_and_forgotten_once_nobody_uses_it() {
    let (mut crowds, [busy, quiet, other]) = (Crowds::default(), [1, 2, 3].map(VatId));
    [busy, quiet].into_iter().for_each(|vat| crowds.hear_of(vat, Time(0)));
    (0..1_000).for_each(|_| _ = crowds.count_use(busy, Time(1)));
    assert!(crowds.count_use(busy, Time(2)) > crowds.count_use(quiet, Time(2)));
    assert_eq!(crowds.count_use(other, Time(2)), None);

    let later = Time(CROWDED_MS);
    assert!(!crowds.count_use(busy, later).unwrap().is_crowded(later));
    assert_eq!(crowds.count_use(quiet, later), None);
    crowds.count_use(other, Time(10 * CROWDED_MS));
    assert!(crowds.is_empty());
}
