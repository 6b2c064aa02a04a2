//! Where a task or an open transaction stands in [the lists](crate::inspect::task_list).

use std::collections::BTreeSet;

use crank_abi::{Caller, VatId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Time;

/// Each is in the list of all, and in that of the principal who has called it, if any has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListKey {
    principal: Option<u64>,
    began: Time,
    pub number: u64,
    pub vat: VatId,
}

impl ListKey {
    pub fn all_of(
        caller: Caller<'_>,
        began: Time,
        (vat, number): (VatId, u64),
    ) -> impl Iterator<Item = Self> + use<> {
        let own = if let Caller::Client(name) = caller { Some(hash_of(name)) } else { None };
        [Some(None), own.map(Some)].into_iter().flatten().map(move |principal| Self {
            principal,
            began,
            number,
            vat,
        })
    }

    /// One of the lists, from this time and number on. It may have entries of another principal with the same hash.
    pub fn list<'k>(
        keys: &'k BTreeSet<Self>,
        principal: Option<&str>,
        (began, number): (Time, u64),
    ) -> impl Iterator<Item = Self> + use<'k> {
        let principal = principal.map(hash_of);
        let rest = keys.range(Self { principal, began, number, vat: VatId(0) }..);
        rest.copied().take_while(move |it| it.principal == principal)
    }
}

fn hash_of(principal: &str) -> u64 {
    xxh3_64(principal.as_bytes())
}
