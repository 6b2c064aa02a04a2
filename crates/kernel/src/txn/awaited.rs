//! How many transactions depend on each kernel's answering.

use crate::KernelId;

const WORD_BITS: usize = u64::BITS as usize;

/// Every batch asks which kernels are awaited, and few are. So that takes a look at one bit for each.
///
/// Invariant: a kernel's bit is set if its count is not zero.
#[derive(Debug, Default)]
pub(super) struct Awaited {
    counts: Vec<u32>,
    bits: Vec<u64>,
}

impl Awaited {
    pub fn new(kernels: u32) -> Self {
        let kernels = kernels as usize;
        Self { counts: vec![0; kernels], bits: vec![0; kernels.div_ceil(WORD_BITS)] }
    }

    /// Does nothing for a kernel that the cluster lacks.
    #[inline]
    pub fn count(&mut self, KernelId(kernel): KernelId, change: i32) {
        let kernel = kernel as usize;
        let Some(count) = self.counts.get_mut(kernel) else { return };
        *count = count.strict_add_signed(change);
        let (word, place) = (&mut self.bits[kernel / WORD_BITS], kernel % WORD_BITS);
        *word = *word & !(1 << place) | u64::from(*count > 0) << place;
    }

    /// Those with a count, in order.
    #[inline]
    pub fn kernels(&self) -> impl Iterator<Item = KernelId> {
        let (mut words, mut bits, mut end) = (self.bits.iter(), 0_u64, 0);
        std::iter::from_fn(move || {
            while bits == 0 {
                (bits, end) = (*words.next()?, end + u64::BITS);
            }
            let kernel = end - u64::BITS + bits.trailing_zeros();
            bits &= bits - 1;
            Some(KernelId(kernel))
        })
    }
}

#[test]
fn the_kernels_with_a_count_come_in_order() {
    let mut awaited = Awaited::new(200);
    for (kernel, change) in [(199, 1), (64, 2), (0, 1), (63, 1), (64, -1), (63, -1), (200, 1)] {
        awaited.count(KernelId(kernel), change);
    }
    assert_eq!(Vec::from_iter(awaited.kernels()), [0, 64, 199].map(KernelId));
}
