//! Asking the processor for memory that will soon be needed. It changes nothing but the time.

const LINE_BYTES: usize = 64;

/// Starts to bring a value into the cache, and does not wait for it. A plain read could not do that for what a lock guards.
#[allow(unsafe_code, unused_variables, reason = "there is no portable way to ask")]
pub(super) fn prefetch<T>(value: &T) {
    let (start, last) = (std::ptr::from_ref(value).cast::<i8>(), size_of::<T>() - 1);
    for offset in (0..last).step_by(LINE_BYTES).chain([last]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 has the instruction.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset));
        }
    }
}
