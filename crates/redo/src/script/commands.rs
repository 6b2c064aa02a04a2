//! Where commands and releases stand in the script.
//!
//! Most stand at the start of their batch. A pause must let the transactions end that had passed its vat already,
//! and a kernel that has lost batches must be given the releases that it took in them.

use std::collections::BTreeMap;

use crank_kernel::{
    Answer, Command, Decision, Fault, Incident, Input, Kernel, KernelId, Moment, Outcome, Query,
    Release, Remedy, Time,
};
use rustc_hash::FxHashMap;

use super::{Action, Entry, Place};
use crate::by_key::ByKey;
use crate::cut::Cut;
use crate::first_run::Ran;

/// How many of an open incident's repairs have succeeded.
#[derive(Clone, Copy)]
pub struct Repairs {
    incident: u64,
    succeeded: usize,
}

impl Repairs {
    pub fn of(kernel: &Kernel, incident: u64) -> Result<Self, Fault> {
        let (after, mut succeeded) = (incident.saturating_sub(1), 0);
        if let Answer::Stalled(page) = kernel.query(&Query::Stalled { after })?
            && let Some(Incident { repairs, .. }) = page.first().filter(|it| it.number == incident)
        {
            succeeded = repairs
                .iter()
                .filter(|it| matches!(it.outcome, Some(Outcome::Returned(_))))
                .count();
        }
        Ok(Self { incident, succeeded })
    }

    pub fn is_named_by(self, command: &Command) -> bool {
        matches!(command, Command::Resolve { incident, .. } if *incident == self.incident)
    }

    /// Whether a command that was given after these would now close their incident with fewer of them made.
    pub fn are_lacking(self, command: &Command, kernel: &Kernel) -> Result<bool, Fault> {
        let closes =
            matches!(command, Command::Resolve { remedy: Remedy::Decide(_) | Remedy::Discard, .. });
        Ok(closes && Self::of(kernel, self.incident)?.succeeded < self.succeeded)
    }
}

/// Gives commands their moments.
pub fn place(mut commands: Vec<(Place, Entry)>, cut: &Cut) -> Vec<(Moment, Entry)> {
    commands.extend(pauses_at_cut(cut));
    commands.sort_by_key(|(place, _)| *place);
    let (mut placed, mut paused, mut parts) = (Vec::new(), FxHashMap::default(), None);
    for (Place { mut moment, .. }, entry) in commands {
        if let Action::Command(input, _) = &entry.action {
            match input.command() {
                Some(Command::Pause(vat)) => {
                    moment = parts.get_or_insert_with(|| OpenParts::of(cut)).decided_by(moment);
                    moment = moment.max(paused.get(&vat.id).copied().unwrap_or_default());
                    paused.insert(vat.id, moment);
                }
                Some(Command::Resume(vat)) => {
                    moment = moment.max(paused.get(&vat.id).copied().unwrap_or_default())
                }
                _ => {}
            }
        }
        placed.push((moment, entry));
    }
    placed
}

/// A transaction that is open at the cut begins anew. So a pause that has come after one's vote, and is in force at the cut, is
/// lifted and ordered again.
fn pauses_at_cut(cut: &Cut) -> Vec<(Place, Entry)> {
    let ends = cut.runs().iter().map(|run| run.moment_after(cut.ends(run.id).cut));
    let (start, mut orders) = (ends.min().unwrap_or_default(), Vec::new());
    for run in cut.runs() {
        let mut in_force = BTreeMap::new();
        for ran in run.through(cut.ends(run.id).cut) {
            for command in &ran.pauses {
                match command {
                    Command::Pause(vat) => {
                        _ = in_force.entry(vat.id).or_insert((ran.moments.0, vat))
                    }
                    Command::Resume(vat) => _ = in_force.remove(&vat.id),
                    _ => {}
                }
            }
        }
        let order = |moment, command| {
            let (time, input) = (Time::default(), Box::new(Input::Command(command)));
            (
                Place { moment, time },
                Entry { kernel: run.id, time, action: Action::Command(input, None) },
            )
        };
        for (moment, vat) in in_force.into_values() {
            let mut parts = cut.beyond(run.id).iter().flat_map(|ran| &ran.log.decisions);
            if parts.any(|it| it.voted < moment) {
                orders.push(order(start.min(moment), Command::Resume(vat.clone())));
                orders.push(order(moment, Command::Pause(vat.clone())));
            }
        }
    }
    orders
}

/// When each part of a transaction voted, and when the last of all up to it was decided.
struct OpenParts(Vec<(Moment, Moment)>);

impl OpenParts {
    fn of(cut: &Cut) -> Self {
        let decisions = || cut.all_beyond().flat_map(|ran| &ran.log.decisions);
        // The step of a request that has moved stands where its own kernel's part is committed, which may be the last.
        let last = ByKey::new(decisions().map(|it| (it.transaction, it.moment)).collect());
        let span = |it: &Decision| Some((it.voted, *last.last(it.transaction)?));
        let mut spans = Vec::from_iter(decisions().filter_map(span));
        spans.sort_unstable();
        (1..spans.len()).for_each(|nth| spans[nth].1 = spans[nth].1.max(spans[nth - 1].1));
        Self(spans)
    }

    /// When all were decided of which some part had voted by then.
    fn decided_by(&self, moment: Moment) -> Moment {
        let voted = &self.0[..self.0.partition_point(|it| it.0 < moment)];
        voted.last().map_or(moment, |it| it.1.max(moment))
    }
}

/// Each release that a kernel has taken beyond the cut.
///
/// In lost batches, it took one just before it announced that. With no announcement, it is given one as soon as any other kernel has it.
pub fn releases(cut: &Cut) -> Vec<(Moment, Entry)> {
    let entry = |kernel, release, Place { moment, time }| {
        (moment, Entry { kernel, time, action: Action::Release(Box::new(release)) })
    };
    let key = |Release { number, module }| (number, module);
    let (mut entries, mut made, mut announced) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    let earliest = |known: &mut Place, place: Place| *known = place.min(*known);
    for run in cut.runs() {
        let mut own = BTreeMap::new();
        for version in run.versions.iter().filter(|it| it.release.number > 0) {
            own.insert(
                key(version.release),
                Place { moment: Moment::at(version.time), time: version.time },
            );
        }
        for (nth, ran) in cut.beyond(run.id).iter().enumerate() {
            for &(kernel, release, moment) in &ran.log.releases {
                let place = Place::in_batch(ran, moment);
                if kernel == run.id {
                    entries.push(entry(kernel, release, place));
                    own.insert(key(release), place);
                } else if cut.may_have_lost(kernel) {
                    let place = first_news(&cut.beyond(run.id)[nth..], kernel)
                        .map_or(place, |it| it.min(place));
                    earliest(announced.entry((kernel, key(release))).or_insert(place), place);
                }
            }
        }
        own.into_iter()
            .for_each(|(release, place)| earliest(made.entry(release).or_insert(place), place));
    }
    for run in cut.runs().iter().filter(|run| cut.may_have_lost(run.id)) {
        let has = |number, module| {
            run.versions.iter().any(|it| it.release.module == module && it.release.number >= number)
        };
        let taken = FxHashMap::from_iter(
            run.after(run.floor)
                .iter()
                .flat_map(|it| &it.log.releases)
                .filter(|it| it.0 == run.id)
                .map(|it| (it.1.number, it.1.module)),
        );
        for (&(number, module), place) in &made {
            if !has(number, module) && taken.get(&number) != Some(&module) {
                let place = announced.get(&(run.id, (number, module))).unwrap_or(place);
                entries.push(entry(run.id, Release { module, number }, *place));
            }
        }
    }
    entries
}

/// The first of a kernel's lost steps that any of these batches has had something from.
fn first_news(batches: &[Ran], kernel: KernelId) -> Option<Place> {
    let sent = |ran: &Ran| {
        let steps = ran.log.steps.iter().filter_map(|it| it.sent);
        let all = steps.chain(ran.log.decisions.iter().map(|it| (it.root.0, it.moment)));
        all.filter(|it| it.0 == kernel).map(|it| Place::in_batch(ran, it.1)).min()
    };
    batches.iter().find_map(sent)
}
