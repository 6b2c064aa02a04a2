//! What old code may do to a value of a newer [shape](crate::crank::lens).
//!
//! Old code is a task from before an upgrade, or a version that was rolled back to. It sees such a value through `down`, so
//! it may see only a part. It may overwrite or remove the value if `up(down(value)) == value`, or if the migration declares
//! what becomes of the new fields. Otherwise its crank fails, as if the migration had.
//!
//! An optional field that was added without a migration is under the same rule, if it is set. But a root value cannot move to
//! another key, so old code may overwrite it, and such fields stay. That holds too inside any field that it has left unchanged.
//!
//! A row of a map that the code neither has nor retires is new as a whole. Only `destroy` can reach it.
//!
//! The rule is applied to the net effect of a crank. To remove a row and write its key again in one crank is to overwrite it.
//!
//! New fields belong to the key, and not to the value. To write back the bytes that were shown is no write, and a row under a
//! new key gets `up(written)`. Nothing follows copies: if a copy must never lack a field, `down` must fail while that is set.

use std::collections::BTreeMap;

use crank_abi::{Address, Direction, Failure, FailureKind};
use minicbor::Decoder;

use crate::actors::Place;
use crate::actors::shape::{Shape, mark, unmark};
use crate::api::rules::BYTE_FUEL;
use crate::apps::{Outline, sorted};
use crate::crank::lens::{Lens, name_value};
use crate::crank::writer::Writer;
use crate::guest::Halt;

/// For each byte of a value that is looked through or sorted.
const OUTLINE_BYTE_FUEL: u64 = 16 * BYTE_FUEL;
const ALLOW_REMOVAL: &str = "`ALLOW_REMOVAL` (`allowRemoval` in TypeScript)";

impl Writer<'_, '_> {
    /// An SDK also stores fields that its handler has not changed. That must not overwrite what a newer version has stored.
    #[inline]
    pub fn keeps_newer_root(&self) -> Result<bool, Halt> {
        Ok(self.crank.state.apps.has_migrations()
            && self.crank.work.effects.undos.is_bookkeeping()
            && has_newer_root(self.lens())?)
    }

    /// Fails a run that would lose what a newer version has stored, and stores what the migrations merge.
    #[cold]
    pub fn check_old_writes(&mut self) -> Result<(), Halt> {
        let mut fuel = 0;
        let merged = check_old_writes(self.lens(), &mut fuel);
        self.crank.fuel += fuel;
        // A merge only completes a write of the handler's, so it is no effect of its own.
        for (place, value) in merged? {
            self.crank.state.actors.write(self.name, place, Some(&value));
        }
        Ok(())
    }
}

/// Applies the rule to the writes of the crank under way. Returns the merged values that must be stored in their places.
fn check_old_writes(lens: Lens<'_>, fuel: &mut u64) -> Result<Vec<(Place, Vec<u8>)>, Halt> {
    // For each place that had a newer value: that value, and what the crank has left there.
    let mut changes = BTreeMap::new();
    let mut is_destroyed = false;
    let outdated = lens.state.apps.outdated_schemas(lens.program);
    if outdated.is_none() && !lens.state.apps.has_migrations() {
        return Ok(Vec::new());
    }
    let outline_of = |map: Option<&str>| outline_of(lens, map);
    for write in lens.state.actors.stretch().filter(|it| !matches!(it.place, Place::Timer(_))) {
        is_destroyed |= write.place == Place::Root && write.after.is_none();
        if let Some((_, after)) = changes.get_mut(&write.place) {
            *after = write.after;
        } else if let Some(before) = write.before {
            let stored = unmark(before.read()?);
            let (map, actor_type) = (map_of(&write.place), lens.actor.actor_type);
            // `check_new_map` has judged the rows of any other map.
            if (stored.0 > lens.own_shape(map) || outline_of(map).is_some())
                && map.is_none_or(|map| lens.program.has_map(actor_type, map))
            {
                changes.insert(write.place, (stored, write.after));
            }
        }
    }

    let mut check = Check { lens, fuel, allows_removal: BTreeMap::new() };
    let mut merged = Vec::new();
    for (place, &(stored, after)) in &changes {
        // What is written after a `destroy` belongs to a new actor, which inherits nothing.
        let written = after.filter(|_| !is_destroyed).map(|it| it.read()).transpose()?;
        let (map, outline) = (map_of(place), outline_of(map_of(place)));
        let value = match (written.map(|it| unmark(it).1), outline) {
            (Some(written), _) if check.is_as_shown(map, outline, stored, written)? => {
                Some(mark(stored.0, stored.1).into_owned())
            }
            (Some(written), Some(outline)) => {
                check.overwrite_outdated(map, outline, stored, written)?
            }
            (Some(written), None) => check.overwrite(map, stored, written)?,
            (None, _) => check.remove(map, outline, stored).map(|()| None)?,
        };
        merged.extend(value.map(|value| (place.clone(), value)));
    }
    Ok(merged)
}

/// That of the code's own schema for a place, if it lacks an optional field there.
fn outline_of<'a>(lens: Lens<'a>, map: Option<&str>) -> Option<&'a Outline> {
    let outdated = lens.state.apps.outdated_schemas(lens.program)?;
    outdated.get(lens.program.schema_of(lens.actor.actor_type, map)?)
}

/// Fails unless a `destroy` may remove the rows of this map: the code knows of it, or the active version has retired it, or
/// its last migration allows removal.
pub(crate) fn check_new_map(lens: Lens<'_>, map: &str, fuel: &mut u64) -> Result<(), Halt> {
    let (apps, Address { actor_type, id }) = (&lens.state.apps, lens.actor);
    let mut versions = [lens.program].into_iter().chain(apps.active_for(actor_type));
    if lens.program.has_map(actor_type, map) || versions.any(|it| it.retires(actor_type, map)) {
        return Ok(());
    }
    // Only a module that was written by hand has rows in a map that no release declares.
    let Some(latest) = apps.latest_shape(actor_type, map) else { return Ok(()) };
    if let Some(from) = latest.0.checked_sub(1).map(Shape)
        && allows_removal(lens, Some(map), from, fuel)?
    {
        return Ok(());
    }
    let message = format!(
        "old code destroys {actor_type}/{id}, and would lose the rows that a newer version has stored \
         in the map `{map}`; deploy a version that lists that map as retired, or gives it a last \
         migration with {ALLOW_REMOVAL}"
    );
    Err(Halt::failure(Failure::new(FailureKind::Migration, message)))
}

/// Whether the actor's root value has a newer shape than the code's.
fn has_newer_root(lens: Lens<'_>) -> Result<bool, Halt> {
    let root = lens.state.actors.root(lens.name)?;
    Ok(root.is_some_and(|root| unmark(root).0 > lens.own_shape(None)))
}

fn allows_removal(
    lens: Lens<'_>,
    map: Option<&str>,
    from: Shape,
    fuel: &mut u64,
) -> Result<bool, Halt> {
    Ok(lens.migrate(map, from, &[], Direction::Removal, fuel)? == [1])
}

fn map_of(place: &Place) -> Option<&str> {
    if let Place::Row(row) = place { Some(row.map()) } else { None }
}

/// Puts one crank's changes to each migration between the code's shape and the stored one.
///
/// A migration is named by its map and by the shape that it leads from.
struct Check<'a, 'f> {
    lens: Lens<'a>,
    fuel: &'f mut u64,
    /// Each migration is asked once, so an allowed removal of any number of rows fits the fuel.
    allows_removal: BTreeMap<(Option<&'a str>, Shape), bool>,
}

impl<'a> Check<'a, '_> {
    /// Whether the code has written back just what it saw of a value.
    fn is_as_shown(
        &mut self,
        map: Option<&str>,
        outline: Option<&Outline>,
        stored: (Shape, &[u8]),
        written: &[u8],
    ) -> Result<bool, Halt> {
        let given = match self.as_given(map, stored) {
            Ok(given) => given,
            // Code that cannot read a value may still overwrite it, if there is a `merge`.
            Err(halt) => return Ok(halt.into_failure().map(|_| false)?),
        };
        let seen = outline.and_then(|it| it.without_unknown(&given));
        Ok(written == given || seen.is_some_and(|it| it == written))
    }

    /// What to store, if not what the code has written.
    fn overwrite(
        &mut self,
        map: Option<&str>,
        (shape, stored): (Shape, &[u8]),
        written: &[u8],
    ) -> Result<Option<Vec<u8>>, Halt> {
        let own = self.lens.own_shape(map);
        let (mut reached, mut value) = (own, written.to_vec());
        for (from, stored) in self.after_each_migration(map, stored, (own, shape))? {
            let written = self.lens.convert(map, &value, (reached, from), self.fuel)?;
            let direction = Direction::Merge { stored: &stored };
            let merged = self.lens.migrate(map, from, &written, direction, self.fuel)?;
            if !merged.is_empty() {
                self.check_merge_sees_all(map, from, &stored)?;
                (reached, value) = (Shape(from.0 + 1), merged);
            } else if !self.survives_round_trip(map, from, &stored)? {
                return Err(self.refusal(map, from, "overwrites", "`merge`"));
            }
        }
        Ok((reached > own).then(|| mark(reached, &value).into_owned()))
    }

    /// The same, for code that lacks optional fields of its own shape.
    fn overwrite_outdated(
        &mut self,
        map: Option<&'a str>,
        outline: &Outline,
        stored: (Shape, &[u8]),
        written: &[u8],
    ) -> Result<Option<Vec<u8>>, Halt> {
        let (own, given) = (self.lens.own_shape(map), self.as_given(map, stored)?);
        let unknown = outline.unknown_in(&given);
        if unknown.is_empty() {
            return self.overwrite(map, stored, written);
        }
        if map.is_none()
            && let Some(whole) = outline.complete(written, &given)
        {
            let merged = self.overwrite(map, stored, &whole)?;
            return Ok(merged.or_else(|| Some(mark(own, &whole).into_owned())));
        }
        // The next migration may have been written for other fields, so its word counts only if these have survived.
        if let Some(next) = self.next_shape(map) {
            let shape = stored.0.max(next);
            let raised = self.lens.convert(map, stored.1, (stored.0, shape), self.fuel)?;
            if let Some(merged) = self.overwrite(map, (shape, &raised), written)?
                && (outline.unknown_in(&self.as_given(map, unmark(&merged))?) == unknown)
            {
                return Ok(Some(merged));
            }
        }
        Err(self.refusal_for_field(map, unknown[0][0], "overwrites", "a `merge` that keeps it"))
    }

    /// Fails if a value has a field in use that was added after the migration which is to merge it.
    fn check_merge_sees_all(
        &self,
        map: Option<&str>,
        from: Shape,
        stored: &[u8],
    ) -> Result<(), Halt> {
        let (apps, actor_type) = (&self.lens.state.apps, self.lens.actor.actor_type);
        let unknown = || {
            let module = apps.converter(actor_type, map, Shape(from.0 + 1))?;
            let place = module.migrations_of(actor_type, map).nth(from.0.into())? as usize;
            let schema = &module.manifest.actor_type(actor_type)?.migrations[place].after_schema;
            apps.outdated_schemas(module)?.get(schema)?.unknown_in(stored).pop()
        };
        let remedy = "a `merge` whose types have that field";
        unknown()
            .map_or(Ok(()), |[key, _]| Err(self.refusal_for_field(map, key, "overwrites", remedy)))
    }

    /// A stored value as the code was given it. This also pays for looking through it.
    fn as_given(
        &mut self,
        map: Option<&str>,
        (shape, stored): (Shape, &[u8]),
    ) -> Result<Vec<u8>, Halt> {
        let given = self.lens.convert(map, stored, (shape, self.lens.own_shape(map)), self.fuel)?;
        *self.fuel += OUTLINE_BYTE_FUEL * given.len() as u64;
        Ok(given)
    }

    /// The shape after the code's own, if a release has one.
    fn next_shape(&self, map: Option<&str>) -> Option<Shape> {
        let next = Shape(self.lens.own_shape(map).0.checked_add(1)?);
        self.lens.state.apps.converter(self.lens.actor.actor_type, map, next).map(|_| next)
    }

    fn remove(
        &mut self,
        map: Option<&'a str>,
        outline: Option<&Outline>,
        (shape, stored): (Shape, &[u8]),
    ) -> Result<(), Halt> {
        let mut lowest = self.lens.own_shape(map);
        if let Some(outline) = outline
            && !(self.next_shape(map).is_some() && self.allows_removal(map, lowest)?)
            && let Some([key, _]) = outline.unknown_in(&self.as_given(map, (shape, stored))?).pop()
        {
            return Err(self.refusal_for_field(map, key, "removes", ALLOW_REMOVAL));
        }
        while lowest < shape && self.allows_removal(map, lowest)? {
            lowest.0 += 1;
        }
        for (from, stored) in self.after_each_migration(map, stored, (lowest, shape))? {
            if !self.allows_removal(map, from)? && !self.survives_round_trip(map, from, &stored)? {
                return Err(self.refusal(map, from, "removes", ALLOW_REMOVAL));
            }
        }
        Ok(())
    }

    /// For each migration from `lowest` up to a value's `shape`, that value in the shape that the migration makes.
    fn after_each_migration(
        &mut self,
        map: Option<&str>,
        value: &[u8],
        (lowest, shape): (Shape, Shape),
    ) -> Result<Vec<(Shape, Vec<u8>)>, Halt> {
        let mut values = Vec::<(Shape, Vec<u8>)>::new();
        for from in (lowest.0..shape.0).rev().map(Shape) {
            let value = match values.last() {
                Some((next, it)) => {
                    self.lens.migrate(map, *next, it, Direction::Down, self.fuel)?
                }
                None => value.to_vec(),
            };
            values.push((from, value));
        }
        values.reverse();
        Ok(values)
    }

    fn allows_removal(&mut self, map: Option<&'a str>, from: Shape) -> Result<bool, Halt> {
        if let Some(&answer) = self.allows_removal.get(&(map, from)) {
            return Ok(answer);
        }
        let answer = allows_removal(self.lens, map, from, self.fuel)?;
        self.allows_removal.insert((map, from), answer);
        Ok(answer)
    }

    /// Whether `up(down(value)) == value`.
    fn survives_round_trip(
        &mut self,
        map: Option<&str>,
        from: Shape,
        value: &[u8],
    ) -> Result<bool, Halt> {
        let seen = self.lens.migrate(map, from, value, Direction::Down, self.fuel)?;
        let again = self.lens.migrate(map, from, &seen, Direction::Up, self.fuel)?;
        self.are_same(map, from, [value, &again])
    }

    /// Whether two values of the shape that a migration makes are the same. The order of a map's members does not count, since
    /// a value may have been written from a hash map, or by a version that declares its fields in another order. Nor does
    /// an optional field that is null in one, and was yet to be added when the other was written.
    fn are_same(
        &mut self,
        map: Option<&str>,
        from: Shape,
        values: [&[u8]; 2],
    ) -> Result<bool, Halt> {
        let ([one, other], state) = (values, self.lens.state);
        if one == other {
            return Ok(true);
        }
        *self.fuel += OUTLINE_BYTE_FUEL * one.len() as u64;
        let outlines = state.apps.outlines_of_migration(self.lens.actor.actor_type, map, from);
        let [one, other] = values.map(|value| match outlines {
            Some([_, after]) => sorted(&after.without_unset(value)?),
            None => sorted(value),
        });
        Ok(one.is_some() && one == other)
    }

    fn refusal_for_field(&self, map: Option<&str>, key: &[u8], action: &str, remedy: &str) -> Halt {
        let (Address { actor_type, id }, field) = (self.lens.actor, Decoder::new(key).str());
        let message = format!(
            "old code {action} {} of {actor_type}/{id}, and would lose the field `{}` that a newer \
             version has stored there; deploy a version whose next migration has {remedy}",
            name_value(map),
            field.unwrap_or_default(),
        );
        Halt::failure(Failure::new(FailureKind::Migration, message))
    }

    fn refusal(&self, map: Option<&str>, from: Shape, action: &str, remedy: &str) -> Halt {
        let (Address { actor_type, id }, number) = (self.lens.actor, u32::from(from.0) + 1);
        let message = format!(
            "old code {action} {} of {actor_type}/{id}, and would lose what a newer version has stored \
             there; deploy a version in which its migration {number} says with {remedy} what becomes \
             of the new fields",
            name_value(map)
        );
        Halt::failure(Failure::new(FailureKind::Migration, message))
    }
}
