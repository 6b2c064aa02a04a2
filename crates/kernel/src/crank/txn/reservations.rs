//! Runs [reservations](crate::txn::reservations): at the [`branch`] that asks for one, and at the [`home`] that holds it.

mod branch;
mod home;

use crate::api::origin::Account;
use crate::crank::Crank;
use crate::messages::txn::TxnMessage;
use crate::state::State;
use crate::txn::reservations::held::holder_of;
use crate::txn::reservations::notes::{Note, Unsent};
use crate::{Fault, KernelId, Source, Time};

impl Crank<'_> {
    /// Acts on the notes that another kernel has written in a batch of this time.
    pub(super) fn take_notes(
        &mut self,
        sender: KernelId,
        (written, notes): (Time, &[u8]),
    ) -> Result<(), Fault> {
        if !self.state.is_peer(sender) {
            return Ok(());
        }
        let slots = self.state.mail.slots;
        self.work.scope.run.decided = Some(written);
        for note in Note::read_all(notes) {
            match note {
                Note::Ask { ticket, home, changes, wants } => {
                    self.take_reservation(holder_of(slots, sender, ticket), home, &changes, wants)?
                }
                Note::Answer(ticket, answer) => self.hear_of_reservation((sender, ticket), answer),
                Note::End { ticket, is_made } => {
                    self.end_reservation(holder_of(slots, sender, ticket), is_made)?
                }
            }
        }
        self.work.scope.run.decided = None;
        self.commit_effects()
    }

    fn add_note(&mut self, to: KernelId, note: &Note<'_>) {
        self.state.txns.reservations.notes.add(to, self.id, note);
    }
}

impl State {
    /// Queues a look at the asks that are short, and says whether there are any.
    #[inline]
    pub fn queue_review_of_asks(&mut self) -> bool {
        let oldest = self.txns.reservations.held.short().next().map(|it| it.2.source);
        let Some(source) = oldest.map(Source::Delivery) else { return false };
        let own = self.mail.slots.vat_on(self.id);
        self.signal_for((source, Account::default()), own, &TxnMessage::ReviewAsks);
        true
    }

    /// Ends a batch. So a kernel's answer to a flush follows the ends of all reservations that it had decided on.
    pub fn send_notes(&mut self) {
        for Unsent { to, source, bytes } in self.txns.reservations.notes.take() {
            let source = (Source::Delivery(source), Account::default());
            let message = TxnMessage::Notes(self.head.time, &bytes);
            self.signal_for(source, self.mail.slots.vat_on(to), &message);
        }
    }
}
