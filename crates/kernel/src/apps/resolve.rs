//! From an actor's type and a method's name to code, and whether the caller may run it.
//!
//! Apps share one space of type names, and nothing else. An actor may call another app's method only if
//! that method names the caller's app among its grants.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use crank_abi::{
    Access, ActorType, Address, Caller, Failure, FailureKind, Method, MethodKind, VatId, VatRule,
    parse_branch_id,
};

use super::program::places;
use super::recent::{Call, Resolved};
use super::route::Detours;
use super::{Apps, Program};
use crate::actors::shape::Shape;
use crate::api::id::ModuleTag;
use crate::{NAME_BYTES_MAX, Vat};

/// What never changes about an actor type, and the modules that know it.
pub(super) struct TypeEntry {
    pub app: String,
    pub vats: VatRule,
    active: Option<Arc<Program>>,
    /// For methods that the active module lacks, which messages in flight and timers may still name.
    /// The latest release comes first.
    others: Vec<Arc<Program>>,
    pub detours: Detours,
    /// For the root value and each map, the latest release that knows each shape.
    shapes: BTreeMap<Option<String>, Vec<Arc<Program>>>,
}

/// A method that a caller may run.
pub(crate) struct Target<'a> {
    pub program: &'a Arc<Program>,
    pub kind: MethodKind,
    pub vat: VatId,
}

impl TypeEntry {
    pub fn new(app: &str, vats: VatRule) -> Self {
        let (active, others, detours, shapes) = Default::default();
        Self { app: app.into(), vats, active, others, detours, shapes }
    }

    /// All that it holds, with each program as its hash.
    pub fn describe(&self) -> impl Debug {
        let Self { app, vats, active, others, detours, shapes } = self;
        let hashes = |all: &[Arc<Program>]| all.iter().map(|it| it.hash).collect::<Vec<_>>();
        let shapes: Vec<_> = shapes.iter().map(|(map, known)| (map, hashes(known))).collect();
        let detours = detours.iter().flat_map(|(tag, methods)| {
            methods.iter().map(move |(method, program)| (tag, method, program.hash))
        });
        (app, vats, hashes(active.as_slice()), hashes(others), detours.collect::<Vec<_>>(), shapes)
    }

    /// Whether a release has a map that this version of the type lacks.
    pub fn has_map_beyond(&self, version: &ActorType) -> bool {
        self.shapes.keys().flatten().any(|map| version.maps.iter().all(|it| it.name != *map))
    }

    pub fn is_released(&self) -> bool {
        self.active.is_some() || !self.others.is_empty()
    }

    pub fn add_runner(&mut self, program: &Arc<Program>, is_active: bool) {
        match is_active {
            true => self.active = Some(program.clone()),
            false => self.others.push(program.clone()),
        }
    }

    /// Says whether the program knows a shape that none added before it does.
    pub fn add_shapes(&mut self, program: &Arc<Program>, actor_type: &ActorType) -> bool {
        let mut knows_more = false;
        for (map, shapes) in places(actor_type) {
            let known = self.shapes.entry(map.map(Into::into)).or_default();
            if shapes.len() > known.len() {
                known.resize(shapes.len(), program.clone());
                knows_more = true;
            }
        }
        knows_more
    }
}

impl Apps {
    /// An actor's vat, if any installed module has its type.
    pub fn vat_of(&self, actor: Address<'_>) -> Option<VatId> {
        self.vat_rule(actor.actor_type).map(|vats| vats.vat_of(actor.id))
    }

    /// How a type is placed, if any installed module has it.
    pub fn vat_rule(&self, actor_type: &str) -> Option<VatRule> {
        let recent = self.recent_type(actor_type).map(|(_, vats)| vats);
        recent.or_else(|| self.types.get(actor_type).map(|entry| entry.vats))
    }

    /// The app that a type belongs to.
    pub fn app_of(&self, actor_type: &str) -> Option<&str> {
        self.types.get(actor_type).map(|entry| &*entry.app)
    }

    /// A vat's name, if it is in a pool or `actor` is its own.
    pub fn name_vat(&self, id: VatId, actor: Option<Address<'_>>) -> Vat {
        let own = actor.filter(|actor| self.vat_of(*actor) == Some(id));
        let own = own.map(|actor| self.types[actor.actor_type].vats.vat_name(actor));
        let pooled = || {
            let place = |(name, entry): (&String, &TypeEntry)| {
                Some(format!("{name}#{}", entry.vats.place_in_pool(id)?))
            };
            self.types.iter().find_map(place)
        };
        own.or_else(pooled).map_or_else(|| Vat::nameless(id), |name| Vat { id, name })
    }

    /// The latest module in which a type has an escrow.
    pub fn with_escrow(&self, actor_type: &str) -> Option<&Arc<Program>> {
        self.kept.iter().map(|kept| &kept.program).find(|program| program.has_escrow(actor_type))
    }

    /// A module of today's format that has a type. The kernel's own work for one of its actors goes in that module's name.
    pub fn any_with(&self, actor_type: &str) -> Option<&Arc<Program>> {
        let entry = self.types.get(actor_type)?;
        entry.active.iter().chain(&entry.others).find(|program| !program.is_old)
    }

    /// The module that new deliveries to a type start on.
    pub fn active_for(&self, actor_type: &str) -> Option<&Program> {
        self.types.get(actor_type)?.active.as_deref()
    }

    /// The module whose migration leads to a shape. It is the latest to know that shape, so that a
    /// deploy can mend a migration that fails.
    pub fn converter(&self, actor_type: &str, map: Option<&str>, to: Shape) -> Option<&Program> {
        let mut places = self.types.get(actor_type)?.shapes.iter();
        let (_, knowers) = places.find(|(place, _)| place.as_deref() == map)?;
        knowers.get(usize::from(to.0)).map(|program| &**program)
    }

    /// The last shape that a release has given a map, if any has that map.
    pub fn latest_shape(&self, actor_type: &str, map: &str) -> Option<Shape> {
        let knowers = self.types.get(actor_type)?.shapes.get(&Some(map.into()))?;
        Some(Shape((knowers.len() - 1) as u8))
    }

    /// Finds a method and checks the caller's right to it. An actor's own timer has no caller.
    pub fn resolve(
        &self,
        caller: Option<Caller<'_>>,
        actor: Address<'_>,
        name: &str,
    ) -> Result<Target<'_>, Failure> {
        self.resolve_for(ModuleTag::default(), caller, actor, name)
    }

    /// The same for a message that may have been written for another module than the active one.
    #[inline]
    pub fn resolve_for(
        &self,
        written_for: ModuleTag,
        caller: Option<Caller<'_>>,
        actor: Address<'_>,
        method: &str,
    ) -> Result<Target<'_>, Failure> {
        self.resolve_call(
            &Call { written_for, caller, actor_type: actor.actor_type, method },
            actor.id,
        )
    }

    fn resolve_call(&self, call: &Call<'_>, id: &str) -> Result<Target<'_>, Failure> {
        let suits_id = |it: &Resolved<'_>| {
            id.len() <= NAME_BYTES_MAX
                && (it.actor_type.escrow.is_some() || parse_branch_id(id).is_none())
        };
        let Resolved { program, method, vats, .. } = match self.recent_route(call).filter(suits_id)
        {
            Some(resolved) => resolved,
            None => self.resolve_anew(call, id)?,
        };
        Ok(Target { program, kind: method.kind, vat: vats.vat_of(id) })
    }

    #[inline(never)]
    fn resolve_anew(&self, call: &Call<'_>, id: &str) -> Result<Resolved<'_>, Failure> {
        let Call { written_for, caller, actor_type: type_name, method: name } = *call;
        if [type_name, id, name].iter().any(|name| name.len() > NAME_BYTES_MAX) {
            let message = format!("a type, id or method may have at most {NAME_BYTES_MAX} bytes");
            return Err(Failure::new(FailureKind::Violation, message));
        }
        let entry = self.types.get(type_name).ok_or_else(|| unknown_type(type_name))?;
        // A request names a module once it is admitted.
        let is_new =
            matches!(caller, Some(Caller::Client(_))) && written_for == ModuleTag::default();
        let others = if is_new { &[] } else { &entry.others[..] };
        let detour = self.detour(&entry.detours, written_for, name);
        let mut programs = detour.into_iter().chain(&entry.active).chain(others).peekable();
        programs.peek().ok_or_else(|| unknown_type(type_name))?;
        let resolved = programs
            .find_map(|program| {
                let actor_type = program.manifest.actor_type(type_name)?;
                Some(Resolved {
                    program,
                    actor_type,
                    method: actor_type.method(name)?,
                    vats: entry.vats,
                })
            })
            .ok_or_else(|| unknown_method(type_name, name))?;
        // Another app's task may have found the branch before a rollback, and an operator may name it in a repair.
        if parse_branch_id(id).is_some() && resolved.actor_type.escrow.is_none() {
            let message = format!(
                "{type_name}/{id} is a branch, but this version of `{type_name}.{name}` has no escrow; \
                 address the actor itself"
            );
            return Err(Failure::new(FailureKind::UnknownMethod, message));
        }
        if let Some(caller) = caller {
            self.check_access(
                caller,
                &entry.app,
                Address { actor_type: type_name, id },
                resolved.method,
            )?;
        }
        self.remember(call, &resolved);
        Ok(resolved)
    }

    /// Fails unless a caller may run a method of one of an app's actors.
    pub fn check_access(
        &self,
        caller: Caller<'_>,
        app: &str,
        actor: Address<'_>,
        method: &Method,
    ) -> Result<(), Failure> {
        let Some(why) = self.objection(caller, app, method) else { return Ok(()) };
        let message = format!("`{}.{}` {why}", actor.actor_type, method.name);
        Err(Failure::new(FailureKind::Forbidden, message))
    }

    fn objection(&self, caller: Caller<'_>, app: &str, method: &Method) -> Option<String> {
        let from = match (caller, &method.access) {
            (Caller::Client(_), Access::Public) => return None,
            (Caller::Client(_), _) => return Some("is not public".to_owned()),
            (Caller::Actor(caller), _) => caller.actor_type,
        };
        match (self.types.get(from).map(|entry| &entry.app), &method.access) {
            (Some(own), Access::Public | Access::Internal) if own == app => None,
            (Some(own), Access::Only(types)) if own == app && types.iter().any(|it| it == from) => {
                None
            }
            (Some(other), _) if method.grants.contains(other) => None,
            (Some(other), _) if other != app => Some(format!(
                "may not be called by a `{from}`: it has no grant for the app `{other}`"
            )),
            _ => Some(format!("may not be called by a `{from}`")),
        }
    }
}

pub(crate) fn unknown_type(name: &str) -> Failure {
    Failure::new(FailureKind::UnknownType, format!("no deployed app has the actor type `{name}`"))
}

pub(super) fn unknown_method(actor_type: &str, name: &str) -> Failure {
    let message = format!("`{actor_type}` has no method or view `{name}`");
    Failure::new(FailureKind::UnknownMethod, message)
}
