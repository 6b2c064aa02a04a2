//! Which code lacks optional fields that another release has added without a migration.
//!
//! Such a field changes no [shape](crate::crank::lens): new code reads an old value as if the field were null, and old code
//! passes over it. So nothing marks the values that have one, and [old writes](crate::crank::old_writes) must look.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use crank_abi::ActorType;

use super::Program;
use super::program::places;
use super::schema::{Demand, Outline, differences};

/// A type, one of its maps or its root value, and one of that place's shapes.
type Position<'a> = (&'a str, Option<&'a str>, usize);

/// The outlines of those schemas of one module that lack a field, by their text. They are made when that module first writes.
#[derive(Default)]
pub(super) struct Outdated(OnceLock<BTreeMap<String, Outline>>);

impl Outdated {
    /// `releases` are all those of the module's app.
    pub fn get<'a>(
        &self,
        own: &Program,
        releases: impl Iterator<Item = &'a Program>,
    ) -> &BTreeMap<String, Outline> {
        self.0.get_or_init(|| {
            let (all, mut outlines) = (schemas_by_position(releases), BTreeMap::new());
            for (position, schema) in read_schemas(own).chain(merged_schemas(own)) {
                let mut others = all.get(&position).into_iter().flatten();
                if let Some(fuller) = others.find(|other| !covers(schema, other)) {
                    outlines
                        .insert(schema.into(), Outline::of(schema, schema.len() + fuller.len()));
                }
            }
            outlines
        })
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
    differences(other, schema, Demand::SameOrMoreFields).next().is_none()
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
