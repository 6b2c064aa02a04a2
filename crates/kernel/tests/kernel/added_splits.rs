//! A split actor that meets code without its escrow. The versions are in `purses/src/escrowed.rs`.

use crank_kernel::{Command, Hash};

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::in_flight::build;
use crate::network::Weather::Calm;

const WHOLE: u8 = b'S';
const SPLITTING: u8 = b'T';

/// A purse on kernel 0 whose type has come to split, and a giver on each kernel.
pub struct Stage {
    pub cluster: Cluster,
    pub id: String,
    pub givers: [String; 3],
}

impl Stage {
    pub fn new() -> Self {
        let mut cluster = Cluster::new(3, &[], Calm, 0);
        [WHOLE, SPLITTING].iter().for_each(|it| cluster.deploy(&build(*it, 0)).unwrap());
        let givers =
            [0, 1, 2].map(|kernel| format!("purse/{}", cluster.id_on(kernel, "purse", "g")));
        Self { id: cluster.id_on(0, "purse", "p"), cluster, givers }
    }

    pub fn purse(&self) -> String {
        format!("purse/{}", self.id)
    }

    pub fn run(&mut self, method: &str) {
        self.cluster.call(&self.purse(), method, &()).bytes();
        self.cluster.drain();
    }

    /// Those in its field, and those in its escrow.
    pub fn coins(&self) -> (u64, u64) {
        self.cluster.combined(&self.purse(), "coins")
    }

    fn activate(&mut self, version: u8) {
        let module = Hash::of(&build(version, 0));
        assert_eq!(self.cluster.direct(0, Command::Activate { module }), Fate::Done);
        self.cluster.drain();
    }

    fn give(&mut self) -> Ticket {
        let ticket = self.cluster.start(&self.givers[1], "give", &(&self.id, 1_000));
        self.cluster.drain();
        ticket
    }

    fn close(&mut self) -> Fate {
        self.cluster.call(&self.purse(), "close", &0)
    }
}

#[test]
fn what_was_written_for_an_escrow_reaches_it_after_a_rollback() {
    for is_split in [true, false] {
        let mut stage = Stage::new();
        is_split.then(|| stage.run("split"));
        stage.cluster.call(&stage.givers[1], "promise", &stage.id).bytes();
        let gift = stage.give();
        stage.activate(WHOLE);
        stage.cluster.pass_time(60_000);
        stage.cluster.wait(gift).bytes();
        stage.activate(SPLITTING);
        assert_eq!(stage.coins(), (0, 2));
        stage.cluster.assert_no_incidents();
    }
}

#[test]
fn for_code_without_an_escrow_the_nearest_part_is_the_home() {
    let mut stage = Stage::new();
    stage.run("split");
    stage.activate(WHOLE);
    let gift = stage.give();
    stage.cluster.pass_time(1_000);
    stage.cluster.wait(gift).bytes();
    stage.activate(SPLITTING);
    assert_eq!(stage.coins(), (1, 0));
}

#[test]
fn code_without_an_escrow_does_not_destroy_an_actor_that_has_split_or_has_a_hold() {
    for steps in [&["split"][..], &["split", "merge"], &["hold"]] {
        let mut stage = Stage::new();
        for step in steps {
            stage.cluster.start(&stage.purse(), step, &());
            stage.cluster.drain();
        }
        stage.activate(WHOLE);
        assert!(stage.close().failure().message.contains("has no escrow"), "{steps:?}");
    }
}

#[test]
fn nor_does_a_task_from_before_the_upgrade() {
    let mut stage = Stage::new();
    stage.activate(WHOLE);
    let close = stage.cluster.start(&stage.purse(), "close", &1_000);
    stage.cluster.drain();
    stage.activate(SPLITTING);
    stage.run("split");
    stage.cluster.pass_time(1_000);
    assert!(stage.cluster.wait(close).failure().message.contains("has no escrow"));
}

#[test]
fn it_destroys_one_that_has_always_been_whole_only_if_its_escrow_is_empty() {
    for coins in [0, 1] {
        let mut stage = Stage::new();
        (0..coins).for_each(|_| stage.run("add_later"));
        stage.cluster.start(&stage.purse(), "hold", &());
        stage.cluster.drain();
        stage.cluster.pass_time(60_000);
        stage.activate(WHOLE);
        let gift = stage.give();
        stage.cluster.pass_time(1_000);
        stage.cluster.wait(gift).bytes();
        match coins {
            0 => _ = stage.close().bytes(),
            _ => assert!(stage.close().failure().message.contains("has no escrow")),
        }
        stage.activate(SPLITTING);
        assert_eq!(stage.coins(), (coins, coins));
    }
}
