//! The [`Store`] of the actor that is running: two of its maps, and the kernel.

use std::ops::Range;

use crank_abi::{Address, Ask, Envelope, LogLevel, branch_id, home_id};

use super::account::Account;
use super::message::Message;
use super::status::Status;
use super::store::Store;
use crate::actor::schema;
use crate::encoding::{decode_stored, encode};
use crate::told::Told;
use crate::{Data, Scan, crank, host, key};

/// The method through which the parts of an actor talk.
pub const METHOD: &str = "escrow";
/// The map of accounts, by asset.
const ACCOUNTS: &str = "escrow";
/// A map whose only row is the status, under the key `false`.
const STATUS: &str = "escrow_status";
const STATUS_KEY: &[u8] = &[0];

/// The running part of an actor of this type.
pub struct Rows(pub &'static str);

/// The two maps' part of the manifest.
pub fn maps() -> [crank_abi::Map; 2] {
    let map = |name: &str, key_schema, value_schema| crank_abi::Map {
        name: name.into(),
        key_schema,
        value_schema,
    };
    [
        map(ACCOUNTS, schema::<String>(), schema::<Account>()),
        map(STATUS, schema::<bool>(), schema::<Status>()),
    ]
}

impl Store for Rows {
    fn status(&self) -> Option<Status> {
        get(STATUS, STATUS_KEY)
    }

    fn set_status(&mut self, status: Option<&Status>) {
        put(STATUS, STATUS_KEY, status);
    }

    fn account(&self, asset: &str) -> Account {
        get(ACCOUNTS, &key::encode(asset)).unwrap_or_default()
    }

    fn set_account(&mut self, asset: &str, account: &Account) {
        put(ACCOUNTS, &key::encode(asset), Some(account).filter(|it| **it != Account::default()));
    }

    fn accounts_from(&self, first: &str) -> impl Iterator<Item = (String, Account)> {
        Scan::new(ACCOUNTS, Some(key::encode(first)), None)
    }

    fn send_home(&mut self, message: &Message) {
        self.send(home_id(crank::with(|crank| crank.id)), &encode(message));
    }

    fn send_branches(&mut self, branches: Range<u32>, message: &Message) {
        let (home, argument) = (home_id(crank::with(|crank| crank.id)), encode(message));
        branches.for_each(|number| self.send(&branch_id(home, number), &argument));
    }

    fn set_timer(&mut self, at_ms: u64, message: &Message) {
        host::tell(&Ask::SetTimer { at_ms, method: METHOD, argument: &encode(message) });
    }

    fn set_bookkeeping(&mut self, is_on: bool) {
        host::tell(&Ask::Bookkeeping(is_on));
    }

    fn warn(&mut self, text: &str) {
        host::tell(&Ask::Log { level: LogLevel::Warn, text });
    }

    fn now_ms(&self) -> u64 {
        crank::with(|crank| crank.now_ms)
    }

    fn kernels(&self) -> u32 {
        host::parse(&host::ask(&Ask::Kernels))
    }
}

impl Rows {
    fn send(&self, id: &str, argument: &[u8]) {
        let to = Address { actor_type: self.0, id };
        host::tell(&Ask::Send(Envelope { to, method: METHOD, argument }));
    }
}

fn get<T: Data>(map: &'static str, key: &[u8]) -> Option<T> {
    let answer = host::ask(&Ask::Get { map, key });
    Told(&answer).optional().map(|value| decode_stored(value, map))
}

fn put<T: Data>(map: &'static str, key: &[u8], value: Option<&T>) {
    host::tell(&Ask::Put { map, key, value: value.map(encode).as_deref() });
}
