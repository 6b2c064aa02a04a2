//! Runs views on the state of a snapshot.

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use crank_kernel::{
    ActorId, Answer, BranchBooks, BranchRead, BranchResults, Kernel, KernelId, Query, Sandbox,
    Subject,
};
use crank_node::{Combined, Reply};

use super::SnapshotCut;
use crate::{AuditError, Auditor, Budget, Finding, History, Live, Origin, Progress};

/// A view asks for its branches once for one asset, and once more for all.
const PASSES_MAX: usize = 3;

/// It keeps the kernels that it has replayed, as far as they fit, since everybody reads the same snapshot after a close.
pub struct SnapshotReader {
    sandbox: Sandbox,
    memory_bytes: u64,
    /// By snapshot and kernel. The one that was used last comes last.
    kernels: VecDeque<((String, KernelId), Kernel)>,
}

impl SnapshotReader {
    /// One that keeps kernels in about this much memory.
    pub fn new(sandbox: Sandbox, memory_bytes: u64) -> Self {
        Self { sandbox, memory_bytes, kernels: VecDeque::new() }
    }

    /// Answers a [`Query::View`] of an actor of this kernel, as a node would have then.
    ///
    /// `indexed` gives what is known of an actor's branches on so many kernels. The kernel of any other is replayed.
    pub fn read(
        &mut self,
        origin: &dyn Origin,
        snapshot: &SnapshotCut,
        (home, query): (KernelId, &Query),
        indexed: impl Fn(&ActorId, u32) -> Vec<Option<BranchBooks>>,
    ) -> Result<Reply, AuditError> {
        if let Some(reply) = self.combine(origin, snapshot, (home, query), &indexed)? {
            return Ok(reply);
        }
        // A node would wait for a commit that makes or destroys the actor. At a snapshot that never comes.
        if let Query::View { actor, .. } = query {
            self.commit_parts(origin, snapshot, (home, actor))?;
        }
        let words = "the actor's parts cannot be added up at this snapshot";
        self.combine(origin, snapshot, (home, query), &indexed)?
            .ok_or_else(|| AuditError::Absent(words.into()))
    }

    /// Commits the parts at an actor whose roots had decided so, as a snapshot's tables do.
    fn commit_parts(
        &mut self,
        origin: &dyn Origin,
        snapshot: &SnapshotCut,
        (home, actor): (KernelId, &ActorId),
    ) -> Result<(), AuditError> {
        let query = Query::Roots(Subject::Actor(actor.clone()));
        let Answer::Roots(roots) = self.ask(origin, snapshot, home, &query)? else { return Ok(()) };
        let mut decisions = Vec::new();
        for root in roots {
            let kernel = self.take(origin, snapshot, root)?;
            decisions.push(kernel.decisions());
            self.kernels.push_back(((snapshot.id.clone(), root), kernel));
        }
        let kernel = self.take(origin, snapshot, home)?.with_decisions(&decisions, &mut |_| {});
        let kernel = kernel.map_err(|it| Finding::in_file(home, snapshot.batch(home), "", it))?;
        self.kernels.push_back(((snapshot.id.clone(), home), kernel));
        Ok(())
    }

    /// Nothing if the view asks for other kernels again and again.
    fn combine(
        &mut self,
        origin: &dyn Origin,
        snapshot: &SnapshotCut,
        (home, query): (KernelId, &Query),
        indexed: impl Fn(&ActorId, u32) -> Vec<Option<BranchBooks>>,
    ) -> Result<Option<Reply>, AuditError> {
        let mut ask = |kernel, query: &Query| self.ask(origin, snapshot, kernel, query);
        let (mut answer, batch) = (ask(home, query)?, snapshot.batch(home));
        for _ in 0..PASSES_MAX {
            let (Answer::NeedsBranches(read), Query::View { principal, actor, view, argument }) =
                (answer.clone(), query.clone())
            else {
                return Ok(Some(Reply::Read(answer, batch)));
            };
            let (kernels, mut results) = ((0..read.branches).map(KernelId), Vec::new());
            let mut known = indexed(&actor, read.branches).into_iter();
            for kernel in kernels.clone() {
                let books = known.next().flatten();
                if !read.needs(kernel.0) {
                    results.push(Default::default());
                    continue;
                }
                if let Some(books) = books
                    && let (batch, hash) = books.end()
                    && snapshot.ends_with(kernel, batch, hash)
                    && let Some(result) = books.result(&actor, &read)
                {
                    results.push(result);
                    continue;
                }
                let BranchRead { view, argument, .. } = read.clone();
                match ask(kernel, &Query::Branch { actor: actor.clone(), view, argument })? {
                    Answer::Branch(result) => results.push(result),
                    failure => return Ok(Some(Reply::Read(failure, batch))),
                }
            }
            let branches = Box::new(BranchResults { read, results });
            answer = ask(home, &Query::Combine { principal, actor, view, argument, branches })?;
            if let Answer::View(result) = answer {
                let branches = kernels.map(|kernel| snapshot.batch(kernel)).collect();
                return Ok(Some(Reply::Combined(Combined { result, batch, branches })));
            }
        }
        Ok(None)
    }

    fn ask(
        &mut self,
        origin: &dyn Origin,
        snapshot: &SnapshotCut,
        id: KernelId,
        query: &Query,
    ) -> Result<Answer, AuditError> {
        let kernel = self.take(origin, snapshot, id)?;
        let answer =
            kernel.query(query).map_err(|it| Finding::in_file(id, kernel.batch(), "", it))?;
        self.kernels.push_back(((snapshot.id.clone(), id), kernel));
        Ok(answer)
    }

    /// Takes a kernel out of those that are kept, or else replays it.
    fn take(
        &mut self,
        origin: &dyn Origin,
        snapshot: &SnapshotCut,
        id: KernelId,
    ) -> Result<Kernel, AuditError> {
        let kept = self.kernels.iter().position(|((of, own), _)| *of == snapshot.id && *own == id);
        if let Some((_, kernel)) = kept.and_then(|place| self.kernels.remove(place)) {
            return Ok(kernel);
        }
        let (history, progress) = (&Live::open_at(origin, id)?, &Progress::default());
        let budget = Budget { jobs: NonZeroUsize::MAX, memory_bytes: self.memory_bytes };
        let auditor = Auditor { history, sandbox: &self.sandbox, progress, budget };
        let seats = auditor.seats(id, history.outline(id)?.checkpoint_by(snapshot.batch(id)));
        self.kernels.drain(..(self.kernels.len() + 1).saturating_sub(seats));
        auditor.kernel_at(snapshot, id)
    }
}
