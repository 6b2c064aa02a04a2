//! One attempt at a combined read: the branches, and then the home.

use crank_kernel::{
    Answer, BatchIndex, BranchRead, BranchResults, Code, KernelId, Problem, Received,
};

use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::step::Step;
use crate::{Combined, Freshness, Reply};

/// What a pass wants after a step has ended.
pub enum Progress {
    Wait,
    Combine(Combine),
    /// The readers need another pass, which reads this.
    Again(BranchRead),
    /// The view has answered without branches.
    Plain(Reply),
    End(Reply),
}

/// How the home is to be read.
pub struct Combine {
    pub results: BranchResults,
    pub received: Box<[Received]>,
    pub freshness: Freshness,
}

impl Combine {
    fn linearizable(results: BranchResults) -> Self {
        Self { results, received: [].into(), freshness: Freshness::Linearizable }
    }
}

pub struct Pass {
    read: BranchRead,
    /// The home's batch, once the check has answered.
    checked: Option<BatchIndex>,
    /// By kernel. Empty once the home is being read.
    replies: Vec<Option<Reply>>,
    batches: Vec<BatchIndex>,
    /// The branches' results, while the home is being read in a way that it may refuse.
    kept: Option<BranchResults>,
    missing: usize,
    has_failed: bool,
    bytes: usize,
}

impl Pass {
    pub fn new(read: BranchRead) -> Self {
        let missing = read.branches as usize;
        let (replies, batches) = (vec![None; missing], Vec::new());
        Self {
            read,
            checked: None,
            replies,
            batches,
            kept: None,
            missing,
            has_failed: false,
            bytes: 0,
        }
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
            // The replica is behind the branches, or a forced recovery has set its numbers back.
            (Step::Combine, Reply::Refused(problem) | Reply::Read(Answer::Refused(problem), _))
                if problem.code == Code::Unavailable
                    && let Some(results) = self.kept.take() =>
            {
                Progress::Combine(Combine::linearizable(results))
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
        let mut received = Vec::with_capacity(self.replies.len());
        for reply in std::mem::take(&mut self.replies).into_iter().flatten() {
            match reply {
                Reply::Read(Answer::Branch(result, from_home), batch) => {
                    results.push(result);
                    received.push(from_home);
                    self.batches.push(batch);
                }
                Reply::Read(Answer::View(result @ Err(_)), _) => {
                    let failed = Combined { result, batch, branches: [].into() };
                    return Progress::End(Reply::Combined(failed));
                }
                reply => return Progress::End(refusal(home, reply)),
            }
        }
        let results = BranchResults { read: self.read.clone(), results };
        // Only the branch on the home's kernel says which era a batch of that kernel belongs to.
        let Some(&own) = self.batches.get(home.0 as usize) else {
            return Progress::Combine(Combine::linearizable(results));
        };
        self.kept = Some(results.clone());
        let freshness = Freshness::AtLeast(batch.max(own));
        Progress::Combine(Combine { results, received: received.into(), freshness })
    }
}

/// The size of a branch's result, if it has one.
fn size_of(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Read(Answer::Branch(result, _), _) => Some(result.len()),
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
