//! What the tests that use the app `deals` share.

use crank_kernel::{Command, Input, KernelId, Vat};
use deals_actors::{Op, Report};

use crate::cluster::{Cluster, Ticket, actor};
use crate::network::Weather::Calm;

/// A cluster with an open firm on each of these kernels. Each has 100.
pub fn firms<const N: usize>(kernels: u32, homes: [usize; N]) -> (Cluster, [String; N]) {
    let mut cluster = Cluster::new(kernels, &["deals"], Calm, 0);
    let ids = std::array::from_fn(|nth| cluster.id_on(homes[nth], "firm", &format!("f{nth}-")));
    for id in &ids {
        cluster.call(&name(id), "open", &100).bytes();
    }
    (cluster, ids)
}

pub fn name(id: &str) -> String {
    format!("firm/{id}")
}

pub fn call(id: &str, script: &[Op]) -> Op {
    Op::Call(id.into(), script.to_vec())
}

pub fn note(word: &str) -> Op {
    Op::Note(word.into())
}

pub fn transfer(from: &str, to: &str, cash: u64, deadline_ms: Option<u64>) -> Op {
    Op::Transfer(from.into(), to.into(), cash, deadline_ms)
}

/// Splits a firm that has 100, and has a refusal bring all its rights home.
pub fn make_scarce(cluster: &mut Cluster, firm: &str, root: &str) {
    cluster.deal(firm, &[Op::Split]);
    cluster.drain();
    let too_much = cluster.begin_deal(root, &[Op::Near(firm.into(), vec![Op::Apply(-101)])]);
    cluster.wait(too_much).failure();
    cluster.drain();
}

impl Cluster {
    /// Sends a firm's transaction a script.
    pub fn begin_deal(&mut self, id: &str, script: &[Op]) -> Ticket {
        self.start(&name(id), "run", &script)
    }

    /// The same, and waits for it to succeed.
    #[track_caller]
    pub fn deal(&mut self, id: &str, script: &[Op]) -> Report {
        self.call(&name(id), "run", &script).result()
    }

    /// The same for a transaction that calls another firm, whose `Commit` then stays on its way until [`Self::free_links`].
    #[track_caller]
    pub fn deal_with_late_commit(&mut self, root: &str, part: &str, script: &[Op]) -> Report {
        let ticket = self.begin_deal(root, &[call(part, script)]);
        self.stall_commit(root, part);
        self.wait(ticket).result()
    }

    /// Lets the next transaction that is open between two firms' kernels vote, and then stalls the link from its root.
    pub fn stall_commit(&mut self, root: &str, part: &str) {
        let [root, part] = [root, part].map(|id| self.home(&actor(&name(id))));
        let sent = |cluster: &Self| {
            cluster.streams(part).iter().find(|it| it.peer.0 as usize == root).map(|it| it.sent)
        };
        let before = sent(self);
        self.run_until(|cluster| sent(cluster) > before);
        self.network.stalled = Some((KernelId(root as u32), KernelId(part as u32)));
    }

    pub fn free_links(&mut self) {
        self.network.stalled = None;
    }

    /// Runs so many batches, a millisecond apart.
    pub fn run_for(&mut self, steps: u64) {
        (0..steps).for_each(|_| self.step());
    }

    /// Gives a command about a firm's vat to its kernel.
    pub fn order_for_firm(&mut self, id: &str, command: fn(Vat) -> Command) {
        let firm = actor(&name(id));
        let vat = Vat { id: self.vat(&firm), name: name(id) };
        let ticket = self.submit_to(self.home(&firm), Input::Command(command(vat)));
        self.wait(ticket);
    }

    pub fn notes_of(&mut self, id: &str) -> Vec<String> {
        self.drain();
        self.view(&name(id), "notes", &())
    }

    pub fn bookings_of(&mut self, id: &str) -> Vec<u64> {
        self.drain();
        self.view(&name(id), "bookings", &())
    }

    pub fn cash_of(&mut self, id: &str) -> u64 {
        self.drain();
        self.view(&name(id), "cash", &())
    }
}
