//! The rows of a map that is not, or not yet, part of the actor's state.
//!
//! On the host a map is only a name, so every value of the actor's type would share its rows. A map therefore reaches the
//! host only once the runtime has bound it, as it loads or constructs the actor.
//!
//! To keep many rows and then copy them would cost a constructor most of its fuel. But a new actor has no rows, so the host can
//! keep those of one map of each name meanwhile. They are removed again unless that map becomes the actor's.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;

use crank_abi::{Ask, Rows};

use crate::question::{Question, Tag};
use crate::{MapName, WriteKey, host, key};

/// A map that has been given this many rows moves them to the host, if it may.
const HOSTED_ROWS: usize = 16;

/// A row as it is inserted.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Insertion {
    pub map: &'static str,
    /// How many its map has had before.
    pub number: usize,
    pub row: [Vec<u8>; 2],
}

/// Judges an insertion, given the function that makes the `Default` of its map's struct.
pub type Judge = fn(Insertion, fn());

thread_local! {
    pub static JUDGE: Cell<Option<Judge>> = const { Cell::new(None) };
    /// While an actor's first state is being made: the names of its maps, and what will become of their rows.
    static MAKING: Cell<(&'static [&'static str], FirstRows)> = const { Cell::new((&[], FirstRows::Dropped)) };
    static IS_BOOKKEEPING: Cell<bool> = const { Cell::new(false) };
    /// The names under which the host has a draft's rows. That draft has the other reference.
    static HOSTED: RefCell<Vec<Rc<str>>> = const { RefCell::new(Vec::new()) };
}

/// Runs what makes an actor's first state, and binds its maps.
pub fn making<R>(
    maps: &'static [&'static str],
    first_rows: FirstRows,
    make: impl FnOnce() -> R,
) -> R {
    if maps.is_empty() || first_rows == FirstRows::Shown {
        return make();
    }
    MAKING.set((maps, first_rows));
    let made = make();
    if HOSTED.with_borrow(|it| !it.is_empty()) {
        maps.iter().for_each(|map| evict(map));
    }
    MAKING.set((&[], FirstRows::Dropped));
    if IS_BOOKKEEPING.take() {
        host::tell(&Ask::Bookkeeping(false));
    }
    made
}

/// Comes before any first row is written on the host.
fn begin_writes() {
    if MAKING.get().1 == FirstRows::Begun && !IS_BOOKKEEPING.replace(true) {
        host::tell(&Ask::Bookkeeping(true));
    }
}

/// Says whether the host had a draft's rows under this name.
fn end_hosting(map: &str) -> bool {
    HOSTED.with_borrow_mut(|all| all.extract_if(.., |it| **it == *map).count() > 0)
}

/// Removes the rows of a draft that has not become the actor's.
#[cold]
#[inline(never)]
fn evict(map: &str) {
    let mut has_more = end_hosting(map);
    while has_more {
        let answer = first_page(map, 256);
        let page: Rows<'_> = host::parse(&answer);
        page.rows.iter().for_each(|(key, _)| host::tell(&Ask::Put { map, key, value: None }));
        has_more = page.more;
    }
}

fn first_page(map: &str, limit: u32) -> Vec<u8> {
    host::ask(&Ask::Range { map, from: &[], until: None, reverse: false, limit })
}

/// What becomes of a map's own rows when its struct becomes the actor's state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FirstRows {
    /// The actor exists, so they are only those of a `#[serde(default)]`.
    Dropped,
    /// The actor is new, and is only looked at.
    Shown,
    /// The actor begins as its `Default`, which is no effect of the handler's.
    Begun,
    /// A constructor has written them.
    Constructed,
}

/// Encoded rows by their encoded keys. Every map is loaded with an empty one, which must cost nothing.
#[derive(Default)]
pub struct Draft(Option<Box<Sorted>>);

#[derive(Default)]
struct Sorted {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    insertions: usize,
    /// Its entry among those that are [`HOSTED`], once its rows have moved there.
    hosted: Option<Rc<str>>,
}

impl Draft {
    /// Whether the host has its rows.
    #[inline]
    pub fn is_hosted(&self) -> bool {
        let Some(entry) = self.0.as_ref().and_then(|it| it.hosted.as_ref()) else { return false };
        assert!(
            Rc::strong_count(entry) > 1,
            "a map that a constructor has filled and not returned cannot be used after it"
        );
        true
    }

    #[cold]
    #[inline(never)]
    pub fn get(&self, key: &(impl WriteKey + ?Sized)) -> Option<&[u8]> {
        self.0.as_ref()?.rows.get(&key::encode(key)).map(Vec::as_slice)
    }

    #[inline(never)]
    pub fn insert<N: MapName>(
        &mut self,
        key: &(impl WriteKey + ?Sized),
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        if self.is_hosted() {
            let mut question = Question::of_row(Tag::Put, N::NAME, key);
            question.flag(true);
            question.measured(write);
            return question.tell();
        }
        let mut value = Vec::new();
        write(&mut value);
        self.0.get_or_insert_default().insert(N::NAME, [key::encode(key), value], N::make_default);
    }

    #[cold]
    #[inline(never)]
    pub fn remove(&mut self, map: &'static str, key: &(impl WriteKey + ?Sized)) {
        if self.is_hosted() {
            let mut question = Question::of_row(Tag::Put, map, key);
            question.flag(false);
            question.tell();
        } else if let Some(sorted) = &mut self.0 {
            sorted.rows.remove(&key::encode(key));
        }
    }

    /// What the host would answer to [`Ask::Range`].
    #[cold]
    #[inline(never)]
    pub fn page(&self, from: &[u8], until: Option<&[u8]>, reverse: bool, limit: u32) -> Rows<'_> {
        let bounds = (Bound::Included(from), until.map_or(Bound::Unbounded, Bound::Excluded));
        let mut range = self.0.iter().flat_map(|it| it.rows.range::<[u8], _>(bounds));
        let mut rest =
            std::iter::from_fn(|| if reverse { range.next_back() } else { range.next() });
        let page = rest.by_ref().take(limit as usize);
        let rows = page.map(|(key, value)| (&key[..], &value[..])).collect();
        Rows { rows, more: rest.next().is_some() }
    }

    /// Returns itself if the map must go on reading from it.
    #[inline(always)]
    pub fn settle(self, map: &str, first_rows: FirstRows) -> Option<Self> {
        self.0?.settle(map, first_rows)
    }
}

impl Sorted {
    #[cold]
    #[inline(never)]
    fn insert(&mut self, map: &'static str, row: [Vec<u8>; 2], make_default: fn()) {
        if let Some(judge) = JUDGE.get() {
            judge(Insertion { map, number: self.insertions, row: row.clone() }, make_default);
        }
        let [key, value] = row;
        self.rows.insert(key, value);
        self.insertions += 1;
        // An earlier SDK may have stored rows for an actor that has no root value.
        if self.insertions == HOSTED_ROWS
            && MAKING.get().0.contains(&map)
            && HOSTED.with_borrow(|all| all.iter().all(|it| **it != *map))
            && host::parse::<Rows<'_>>(&first_page(map, 1)).rows.is_empty()
        {
            self.store(map);
            HOSTED.with_borrow_mut(|all| all.push(self.hosted.insert(map.into()).clone()));
        }
    }

    #[cold]
    #[inline(never)]
    fn settle(mut self: Box<Self>, map: &str, first_rows: FirstRows) -> Option<Draft> {
        match first_rows {
            FirstRows::Dropped => {}
            FirstRows::Shown => return Some(Draft(Some(self))),
            _ if self.hosted.is_some() => _ = end_hosting(map),
            FirstRows::Begun | FirstRows::Constructed => {
                evict(map);
                self.store(map);
            }
        }
        None
    }

    fn store(&mut self, map: &str) {
        begin_writes();
        for (key, value) in &std::mem::take(&mut self.rows) {
            host::tell(&Ask::Put { map, key, value: Some(value) });
        }
    }
}
