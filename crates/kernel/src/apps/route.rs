//! Which module runs a message that was written for another.
//!
//! A message, a timer, an undo or a dead letter can wait for any length of time, on any kernel, while its app is
//! upgraded and rolled back. So each names the module that it was *written for*. It runs on the latest release
//! whose method [can stand in](super::fit::stands_in) for that module's. That is usually the active one, and at
//! worst the module itself. Code without an escrow cannot stand in for code with one: it would take a branch for an actor,
//! and keep elsewhere what the sender has put in the escrow.
//!
//! A module that this kernel has not released runs only the messages that name it. Those show that another kernel has
//! released it, since an app's first release is not announced.
//!
//! No kernel knows what the others still have in flight. So a module is dropped only once a later release can
//! stand in for all its methods. That release is its *heir*, and takes over the messages that name it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crank_abi::{Address, Manifest, Method};

use super::fit::stands_in;
use super::{Apps, Career, Kept, Program, Role};
use crate::api::id::ModuleTag;
use crate::api::rules::{HEIRLESS_BYTES_MAX, MANIFEST_BYTES_LEAST};
use crate::{Code, Hash, Problem};

/// By the module that a message was written for and its method: the module that must run it, where that is not
/// the latest release to have the method.
pub(super) type Detours = BTreeMap<ModuleTag, BTreeMap<String, Arc<Program>>>;

impl Apps {
    /// What a message from a module's code is written for. To another app, that is the module now active.
    pub fn addressee<'a>(&'a self, sender: &'a Program, to: Address<'_>) -> Option<&'a Program> {
        match sender.manifest.actor_type(to.actor_type) {
            Some(_) => Some(sender),
            None => self.active_for(to.actor_type),
        }
    }

    /// That module, as the message names it.
    pub fn written_for(&self, sender: &Program, to: Address<'_>) -> ModuleTag {
        self.addressee(sender, to).map(|it| ModuleTag::of(it.hash)).unwrap_or_default()
    }

    /// Whether this kernel has ever had a module. If not, it cannot tell what a message for that module means.
    pub fn has_had(&self, tag: ModuleTag) -> bool {
        self.kept.iter().any(|kept| ModuleTag::of(kept.program.hash) == tag)
            || tag == ModuleTag::default()
            || self.heirs.contains(&tag)
    }

    /// A message that names a module shows that it was released. If this kernel has missed that and has taken a later
    /// release, it counts the module as the app's earliest. So the state that it writes can still be converted.
    pub fn infer_release(&mut self, tag: ModuleTag) {
        let is_named =
            |kept: &&Kept| kept.career.release == 0 && ModuleTag::of(kept.program.hash) == tag;
        if let Some(kept) = self.kept.iter().find(is_named)
            && !self.heirs.contains(&tag)
            && self.of_app(kept.app()).any(|it| it.career.release > 1)
        {
            self.careers.insert(kept.program.hash, Career { release: 1, ..kept.career });
            self.derive();
        }
    }

    /// The module that must run a message, if that is not the latest to have its method.
    pub(super) fn detour<'a>(
        &self,
        detours: &'a Detours,
        written_for: ModuleTag,
        method: &str,
    ) -> Option<&'a Arc<Program>> {
        if detours.is_empty() {
            return None;
        }
        detours.get(self.heirs.get(&written_for).unwrap_or(&written_for))?.get(method)
    }

    /// Hands the messages of a module that is being dropped to its heir, with those that it had inherited.
    pub(super) fn bequeath(&mut self, dropped: &Kept) {
        // One that was never released here may have been elsewhere, and its successors checked against it there.
        let active = self.of_app(dropped.app()).next().map(|it| ModuleTag::of(it.program.hash));
        let Some(heir) = dropped.heir.or(active) else { return };
        let tag = ModuleTag::of(dropped.program.hash);
        let inherited = self.heirs.range(..).filter(|(_, owner)| **owner == tag);
        for tag in inherited.map(|(tag, _)| *tag).chain([tag]).collect::<Vec<_>>() {
            self.heirs.insert(tag, heir);
        }
    }

    /// Works out each module's heir, and the detours of its messages.
    pub(super) fn derive_routes(&mut self) {
        let kept_now: BTreeSet<_> = self.kept.iter().map(|kept| kept.program.hash).collect();
        for place in 0..self.kept.len() {
            let (later, rest) = self.kept.split_at_mut(place);
            let Kept { program: own, career, heir, stand_ins, .. } = &mut rest[0];
            stand_ins.0.retain(|other, _| kept_now.contains(other));
            let (is_released, tag) = (career.release > 0, ModuleTag::of(own.hash));
            let later = || {
                let of_app = later.iter().filter(|it| is_released && it.app() == own.manifest.name);
                of_app.map(|it| &it.program)
            };
            for (number, (actor_type, method)) in methods(&own.manifest).enumerate() {
                let mut can_run =
                    |it: &Program| stand_ins.can_run(it, own, number, actor_type, method);
                let mut runners = later().filter(|it| find(it, actor_type, method).is_some());
                if !runners.next().map_or(is_released, |latest| can_run(latest)) {
                    let runner = runners.find(|it| can_run(it)).unwrap_or(own);
                    let entry = self.types.get_mut(actor_type).expect("each type has its entry");
                    entry
                        .detours
                        .entry(tag)
                        .or_default()
                        .insert(method.name.clone(), runner.clone());
                }
            }
            // The earliest asks least of the modules after it.
            let runs_all = |it: &&Arc<Program>| {
                let mut all = methods(&own.manifest).enumerate();
                all.all(|(number, (of, method))| stand_ins.can_run(it, own, number, of, method))
            };
            *heir = later().rfind(runs_all).map(|it| ModuleTag::of(it.hash));
        }
    }

    /// Each release is compared with every earlier one that has no heir, so those are bounded. A module that would be
    /// the heir of one is always welcome.
    pub(super) fn check_room(&self, program: &Program) -> Result<(), Problem> {
        let app = &program.manifest.name;
        let heirless =
            self.of_app(app).filter(|it| it.role == Role::Converter && it.heir.is_none());
        let heirless: Vec<_> = heirless.map(|it| &it.program).collect();
        let bytes: usize =
            heirless.iter().map(|it| it.manifest_bytes.max(MANIFEST_BYTES_LEAST)).sum();
        let inherits = |old: &&Arc<Program>| {
            methods(&old.manifest).all(|(of, method)| can_run(program, old, of, method))
        };
        if bytes < HEIRLESS_BYTES_MAX || heirless.iter().any(inherits) {
            return Ok(());
        }
        let detail = format!(
            "`{app}` has too many old versions ({}) that no later one can stand in \
             for; first deploy a version that has every method of one of them, with the same callers \
             (`crank apps` lists them as converters)",
            heirless.len()
        );
        Err(Problem::new(Code::BadModule, detail))
    }
}

/// For each later module, what has been found of whether it can run each of a module's methods. Only new rules change that.
#[derive(Default)]
pub(super) struct StandIns(BTreeMap<Hash, Vec<Option<bool>>>);

impl StandIns {
    fn can_run(
        &mut self,
        program: &Program,
        old: &Program,
        number: usize,
        of: &str,
        wanted: &Method,
    ) -> bool {
        let found = self.0.entry(program.hash).or_default();
        found.resize(found.len().max(number + 1), None);
        *found[number].get_or_insert_with(|| can_run(program, old, of, wanted))
    }
}

/// Each method, with its type's name.
fn methods(manifest: &Manifest) -> impl Iterator<Item = (&str, &Method)> {
    manifest.types.iter().flat_map(|of| of.methods.iter().map(|method| (&*of.name, method)))
}

fn find<'a>(program: &'a Program, actor_type: &str, like: &Method) -> Option<&'a Method> {
    program.manifest.actor_type(actor_type)?.method(&like.name)
}

/// Whether a module can run what was written for a method of an old one.
fn can_run(program: &Program, old: &Program, actor_type: &str, wanted: &Method) -> bool {
    (program.has_escrow(actor_type) || !old.has_escrow(actor_type))
        && find(program, actor_type, wanted).is_some_and(|own| stands_in(own, wanted))
}
