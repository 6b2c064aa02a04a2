//! What a task has open with its actor's escrow: its holds, and its changes that wait.

use crank_abi::{CallId, ChangeKind, HoldId, read_amounts};
use serde::{Deserialize, Serialize};

use crate::api::rules::{ALARM_ENTRY_BYTES, TASK_ENTRY_BYTES};
use crate::checkpoint::stored::Stored;
use crate::escrow::{Birth, Held, Ruling};
use crate::parts::wire;
use crate::{Fault, Time};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Claims {
    list: Vec<Claim>,
    /// How many holds the task has ever taken.
    holds_taken: u32,
    /// Whether it has ended with holds open, which are now [rows](crate::crank::parts::holds).
    has_left_holds: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// As the guest has listed them.
    pub changes: Stored,
    pub stage: Stage,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// They are set aside under this recovery.
    Held { id: HoldId, recovery: u64 },
    /// The task is at the home, which ends the call when they can be tried again.
    Waiting { call: CallId, kind: ChangeKind, since: Time },
    /// The task waits for the end of the merge of this split. It lists no changes.
    Merging { call: CallId, generation: u64 },
    /// The task is at a branch, which has asked the home under this recovery.
    Asked { call: CallId, kind: ChangeKind, recovery: u64, ruling: Option<Box<Ruling>> },
    /// The task has asked for a transfer. Unless that is a hold, it has the call's argument in place of a list, so that quotas count that.
    Transferring { call: CallId, kind: ChangeKind, birth: Birth, ruling: Option<Box<Ruling>> },
}

/// What the crank under way has done with its task's claims.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct CrankClaims {
    /// All of them, if it has changed any.
    edited: Option<Claims>,
    /// Whether it has made a change, or has asked its home for one.
    has_changed: bool,
    /// Whether it has asked for one that may wait for funds.
    may_wait: bool,
}

impl Claims {
    pub fn has_holds(&self) -> bool {
        self.has_left_holds || self.has_own_holds()
    }

    /// Whether it has any that have not become rows, as those of a cancelled task do when they get their undos.
    pub fn has_own_holds(&self) -> bool {
        self.list.iter().any(|it| matches!(it.stage, Stage::Held { .. }))
    }

    /// About how much memory they take.
    pub fn weight(&self) -> u64 {
        let weight = |claim: &Claim| match claim.stage {
            // It stands for its transaction, which has a record at its root and parts or places at its parties.
            Stage::Transferring { .. } => 3 * (TASK_ENTRY_BYTES + claim.changes.len() as u64),
            _ => ALARM_ENTRY_BYTES + claim.changes.len() as u64,
        };
        self.list.iter().map(weight).sum()
    }

    /// Takes over from a crank that is being committed.
    #[inline]
    pub fn commit(&mut self, crank: &mut CrankClaims) {
        if let Some(edited) = crank.edited.take() {
            *self = edited;
        }
    }

    /// Keeps the home's answer to a call, until the guest asks for it.
    pub fn hear(&mut self, ended: CallId, result: &[u8]) {
        for claim in &mut self.list {
            if let Stage::Asked { call, ruling, .. } | Stage::Transferring { call, ruling, .. } =
                &mut claim.stage
                && *call == ended
            {
                *ruling = wire::read_ruling(result).map(Box::new);
            }
        }
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.list.iter().try_for_each(|claim| claim.changes.check())
    }

    /// Claims that stand for the holds which a task has left.
    pub fn left_behind() -> Self {
        Self { has_left_holds: true, ..Self::default() }
    }

    pub fn has_left_holds(&self) -> bool {
        self.has_left_holds
    }

    pub fn holds(&self) -> impl Iterator<Item = Result<(HoldId, Held), Fault>> {
        self.list.iter().filter_map(|Claim { changes, stage }| {
            let &Stage::Held { id, recovery } = stage else { return None };
            Some(changes.read().map(|list| {
                let changes = read_amounts(list).flatten().filter(|it| it.1 != 0);
                (id, Held { changes: changes.map(|it| (it.0.into(), it.1)).collect(), recovery })
            }))
        })
    }

    /// The transfers of whose end the handler has not heard.
    pub fn transfers(&self) -> impl Iterator<Item = (CallId, ChangeKind, Birth)> {
        self.list.iter().filter_map(|claim| match claim.stage {
            Stage::Transferring { call, kind, birth, .. } => Some((call, kind, birth)),
            _ => None,
        })
    }

    /// The list of the changes that wait for a call to end, unless they are a transfer's.
    pub fn waiting_for(&self, call: CallId) -> Option<&[u8]> {
        let is_change = |it: &Stage| matches!(it, Stage::Waiting { .. } | Stage::Asked { .. });
        let claim = self.list.iter().find(|it| is_change(&it.stage) && it.stage.waits_for(call));
        Some(claim?.changes.read().ok()?)
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn add(&mut self, changes: &[u8], stage: Stage) {
        self.list.reserve_exact(usize::from(self.list.is_empty()));
        self.list.push(Claim { changes: Stored::new(changes), stage });
    }

    pub fn add_hold(&mut self, changes: &[u8], recovery: u64) -> HoldId {
        let id = HoldId(self.holds_taken);
        self.holds_taken = self.holds_taken.wrapping_add(1);
        self.add(changes, Stage::Held { id, recovery });
        id
    }

    pub fn take(&mut self, is_it: impl Fn(&Stage) -> bool) -> Option<Claim> {
        let place = self.list.iter().position(|claim| is_it(&claim.stage))?;
        Some(self.list.swap_remove(place))
    }
}

impl Stage {
    pub fn is_hold(&self, hold: HoldId) -> bool {
        matches!(self, Self::Held { id, .. } if *id == hold)
    }

    pub fn waits_for(&self, ended: CallId) -> bool {
        matches!(self, Self::Waiting { call, .. } | Self::Merging { call, .. } | Self::Asked { call, .. } | Self::Transferring { call, .. } if *call == ended)
    }
}

impl CrankClaims {
    /// Forgets everything, in place.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self { edited, has_changed, may_wait } = self;
        (*has_changed, *may_wait) = (false, false);
        *edited = None;
    }

    /// How much more its task's claims would weigh.
    pub fn growth(&self, before: &Claims) -> u64 {
        self.edited.as_ref().map_or(0, |after| after.weight().saturating_sub(before.weight()))
    }

    pub fn edit(&mut self, before: &Claims) -> &mut Claims {
        self.edited.get_or_insert_with(|| before.clone())
    }

    pub fn note_change(&mut self) {
        self.has_changed = true;
    }

    pub fn note_wait(&mut self) {
        self.may_wait = true;
    }

    pub fn may_wait(&self) -> bool {
        self.may_wait
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }
}
