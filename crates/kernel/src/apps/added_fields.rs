//! Which code lacks optional fields that another release has added without a migration.
//!
//! Such a field changes no [shape](crate::crank::lens): new code reads an old value as if the field were null, and old code
//! passes over it. So nothing marks the values that have one, and [old writes](crate::crank::old_writes) must look.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use crank_abi::ActorType;

use super::program::places;
use super::schema::{Demand, Outline, compare, names_with_own_null};
use super::{Apps, Program, released};
use crate::actors::shape::Shape;

/// A type, one of its maps or its root value, and one of that place's shapes.
type Position<'a> = (&'a str, Option<&'a str>, usize);

/// Outlines of one module's schemas, by their text. They are made when they are first needed.
#[derive(Default)]
pub(super) struct Outlines {
    outdated: OnceLock<BTreeMap<String, Outline>>,
    of_migrations: OnceLock<BTreeMap<String, Outline>>,
}

impl Apps {
    /// The outlines of those schemas of a module that lack another release's field, by their text.
    pub fn outdated_schemas(&self, module: &Program) -> Option<&BTreeMap<String, Outline>> {
        let kept =
            self.kept.iter().find(|it| self.may_lack_fields && it.program.hash == module.hash)?;
        let outlines = kept.outlines.outdated.get_or_init(|| {
            let all = schemas_by_position(released(self.of_app(kept.app())));
            let mut found = BTreeMap::<_, (usize, BTreeSet<_>)>::new();
            for (position, schema) in read_schemas(module).chain(merged_schemas(module)) {
                let others = || all.get(&position).into_iter().flatten();
                if let Some(fuller) = others().find(|other| !covers(schema, other)) {
                    let (bytes, own_nulls) = found.entry(schema).or_default();
                    *bytes = schema.len() + fuller.len();
                    own_nulls.extend(others().flat_map(|it| names_with_own_null(it)));
                }
            }
            let outline = |(schema, (bytes, own_nulls)): (&str, _)| {
                (schema.into(), Outline::of(schema, bytes, own_nulls))
            };
            found.into_iter().map(outline).collect()
        });
        Some(outlines).filter(|it| !it.is_empty())
    }

    /// The outlines of what the migration from a shape takes, and of what it makes.
    pub fn outlines_of_migration(
        &self,
        actor_type: &str,
        map: Option<&str>,
        from: Shape,
    ) -> Option<[&Outline; 2]> {
        let module = self.converter(actor_type, map, Shape(from.0 + 1))?;
        let outlines = self.find(module.hash).ok()?.outlines.of_migrations.get_or_init(|| {
            let migrations = module.manifest.types.iter().flat_map(|it| &it.migrations);
            let outline = |schema: &String| {
                let own_nulls = names_with_own_null(schema);
                (schema.clone(), Outline::of(schema, 2 * schema.len(), own_nulls))
            };
            migrations.flat_map(|it| [&it.before_schema, &it.after_schema]).map(outline).collect()
        });
        let place = module.migrations_of(actor_type, map).nth(from.0.into())? as usize;
        let migration = &module.manifest.actor_type(actor_type)?.migrations[place];
        // That of an outdated schema knows the nulls of the fields that it lacks.
        let outdated = self.outdated_schemas(module);
        let outline = |schema| outdated.and_then(|it| it.get(schema)).or(outlines.get(schema));
        Some([outline(&migration.before_schema)?, outline(&migration.after_schema)?])
    }
}

/// False if none of these releases can lack a field. It compares only texts.
pub(super) fn may_differ<'a>(releases: impl Iterator<Item = &'a Program>) -> bool {
    let mut first = BTreeMap::new();
    let mut all = releases.flat_map(|it| read_schemas(it).chain(merged_schemas(it)));
    all.any(|(position, schema)| *first.entry(position).or_insert(schema) != schema)
}

/// Whether a module may have stored a field that none of these others has.
pub(super) fn has_own_fields<'a>(
    module: &Program,
    others: impl Iterator<Item = &'a Program>,
) -> bool {
    let all = schemas_by_position(others);
    read_schemas(module)
        .any(|(position, own)| !all.get(&position).into_iter().flatten().any(|it| covers(it, own)))
}

fn covers(schema: &str, other: &str) -> bool {
    compare(other, schema, Demand::SameOrMoreFields).next().is_none()
}

fn schemas_by_position<'a>(
    modules: impl Iterator<Item = &'a Program>,
) -> BTreeMap<Position<'a>, BTreeSet<&'a str>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (position, schema) in modules.flat_map(read_schemas) {
        all.entry(position).or_default().insert(schema);
    }
    all
}

/// The schemas by which a module's handlers read, and its migrations on their way up.
fn read_schemas(module: &Program) -> impl Iterator<Item = (Position<'_>, &str)> {
    module.manifest.types.iter().flat_map(|of| {
        places(of).flat_map(move |(map, shapes)| {
            shapes
                .into_iter()
                .enumerate()
                .map(move |(shape, schema)| ((&*of.name, map, shape), schema))
        })
    })
}

/// Those by which its migrations read a stored value that they merge.
fn merged_schemas(module: &Program) -> impl Iterator<Item = (Position<'_>, &str)> {
    module.manifest.types.iter().flat_map(|ActorType { name, migrations, .. }| {
        let mut shapes = BTreeMap::new();
        migrations.iter().map(move |migration| {
            let map = migration.map.as_deref();
            let shape = shapes.entry(map).and_modify(|it| *it += 1).or_insert(1);
            ((&**name, map, *shape), &*migration.after_schema)
        })
    })
}
