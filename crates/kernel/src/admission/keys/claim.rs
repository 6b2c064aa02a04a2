//! What a request or a directive says about its key, in the form in which keys are kept.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::collections::encoding::append;
use crate::{Command, Directive, Hash, KeyDigest, Request, Time};

/// What a request says about its key.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub digest: KeyDigest,
    /// A hash of the method and argument. Only the key's own caller could gain by a collision.
    #[serde(with = "crank_abi::words")]
    pub fingerprint: u64,
    /// When a UUIDv7 says that it was made.
    pub made: Option<Time>,
    pub owner: Owner,
}

/// A hash of the principal whose key it is. The digest cannot stand in: anyone who guesses the key
/// can compute that, and so the request's id.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Owner(pub(super) u64);

impl Owner {
    pub fn of(principal: &str) -> Self {
        if principal.is_empty() {
            return Self::default();
        }
        let Hash(hash) = Hash::of(principal.as_bytes());
        // 63 bits take nine bytes as a varint, and 64 would take ten.
        Self(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) >> 1)
    }
}

/// The principal whose hash was last asked for. Most requests in a row have the same.
#[derive(Default)]
pub(crate) struct Owners(String, Owner);

impl Owners {
    fn of(&mut self, principal: &str) -> Owner {
        if self.0 != principal {
            principal.clone_into(&mut self.0);
            self.1 = Owner::of(principal);
        }
        self.1
    }
}

impl Claim {
    pub fn of(request: &Request, owners: &mut Owners) -> Self {
        let made = request.made_at();
        let fingerprint =
            xxh3_64_with_seed(request.argument(), xxh3_64(request.method().as_bytes()));
        Self { digest: request.digest(), fingerprint, made, owner: owners.of(request.principal()) }
    }

    /// No UUIDv7 is made at the end of time, so that stands for none.
    #[inline]
    pub fn to_bytes(self) -> [u8; 40] {
        let (mut bytes, made) = ([0; _], self.made.map_or(u64::MAX, |it| it.0));
        bytes[..16].copy_from_slice(&self.digest.0);
        bytes[16..].copy_from_slice(
            [self.fingerprint, made, self.owner.0].map(u64::to_le_bytes).as_flattened(),
        );
        bytes
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; 40]) -> Self {
        let word = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]);
        let made = Some(Time(word(3))).filter(|it| it.0 != u64::MAX);
        Self {
            digest: KeyDigest(bytes.as_chunks().0[0]),
            fingerprint: word(2),
            made,
            owner: Owner(word(4)),
        }
    }

    /// A directive's key is scoped by its principal and its kernel.
    pub fn of_directive(Directive { principal, key, note, command, .. }: &Directive) -> Self {
        let (mut scope, mut content) = (Vec::new(), Vec::new());
        // No principal of a request has this length, so no request has this digest.
        append(&mut scope, &(u64::MAX, principal, key));
        match command {
            // A repeat works its revision out anew, from a later map. The note says what was ordered.
            Command::Revise(_) => append(&mut content, note),
            _ => append(&mut content, command),
        }
        let digest = *Hash::of(&scope).0.first_chunk().expect("a hash is longer than a digest");
        let (fingerprint, owner) = (xxh3_64(&content), Owner::of(principal));
        Self { digest: KeyDigest(digest), fingerprint, made: key.made_at(), owner }
    }
}
