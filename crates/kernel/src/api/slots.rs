//! Which kernel hosts which vat.

use crank_abi::{SLOTS, VatId};

use crate::KernelId;

/// A kernel's copy of the map from slots to kernels.
///
/// No slot can move yet, so the epoch is always 0. Every packet already says which epoch routed
/// it, and a kernel takes in only those of its own.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Slots {
    pub epoch: u64,
    pub kernels: u32,
}

impl Slots {
    pub fn owner(self, vat: VatId) -> KernelId {
        KernelId(vat.slot().home(self.kernels))
    }

    /// Some vat of a kernel, for a message that concerns no vat in particular.
    pub fn vat_on(self, kernel: KernelId) -> VatId {
        VatId(kernel.0.into())
    }

    /// One of many such vats.
    pub fn nth_vat_on(self, kernel: KernelId, nth: u64) -> VatId {
        VatId(nth.wrapping_mul(SLOTS.into()) | self.vat_on(kernel).0)
    }
}
