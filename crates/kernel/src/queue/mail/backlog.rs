//! Who has caused the messages that wait on a kernel, and whose are too many.
//!
//! [Parking](super::parking) bounds what one vat has sent. This counts the sum over all vats: calls whose messages fill
//! the room are refused, and the timers and sleeps of those that were admitted are then [put off](crate::crank::admit::room) if they send. They may run
//! anywhere, so every kernel [is told](crate::admission::limits).

use std::collections::BTreeMap;
use std::fmt::Debug;

use crate::admission::limits::Culprits;
use crate::admission::usage::{Usage, change_sum};
use crate::api::origin::Account;
use crate::api::rules::{BACKLOG_BYTES_MAX, TARGET_BACKLOG_BYTES};
use crate::messages::message::{Body, Message, Sender, Verdict};

/// A smaller backlog is not counted by account, since that takes reading each message. It fills no room.
const COUNTED_FROM_BYTES: u64 = 16 << 20;

/// It follows from the queues, and is not saved.
#[derive(Default)]
pub(super) struct Backlog {
    bytes: u64,
    /// Invariant: between batches it is there if `bytes` is at least `COUNTED_FROM_BYTES`.
    accounts: Option<Box<Accounts>>,
}

struct Accounts {
    usage: Usage,
    /// The bytes of each [target](Account::target).
    targets: BTreeMap<Account, u64>,
    /// No target counts here for more than its part, so a flood by way of one actor stops only that actor's method.
    spread: Usage,
}

impl Backlog {
    /// A message has joined a queue or, with a sign of -1, has left it.
    pub fn count(&mut self, message: &Message, sign: i64) {
        self.bytes = self.bytes.strict_add_signed(sign * bytes_of(message));
        if let Some(accounts) = &mut self.accounts {
            accounts.count(message, sign);
        }
    }

    /// Begins or ends counting by account, given all that waits.
    pub fn review<'a>(&mut self, waiting: impl Iterator<Item = &'a Message>) {
        if self.bytes < COUNTED_FROM_BYTES / 4 {
            self.accounts = None;
        } else if self.bytes >= COUNTED_FROM_BYTES && self.accounts.is_none() {
            let (usage, spread) = (Usage::new(), Usage::new());
            let mut accounts = Accounts { usage, targets: BTreeMap::new(), spread };
            waiting.for_each(|message| accounts.count(message, 1));
            self.accounts = Some(Box::new(accounts));
        }
    }

    /// The calls that have filled a room.
    pub fn culprits(&self, room: u64) -> Culprits {
        let Some(accounts) = self.accounts_near(room) else {
            return Culprits::default();
        };
        let heavy = accounts.targets.iter().filter(|it| *it.1 > TARGET_BACKLOG_BYTES);
        let has_filled = |target: &Account| accounts.usage.held(*target).has_filled(room);
        Culprits {
            methods: accounts.spread.calls_that_fill(room),
            targets: heavy.map(|(target, _)| *target).filter(has_filled).collect(),
        }
    }

    /// What waits of one principal's calls of one method, or 0 if nobody is near a limit.
    pub fn bytes_of_calls(&self, account: Account) -> u64 {
        self.accounts_near(BACKLOG_BYTES_MAX[0]).map_or(0, |it| it.usage.held(account).method.bytes)
    }

    /// Nobody has filled a room that is half empty.
    fn accounts_near(&self, room: u64) -> Option<&Accounts> {
        self.accounts.as_deref().filter(|_| self.bytes > room / 2)
    }

    /// All of it that can decide a result.
    pub fn describe(&self) -> impl Debug {
        let accounts = self.accounts.as_ref().filter(|_| self.bytes >= COUNTED_FROM_BYTES);
        (self.bytes, accounts.map(|it| (it.usage.describe(), &it.targets, it.spread.describe())))
    }
}

impl Accounts {
    fn count(&mut self, message: &Message, sign: i64) {
        let Some(target) = account_of(message).map(Account::target) else { return };
        let (before, after) = change_sum(&mut self.targets, target, sign * bytes_of(message));
        for (usage, most) in [(&mut self.usage, u64::MAX), (&mut self.spread, TARGET_BACKLOG_BYTES)]
        {
            usage.remove(target.into(), before.min(most));
            usage.add(target.into(), after.min(most));
        }
    }
}

/// Only what vats send counts. Requests are bounded at the door, and alarms while they are set.
fn bytes_of(message: &Message) -> i64 {
    if matches!(message.lane.from, Sender::Vat(_)) { message.letter.len() as i64 } else { 0 }
}

/// A failure names nobody, but is short. Damage is reported by the delivery.
fn account_of(message: &Message) -> Option<Account> {
    match message.open().ok()?.body {
        Body::Start(start) => Some(start.origin.account),
        Body::Reply(_, Verdict::Returned { account, .. }) | Body::Txn(account, _) => Some(account),
        Body::Reply(..) | Body::Wake(..) | Body::Cancel(_) => None,
    }
}
