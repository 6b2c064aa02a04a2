//! What a peer has forgotten of lost batches, or has lost itself, is looked for in its history.

use std::collections::BTreeSet;

use crank_kernel::{Command, Era, Input, KernelId, Remedy};
use probe_actors::Step::{Add, Call, Count, Put, Send};

use crate::cluster::{Cluster, Ticket};
use crate::network::Weather::{self, Calm, Stormy};
use crate::puppets::stage;

/// Two requests wait at paused puppets of kernel 0. Each is to add to the count of `c`, by way of `b`.
struct Scene {
    cluster: Cluster,
    ids: [String; 3],
    touched: (String, Ticket),
    untouched: (String, Ticket),
    survives: [usize; 2],
}

impl Scene {
    /// The batches that are to be lost run one of them, and then send `b` four times so many bytes.
    fn new(weather: Weather, seed: u64, bytes: usize) -> Self {
        let (mut cluster, ids) = stage(weather, seed);
        let [a, b, c] = &ids;
        let [touched, untouched] = [("touched", 1), ("untouched", 10)].map(|(stem, amount)| {
            let local = cluster.id_on(0, "puppet", stem);
            let name = format!("puppet/{local}");
            cluster.pull(&name, Command::Pause);
            let pass_on = Send(b.clone(), vec![Send(c.clone(), vec![Add(amount)])]);
            let script = [Call(a.clone(), vec![Count]), Call(local, vec![pass_on])];
            (name, cluster.begin(a, &script))
        });
        cluster.drain();
        let survives = [0, 1].map(|kernel| cluster.batch(kernel));
        cluster.pull(&touched.0, Command::Resume);
        cluster.drain();
        cluster.tell(a, &vec![Send(b.clone(), vec![Put(1, "x".repeat(bytes))]); 4]);
        cluster.drain();
        Self { cluster, ids, touched, untouched, survives }
    }

    /// Kernel 1 loses all of that first. The incidents are closed, so no peer would know a message that came again.
    fn lose_at_both_ends(mut self) -> Self {
        for kernel in [1, 0] {
            self.cluster.lose(kernel, self.survives[kernel]);
            self.cluster.drain();
            self.close_incidents();
        }
        self
    }

    fn close_incidents(&mut self) {
        for incident in [1, 2].map(|kernel| self.cluster.incidents(kernel)).concat() {
            self.cluster.resolve(&incident, Remedy::Discard);
        }
    }

    /// Gives the count of `c` in the end.
    fn finish(&mut self) -> i64 {
        self.cluster.drain();
        self.close_incidents();
        self.cluster.pull(&self.touched.0, Command::Resume);
        self.cluster.pull(&self.untouched.0, Command::Resume);
        self.cluster.drain();
        assert!(format!("{:?}", self.cluster.incidents(0)).contains("given up"));
        self.cluster.assert_replays(1);
        self.cluster.count(&self.ids[2])
    }

    #[track_caller]
    fn assert_only_the_untouched_goes_on(mut self) {
        assert_eq!(self.finish(), 11, "the untouched request was given up, or the other ran twice");
        self.cluster.wait(self.untouched.1).bytes();
    }
}

#[test]
fn only_a_request_that_forgotten_frames_were_for_is_given_up() {
    for (weather, seed) in [(Calm, 0), (Stormy, 1), (Stormy, 2), (Stormy, 3)] {
        let mut scene = Scene::new(weather, seed, 200_000);
        scene.cluster.lose(0, scene.survives[0]);
        scene.assert_only_the_untouched_goes_on();
    }
}

#[test]
fn a_search_outlasts_a_further_loss_at_any_point_of_the_reopening() {
    for kept in 0..8 {
        let mut scene = Scene::new(Calm, 0, 200_000);
        let (cluster, survives) = (&mut scene.cluster, scene.survives[0]);
        cluster.lose(0, survives);
        cluster.run_until(|cluster| cluster.batch(0) >= survives + 12);
        cluster.forget_after(0, survives + kept);
        cluster.submit_to(0, Input::Command(Command::Reopen { era: Era(2) }));
        scene.assert_only_the_untouched_goes_on();
    }
}

#[test]
fn suspects_that_are_too_many_for_one_question_are_all_looked_for() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let [touched, _] =
        [("touched", 100, 1), ("untouched", 6_500, 1_000)].map(|(stem, all, amount)| {
            let local = cluster.id_on(0, "puppet", stem);
            cluster.pull(&format!("puppet/{local}"), Command::Pause);
            let script = [
                Call(a.clone(), vec![Count]),
                Call(local.clone(), vec![Send(b.clone(), vec![Add(amount)])]),
            ];
            for _ in 0..all {
                cluster.begin(&a, &script);
            }
            format!("puppet/{local}")
        });
    cluster.drain();
    let survives = cluster.batch(0);
    cluster.pull(&touched, Command::Resume);
    cluster.drain();
    cluster.tell(&a, &vec![Send(b.clone(), vec![Put(1, "x".repeat(200_000))]); 4]);
    cluster.drain();
    cluster.lose(0, survives);
    cluster.drain();
    let packets = cluster.members[0].log.iter().flat_map(|it| &it.1.packets);
    let questions = BTreeSet::from_iter(packets.filter(|it| it.is_search()).map(|it| &it.messages));
    let asked = questions.len();
    for stem in ["touched", "untouched"] {
        cluster.pull(&format!("puppet/{}", cluster.id_on(0, "puppet", stem)), Command::Resume);
    }
    cluster.drain();
    // The last two are the census, whose calls do not fit into one answer.
    assert_eq!((cluster.count(&b), asked), (6_500_100, 4));
}

#[test]
fn a_peer_that_loses_the_forgotten_frames_after_its_tally_clears_no_request() {
    let mut scene = Scene::new(Calm, 0, 200_000);
    let cluster = &mut scene.cluster;
    cluster.lose(0, scene.survives[0]);
    let has_asked = |cluster: &Cluster| {
        cluster.members[0].log.last().unwrap().1.packets.iter().any(|it| it.is_search())
    };
    cluster.run_until(has_asked);
    assert!(cluster.members[0].kernel.pressure().awaits_histories);
    cluster.network.cut_off = Some(KernelId(0));
    cluster.lose(1, scene.survives[1]);
    (0..9).for_each(|_| cluster.step());
    cluster.network.cut_off = None;
    assert_eq!(scene.finish() % 10, 1);
}

#[test]
fn only_a_request_whose_frames_both_ends_have_lost_is_given_up() {
    Scene::new(Calm, 0, 1).lose_at_both_ends().assert_only_the_untouched_goes_on();
}

#[test]
fn a_request_is_given_up_if_both_ends_have_lost_its_frame_and_neither_could_name_it() {
    assert_eq!(Scene::new(Calm, 0, 200_000).lose_at_both_ends().finish() % 10, 1);
}

/// This is the known issue `waiting-task-written-off`, so the test is expected to fail.
#[test]
#[should_panic(expected = "the untouched request was given up")]
fn an_untouched_request_goes_on_though_both_ends_have_lost_more_than_is_kept() {
    Scene::new(Calm, 0, 200_000).lose_at_both_ends().assert_only_the_untouched_goes_on();
}
