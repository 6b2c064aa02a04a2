//! One view's way through a round, and what its answer rests on.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_kernel::{Answer, BatchIndex, BranchRead, BranchResults, Code, KernelId, Problem};

use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::{Combined, Overload, Position, Reply};

/// What a kernel has answered behind a fence, or why it has not.
pub type Heard = Result<(Position, Answer), Problem>;

/// How a pass ends.
pub enum Outcome {
    Reply(Reply),
    /// The readers need another pass.
    Again,
    /// They need one once this kernel answers.
    Silent(KernelId),
    /// They wait for the parts that are open at the actor to end, or for a round that may ask other kernels.
    Later,
    /// The round had no time for it.
    LeftOut,
    /// A kernel has refused it for load.
    Overloaded(Problem),
}

enum Stage {
    /// The view has yet to say what it wants.
    Checking,
    /// It has, as of this batch of the home.
    Gathering(Position, BranchRead),
    /// It runs again on that batch, with the results of these, by kernel.
    Combining(Position, Vec<BatchIndex>),
    /// It has an answer, which nobody may see without the proofs.
    Proving(Reply),
    Ended(Outcome),
}

pub struct Pass {
    home: KernelId,
    stage: Stage,
    /// What the view has asked for in an earlier pass, once it had what it asked for first.
    hint: Option<BranchRead>,
    /// The batches that it has read, and that have yet to be proven.
    unproven: BTreeSet<(KernelId, Position)>,
}

impl Pass {
    pub fn new(home: KernelId, hint: Option<BranchRead>) -> Self {
        Self { home, stage: Stage::Checking, hint, unproven: BTreeSet::new() }
    }

    /// Takes the view's first answer.
    pub fn hear_check(&mut self, heard: Heard) {
        let hint = self.hint.take();
        self.unproven.extend(heard.iter().map(|(at, _)| (self.home, *at)));
        self.stage = match heard {
            Ok((at, Answer::NeedsBranches(first))) => {
                let wanted = hint.map_or_else(|| first.clone(), |hint| first.with(hint));
                // One that asks only for roots may have merged by the next time, and must not need its branches then.
                self.hint = first.only.is_none().then(|| wanted.clone());
                Stage::Gathering(at, wanted)
            }
            Ok((at, answer)) => Stage::Proving(Reply::Read(answer, at.index)),
            Err(problem) => Stage::Ended(refusal(problem)),
        };
    }

    /// What other kernels are to be asked, and which. The home's kernel reads its own branch together with the home.
    pub fn wanted(&self) -> Option<(&BranchRead, Vec<KernelId>)> {
        let Stage::Gathering(_, wanted) = &self.stage else { return None };
        let kernels = (0..wanted.branches).filter(|it| *it != self.home.0 && wanted.needs(*it));
        Some((wanted, kernels.map(KernelId).collect()))
    }

    pub fn has_answer(&self) -> bool {
        matches!(self.stage, Stage::Proving(_))
    }

    pub fn end(&mut self, outcome: Outcome) {
        self.stage = Stage::Ended(outcome);
    }

    /// The round waits no longer. Takes what has come from each kernel that it wanted, and gives what the view is to run with.
    pub fn gather(&mut self, heard: &[(KernelId, Option<&Heard>)]) -> Option<BranchResults> {
        let (home_at, read) = match &self.stage {
            Stage::Gathering(at, read) => (*at, read.clone()),
            Stage::Checking => return self.give_up(Stage::Ended(Outcome::Again)),
            _ => return None,
        };
        let mut results = vec![Bytes::new(); read.branches as usize];
        let (mut batches, mut fences) = (vec![BatchIndex(0); results.len()], Vec::new());
        for &(kernel, heard) in heard {
            match heard.cloned() {
                Some(Ok((at, Answer::Branch(result)))) => {
                    (results[kernel.0 as usize], batches[kernel.0 as usize]) = (result, at.index);
                    fences.push((kernel, at));
                }
                Some(Ok((_, Answer::View(result @ Err(_))))) => {
                    let failed = Combined { result, batch: home_at.index, branches: [].into() };
                    return self.give_up(Stage::Proving(Reply::Combined(failed)));
                }
                Some(other) => return self.give_up(Stage::Ended(refusal(problem_in(other)))),
                None => return self.give_up(Stage::Ended(Outcome::Silent(kernel))),
            }
        }
        if results.iter().map(Bytes::len).sum::<usize>() > BRANCH_RESULTS_BYTES_MAX {
            let detail = format!(
                "the results of an actor's branches may have at most {BRANCH_RESULTS_BYTES_MAX} bytes together"
            );
            return self.give_up(Stage::Ended(refusal(Problem::new(Code::TooLarge, detail))));
        }
        self.unproven.extend(fences);
        self.stage = Stage::Combining(home_at, batches);
        Some(BranchResults { read, results })
    }

    fn give_up(&mut self, stage: Stage) -> Option<BranchResults> {
        self.stage = stage;
        None
    }

    /// Takes the view's second answer. Says whether the home has moved on since the first.
    pub fn hear_combination(&mut self, heard: Heard) -> bool {
        let Stage::Combining(checked, batches) = &mut self.stage else { return false };
        let (checked, mut batches) = (*checked, std::mem::take(batches));
        let has_moved = heard.as_ref().is_ok_and(|(at, _)| *at != checked);
        // Of the other kernels' batches, 0 stands for one on which the result does not rest.
        let answer = |result, mut branches: Vec<BatchIndex>| {
            if let Some(own) = branches.get_mut(self.home.0 as usize) {
                *own = checked.index;
            }
            let combined = Combined { result, batch: checked.index, branches: branches.into() };
            Stage::Proving(Reply::Combined(combined))
        };
        self.stage = match heard {
            _ if has_moved => Stage::Ended(Outcome::Again),
            Ok((_, Answer::View(result))) => answer(result, batches),
            Ok((_, Answer::ViewOfWhole(result, roots))) => {
                let others = (0..).zip(&mut batches).filter(|it| !roots.contains(&KernelId(it.0)));
                others.for_each(|(_, batch)| *batch = BatchIndex(0));
                answer(result, if roots.is_empty() { Vec::new() } else { batches })
            }
            Ok((_, Answer::NeedsBranches(more))) => {
                self.hint = Some(more);
                Stage::Ended(Outcome::Again)
            }
            other => Stage::Ended(refusal(problem_in(other))),
        };
        has_moved
    }

    pub fn unproven(&self) -> impl Iterator<Item = (KernelId, Position)> {
        self.unproven.iter().copied().filter(|_| !matches!(self.stage, Stage::Ended(_)))
    }

    pub fn hear_proof(&mut self, batch: (KernelId, Position), holds: bool) {
        if self.unproven.remove(&batch) && !holds {
            self.end(Outcome::Again);
        }
    }

    pub fn has_ended(&self) -> bool {
        match self.stage {
            Stage::Proving(_) => self.unproven.is_empty(),
            _ => matches!(self.stage, Stage::Ended(_)),
        }
    }

    /// How it has ended, and the hint for the next pass of its view.
    pub fn into_outcome(self) -> (Outcome, Option<BranchRead>) {
        let outcome = match self.stage {
            Stage::Proving(reply) if self.unproven.is_empty() => Outcome::Reply(reply),
            Stage::Ended(outcome) => outcome,
            _ => Outcome::Again,
        };
        (outcome, self.hint)
    }
}

fn refusal(problem: Problem) -> Outcome {
    match problem.code {
        _ if Overload::Round.is(&problem) => Outcome::LeftOut,
        Code::Overloaded => Outcome::Overloaded(problem),
        _ => Outcome::Reply(Reply::Refused(problem)),
    }
}

fn problem_in(heard: Heard) -> Problem {
    match heard {
        Err(problem) | Ok((_, Answer::Refused(problem))) => problem,
        Ok(_) => Problem::new(Code::Unavailable, "a combined read got an answer of another kind"),
    }
}
