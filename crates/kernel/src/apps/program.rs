//! A module that is ready to run, and what it says of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use crank_abi::{
    Access, ActorType, Manifest, Method, MethodKind, REPORTS_TIME, Splitting, VERSION,
    split_version,
};
use crank_format_5::guest::VERSION as OLD_VERSION;
use crank_sandbox::{LoadError, Module, Sandbox};

use crate::actors::shape::Shape;
use crate::api::rules::MANIFEST_LIST_MAX;
use crate::apps::feed_guard::check_feed_guard;
use crate::apps::old_manifest;
use crate::collections::encoding::take;
use crate::guest::describe;
use crate::parts::rows;
use crate::{Fault, Hash, NAME_BYTES_MAX};

pub(crate) struct Program {
    pub hash: Hash,
    pub module: Module,
    pub manifest: Arc<Manifest>,
    pub manifest_bytes: usize,
    /// Whether it was built for format 5, and so runs through the [adapter](crate::crank::adapter).
    pub is_old: bool,
    /// Whether its handlers say when they [read the time](crank_abi::Ask::ReadTime).
    pub reports_time: bool,
    has_migrations: bool,
}

impl Program {
    /// The inner error says why no kernel would take it.
    pub fn load(sandbox: &Sandbox, wasm: &[u8]) -> Result<Result<Self, String>, Fault> {
        let is_new = |it: Self| if it.is_old { Err(other_version(OLD_VERSION)) } else { Ok(it) };
        let is_safe =
            |it: Self| it.manifest.types.iter().try_for_each(check_feed_guard).map(|()| it);
        Ok(Self::load_kept(sandbox, wasm)?.and_then(is_new).and_then(is_safe))
    }

    /// The same for a module that a kernel has already, which may be an old one.
    pub fn load_kept(sandbox: &Sandbox, wasm: &[u8]) -> Result<Result<Self, String>, Fault> {
        let module = match sandbox.load(wasm) {
            Ok(module) => module,
            Err(LoadError::Refused(why)) => return Ok(Err(why)),
            Err(LoadError::Fault(fault)) => return Err(fault.into()),
        };
        let description = describe(&module)?;
        let manifest_bytes = description.as_ref().map_or(0, Vec::len);
        let is_old = description.as_ref().is_ok_and(|it| split_version(it).0 == OLD_VERSION);
        let manifest = description
            .map_err(|failure| format!("the module failed to give its manifest: {failure}"))
            .and_then(|description| read_manifest(&description))
            .and_then(|(it, reports_time)| Ok((check_names(add_escrow_maps(it))?, reports_time)));
        Ok(manifest.map(|(manifest, reports_time)| {
            let has_migrations = manifest.types.iter().any(|it| !it.migrations.is_empty());
            let hash = Hash::of(wasm);
            let manifest = share(hash, manifest);
            Self { hash, module, manifest, manifest_bytes, is_old, reports_time, has_migrations }
        }))
    }

    #[inline]
    pub fn has_migrations(&self) -> bool {
        self.has_migrations
    }

    /// Whether its code for a type has an escrow. No other code knows of branches and holds.
    pub fn has_escrow(&self, actor_type: &str) -> bool {
        self.splitting(actor_type).is_some()
    }

    /// Whether it keeps an escrow with a library of its own, which cannot split an actor any more.
    pub fn has_old_escrow(&self) -> bool {
        self.is_old && self.manifest.types.iter().any(|it| it.escrow.is_some())
    }

    /// What it says of that escrow.
    #[inline]
    pub fn splitting(&self, actor_type: &str) -> Option<Splitting> {
        self.manifest.actor_type(actor_type)?.escrow
    }

    /// Whether it is known to mark its workflows. Modules from before transactions list them as updates.
    pub fn lists_workflows(&self) -> bool {
        let mut methods = self.manifest.types.iter().flat_map(|it| &it.methods);
        self.reports_time
            || methods.any(|it| !matches!(it.kind, MethodKind::Update | MethodKind::View))
    }

    /// Whether its code for a type uses this map.
    pub fn has_map(&self, actor_type: &str, map: &str) -> bool {
        let actor_type = self.manifest.actor_type(actor_type);
        actor_type.is_some_and(|it| it.maps.iter().any(|it| it.name == map))
    }

    /// Whether it lists this name as retired.
    pub fn retires(&self, actor_type: &str, name: &str) -> bool {
        let actor_type = self.manifest.actor_type(actor_type);
        actor_type.is_some_and(|it| it.retired.iter().any(|it| it == name))
    }

    /// The shape in which its code reads and writes a map's values or, with no map, the root value.
    #[inline]
    pub fn shape_of(&self, actor_type: &str, map: Option<&str>) -> Shape {
        match self.has_migrations {
            true => Shape(self.migrations_of(actor_type, map).count() as u8),
            false => Shape(0),
        }
    }

    /// The schema by which its code reads that place.
    pub fn schema_of(&self, actor_type: &str, map: Option<&str>) -> Option<&str> {
        let actor_type = self.manifest.actor_type(actor_type)?;
        let Some(map) = map else { return Some(&actor_type.state_schema) };
        actor_type.maps.iter().find(|it| it.name == map).map(|it| &*it.value_schema)
    }

    /// Where in its type's list each migration of that place stands.
    pub fn migrations_of(&self, actor_type: &str, map: Option<&str>) -> impl Iterator<Item = u32> {
        let all = self.manifest.actor_type(actor_type).into_iter().flat_map(|it| &it.migrations);
        (0..).zip(all).filter(move |(_, it)| it.map.as_deref() == map).map(|(place, _)| place)
    }
}

/// Each place where a type keeps values, with the schema of each shape that it has had there.
pub(super) fn places(actor_type: &ActorType) -> impl Iterator<Item = (Option<&str>, Vec<&str>)> {
    let maps = actor_type.maps.iter().map(|map| (Some(&*map.name), &*map.value_schema));
    [(None, &*actor_type.state_schema)].into_iter().chain(maps).map(|(map, latest)| {
        let migrations = actor_type.migrations.iter().filter(|it| it.map.as_deref() == map);
        (map, migrations.map(|it| &*it.before_schema).chain([latest]).collect())
    })
}

/// Gives all kernels of a process one copy of a module's manifest. Every crank reads it, and a node takes turns among many
/// kernels, so a copy for each would always be out of the cache.
fn share(module: Hash, manifest: Manifest) -> Arc<Manifest> {
    static SHARED: Mutex<BTreeMap<Hash, Weak<Manifest>>> = Mutex::new(BTreeMap::new());
    let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
    shared.retain(|_, it| it.strong_count() > 0);
    // Two simulations in one process may deploy the same token for different modules.
    shared.get(&module).and_then(Weak::upgrade).filter(|it| **it == manifest).unwrap_or_else(|| {
        let manifest = Arc::new(manifest);
        shared.insert(module, Arc::downgrade(&manifest));
        manifest
    })
}

/// Gives also whether the module reports its reads of the time.
fn read_manifest(description: &[u8]) -> Result<(Manifest, bool), String> {
    match split_version(description) {
        (VERSION, manifest) => match take(manifest) {
            Some((manifest, rest @ ([] | [REPORTS_TIME]))) => Ok((manifest, !rest.is_empty())),
            _ => Err("the module's manifest is malformed; rebuild it with the SDK".into()),
        },
        (OLD_VERSION, manifest) => old_manifest::read_manifest(manifest)
            .map(|it| (it, false))
            .ok_or_else(|| other_version(OLD_VERSION)),
        (other, _) => Err(other_version(other)),
    }
}

fn other_version(version: u8) -> String {
    format!(
        "the module's manifest is for version {version} of the guest ABI, and this build runs only \
         version {VERSION}; rebuild it with this build's SDK"
    )
}

/// The kernel keeps those maps. They are listed so that tools can show them, and so that no upgrade drops them unawares.
fn add_escrow_maps(mut manifest: Manifest) -> Manifest {
    let splitting = manifest.types.iter_mut().filter(|it| it.escrow.is_some());
    splitting.for_each(|actor_type| actor_type.maps.extend(rows::described()));
    manifest
}

fn check_names(manifest: Manifest) -> Result<Manifest, String> {
    check_lengths(&manifest)?;
    check_distinct("app", [&manifest.name])?;
    check_distinct("type", manifest.types.iter().map(|actor_type| &actor_type.name))?;
    for actor_type in &manifest.types {
        if actor_type.name.is_empty() {
            return Err("a type must have a name".into());
        }
        check_distinct("method", actor_type.methods.iter().map(|method| &method.name))?;
        check_distinct("map", actor_type.maps.iter().map(|map| &map.name))?;
        check_migrations(actor_type)?;
        if let Some(other) = actor_type.moved_by.iter().find(|it| manifest.actor_type(it).is_none())
        {
            let name = &actor_type.name;
            return Err(format!(
                "`{name}` is moved by `{other}`, which must be a type of this app"
            ));
        }
        let is_plain = |other| manifest.actor_type(other).is_some_and(|it| it.beside.is_none());
        if let Some(other) = actor_type.beside.as_deref().filter(|other| !is_plain(other)) {
            return Err(format!(
                "`{}` is placed beside `{other}`, which must be a type of this app that is not \
                 itself placed beside another",
                actor_type.name
            ));
        }
    }
    Ok(manifest)
}

/// Names are found by going through a list, for each entry of another at a deploy, and at every delivery.
fn check_lengths(manifest: &Manifest) -> Result<(), String> {
    let check = |what, count| match count > MANIFEST_LIST_MAX {
        true => Err(format!("there may be at most {MANIFEST_LIST_MAX} {what}")),
        false => Ok(()),
    };
    check("types in an app", manifest.types.len())?;
    for ActorType { methods, maps, retired, moved_by, .. } in &manifest.types {
        check("methods and views in a type", methods.len())?;
        check("maps in a type", maps.len())?;
        check("retired names in a type", retired.len())?;
        check("types that may move a type's amounts", moved_by.len())?;
        for Method { access, grants, .. } in methods {
            let callers = if let Access::Only(types) = access { types.len() } else { 0 };
            check("callers and grants of a method", callers + grants.len())?;
        }
    }
    Ok(())
}

fn check_distinct<'a>(
    what: &str,
    names: impl IntoIterator<Item = &'a String>,
) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for name in names {
        if name.is_empty() || name.len() > NAME_BYTES_MAX || name.contains('/') {
            return Err(format!(
                "each {what} needs a name of 1 to {NAME_BYTES_MAX} bytes, without `/`"
            ));
        }
        if !seen.insert(name) {
            return Err(format!("the manifest declares the {what} `{name}` twice"));
        }
    }
    Ok(())
}

fn check_migrations(actor_type: &ActorType) -> Result<(), String> {
    let ActorType { name, maps, migrations, retired, .. } = actor_type;
    if migrations.len() > usize::from(u8::MAX) {
        return Err(format!("`{name}` may have at most {} migrations", u8::MAX));
    }
    let is_known = |map: &&String| maps.iter().any(|it| it.name == **map) || retired.contains(map);
    match migrations.iter().filter_map(|it| it.map.as_ref()).find(|map| !is_known(map)) {
        Some(map) => Err(format!("a migration names `{map}`, which is no map of `{name}`")),
        None => Ok(()),
    }
}
