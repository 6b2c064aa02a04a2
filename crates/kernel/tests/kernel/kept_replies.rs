//! A reply that a cancel keeps back stays ahead of its sender's later messages.

use bank_actors::Op::{self, *};
use bank_actors::Target;
use crank_kernel::{Code, Command, KernelId, Settings};
use rand::RngExt;

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};

const LONG_MS: u64 = 1_000_000;

#[test]
fn a_later_message_waits_for_the_cancel_and_is_then_delivered_once() {
    for is_too_late in [true, false] {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        let ids = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
        let [sender, receiver, _] = ids.each_ref().map(|id| format!("ledger/{id}"));
        let to = |nth: usize| Target { id: ids[nth].clone(), is_nearest: false };
        let call = |nth, ops| Call(to(nth), 9 * LONG_MS, ops);
        // The sender's field counts its replies, and the receiver's row those that it has heard.
        let round = [call(0, vec![Field(1, true)]), Row(1, true)];
        let busy = call(1, round.into_iter().cycle().take(200).collect());
        let away = call(2, vec![Field(1, !is_too_late), Sleep(LONG_MS)]);
        let request = cluster.start(&sender, "run", &[Join(vec![vec![busy], vec![away]])]);
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = Some(KernelId(2));
        let cancel = cluster.begin_cancel(request);
        (0..500).for_each(|_| cluster.step());
        cluster.call(&sender, "run", &[Send(to(1), vec![Field(1, false)])]).bytes();
        (0..100).for_each(|_| cluster.step());

        let books = |it: &Cluster, name| it.combined::<([i64; 3], u64)>(name, "books").0;
        let replies = books(&cluster, &sender)[0];
        assert_eq!(books(&cluster, &receiver), [0, replies - 1, 0]);
        cluster.network.cut_off = None;
        cluster.run_until(|it| books(it, &receiver)[0] > 0);
        if is_too_late {
            assert!(books(&cluster, &receiver)[1] >= replies);
            assert_eq!(cluster.wait(cancel).refusal().code, Code::TooLate);
        } else {
            assert_eq!(cluster.wait(cancel), Fate::Done);
        }
        cluster.drain();
        assert_eq!(books(&cluster, &receiver), [1, 100 * i64::from(is_too_late), 0]);
        cluster.assert_replays(7);
    }
}

/// Three ledgers, each on its own kernel.
struct Scene {
    cluster: Cluster,
    ids: [String; 3],
}

impl Scene {
    fn new() -> Self {
        Self::with(Cluster::new(3, &["bank"], Calm, 0))
    }

    fn with(cluster: Cluster) -> Self {
        Self { ids: [0, 1, 2].map(|kernel| cluster.id_on(kernel, "ledger", "l")), cluster }
    }

    fn call(&self, nth: usize, ops: Vec<Op>) -> Op {
        Call(Target { id: self.ids[nth].clone(), is_nearest: false }, 9 * LONG_MS, ops)
    }

    /// Has one ledger call another again and again.
    fn poll(&self, by: usize, of: usize) -> Vec<Op> {
        vec![self.call(by, vec![self.call(of, vec![]); 1000])]
    }

    fn start(&mut self, nth: usize, ops: &[Op]) -> Ticket {
        self.cluster.start(&format!("ledger/{}", self.ids[nth]), "run", &ops)
    }

    fn run(&mut self, steps: u32) {
        (0..steps).for_each(|_| self.cluster.step());
    }

    fn field(&self, nth: usize) -> i64 {
        self.cluster.combined::<([i64; 3], u64)>(&format!("ledger/{}", self.ids[nth]), "books").0[0]
    }

    /// Has a cancel keep a reply from the first ledger to the second, while it waits for the third.
    fn keep_a_reply(&mut self) -> Ticket {
        let away = vec![self.call(2, vec![Sleep(LONG_MS)])];
        let request = self.start(0, &[Join(vec![self.poll(1, 0), away])]);
        self.run(30);
        self.cluster.network.cut_off = Some(KernelId(2));
        self.cluster.begin_cancel(request)
    }
}

#[test]
fn so_does_another_requests_undo() {
    let mut scene = Scene::new();
    let other = scene.start(0, &[scene.call(1, vec![Field(1, true)]), Sleep(400), Refuse]);
    let cancel = scene.keep_a_reply();
    scene.run(3000);
    assert_eq!(scene.field(1), 1, "it has overtaken the reply");
    scene.cluster.network.cut_off = None;
    assert_eq!(scene.cluster.wait(cancel), Fate::Done);
    scene.cluster.wait(other).failure();
    assert_eq!(scene.field(1), 0);
}

/// The second cancel waits for an undo that lies behind the first one's reply.
fn cancel_twice() -> (Scene, [Ticket; 2]) {
    let mut scene = Scene::new();
    let id = scene.cluster.id_on(0, "ledger", "slow");
    let slow = format!("ledger/{id}");
    let delay = Call(Target { id, is_nearest: false }, LONG_MS, vec![Field(1, true)]);
    let other = scene.start(0, &[scene.call(1, vec![Field(1, true)]), delay, Sleep(100), Refuse]);
    scene.run(50);
    scene.cluster.pull(&slow, Command::Pause);
    scene.run(100);
    let first = scene.keep_a_reply();
    scene.run(500);
    let second = scene.cluster.begin_cancel(other);
    scene.run(100);
    scene.cluster.pull(&slow, Command::Resume);
    scene.run(3000);
    (scene, [first, second])
}

#[test]
fn a_cancel_whose_undo_lies_behind_anothers_reply_ends_once_that_one_is_decided() {
    let (mut scene, [first, second]) = cancel_twice();
    assert!(scene.cluster.fate(first).is_open());
    assert_eq!(scene.field(1), 1, "the undo has overtaken the reply");
    scene.cluster.network.cut_off = None;
    assert_eq!(scene.cluster.wait(first), Fate::Done);
    assert_eq!(scene.cluster.wait(second).refusal().code, Code::AlreadyEnded);
    assert_eq!(scene.field(1), 0);
    scene.cluster.assert_replays(7);
}

#[test]
fn later_messages_wait_even_if_there_is_no_room_to_set_them_aside() {
    let mut settings = Settings::new(3);
    settings.quotas.vat_backlog = 100;
    let mut scene = Scene::with(Cluster::with_settings(&settings, &["bank"], Calm, 0));
    let send = Send(Target { id: scene.ids[1].clone(), is_nearest: false }, vec![Field(1, false)]);
    scene.start(0, &[vec![Sleep(1000)], vec![send; 600]].concat());
    let cancel = scene.keep_a_reply();
    scene.run(3000);
    assert_eq!(scene.field(1), 0, "they have overtaken the reply");
    scene.cluster.network.cut_off = None;
    assert_eq!(scene.cluster.wait(cancel), Fate::Done);
    scene.cluster.drain();
    assert_eq!(scene.field(1), 600);
    scene.cluster.assert_replays(7);
}

/// Callees of one request that poll each other, send to each other and fail, so that each one's messages lie behind another's reply.
#[test]
fn cancels_are_decided_whatever_lies_behind_the_replies_that_they_keep() {
    for seed in 0..4 {
        let mut scene = Scene::with(Cluster::new(3, &["bank"], Stormy, seed));
        let pairs =
            [(); 8].map(|()| [3, 3, 2].map(|end| scene.cluster.random.random_range(0..end)));
        let arms = pairs.map(|[by, of, undoes]| {
            let failing = vec![scene.call(by, vec![Row(1, true)]), Refuse];
            let to = Target { id: scene.ids[of].clone(), is_nearest: false };
            match undoes {
                0 => scene.poll(by, of),
                _ => vec![scene.call(by, vec![Try(to, 9 * LONG_MS, failing); 500])],
            }
        });
        let requests = [0, 4].map(|first| {
            let ops = [Join(arms[first..first + 4].to_vec()), Sleep(LONG_MS)];
            let request = scene.start(first % 3, &ops);
            scene.cluster.id_of(request);
            request
        });
        scene.run(1500);
        let cancels = requests.map(|it| scene.cluster.begin_cancel(it));
        for cancel in cancels {
            assert_eq!(scene.cluster.wait(cancel), Fate::Done, "seed {seed}");
        }
        scene.cluster.drain();
        for id in &scene.ids {
            let books: ([i64; 3], u64) = scene.cluster.combined(&format!("ledger/{id}"), "books");
            assert_eq!(books.0, [0; 3], "seed {seed}");
        }
        scene.cluster.assert_no_incidents();
    }
}
