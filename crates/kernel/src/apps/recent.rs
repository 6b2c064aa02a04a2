//! The methods that were resolved lately, as places in their manifests. Most deliveries find theirs here.
//!
//! It holds no names of its own: they are compared with the manifest's, which all kernels of a process share. It changes no result.

use std::cell::Cell;
use std::sync::Arc;

use crank_abi::{ActorType, Caller, Method, VatRule};

use super::{Apps, Program};
use crate::api::id::ModuleTag;
use crate::collections::name::are_equal;

const ROUTES: usize = 8;

/// Invariant: it is emptied whenever the modules or their releases change.
#[derive(Default)]
pub(super) struct RecentRoutes {
    routes: [Cell<Option<Route>>; ROUTES],
    /// The one that is replaced next.
    oldest: Cell<u8>,
}

/// A method that callers of one kind may run.
#[derive(Clone, Copy)]
struct Route {
    written_for: ModuleTag,
    caller: CallerKind,
    /// Places in `Apps::kept`, and in that module's manifest.
    program: u32,
    actor_type: u16,
    method: u16,
    /// The length of the method's name, which tells most routes apart.
    method_bytes: u8,
    vats: VatRule,
}

#[derive(Clone, Copy)]
enum CallerKind {
    Timer,
    Client,
    /// A type of the same module.
    Actor(u16),
}

/// All that decides which code a message runs, and whether it may.
#[derive(Clone, Copy)]
pub(super) struct Call<'a> {
    pub written_for: ModuleTag,
    pub caller: Option<Caller<'a>>,
    pub actor_type: &'a str,
    pub method: &'a str,
}

pub(super) struct Resolved<'a> {
    pub program: &'a Arc<Program>,
    pub actor_type: &'a ActorType,
    pub method: &'a Method,
    pub vats: VatRule,
}

impl Apps {
    #[inline(always)]
    pub(super) fn recent_route(&self, call: &Call<'_>) -> Option<Resolved<'_>> {
        for route in self.routes() {
            if usize::from(route.method_bytes) != call.method.len()
                || route.written_for != call.written_for
            {
                continue;
            }
            let program = &self.kept[route.program as usize].program;
            let type_at = |place: u16| &program.manifest.types[usize::from(place)];
            let is_callers = match (route.caller, call.caller) {
                (CallerKind::Timer, None) | (CallerKind::Client, Some(Caller::Client(_))) => true,
                (CallerKind::Actor(place), Some(Caller::Actor(it))) => {
                    is(&type_at(place).name, it.actor_type)
                }
                _ => false,
            };
            let actor_type = type_at(route.actor_type);
            let method = &actor_type.methods[usize::from(route.method)];
            if is_callers && is(&method.name, call.method) && is(&actor_type.name, call.actor_type)
            {
                return Some(Resolved { program, actor_type, method, vats: route.vats });
            }
        }
        None
    }

    /// Some version of a type that has been delivered to lately, and how it is placed.
    pub fn recent_type(&self, name: &str) -> Option<(&ActorType, VatRule)> {
        self.routes().find_map(|route| {
            let types = &self.kept[route.program as usize].program.manifest.types;
            let actor_type = &types[usize::from(route.actor_type)];
            is(&actor_type.name, name).then_some((actor_type, route.vats))
        })
    }

    /// Remembers a call that is allowed, unless it comes from a type that the module does not have.
    pub(super) fn remember(&self, call: &Call<'_>, to: &Resolved<'_>) -> Option<()> {
        let place_of =
            |name| to.program.manifest.types.iter().position(|it| it.name == name)?.try_into().ok();
        let route = Route {
            written_for: call.written_for,
            caller: match call.caller {
                None => CallerKind::Timer,
                Some(Caller::Client(_)) => CallerKind::Client,
                Some(Caller::Actor(caller)) => CallerKind::Actor(place_of(caller.actor_type)?),
            },
            program: self.kept.iter().position(|it| it.program.hash == to.program.hash)? as u32,
            actor_type: place_of(call.actor_type)?,
            method: to
                .actor_type
                .methods
                .iter()
                .position(|it| it.name == call.method)?
                .try_into()
                .ok()?,
            method_bytes: call.method.len().try_into().ok()?,
            vats: to.vats,
        };
        let RecentRoutes { routes, oldest } = &self.recent;
        routes[usize::from(oldest.replace((oldest.get() + 1) % ROUTES as u8))].set(Some(route));
        Some(())
    }

    #[inline(always)]
    fn routes(&self) -> impl Iterator<Item = Route> {
        self.recent.routes.iter().map_while(Cell::get)
    }
}

#[inline(always)]
fn is(known: &str, name: &str) -> bool {
    are_equal(known.as_bytes(), name.as_bytes())
}
