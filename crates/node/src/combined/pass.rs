//! One attempt at a combined read: the branches, then the home, and then the proof that the branches stood still.

use bytes::Bytes;
use crank_abi::Failure;
use crank_kernel::{Answer, BatchIndex, BranchRead, BranchResults, Code, KernelId, Problem};

use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::step::Step;
use crate::{Combined, Position, Reply};

/// What a pass wants after a step has ended.
pub enum Progress {
    Wait,
    /// The home is to be read, with these.
    Combine(BranchResults),
    /// The home's batch is settled, so these fences are to be lifted, and its leader in this term asked once more.
    Lift {
        fences: Vec<(KernelId, Position)>,
        term: u64,
    },
    /// The home has answered, and only proofs are missing.
    Answered,
    /// The readers need another pass, which reads this.
    Again(BranchRead),
    /// A kernel has refused it for load.
    Refused(Reply),
    /// The view has answered without branches.
    Plain(Reply),
    End(Reply),
}

pub struct Pass {
    home: KernelId,
    read: BranchRead,
    /// The home's batch, once the check has answered.
    checked: Option<BatchIndex>,
    /// By kernel. Empty once the home is being read.
    replies: Vec<Option<Reply>>,
    /// By kernel, once the home is being read.
    batches: Option<Vec<BatchIndex>>,
    /// The batch on which the home's view runs.
    settled: Option<BatchIndex>,
    /// The fences that it has raised and has yet to lift.
    fences: Vec<(KernelId, Position)>,
    /// The home's answer, which counts only if every fence was still standing after it.
    unproven: Option<Combined>,
    /// The branches, and later the lifts, that have yet to answer.
    missing: usize,
    has_failed: bool,
    bytes: usize,
}

impl Pass {
    pub fn new(home: KernelId, read: BranchRead) -> Self {
        // The home's kernel reads its own branch together with the home.
        let unread = || Reply::Read(Answer::Branch(Bytes::new()), BatchIndex::default());
        let replies = (0..read.branches).map(|it| (it == home.0 || !read.needs(it)).then(unread));
        let replies: Vec<_> = replies.collect();
        Self {
            home,
            read,
            checked: None,
            missing: replies.iter().filter(|reply| reply.is_none()).count(),
            replies,
            batches: None,
            settled: None,
            fences: Vec::new(),
            unproven: None,
            has_failed: false,
            bytes: 0,
        }
    }

    /// The size of the results that it has been given.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes a fence that was raised for it, unless it no longer needs that branch.
    pub fn keep_fence(&mut self, fence: (KernelId, Position)) -> bool {
        let is_needed = (fence.0.0 as usize) < self.replies.len();
        self.fences.extend(is_needed.then_some(fence));
        is_needed
    }

    /// The home's leader says on which batch the view runs. Only the first such word counts.
    pub fn settle(&mut self, Position { term, index }: Position) -> Progress {
        if self.settled.is_some() {
            return Progress::Wait;
        }
        (self.settled, self.missing) = (Some(index), self.fences.len() + 1);
        Progress::Lift { fences: self.take_fences(), term }
    }

    /// Takes a reply. Any fence that this pass no longer needs is added to `spare`.
    pub fn hear(
        &mut self,
        step: Step,
        reply: Reply,
        spare: &mut Vec<(KernelId, Position)>,
    ) -> Progress {
        match (step, reply) {
            (Step::Check, Reply::Read(Answer::NeedsBranches(_), batch))
                if self.batches.is_some() =>
            {
                self.checked = Some(batch);
                self.end_if_proven().unwrap_or(Progress::Wait)
            }
            // Open transactions come and go, so only the last step can say whether their roots have been read.
            (Step::Check, Reply::Read(Answer::NeedsBranches(read), batch))
                if self.read.only.is_some() || (read.only.is_some() && self.read.branches > 0) =>
            {
                self.checked = Some(batch);
                self.advance()
            }
            (Step::Check, Reply::Read(Answer::NeedsBranches(read), batch)) => {
                if !self.read.covers(&read) {
                    return Progress::Again(read);
                }
                // A branch that has been merged is no longer waited for.
                self.replies.truncate(read.branches as usize);
                spare.extend(self.fences.extract_if(.., |(kernel, _)| kernel.0 >= read.branches));
                self.missing = self.replies.iter().filter(|reply| reply.is_none()).count();
                self.has_failed = self.replies.iter().flatten().any(|it| size_of(it).is_none());
                (self.read.branches, self.checked) = (read.branches, Some(batch));
                self.advance()
            }
            (Step::Check, reply @ Reply::Read(..)) => Progress::Plain(reply),
            (Step::Branch(number), reply) => {
                let Some(place) = self.replies.get_mut(number as usize) else {
                    return Progress::Wait;
                };
                self.has_failed |= size_of(&reply).is_none();
                self.bytes += size_of(&reply).unwrap_or(0);
                self.missing -= 1;
                *place = Some(reply);
                self.advance()
            }
            (Step::Combine, Reply::Read(Answer::NeedsBranches(read), _)) => Progress::Again(read),
            // Another try has answered, which may have seen what the fences have let go since.
            (Step::Combine, Reply::Read(Answer::View(_) | Answer::ViewOfWhole(..), batch))
                if self.settled != Some(batch) =>
            {
                Progress::Again(self.read.clone())
            }
            (Step::Combine, Reply::Read(Answer::View(result), batch)) => {
                self.take_result(result, batch, self.batches.clone().unwrap_or_default())
            }
            (Step::Combine, Reply::Read(Answer::ViewOfWhole(result, roots), batch)) => {
                let read = self.batches.iter().flatten().filter(|_| !roots.is_empty());
                let batch_of =
                    |(id, &at)| if roots.contains(&KernelId(id)) { at } else { BatchIndex(0) };
                self.take_result(result, batch, (0..).zip(read).map(batch_of).collect())
            }
            (Step::Lift, Reply::Read(Answer::Pong, _)) => {
                self.missing -= 1;
                self.end_if_proven().unwrap_or(Progress::Wait)
            }
            (Step::Lift, _) => Progress::Again(self.read.clone()),
            (_, reply) => Progress::End(self.refusal(reply)),
        }
    }

    /// The home has answered at a batch. Of the other kernels' batches, 0 stands for one on which the result does not rest.
    fn take_result(
        &mut self,
        result: Result<Bytes, Failure>,
        batch: BatchIndex,
        mut branches: Vec<BatchIndex>,
    ) -> Progress {
        if let Some(own) = branches.get_mut(self.home.0 as usize) {
            *own = batch;
        }
        self.unproven = Some(Combined { result, batch, branches: branches.into() });
        self.end_if_proven().unwrap_or(Progress::Answered)
    }

    /// Gives up its fences, for them to be lifted.
    pub fn take_fences(&mut self) -> Vec<(KernelId, Position)> {
        std::mem::take(&mut self.fences)
    }

    /// It waits for the check too. If the actor has merged, the answer must name no other kernel.
    fn end_if_proven(&mut self) -> Option<Progress> {
        let is_proven = self.missing == 0 && self.checked.is_some();
        self.unproven.take_if(|_| is_proven).map(|it| Progress::End(Reply::Combined(it)))
    }

    fn advance(&mut self) -> Progress {
        if self.bytes > BRANCH_RESULTS_BYTES_MAX {
            let detail = format!(
                "the results of an actor's branches may have at most {BRANCH_RESULTS_BYTES_MAX} bytes together"
            );
            return Progress::End(Reply::Refused(Problem::new(Code::TooLarge, detail)));
        }
        // A failure waits for the check, which may find that the branch is not needed.
        let waits = if self.has_failed { self.checked.is_none() } else { self.missing > 0 };
        if waits {
            return Progress::Wait;
        }
        let (mut results, mut batches) = (Vec::new(), Vec::new());
        for reply in std::mem::take(&mut self.replies).into_iter().flatten() {
            match reply {
                Reply::Read(Answer::Branch(result), batch) => {
                    results.push(result);
                    batches.push(batch);
                }
                Reply::Read(Answer::View(result @ Err(_)), _) => {
                    let batch = self.checked.expect("a failure waits for the check");
                    let failed = Combined { result, batch, branches: [].into() };
                    return Progress::End(Reply::Combined(failed));
                }
                // A fence that an earlier pass has left behind is in the way.
                Reply::Refused(problem) if problem.code == Code::Conflict => {
                    return Progress::Again(self.read.clone());
                }
                Reply::Refused(problem) if problem.code == Code::Overloaded => {
                    return Progress::Refused(Reply::Refused(problem));
                }
                reply => return Progress::End(self.refusal(reply)),
            }
        }
        self.batches = Some(batches);
        Progress::Combine(BranchResults { read: self.read.clone(), results })
    }

    fn refusal(&self, reply: Reply) -> Reply {
        Reply::Refused(match reply {
            Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _) => problem,
            _ => {
                let home = self.home;
                let detail =
                    format!("a combined read on kernel {home} got an answer of another kind");
                Problem::new(Code::Unavailable, detail)
            }
        })
    }
}

/// The size of a branch's result, if it has one.
fn size_of(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Read(Answer::Branch(result), _) => Some(result.len()),
        _ => None,
    }
}
