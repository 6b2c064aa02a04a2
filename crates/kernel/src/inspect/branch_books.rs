//! What all branches on one kernel owned at a cut.
//!
//! A read of a split actor at a snapshot needs that of every kernel. The index keeps it, so only the actor's home is replayed.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_abi::home_id;
use serde::{Deserialize, Serialize};

use crate::api::rules::ASK_FUEL;
use crate::collections::encoding;
use crate::crank::parts::books::Books;
use crate::crank::parts::totals::OWNED;
use crate::crank::txn::reads::OpenChanges;
use crate::escrow::Part;
use crate::{ActorId, Batch, BatchIndex, BranchRead, Fault, Hash, Kernel};

/// Traders wait for a close, so no more accounts are read than take a few milliseconds.
const ACCOUNTS_MAX: u64 = 50_000;
const EMPTY_LIST: &[u8] = &[0];

/// The branches of one kernel, after one batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchBooks {
    batch: BatchIndex,
    hash: Hash,
    /// Each branch's encoded [`Part`] and open changes by its actor, or nothing if there was no time to read it. What the kernel
    /// has decided, if anything, lies under a name that no actor has.
    parts: BTreeMap<ActorId, Option<Bytes>>,
}

impl BranchBooks {
    /// Those of a kernel that has no branches.
    pub fn empty(batch: BatchIndex, hash: Hash) -> Self {
        Self { batch, hash, parts: BTreeMap::new() }
    }

    /// The last batch before the cut, and its hash.
    pub fn end(&self) -> (BatchIndex, Hash) {
        (self.batch, self.hash)
    }

    /// A copy that must be asked about no other actor.
    pub fn only(&self, actor: &ActorId) -> Self {
        let parts =
            [actor.clone(), nobody()].map(|it| self.parts.get(&it).map(|part| (it, part.clone())));
        Self { parts: parts.into_iter().flatten().collect(), ..*self }
    }

    /// A result that serves for a read of an actor's branch, unless only the kernel itself can tell.
    pub fn result(&self, actor: &ActorId, read: &BranchRead) -> Option<Bytes> {
        let part =
            self.parts.get(actor).cloned().unwrap_or_else(|| Some(encode(&Part::default(), &[])));
        let decided = self.parts.get(&nobody()).cloned().flatten();
        let decided = decided.unwrap_or(Bytes::from_static(EMPTY_LIST));
        part.filter(|_| read.view == OWNED).map(|part| [part, decided].concat().into())
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        let entries = self.parts.len() * size_of::<(ActorId, Bytes)>();
        entries + self.parts.values().flatten().map(Bytes::len).sum::<usize>()
    }
}

impl Kernel {
    /// What its branches own now, if it will take a cut before it runs this batch.
    pub fn branch_books_before(&self, next: &Batch) -> Result<Option<BranchBooks>, Fault> {
        self.state.cut_in(&next.inputs).map(|_| self.branch_books()).transpose()
    }

    #[cold]
    fn branch_books(&self) -> Result<BranchBooks, Fault> {
        let mut all = BranchBooks::empty(self.batch(), self.hash());
        let mut fuel = ACCOUNTS_MAX * ASK_FUEL;
        let mut names = Vec::from_iter(self.state.actors.branches());
        names.sort_unstable();
        for branch in names.iter().filter_map(|name| name.address()) {
            let read = Books::open(&self.state, branch, fuel).and_then(|mut books| {
                let part = books.owned(None);
                fuel = books.fuel_left().saturating_sub(ASK_FUEL);
                part
            });
            let part = match read {
                Ok(part) => Some(encode(&part, &self.state.open_changes(branch, None))),
                Err(halt) => halt.into_failure().map(|_| None)?,
            };
            all.parts.insert(ActorId::new(branch.actor_type, home_id(branch.id)), part);
        }
        let decided = Some(self.state.decided()).filter(|it| !it.is_empty());
        all.parts
            .extend(decided.map(|it| {
                (nobody(), Some(encoding::encode(&mut Vec::new(), &it).to_vec().into()))
            }));
        Ok(all)
    }
}

fn nobody() -> ActorId {
    ActorId::new("", "")
}

fn encode(part: &Part, open: &[OpenChanges]) -> Bytes {
    postcard::to_extend(&(part, open), Vec::new()).expect("a part always encodes").into()
}
