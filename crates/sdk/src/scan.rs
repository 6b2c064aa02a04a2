//! Reading a range of a map, a page at a time.

use std::collections::VecDeque;

use crank_abi::{Ask, Rows};

use crate::draft::Draft;
use crate::{Data, Key, host, key};

/// Pages start small, for those who want one row, and double, for those who want them all.
const FIRST_PAGE_ROWS: u32 = 4;
const LARGEST_PAGE_ROWS: u32 = 256;

/// The rows in a range of a [`Map`](crate::Map), from either end.
///
/// It borrows the map, so the map cannot change under it, and it cannot outlast an await.
#[must_use = "a scan reads nothing until it is iterated"]
pub struct Scan<'a, K, V> {
    map: &'static str,
    decode: fn(&[u8]) -> V,
    /// What lies between `front` and `back`, unless that is known to be nothing.
    unread: Option<Unread>,
    /// Rows fetched from each end. In both, the row nearest to that end comes first.
    front: VecDeque<(K, V)>,
    back: VecDeque<(K, V)>,
    /// The map's rows, unless the host has them.
    draft: Option<&'a Draft>,
}

struct Unread {
    from: Vec<u8>,
    until: Option<Vec<u8>>,
    page_rows: u32,
}

impl<'a, K: Key, V: Data> Scan<'a, K, V> {
    /// With no `from`, the range starts beyond every key; with no `until`, it ends there.
    pub(crate) fn new(
        map: &'static str,
        draft: Option<&'a Draft>,
        from: Option<Vec<u8>>,
        until: Option<Vec<u8>>,
        decode: fn(&[u8]) -> V,
    ) -> Self {
        let unread = from
            .filter(|from| until.as_ref().is_none_or(|until| from < until))
            .map(|from| Unread { from, until, page_rows: FIRST_PAGE_ROWS });
        Self { map, decode, unread, front: VecDeque::new(), back: VecDeque::new(), draft }
    }

    fn step(&mut self, reverse: bool) -> Option<(K, V)> {
        let Self { map, decode, unread, front, back, draft } = self;
        let (near, far) = if reverse { (back, front) } else { (front, back) };
        if near.is_empty()
            && let Some(range) = unread.take()
        {
            *unread = range.fetch(map, *draft, reverse, &mut |key, value| {
                let key = key::decode(key).expect("a stored key fits its map's key type");
                near.push_back((key, decode(value)));
            });
        }
        near.pop_front().or_else(|| far.pop_back())
    }
}

impl Unread {
    /// Reads one page from one end, and returns what is left.
    fn fetch(
        self,
        map: &str,
        draft: Option<&Draft>,
        reverse: bool,
        row: &mut dyn FnMut(&[u8], &[u8]),
    ) -> Option<Self> {
        let Self { mut from, mut until, page_rows: limit } = self;
        let answer;
        let page: Rows<'_> = if let Some(draft) = draft {
            draft.page(&from, until.as_deref(), reverse, limit)
        } else {
            let ask = Ask::Range { map, from: &from, until: until.as_deref(), reverse, limit };
            answer = host::ask(&ask);
            host::parse(&answer)
        };
        page.rows.iter().for_each(|(key, value)| row(key, value));

        if !page.more {
            return None;
        }
        let (last, _) = page.rows.last().expect("a page that is not the last has a row");
        if reverse {
            until = Some(last.to_vec());
        } else {
            from = [*last, &[0]].concat();
        }
        Some(Self { from, until, page_rows: LARGEST_PAGE_ROWS.min(limit * 2) })
    }
}

impl<K: Key, V: Data> Iterator for Scan<'_, K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        self.step(false)
    }
}

impl<K: Key, V: Data> DoubleEndedIterator for Scan<'_, K, V> {
    fn next_back(&mut self) -> Option<(K, V)> {
        self.step(true)
    }
}
