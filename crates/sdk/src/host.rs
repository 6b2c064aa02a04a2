//! The two imports: the only way out of the sandbox.

use std::mem::MaybeUninit;

use crank_abi::{Ask, Failure, FailureKind};
use postcard::ser_flavors::Flavor;
use serde::Deserialize;

/// Holds most asks whole, on the stack, which need not be zeroed afterwards.
const USUAL_ASK_BYTES: usize = 384;

/// Has the host do something that needs no answer.
pub fn tell(ask: &Ask<'_>) {
    put(ask);
}

/// Puts a question to the host, and returns its answer, still encoded.
pub fn ask(ask: &Ask<'_>) -> Vec<u8> {
    take(put(ask))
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
    imports::take_pending(length)
}

/// Returns the length of the answer.
fn put(ask: &Ask<'_>) -> usize {
    let mut room = [MaybeUninit::uninit(); USUAL_ASK_BYTES];
    match postcard::serialize_with_flavor(ask, Question { room: &mut room, length: 0 }) {
        Ok(question) => imports::put_question(question),
        Err(_) => put_long(ask),
    }
}

#[cold]
fn put_long(ask: &Ask<'_>) -> usize {
    imports::put_question(&postcard::to_allocvec(ask).expect("every ask can be encoded"))
}

/// An ask being encoded.
///
/// Invariant: the first `length` bytes of `room` are written.
struct Question<'a> {
    room: &'a mut [MaybeUninit<u8>; USUAL_ASK_BYTES],
    length: usize,
}

impl<'a> Flavor for Question<'a> {
    type Output = &'a [u8];

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.room.get_mut(self.length).ok_or(postcard::Error::SerializeBufferFull)?.write(byte);
        self.length += 1;
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if let [byte] = bytes {
            return self.try_push(*byte);
        }
        let target = self.room.get_mut(self.length..self.length + bytes.len());
        copy(target.ok_or(postcard::Error::SerializeBufferFull)?, bytes);
        self.length += bytes.len();
        Ok(())
    }

    #[allow(unsafe_code, reason = "to zero the room first would be a call out of the guest")]
    fn finalize(self) -> postcard::Result<&'a [u8]> {
        // SAFETY: by the invariant.
        Ok(unsafe { self.room[..self.length].assume_init_ref() })
    }
}

/// A copy of unknown length is a call out of the guest. Names are short, so they are copied as two
/// pieces of a known length, which may overlap.
#[inline(always)]
fn copy(target: &mut [MaybeUninit<u8>], bytes: &[u8]) {
    let mut both_ends = |piece: usize| {
        let tail = bytes.len() - piece;
        target[..piece].write_copy_of_slice(&bytes[..piece]);
        target[tail..][..piece].write_copy_of_slice(&bytes[tail..][..piece]);
    };
    match bytes.len() {
        4..8 => both_ends(4),
        8..16 => both_ends(8),
        16..=32 => both_ends(16),
        _ => _ = target.write_copy_of_slice(bytes),
    }
}

#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code, reason = "calls to the host")]
mod imports {
    #[link(wasm_import_module = "crank")]
    unsafe extern "C" {
        fn ask(question: *const u8, length: usize) -> usize;
        fn take(into: *mut u8);
    }

    pub fn put_question(question: &[u8]) -> usize {
        // SAFETY: the host only reads the slice.
        unsafe { ask(question.as_ptr(), question.len()) }
    }

    pub fn take_pending(length: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(length);
        // SAFETY: the host writes exactly as many bytes as it last announced, which is `length`.
        unsafe {
            take(bytes.as_mut_ptr());
            bytes.set_len(length);
        }
        bytes
    }
}

/// Actor crates compile for the host as well, for the sake of their types, docs and lints.
#[cfg(not(target_arch = "wasm32"))]
mod imports {
    const OUTSIDE: &str = "actor code reaches its kernel only from WebAssembly: use `crank build`";

    pub fn put_question(_question: &[u8]) -> usize {
        panic!("{OUTSIDE}")
    }

    pub fn take_pending(_length: usize) -> Vec<u8> {
        panic!("{OUTSIDE}")
    }
}
