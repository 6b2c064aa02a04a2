//! A call that times out before its delivery is withdrawn, so a paused actor ties up nobody.

use bank_actors::Op::{self, *};
use bank_actors::Target;
use crank_kernel::{Command, KernelId};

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
