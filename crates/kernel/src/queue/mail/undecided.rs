//! Changes that wait at a split actor's home, for rights that a kernel which is down has yet to return.
//!
//! Such a change is a sleeping task, and so in no queue. Once a vat has as many as its backlog limit it is *stuck*, until half
//! of them are decided. It counts as busy on every kernel, since a request can reach it by way of any branch.

use crank_abi::VatId;

use super::Mail;
use crate::KernelId;
use crate::admission::congestion::Load;
use crate::streams::parcel::Frame;

impl Mail {
    /// So many changes wait in a vat after one of its cranks. [`Self::delivered`] must follow, and tells the peers when it is clear.
    #[inline]
    pub fn count_undecided(&mut self, vat: VatId, count: u64) {
        if self.is_stuck(vat) {
            if count <= self.backlog_limit(vat) / 2 {
                self.congestion.heard(vat, self.id, Load::Clear);
            }
        } else if count > 0 && count >= self.backlog_limit(vat) {
            self.congestion.heard(vat, self.id, Load::Busy);
            for peer in (0..self.slots.kernels).map(KernelId).filter(|peer| *peer != self.id) {
                if self.congestion.warn(vat, peer) {
                    self.streams.send(peer, Frame::Load(vat, Load::Busy));
                }
            }
        }
    }

    /// A kernel records that as if it had warned itself.
    #[inline]
    pub(super) fn is_stuck(&self, vat: VatId) -> bool {
        self.congestion.is_busy(vat, self.id)
    }
}
