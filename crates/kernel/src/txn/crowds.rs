//! The vats at whose locks transactions have lately queued, as far as this kernel has heard, and which vats its requests use most.
//!
//! A lock passes on only once for each round trip. A root takes none, so a request that needs such a vat [moves there](crate::crank::txn::moves).
//! Every kernel sees a sample of the same requests. So all come to about the same ranking, and only the cooler of two actors is locked.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::Time;

/// Beyond so many, the least used is forgotten. The others' locks are then taken seldom enough.
const VATS_MAX: usize = 96;
/// Requests move to a vat for so long. They then try its locks again, to see whether the crowd is still there.
const CROWDED_MS: u64 = 30_000;
/// All counts are halved when one reaches this. So they follow a change as fast as they can without becoming noisy.
const USES_MAX: u32 = 1024;

/// It is empty, and costs nothing, until there is a crowd.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Crowds {
    all: Vec<Crowd>,
    until: Time,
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
        self.until = Time(now.0.saturating_add(CROWDED_MS));
        self.entry(vat).until = Time(now.0.saturating_add(CROWDED_MS));
    }

    /// Counts a use of a vat, unless all crowds are long gone.
    pub fn count_use(&mut self, vat: VatId, now: Time) {
        if now.0 >= self.until.0.saturating_add(CROWDED_MS) {
            return *self = Self::default();
        }
        let crowd = self.entry(vat);
        crowd.uses += 1;
        if crowd.uses >= USES_MAX {
            self.all.iter_mut().for_each(|it| it.uses /= 2);
        }
    }

    pub fn get(&self, vat: VatId) -> Option<Crowd> {
        self.all.iter().find(|it| it.vat == vat).copied()
    }

    fn entry(&mut self, vat: VatId) -> &mut Crowd {
        let place = self.all.iter().position(|it| it.vat == vat).unwrap_or_else(|| {
            if self.all.len() >= VATS_MAX {
                let least =
                    (0..VATS_MAX).min_by_key(|at| (self.all[*at].uses, self.all[*at].until));
                self.all.swap_remove(least.expect("it is not empty"));
            }
            self.all.push(Crowd { uses: 0, vat, until: Time(0) });
            self.all.len() - 1
        });
        &mut self.all[place]
    }
}

impl Crowd {
    /// Whether transactions have ever queued at its locks.
    pub fn has_gathered(&self) -> bool {
        self.until > Time(0)
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.until
    }
}

#[test]
fn a_busy_vat_outranks_others_and_its_crowd_is_tried_again_and_at_last_forgotten() {
    let (mut crowds, [busy, quiet]) = (Crowds::default(), [1, 2].map(VatId));
    crowds.hear_of(quiet, Time(0));
    for other in 10..5_000 {
        let vats = [busy, VatId(other), if other % 2 == 0 { quiet } else { busy }];
        vats.into_iter().for_each(|vat| crowds.count_use(vat, Time(1)));
    }
    assert!(crowds.get(busy) > crowds.get(quiet) && crowds.get(quiet) > crowds.get(VatId(4_999)));
    let is_crowded = |vat, now| crowds.get(vat).unwrap().is_crowded(Time(now));
    assert!(is_crowded(quiet, 1) && !is_crowded(busy, 1) && !is_crowded(quiet, CROWDED_MS));
    crowds.count_use(busy, Time(2 * CROWDED_MS));
    assert!(crowds.is_empty());
}
