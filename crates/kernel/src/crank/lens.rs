//! Old and new code on the same state.
//!
//! An upgrade rewrites nothing. Each stored value says which *shape* it has, and each module which shape
//! its code uses. Where they differ, the value is converted as it is read, by the migrations that the app
//! declares: up for new code, and down for a task that began before the upgrade, or after a rollback. A value
//! changes its shape only when it is next written. So no actor is ever waited for or stopped, an actor with a
//! million rows pays for those that it touches, and a migration that fails has overwritten nothing.
//!
//! What old code writes lacks whatever the new shape added. [`old_writes`](crate::crank::old_writes) sees that this is not lost.
//!
//! Shape 0 is stored bare, so an app that has never migrated pays one comparison for each value.

use std::borrow::Cow;

use crank_abi::{Address, Conversion, Direction, Entry, Failure, FailureKind};

use crate::actors::ActorName;
use crate::actors::shape::{Shape, mark, unmark};
use crate::api::rules::CONVERSION_FUEL;
use crate::apps::Program;
use crate::collections::encoding::encode;
use crate::crank::reader::Reader;
use crate::guest::Halt;
use crate::state::State;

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
        let ((shape, value), wanted) = (unmark(stored), self.own_shape(map));
        if shape == wanted {
            return Ok(value.into());
        }
        self.convert(map, value, (shape, wanted), fuel).map(Cow::Owned)
    }

    /// A value that the code writes, as it is stored.
    #[inline]
    pub fn mark<'v>(&self, map: Option<&str>, value: &'v [u8]) -> Cow<'v, [u8]> {
        mark(self.own_shape(map), value)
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
        Err(Halt::failure(Failure::new(FailureKind::Migration, message)))
    }

    #[inline]
    pub(super) fn own_shape(&self, map: Option<&str>) -> Shape {
        self.program.shape_of(self.actor.actor_type, map)
    }

    #[cold]
    pub(super) fn convert(
        &self,
        map: Option<&str>,
        value: &[u8],
        (from, to): (Shape, Shape),
        fuel: &mut u64,
    ) -> Result<Vec<u8>, Halt> {
        let up = (from.0..to.0).map(|below| (below, Direction::Up));
        let down = (to.0..from.0).rev().map(|below| (below, Direction::Down));
        let mut value = Cow::Borrowed(value);
        for (below, direction) in up.chain(down) {
            value = self.migrate(map, Shape(below), &value, direction, fuel)?.into();
        }
        Ok(value.into_owned())
    }

    /// Takes a value across the migration that leads from the shape `below` to the next.
    pub(super) fn migrate(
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
            Halt::failure(Failure::new(FailureKind::Migration, message))
        };
        self.check_budget(*fuel)?;
        let released = self.state.apps.converter(actor_type, map, Shape(below.0 + 1));
        let program = released.unwrap_or(self.program);
        let migration = program.migrations_of(actor_type, map).nth(below.0.into());
        let migration = migration.ok_or_else(|| failed("no deployed module declares it"))?;

        let mut entry = Vec::with_capacity(2 * value.len() + 64);
        encode(&mut entry, &Entry::Migrate(Conversion { actor_type, migration, value, direction }));
        let (spent, converted) = Reader { lens: None, logs: None, branches: None }.run(
            &program.module,
            program.is_old,
            &entry,
        )?;
        *fuel += spent;
        converted.map_err(|failure| failed(&failure.message))
    }
}

pub(super) fn name_value(map: Option<&str>) -> String {
    map.map_or("the state".into(), |map| format!("a row of the map `{map}`"))
}
