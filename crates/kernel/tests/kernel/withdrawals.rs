//! A call that times out before its delivery is withdrawn, so a paused actor ties up nobody.

use std::collections::BTreeMap;

use bank_actors::Op::{self, *};
use bank_actors::Target;
use crank_kernel::{Command, KernelId, Settings};

use crate::cluster::{Cluster, Ticket};
use crate::network::Weather::Calm;

/// A deal and a healthy ledger on kernel 0, and two more ledgers on another or the same.
struct Scene {
    cluster: Cluster,
    ids: [String; 4],
}

impl Scene {
    /// The deal waits a moment, and then books 1 at all three, with timeouts of a second. The last two are paused meanwhile.
    fn begin(kernel: usize) -> (Self, Ticket) {
        let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
        let kernels = [0, 0, kernel, kernel];
        let ids: [_; 4] =
            std::array::from_fn(|nth| cluster.id_on(kernels[nth], "ledger", &format!("l{nth}-")));
        let book = |id: &String| {
            vec![Call(Target { id: id.clone(), is_nearest: false }, 1000, vec![Field(1, true)])]
        };
        let ops: [Op; 2] = [Sleep(100), Join(ids[1..].iter().map(book).collect())];
        let deal = cluster.start(&format!("ledger/{}", ids[0]), "run", &ops);
        cluster.drain();
        ids[2..].iter().for_each(|id| cluster.pull(&format!("ledger/{id}"), Command::Pause));
        cluster.pass_time(100);
        cluster.drain();
        let scene = Self { cluster, ids };
        assert_eq!(scene.booked(), [1, 0, 0]);
        (scene, deal)
    }

    fn booked(&self) -> [i64; 3] {
        let books = |nth: usize| format!("ledger/{}", self.ids[nth]);
        [1, 2, 3].map(|nth| self.cluster.combined::<([i64; 3], u64)>(&books(nth), "books").0[0])
    }
}

#[test]
fn the_healthy_party_is_released_and_the_paused_ones_never_get_the_call() {
    for kernel in [0, 1] {
        let (mut scene, deal) = Scene::begin(kernel);
        scene.cluster.pass_time(1000);
        scene.cluster.drain();
        scene.cluster.fate(deal).failure();
        assert_eq!(scene.booked(), [0; 3]);

        for id in &scene.ids[2..] {
            scene.cluster.pull(&format!("ledger/{id}"), Command::Resume);
        }
        scene.cluster.drain();
        assert_eq!(scene.booked(), [0; 3]);
        scene.cluster.assert_no_incidents();
        scene.cluster.assert_replays(1);
    }
}

#[test]
fn nothing_is_taken_back_until_the_kernel_of_the_callee_has_confirmed() {
    let (mut scene, deal) = Scene::begin(1);
    scene.cluster.network.cut_off = Some(KernelId(1));
    // Each step takes a millisecond.
    (0..2000).for_each(|_| scene.cluster.step());
    assert!(scene.cluster.fate(deal).is_open());
    assert_eq!(scene.booked(), [1, 0, 0]);

    scene.cluster.network.cut_off = None;
    scene.cluster.wait(deal).failure();
    assert_eq!(scene.booked(), [0; 3]);
}

/// A deal on kernel 0 books 1 at a healthy ledger, and runs a statement that times out at a paused one on kernel 1.
fn withdraws(backlog: u64, ahead: usize, op: impl Fn(&dyn Fn(&str) -> Target) -> Op) {
    let mut settings = Settings::new(2);
    settings.quotas.vat_backlog = backlog;
    let mut cluster = Cluster::with_settings(&settings, &["bank"], Calm, 0);
    let names = [("deal", 0), ("healthy", 0), ("relay", 0), ("paused", 1)];
    let ids = BTreeMap::from(names.map(|(it, kernel)| (it, cluster.id_on(kernel, "ledger", it))));
    let to = |stem: &str| Target { id: ids[stem].clone(), is_nearest: false };
    let name = |stem: &str| format!("ledger/{}", ids[stem]);

    let flood = [Sleep(100)].into_iter().chain(vec![Send(to("paused"), vec![]); 1000]);
    let flood = Vec::from_iter(flood);
    let floods =
        Vec::from_iter((0..ahead / 1000).map(|_| cluster.start(&name("deal"), "run", &flood)));
    let ops = [Sleep(200), Call(to("healthy"), 1000, vec![Field(1, true)]), op(&to)];
    let deal = cluster.start(&name("deal"), "run", &ops);
    cluster.drain();
    cluster.pull(&name("paused"), Command::Pause);
    (0..20).for_each(|_| cluster.pass_time(500));
    floods.into_iter().for_each(|it| _ = cluster.fate(it).bytes());
    cluster.fate(deal).failure();

    cluster.pull(&name("paused"), Command::Resume);
    cluster.drain();
    for stem in ids.keys() {
        assert_eq!(cluster.combined::<([i64; 3], u64)>(&name(stem), "books").0, [0; 3], "{stem}");
    }
    cluster.assert_no_incidents();
    cluster.assert_replays(100);
}

#[test]
fn a_call_is_found_deep_in_a_lane_and_in_an_outbox() {
    for (backlog, ahead) in [(100_000, 11_000), (500, 6_000)] {
        withdraws(backlog, ahead, |to| Call(to("paused"), 1000, vec![Field(1, false)]));
    }
}

#[test]
fn a_forwarded_call_is_found_and_its_forwarders_step_is_undone() {
    withdraws(1000, 0, |to| ForwardWithin(1000, to("relay"), to("paused"), vec![Field(1, false)]));
}
