//! A root that takes no locks asks for a reservation, waits for the answer, and makes its change at the branch on its own kernel.

use crank_abi::{Address, home_id};

use crate::KernelId;
use crate::crank::Crank;
use crate::crank::parts::asks::Part;
use crate::crank::txn::amounts::Ruling;
use crate::crank::writer::Writer;
use crate::escrow::{Branch, Change, Refusal, own_all};
use crate::guest::Halt;
use crate::messages::txn::TxnId;
use crate::txn::record::Wait;
use crate::txn::reservations::asked::{Entry, Wanted};
use crate::txn::reservations::notes::{Answer, Note};
use crate::txn::reservations::{Changes, Ticket};

/// An attempt calls the homes of any further actors.
const RESERVATIONS_MAX: usize = 16;

impl Writer<'_, '_> {
    /// Rules on changes at the running branch by what its home has answered, if it has been asked for just those.
    #[inline]
    pub(in crate::crank::txn) fn rule_by_reservation(
        &mut self,
        changes: &[Change<'_>],
    ) -> Result<Option<Ruling>, Halt> {
        let Some(entry) = self.reservation().filter(|it| it.wanted.changes.are(changes)) else {
            return Ok(None);
        };
        let (ticket, home, run) = (entry.ticket, entry.wanted.kernel, &self.crank.work.scope.run);
        match entry.answer {
            Some(Answer::Reserved) if !run.reserved.contains(&ticket) => {}
            Some(Answer::Short(place)) => {
                // The home has not counted what the transaction itself has put in.
                let has_changed = run.thread.path.branches & self.branch_bit() != 0
                    || run.thread.visited.contains(&home)
                    || run.is_leaf;
                let lacking = changes.get(usize::from(place)).filter(|_| !has_changed);
                let refusal = lacking.map(|it| Refusal::Short(it.0.into()));
                return Ok(refusal.map(|it| Ruling::Refused(it, own_all(changes))));
            }
            _ => return Ok(None),
        }
        let mut part = Part::new(self).expect("its program has an escrow");
        let number = part.branch().expect("only a branch asks");
        let is_made = Branch::load(part.store(), number).make_reserved(changes).is_ok();
        self.crank.fuel += part.finish()?;
        self.crank.work.scope.run.reserved.extend(is_made.then_some(ticket));
        Ok(is_made.then_some(Ruling::Done))
    }

    /// Has the root wait for a reservation of what the running branch lacks the rights to, unless it must call the home.
    ///
    /// The branch wants rights to the assets in these places.
    pub(in crate::crank::txn) fn wait_for_reservation(
        &mut self,
        changes: &[Change<'_>],
        wants: &[usize],
    ) -> Result<(), Halt> {
        let Crank { state, work, .. } = &*self.crank;
        let (record, run) = (&work.scope.record, &work.scope.run);
        let home = Address { id: home_id(self.actor.id), ..self.actor };
        let (Some(home), Some(changes)) = (state.apps.vat_of(home), Changes::new(changes)) else {
            return Ok(());
        };
        let kernel = self.crank.kernel_of(home);
        let asked = &state.txns.reservations.asked;
        // Notes wait for no room in a stream. Calls do, and so have requests refused for a kernel that is far behind.
        let may_ask = || {
            asked.of(record.id()).len() < RESERVATIONS_MAX
                && asked.unanswered_by(kernel) < state.mail.quotas().window_messages.div_ceil(4)
        };
        // A redo gives each step its turn, and a call to this kernel costs no message.
        if !self.reservation().map_or_else(may_ask, |it| it.answer.is_none())
            || record.takes_locks
            || !run.is_atomic
            || run.is_rehearsal
            || state.restores.is_redoing
            || kernel == state.id
        {
            return Ok(());
        }
        let wants = wants.iter().map(|place| 1 << place).sum();
        let wanted = Wanted { branch: self.name.clone(), home, kernel, changes, wants };
        // Its request is refused if too much waits there.
        self.crank.work.effects.located.push(home);
        Err(self.crank.wait(Wait::Reservation(Box::new(wanted))))
    }

    /// The one that the present attempt has asked for at the running part.
    #[inline]
    fn reservation(&self) -> Option<&Entry> {
        let asked = Some(&self.crank.state.txns.reservations.asked).filter(|it| !it.is_empty())?;
        let record = Some(&self.crank.work.scope.record).filter(|it| it.root.is_some())?;
        asked.of(record.id()).iter().find(|it| it.wanted.branch == *self.name)
    }
}

impl Crank<'_> {
    /// Asks for what a root has begun to wait for, unless that has been done.
    pub(in crate::crank::txn) fn ask_for_reservation(&mut self, root: TxnId, wanted: &Wanted) {
        let asked = self.state.txns.reservations.asked.of(root);
        let branch = wanted.branch.address().expect("it has just run");
        if asked.iter().all(|it| it.wanted.branch != wanted.branch) {
            let ticket = Ticket(self.state.head.next_number());
            let home = Address { id: home_id(branch.id), ..branch };
            let wants = self.state.txns.reservations.asked.add(root, ticket, wanted);
            let ask = Note::Ask { ticket, home, changes: wanted.changes.list(), wants };
            self.add_note(wanted.kernel, &ask);
        }
    }

    pub(super) fn hear_of_reservation(
        &mut self,
        (home, ticket): (KernelId, Ticket),
        answer: Answer,
    ) {
        match self.state.txns.reservations.asked.answer((home, ticket), answer) {
            // Nothing rests on it yet, since a root without locks runs again before it commits.
            Some((_, Some(_))) if answer != Answer::Reserved => {
                self.add_note(home, &Note::End { ticket, is_made: false })
            }
            Some((root, _)) => {
                let wait = self.state.txns.get(root).map(|it| &it.wait);
                if let Some(Wait::Reservation(_)) = wait {
                    self.state.wake(root);
                }
            }
            None => {}
        }
    }

    /// Ends all that the record in the scope has asked for. If its run `commits`, that has made the changes of those that it has used.
    #[inline]
    pub(in crate::crank::txn) fn end_reservations(&mut self, commits: bool) {
        if self.state.txns.reservations.asked.is_empty() || self.work.scope.run.is_rehearsal {
            return;
        }
        let all = self.state.txns.reservations.asked.remove(self.work.scope.record.id());
        for Entry { ticket, wanted, .. } in all.into_iter().filter(Entry::is_open) {
            let is_made = commits && self.work.scope.run.reserved.contains(&ticket);
            self.add_note(wanted.kernel, &Note::End { ticket, is_made });
        }
    }
}
