//! The host's way into an instance's two memories.
//!
//! The engine looks a memory up anew for every access, and a crank makes dozens. Neither memory ever
//! moves or shrinks, so they are looked up once.

#![allow(unsafe_code, reason = "the engine has no safe way to keep a memory's address")]

use std::ptr::NonNull;

use wasmtime::{AsContextMut, Memory};

use crate::imports::Link;
use crate::ledger::{self, Ledger};

/// Where the memories lie. It lives in their store's [`Link`] and cannot be copied out, so to borrow
/// it is to borrow the store, and no guest code runs meanwhile.
pub struct Memories {
    pub handle: Memory,
    /// As long as it was when last measured. The guest may have grown it since.
    guest: NonNull<[u8]>,
    ledger: NonNull<[u8; ledger::BYTES]>,
    /// The size that the module gives it.
    first_bytes: usize,
}

impl Memories {
    /// Gives a store's link the two memories of that store.
    pub fn attach(mut store: impl AsContextMut<Data = Link>, guest: Memory, ledger: Memory) {
        let [bytes, ledger] = [guest, ledger].map(|memory| Self::find(&mut store, memory));
        assert_eq!(ledger.len(), ledger::BYTES);
        store.as_context_mut().data_mut().memories = Some(Self {
            handle: guest,
            guest: bytes,
            ledger: ledger.cast(),
            first_bytes: bytes.len(),
        });
    }

    /// Takes note of any growth, and returns the size of the guest's memory.
    pub fn measure(mut store: impl AsContextMut<Data = Link>) -> usize {
        let handle = store.as_context_mut().data_mut().memories().handle;
        let guest = Self::find(&mut store, handle);
        store.as_context_mut().data_mut().memories().guest = guest;
        guest.len()
    }

    /// The guest's memory, as last measured, and the ledger.
    pub fn both(&mut self) -> (&mut [u8], Ledger<'_>) {
        // SAFETY: they are two distinct memories of the store that is borrowed through `self`. The
        // engine is told never to move a memory, and WebAssembly cannot shrink one.
        unsafe { (self.guest.as_mut(), Ledger(self.ledger.as_mut())) }
    }

    /// By how much the guest's memory had grown when it was last measured.
    pub fn grown_bytes(&self) -> usize {
        self.guest.len() - self.first_bytes
    }

    pub fn ledger(&mut self) -> Ledger<'_> {
        self.both().1
    }

    fn find(store: impl AsContextMut, memory: Memory) -> NonNull<[u8]> {
        let start = NonNull::new(memory.data_ptr(&store)).expect("a memory has an address");
        NonNull::slice_from_raw_parts(start, memory.data_size(&store))
    }
}
