//! Finishes deploys.
//!
//! The steps of a deploy do not travel in packets, so a consistent cut may have a release on one kernel whose module another
//! lacks. That kernel would hold the release's messages back for ever.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{Command, Fault, Hash, Kernel, Release};

/// Each released module that some kernel keeps, with its app, in the order of the releases.
#[derive(Default)]
pub struct Releases(BTreeMap<(u64, Hash), (String, Bytes)>);

impl Releases {
    /// Adds those of one kernel.
    pub fn note(&mut self, kernel: &Kernel) -> Result<(), Fault> {
        for version in kernel.versions().into_iter().filter(|it| it.release.number > 0) {
            let Release { module, number } = version.release;
            if !self.0.contains_key(&(number, module)) {
                self.0.extend(
                    kernel.module(module)?.map(|file| ((number, module), (version.app, file))),
                );
            }
        }
        Ok(())
    }

    /// What brings a kernel up to the latest of them.
    pub fn commands_for(&self, kernel: &Kernel) -> Vec<Command> {
        let (kept, mut commands) = (kernel.versions(), Vec::new());
        for (&(number, module), (app, file)) in &self.0 {
            let mut known = kept.iter().filter(|it| it.app == *app).map(|it| it.release);
            if known.all(|it| (it.number, it.module) < (number, module)) {
                commands.push(Command::Install { module: file.clone() });
                commands.push(Command::Follow(Release { module, number }));
            }
        }
        commands
    }
}
