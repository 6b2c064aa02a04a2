//! The old modules, which all stay for as long as anything needs them, and the release of the rebuilt ones.

use bytes::Bytes;
use crank_abi::Envelope;
use crank_format_5::{self as old, section};

use super::message::MessageConverter;
use super::records::OldRecords;
use super::values::save;
use super::{Obstacle, Obstacles};
use crate::api::id::ModuleTag;
use crate::api::objection::Objection;
use crate::apps::{Apps, Program};
use crate::checkpoint::{Saved, Section};
use crate::state::State;
use crate::{Fault, Hash, Release, Sandbox};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    sandbox: &Sandbox,
    rebuilt: &[Bytes],
    obstacles: &mut Obstacles,
) -> Result<MessageConverter, Fault> {
    let saved = &mut Saved::default();
    for (hash, file) in records.sorted::<_, &serde_bytes::Bytes>(section::MODULES)? {
        save(saved, Section::Modules, &Hash(hash), &file);
    }
    for (hash, career) in records.sorted::<_, old::state::Career>(section::CAREERS)? {
        save(saved, Section::Careers, &Hash(hash), &career);
    }
    for (dropped, heir) in records.sorted(section::HEIRS)? {
        save(saved, Section::Heirs, &ModuleTag(dropped), &ModuleTag(heir));
    }
    state.apps = Apps::restore(sandbox.clone(), state.head.rules()?, saved)?;
    let types = state.apps.programs().flat_map(|program| &program.manifest.types);
    let escrow_types = types.filter(|it| it.escrow.is_some()).map(|it| it.name.clone()).collect();

    let pending = records.sorted::<String, old::admin::Release>(section::PENDING_RELEASES)?;
    obstacles.extend(pending.into_keys().map(|app| Obstacle::DeployUnderWay { app }));
    for (number, wasm) in (1..).zip(rebuilt) {
        match release(state, sandbox, wasm) {
            Ok(()) => {}
            Err(Objection::Problem(it)) => {
                _ = obstacles.insert(Obstacle::UnfitModule { number, why: it.detail })
            }
            Err(Objection::Fault(fault)) => return Err(fault),
        }
    }
    let lacking = old_active(&state.apps).filter(|program| program.has_old_escrow());
    obstacles
        .extend(lacking.map(|it| Obstacle::NeedsRebuiltModule { app: it.manifest.name.clone() }));
    Ok(MessageConverter::new(escrow_types))
}

/// Every kernel makes the same release, so none is announced.
fn release(state: &mut State, sandbox: &Sandbox, wasm: &[u8]) -> Result<(), Objection> {
    // To install an old module that is kept would pass for a rollback.
    let program = Program::load(sandbox, wasm)?
        .map_err(|why| crate::Problem::new(crate::Code::BadModule, why))?;
    state.apps.install(wasm, state.head.time)?;
    let release = state.apps.next_release(program.hash)?;
    // An app's first release was not announced either, so this kernel may have missed it.
    state.apps.release(Release { number: release.number.max(2), ..release }, state.head.time)?;
    Ok(())
}

/// The active modules that were built for format 5.
pub(super) fn old_active(apps: &Apps) -> impl Iterator<Item = &Program> {
    let releases = apps.releases();
    apps.programs()
        .filter(move |it| it.is_old && releases.iter().any(|(_, active)| active.module == it.hash))
}

/// Whether a type's app had an escrow.
pub(super) fn app_had_escrow(apps: &Apps, actor_type: &str) -> bool {
    apps.programs().any(|it| it.has_old_escrow() && it.manifest.actor_type(actor_type).is_some())
}

/// Objects to a call that only an old module's code for a type with an escrow could run. That code cannot work with branches.
pub(super) fn check_route(
    apps: &Apps,
    written_for: ModuleTag,
    Envelope { to, method, .. }: Envelope<'_>,
) -> Option<Obstacle> {
    // If the active module is old too, that is the obstacle.
    apps.active_for(to.actor_type).filter(|active| !active.has_old_escrow())?;
    let program = apps.resolve_for(written_for, None, to, method).ok()?.program;
    (program.is_old && program.has_escrow(to.actor_type)).then(|| Obstacle::MethodHasChanged {
        actor_type: to.actor_type.into(),
        method: method.into(),
    })
}
