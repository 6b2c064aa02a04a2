//! Runs [transactions](crate::txn).
//!
//! | File | Job |
//! |---|---|
//! | [`root`] | A delivery that may begin one, each later run of it, and its end |
//! | [`part`] | The same on any other kernel |
//! | [`inbox`] | What each message between parts does |
//! | [`calls`] | A call: nested on this kernel, or by way of the tape |
//! | [`long`], [`long_handlers`] | Going on where a long transaction has stopped, and letting others have turns |
//! | [`asks`] | What a handler may ask, and the locks that this takes |
//! | [`amounts`], [`transfer`] | Changes to escrows, and waiting for funds |
//! | [`refusals`], [`refusal_order`] | Waiting until a refusal is certain, and its place in the serial order |
//! | [`moves`] | Deciding at the kernel of a crowded actor |
//! | [`sends`] | Delivering a message before a later call to the same actor |
//! | [`circles`] | Transactions that wait for each other's lanes |
//! | [`time`] | Keeping the time that handlers read in the serial order |
//! | [`events`] | Ordering an event and the `destroy` of its recipient |
//! | [`timers`] | Cancelling another part's timer |
//! | [`waits`] | Meeting a lock, waiting, and being woken |
//! | [`letting_go`] | Holding nothing while a wait leads to what is paused or down |
//! | [`overload`] | Refusing requests that meet a full queue after their first run |
//! | [`reads`] | What a client's read shows of open parts |
//! | [`write_set`] | Savepoints, and saving or committing what several actors have written |

pub mod amounts;
pub mod asks;
pub mod calls;
pub mod circles;
pub mod events;
pub mod forwards;
pub mod inbox;
pub mod letting_go;
pub mod long;
pub mod long_handlers;
pub mod moves;
pub mod order;
pub mod overload;
pub mod part;
pub mod reads;
pub mod refusal_order;
pub mod refusals;
pub mod root;
pub mod sends;
pub mod time;
pub mod timers;
pub mod transfer;
pub mod waits;
pub mod write_set;

use crank_abi::{Failure, FailureKind, VatId};

use crate::api::origin::Account;
use crate::api::rules::BYTE_FUEL;
use crate::checkpoint::chain::Link;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::{Lane, Letter, Message, Sender};
use crate::messages::txn::{Setback, TxnMessage, side_vat};
use crate::state::State;
use crate::txn::scope::Interrupt;
use crate::{DeliveryId, Fault, KernelId, Sent, Source};

impl State {
    /// A message of a transaction from one of this kernel's vats, which `write` encodes.
    fn txn_message(
        &mut self,
        (from, to): (VatId, VatId),
        (source, account): (Source, Account),
        scratch: &mut Vec<u8>,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Message {
        scratch.clear();
        Letter::begin_txn(scratch, source, account);
        write(scratch);
        Letter::add_time(scratch, self.txns.tick(self.head.time));
        let lane = Lane { to, from: Sender::Vat(from) };
        Message { lane, letter: Stored::new(&scratch[..]), is_urgent: false }
    }

    /// Sends a message in the name of an earlier crank, so that it is part of that crank's trace.
    ///
    /// Each `Retry` has a lane of its own, as a new call has. In one lane, all that were woken would share a single turn among those.
    fn signal_for(&mut self, source: (Source, Account), to: VatId, message: &TxnMessage<'_>) {
        let from = match message {
            TxnMessage::Retry(txn) => self.mail.slots.nth_vat_on(self.id, txn.vat.0 ^ txn.number),
            _ => side_vat(self.mail.slots.vat_on(self.id)),
        };
        let encoded =
            self.txn_message((from, side_vat(to)), source, &mut Vec::with_capacity(128), |bytes| {
                message.write(bytes)
            });
        if message.is_prompt() { self.mail.post_prompt(encoded) } else { self.mail.post(encoded) }
    }
}

impl Crank<'_> {
    fn lane_to(&self, to: VatId) -> (VatId, VatId) {
        (side_vat(self.vat), to)
    }

    fn source(&self) -> (Source, Account) {
        (Source::Delivery(self.id), self.work.account)
    }

    /// A message from the running vat to this lane's end.
    fn txn_message(&mut self, to: VatId, message: &TxnMessage<'_>) -> Message {
        let encoded = self.state.txn_message(
            self.lane_to(to),
            self.source(),
            &mut self.work.scratch,
            |bytes| message.write(bytes),
        );
        self.fuel += BYTE_FUEL * encoded.letter.len() as u64;
        encoded
    }

    /// Sends a message for a vat's transactions, whatever becomes of the crank's writes.
    fn signal(&mut self, to: VatId, message: &TxnMessage<'_>) -> Result<(), Fault> {
        let encoded = self.txn_message(side_vat(to), message);
        if !message.is_prompt() {
            return self.post(encoded);
        }
        self.work.chain.add_message(
            Link::Message,
            encoded.lane.to,
            encoded.letter.checksum(),
            None,
        );
        if let Some(trace) = &mut self.trace {
            trace.sends.push(Sent::of(&encoded, self.state.mail.slots)?);
        }
        self.state.mail.post_prompt(encoded);
        Ok(())
    }

    /// Sends one if the crank is committed, as part of an earlier crank's trace.
    pub(in crate::crank) fn send_at_commit(
        &mut self,
        cause: DeliveryId,
        to: VatId,
        message: &TxnMessage<'_>,
    ) {
        let (lane, source) =
            ((side_vat(self.vat), side_vat(to)), (Source::Delivery(cause), Account::default()));
        let message = self
            .state
            .txn_message(lane, source, &mut self.work.scratch, |bytes| message.write(bytes));
        self.work.effects.messages.push(message);
    }

    fn signal_kernel(&mut self, to: KernelId, message: &TxnMessage<'_>) -> Result<(), Fault> {
        self.signal(self.state.mail.slots.vat_on(to), message)
    }

    fn kernel_of(&self, vat: VatId) -> KernelId {
        self.state.mail.slots.owner(vat)
    }

    /// Stops the run. No handler sees the failure that this gives.
    #[cold]
    fn interrupt(&mut self, why: Interrupt) -> Halt {
        self.work.scope.interrupt(why);
        interrupted()
    }

    #[cold]
    fn set_back(&mut self, why: Setback) -> Halt {
        self.interrupt(Interrupt::Setback(why))
    }

    /// Fails the whole transaction, whatever its handlers would catch.
    #[cold]
    fn fail_whole(&mut self, kind: FailureKind, words: String) -> Halt {
        match Halt::failure(Failure::new(kind, words)).into_failure() {
            Ok(failure) => self.set_back(Setback::Failed(failure)),
            Err(fault) => fault.into(),
        }
    }

    /// Passes on an interruption that a callee has met.
    #[inline]
    fn pass_on_interrupt(&self) -> Result<(), Halt> {
        if self.work.scope.is_interrupted() { Err(interrupted()) } else { Ok(()) }
    }
}

#[cold]
fn interrupted() -> Halt {
    Halt::failure(Failure::new(FailureKind::Conflict, ""))
}
