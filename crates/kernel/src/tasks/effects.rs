//! What a crank leaves behind, held back until it is committed.

use std::ops::Range;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::api::id::{Due, InVat};
use crate::messages::lineage::Offspring;
use crate::messages::message::{Message, Waiter};
use crate::parts::claims::CrankClaims;
use crate::tasks::conditions::CrankConditions;
use crate::tasks::crank_undos::CrankUndos;
use crate::tasks::isolation::Access;
use crate::tasks::lives::CrankLife;
use crate::tasks::task::OpenCall;
use crate::{EventLog, Fetch};

/// What the crank under way has asked for, apart from its writes, which `Actors` journals.
#[derive(Default)]
pub(crate) struct Effects {
    pub messages: Vec<Message>,
    /// Alarms to set or, with no message, to cancel.
    pub alarms: Vec<(InVat<Due>, Option<Message>)>,
    pub events: EventLog,
    pub fetches: Vec<(Fetch, Waiter)>,
    pub offspring: Offspring,
    pub calls: Vec<OpenCall>,
    /// The ids of the calls that were last said to be awaited together.
    pub party: Range<u32>,
    pub undos: CrankUndos,
    pub claims: CrankClaims,
    /// Whether it delivers a message between the parts of an actor. Its reply is then as urgent as that was.
    pub has_no_guest: bool,
    /// Whether it has sent a one-way message that could become a dead letter.
    pub has_fallible_send: bool,
    /// Whether the answer is `Undone`.
    pub is_undone: bool,
    /// The vats that the handler has looked for, and so will probably cause messages to.
    pub located: Vec<VatId>,
    /// The encoded `Return` or `Forward`, or nothing. It becomes a message only at the commit,
    /// since it must say whether the handler had effects.
    pub answer: Vec<u8>,
    /// The vat that a `Forward` is for.
    pub forwarded_to: Option<VatId>,
    /// How many of `messages` were sent before the answer.
    pub sent_before_answer: usize,
    /// How many random numbers were drawn.
    pub draws: u64,
    pub access: Access,
    pub life: CrankLife,
    /// The place among `events` of the end that this handler's own `destroy` has added.
    pub own_end: Option<usize>,
    /// Nothing unless it has looked at a condition.
    pub conditions: Option<Box<CrankConditions>>,
}

/// What of that is the running handler's own, if it is part of a transaction.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct OwnEffects {
    offspring: Offspring,
    undos: CrankUndos,
    claims: CrankClaims,
    answer: Vec<u8>,
    forwarded_to: Option<VatId>,
    sent_before_answer: usize,
    draws: u64,
    access: Access,
    life: CrankLife,
    own_end: Option<usize>,
}

impl Effects {
    /// Copies that, for a journal that [begins with this write](CrankUndos::rebased).
    pub fn copy_own(&self, first_write: Option<usize>) -> OwnEffects {
        let Self { offspring, forwarded_to, sent_before_answer, draws, own_end, .. } = *self;
        OwnEffects {
            offspring,
            undos: self.undos.rebased(first_write),
            claims: self.claims.clone(),
            answer: self.answer.clone(),
            forwarded_to,
            sent_before_answer,
            draws,
            access: self.access.clone(),
            life: self.life.clone(),
            own_end,
        }
    }

    pub fn restore_own(&mut self, own: OwnEffects) {
        OwnEffects {
            offspring: self.offspring,
            undos: self.undos,
            claims: self.claims,
            answer: self.answer,
            forwarded_to: self.forwarded_to,
            sent_before_answer: self.sent_before_answer,
            draws: self.draws,
            access: self.access,
            life: self.life,
            own_end: self.own_end,
        } = own;
    }

    /// About how much memory it keeps for later cranks.
    pub fn room_bytes(&self) -> usize {
        let Self { messages, alarms, events, fetches, calls, located, answer, .. } = self;
        let lists = [
            messages.capacity(),
            alarms.capacity(),
            fetches.capacity(),
            calls.capacity(),
            located.capacity(),
        ];
        answer.capacity() + events.room_bytes() + size_of::<Message>() * lists.iter().sum::<usize>()
    }

    /// Exchanges what is the running handler's own, and keeps what its whole transaction leaves.
    #[inline]
    pub fn swap_own(&mut self, other: &mut Self) {
        macro_rules! swap {
            ($($field:ident),*) => {
                let Self { messages: _, alarms: _, events: _, located: _, has_fallible_send: _, $($field),* } = self;
                $(std::mem::swap($field, &mut other.$field);)*
            };
        }
        swap!(
            fetches,
            offspring,
            calls,
            party,
            undos,
            claims,
            has_no_guest,
            is_undone,
            answer,
            forwarded_to,
            sent_before_answer,
            draws,
            access,
            life,
            own_end,
            conditions
        );
    }

    /// Forgets everything, but keeps the buffers.
    #[inline(never)]
    pub fn clear(&mut self) {
        // A commit has taken all these.
        if self.messages.len() | self.alarms.len() | self.events.len() != 0 {
            std::hint::cold_path();
            self.messages.clear();
            self.alarms.clear();
            self.events.clear();
        }
        self.located.clear();
        self.has_fallible_send = false;
        self.clear_own();
    }

    /// Forgets what is the running handler's own.
    pub fn clear_own(&mut self) {
        self.fetches.clear();
        self.access = Access::default();
        self.life = CrankLife::default();
        (self.conditions, self.own_end) = (None, None);
        self.offspring = Offspring::default();
        self.calls.clear();
        self.undos.clear();
        self.answer.clear();
        (self.forwarded_to, self.is_undone) = (None, false);
        self.claims.clear();
        self.has_no_guest = false;
        (self.sent_before_answer, self.draws, self.party) = (0, 0, 0..0);
    }
}
