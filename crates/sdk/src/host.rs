//! The two imports: the only way out of the sandbox.

use crank_abi::{Ask, Failure, FailureKind};
use postcard::ser_flavors::Flavor;
use serde::Deserialize;

/// Holds most asks whole, so that encoding one allocates once.
const USUAL_ASK_BYTES: usize = 256;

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
    let question = Question(Vec::with_capacity(USUAL_ASK_BYTES));
    let question = postcard::serialize_with_flavor(ask, question);
    imports::put_question(&question.expect("every ask can be encoded"))
}

/// An ask being encoded.
struct Question(Vec<u8>);

impl Flavor for Question {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most pieces are a one-byte tag or length, and a copy of any length is a call out of the guest.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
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
