//! Asking the processor for memory that will soon be read. It changes nothing but the time.

const LINE_BYTES: usize = 64;
/// Beyond this much of one value, the processor sees the pattern by itself.
const BYTES_MAX: usize = 4096;

/// Starts to bring a value into the cache, and does not wait for it.
#[inline(always)]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_up_to(value, BYTES_MAX);
}

/// The same for all of a value whose fields are read in no order.
#[inline(always)]
pub(crate) fn prefetch_whole<T>(value: &T) {
    prefetch_up_to(value, usize::MAX);
}

#[inline(always)]
fn prefetch_up_to<T: ?Sized>(value: &T, bytes_max: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    let mut offset = 0;
    while offset < skew + size_of_val(value).min(bytes_max) {
        line(start.wrapping_sub(skew).wrapping_add(offset));
        offset += LINE_BYTES;
    }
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
