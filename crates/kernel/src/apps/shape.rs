//! Old and new code on the same state.
//!
//! An upgrade rewrites nothing. Each stored value says which *shape* it has, and each module which shape
//! its code uses. Where they differ, the value is converted as it is read, by the migrations that the app
//! declares: up for new code, and down for a task that began before the upgrade, or after a rollback. A value
//! changes its shape only when it is next written. So no actor is ever waited for or stopped, an actor with a
//! million rows pays for those that it touches, and a migration that fails has overwritten nothing.
//!
//! What an old task writes lacks whatever the new shape added. Where it replaces a value of the new shape,
//! it is therefore migrated at once, and the migration is shown the value that it replaces. A row that the task has
//! [taken out](crate::apps::taken), and puts back or moves, replaces what was taken. Nothing else that it has seen in part
//! loses the rest, unless the migration says that it may.
//!
//! Shape 0 is stored bare, so an app that has never migrated pays one comparison for each value.

use std::borrow::Cow;

use bytes::Bytes;
use crank_abi::{Address, Conversion, Direction, Entry, Failure, FailureKind};

use crate::actors::ActorName;
use crate::api::rules::{ASK_FUEL, BYTE_FUEL, CONVERSION_FUEL};
use crate::apps::Program;
use crate::collections::encoding::{decode, encode};
use crate::collections::stored::Stored;
use crate::crank::reader::{Halt, Reader};
use crate::state::State;

/// Leads a value that names its shape. No CBOR begins with it.
const MARK: u8 = 0xff;

/// How many migrations a value has been through.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shape(pub u8);

/// A stored value's shape, and the value itself.
#[inline]
pub(crate) fn unmark(stored: &[u8]) -> (Shape, &[u8]) {
    match stored {
        [MARK, shape, value @ ..] => (Shape(*shape), value),
        value => (Shape(0), value),
    }
}

/// A stored value for people to read, in whichever shape it has.
pub(crate) fn bare(stored: &[u8]) -> Bytes {
    Bytes::copy_from_slice(unmark(stored).1)
}

#[inline]
fn mark(shape: Shape, value: Cow<'_, [u8]>) -> Cow<'_, [u8]> {
    if shape == Shape(0) && value.first() != Some(&MARK) {
        return value;
    }
    [&[MARK, shape.0], &*value].concat().into()
}

/// Why old code may be about to part a value from what it cannot see of it.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    Removal,
    Move,
    Swap,
    /// The kernel cannot remember all that the task has written over.
    TooMany,
}

/// One actor's state, as one module's code sees it. A `map` of nothing is the root value.
#[derive(Clone, Copy)]
pub(crate) struct Lens<'a> {
    pub state: &'a State,
    pub program: &'a Program,
    pub actor: Address<'a>,
    pub name: &'a ActorName,
}

impl Lens<'_> {
    /// A stored value, in the code's own shape.
    #[inline]
    pub fn show<'v>(
        &self,
        map: Option<&str>,
        stored: &'v [u8],
        fuel: &mut u64,
    ) -> Result<Cow<'v, [u8]>, Halt> {
        let ((shape, value), wanted) = (unmark(stored), self.shape_of(self.program, map));
        if shape == wanted {
            return Ok(value.into());
        }
        self.convert(map, value, (shape, wanted), fuel).map(Cow::Owned)
    }

    /// Whether the active module knows a later shape of a place than the code does.
    #[inline]
    pub fn is_behind(&self, map: Option<&str>) -> bool {
        let apps = &self.state.apps;
        let is_newer =
            |active: &Program| self.shape_of(active, map) > self.shape_of(self.program, map);
        apps.has_migrations() && apps.active_for(self.actor.actor_type).is_some_and(is_newer)
    }

    /// What to store, for a value that the code writes in place of a stored one.
    #[inline]
    pub fn keep<'v>(
        &self,
        map: Option<&str>,
        value: &'v [u8],
        replaced: Option<&[u8]>,
        fuel: &mut u64,
    ) -> Result<Cow<'v, [u8]>, Halt> {
        let own = self.shape_of(self.program, map);
        if let Some(replaced) = replaced.map(unmark).filter(|(shape, _)| *shape > own) {
            return Ok(mark(replaced.0, self.merge(map, (own, value), replaced, fuel)?.into()));
        }
        Ok(mark(own, value.into()))
    }

    /// A row's value, if it is stored in the code's own shape.
    pub fn own_row(&self, map: &str, key: &[u8], fuel: &mut u64) -> Result<Option<&[u8]>, Halt> {
        *fuel += ASK_FUEL;
        let row = self.state.actors.row(self.name, map, key)?.map(unmark);
        Ok(row.filter(|row| row.0 == self.shape_of(self.program, Some(map))).map(|row| row.1))
    }

    /// What the code sees of a row of a later shape, unless the whole row can be made from that again.
    pub fn show_if_partial(
        &self,
        map: &str,
        stored: &[u8],
        fuel: &mut u64,
    ) -> Result<Option<Vec<u8>>, Halt> {
        let ((shape, whole), map) = (unmark(stored), Some(map));
        if shape <= self.shape_of(self.program, map) {
            return Ok(None);
        }
        let seen = self.show(map, stored, fuel)?;
        let again = self.convert(map, &seen, (self.shape_of(self.program, map), shape), fuel)?;
        Ok((again != whole).then(|| seen.into_owned()))
    }

    /// Asks the migration from the code's shape whether a value is a row that the code has taken out.
    pub fn is_move(
        &self,
        map: &str,
        taken: &[u8],
        value: &[u8],
        fuel: &mut u64,
    ) -> Result<Option<bool>, Halt> {
        let own = self.shape_of(self.program, Some(map));
        Ok(decode(&self.migrate(Some(map), own, value, Direction::Moved { taken }, fuel)?)
            .flatten())
    }

    /// Holds back a run, unless each migration that hides something of a stored value from the code lets that be dropped.
    /// After a rollback the code is no longer behind, and what it writes is all that there is.
    #[cold]
    pub fn check_drop(
        &self,
        map: Option<&str>,
        stored: &[u8],
        doubt: Doubt,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        if !self.is_behind(map) {
            return Ok(());
        }
        let (shape, value) = unmark(stored);
        let mut value = Cow::Borrowed(value);
        for below in (self.shape_of(self.program, map).0..shape.0).rev().map(Shape) {
            let seen = self.migrate(map, below, &value, Direction::Down, fuel)?;
            if self.migrate(map, below, &seen, Direction::Up { replaced: None }, fuel)? != *value
                && self.migrate(map, below, &value, Direction::Dropped, fuel)? != [1]
            {
                return Err(self.refuse_drop(map, below, doubt));
            }
            value = seen.into();
        }
        Ok(())
    }

    fn refuse_drop(&self, map: Option<&str>, below: Shape, doubt: Doubt) -> Halt {
        let (Address { actor_type, id }, number) = (self.actor, u32::from(below.0) + 1);
        let or_same = "says with `is_move` (`isMove`) which row is which, or ";
        let (deed, other_way) = match doubt {
            Doubt::Removal => ("removes it, and may have copied it elsewhere", ""),
            Doubt::Move => ("takes it out, and adds a row that may be the same one", or_same),
            Doubt::Swap => ("writes over it, and seems to put it under another key", or_same),
            Doubt::TooMany => ("writes over more rows than can be followed", or_same),
        };
        let message = format!(
            "code from before an upgrade cannot see all of {} of {actor_type}/{id}, but {deed}; roll \
             back, or deploy a version in which its migration {number} {other_way}lets the new \
             fields go with `may_drop` (`mayDrop` in TypeScript)",
            name_value(map)
        );
        Halt::Failure(Failure::new(FailureKind::Migration, message))
    }

    /// A copy of a row, if it says more than the code's own shape can.
    #[inline]
    pub fn later_row(&self, map: &str, key: &[u8], fuel: &mut u64) -> Result<Option<Stored>, Halt> {
        if !self.state.apps.has_migrations() {
            return Ok(None);
        }
        let row = self.state.actors.row(self.name, map, key)?;
        let row = row.filter(|row| unmark(row).0 > self.shape_of(self.program, Some(map)));
        row.map(|row| self.copy(row, fuel)).transpose()
    }

    /// Pays for a copy of a row.
    pub fn copy(&self, row: &[u8], fuel: &mut u64) -> Result<Stored, Halt> {
        self.check_budget(*fuel)?;
        *fuel += BYTE_FUEL * row.len() as u64;
        Ok(Stored::new(row))
    }

    /// A run that would convert more is held back, like one whose migration fails.
    pub fn check_budget(&self, fuel: u64) -> Result<(), Halt> {
        if fuel <= CONVERSION_FUEL {
            return Ok(());
        }
        let Address { actor_type, id } = self.actor;
        let message = format!(
            "one delivery to {actor_type}/{id} needs more values converted than there is fuel for; \
             roll back, or deploy a version that uses fewer at a time or converts them faster"
        );
        Err(Halt::Failure(Failure::new(FailureKind::Migration, message)))
    }

    #[inline]
    fn shape_of(&self, program: &Program, map: Option<&str>) -> Shape {
        program.shape_of(self.actor.actor_type, map)
    }

    #[cold]
    fn convert(
        &self,
        map: Option<&str>,
        value: &[u8],
        (from, to): (Shape, Shape),
        fuel: &mut u64,
    ) -> Result<Vec<u8>, Halt> {
        let up = (from.0..to.0).map(|below| (below, Direction::Up { replaced: None }));
        let down = (to.0..from.0).rev().map(|below| (below, Direction::Down));
        let mut value = Cow::Borrowed(value);
        for (below, direction) in up.chain(down) {
            value = self.migrate(map, Shape(below), &value, direction, fuel)?.into();
        }
        Ok(value.into_owned())
    }

    /// Brings a value up to the shape of the one that it replaces. Each migration on the way is shown
    /// that one, in the shape that the migration makes.
    #[cold]
    fn merge(
        &self,
        map: Option<&str>,
        (own, value): (Shape, &[u8]),
        (shape, replaced): (Shape, &[u8]),
        fuel: &mut u64,
    ) -> Result<Vec<u8>, Halt> {
        let (below, mut value) = (Shape(shape.0 - 1), Cow::Borrowed(value));
        if below > own {
            let replaced = self.migrate(map, below, replaced, Direction::Down, fuel)?;
            value = self.merge(map, (own, &value), (below, &replaced), fuel)?.into();
        }
        self.migrate(map, below, &value, Direction::Up { replaced: Some(replaced) }, fuel)
    }

    /// Takes a value across the migration that leads from the shape `below` to the next.
    fn migrate(
        &self,
        map: Option<&str>,
        below: Shape,
        value: &[u8],
        direction: Direction<'_>,
        fuel: &mut u64,
    ) -> Result<Vec<u8>, Halt> {
        let Address { actor_type, id } = self.actor;
        let failed = |why: &str| {
            let place = name_value(map);
            let way = if direction == Direction::Down { "down" } else { "up" };
            let number = u32::from(below.0) + 1;
            let message = format!(
                "{place} of {actor_type}/{id} cannot go {way} its migration {number}: {why}"
            );
            Halt::Failure(Failure::new(FailureKind::Migration, message))
        };
        self.check_budget(*fuel)?;
        let released = self.state.apps.converter(actor_type, map, Shape(below.0 + 1));
        let program = released.unwrap_or(self.program);
        let migration = program.migrations_of(actor_type, map).nth(below.0.into());
        let migration = migration.ok_or_else(|| failed("no deployed module declares it"))?;

        let mut entry = Vec::with_capacity(2 * value.len() + 64);
        encode(&mut entry, &Entry::Migrate(Conversion { actor_type, migration, value, direction }));
        let (spent, converted) =
            Reader { lens: None, logs: None, branches: None }.run(&program.module, &entry)?;
        *fuel += spent;
        converted.map_err(|failure| failed(&failure.message))
    }
}

fn name_value(map: Option<&str>) -> String {
    map.map_or("the state".into(), |map| format!("a row of the map `{map}`"))
}
