//! Deployed code, and who may call it.
//!
//! A deploy has two steps. *Install* checks a module and keeps it; *activate* starts new deliveries
//! on it. Kernels activate at different moments, so a message may name a type or method that only
//! an installed module has yet. It is run on that module. Clients see active modules alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crank_abi::{
    Access, ActorType, Address, Caller, Failure, FailureKind, Manifest, MethodKind, VatId, Vats,
};
use crank_sandbox::{LoadError, Module, Sandbox};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::encoding::decode;
use crate::reader::describe;
use crate::stored::Stored;
use crate::table::Table;
use crate::{App, Code, Fault, Hash, MODULE_BYTES_MAX, NAME_BYTES_MAX, Problem, Vat};

/// A module that is ready to run.
pub(crate) struct Program {
    pub hash: Hash,
    pub module: Module,
    manifest: Manifest,
    /// Its place in the order of installs.
    order: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Installed {
    order: u64,
    wasm: Stored,
}

/// What never changes about an actor type, and the modules that can run it now.
struct TypeEntry {
    app: String,
    vats: Vats,
    active: Option<Arc<Program>>,
    /// Installed since the app's active module, newest first.
    pending: Vec<Arc<Program>>,
}

/// A method that a caller may run.
pub(crate) struct Target<'a> {
    pub program: &'a Arc<Program>,
    pub kind: MethodKind,
    pub vat: VatId,
}

pub(crate) struct Apps {
    sandbox: Sandbox,
    installed: Table<Hash, Installed>,
    active: Table<String, Hash>,
    /// Derived from `installed`.
    programs: BTreeMap<Hash, Arc<Program>>,
    /// Derived from `programs` and `active`.
    types: BTreeMap<String, TypeEntry>,
}

impl Apps {
    pub fn restore(sandbox: Sandbox, saved: &mut Saved) -> Result<Self, Fault> {
        let installed = Table::<Hash, Installed>::restore(Section::Modules, saved)?;
        let mut programs = BTreeMap::new();
        for (hash, Installed { order, wasm }) in installed.range(..) {
            let program = Program::load(&sandbox, wasm.read()?, *order)?;
            let damaged = |why| Fault::Damaged(format!("module {hash} no longer loads: {why}"));
            programs.insert(*hash, Arc::new(program.map_err(damaged)?));
        }
        let active = Table::<String, Hash>::restore(Section::ActiveApps, saved)?;
        if active.range(..).any(|(_, hash)| !programs.contains_key(hash)) {
            return Err(Fault::Damaged("an active module is not installed".into()));
        }
        let mut apps = Self { sandbox, installed, active, programs, types: BTreeMap::new() };
        apps.index_types();
        Ok(apps)
    }

    pub fn install(&mut self, wasm: &[u8]) -> Result<Result<(), Problem>, Fault> {
        if wasm.len() > MODULE_BYTES_MAX {
            let detail = format!("a module may have at most {MODULE_BYTES_MAX} bytes");
            return Ok(Err(Problem::new(Code::TooLarge, detail)));
        }
        if self.programs.contains_key(&Hash::of(wasm)) {
            return Ok(Ok(()));
        }
        let order = self.programs.len() as u64;
        let program = Program::load(&self.sandbox, wasm, order)?
            .and_then(|program| self.check_fit(&program.manifest).map(|()| program));
        Ok(program.map_err(|why| Problem::new(Code::BadModule, why)).map(|program| {
            self.installed.insert(program.hash, Installed { order, wasm: Stored::new(wasm) });
            self.programs.insert(program.hash, Arc::new(program));
            self.index_types();
        }))
    }

    pub fn activate(&mut self, hash: Hash) -> Result<(), Problem> {
        let program = self.programs.get(&hash).ok_or_else(|| {
            Problem::new(
                Code::BadModule,
                format!("module {hash} is not installed; install it first"),
            )
        })?;
        self.active.insert(program.manifest.name.clone(), hash);
        self.index_types();
        Ok(())
    }

    /// The module that a task is pinned to.
    pub fn program(&self, hash: Hash) -> Result<&Arc<Program>, Fault> {
        let missing = || Fault::Damaged(format!("a task's module {hash} is not installed"));
        self.programs.get(&hash).ok_or_else(missing)
    }

    /// An actor's vat, if any installed module has its type.
    pub fn vat_of(&self, actor: Address<'_>) -> Option<VatId> {
        self.types.get(actor.actor_type).map(|entry| entry.vats.vat_of(actor))
    }

    /// A vat's name, if it is in a pool or `actor` is its own.
    pub fn name_vat(&self, id: VatId, actor: Option<Address<'_>>) -> Vat {
        let own = actor.filter(|actor| self.vat_of(*actor) == Some(id));
        let own = own.map(|actor| self.types[actor.actor_type].vats.vat_name(actor));
        let pooled = || {
            let place = |(name, entry): (&String, &TypeEntry)| {
                Some(format!("{name}#{}", entry.vats.place_in_pool(name, id)?))
            };
            self.types.iter().find_map(place)
        };
        own.or_else(pooled).map_or_else(|| Vat::nameless(id), |name| Vat { id, name })
    }

    /// Finds a method and checks the caller's right to it. An actor's own timer has no caller.
    pub fn resolve(
        &self,
        caller: Option<Caller<'_>>,
        actor: Address<'_>,
        name: &str,
    ) -> Result<Target<'_>, Failure> {
        let actor_type = actor.actor_type;
        if [actor_type, actor.id, name].iter().any(|name| name.len() > NAME_BYTES_MAX) {
            let message = format!("a type, id or method may have at most {NAME_BYTES_MAX} bytes");
            return Err(Failure::new(FailureKind::Violation, message));
        }
        let entry = self.types.get(actor_type).ok_or_else(|| unknown_type(actor_type))?;
        let pending = if let Some(Caller::Client(_)) = caller { &[] } else { &entry.pending[..] };
        let mut programs = entry.active.iter().chain(pending).peekable();
        programs.peek().ok_or_else(|| unknown_type(actor_type))?;
        let (program, method) = programs
            .find_map(|program| {
                Some((program, program.manifest.actor_type(actor_type)?.method(name)?))
            })
            .ok_or_else(|| {
                let message = format!("`{actor_type}` has no method or view `{name}`");
                Failure::new(FailureKind::UnknownMethod, message)
            })?;

        let forbidden = match (caller, &method.access) {
            (None, _) | (Some(Caller::Client(_)), Access::Public) => None,
            (Some(Caller::Client(_)), _) => Some("is not public".to_owned()),
            (Some(Caller::Actor(Address { actor_type: from, .. })), access) => {
                let same_app = self.types.get(from).is_some_and(|other| other.app == entry.app);
                let listed = !matches!(access, Access::Only(types) if !types.iter().any(|name| name == from));
                let granted = |other: &TypeEntry| method.grants.contains(&other.app);
                (!(self.types.get(from).is_some_and(granted) || same_app && listed))
                    .then(|| format!("may not be called by a `{from}`"))
            }
        };
        match forbidden {
            Some(why) => {
                Err(Failure::new(FailureKind::Forbidden, format!("`{actor_type}.{name}` {why}")))
            }
            None => Ok(Target { program, kind: method.kind, vat: entry.vats.vat_of(actor) }),
        }
    }

    pub fn active(&self) -> Vec<App> {
        let app = |module| App { module, manifest: self.programs[&module].manifest.clone() };
        self.active.range(..).map(|(_, hash)| app(*hash)).collect()
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.installed.scrub(budget, |installed| installed.wasm.check())
    }

    /// A type's app and vats are fixed by the first module that declares it, because its actors'
    /// state and the messages on their way to them are placed by those.
    fn check_fit(&self, manifest: &Manifest) -> Result<(), String> {
        for ActorType { name, vats, .. } in &manifest.types {
            match self.types.get(name) {
                Some(entry) if entry.app != manifest.name => {
                    let owner = &entry.app;
                    return Err(format!(
                        "the type `{name}` belongs to the app `{owner}`; rename it"
                    ));
                }
                Some(entry) if entry.vats != *vats => {
                    return Err(format!(
                        "the type `{name}` was deployed with vats {:?}, and now asks for {vats:?}; \
                         that would strand its actors, so keep the mapping or use a new type",
                        entry.vats
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn index_types(&mut self) {
        let mut programs: Vec<_> = self.programs.values().collect();
        programs.sort_by_key(|program| std::cmp::Reverse(program.order));
        self.types.clear();
        for program in programs {
            let app = &program.manifest.name;
            let active = self.active.get(app).map(|hash| self.programs[hash].order);
            for ActorType { name, vats, .. } in &program.manifest.types {
                let entry = self.types.entry(name.clone()).or_insert_with(|| TypeEntry {
                    app: app.clone(),
                    vats: *vats,
                    active: None,
                    pending: Vec::new(),
                });
                if active == Some(program.order) {
                    entry.active = Some(program.clone());
                } else if active < Some(program.order) {
                    entry.pending.push(program.clone());
                }
            }
        }
    }
}

impl Program {
    fn load(sandbox: &Sandbox, wasm: &[u8], order: u64) -> Result<Result<Self, String>, Fault> {
        let module = match sandbox.load(wasm) {
            Ok(module) => module,
            Err(LoadError::Refused(why)) => return Ok(Err(why)),
            Err(LoadError::Fault(fault)) => return Err(fault.into()),
        };
        let manifest = describe(&module)?
            .map_err(|failure| format!("the module failed to give its manifest: {failure}"))
            .and_then(|bytes| {
                decode(&bytes)
                    .ok_or("the module's manifest is malformed; rebuild it with the SDK".into())
            })
            .and_then(check_names);
        Ok(manifest.map(|manifest| Self { hash: Hash::of(wasm), module, manifest, order }))
    }
}

pub(crate) fn unknown_type(name: &str) -> Failure {
    Failure::new(FailureKind::UnknownType, format!("no deployed app has the actor type `{name}`"))
}

fn check_names(manifest: Manifest) -> Result<Manifest, String> {
    check_distinct("app", [&manifest.name])?;
    check_distinct("type", manifest.types.iter().map(|actor_type| &actor_type.name))?;
    for actor_type in &manifest.types {
        check_distinct("method", actor_type.methods.iter().map(|method| &method.name))?;
    }
    Ok(manifest)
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

impl Part for Apps {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.installed.checkpoint(delta);
        self.active.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.installed.list(listing);
        self.active.list(listing);
    }
}
