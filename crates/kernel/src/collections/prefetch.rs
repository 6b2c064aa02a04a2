//! Asking the processor for memory that will soon be read. It changes nothing but the time.

const LINE_BYTES: usize = 64;
/// Beyond this much of one value, the processor sees the pattern by itself.
const BYTES_MAX: usize = 4096;

/// Starts to bring a value into the cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let end = start.wrapping_add(size_of_val(value).min(BYTES_MAX));
    let mut next = start.wrapping_sub(start.addr() % LINE_BYTES);
    while next < end {
        line(next);
        next = next.wrapping_add(LINE_BYTES);
    }
}

/// The same for a value of a fixed size, but for its last few bytes. That takes one instruction for each line.
#[inline(always)]
pub(crate) fn prefetch_lines<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>().div_ceil(LINE_BYTES))
        .for_each(|nth| line(start.wrapping_add(nth * LINE_BYTES)));
}

/// The same for what an `Arc` points to, with the counts that lie before it.
#[inline(always)]
pub(crate) fn prefetch_shared<T: ?Sized>(value: &std::sync::Arc<T>) {
    line(std::sync::Arc::as_ptr(value).cast::<u8>().wrapping_sub(2 * size_of::<usize>()));
    prefetch(&**value);
}

#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "there is no portable way to ask")]
fn line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch reads nothing and cannot fault.
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, preserves_flags));
    }
}
