//! Where a part keeps its books: rows of its actor, in maps that no guest can name.
//!
//! Accounts and the status have a fixed layout, since every change reads and writes them. All else is CBOR. People and
//! auditors are shown each of these maps under a plain name, and each value as CBOR.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::Fault;
use crate::actors::shape::bare;
use crate::actors::{ActorName, Actors, Cursor, Place, RowName, RowRoom, Span};
use crate::escrow::{Account, Heard, Share, Shares, Status};
use crate::parts::to_cbor;

/// The accounts that own something, by asset. A view that reads them all pays for no other.
pub(crate) const ACCOUNTS: &str = "/a";
/// Those that have only rights or holds. A row means nothing while the first map has the same asset.
pub(crate) const EMPTY_ACCOUNTS: &str = "/e";
/// The status, the table of shares, and what a branch has last heard. Each is the only row of its map.
pub(crate) const STATUS: &str = "/s";
pub(crate) const SHARES: &str = "/shares";
pub(crate) const HEARD: &str = "/heard";
pub(crate) const ONLY_KEY: &[u8] = &[0];
/// A closing branch's pages, by number.
pub(crate) const PAGES: &str = "/pages";
/// What merges have moved, and the size of a branch's names.
pub(crate) const MOVED: &str = "/moved";
pub(crate) const NAMES: &str = "/names";
/// The holds whose tasks are gone.
pub(crate) const LEFT_HOLDS: &str = "/holds";
/// What waits at the home, each with the crank in which it began to.
pub(crate) const WAITERS: &str = "/waiters";
/// The places in the lines for funds, by asset, turn and birth.
pub(crate) const LINES: &str = "/lines";
/// By asset, what those that are due need together.
pub(crate) const DUE: &str = "/due";

/// Each map's name for people, and the schema of its keys.
const SHOWN: [(&str, &str, &str); 9] = [
    (ACCOUNTS, "escrow", TEXT),
    (STATUS, "escrow_status", FLAG),
    (PAGES, "escrow_pages", r#"{"type":"integer","format":"uint32","minimum":0}"#),
    (
        MOVED,
        "escrow_moved",
        r#"{"type":"array","prefixItems":[{"type":"integer","format":"uint64","minimum":0},{"type":"string"}],"minItems":2,"maxItems":2}"#,
    ),
    (LEFT_HOLDS, "escrow_holds", TEXT),
    (EMPTY_ACCOUNTS, "escrow_empty", TEXT),
    (NAMES, "escrow_names", r#"{"type":"integer","format":"uint64","minimum":0}"#),
    (HEARD, "escrow_heard", FLAG),
    (SHARES, "escrow_shares", FLAG),
];
const TEXT: &str = r#"{"type":"string"}"#;
const FLAG: &str = r#"{"type":"boolean"}"#;

/// How many rows a scan reads at a time.
const SCAN_ROWS: u32 = 64;

/// A row's key.
pub(crate) type Key = SmallVec<[u8; KEY_BYTES_USUAL]>;
const KEY_BYTES_USUAL: usize = 48;

/// The rows of one part, to read.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    actors: &'a Actors,
    name: &'a ActorName,
}

impl<'a> Rows<'a> {
    pub fn new(actors: &'a Actors, name: &'a ActorName) -> Self {
        Self { actors, name }
    }

    #[inline]
    pub fn status(self) -> Result<Option<Status>, Fault> {
        let row = self.find_status(&mut Cursor::default())?;
        row.map(|row| Status::read(row).ok_or_else(damaged)).transpose()
    }

    /// The row of the status.
    #[inline(always)]
    pub fn find_status(self, cursor: &mut Cursor) -> Result<Option<&'a [u8]>, Fault> {
        self.actors.find_row(self.name, RowRoom::new().row(STATUS, [ONLY_KEY, &[]]), cursor)
    }

    pub fn has_status(self) -> bool {
        !matches!(self.find_status(&mut Cursor::default()), Ok(None))
    }

    /// Whether there is an actor of this name. The escrow also keeps rows for one that was destroyed, or only named in a transfer.
    pub fn is_in_use(self) -> bool {
        let is_apps = |place| !matches!(place, Place::Row(row) if is_escrows(row.map()));
        !matches!(self.actors.root(self.name), Ok(None))
            || self.has_escrow_in_use()
            || self.actors.places(self.name).any(is_apps)
    }

    /// Whether it has amounts, holds or branches. Damage is reported by whoever reads those.
    pub fn has_escrow_in_use(self) -> bool {
        matches!(self.status(), Ok(Some(it)) if it.holds() != 0 || it.branches() > 0)
            || self.scan(ACCOUNTS, &[], 0).next().is_some()
    }

    pub fn shares(self) -> Result<Option<&'a [u8]>, Fault> {
        self.actors.row(self.name, SHARES, ONLY_KEY)
    }

    pub fn heard(self) -> Result<Heard, Fault> {
        let row = self.actors.row(self.name, HEARD, ONLY_KEY)?;
        row.map_or(Ok(Heard::default()), |row| read_heard(row).map_or_else(|| read_value(row), Ok))
    }

    /// The row of an account. It sets the cursor only to an account that owns something, and whose key is its asset as it is.
    #[inline(always)]
    pub fn find_account(self, asset: &str, cursor: &mut Cursor) -> Result<Option<&'a [u8]>, Fault> {
        let row = match has_zero(asset.as_bytes()) {
            false => {
                let room = &mut RowRoom::new();
                self.actors.find_row(
                    self.name,
                    room.row(ACCOUNTS, [asset.as_bytes(), &[0, 0]]),
                    cursor,
                )?
            }
            true => self.by_text(ACCOUNTS, asset)?,
        };
        if row.is_none() { self.by_text(EMPTY_ACCOUNTS, asset) } else { Ok(row) }
    }

    #[inline(never)]
    fn by_text(self, map: &str, text: &str) -> Result<Option<&'a [u8]>, Fault> {
        self.actors.row(self.name, map, &key_of(&[], text))
    }

    pub fn value<T: DeserializeOwned>(self, map: &str, key: &[u8]) -> Result<Option<T>, Fault> {
        self.actors.row(self.name, map, key)?.map(read_value).transpose()
    }

    /// The keys and values of a map's rows from one key on, while they begin with the first so many bytes of that.
    pub fn scan(
        self,
        map: &'static str,
        first: &[u8],
        prefix_bytes: usize,
    ) -> impl Iterator<Item = Result<(&'a [u8], &'a [u8]), Fault>> + use<'a> {
        let (prefix, mut from) = (Key::from(&first[..prefix_bytes]), Some(Key::from(first)));
        // Many scans want only the first row.
        let (mut page, mut limit) = (Vec::new().into_iter(), 1);
        let rows = std::iter::from_fn(move || {
            if page.len() == 0 {
                let span = Span { map, from: &from.take()?, until: None, reverse: false, limit };
                let found = match self.actors.range(self.name, &span) {
                    Ok(found) => found,
                    Err(fault) => return Some(Err(fault)),
                };
                let last = found.rows.last().filter(|_| found.more);
                from = last.map(|(key, _)| key.iter().copied().chain([0]).collect());
                (page, limit) = (found.rows.into_iter(), SCAN_ROWS);
            }
            page.next().map(Ok)
        });
        rows.take_while(move |row| row.as_ref().map_or(true, |(key, _)| key.starts_with(&prefix)))
    }
}

/// The row that a part has for as long as it has a status.
pub(crate) fn status_row() -> RowName {
    RowName::new(STATUS, ONLY_KEY)
}

/// Whether a map is one of these. An app's maps have no such name.
#[inline]
pub(crate) fn is_escrows(map: &str) -> bool {
    map.starts_with('/')
}

/// Whether the kernel would go on after a drill has garbled this write, so that only the hash shows it.
/// It would find its own rows malformed and halt as damaged, except for an account's amounts.
pub(crate) fn is_garbled_silently(place: &Place, has_value: bool) -> bool {
    match place {
        Place::Root => true,
        Place::Row(row) => !is_escrows(row.map()) || (row.map() == ACCOUNTS && has_value),
        Place::Timer(_) => false,
    }
}

/// Whether `destroy` leaves this row. Both ends of a merge must keep their count of it.
pub(crate) fn outlives_its_actor(place: &Place) -> bool {
    matches!(place, Place::Row(row) if [MOVED, NAMES].map(str::as_bytes).contains(&row.map_and_key().0))
}

/// The maps' part of the manifest of a type that has an escrow.
pub(crate) fn described() -> impl Iterator<Item = crank_abi::Map> {
    SHOWN.into_iter().map(|(_, name, key_schema)| crank_abi::Map {
        name: name.into(),
        key_schema: key_schema.into(),
        value_schema: "true".into(),
    })
}

/// The name under which such a type stores a map of its manifest.
pub(crate) fn stored_name(shown: &str) -> &str {
    SHOWN.iter().find(|it| it.1 == shown).map_or(shown, |it| it.0)
}

/// The name under which any stored map is shown.
pub(crate) fn shown_name(map: &str) -> Cow<'_, str> {
    match SHOWN.iter().find(|it| it.0 == map) {
        Some((_, shown, _)) => Cow::Borrowed(shown),
        None if is_escrows(map) => map.replace('/', "escrow_").into(),
        None => map.into(),
    }
}

/// A row of any stored map, as CBOR for people to read.
pub(crate) fn shown_value(map: &str, row: &[u8]) -> Bytes {
    let shown = match map {
        ACCOUNTS | EMPTY_ACCOUNTS => Account::read(row).map(|it| to_cbor(&it)),
        STATUS => Status::read(row).map(|it| to_cbor(&it)),
        SHARES => Shares::list(row).map(|table| {
            // What each branch began with the right to spend, or null if it has no right to that asset at all.
            let spend =
                |(asset, it): (_, Share)| (asset, (it != Share::WITHHELD).then(|| it.spend()));
            to_cbor(&BTreeMap::from_iter(table.into_iter().map(spend)))
        }),
        _ => None,
    };
    shown.map_or_else(|| bare(row), Bytes::from)
}

/// The key of a text, as an SDK writes it, after a prefix. A zero is followed by a one, and two zeros end it.
pub(crate) fn key_of(prefix: &[u8], text: &str) -> Key {
    let mut key = Key::from_slice(prefix);
    match has_zero(text.as_bytes()) {
        false => key.extend_from_slice(text.as_bytes()),
        true => key.extend_from_slice(text.replace('\0', "\0\u{1}").as_bytes()),
    }
    key.extend_from_slice(&[0, 0]);
    key
}

#[inline(always)]
fn has_zero(bytes: &[u8]) -> bool {
    let in_word = |word: &[u8; 4]| {
        let word = u32::from_le_bytes(*word);
        word.wrapping_sub(0x0101_0101) & !word & 0x8080_8080 != 0
    };
    match bytes.last_chunk() {
        Some(last) => in_word(last) || bytes[..bytes.len() - 1].as_chunks().0.iter().any(in_word),
        None => bytes.contains(&0),
    }
}

pub(crate) fn text_of(key: &[u8]) -> Result<String, Fault> {
    let text = str::from_utf8(key).ok().and_then(|it| it.strip_suffix("\0\0"));
    Ok(text.ok_or_else(damaged)?.replace("\0\u{1}", "\0"))
}

#[inline]
pub(crate) fn read_account(row: &[u8]) -> Result<Account, Fault> {
    Account::read(row).ok_or_else(damaged)
}

/// Every handler at a branch may ask for this, so the CBOR that is written today is read by hand.
fn read_heard(row: &[u8]) -> Option<Heard> {
    fn number(bytes: &[u8]) -> Option<(u64, &[u8])> {
        let (digits, rest) = match bytes.split_first()? {
            (&small @ ..24, rest) => return Some((small.into(), rest)),
            (&code @ 24..28, rest) => rest.split_at_checked(1 << (code - 24))?,
            _ => return None,
        };
        Some((digits.iter().fold(0, |number, digit| number << 8 | u64::from(*digit)), rest))
    }
    let (split, rest) = number(row.strip_prefix(b"\xa2\x65split")?)?;
    let (ended, rest) = number(rest.strip_prefix(b"\x65ended")?)?;
    rest.is_empty().then_some(Heard { split, ended })
}

pub(crate) fn read_value<T: DeserializeOwned>(row: &[u8]) -> Result<T, Fault> {
    serde_cbor_2::from_slice(row).map_err(|_| damaged())
}

#[cold]
pub(crate) fn damaged() -> Fault {
    Fault::Damaged("a row of an escrow is malformed".into())
}

#[test]
fn what_a_branch_has_heard_is_read_as_it_was_written() {
    let numbers = || (0..=64).map(|bits| u64::MAX.unbounded_shr(bits)).chain([23, 24, 256]);
    for heard in numbers().flat_map(|split| numbers().map(move |ended| Heard { split, ended })) {
        let row = to_cbor(&heard);
        assert_eq!(read_heard(&row), Some(heard));
        assert!((0..row.len()).all(|end| read_heard(&row[..end]).is_none()));
    }
}
