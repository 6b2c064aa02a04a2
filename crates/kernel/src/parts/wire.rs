//! The bytes of what the parts of an actor say to each other.
//!
//! A message is postcard, since a home that keeps a scarce asset reads one for every change, and each is logged. People are
//! shown it as CBOR, like an app's argument. A ruling is a call's result, so it is CBOR from the start.

use bytes::Bytes;
use crank_abi::Envelope;

use crate::ActorId;
use crate::api::remedy::Invocation;
use crate::collections::encoding::{append, decode};
use crate::escrow::{Message, Ruling};
use crate::parts::{ESCROW, to_cbor, wire};

/// Enough for a usual change.
const USUAL_BYTES: usize = 96;
/// Nearly every ruling is [`Ruling::Done`].
const DONE: &[u8] = b"\x64done";

pub(crate) fn write(message: &Message) -> Vec<u8> {
    let mut argument = Vec::with_capacity(USUAL_BYTES);
    append(&mut argument, message);
    argument
}

pub(crate) fn read(argument: &[u8]) -> Option<Message> {
    decode(argument)
}

/// A message as people are shown it.
pub(crate) fn to_shown(argument: &[u8]) -> Option<Vec<u8>> {
    read(argument).map(|message| to_cbor(&message))
}

/// The reverse of that.
pub(crate) fn from_shown(shown: &[u8]) -> Option<Vec<u8>> {
    serde_cbor_2::from_slice(shown).ok().map(|message| write(&message))
}

pub(crate) fn write_ruling(ruling: &Ruling) -> std::borrow::Cow<'static, [u8]> {
    if matches!(ruling, Ruling::Done) { DONE.into() } else { to_cbor(ruling).into() }
}

pub(crate) fn read_ruling(result: &[u8]) -> Option<Ruling> {
    if result == DONE { Some(Ruling::Done) } else { serde_cbor_2::from_slice(result).ok() }
}

#[test]
fn what_people_are_shown_can_be_sent_again() {
    let argument =
        write(&Message::Revert { changes: vec![("cash".into(), i64::MIN)], recovery: 7 });
    assert_eq!(from_shown(&to_shown(&argument).unwrap()), Some(argument));
    assert_eq!(DONE, to_cbor(&Ruling::Done));
}

impl From<Envelope<'_>> for Invocation {
    fn from(Envelope { to, method, argument }: Envelope<'_>) -> Self {
        let actor = ActorId::new(to.actor_type, to.id);
        let shown = if method == ESCROW { wire::to_shown(argument) } else { None };
        let argument = shown.map_or_else(|| Bytes::copy_from_slice(argument), Bytes::from);
        Self { actor, method: method.into(), argument }
    }
}

impl Invocation {
    /// The argument as it is sent, and not as it is shown.
    pub(crate) fn sent_argument(&self) -> Bytes {
        let sent = if self.method == ESCROW { wire::from_shown(&self.argument) } else { None };
        sent.map_or_else(|| self.argument.clone(), Bytes::from)
    }
}
