//! A pass whose history is thrown away, so that it can send a workflow again under other keys.
//!
//! Nothing shows in which order a lost batch did its work. With thin funds, a workflow may therefore end otherwise in its place:
//!
//! - One that took effect is rejected, since it stands ahead of one that paid for it. It is sent again whenever one of its actors
//!   has been used, until it succeeds. The script then has it there.
//! - One that may have been rejected on a lost kernel takes effect. It is sent again with each account that it takes from
//!   made to seem empty. If it then gives its first answer and leaves nothing, that answer is a rejection.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::Stage;
use crate::Error;
use crate::footprints::Footprints;
use crate::rejections::{Left, Rejections};
use crate::script::{Script, Step};

/// How often one workflow is sent again. Most that need more rest on a lost request.
const TRIES_MAX: u32 = 64;

/// All places here are those of steps in the script.
#[derive(Default)]
pub struct Rehearsal {
    /// The workflows that are sent until they are rejected with their first answers.
    doubtful: BTreeSet<usize>,
    /// Those that are sent again once one of their actors has been used, oldest first.
    waiting: Vec<Try>,
    moves: Vec<(usize, usize)>,
    rejected: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Try {
    place: usize,
    count: u32,
}

impl Rehearsal {
    /// One that finds out whether some workflows were rejected. It may spend funds on that, so its moves are worth nothing.
    pub fn doubting(doubtful: BTreeSet<usize>) -> Self {
        Self { doubtful, ..Self::default() }
    }

    /// The workflows that have succeeded late, in that order, each with the step that it has followed.
    pub fn moves(&self) -> &[(usize, usize)] {
        &self.moves
    }

    /// The doubtful ones that have given their first answers as they were rejected.
    pub fn rejected(&self) -> &[usize] {
        &self.rejected
    }

    /// How many steps may be run together: so few that no two conflict, and a workflow can go between any that do.
    pub(super) fn window_length(steps: &[Step], footprints: &Footprints) -> usize {
        let waves = footprints.waves(&Vec::from_iter(steps.iter().map(Step::running)));
        waves.iter().take_while(|&&wave| wave == 0).count()
    }

    /// Takes note of a window of requests that has just run, and sends workflows again for as long as that may help.
    pub(super) fn follow(
        &mut self,
        stage: &mut Stage,
        (script, footprints): (&Script, &Footprints),
        window: Range<usize>,
    ) -> Result<(), Error> {
        let last = window.end - 1;
        let retry_at = |place: usize| script.steps[place].retry().expect("it is a request");
        let mut tries =
            Vec::from_iter(window.map(|place| (Try { place, count: 0 }, retry_at(place).clone())));
        while !tries.is_empty() {
            let observed = stage.members.iter_mut().map(|it| &mut it.results.observed);
            let observed = Vec::from_iter(observed.map(std::mem::take));
            let rejections = Rejections::among(&Vec::from_iter(&observed));
            let (mut used, mut again) = (FxHashSet::default(), Vec::new());
            for (Try { place, count }, retry) in tries {
                let Some(tag) = retry.running() else { continue };
                let now = stage.member(retry.id.kernel).results.outcomes.get(&retry.id);
                let is_first = now.is_some_and(|it| retry.is_answered_by(it));
                let left = rejections.left_by(retry.redo.request.tag());
                let next = (count < TRIES_MAX).then_some(Try { place, count: count + 1 });
                match (left == Some(Left::Rejected), self.doubtful.contains(&place)) {
                    (true, true) if is_first => self.rejected.push(place),
                    (_, true) if (count as usize) < footprints.debits_of(tag).count() => {
                        again.extend(next)
                    }
                    // An account that is really empty may have refused it first.
                    (_, true) => self.waiting.extend(next),
                    (true, false) => self.waiting.extend(next.filter(|_| script.had_effect(tag))),
                    (false, false) => {
                        used.extend(footprints.actors_of(tag));
                        self.moves.extend((count > 0).then_some((place, last)));
                    }
                }
            }
            self.waiting.sort_by_key(|it| it.place);
            again.extend(self.waiting.extract_if(.., |it| {
                footprints.actors_of(retry_at(it.place).tag).any(|actor| used.contains(&actor))
            }));
            let anew = |it: Try| (it, retry_at(it.place).under_another_key(it.count));
            tries = again.into_iter().map(anew).collect();
            for (it, retry) in tries.iter().filter(|it| self.doubtful.contains(&it.0.place)) {
                let debits = Vec::from_iter(footprints.debits_of(retry.tag));
                let account = (it.count as usize).checked_rem(debits.len()).map(|nth| debits[nth]);
                let emptied = account.map(|it| (retry.redo.request.tag(), it));
                stage
                    .members
                    .iter_mut()
                    .for_each(|it| it.kernel.handler_log().emptied.extend(emptied));
            }
            stage.run_window(&Vec::from_iter(tries.iter().map(|it| &it.1)), footprints)?;
        }
        Ok(())
    }
}
