//! One undo, as a task keeps it.

use crank_abi::{CallId, Envelope};
use serde::{Deserialize, Serialize};

use crate::api::fault::decode_own;
use crate::api::id::ModuleTag;

use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{encode, take};
use crate::messages::lineage::Lineage;
use crate::messages::message::Premise;
use crate::parts::{ESCROW, wire};
use crate::{DeliveryId, Fault, escrow};

/// A call that an actor has written to itself, to take one of its changes back.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Undo {
    /// The encoded [`Envelope`], and after that its [`Premise`] and the crank that registered it, if it has those.
    pub message: Stored,
    pub written_for: ModuleTag,
    /// It is fixed when the undo is registered, since the order of replies may differ after a restore.
    pub lineage: Lineage,
    pub status: Status,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Status {
    /// Its change is committed.
    Due,
    /// It is not sent unless this request to the outside turns out to have had an effect.
    AwaitsFetch(CallId),
    /// The home has made a change for this call, and no crank that heard of that has been committed.
    UnheardChange(CallId),
    /// The same for a hold. Nobody could end that, so this is sent even if the handler succeeds.
    UnheardHold(CallId),
    /// Another task has committed its change, and has handed it over.
    Received,
    /// A module of format 5 has registered it, to any actor. It is dropped if this call turns out to have had no effect.
    Old(Option<CallId>),
    /// [Format 6](crate::tasks::format_6) could not tell whether its step had changed anything. It marks its task.
    InDoubt { is_received: bool },
}

impl Undo {
    pub fn envelope(&self) -> Result<Envelope<'_>, Fault> {
        Ok(self.open()?.0)
    }

    pub fn premise(&self) -> Result<Option<Premise>, Fault> {
        let needs_one = self.envelope()?.method != ESCROW;
        Ok(self.trailer()?.map(|it| it.0).or(needs_one.then_some(Premise::IsFromBefore)))
    }

    pub fn registered_in(&self) -> Result<Option<DeliveryId>, Fault> {
        Ok(self.trailer()?.map(|it| it.1))
    }

    pub fn set_registered_in(&mut self, crank: DeliveryId) -> Result<(), Fault> {
        if let Some((premise, _)) = self.trailer()? {
            self.message =
                Stored::new(encode(&mut Vec::new(), &(self.envelope()?, premise, crank)));
        }
        Ok(())
    }

    pub fn is_due(&self) -> bool {
        matches!(self.status, Status::Due | Status::Received | Status::InDoubt { .. })
    }

    fn trailer(&self) -> Result<Option<(Premise, DeliveryId)>, Fault> {
        Some(self.open()?.1).filter(|rest| !rest.is_empty()).map(decode_own).transpose()
    }

    fn open(&self) -> Result<(Envelope<'_>, &[u8]), Fault> {
        take(self.message.read()?).ok_or_else(|| Fault::Damaged("an undo has no envelope".into()))
    }

    pub fn is_transfer(&self) -> Result<bool, Fault> {
        Ok(matches!(self.for_escrow()?, Some(escrow::Message::Transfer(_))))
    }

    pub fn for_escrow(&self) -> Result<Option<escrow::Message>, Fault> {
        let Envelope { method, argument, .. } = self.envelope()?;
        Ok(Some(argument).filter(|_| method == ESCROW).and_then(wire::read))
    }

    pub fn is_unheard(&self) -> bool {
        matches!(self.status, Status::UnheardChange(_) | Status::UnheardHold(_))
    }

    pub fn is_for_unheard_hold(&self) -> bool {
        matches!(self.status, Status::UnheardHold(_))
    }
}
