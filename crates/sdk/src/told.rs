//! What the host says in nearly every crank, decoded by hand.
//!
//! The bytes are postcard's, as in [`question`](crate::question). The host is trusted, since it could as well write
//! anything to our memory: its words are whole, and its text is UTF-8.

#![allow(unsafe_code, reason = "checking the host was a tenth of a guest's time")]

use crank_abi::{Address, CallId, Caller, Failure, Location, OwnState, Scene};

const MALFORMED: &str = "the host speaks this SDK's version of the interface";

/// The first byte of an `Entry::Deliver`.
const DELIVER: u8 = 1;

/// What is left to read of the host's words.
pub struct Told<'a>(pub &'a [u8]);

/// A [`Cause`](crank_abi::Cause), whose replies are still to be read.
pub enum Cause<'a> {
    /// The caller is still encoded.
    Start {
        caller: &'a [u8],
        method: &'a str,
        argument: &'a [u8],
    },
    Resume {
        replies: usize,
    },
}

impl<'a> Told<'a> {
    /// Reads an entry, if it is a delivery.
    #[inline(always)]
    pub fn delivery(&mut self) -> Option<(Scene<'a>, Cause<'a>)> {
        if self.byte() != DELIVER {
            return None;
        }
        let scene = Scene { actor: self.address(), now_ms: self.time(), root: self.optional() };
        let cause = match self.byte() {
            0 => {
                let start = self.0.as_ptr();
                self.caller();
                // SAFETY: those bytes were just passed over.
                let caller = unsafe {
                    std::slice::from_raw_parts(start, self.0.as_ptr().offset_from_unsigned(start))
                };
                Cause::Start { caller, method: self.text(), argument: self.bytes() }
            }
            1 => Cause::Resume { replies: 1 },
            _ => Cause::Resume { replies: self.number() as usize },
        };
        Some((scene, cause))
    }

    #[inline(always)]
    pub fn caller(&mut self) -> Caller<'a> {
        match self.byte() {
            0 => Caller::Client(self.text()),
            _ => Caller::Actor(self.address()),
        }
    }

    #[inline(always)]
    pub fn reply(&mut self) -> (CallId, Result<&'a [u8], Failure>) {
        (self.call(), self.result())
    }

    /// Reads a [`Called`](crank_abi::Called) up to its first [`result`](Self::result).
    #[inline(always)]
    pub fn called(&mut self) -> OwnState<'a> {
        let own_state = match self.byte() {
            0 => OwnState::Untouched,
            _ => OwnState::Touched(self.optional()),
        };
        let _replies = self.number();
        own_state
    }

    #[inline(always)]
    pub fn result(&mut self) -> Result<&'a [u8], Failure> {
        if self.byte() == 0 {
            return Ok(self.bytes());
        }
        let failure;
        (failure, self.0) = take_failure(self.0);
        Err(failure)
    }

    #[inline(always)]
    pub fn call(&mut self) -> CallId {
        CallId(self.number() as u32)
    }

    #[inline(always)]
    pub fn location(&mut self) -> Location {
        match self.byte() {
            0 => Location::Here,
            1 => Location::Absent,
            2 => Location::Elsewhere,
            _ => Location::Branch(self.number() as u32),
        }
    }

    #[inline(always)]
    pub fn optional(&mut self) -> Option<&'a [u8]> {
        (self.byte() != 0).then(|| self.bytes())
    }

    #[inline(always)]
    fn address(&mut self) -> Address<'a> {
        Address { actor_type: self.text(), id: self.text() }
    }

    #[inline(always)]
    fn text(&mut self) -> &'a str {
        // SAFETY: the host encodes a `str` here.
        unsafe { str::from_utf8_unchecked(self.bytes()) }
    }

    #[inline(always)]
    fn bytes(&mut self) -> &'a [u8] {
        let length = self.number() as usize;
        self.take(length)
    }

    #[inline(always)]
    fn number(&mut self) -> u64 {
        let start = self.0.as_ptr();
        match self.byte() {
            short @ ..0x80 => short.into(),
            // SAFETY: the host's words are whole.
            _ => unsafe {
                let length = long_number_bytes(start);
                self.take(length.wrapping_sub(1));
                long_number(std::slice::from_raw_parts(start, length))
            },
        }
    }

    /// The same for a number that has six bytes, as every time from 1971 to 2109 does.
    #[inline(always)]
    fn time(&mut self) -> u64 {
        let word = self.0.first_chunk().copied().map_or(0, u64::from_le_bytes);
        if word & 0x8080_8080_8080 != 0x0080_8080_8080 {
            return self.number();
        }
        self.take(6);
        let pairs = (word & 0x007f_007f_007f) | ((word & 0x7f00_7f00_7f00) >> 1);
        (pairs & 0x3fff) | ((pairs & 0x3fff_0000) >> 2) | ((pairs & 0x3fff_0000_0000) >> 4)
    }

    #[inline(always)]
    fn byte(&mut self) -> u8 {
        self.take(1)[0]
    }

    #[inline(always)]
    fn take(&mut self, length: usize) -> &'a [u8] {
        debug_assert!(length <= self.0.len(), "{MALFORMED}");
        let taken;
        // SAFETY: the host's words are whole.
        (taken, self.0) = unsafe { self.0.split_at_unchecked(length) };
        taken
    }
}

/// A loop in every caller would make the sandbox pass the place in the entry through memory after each field.
///
/// # Safety
///
/// A whole number of several bytes begins there.
#[inline(never)]
unsafe fn long_number_bytes(start: *const u8) -> usize {
    let mut last = 1_usize;
    // SAFETY: the byte before says that another follows.
    while unsafe { start.add(last).read() } >= 0x80 {
        last = last.wrapping_add(1);
    }
    last.wrapping_add(1)
}

#[inline(never)]
fn long_number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f))
}

#[cold]
#[inline(never)]
fn take_failure(bytes: &[u8]) -> (Failure, &[u8]) {
    postcard::take_from_bytes(bytes).expect(MALFORMED)
}

#[cfg(test)]
mod tests {
    use crank_abi::{Called, Entry, FailureKind};

    use super::*;

    #[test]
    fn a_location_is_read_as_postcard_wrote_it() {
        for location in
            [Location::Here, Location::Absent, Location::Elsewhere, Location::Branch(300)]
        {
            assert_eq!(Told(&postcard::to_allocvec(&location).unwrap()).location(), location);
        }
    }

    #[test]
    fn the_replies_in_a_transaction_are_read_as_postcard_wrote_them() {
        let long = vec![7; 300];
        let one_of_each = [Err(Failure::new(FailureKind::Trap, "no")), Ok(&long[..])];
        let replies = Vec::from_iter(one_of_each.into_iter().cycle().take(200));
        for own_state in
            [OwnState::Untouched, OwnState::Touched(None), OwnState::Touched(Some(&long))]
        {
            let called = Called { own_state, replies: replies.clone() };
            let bytes = postcard::to_allocvec(&called).unwrap();
            let mut told = Told(&bytes);
            let own_state = told.called();
            let replies = replies.iter().map(|_| told.result()).collect();
            assert_eq!((Called { own_state, replies }, told.0), (called, &[][..]));
        }
    }

    #[test]
    fn a_time_is_read_as_postcard_wrote_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let (time, rest) = (rng.u64(..) >> rng.u8(..64), rng.u16(..).to_le_bytes());
            let bytes = postcard::to_allocvec(&(time, rest)).unwrap();
            let mut told = Told(&bytes);
            assert_eq!((told.time(), told.0), (time, &rest[..]));
        }
    }

    #[test]
    fn a_delivery_is_read_as_postcard_wrote_it() {
        let (actor, long) = (Address { actor_type: "t", id: "é" }, vec![7; 20_000]);
        let start = |caller| crank_abi::Cause::Start { caller, method: "m", argument: &long };
        let failed = (CallId(0), Err(Failure::new(FailureKind::Trap, "no")));
        for (root, cause) in [
            (None, start(Caller::Client("c"))),
            (Some(&long[..]), start(Caller::Actor(actor))),
            (Some(&[]), crank_abi::Cause::Resume { call: CallId(u32::MAX), reply: Ok(&long) }),
            (None, crank_abi::Cause::ResumeAll(vec![failed, (CallId(300), Ok(&[1]))])),
        ] {
            let entry = Entry::Deliver {
                scene: Scene { actor, now_ms: u64::MAX, root },
                cause,
                is_overtaken: true,
            };
            let bytes = postcard::to_allocvec(&entry).unwrap();
            let mut told = Told(&bytes);
            let (scene, cause) = told.delivery().unwrap();
            let cause = match cause {
                Cause::Start { caller, method, argument } => {
                    crank_abi::Cause::Start { caller: Told(caller).caller(), method, argument }
                }
                Cause::Resume { replies: 1 } => {
                    let (call, reply) = told.reply();
                    crank_abi::Cause::Resume { call, reply }
                }
                Cause::Resume { replies } => {
                    crank_abi::Cause::ResumeAll((0..replies).map(|_| told.reply()).collect())
                }
            };
            assert_eq!(
                (Entry::Deliver { scene, cause, is_overtaken: true }, told.0),
                (entry, &[1][..])
            );
        }
        assert!(Told(&postcard::to_allocvec(&Entry::Describe).unwrap()).delivery().is_none());
    }
}
