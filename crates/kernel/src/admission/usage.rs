//! Who has caused the memory that a kernel holds for unfinished work, and when that is too much.
//!
//! Each message has an [`Origin`]: the request that set it off, by way of any number of calls, timers and kernels. Waiting
//! tasks, timers, calls to the outside and stalled tasks are counted against it, in bytes.
//!
//! - A principal that holds more than is left free has its new requests refused, until some of its work has ended.
//! - A request that holds far more than others has [no room](crate::crank::admit::room) for a crank that would add to that.
//!
//! The limits shrink as the kernel fills, so the largest users meet them first. A principal within its even
//! share meets neither, whatever others do. Nor can large requests take the last room from small ones, whoever has made them.
//!
//! In an open cluster everybody is one principal. So the calls of each method have a share of their own within a
//! principal's, and so have the calls to each actor. Whoever keeps to either is not failed for a flood.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::Hash;

use crank_abi::{Failure, FailureKind};

use crate::api::origin::{Account, Calls, Origin};
use crate::api::rules::{
    ADMITTED_BYTES_MAX, HELD_BYTES_MAX, KEPT_FOR_SMALL_BYTES, REQUEST_BYTES, SMALL_REQUEST_BYTES,
    UNDOING_BYTES_MAX,
};
use crate::collections::lookup::Lookup;
use crate::{Code, Problem};

/// A request may hold this fraction of what is free.
const REQUEST_SHARE: u64 = 8;
/// Principals, methods and actors each share this fraction of a room evenly. Early comers keep the larger shares
/// that they had, so the more there can be of a kind, the smaller is its fraction.
const PRINCIPALS_PART: u64 = 4;
const METHODS_PART: u64 = 16;
const ACTORS_PART: u64 = 32;

/// No limit on a request or a principal is lower than this, while the kernel holds less.
pub(crate) const LITTLE_BYTES: u64 = *REQUEST_BYTES.start();
const _: () = assert!(LITTLE_BYTES <= (HELD_BYTES_MAX - LITTLE_BYTES) / REQUEST_SHARE);
const _: () = assert!(LITTLE_BYTES <= ADMITTED_BYTES_MAX / 2);

/// The bytes of one table, by who caused them. It follows from that table, so it is not saved.
pub(crate) struct Usage {
    total: u64,
    principals: Lookup<[u8; 4], u64>,
    methods: Lookup<Calls, u64>,
    actors: Lookup<([u8; 4], [u8; 2]), u64>,
    requests: Lookup<Account, u64>,
}

impl Usage {
    pub fn new() -> Self {
        let (principals, requests) = (Lookup::new(), Lookup::new());
        Self { total: 0, principals, methods: Lookup::new(), actors: Lookup::new(), requests }
    }

    pub fn add(&mut self, origin: Origin, bytes: u64) {
        self.change(origin.account, bytes.cast_signed());
    }

    pub fn remove(&mut self, origin: Origin, bytes: u64) {
        self.change(origin.account, -bytes.cast_signed());
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn held(&self, account: Account) -> Held {
        let mut held = Held::default();
        held.add(self, account);
        held
    }

    /// The calls that [have filled](Held::has_filled) a room, in a fixed order.
    pub fn calls_that_fill(&self, room: u64) -> Vec<Calls> {
        let has_filled = |&(principal, method): &Calls| {
            self.held(Account { principal, method, ..Account::default() }).has_filled(room)
        };
        if self.total <= room / 2 {
            return Vec::new();
        }
        let mut all: Vec<_> = self.methods.unordered(0).map(|it| it.0).filter(has_filled).collect();
        all.sort_unstable();
        all
    }

    /// All that it holds, in a fixed order.
    pub fn describe(&self) -> impl Debug {
        fn sorted<K: Hash + Ord + Copy>(sums: &Lookup<K, u64>) -> BTreeMap<K, u64> {
            sums.unordered(0).copied().collect()
        }
        let Self { total, principals, methods, actors, requests } = self;
        (*total, sorted(principals), sorted(methods), sorted(actors), sorted(requests))
    }

    pub fn change(&mut self, account: Account, bytes: i64) {
        self.total = self.total.strict_add_signed(bytes);
        change(&mut self.principals, account.principal, bytes);
        change(&mut self.methods, account.calls(), bytes);
        change(&mut self.actors, (account.principal, account.actor), bytes);
        change(&mut self.requests, account, bytes);
    }
}

fn change<K: Hash + Eq>(sums: &mut Lookup<K, u64>, key: K, bytes: i64) {
    match sums.get_mut(&key) {
        Some(sum) if sum.cast_signed() == -bytes => _ = sums.remove(&key),
        Some(sum) => *sum = sum.strict_add_signed(bytes),
        None if bytes == 0 => {}
        None => sums.add(key, 0_u64.strict_add_signed(bytes)),
    }
}

/// Changes one of some sums, and returns the sum before and after.
pub(crate) fn change_sum<K: Ord + Copy>(
    sums: &mut BTreeMap<K, u64>,
    key: K,
    bytes: i64,
) -> (u64, u64) {
    let before = sums.remove(&key).unwrap_or(0);
    let after = before.strict_add_signed(bytes);
    sums.extend((after > 0).then_some((key, after)));
    (before, after)
}

/// What one principal, method or actor holds, and about how many of its kind hold anything.
#[derive(Default, Clone, Copy)]
pub(crate) struct Share {
    pub bytes: u64,
    among: u64,
}

impl Share {
    fn add<K: Hash + Eq>(&mut self, sums: &Lookup<K, u64>, key: K) {
        self.bytes += sums.get(&key).unwrap_or(&0);
        self.among = self.among.max(sums.len() as u64);
    }

    /// Whether it would still be within its even share of a room, with so much more.
    fn is_even(self, more: u64, room: u64) -> bool {
        self.bytes + more <= room / (self.among + 1)
    }
}

/// How much a kernel holds, in all and for one origin.
#[derive(Default)]
pub(crate) struct Held {
    pub total: u64,
    pub principal: Share,
    pub method: Share,
    actor: Share,
    pub request: u64,
}

impl Held {
    /// Whether the principal holds more than is left free of a room, and calls of this method have a part in that.
    pub fn has_filled(&self, room: u64) -> bool {
        self.principal.bytes > room.saturating_sub(self.total)
            && !self.has_modest_principal(0, room)
            && !self.has_modest_method(0, room)
    }

    pub fn has_modest_method(&self, more: u64, room: u64) -> bool {
        self.method.is_even(more, room / METHODS_PART)
    }

    /// Whether the calls of this method, or those to this actor, would still be within their share of a room.
    pub fn is_apart_from_floods(&self, more: u64, room: u64) -> bool {
        self.has_modest_method(more, room) || self.actor.is_even(more, room / ACTORS_PART)
    }

    /// Whether the principal would.
    pub fn has_modest_principal(&self, more: u64, room: u64) -> bool {
        self.principal.is_even(more, room / PRINCIPALS_PART)
    }

    /// Why a new request that would leave work behind must be refused, if it must.
    pub fn refusal(&self) -> Option<Problem> {
        self.has_filled(ADMITTED_BYTES_MAX).then(|| {
            let detail = format!(
                "this kernel holds {} MiB of waiting tasks, timers and stalled tasks for this principal; \
                 send the request again when some have ended",
                self.principal.bytes >> 20
            );
            Problem::new(Code::Overloaded, detail)
        })
    }

    /// Why a crank may not add to what its request holds, if it may not. `new` is what it adds besides its own task,
    /// which then takes about `own`. It may use a `reserve` beyond the room.
    pub fn objection(
        &self,
        origin: Origin,
        (new, own): (u64, u64),
        kernels: u32,
        reserve: u64,
    ) -> Option<Failure> {
        // A request can spread over all kernels, and one node may run them all.
        let mut limit = (REQUEST_BYTES.end() / u64::from(kernels)).max(*REQUEST_BYTES.start());
        let mut room = HELD_BYTES_MAX;
        if origin.is_undo {
            (limit, room) = (2 * limit, UNDOING_BYTES_MAX);
        }
        if self.request + new + own <= SMALL_REQUEST_BYTES {
            room += KEPT_FOR_SMALL_BYTES;
        }
        if !self.has_modest_principal(new, room) && !self.is_apart_from_floods(new + own, room) {
            let left = room.saturating_add(reserve).saturating_sub(self.total);
            limit = limit.min(if reserve > 0 { left } else { left / REQUEST_SHARE });
        }
        (self.request + new >= limit).then(|| {
            let message = format!(
                "one request may have at most {limit} bytes of waiting tasks and timers on this kernel; \
                 do less at a time"
            );
            Failure::new(FailureKind::Violation, message)
        })
    }

    pub fn add(&mut self, usage: &Usage, account: Account) {
        self.total += usage.total;
        self.principal.add(&usage.principals, account.principal);
        self.method.add(&usage.methods, account.calls());
        self.actor.add(&usage.actors, (account.principal, account.actor));
        self.request += usage.requests.get(&account).unwrap_or(&0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Admits requests of one principal, spread over so many methods and actors, until it is refused. Then has each
    /// grow for as long as it may.
    fn fill(kernel: &mut Usage, principal: u32, requests: u32, (methods, actors): (u32, u32)) {
        let account = |number: u32| Account {
            principal: principal.to_le_bytes(),
            method: ((number % methods) as u16).to_le_bytes(),
            actor: ((number % actors) as u16).to_le_bytes(),
            request: number.to_le_bytes(),
        };
        let mut admitted = Vec::new();
        for account in (0..requests).map(account) {
            if kernel.held(account).refusal().is_some() {
                break;
            }
            kernel.add(account.into(), 1024);
            admitted.push(account);
        }
        for account in admitted {
            while kernel.held(account).objection(account.into(), (0, 65_536), 1, 0).is_none() {
                kernel.add(account.into(), 65_536);
            }
        }
    }

    #[test]
    fn however_many_requests_and_principals_grow_the_sum_is_bounded_and_a_small_user_has_room() {
        for (principals, requests) in [(1, 1), (1, 100), (1, u32::MAX), (100, 1), (100, 10_000)] {
            for spread in [(1, 1), (100, 1), (1, u32::MAX), (100, u32::MAX)] {
                let mut kernel = Usage::new();
                (0..principals).for_each(|it| fill(&mut kernel, it, requests, spread));
                let total = kernel.total;
                assert!(total < 2 * HELD_BYTES_MAX, "{principals} {requests} {spread:?} {total}");

                let mut bystander =
                    kernel.held(Account { principal: [9; 4], ..Account::default() });
                (bystander.principal.bytes, bystander.request) = (1 << 20, 1 << 19);
                (bystander.method.bytes, bystander.actor.bytes) = (1 << 20, 1 << 20);
                assert!(bystander.refusal().is_none());
                assert!(bystander.objection(Origin::default(), (1000, 1000), 64, 0).is_none());
            }
        }
    }
}
