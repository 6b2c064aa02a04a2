//! What a recovery does with a change that waits for funds at its kernel's last batch, and has ended in a lost one.

use crank_kernel::{Key, Outcome, Request};
use crank_redo::ClientRecord;
use deals_actors::Op::{Apply, ApplyUntil, Send, Try};

use crate::cluster::{Cluster, encode};
use crate::deals::{call, firms, name, transfer};
use crate::fate::Fate;
use crate::recovery::Logs;

/// Where the deposit comes from.
#[derive(Clone, Copy, PartialEq)]
enum Funds {
    /// A transaction that survives.
    Survive,
    /// A lost request whose record is added, with a key that tells its time or does not.
    Added { is_dated: bool },
}

#[derive(Clone, Copy)]
struct Case {
    funds: Funds,
    is_in_time: bool,
    /// Whether the waiter's record is added, if it has a result.
    has_record: bool,
    /// Whether it catches its refusal, and so has a result in any case.
    catches: bool,
    /// Whether no batch survives from after its admission.
    is_quiet: bool,
    /// Whether it was admitted beyond the cut, since its kernel has heard from a third one's lost batch.
    is_beyond_cut: bool,
}

const PAID: Case = Case {
    funds: Funds::Added { is_dated: false },
    is_in_time: true,
    has_record: true,
    catches: false,
    is_quiet: false,
    is_beyond_cut: false,
};

fn record_of(request: Request, fate: Fate) -> Option<ClientRecord> {
    let Fate::Finished(end) = fate else { panic!("it is refused") };
    let Outcome::Returned(result) = end.outcome else { return None };
    Some(ClientRecord { request, id: end.request, batch: end.batch, result })
}

fn dated_key(cluster: &Cluster) -> Key {
    Key::Uuid((u128::from(cluster.time.0) << 80 | 7 << 76 | 0b10 << 62).to_be_bytes())
}

impl Case {
    /// Tries an `apply` and a transfer, each in a transaction and in a workflow.
    #[track_caller]
    fn check(self) {
        let changed = Vec::from_iter((0..4).filter(|&way| self.changes_the_books(way)));
        assert!(changed.is_empty(), "the books have changed in ways {changed:?}");
    }

    fn changes_the_books(self, way: usize) -> bool {
        let (mut cluster, [ada, bob, payer, third]) = firms(3, [0, 0, 1, 2]);
        let (due, of_third) = (cluster.time.0 + 1000, cluster.members[2].log.len());
        cluster.deal(&third, &[Send(bob.clone(), Vec::new())]);
        cluster.drain();
        let op = if way < 2 { ApplyUntil(-101, due) } else { transfer(&ada, &bob, 101, Some(due)) };
        let (root, op) = if self.catches { (&bob, Try(ada.clone(), vec![op])) } else { (&ada, op) };
        let waiter = cluster.request(&name(root), ["run", "work"][way % 2], encode(&[op]));
        let ticket = cluster.submit(waiter.clone());
        cluster.drain();
        let lengths = Vec::from_iter(cluster.members.iter().map(|it| it.log.len()));

        cluster.pass_time(if self.is_in_time { 200 } else { 3000 });
        cluster.drain();
        let mut records = Vec::new();
        if let Funds::Added { is_dated } = self.funds {
            let mut deposit = cluster.request(&name(&ada), "run", encode(&[Apply(100)]));
            if is_dated {
                deposit.change(|it| it.key = dated_key(&cluster));
            }
            records.extend(record_of(deposit.clone(), cluster.send(deposit)));
        } else {
            cluster.deal(&payer, &[call(&ada, &[Apply(100)])]);
        }
        let end = cluster.wait(ticket);
        records.extend(record_of(waiter, end).filter(|_| self.has_record));
        if !self.is_quiet {
            cluster.pass_time(3000);
            cluster.deal(&payer, &[]);
        }
        let first = cluster.cash_of(&ada);
        assert_eq!(first, if self.is_in_time { 99 } else { 200 });

        if self.is_quiet {
            (1..3).for_each(|it| cluster.members[it].log.truncate(lengths[it]));
        }
        let mut logs = Logs::losing(&cluster, lengths[0]);
        logs.3 = records;
        if self.is_beyond_cut {
            logs.tail_mut(2).truncate(of_third);
        }
        let mut after = logs.recover().0;
        after.pass_time(3000);
        after.cash_of(&ada) != first
    }
}

#[test]
fn a_payment_stands_if_its_record_is_added_with_that_of_its_funds() {
    PAID.check();
    Case { is_beyond_cut: true, ..PAID }.check();
    Case { is_quiet: true, ..PAID }.check();
}

/// This is expected to fail. See `journal/bugs/redo-pays-with-late-funds.md`.
#[test]
#[should_panic(expected = "the books have changed")]
fn a_payment_stands_without_a_record_if_its_funds_survive() {
    Case { funds: Funds::Survive, has_record: false, ..PAID }.check();
}

#[test]
fn the_record_of_a_refusal_does_not_have_late_funds_pay() {
    let refused = Case { funds: Funds::Survive, is_in_time: false, catches: true, ..PAID };
    refused.check();
    Case { is_beyond_cut: true, ..refused }.check();
}

/// This is expected to fail. See `journal/bugs/redo-pays-with-late-funds.md`.
#[test]
#[should_panic(expected = "the books have changed")]
fn added_funds_do_not_pay_if_their_key_shows_them_to_be_late() {
    let funds = Funds::Added { is_dated: true };
    Case { funds, is_in_time: false, is_quiet: true, ..PAID }.check();
    Case { funds, has_record: false, is_quiet: true, ..PAID }.check();
}

/// This is expected to fail. See `journal/bugs/redo-pays-with-late-funds.md`.
#[test]
#[should_panic(expected = "the books have changed")]
fn nor_do_they_if_nothing_shows_when_they_came() {
    Case { is_in_time: false, is_quiet: true, ..PAID }.check();
}
