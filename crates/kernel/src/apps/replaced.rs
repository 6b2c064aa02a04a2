//! Whether replaced code must run a message.
//!
//! [Routes](super::route) are worked out for all the messages that a method could get. One message asks less: it has one caller
//! and one argument, and perhaps nobody waits for its result. That matters because old code writes its next timer for
//! itself, so a needless detour would never end.

use crank_abi::{Caller, Envelope, Failure, Method};

use super::fit::becomes_workflow;
use super::resolve::unknown_method;
use super::schema::{Demand, compare, takes_value};
use super::{Apps, Program, Role, Target};
use crate::api::id::ModuleTag;
use crate::api::rules::BYTE_FUEL;
use crate::messages::message::{Manner, Start};

/// For each byte of two schemas that differ.
const SCHEMA_BYTE_FUEL: u64 = 16 * BYTE_FUEL;

impl Apps {
    #[inline]
    pub fn is_active(&self, program: &Program) -> bool {
        self.kept.iter().any(|it| it.role == Role::Active && std::ptr::eq(&*it.program, program))
    }

    /// Where a message runs whose route leads to a module that is not the active one.
    #[cold]
    pub fn reroute<'a>(
        &'a self,
        routed: Target<'a>,
        (start, caller): (&Start<'_>, Option<Caller<'_>>),
        fuel: &mut u64,
    ) -> Result<Target<'a>, Failure> {
        let (Envelope { to, method, .. }, app) = (start.envelope, &*routed.program.manifest.name);
        let tag = *self.heirs.get(&start.written_for).unwrap_or(&start.written_for);
        let addressee = self.of_app(app).find(|it| ModuleTag::of(it.program.hash) == tag);
        let Some(addressee) = addressee.filter(|it| method_for(&it.program, start).is_some())
        else {
            // An operator's repair names no module. Nor does another app's call to a type that was rolled back.
            let is_foreign = matches!(start.caller, Caller::Actor(it) if self.app_of(it.actor_type) != Some(app));
            return match addressee.is_some() || is_foreign {
                true => Err(unknown_method(to.actor_type, method)),
                false => Ok(routed),
            };
        };
        let later = self.of_app(app).map(|it| &*it.program);
        let mut later =
            later.take_while(|it| addressee.career.release > 0 && it.hash != routed.program.hash);
        match later.find(|it| self.can_take(it, &addressee.program, (start, caller), fuel)) {
            Some(program) => self.resolve_for(ModuleTag::of(program.hash), caller, to, method),
            None => Ok(routed),
        }
    }

    /// Whether a module [stands in](super::fit::stands_in) for another, as far as this message goes.
    fn can_take(
        &self,
        program: &Program,
        addressee: &Program,
        (start, caller): (&Start<'_>, Option<Caller<'_>>),
        fuel: &mut u64,
    ) -> bool {
        let Some((own, wanted)) = method_for(program, start).zip(method_for(addressee, start))
        else {
            return false;
        };
        let (Envelope { to, argument, .. }, app) = (start.envelope, &program.manifest.name);
        let mut agree = |old: &str, new: &str, demand| {
            old == new || {
                *fuel += SCHEMA_BYTE_FUEL * (old.len() + new.len() + argument.len()) as u64;
                compare(old, new, demand).next().is_none()
            }
        };
        own.kind.is_view() == wanted.kind.is_view()
            && !(start.is_nested() && becomes_workflow(wanted, own))
            && (program.has_escrow(to.actor_type) || !addressee.has_escrow(to.actor_type))
            && caller.is_none_or(|caller| self.check_access(caller, app, to, own).is_ok())
            && (!matches!(start.manner, Manner::Call(_))
                || agree(&wanted.result_schema, &own.result_schema, Demand::NoWiderAndWhole))
            && (agree(&wanted.argument_schema, &own.argument_schema, Demand::NoNarrower)
                || takes_value([&wanted.argument_schema, &own.argument_schema], argument))
    }
}

fn method_for<'a>(program: &'a Program, start: &Start<'_>) -> Option<&'a Method> {
    program.manifest.actor_type(start.envelope.to.actor_type)?.method(start.envelope.method)
}
