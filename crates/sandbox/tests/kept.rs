//! This counts all that its process allocates, so it is the only test in it.

#![allow(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crank_sandbox::{Optimize, Sandbox};

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.fetch_add(layout.size(), Relaxed);
        // SAFETY: by this trait's contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: by this trait's contract.
        unsafe { System.dealloc(block, layout) }
    }
}

/// How much more is allocated once a module with so many stores has been loaded.
fn bytes_kept(stores: usize) -> usize {
    let stores = "(i32.store (i32.load (local.get 0)) (local.get 0))".repeat(stores);
    let text = format!(
        r#"(module (memory (export "memory") 1)
             (func (export "crank_run") (param i32) (result i32) {stores} i32.const 0))"#
    );
    let (sandbox, wasm) = (Sandbox::new(Optimize::None).unwrap(), wat::parse_str(text).unwrap());
    let before = LIVE_BYTES.load(Relaxed);
    let _module = sandbox.load(&wasm).unwrap();
    LIVE_BYTES.load(Relaxed).saturating_sub(before)
}

#[test]
fn the_compilers_working_memory_is_not_kept() {
    let (small, large) = (bytes_kept(1), bytes_kept(1_000));
    assert!(large < small + (1 << 20), "{large} bytes are kept, and {small} for a small module");
}
