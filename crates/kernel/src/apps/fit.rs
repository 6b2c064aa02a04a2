//! Whether a module may take over from those before it.
//!
//! *State* must have the shape that it had, or a migration from that shape. Only [optional fields](super::added_fields) may
//! be added, and not to a shape that a release already migrates from, since its `up` would drop them.
//!
//! A *method* must take all that it took, and ignore none of it, and return nothing that it did not, since clients
//! go on as they were. What actors have in flight is [routed](super::route) to a module that can stand in for theirs.

use std::collections::BTreeMap;

use crank_abi::{Access, ActorType, Manifest, Method, MethodKind};

use super::program::places;
use super::schema::{Demand, compare};
use super::{Apps, Program, Role};
use crate::{Code, Problem};

/// A refusal lists this many differences.
const SHOWN_MAX: usize = 20;

impl Apps {
    pub(super) fn check_fit(&self, program: &Program) -> Result<(), Problem> {
        let new = &program.manifest;
        self.check_types(new).map_err(|why| Problem::new(Code::BadModule, why))?;
        if program.has_old_escrow() {
            let detail = "this version has an escrow and was built before `crank upgrade`, so it \
                          cannot be active again; rebuild it with this build's SDK, and deploy that";
            return Err(Problem::new(Code::BadModule, detail));
        }
        let role = self.find(program.hash).map(|kept| kept.role);
        if let Ok(Role::Active | Role::Previous) = role {
            // What came after it was checked against it, and is kept for the messages that it cannot run.
            return Ok(());
        }
        let mut found = Vec::new();
        new.types.iter().for_each(|actor_type| compare_migrations(actor_type, &mut found));
        if !found.is_empty() {
            let heading = "a migration's result is not the shape that is read after it:";
            return Err(refusal(heading.into(), &found));
        }
        for kept in self.of_app(&new.name).filter(|kept| kept.career.release > 0) {
            let old = &*kept.program.manifest;
            for was in &old.types {
                let is = new.actor_type(&was.name);
                is.inspect(|is| compare_state(was, is, &mut found));
                is.inspect(|is| self.compare_retired_methods(was, is, &mut found));
                if kept.role == Role::Active {
                    compare_interface(&kept.program, was, is, &mut found);
                    is.inspect(|is| compare_constructors(&kept.program, was, is, &mut found));
                    is.inspect(|is| self.compare_retired_maps(was, is, &mut found));
                }
            }
            if !found.is_empty() {
                let is_active = kept.role == Role::Active;
                let why = if is_active { "is active" } else { "may have left state behind" };
                let Manifest { name, version, .. } = old;
                let heading = format!("the module does not fit {name} {version}, which {why}:");
                return Err(refusal(heading, &found));
            }
        }
        Ok(())
    }

    /// Code that neither has nor retires a map counts as [older](super::old_writes) than that map.
    fn compare_retired_maps(&self, was: &ActorType, is: &ActorType, found: &mut Vec<String>) {
        for map in was.retired.iter().filter(|it| self.latest_shape(&is.name, it).is_some()) {
            if !is.retired.contains(map) && is.maps.iter().all(|it| it.name != *map) {
                found.push(format!("{} map `{map}` may still have rows; keep it retired", is.name));
            }
        }
    }

    /// `retired` does not say what a name was, so that code would take a new map for one that it may destroy.
    fn compare_retired_methods(&self, was: &ActorType, is: &ActorType, found: &mut Vec<String>) {
        let of = &is.name;
        for map in is.maps.iter().map(|it| &it.name).filter(|it| was.retired.contains(it)) {
            if self.latest_shape(of, map).is_none() {
                found.push(format!("{of} map `{map}` has the name of a retired method; rename it"));
            }
        }
    }

    /// A type's app and vats are fixed by the first release that declares it, because its actors'
    /// state and the messages on their way to them are placed by those.
    fn check_types(&self, manifest: &Manifest) -> Result<(), String> {
        for actor_type @ ActorType { name, .. } in &manifest.types {
            match self.types.get(name).filter(|entry| entry.is_released()) {
                Some(entry) if entry.app != manifest.name => {
                    let owner = &entry.app;
                    return Err(format!(
                        "the type `{name}` belongs to the app `{owner}`; rename it"
                    ));
                }
                Some(entry) if entry.vats != manifest.vat_rule(actor_type) => {
                    return Err(format!(
                        "the type `{name}` was deployed with other `vats` or another `beside`; \
                         that would strand its actors, so keep the mapping or use a new type"
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Whether a message that was written for one method may run on another. That one must admit the same callers, read
/// the whole argument, and give a result that they can read, with every field that they know. A workflow stands in only
/// for a workflow, since no transaction can call it.
///
/// It is transitive, which lets a module's heir answer for it.
pub(super) fn stands_in(method: &Method, wanted: &Method) -> bool {
    let admits = match (&method.access, &wanted.access) {
        (Access::Only(types), Access::Only(wanted)) => wanted.iter().all(|it| types.contains(it)),
        (access, _) => !matches!(access, Access::Only(_)),
    };
    let agree = |old, new, demand| compare(old, new, demand).next().is_none();
    method.kind.is_view() == wanted.kind.is_view()
        && !becomes_workflow(wanted, method)
        && admits
        && wanted.grants.iter().all(|app| method.grants.contains(app))
        && agree(&wanted.argument_schema, &method.argument_schema, Demand::NoNarrower)
        && agree(&wanted.result_schema, &method.result_schema, Demand::NoWiderAndWhole)
}

pub(super) fn becomes_workflow(old: &Method, new: &Method) -> bool {
    old.kind != MethodKind::Workflow && new.kind == MethodKind::Workflow
}

fn name_place(of: &ActorType, map: Option<&str>) -> String {
    format!("{} {}", of.name, map.map_or("state".into(), |map| format!("map `{map}`")))
}

/// Each migration must make what the next one takes, and the last what the code reads.
fn compare_migrations(actor_type: &ActorType, found: &mut Vec<String>) {
    for (map, shapes) in places(actor_type) {
        let migrations = actor_type.migrations.iter().filter(|it| it.map.as_deref() == map);
        for (number, migration) in (1..).zip(migrations) {
            let place = format!("{}, after its migration {number}", name_place(actor_type, map));
            let unlike = compare(&migration.after_schema, shapes[number], Demand::SameOrMoreFields);
            found.extend(unlike.map(|it| format!("{place}{it}")));
        }
    }
}

fn compare_state(was: &ActorType, is: &ActorType, found: &mut Vec<String>) {
    let mut old_places: BTreeMap<_, _> = places(was).collect();
    for (map, new_shapes) in places(is) {
        let Some(old_shapes) = old_places.remove(&map) else { continue };
        let place = name_place(is, map);
        let (last, before) = (new_shapes.len() - 1, found.len());
        let old_last = old_shapes.len() - 1;
        for (shape, (old, new)) in old_shapes.into_iter().zip(new_shapes).enumerate() {
            let place = match shape == last {
                true => place.clone(),
                false => format!("{place}, as its migration {} takes it", shape + 1),
            };
            let demand = if shape == old_last { Demand::SameOrMoreFields } else { Demand::Same };
            found.extend(compare(old, new, demand).map(|it| format!("{place}{it}")));
            if shape == last && found.len() > before {
                found.push(format!("{place} needs a migration from the shape that is deployed"));
            }
        }
    }
    let old_maps: BTreeMap<_, _> = was.maps.iter().map(|map| (&map.name, map)).collect();
    for map in &is.maps {
        let Some(old) = old_maps.get(&map.name) else { continue };
        let keys = compare(&old.key_schema, &map.key_schema, Demand::Same);
        let (of, map) = (&is.name, &map.name);
        found
            .extend(keys.map(|it| format!("{of} map `{map}` keys{it}; other keys need a new map")));
    }
}

/// An actor that has only amounts has no stored fields, so code with a constructor takes it for absent. A rollback is not
/// checked, so a constructor cannot be removed either.
fn compare_constructors(old: &Program, was: &ActorType, is: &ActorType, found: &mut Vec<String>) {
    // Format 5 did not list constructors.
    let Some((before, after)) = was.escrow.zip(is.escrow).filter(|_| !old.is_old) else { return };
    if before.has_constructor != after.has_constructor {
        let change = if after.has_constructor { "gains a" } else { "loses its" };
        found.push(format!(
            "{} has an escrow and {change} constructor, but an actor that has only amounts does \
             not exist for a version with one; keep it as it was, or use a new type",
            is.name
        ));
    }
}

fn compare_interface(
    active: &Program,
    was: &ActorType,
    is: Option<&ActorType>,
    found: &mut Vec<String>,
) {
    let of = &was.name;
    let Some(is) = is else {
        return found
            .push(format!("the type `{of}` is gone; keep it, with all that it had retired"));
    };
    let gone = |what, name: &String| {
        let advice = "if nothing needs it, list it as retired";
        (!is.retired.contains(name)).then(|| format!("{of} {what} `{name}` is gone; {advice}"))
    };
    let lost_maps = was.maps.iter().filter(|old| is.maps.iter().all(|map| map.name != old.name));
    found.extend(lost_maps.filter_map(|map| gone("map", &map.name)));
    for old @ Method { name, .. } in &was.methods {
        let Some(new) = is.method(name) else {
            found.extend(gone("method", name));
            continue;
        };
        if old.kind.is_view() != new.kind.is_view() {
            found.push(format!("{of}.{name} was a {:?}, and is now a {:?}", old.kind, new.kind));
        }
        if !old.grants.is_empty() && becomes_workflow(old, new) && active.lists_workflows() {
            let advice = "other apps' transactions could no longer call it; add the workflow under a new name";
            found.push(format!("{of}.{name} is now a workflow, so {advice}"));
        }
        let argument = compare(&old.argument_schema, &new.argument_schema, Demand::NoNarrower);
        found.extend(argument.map(|it| format!("{of}.{name} argument{it}")));
        let result = compare(&old.result_schema, &new.result_schema, Demand::NoWider);
        found.extend(result.map(|it| format!("{of}.{name} result{it}")));
    }
}

fn refusal(mut detail: String, found: &[String]) -> Problem {
    found.iter().take(SHOWN_MAX).for_each(|difference| detail += &format!("\n  {difference}"));
    if found.len() > SHOWN_MAX {
        detail += &format!("\n  and {} more", found.len() - SHOWN_MAX);
    }
    Problem::new(Code::Incompatible, detail)
}

/// The lists are far longer than a manifest's may be, so that this would never end if each map cost a search.
#[test]
fn types_with_many_maps_and_migrations_are_compared_in_one_pass() {
    use crank_abi::{Map, Migration, Vats};

    let schema = || "true".to_owned();
    let map = |at| Map { name: format!("{at:05}"), key_schema: schema(), value_schema: schema() };
    let migration =
        Migration { map: Some("00000".into()), before_schema: schema(), after_schema: schema() };
    let of = ActorType {
        name: "wide".into(),
        docs: String::new(),
        vats: Vats::OneEach,
        beside: None,
        escrow: None,
        moved_by: Vec::new(),
        state_schema: schema(),
        methods: Vec::new(),
        maps: (0..50_000).map(map).collect(),
        migrations: vec![migration; 255],
        retired: Vec::new(),
    };
    let mut found = Vec::new();
    compare_state(&of, &of, &mut found);
    assert_eq!(found, [""; 0]);
}
