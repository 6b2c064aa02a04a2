//! Releases that a kernel has heard of and cannot take yet, mostly because it lacks the module.
//!
//! Other kernels already run that code. Their messages must wait here until the module is deployed again.

use crank_abi::Address;

use super::{Apps, Release};

impl Apps {
    /// Remembers a release, unless this kernel knows of one that is as late.
    pub fn add_pending(&mut self, app: String, release: Release) {
        let is_later = |pending: &Release| rank(release) > rank(*pending);
        if self.is_ahead(&app, release) && self.pending.get(&app).is_none_or(is_later) {
            self.pending.insert(app, release);
        }
    }

    /// Forgets those that have been taken, or that a later release has replaced.
    pub(super) fn drop_overtaken_releases(&mut self) {
        let overtaken = self.pending.range(..).filter(|(app, it)| !self.is_ahead(app, **it));
        for app in overtaken.map(|(app, _)| app.clone()).collect::<Vec<_>>() {
            self.pending.remove(&app);
        }
    }

    /// One that a message between these actors may depend on. A type that is unknown here may be any app's.
    pub fn pending_for(&self, actors: [Address<'_>; 2]) -> Option<(&String, &Release)> {
        (self.pending.len() > 0).then_some(())?;
        self.pending.range(..).find(|(app, _)| {
            actors.iter().any(|it| self.types.get(it.actor_type).is_none_or(|it| it.app == **app))
        })
    }

    fn is_ahead(&self, app: &str, release: Release) -> bool {
        release.number > 0 && self.of_app(app).all(|kept| rank(release) > rank(kept.release()))
    }
}

/// The greatest is active.
fn rank(release: Release) -> impl Ord {
    (release.number, release.module)
}
