//! Has the system map fresh memory before the heap grows into it, and take back what has long been free.
//!
//! The heap is made of huge pages, and the first touch of one stops its thread while the system finds and clears
//! 2 MiB. In a virtual machine that was seen to take 5 ms, which is longer than any batch or checkpoint. The heap
//! grows upwards, so when a block comes from a huge page for the first time, another thread maps the next ones.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// How many huge pages are mapped ahead of each place where the heap grows.
const AHEAD: usize = 2;
/// A small process is left alone until it has used this many. It grows slowly, and the memory would show.
const FIRST_PAGES: usize = 128;
/// A thread is left alone until it has grown the heap for so long. Each new one begins somewhere else, and mimalloc never
/// gives back what it has not used. So the threads that compile one module would leave 16 MiB behind.
const THREAD_AGE_MIN: Duration = Duration::from_secs(10);
/// mimalloc gives back what has been free for a while only as it frees more, which an idle process never does.
const COLLECT_PAUSE: Duration = Duration::from_secs(1);
/// The smallest of mimalloc's own pages.
const SMALL_PIECE_KIB: std::ffi::c_long = 64;

/// Which huge pages blocks have come from. Beyond 128 GiB two share a place, and one is not mapped ahead.
static USED: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; _];
static USED_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Huge pages whose followers are still to be mapped, or zero. If the thread is behind, one is overwritten.
static WANTED: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; _];
static MAPPER: OnceLock<Thread> = OnceLock::new();

thread_local! {
    /// When this thread first had a block from a fresh huge page.
    static FIRST_GROWTH: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Starts the thread that does both. Without it the allocator works all the same.
pub fn start_memory_thread() -> std::io::Result<()> {
    let mapper = thread::Builder::new().name("memory".into()).spawn(|| {
        loop {
            let wanted = WANTED.iter().map(|page| page.swap(0, Acquire)).filter(|&page| page != 0);
            wanted.for_each(|page| (page + 1..=page + AHEAD).for_each(map));
            mimalloc::collect(false);
            thread::park_timeout(COLLECT_PAUSE);
        }
    })?;
    MAPPER.get_or_init(|| mapper.thread().clone());
    Ok(())
}

/// A reserve counts in full under `ulimit -d`, so mimalloc's own gigabyte could leave no room for stacks. The first is made before `main`.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array.00099")]
static AT_START: extern "C" fn() = {
    extern "C" fn reserve_in_small_steps() {
        // In KiB. mimalloc doubles that for every eight.
        mimalloc::option_set(mimalloc::sys::mi_option_arena_reserve, 256 << 10);
    }
    reserve_in_small_steps
};

/// From now on, free memory goes back to the system even if that splits a huge page. Until then one live block keeps 2 MiB.
pub fn give_back_in_small_pieces() {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, SMALL_PIECE_KIB);
}

/// Notes a block that mimalloc has handed out, and passes it on. It must not allocate.
#[inline(always)]
pub(crate) fn note(block: *mut u8) -> *mut u8 {
    let page = block.addr() / HUGE_PAGE_BYTES;
    if !USED[page % USED.len()].load(Relaxed) {
        note_first_use(page);
    }
    block
}

#[cold]
fn note_first_use(page: usize) {
    USED[page % USED.len()].store(true, Relaxed);
    let count = USED_COUNT.fetch_add(1, Relaxed);
    let since = FIRST_GROWTH.get().unwrap_or_else(Instant::now);
    FIRST_GROWTH.set(Some(since));
    let is_lasting = count >= FIRST_PAGES && since.elapsed() >= THREAD_AGE_MIN;
    if let Some(mapper) = MAPPER.get().filter(|_| is_lasting) {
        WANTED[count % WANTED.len()].store(page, Release);
        mapper.unpark();
    }
}

#[allow(unused_variables, reason = "only Linux can do it")]
fn map(page: usize) {
    #[cfg(target_os = "linux")]
    // SAFETY: this advice changes no byte, whoever owns the range, and fails where nothing may be written.
    unsafe {
        let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
        let _ = rustix::mm::madvise(start, HUGE_PAGE_BYTES, rustix::mm::Advice::LinuxPopulateWrite);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapping_ahead_changes_no_byte_and_passes_over_what_is_not_ours() {
        let mut bytes = vec![0_u8; 3 * HUGE_PAGE_BYTES];
        bytes.iter_mut().step_by(1 << 16).for_each(|byte| *byte = 1);
        let first = bytes.as_ptr().addr() / HUGE_PAGE_BYTES;
        (first..first + 5).chain([1, usize::MAX / HUGE_PAGE_BYTES - 1]).for_each(map);
        assert!((0..).zip(&bytes).all(|(at, byte)| *byte == u8::from(at % (1 << 16) == 0)));
    }
}
