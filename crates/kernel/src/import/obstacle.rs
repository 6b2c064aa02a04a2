//! What can stand in the way of a conversion.

use crate::ActorId;

/// One reason why a kernel cannot be converted yet. It prints with what to do.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Obstacle {
    #[error(
        "the app `{app}` has an escrow: build it with this version's SDK, and give that file with --app"
    )]
    NeedsRebuiltModule { app: String },
    #[error(
        "the file of --app number {number} cannot take over; change the app and build it again: {why}"
    )]
    UnfitModule { number: usize, why: String },
    #[error(
        "a message, timer or incident needs `{actor_type}.{method}` as it was: keep that method, with its argument, \
         result and callers, in the rebuilt app, or first deliver or discard what needs it"
    )]
    MethodHasChanged { actor_type: String, method: String },
    #[error(
        "a deploy of `{app}` has not reached every kernel: let the old cluster run, and deploy it there again if this lasts"
    )]
    DeployUnderWay { app: String },
    #[error(
        "a vouch or a restore has not ended: let the old cluster run, with every kernel up and no vat paused"
    )]
    RecoveryUnderWay,
    #[error(
        "{actor} is recounting its escrow after a vouch or a restore: let the old cluster run, and resume the actor if it is paused"
    )]
    ActorIsRecovering { actor: ActorId },
    #[error("`{method}` of {actor} has a hold open: let the old cluster run until that has ended")]
    OpenHold { actor: ActorId, method: String },
    #[error(
        "`{method}` waits at {actor}, which is part of a split actor: let the old cluster run until it has ended, or, if it waits at the home, merge the actor"
    )]
    TaskOfSplitActor { actor: ActorId, method: String },
    #[error(
        "`{method}` of {actor} has failed, and waits to send its undos: let the old cluster run, and resume any vat that it has sent to"
    )]
    TaskIsFailing { actor: ActorId, method: String },
    #[error(
        "`{method}` of {actor} began on an older version, and has taken out rows that a newer one stored: let the old cluster run until it has ended"
    )]
    TaskHasNewerRows { actor: ActorId, method: String },
}

impl Obstacle {
    /// Whether it usually goes away if the old cluster runs on without clients.
    pub fn passes_by_itself(&self) -> bool {
        !matches!(
            self,
            Self::NeedsRebuiltModule { .. }
                | Self::UnfitModule { .. }
                | Self::MethodHasChanged { .. }
        )
    }
}
