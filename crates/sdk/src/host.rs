//! The imports: the only way out of the sandbox.

use crank_abi::{Ask, Failure, FailureKind};
use serde::Deserialize;

pub use self::imports::{ask_in_place, put, take_to};

/// Has the host do something that needs no answer. The usual asks are a [`Question`](crate::question::Question).
pub fn tell(ask: &Ask<'_>) {
    put_rare(ask);
}

/// Puts a question to the host, and returns its answer, still encoded.
pub fn ask(ask: &Ask<'_>) -> Vec<u8> {
    take(put_rare(ask))
}

/// Decodes what the host said.
pub fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("the host speaks this SDK's version of the interface")
}

/// Ends the crank as a failure, which leaves no writes and no sends.
#[cold]
pub fn fail(kind: FailureKind, message: impl Into<String>) -> ! {
    tell(&Ask::Fail(Failure::new(kind, message)));
    std::process::abort()
}

/// Fetches the bytes that the host holds ready.
pub fn take(length: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(length);
    take_into(&mut bytes, length);
    bytes
}

/// Replaces the bytes with those that the host holds ready.
#[inline(never)]
#[allow(unsafe_code, reason = "the host fills the room")]
fn take_into(bytes: &mut Vec<u8>, length: usize) {
    bytes.clear();
    bytes.reserve(length);
    take_to(&mut bytes.spare_capacity_mut()[..length]);
    // SAFETY: those bytes were just written.
    unsafe { bytes.set_len(length) };
}

/// Returns the length of the answer.
fn put_rare(ask: &Ask<'_>) -> usize {
    let question = postcard::to_extend(ask, Vec::with_capacity(256));
    put(&question.expect("every ask can be encoded"))
}

#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code, reason = "calls to the host")]
mod imports {
    use std::mem::MaybeUninit;

    #[link(wasm_import_module = "crank")]
    unsafe extern "C" {
        fn ask(question: *const u8, length: usize) -> usize;
        fn take(into: *mut u8);
        fn ask_into(question: *const u8, length: usize, answer: *mut u8, capacity: usize) -> usize;
    }

    /// Returns the length of the answer.
    #[inline(always)]
    pub fn put(question: &[u8]) -> usize {
        // SAFETY: the host only reads the slice.
        unsafe { ask(question.as_ptr(), question.len()) }
    }

    /// Replaces a question with its answer.
    #[inline(always)]
    pub fn ask_in_place(bytes: &mut Vec<u8>) {
        let (start, capacity) = (bytes.as_mut_ptr(), bytes.capacity());
        // SAFETY: the host writes the whole answer if it fits the capacity, and otherwise nothing.
        match unsafe { ask_into(start, bytes.len(), start, capacity) } {
            // SAFETY: it was written.
            length if length <= capacity => unsafe { bytes.set_len(length) },
            length => super::take_into(bytes, length),
        }
    }

    /// Fetches the bytes that the host holds ready, into room of the length that it last announced.
    #[inline(always)]
    pub fn take_to(room: &mut [MaybeUninit<u8>]) -> &[u8] {
        // SAFETY: the host writes exactly that many bytes.
        unsafe {
            take(room.as_mut_ptr().cast());
            room.assume_init_ref()
        }
    }
}

/// Actor crates compile for the host as well, for the sake of their types, docs and lints.
#[cfg(not(target_arch = "wasm32"))]
mod imports {
    use std::mem::MaybeUninit;

    const OUTSIDE: &str = "actor code reaches its kernel only from WebAssembly: use `crank build`";

    pub fn put(_question: &[u8]) -> usize {
        panic!("{OUTSIDE}")
    }

    #[allow(clippy::ptr_arg, reason = "the real one may grow it")]
    pub fn ask_in_place(_bytes: &mut Vec<u8>) {
        panic!("{OUTSIDE}")
    }

    pub fn take_to(_room: &mut [MaybeUninit<u8>]) -> &[u8] {
        panic!("{OUTSIDE}")
    }
}
