//! One attempt at a combined read: the branches, and then the home.

use crank_kernel::{Answer, BatchIndex, BranchRead, BranchResults, Code, KernelId, Problem};

use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::step::Step;
use crate::{Combined, Reply};

/// What a pass wants after a step has ended.
pub enum Progress {
    Wait,
    /// The home is to be read with these.
    Combine(BranchResults),
    /// The readers need another pass, which reads this.
    Again(BranchRead),
    /// The view has answered without branches.
    Plain(Reply),
    End(Reply),
}

pub struct Pass {
    read: BranchRead,
    /// The home's batch, once the check has answered.
    checked: Option<BatchIndex>,
    /// By kernel. Empty once the home is being read.
    replies: Vec<Option<Reply>>,
    batches: Vec<BatchIndex>,
    missing: usize,
    has_failed: bool,
    bytes: usize,
}

impl Pass {
    pub fn new(read: BranchRead) -> Self {
        let missing = read.branches as usize;
        let (replies, batches) = (vec![None; missing], Vec::new());
        Self { read, checked: None, replies, batches, missing, has_failed: false, bytes: 0 }
    }

    /// The size of the results that it has been given.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn hear(&mut self, home: KernelId, step: Step, reply: Reply) -> Progress {
        match (step, reply) {
            (Step::Check, Reply::Read(Answer::NeedsBranches(read), batch)) => {
                let is_same = read.view == self.read.view && read.argument == self.read.argument;
                if !is_same || read.branches > self.read.branches {
                    return Progress::Again(read);
                }
                // A branch that has been merged is no longer waited for.
                self.replies.truncate(read.branches as usize);
                self.missing = self.replies.iter().filter(|reply| reply.is_none()).count();
                self.has_failed = self.replies.iter().flatten().any(|it| size_of(it).is_none());
                (self.read, self.checked) = (read, Some(batch));
                self.advance(home)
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
                self.advance(home)
            }
            (Step::Combine, Reply::Read(Answer::NeedsBranches(read), _)) => Progress::Again(read),
            (Step::Combine, Reply::Read(Answer::View(result), batch)) => {
                let branches = self.batches.as_slice().into();
                Progress::End(Reply::Combined(Combined { result, batch, branches }))
            }
            (_, reply) => Progress::End(refusal(home, reply)),
        }
    }

    fn advance(&mut self, home: KernelId) -> Progress {
        if self.bytes > BRANCH_RESULTS_BYTES_MAX {
            let detail = format!(
                "the results of an actor's branches may have at most {BRANCH_RESULTS_BYTES_MAX} bytes together"
            );
            return Progress::End(Reply::Refused(Problem::new(Code::TooLarge, detail)));
        }
        // Even a failure waits for the check, which may find that the branch is not needed.
        let Some(batch) = self.checked.filter(|_| self.missing == 0 || self.has_failed) else {
            return Progress::Wait;
        };
        let mut results = Vec::with_capacity(self.replies.len());
        for reply in std::mem::take(&mut self.replies).into_iter().flatten() {
            match reply {
                Reply::Read(Answer::View(Ok(result)), batch) => {
                    results.push(result);
                    self.batches.push(batch);
                }
                Reply::Read(Answer::View(result), _) => {
                    let failed = Combined { result, batch, branches: [].into() };
                    return Progress::End(Reply::Combined(failed));
                }
                reply => return Progress::End(refusal(home, reply)),
            }
        }
        Progress::Combine(BranchResults { read: self.read.clone(), results })
    }
}

/// The size of a view's result, if it has one.
fn size_of(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Read(Answer::View(Ok(result)), _) => Some(result.len()),
        _ => None,
    }
}

fn refusal(home: KernelId, reply: Reply) -> Reply {
    Reply::Refused(match reply {
        Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _) => problem,
        _ => {
            let detail = format!("a combined read on kernel {home} got an answer of another kind");
            Problem::new(Code::Unavailable, detail)
        }
    })
}
