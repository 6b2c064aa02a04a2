//! The asks that nearly every crank makes, encoded by hand.
//!
//! The bytes are postcard's. Going through serde for them was a sixth of a guest's time: in the sandbox
//! every call is metered and every store marked, and serde makes several of each for every field.
//!
//! Keys and values are encoded straight into the question, the answer overwrites it, and the next question
//! uses the same buffer. So reading or writing a row allocates nothing.

use std::cell::Cell;
use std::mem::ManuallyDrop;

use crank_abi::Address;

use crate::bytes::append;
use crate::told::Told;
use crate::{WriteKey, host};

/// Holds most questions and answers whole.
const USUAL_BYTES: usize = 256;
/// A larger buffer is freed, since a call that is not yet sent could take it into a waiting task.
const KEPT_BYTES_MAX: usize = 1024;
/// A number below this takes one byte.
const SHORT: usize = 0x80;

thread_local! {
    static SPARE: Cell<ManuallyDrop<Vec<u8>>> = const { Cell::new(ManuallyDrop::new(Vec::new())) };
}

/// The first byte of an [`Ask`](crank_abi::Ask), which says which it is.
#[derive(Clone, Copy)]
pub enum Tag {
    SetRoot = 0,
    Get = 1,
    Put = 2,
    Send = 5,
    Call = 6,
    NoReturn = 9,
    Random = 12,
    Return = 15,
    Forward = 16,
    Together = 18,
    AttachUndo = 20,
    Locate = 23,
    Escrow = 24,
    Watch = 25,
    Step = 27,
    Waive = 28,
    EmitTo = 29,
    UndoByHand = 32,
    UndoIfChanged = 33,
    CallNow = 35,
    CallAllNow = 36,
    RollBack = 37,
    ReadTime = 38,
}

/// An ask as far as it is written. Its fields are added in the order in which `Ask` declares them.
pub struct Question(Vec<u8>);

impl Question {
    #[inline(always)]
    pub fn new(tag: Tag) -> Self {
        let mut bytes = SPARE.take();
        if bytes.capacity() == 0 {
            bytes = ManuallyDrop::new(new_buffer());
        }
        #[allow(unsafe_code, reason = "saves a second test for room")]
        // SAFETY: it has some capacity.
        unsafe {
            bytes.as_mut_ptr().write(tag as u8);
            bytes.set_len(1);
        }
        Self(ManuallyDrop::into_inner(bytes))
    }

    /// Makes it another ask that begins with the same fields.
    #[inline(always)]
    pub fn retag(&mut self, tag: Tag) {
        self.0[0] = tag as u8;
    }

    /// Adds a `bool`, or says whether an option has a value.
    #[inline(always)]
    pub fn flag(&mut self, is_set: bool) {
        self.0.push(is_set.into());
    }

    #[inline(always)]
    pub fn number(&mut self, number: u64) {
        if number < SHORT as u64 { self.0.push(number as u8) } else { self.long_number(number) }
    }

    #[inline(never)]
    fn long_number(&mut self, mut number: u64) {
        while number >= SHORT as u64 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    /// Inlined, so that a constant becomes a few stores.
    #[inline(always)]
    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) {
        match bytes.as_ref() {
            bytes if bytes.len() < SHORT => append(&mut self.0, &[bytes.len() as u8], bytes),
            bytes => self.long_bytes(bytes),
        }
    }

    #[inline(never)]
    fn long_bytes(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    #[inline(always)]
    pub fn address(&mut self, address: Address<'_>) {
        self.bytes(address.actor_type);
        self.bytes(address.id);
    }

    /// Adds bytes whose length is known only once they are written.
    #[inline(always)]
    pub fn measured(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let length_at = self.0.len();
        self.0.push(0);
        write(&mut self.0);
        match self.0.len().wrapping_sub(length_at).wrapping_sub(1) {
            length @ ..SHORT => self.0[length_at] = length as u8,
            length => self.widen(length_at, length),
        }
    }

    /// Puts a length of several bytes where one byte was left for it.
    #[inline(never)]
    fn widen(&mut self, length_at: usize, length: usize) {
        let end = self.0.len();
        self.number(length as u64);
        let (mut encoded, width) = ([0; 10], self.0.len() - end);
        encoded[..width].copy_from_slice(&self.0[end..]);
        self.0.copy_within(length_at + 1..end, length_at + width);
        self.0[length_at..][..width].copy_from_slice(&encoded[..width]);
        self.0.pop();
    }

    /// Adds fields that are encoded already.
    pub fn encoded(&mut self, fields: &[u8]) {
        self.0.extend_from_slice(fields);
    }

    /// The fields that it has so far.
    pub fn fields(&self) -> &[u8] {
        &self.0[1..]
    }

    /// Has the host do something that needs no answer.
    #[inline(always)]
    pub fn tell(self) {
        host::put(&self.0);
        self.finish();
    }

    /// Puts the question to the host, and has its answer read.
    #[inline(always)]
    pub fn ask<T>(mut self, read: impl FnOnce(&mut Told<'_>) -> T) -> T {
        host::ask_in_place(&mut self.0);
        let answer = read(&mut Told(&self.0));
        self.finish();
        answer
    }

    #[inline(always)]
    fn finish(self) {
        let is_kept = self.0.capacity() <= KEPT_BYTES_MAX;
        let other = if is_kept {
            SPARE.replace(ManuallyDrop::new(self.0))
        } else {
            ManuallyDrop::new(self.0)
        };
        if other.capacity() != 0 {
            free(other);
        }
    }

    /// The start of a `Get` or a `Put`.
    #[inline(always)]
    pub fn of_row(tag: Tag, map: &str, key: &(impl WriteKey + ?Sized)) -> Self {
        let mut question = Self::new(tag);
        question.bytes(map);
        question.measured(|bytes| key.write_key(bytes));
        question
    }
}

#[inline(always)]
fn new_buffer() -> Vec<u8> {
    Vec::with_capacity(USUAL_BYTES)
}

#[inline(never)]
fn free(buffer: ManuallyDrop<Vec<u8>>) {
    ManuallyDrop::into_inner(buffer);
}

/// Frees the spare buffer, so that a waiting task does not keep what was last in it.
pub fn free_spare() {
    ManuallyDrop::into_inner(SPARE.take());
}

#[cfg(test)]
mod tests {
    use crank_abi::{Ask, Envelope};

    use super::*;
    use crate::encoding::{encode, encode_onto};
    use crate::key;

    fn written(tag: Tag, write: impl FnOnce(&mut Question)) -> Question {
        let mut question = Question::new(tag);
        write(&mut question);
        question
    }

    fn put(map: &str, key: &str, value: Option<&str>) -> Question {
        let mut question = Question::of_row(Tag::Put, map, key);
        question.flag(value.is_some());
        value.inspect(|value| question.measured(|bytes| encode_onto(bytes, value)));
        question
    }

    #[test]
    fn the_bytes_are_postcards_at_every_length() {
        let text: String = ('a'..='z').cycle().take(17_000).collect();
        let longs = (0..400).chain(16_375..16_390);
        for (short, long) in longs.flat_map(|long| (0..130).map(move |short| (short, long))) {
            let (name, long) = (&text[..short], &text[1..=long]);
            let (key, value) = (&key::encode(name)[..], &encode(long)[..]);
            let to = Address { actor_type: "t", id: name };
            let message = Envelope { to, method: name, argument: value };
            let envelope = |question: &mut Question| {
                question.address(to);
                question.bytes(name);
                question.measured(|bytes| encode_onto(bytes, long));
            };
            let call = |question: &mut Question| {
                envelope(question);
                question.flag(true);
                question.number(u64::MAX >> (short / 3));
            };
            let plain_call = |question: &mut Question| {
                envelope(question);
                question.flag(false);
            };
            let two_envelopes = |question: &mut Question| {
                question.number(2);
                question.encoded(written(Tag::Call, envelope).fields());
                envelope(question);
            };
            let long_key = &key::encode(long)[..];
            let timeout_ms = Some(u64::MAX >> (short / 3));
            for (question, ask) in [
                (written(Tag::SetRoot, |it| it.bytes(value)), Ask::SetRoot(value)),
                (Question::of_row(Tag::Get, name, name), Ask::Get { map: name, key }),
                (Question::of_row(Tag::Get, name, long), Ask::Get { map: name, key: long_key }),
                (put(name, long, None), Ask::Put { map: name, key: long_key, value: None }),
                (put(name, name, Some(long)), Ask::Put { map: name, key, value: Some(value) }),
                (written(Tag::Send, envelope), Ask::Send(message)),
                (written(Tag::Call, call), Ask::Call { message, timeout_ms }),
                (written(Tag::Call, plain_call), Ask::Call { message, timeout_ms: None }),
                (written(Tag::CallNow, envelope), Ask::CallNow(message)),
                (written(Tag::CallAllNow, two_envelopes), Ask::CallAllNow(vec![message; 2])),
                (written(Tag::RollBack, |it| it.bytes(value)), Ask::RollBack(value)),
                (written(Tag::UndoIfChanged, envelope), Ask::UndoIfChanged(message)),
                (Question::new(Tag::NoReturn), Ask::NoReturn),
                (Question::new(Tag::Step), Ask::Step),
                (Question::new(Tag::Watch), Ask::Watch),
                (Question::new(Tag::ReadTime), Ask::ReadTime),
                (written(Tag::Waive, |it| it.flag(true)), Ask::Waive(true)),
                (Question::new(Tag::Random), Ask::Random),
                (
                    written(Tag::Return, |it| it.measured(|bytes| encode_onto(bytes, long))),
                    Ask::Return(value),
                ),
                (written(Tag::Forward, envelope), Ask::Forward(message)),
                (written(Tag::Together, |it| it.number(2)), Ask::Together(2)),
                (written(Tag::Together, |it| it.number(300)), Ask::Together(300)),
                (written(Tag::AttachUndo, envelope), Ask::AttachUndo(message)),
                (written(Tag::Locate, |it| it.address(to)), Ask::Locate(to)),
            ] {
                assert_eq!(question.0, postcard::to_allocvec(&ask).unwrap(), "{ask:?}");
                question.finish();
            }
        }
    }
}
