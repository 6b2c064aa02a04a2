//! A client's call, which stays the same bytes from the node that takes it in to the kernel that runs it.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use crank_abi::{Address, Envelope};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::collections::encoding::{NUMBER_BYTES_MAX, Reader, append, decode, write_within};
use crate::collections::name::join;
use crate::{ActorId, Hash, KeyDigest, Time};

/// A client's call.
///
/// Invariant: `bytes` is the postcard of its principal, key, actor, method and argument, and the ranges are where those lie.
#[derive(Clone, PartialEq, Eq)]
pub struct Request {
    bytes: Bytes,
    principal: Range<u32>,
    /// With its variant.
    key: Range<u32>,
    actor_type: Range<u32>,
    id: Range<u32>,
    method: Range<u32>,
    argument: Range<u32>,
}

/// A [`Request`] taken apart, to be changed or shown.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is described in `Request`")]
pub struct RequestParts {
    pub principal: String,
    pub key: Key,
    pub actor: ActorId,
    pub method: String,
    pub argument: Bytes,
}

/// An idempotency key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// A UUID. One of version 7 carries its own age, so it can be refused once it is too old.
    Uuid(#[serde(with = "crank_abi::words")] [u8; 16]),
    /// Any other text.
    Text(String),
}

/// The number that postcard gives [`Key::Uuid`].
const UUID: u8 = 0;

impl Request {
    /// The argument must be canonical CBOR, so that equal values are equal bytes.
    pub fn new(
        principal: &str,
        key: &Key,
        actor: Address<'_>,
        method: &str,
        argument: &[u8],
    ) -> Self {
        let key_bytes = if let Key::Text(text) = key { text.len() } else { 16 };
        let names = principal.len() + actor.actor_type.len() + actor.id.len() + method.len();
        let lengths = 7 * NUMBER_BYTES_MAX;
        let mut bytes = Vec::with_capacity(lengths + key_bytes + names + argument.len());
        append(&mut bytes, &(principal, key));
        write_within(
            &mut bytes,
            4 * NUMBER_BYTES_MAX + names + argument.len() - principal.len(),
            |pen| pen.text(actor.actor_type).text(actor.id).text(method).bytes(argument),
        );
        let request = Self::locate(&bytes).expect("it was just written");
        Self { bytes: bytes.into(), ..request }
    }

    /// The reverse of [`bytes`](Self::bytes).
    pub fn copy_of(bytes: &[u8]) -> Option<Self> {
        let request = Self::locate(bytes).filter(|it| it.argument.end as usize == bytes.len())?;
        Some(Self { bytes: Bytes::copy_from_slice(bytes), ..request })
    }

    /// The one with which the rest of a buffer begins. It shares that buffer.
    pub(crate) fn read(buffer: &Bytes, rest: &mut Reader<'_>) -> Option<Self> {
        let request = Self::locate(rest.0)?;
        let own = rest.0.split_off(..request.argument.end as usize)?;
        Some(Self { bytes: buffer.slice_ref(own), ..request })
    }

    /// Checks one, and gives all of it but its bytes.
    fn locate(bytes: &[u8]) -> Option<Self> {
        let mut rest = Reader(&bytes[..bytes.len().min(u32::MAX as usize)]);
        let all = rest.0.len();
        let last = |length: usize, rest: &Reader<'_>| {
            let end = all - rest.0.len();
            (end - length) as u32..end as u32
        };
        let text = |rest: &mut Reader<'_>| Some(last(rest.text().ok()?.len(), rest));
        let principal = text(&mut rest)?;
        match rest.fixed()? {
            [UUID] => _ = rest.fixed::<16>()?,
            [1] => _ = text(&mut rest)?,
            _ => return None,
        }
        let key = principal.end..last(0, &rest).end;
        let (actor_type, id, method) = (text(&mut rest)?, text(&mut rest)?, text(&mut rest)?);
        let argument = last(rest.bytes().ok()?.len(), &rest);
        Some(Self { bytes: Bytes::new(), principal, key, actor_type, id, method, argument })
    }

    /// Who calls. Empty where the cluster has no tokens.
    #[inline]
    pub fn principal(&self) -> &str {
        self.text(&self.principal)
    }

    /// Every request has a key: the node that takes one without makes one up.
    pub fn key(&self) -> Key {
        decode(self.part(&self.key)).expect("it was checked")
    }

    /// The receiver.
    #[inline]
    pub fn address(&self) -> Address<'_> {
        Address { actor_type: self.text(&self.actor_type), id: self.text(&self.id) }
    }

    /// A copy of that name.
    pub fn actor(&self) -> ActorId {
        ActorId::new(self.text(&self.actor_type), self.text(&self.id))
    }

    /// The method to run.
    #[inline]
    pub fn method(&self) -> &str {
        self.text(&self.method)
    }

    /// Its argument, as canonical CBOR.
    #[inline]
    pub fn argument(&self) -> &[u8] {
        self.part(&self.argument)
    }

    /// Its receiver, method and argument.
    #[inline]
    pub fn envelope(&self) -> Envelope<'_> {
        Envelope { to: self.address(), method: self.method(), argument: self.argument() }
    }

    /// All of it, as a batch holds it.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The same call by another principal.
    pub fn with_principal(&self, principal: &str) -> Self {
        Self::new(principal, &self.key(), self.address(), self.method(), self.argument())
    }

    /// The same call under another key.
    pub fn with_key(&self, key: &Key) -> Self {
        Self::new(self.principal(), key, self.address(), self.method(), self.argument())
    }

    /// A copy of each part.
    pub fn parts(&self) -> RequestParts {
        let (principal, method) = (self.principal().into(), self.method().into());
        let argument = self.bytes.slice_ref(self.argument());
        RequestParts { principal, key: self.key(), actor: self.actor(), method, argument }
    }

    /// Changes some parts.
    pub fn change(&mut self, change: impl FnOnce(&mut RequestParts)) {
        let mut parts = self.parts();
        change(&mut parts);
        *self = parts.into();
    }

    /// The name under which a kernel keeps its key: a hash of the postcard of its principal, actor and key.
    pub fn digest(&self) -> KeyDigest {
        let parts = [0..self.principal.end, self.key.end..self.id.end, self.key.clone()];
        let parts = [self.part(&parts[0]), self.part(&parts[1]), self.part(&parts[2])];
        let hash = join(&mut [0; 128], parts).map_or_else(|| Hash::of(&parts.concat()), Hash::of);
        KeyDigest(*hash.0.first_chunk().expect("a hash is longer than a digest"))
    }

    /// When its key says that it was made, if that is a UUIDv7.
    pub fn made_at(&self) -> Option<Time> {
        Key::Uuid(*self.uuid()?).made_at()
    }

    /// The length of its key, if that is a text.
    pub fn text_key_bytes(&self) -> Option<usize> {
        Some(Reader(self.part(&self.key).strip_prefix(&[1])?).bytes().ok()?.len())
    }

    fn uuid(&self) -> Option<&[u8; 16]> {
        self.part(&self.key).strip_prefix(&[UUID])?.first_chunk()
    }

    #[inline(always)]
    fn part(&self, range: &Range<u32>) -> &[u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }

    #[inline(always)]
    #[allow(unsafe_code, reason = "each name would be checked again whenever it is read")]
    fn text(&self, range: &Range<u32>) -> &str {
        // SAFETY: `locate` has checked each range that this is called with, and the bytes never change.
        unsafe { str::from_utf8_unchecked(self.part(range)) }
    }
}

impl From<RequestParts> for Request {
    fn from(RequestParts { principal, key, actor, method, argument }: RequestParts) -> Self {
        Self::new(&principal, &key, actor.address(), &method, &argument)
    }
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.principal(), self.key(), self.envelope()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (principal, key, Envelope { to, method, argument }) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self::new(principal, &key, to, method, argument))
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut request = formatter.debug_tuple("Request");
        request.field(&self.principal()).field(&self.key()).field(&self.envelope()).finish()
    }
}

impl Key {
    /// When it says that it was made, if it is a UUIDv7.
    pub fn made_at(&self) -> Option<Time> {
        match *self {
            Key::Uuid(uuid) if uuid[6] >> 4 == 7 && uuid[8] >> 6 == 0b10 => {
                Some(Time((u128::from_be_bytes(uuid) >> 80) as u64))
            }
            Key::Uuid(_) | Key::Text(_) => None,
        }
    }
}

/// As a client writes it. Only the hyphenated form is a UUID.
impl From<&str> for Key {
    fn from(text: &str) -> Self {
        match Uuid::try_parse(text) {
            Ok(uuid) if text.len() == Hyphenated::LENGTH => Self::Uuid(uuid.into_bytes()),
            _ => Self::Text(text.to_owned()),
        }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Uuid(bytes) => Uuid::from_bytes(*bytes).fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

#[test]
fn a_request_is_the_postcard_of_its_parts_and_is_read_only_from_all_of_that() {
    let long = "é".repeat(200);
    for key in [Key::Uuid(std::array::from_fn(|it| it as u8)), Key::Text(long.clone())] {
        for (principal, id) in [("", "c1"), (&long[..], &long[..])] {
            let (actor, argument) = (ActorId::new("contract", id), Bytes::from(vec![7; 300]));
            let request = Request::new(principal, &key, actor.address(), "settle", &argument);
            let parts = (principal, &key, &actor, "settle", &argument);
            let bytes = Bytes::from(postcard::to_allocvec(&parts).unwrap());
            assert_eq!(postcard::to_allocvec(&request).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<Request>(&bytes).unwrap(), request);
            assert_eq!(Request::read(&bytes, &mut Reader(&bytes)).unwrap(), request);
            assert_eq!((request.principal(), &request.key()), (principal, &key));
            assert_eq!((request.actor(), request.argument()), (actor.clone(), &argument[..]));
            let scope = postcard::to_allocvec(&(principal, &actor, &key)).unwrap();
            assert_eq!(request.digest().0, Hash::of(&scope).0[..16]);
            let is_read = |end| Request::read(&bytes, &mut Reader(&bytes[..end])).is_some();
            assert!(!(0..bytes.len()).any(is_read));
        }
    }
}
