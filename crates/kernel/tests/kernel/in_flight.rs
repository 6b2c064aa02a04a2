//! No deploy or rollback changes the meaning of what is in flight. The versions are in `purses/src/fees.rs`.

use crank_kernel::{Answer, Code, Command, Hash, KernelId, Query, Remedy};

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
const WORD: u8 = b'v';
const POOLED: u8 = b'w';
const SHORT_PAGES: u8 = b'x';
const LONG_PAGES: u8 = b'y';

const WAYS: [&str; 5] = ["call", "forward", "send", "timer", "undo"];

/// Builds of one version differ only in their hash.
pub fn build(version: u8, number: u8) -> Vec<u8> {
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
fn a_timer_that_sets_itself_again_keeps_its_code_until_a_release_can_stand_in() {
    let mut stage = Stage::new(&[PLAIN, WITH_FEE]);
    stage.pay("ticks");
    stage.roll_back(0, PLAIN);
    let module = Hash::of(&build(WITH_FEE, 0));
    for (ticks, version, is_kept) in [(1, PLAIN, true), (2, WITH_FEE, false)] {
        (1..=2).for_each(|it| stage.cluster.deploy(&build(version, 2 * ticks + it)).unwrap());
        stage.cluster.pass_time(100_000);
        stage.cluster.drain();
        let coins = stage.cluster.view::<i64>(&stage.payer, "coins", &());
        assert_eq!(coins, 17 * (i64::from(ticks) - 1), "the fee is dropped");
        let Answer::Versions(versions) = stage.cluster.query(0, &Query::Versions) else { panic!() };
        assert_eq!(versions.iter().any(|it| it.release.module == module), is_kept);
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
        (TEXT, WORD, "purse state at .field: its `x-checked` cannot be shown to agree"),
        (TEXT, SOCKET, "purse state at .field: was string, is now string ("),
    ] {
        let refusal = Stage::new(&[old]).cluster.deploy(&build(new, 0)).unwrap_err();
        assert!(
            refusal.code == Code::Incompatible && refusal.detail.contains(difference),
            "{refusal}"
        );
    }
}

#[test]
fn a_module_with_a_type_that_would_not_come_back_as_it_went_is_refused() {
    for (version, advice) in [(b'l', "both `tag` and `content`"), (b'm', "give the enum a `tag`")] {
        let refusal = Stage::new(&[]).cluster.deploy(&build(version, 0)).unwrap_err();
        assert!(refusal.code == Code::BadModule && refusal.detail.contains(advice), "{refusal}");
    }
}

#[test]
fn no_message_fails_for_the_fuel_that_its_rows_take_to_convert() {
    // The rows grow, or take long, or take longer than any crank may.
    for (page, is_held_back) in
        [((600_000, 0), false), ((1, 2_000_000), false), ((1, 20_000_000), true)]
    {
        let mut stage = Stage::new(&[SHORT_PAGES]);
        stage.cluster.call(&stage.payer, "fill", &(60, page)).bytes();
        stage.cluster.deploy(&build(LONG_PAGES, 0)).unwrap();
        stage.cluster.call(&stage.payer, "post", &29).bytes();
        stage.cluster.drain();
        stage.cluster.assert_no_incidents();
        assert_eq!(stage.cluster.standing(0).paused.len(), usize::from(is_held_back), "{page:?}");
        if is_held_back {
            stage.roll_back(0, SHORT_PAGES);
            stage.cluster.drain();
        }
        assert_eq!(stage.cluster.view::<u64>(&stage.payer, "pages_read", &()), 29);
    }
}

/// The payee's kernel lacks the new module, as if it had lost the batch that installed it.
#[test]
fn a_kernel_that_never_had_a_module_which_was_rolled_back_holds_back_its_messages() {
    let mut stage = Stage::new(&[PLAIN]);
    let module = build(WITH_FEE, 0);
    stage.cluster.direct(0, Command::Install { module: module.clone().into() });
    stage.cluster.direct(0, Command::Activate { module: Hash::of(&module) });
    let payment = stage.pay("call");
    stage.cluster.drain();
    stage.roll_back(0, PLAIN);
    stage.cluster.drain();
    assert!(stage.cluster.fate(payment).is_open(), "the old code has taken the payment");

    stage.cluster.deploy(&module).unwrap();
    stage.cluster.wait(payment).bytes();
    stage.assert_balanced();
}

#[test]
fn a_module_that_was_never_released_does_not_bind_the_next() {
    let mut stage = Stage::new(&[]);
    let draft = Hash::of(&build(POOLED, 0));
    stage.cluster.command(&Command::Install { module: build(POOLED, 0).into() }).unwrap();
    stage.cluster.deploy(&build(PLAIN, 0)).unwrap();
    let refusal = stage.cluster.command(&Command::Activate { module: draft }).unwrap_err();
    assert_eq!(refusal.code, Code::BadModule);
    stage.pay_across(|_| {});
}

/// The payee's kernel misses a release that is rolled back, and then gets its module by an install alone.
#[test]
fn state_stays_readable_after_a_message_has_run_on_a_module_whose_release_was_missed() {
    let Stage { mut cluster, payer, payee } = Stage::new(b"1");
    let [old, new] = [b'1', b'2'].map(|version| build(version, 0));
    cluster.direct(0, Command::Install { module: new.clone().into() });
    cluster.direct(0, Command::Activate { module: Hash::of(&new) });
    let payment = cluster.start(&payer, "pay", &&payee["purse/".len()..]);
    cluster.drain();
    cluster.direct(0, Command::Activate { module: Hash::of(&old) });
    cluster.drain();

    cluster.direct(1, Command::Install { module: new.into() });
    cluster.pull(&payee, Command::Resume);
    cluster.wait(payment).bytes();
    assert_eq!(cluster.call(&payee, "add", &1).result::<Vec<String>>().concat(), "1");
    assert_eq!(cluster.view::<[i64; 4]>(&payee, "summary", &())[0], 3);
    cluster.assert_replays(1);
}
