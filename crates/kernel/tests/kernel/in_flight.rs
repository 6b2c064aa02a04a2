//! No deploy or rollback changes the meaning of what is in flight. The versions are in `purses/src/fees.rs`.

use crank_kernel::{Code, Command, Hash, KernelId, Remedy};

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather::Calm;

const PLAIN: u8 = b'a';
const WITH_FEE: u8 = b'b';
const POLITE: u8 = b'c';
const RENAMED: u8 = b'd';
const RETIRING: u8 = b'e';
const CLOSED: u8 = b'f';
const WIDE_KEYS: u8 = b'g';
const NARROW_KEYS: u8 = b'h';
const TEXT: u8 = b'i';
const HOST: u8 = b'j';
const SOCKET: u8 = b'k';

const WAYS: [&str; 5] = ["call", "forward", "send", "timer", "undo"];

/// Builds of one version differ only in their hash.
fn build(version: u8, number: u8) -> Vec<u8> {
    let mut wasm = crank_forge::app("purses");
    let mark = wasm.windows(16).position(|text| text == b"purses version ?").unwrap();
    wasm[mark + 15] = version;
    [wasm, vec![0, 2, 1, b'a' + number]].concat()
}

struct Stage {
    cluster: Cluster,
    payer: String,
    payee: String,
}

impl Stage {
    fn new(versions: &[u8]) -> Self {
        let mut cluster = Cluster::new(2, &[], Calm, 0);
        versions.iter().for_each(|version| cluster.deploy(&build(*version, 0)).unwrap());
        let [payer, payee] = [0, 1].map(|kernel| cluster.id_on(kernel, "purse", "p"));
        cluster.drain();
        Self { cluster, payer: format!("purse/{payer}"), payee: format!("purse/{payee}") }
    }

    fn pay(&mut self, way: &str) -> Ticket {
        let ticket = self.cluster.start(&self.payer, "pay", &(way, &self.payee["purse/".len()..]));
        self.cluster.run_until(|cluster| *cluster.fate(ticket) != Fate::Unheard);
        ticket
    }

    fn roll_back(&mut self, kernel: usize, version: u8) {
        let module = Hash::of(&build(version, 0));
        assert_eq!(self.cluster.direct(kernel, Command::Activate { module }), Fate::Done);
    }

    /// Deploys enough builds for every module that nothing needs to be dropped.
    fn deploy_thrice(&mut self, version: u8) {
        (1..=3).for_each(|number| self.cluster.deploy(&build(version, number)).unwrap());
    }

    /// Pays in every way, and has `change` happen before any of the payments arrives.
    fn pay_across(mut self, change: impl FnOnce(&mut Self)) {
        self.cluster.pull(&self.payee, Command::Pause);
        self.cluster.network.cut_off = Some(KernelId(1));
        let tickets = WAYS.map(|way| self.pay(way));
        self.cluster.network.cut_off = None;
        self.cluster.drain();
        change(&mut self);
        self.cluster.pull(&self.payee, Command::Resume);
        self.cluster.drain();
        self.cluster.pass_time(100_000);
        tickets[..4].iter().for_each(|ticket| _ = self.cluster.wait(*ticket).bytes());
        self.cluster.wait(tickets[4]).failure();
        self.cluster.drain();
        self.cluster.assert_no_incidents();
        self.assert_balanced();
    }

    fn assert_balanced(self) {
        let coins = |purse| self.cluster.view::<i64>(purse, "coins", &());
        assert_eq!(coins(&self.payer), -coins(&self.payee));
        self.cluster.assert_replays(5);
    }
}

#[test]
fn what_the_new_version_has_sent_keeps_its_meaning_after_a_rollback() {
    for (newer, kernel) in [(WITH_FEE, 0), (WITH_FEE, 1), (POLITE, 0), (POLITE, 1)] {
        let roll_back = |stage: &mut Stage| {
            stage.roll_back(kernel, PLAIN);
            stage.cluster.drain();
        };
        Stage::new(&[PLAIN, newer]).pay_across(roll_back);
        Stage::new(&[PLAIN, newer]).pay_across(|stage| {
            roll_back(stage);
            stage.deploy_thrice(PLAIN);
        });
    }
}

#[test]
fn what_the_old_version_has_sent_keeps_its_meaning_after_any_number_of_upgrades() {
    for newer in [POLITE, RETIRING, CLOSED] {
        Stage::new(&[PLAIN]).pay_across(|stage| stage.deploy_thrice(newer));
    }
    // The sender's own module is dropped before its method is retired.
    Stage::new(&[PLAIN]).pay_across(|stage| {
        stage.deploy_thrice(PLAIN);
        stage.deploy_thrice(RETIRING);
    });
}

#[test]
fn a_dead_letter_and_a_failed_undo_keep_their_meaning_until_they_are_retried() {
    for (way, kernel) in [("send", 1), ("undo", 0)] {
        let mut stage = Stage::new(&[PLAIN, WITH_FEE]);
        let purse = [&stage.payer, &stage.payee][kernel].clone();
        stage.cluster.call(&purse, "shut", &true).bytes();
        stage.pay(way);
        stage.cluster.pass_time(100_000);
        stage.roll_back(0, PLAIN);
        stage.deploy_thrice(PLAIN);
        stage.cluster.call(&purse, "shut", &false).bytes();
        let [incident] = stage.cluster.incidents(kernel).try_into().unwrap();
        assert_eq!(stage.cluster.resolve(&incident, Remedy::Retry), Fate::Done);
        stage.cluster.drain();
        stage.assert_balanced();
    }
}

#[test]
fn a_module_that_would_misread_what_was_written_before_it_is_refused() {
    for (old, new, difference) in [
        (PLAIN, RENAMED, "purse.take argument at .coins: was required, is now absent"),
        (WITH_FEE, PLAIN, "purse.take argument at .fee: was optional, is now absent"),
        (WIDE_KEYS, NARROW_KEYS, "is now integer (0 to 65535)"),
        (TEXT, HOST, "purse state at .field: was string, is now string (ip)"),
        (TEXT, SOCKET, "purse state at .field: was string, is now string ("),
    ] {
        let refusal = Stage::new(&[old]).cluster.deploy(&build(new, 0)).unwrap_err();
        assert!(
            refusal.code == Code::Incompatible && refusal.detail.contains(difference),
            "{refusal}"
        );
    }
}
