//! Looking at 64 bytes at once, with the processor's vector instructions if it has them. The results are the same without.

#![allow(unsafe_code, reason = "vector instructions that are chosen at run time")]

/// As many bytes as are looked at together.
pub type Line = [u8; 64];

/// What this processor can do.
#[derive(Clone, Copy)]
pub struct Simd {
    /// Invariant: true only on a processor that has AVX2.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    has_avx2: bool,
}

impl Simd {
    const PLAIN: Self = Self { has_avx2: false };

    /// Does `work`. Whatever is inlined into it is compiled twice, and runs in the form that suits this processor.
    #[inline(always)]
    pub fn run<T>(work: impl FnOnce(Self) -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        if avx2::is_present() {
            // SAFETY: the processor has these instructions.
            return unsafe { avx2::run(work) };
        }
        work(Self::PLAIN)
    }

    /// A bit for each of the eight words, set where the two differ.
    #[inline(always)]
    pub fn differing_words(self, left: &Line, right: &Line) -> u8 {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2 {
            // SAFETY: by the field's invariant.
            return unsafe { avx2::differing_words(left, right) };
        }
        let (left, right) = (left.as_chunks::<8>().0, right.as_chunks::<8>().0);
        (0..8).fold(0, |bits, word| bits | u8::from(left[word] != right[word]) << word)
    }

    /// A bit for each byte, all of which must be 0 or 1.
    #[inline(always)]
    pub fn bits_of(self, bytes: &Line) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2 {
            // SAFETY: by the field's invariant.
            return unsafe { avx2::bits_of(bytes) };
        }
        // One product gathers eight of them in its top byte.
        let gather = |word| u64::from_le_bytes(word).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        bytes.as_chunks().0.iter().rev().fold(0, |bits, word| bits << 8 | gather(*word))
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{Line, Simd};

    #[inline(always)]
    pub fn is_present() -> bool {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx2,bmi1,popcnt")]
    pub fn run<T>(work: impl FnOnce(Simd) -> T) -> T {
        work(Simd { has_avx2: true })
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn differing_words(left: &Line, right: &Line) -> u8 {
        let (left, right) = (halves(left), halves(right));
        let equal = |half: usize| {
            _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(left[half], right[half])))
        };
        !(equal(0) | equal(1) << 4) as u8
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn bits_of(bytes: &Line) -> u64 {
        let bits = |half| _mm256_movemask_epi8(_mm256_slli_epi16::<7>(half)).cast_unsigned();
        let [low, high] = halves(bytes);
        u64::from(bits(low)) | u64::from(bits(high)) << 32
    }

    #[inline(always)]
    fn halves(line: &Line) -> [__m256i; 2] {
        // SAFETY: both types have 64 bytes, and any bytes are valid for either.
        unsafe { std::mem::transmute(*line) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_results_are_the_same_with_and_without_vector_instructions() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..1000 {
            let bits = (0..3).fold(u64::MAX, |bits, _| bits & random.random::<u64>());
            let words = (0..8).map(|word| u8::from((bits >> (8 * word)) as u8 != 0) << word).sum();
            let marks: Line = std::array::from_fn(|byte| (bits >> byte) as u8 & 1);
            let left: Line = std::array::from_fn(|_| random.random());
            let right = std::array::from_fn(|byte| left[byte] ^ marks[byte] << (byte % 8));
            let both = |simd: Simd| (simd.bits_of(&marks), simd.differing_words(&left, &right));
            assert_eq!([Simd::run(both), both(Simd::PLAIN)], [(bits, words); 2]);
        }
    }
}
