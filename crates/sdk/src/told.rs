//! What the host says in nearly every crank, decoded by hand.
//!
//! The bytes are postcard's, as in [`question`](crate::question). The host is trusted: its text is UTF-8.

use crank_abi::{Address, CallId, Caller, Failure, Location, Scene};

const MALFORMED: &str = "the host speaks this SDK's version of the interface";

/// The first byte of an `Entry::Deliver`.
const DELIVER: u8 = 1;

/// What is left to read of the host's words.
pub struct Told<'a>(pub &'a [u8]);

/// A [`Cause`](crank_abi::Cause), whose replies are still to be read.
pub enum Cause<'a> {
    Start { caller: Caller<'a>, method: &'a str, argument: &'a [u8] },
    Resume { replies: usize },
}

impl<'a> Told<'a> {
    /// Reads an entry, if it is a delivery.
    #[inline(always)]
    pub fn delivery(&mut self) -> Option<(Scene<'a>, Cause<'a>)> {
        if self.byte() != DELIVER {
            return None;
        }
        let scene = Scene { actor: self.address(), now_ms: self.number(), root: self.optional() };
        let cause = match self.byte() {
            0 => {
                let caller = match self.byte() {
                    0 => Caller::Client(self.text()),
                    _ => Caller::Actor(self.address()),
                };
                Cause::Start { caller, method: self.text(), argument: self.bytes() }
            }
            1 => Cause::Resume { replies: 1 },
            _ => Cause::Resume { replies: self.number() as usize },
        };
        Some((scene, cause))
    }

    #[inline(always)]
    pub fn reply(&mut self) -> (CallId, Result<&'a [u8], Failure>) {
        let call = self.call();
        if self.byte() == 0 {
            return (call, Ok(self.bytes()));
        }
        let failure;
        (failure, self.0) = take_failure(self.0);
        (call, Err(failure))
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
    #[allow(unsafe_code, reason = "the check was a twentieth of a guest's time")]
    fn text(&mut self) -> &'a str {
        // SAFETY: the host encodes a `str` here. It could as well write anything to our memory.
        unsafe { str::from_utf8_unchecked(self.bytes()) }
    }

    #[inline(always)]
    fn bytes(&mut self) -> &'a [u8] {
        let length = self.number() as usize;
        self.0.split_off(..length).expect(MALFORMED)
    }

    #[inline(always)]
    fn number(&mut self) -> u64 {
        match self.byte() {
            small @ ..0x80 => small.into(),
            first => {
                let (number, length) = long_number(first, self.0);
                self.0 = self.0.get(length..).expect(MALFORMED);
                number
            }
        }
    }

    #[inline(always)]
    fn byte(&mut self) -> u8 {
        *self.0.split_off_first().expect(MALFORMED)
    }
}

#[cold]
#[inline(never)]
fn take_failure(bytes: &[u8]) -> (Failure, &[u8]) {
    postcard::take_from_bytes(bytes).expect(MALFORMED)
}

/// The number that begins with this byte, and how many more it takes.
#[inline(never)]
fn long_number(first: u8, rest: &[u8]) -> (u64, usize) {
    let (mut number, mut shift) = (u64::from(first & 0x7f), 0_u32);
    let last = rest.iter().position(|&byte| {
        shift = shift.wrapping_add(7);
        number |= u64::from(byte & 0x7f).wrapping_shl(shift);
        byte < 0x80
    });
    (number, last.expect(MALFORMED).wrapping_add(1))
}

#[cfg(test)]
mod tests {
    use crank_abi::{Entry, FailureKind};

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
            let entry = Entry::Deliver { scene: Scene { actor, now_ms: u64::MAX, root }, cause };
            let bytes = postcard::to_allocvec(&entry).unwrap();
            let mut told = Told(&bytes);
            let (scene, cause) = told.delivery().unwrap();
            let cause = match cause {
                Cause::Start { caller, method, argument } => {
                    crank_abi::Cause::Start { caller, method, argument }
                }
                Cause::Resume { replies: 1 } => {
                    let (call, reply) = told.reply();
                    crank_abi::Cause::Resume { call, reply }
                }
                Cause::Resume { replies } => {
                    crank_abi::Cause::ResumeAll((0..replies).map(|_| told.reply()).collect())
                }
            };
            assert_eq!((Entry::Deliver { scene, cause }, told.0), (entry, &[][..]));
        }
        assert!(Told(&postcard::to_allocvec(&Entry::Describe).unwrap()).delivery().is_none());
    }
}
