//! The stacks that guests run on.
//!
//! Guests get a stack of their own so that the depth limit can be generous, and can be the same whatever thread calls.
//! It is address space: only the part that a guest has reached is memory. A run within an ask goes on below its caller,
//! unless that has gone so deep that a whole limit no longer fits.

#![allow(unsafe_code, reason = "the library's own stacks count in full towards a limit on data")]

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr;

use corosensei::stack::StackPointer;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

use crate::Fault;
use crate::rules::MAX_DEPTH_WEIGHT;

/// The native stack that a guest may use. Weights already overstate frames; this is slack on top.
pub const GUEST_STACK_BYTES: usize = 4 * MAX_DEPTH_WEIGHT as usize;
/// What is left below that for the host to answer an ask in.
const HOST_STACK_BYTES: usize = 8 << 20;
/// What the runs that wait around another may have taken. It is far more than the deepest nesting of ordinary handlers.
const CALLERS_BYTES: usize = 16 << 20;
/// A whole number of pages on any machine.
const GUARD_BYTES: usize = 64 << 10;
const RUN_BYTES: usize = GUARD_BYTES + HOST_STACK_BYTES + GUEST_STACK_BYTES;
const MAPPED_BYTES: usize = RUN_BYTES + CALLERS_BYTES;

thread_local! {
    static SPARE: Cell<Option<Stack>> = const { Cell::new(None) };
    /// The lowest address of the stack that this thread is on, if that is one of these.
    static LIMIT: Cell<Option<StackPointer>> = const { Cell::new(None) };
}

/// Does `work` on a stack that has room for a guest.
#[inline]
pub fn on_guest_stack<T>(work: impl FnOnce() -> T) -> Result<T, Fault> {
    let (marker, outer) = (0_u8, LIMIT.get());
    let room = outer.map(|limit| ptr::from_ref(&marker).addr().wrapping_sub(limit.get()));
    if room.is_some_and(|room| (RUN_BYTES..MAPPED_BYTES).contains(&room)) {
        return Ok(work());
    }
    let mut stack = SPARE.take().map_or_else(Stack::map, Ok)?;
    LIMIT.set(Some(stack.0));
    let _leave = Leave(outer);
    let outcome = corosensei::on_stack(&mut stack, work);
    if outer.is_none() {
        SPARE.set(Some(stack));
    }
    Ok(outcome)
}

/// Restores [`LIMIT`], also after a panic.
struct Leave(Option<StackPointer>);

impl Drop for Leave {
    #[inline]
    fn drop(&mut self) {
        LIMIT.set(self.0);
    }
}

/// The start of a mapping of [`MAPPED_BYTES`], whose first pages are a guard.
struct Stack(StackPointer);

impl Stack {
    #[cold]
    fn map() -> Result<Self, Fault> {
        // Linux then knows it for a stack, and does not count it under `ulimit -d`.
        #[cfg(target_os = "linux")]
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::STACK | MapFlags::GROWSDOWN;
        #[cfg(not(target_os = "linux"))]
        let flags = MapFlags::PRIVATE;
        let shortage = |error| Fault::Shortage(format!("no stack for guests: {error}"));
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, at an address that the system chooses, touches nothing else.
        let start = unsafe { mmap_anonymous(ptr::null_mut(), MAPPED_BYTES, access, flags) };
        let address = start.map_err(shortage)?.expose_provenance();
        let stack = Self(StackPointer::new(address).expect("a mapping has an address"));
        // SAFETY: those pages are ours, and nothing uses them.
        unsafe { mprotect(stack.start(), GUARD_BYTES, MprotectFlags::empty()) }
            .map_err(shortage)?;
        Ok(stack)
    }

    fn start(&self) -> *mut c_void {
        ptr::with_exposed_provenance_mut(self.0.get())
    }
}

// SAFETY: it has a guard below it, is aligned to pages, and stays mapped until it is dropped.
unsafe impl corosensei::stack::Stack for Stack {
    fn base(&self) -> StackPointer {
        self.0.saturating_add(MAPPED_BYTES)
    }

    fn limit(&self) -> StackPointer {
        self.0
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and whatever runs on it borrows this.
        _ = unsafe { munmap(self.start(), MAPPED_BYTES) };
    }
}
