//! Deployed code: which modules a kernel keeps, and which of them runs a delivery.
//!
//! A deploy has two steps. *Install* checks a module and keeps it. A *release* starts new deliveries on
//! it. An app's releases are numbered, and its active module is the one with the highest number, so
//! kernels agree in the end in whatever order they hear of them. A rollback is one more release, of
//! the module before.
//!
//! A module is kept for as long as it is active, is the one to roll back to, has a task waiting on it,
//! is the last to know some [shape](crate::crank::lens) or field of stored state, is the last that can [run some message](route)
//! that may be in flight, or may be about to be released.
//! Time alone never ends that last reason: the release may have been made while this kernel was away.

mod added_fields;
pub mod candidate;
pub mod feed_guard;
mod file;
mod fit;
mod listed;
pub mod old_manifest;
mod pending;
mod program;
mod recent;
mod replaced;
mod resolve;
mod route;
mod schema;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crank_abi::Manifest;
use crank_sandbox::Sandbox;
use serde::{Deserialize, Serialize};

use self::added_fields::Outlines;
use self::file::ModuleFile;
pub use self::listed::{App, Role, Version};
pub(crate) use self::program::Program;
use self::recent::RecentRoutes;
use self::resolve::TypeEntry;
pub(crate) use self::resolve::{Target, unknown_type};
use self::route::StandIns;
pub(crate) use self::schema::{Outline, are_equal, sorted};
use crate::api::id::ModuleTag;
use crate::api::objection::{Objection, require};
use crate::api::rules::OFFER_MS;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::tasks::Tasks;
use crate::{Code, Fault, Hash, MODULE_BYTES_MAX, Problem, Release, Time};

/// What has happened to a module. It is a record apart, since the module's own is large.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Career {
    /// The number of its latest release, or 0.
    release: u64,
    time: Time,
    last_step: Step,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Step {
    /// It was installed, and then released.
    #[default]
    Deployed,
    /// It was installed at this time, and no release has followed.
    Offered(Time),
    /// It was released again without an install.
    RolledBackTo,
}

impl Career {
    fn offered(&self) -> Option<Time> {
        if let Step::Offered(time) = self.last_step { Some(time) } else { None }
    }
}

struct Kept {
    program: Arc<Program>,
    career: Career,
    role: Role,
    /// A later release that can run every message that was written for this one.
    heir: Option<ModuleTag>,
    stand_ins: StandIns,
    outlines: Outlines,
}

/// Invariant: `modules`, `careers` and `kept` have the same hashes.
pub(crate) struct Apps {
    sandbox: Sandbox,

    modules: Table<Hash, ModuleFile>,
    careers: Table<Hash, Career>,
    /// By app: a release that is later than the active one, and that this kernel could not yet take.
    pending: Table<String, Release>,
    /// For each module that has been dropped, the one that is kept in its place.
    heirs: Table<ModuleTag, ModuleTag>,
    /// Derived, as is all below. The latest release comes first.
    kept: Vec<Kept>,
    types: BTreeMap<String, TypeEntry>,
    has_migrations: bool,
    /// Whether some module lacks a map that another has.
    has_new_maps: bool,
    /// Whether some module may lack an optional field that another has.
    may_lack_fields: bool,
    recent: RecentRoutes,
}

impl Apps {
    pub fn restore(sandbox: Sandbox, saved: &mut Saved) -> Result<Self, Fault> {
        let modules = Table::<Hash, ModuleFile>::restore(Section::Modules, saved)?;
        let careers = Table::<Hash, Career>::restore(Section::Careers, saved)?;
        if !modules.range(..).map(|(hash, _)| hash).eq(careers.range(..).map(|(hash, _)| hash)) {
            return Err(Fault::Damaged("the records of the modules do not fit together".into()));
        }
        let mut kept = Vec::new();
        for (hash, wasm) in modules.range(..) {
            let damaged = |why| Fault::Damaged(format!("module {hash} no longer loads: {why}"));
            kept.push(Kept::new(Program::load_kept(&sandbox, wasm.read()?)?.map_err(damaged)?));
        }
        let (types, has_migrations, has_new_maps) = Default::default();
        let pending = Table::restore(Section::PendingReleases, saved)?;
        let heirs = Table::restore(Section::Heirs, saved)?;
        let mut apps = Self {
            sandbox,
            modules,
            careers,
            pending,
            heirs,
            kept,
            types,
            has_migrations,
            has_new_maps,
            may_lack_fields: false,
            recent: RecentRoutes::default(),
        };
        apps.derive();
        Ok(apps)
    }

    pub fn install(&mut self, wasm: &[u8], now: Time) -> Result<(), Objection> {
        let too_large = format!("a module may have at most {MODULE_BYTES_MAX} bytes");
        require(wasm.len() <= MODULE_BYTES_MAX, Code::TooLarge, too_large)?;
        let hash = Hash::of(wasm);
        let mut career = Career { time: now, ..Career::default() };
        if let Ok(kept) = self.find(hash) {
            self.check_fit(&kept.program)?;
            career = kept.career;
        } else {
            let program = Program::load(&self.sandbox, wasm)?;
            let program = program.map_err(|why| Problem::new(Code::BadModule, why))?;
            self.check_fit(&program)?;
            self.check_room(&program)?;
            self.modules.insert(hash, ModuleFile::new(wasm));
            self.kept.push(Kept::new(program));
        }
        self.careers.insert(hash, Career { last_step: Step::Offered(now), ..career });
        self.derive();
        Ok(())
    }

    /// The release that makes a module active, or has made it so.
    pub fn next_release(&self, module: Hash) -> Result<Release, Problem> {
        let kept = self.find(module)?;
        // Another module may have been released since this one was installed.
        self.check_fit(&kept.program)?;
        let latest = self.of_app(kept.app()).map(|kept| kept.career.release).max().unwrap_or(0);
        if let Some(pending) = self.pending.get(&kept.app().to_owned()) {
            return Ok(Release { module, number: pending.number.saturating_add(1) });
        }
        Ok(Release { module, number: latest.saturating_add((kept.role != Role::Active).into()) })
    }

    /// Takes note of a release, and says whether it was news.
    pub fn release(&mut self, release: Release, now: Time) -> Result<bool, Problem> {
        let mut career = self.find(release.module)?.career;
        require(release.number > 0, Code::BadArgument, "releases are numbered from 1")?;
        let is_news = release.number > career.release;
        career.last_step = match career.last_step {
            Step::Offered(_) => Step::Deployed,
            _ if is_news => Step::RolledBackTo,
            unchanged => unchanged,
        };
        if is_news {
            (career.release, career.time) = (release.number, now);
        }
        self.careers.insert(release.module, career);
        self.heirs.remove(&ModuleTag::of(release.module));
        self.derive();
        self.drop_overtaken_releases();
        Ok(is_news)
    }

    /// The file of a module that is kept.
    pub fn file(&self, module: Hash) -> Result<Option<&[u8]>, Fault> {
        self.modules.get(&module).map(ModuleFile::read).transpose()
    }

    /// A module's app, if that has more than one module to choose from.
    pub fn contested_app(&self, module: Hash) -> Option<&str> {
        self.find(module).ok().map(Kept::app).filter(|app| self.of_app(app).count() > 1)
    }

    /// Whether two modules are both kept, and belong to different apps.
    pub fn are_of_different_apps(&self, one: Hash, other: Hash) -> bool {
        matches!((self.find(one), self.find(other)), (Ok(one), Ok(other)) if one.app() != other.app())
    }

    /// Drops the modules that nothing needs any more.
    pub fn drop_spare(&mut self, tasks: &Tasks, now: Time) {
        let is_spare = |apps: &Self, kept: &Kept| {
            let has_lapsed = kept.career.offered().is_none_or(|offered| {
                // Only a release shows that the app has moved on. An install may be a late copy.
                let released = apps.of_app(kept.app()).filter(|it| it.career.release > 0);
                let mut times = released.map(|it| it.career.time);
                times.any(|later| later > offered && now.0 - later.0 >= OFFER_MS)
            });
            matches!(kept.role, Role::Installed | Role::Draining)
                && has_lapsed
                && tasks.waiting_on(kept.program.hash) == 0
                // Until an app's first release has reached this kernel, others' messages may need it.
                && apps.of_app(kept.app()).any(|kept| kept.role == Role::Active)
        };
        while let Some(place) = self.kept.iter().position(|kept| is_spare(self, kept)) {
            let dropped = self.kept.remove(place);
            self.bequeath(&dropped);
            let hash = dropped.program.hash;
            self.modules.remove(&hash);
            self.careers.remove(&hash);
            self.derive();
        }
    }

    /// The module that a task is pinned to.
    pub fn program(&self, hash: Hash) -> Result<&Arc<Program>, Fault> {
        let missing = || Fault::Damaged(format!("a task's module {hash} is not installed"));
        self.kept.iter().map(|kept| &kept.program).find(|it| it.hash == hash).ok_or_else(missing)
    }

    /// Whether any stored value can need converting.
    pub fn has_migrations(&self) -> bool {
        self.has_migrations
    }

    /// Whether any run can be [held back](upgrade) for what a newer version has stored.
    pub fn may_hold_back(&self) -> bool {
        self.has_old_writes() || self.has_new_maps
    }

    /// Whether any code may see only a part of a value that it overwrites.
    pub fn has_old_writes(&self) -> bool {
        self.has_migrations | self.may_lack_fields
    }

    /// A number that changes with every release.
    pub fn releases(&self) -> u64 {
        let active = self.kept.iter().filter(|kept| kept.role == Role::Active);
        active.map(|kept| kept.career.release).fold(0, u64::wrapping_add)
    }

    /// In the order of their names.
    pub fn active(&self) -> Vec<App> {
        let active = self.kept.iter().filter(|kept| kept.role == Role::Active);
        let app = |Kept { program, .. }: &Kept| {
            let manifest = Manifest::clone(&program.manifest);
            let has_more = |other: &&Manifest| {
                other.name == manifest.name
                    && other.types.iter().any(|it| manifest.actor_type(&it.name).is_none())
            };
            let others = self.manifests().filter(has_more).cloned().collect();
            App { module: program.hash, manifest, others }
        };
        let mut apps: Vec<_> = active.map(app).collect();
        apps.sort_by(|one, other| one.manifest.name.cmp(&other.manifest.name));
        apps
    }

    /// Those of the released modules that are kept, with each app's latest first.
    pub fn manifests(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        self.kept.iter().filter(|kept| kept.career.release > 0).map(|kept| &*kept.program.manifest)
    }

    /// App by app, with the latest release first.
    pub fn versions(&self, tasks: &Tasks) -> Vec<Version> {
        let version = |kept: &Kept| Version {
            is_rollback: kept.career.last_step == Step::RolledBackTo,
            app: kept.app().into(),
            version: kept.program.manifest.version.clone(),
            release: kept.release(),
            time: kept.career.time,
            role: kept.role,
            tasks: tasks.waiting_on(kept.program.hash),
        };
        let mut versions: Vec<_> = self.kept.iter().map(version).collect();
        versions.sort_by(|one, other| one.app.cmp(&other.app));
        versions
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.modules.scrub(budget, ModuleFile::check)
    }

    fn find(&self, hash: Hash) -> Result<&Kept, Problem> {
        self.kept.iter().find(|kept| kept.program.hash == hash).ok_or_else(|| {
            Problem::new(Code::BadModule, format!("module {hash} is not installed; deploy it"))
        })
    }

    fn of_app(&self, app: &str) -> impl Iterator<Item = &Kept> {
        self.kept.iter().filter(move |kept| kept.app() == app)
    }

    /// Works out all that follows from the modules and their careers.
    fn derive(&mut self) {
        for kept in &mut self.kept {
            kept.career = *self.careers.get(&kept.program.hash).expect("each module has a career");
            kept.outlines = Outlines::default();
        }
        // Of the modules without a release, the last to be installed is the likeliest to get one.
        self.kept.sort_by_key(|Kept { program, career, .. }| {
            Reverse((
                career.release,
                career.offered().filter(|_| career.release == 0),
                program.hash,
            ))
        });
        self.has_migrations = self.kept.iter().any(|kept| kept.program.has_migrations());
        self.types.clear();
        self.recent = RecentRoutes::default();
        let mut releases = BTreeMap::<String, usize>::new();
        for kept in &mut self.kept {
            let is_released = kept.career.release > 0;
            let later = releases.entry(kept.app().into()).or_default();
            let rank = is_released.then_some(*later);
            *later += usize::from(is_released);
            let mut knows_more = false;
            for actor_type in &kept.program.manifest.types {
                let entry = self.types.entry(actor_type.name.clone());
                let vats = kept.program.manifest.vat_rule(actor_type);
                let entry = entry.or_insert_with(|| TypeEntry::new(kept.app(), vats));
                if is_released {
                    entry.add_runner(&kept.program, rank == Some(0));
                }
                knows_more |= is_released && entry.add_shapes(&kept.program, actor_type);
            }
            kept.role = match rank {
                Some(0) => Role::Active,
                Some(1) => Role::Previous,
                _ if knows_more => Role::Converter,
                _ if kept.career.offered().is_some() => Role::Installed,
                _ => Role::Draining,
            };
        }
        let mut all_types = self.kept.iter().flat_map(|kept| &kept.program.manifest.types);
        self.has_new_maps = all_types.any(|it| self.types[&it.name].has_map_beyond(it));
        self.derive_routes();
        self.may_lack_fields = added_fields::may_differ(released(self.kept.iter()));
        for place in 0..self.kept.len() {
            let (later, [kept, ..]) = self.kept.split_at_mut(place) else { break };
            let has_own_fields = || {
                self.may_lack_fields
                    && added_fields::has_own_fields(&kept.program, released(later.iter()))
            };
            if kept.career.release > 0
                && matches!(kept.role, Role::Installed | Role::Draining)
                && (kept.heir.is_none() || has_own_fields())
            {
                kept.role = Role::Converter;
            }
        }
    }
}

fn released<'a>(kept: impl Iterator<Item = &'a Kept>) -> impl Iterator<Item = &'a Program> {
    kept.filter(|it| it.career.release > 0).map(|it| &*it.program)
}

impl Kept {
    /// Its career, role and heir are yet to be derived.
    fn new(program: Program) -> Self {
        Self {
            program: Arc::new(program),
            career: Career::default(),
            role: Role::Installed,
            heir: None,
            stand_ins: StandIns::default(),
            outlines: Outlines::default(),
        }
    }

    fn app(&self) -> &str {
        &self.program.manifest.name
    }

    fn release(&self) -> Release {
        Release { module: self.program.hash, number: self.career.release }
    }
}

impl Part for Apps {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.modules.checkpoint(delta);
        self.careers.checkpoint(delta);
        self.pending.checkpoint(delta);
        self.heirs.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // The sandbox and the recent routes are only caches, and a program follows from its module.
        let Self {
            sandbox: _,

            modules,
            careers,
            pending,
            heirs,
            kept,
            types,
            has_migrations,
            has_new_maps,
            may_lack_fields,
            recent: _,
        } = self;
        modules.list(listing);
        careers.list(listing);
        pending.list(listing);
        heirs.list(listing);
        for Kept { program, career, role, heir, stand_ins: _, outlines: _ } in kept {
            listing.unsaved("one of Apps::kept", || (program.hash, career, role, heir));
        }
        types.iter().for_each(|(name, entry)| listing.unsaved(name, || entry.describe()));
        listing.unsaved("Apps::has_migrations", || (has_migrations, has_new_maps, may_lack_fields));
    }
}
