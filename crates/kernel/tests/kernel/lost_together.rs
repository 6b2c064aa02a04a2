//! Kernels 0 and 1 both lose batches, in which kernel 1 had sent kernel 2 more than that keeps.

use crank_kernel::{Command, Era, KernelId, Remedy};
use probe_actors::Step::{self, Add, Book, Call, Count, Put, Send};

use crate::cluster::{Cluster, Ticket, encode};
use crate::network::Weather::{self, Calm, Stormy};
use crate::puppets::stage;

struct Scene {
    cluster: Cluster,
    ids: [String; 3],
    /// Two puppets of kernel 0, which are paused in the surviving batches. The lost ones resume the first.
    gates: [String; 2],
    survives: [usize; 2],
}

impl Scene {
    fn new(weather: Weather, seed: u64) -> Self {
        let (mut cluster, ids) = stage(weather, seed);
        let gates = ["touched", "untouched"].map(|stem| cluster.id_on(0, "puppet", stem));
        for gate in &gates {
            cluster.pull(&format!("puppet/{gate}"), Command::Pause);
        }
        Self { cluster, ids, gates, survives: [0; 2] }
    }

    /// Begins a request that waits at a gate, and then adds to the count on kernel 2 by way of kernel 1.
    fn begin(&mut self, gate: usize, amount: i64) -> Ticket {
        let [a, b, c] = self.ids.clone();
        let leg = Call(b, vec![Call(c, vec![Add(amount)])]);
        let [admit, wait] = [&a, &self.gates[gate]].map(|to| Call(to.clone(), vec![Count]));
        self.cluster.begin(&a, &[admit, wait, leg])
    }

    fn open(&mut self, gate: usize) {
        self.cluster.pull(&format!("puppet/{}", self.gates[gate]), Command::Resume);
        self.cluster.drain();
    }

    fn run_what_is_lost(&mut self) {
        self.cluster.drain();
        self.survives = [0, 1].map(|kernel| self.cluster.batch(kernel));
        self.open(0);
        self.notify(10);
        self.cluster.tell(&self.ids[1], &flood(&self.ids[2]));
        self.cluster.drain();
    }

    fn lose_both(&mut self) {
        (0..2).for_each(|kernel| self.cluster.lose(kernel, self.survives[kernel]));
        self.cluster.drain();
    }

    /// Sends so many messages from kernel 0 to kernel 1.
    fn notify(&mut self, count: usize) {
        self.cluster.tell(&self.ids[0], &vec![Send(self.ids[1].clone(), vec![Add(1)]); count]);
        self.cluster.drain();
    }

    fn count(&mut self, kernel: usize) -> i64 {
        self.cluster.count(&self.ids[kernel])
    }
}

fn flood(to: &str) -> Vec<Step> {
    vec![Send(to.into(), vec![Put(1, "x".repeat(200_000))]); 4]
}

#[test]
fn new_messages_arrive_though_they_have_the_numbers_of_lost_ones() {
    let mut scene = Scene::new(Calm, 0);
    scene.run_what_is_lost();
    scene.lose_both();
    scene.notify(30);
    assert_eq!(scene.count(1), 30);
}

#[test]
fn only_the_request_that_was_passed_on_is_given_up_whatever_its_new_number() {
    for (weather, seed, others) in [(Calm, 0, 30), (Calm, 0, 0), (Stormy, 1, 30)] {
        let mut scene = Scene::new(weather, seed);
        let [_, untouched] = [scene.begin(0, 1), scene.begin(1, 10)];
        scene.run_what_is_lost();
        scene.lose_both();
        scene.notify(others);
        (0..2).for_each(|gate| scene.open(gate));
        assert_eq!(scene.count(2), 11);
        scene.cluster.wait(untouched).bytes();
        assert!(format!("{:?}", scene.cluster.incidents(1)).contains("may have sent it or taken"));
        scene.cluster.assert_replays(1);
    }
}

#[test]
fn a_reply_that_is_made_anew_does_not_repeat_what_its_task_had_passed_on() {
    let mut scene = Scene::new(Calm, 0);
    let [_, b, c] = scene.ids.clone();
    let [_, untouched] = [(0, 1), (1, 10)].map(|(gate, amount)| {
        let wait = Call(scene.gates[gate].clone(), vec![Count]);
        scene.cluster.begin(&b, &[wait, Call(c.clone(), vec![Add(amount)])])
    });
    scene.run_what_is_lost();
    scene.lose_both();
    scene.notify(30);
    (0..2).for_each(|gate| scene.open(gate));
    assert_eq!(scene.count(2), 11);
    scene.cluster.wait(untouched).bytes();
    assert!(format!("{:?}", scene.cluster.incidents(1)).contains("given up"));
}

#[test]
fn requests_that_are_too_many_for_one_tally_are_all_looked_for() {
    let mut scene = Scene::new(Calm, 0);
    for (gate, all, amount) in [(0, 100, 1), (1, 6_500, 1_000)] {
        (0..all).for_each(|_| _ = scene.begin(gate, amount));
    }
    scene.run_what_is_lost();
    scene.lose_both();
    scene.notify(200);
    scene.open(0);
    assert_eq!(scene.count(2), 100);
}

/// Kernel 0 gives its tally, and loses its batches before it has sent anything again.
#[test]
fn a_sender_that_loses_its_unacknowledged_messages_later_repeats_no_step() {
    let mut scene = Scene::new(Calm, 0);
    let [a, b, c] = scene.ids.clone();
    scene.begin(0, 1);
    let cluster = &mut scene.cluster;
    cluster.drain();
    let survives = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.pull(&format!("puppet/{}", scene.gates[0]), Command::Resume);
    cluster.network.cut_off = Some(KernelId(0));
    cluster.tell(&a, &vec![Send(b.clone(), vec![Add(1)]); 10]);
    cluster.run_until(|cluster| cluster.count(&c) == 1);
    cluster.tell(&b, &flood(&c));
    (0..30).for_each(|_| cluster.step());
    cluster.lose(1, survives[1]);
    cluster.network.cut_off = None;
    cluster.run_until(|cluster| cluster.members[1].kernel.pressure().era == Era(1));
    cluster.run_until(|cluster| cluster.recovery(1).gaps.len() == 2);
    cluster.lose(0, survives[0]);
    cluster.drain();
    scene.notify(30);
    scene.open(0);
    assert_eq!((scene.count(1), scene.count(2)), (30, 1));
}

#[test]
fn a_call_that_a_healthy_kernel_sends_again_repeats_no_step_two_kernels_further_on() {
    let mut cluster = Cluster::new(4, &["probe"], Calm, 0);
    let [a, b, c, d] = [0, 1, 2, 3].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let gate = cluster.id_on(0, "puppet", "gate");
    cluster.drain();
    let survives = [0, 1].map(|kernel| cluster.batch(kernel));
    cluster.network.cut_off = Some(KernelId(3));
    let leg = Call(b.clone(), vec![Call(c.clone(), vec![Add(1)])]);
    let ticket = cluster.begin(&d, &[Call(gate.clone(), vec![leg])]);
    cluster.run_until(|cluster| cluster.count(&c) == 1);
    cluster.tell(&b, &flood(&c));
    (0..40).for_each(|_| cluster.step());
    (0..2).for_each(|kernel| cluster.lose(kernel, survives[kernel]));
    cluster.pull(&format!("puppet/{gate}"), Command::Pause);
    cluster.network.cut_off = None;
    cluster.drain();
    cluster.tell(&a, &vec![Send(b, vec![Add(1)]); 30]);
    cluster.pull(&format!("puppet/{gate}"), Command::Resume);
    cluster.drain();
    assert_eq!(cluster.count(&c), 1);
    cluster.wait(ticket).stall();
}

#[test]
fn the_undo_of_a_request_that_was_given_up_can_be_made_by_an_operator() {
    let mut scene = Scene::new(Calm, 0);
    let [a, b, c] = scene.ids.clone();
    let add = Call(b.clone(), vec![Book(100)]);
    let wait = Call(scene.gates[0].clone(), vec![Count]);
    let leg = Call(b, vec![Call(c, vec![Add(1)])]);
    scene.cluster.begin(&a, &[add, wait, leg, Step::Refuse]);
    scene.run_what_is_lost();
    scene.lose_both();
    scene.notify(30);
    scene.open(0);
    assert_eq!((scene.count(1), scene.count(2)), (130, 1));
    let incidents = scene.cluster.incidents(0);
    let incident = incidents.iter().find(|it| !it.undos.is_empty()).unwrap();
    scene.cluster.resolve_accepting_repeat(incident, Remedy::Call(incident.undos[0].clone()));
    scene.cluster.drain();
    assert_eq!(scene.count(1), 30);
}

#[test]
fn a_request_that_was_given_up_goes_on_across_kernels_once_an_operator_consents() {
    let mut scene = Scene::new(Calm, 0);
    let [a, b, c] = scene.ids.clone();
    scene.begin(0, 1);
    scene.run_what_is_lost();
    scene.lose_both();
    scene.open(0);
    let incident = scene.cluster.incidents(0).into_iter().find(|it| it.request.is_some()).unwrap();
    let mut rest = incident.invocation.clone().unwrap();
    assert_eq!(rest.actor.id, a);
    rest.argument = encode(&[Call(b, vec![Call(c, vec![Add(10)])])]);
    scene.cluster.resolve_accepting_repeat(&incident, Remedy::Call(rest));
    scene.cluster.drain();
    assert_eq!(scene.count(2), 11);
}

/// Whichever incident shows a call that leads to the payment, and whether or not its caller's kernel has lost batches too.
#[test]
fn a_first_exact_repair_runs_nothing_again_that_is_listed_as_standing() {
    let mut repaired = std::collections::BTreeSet::new();
    for (losers, place) in [0..2, 1..2].iter().flat_map(|it| (0..4).map(|at| (it.clone(), at))) {
        let mut scene = Scene::new(Calm, 0);
        let [_, b, c] = scene.ids.clone();
        scene.begin(0, 1);
        scene.cluster.drain();
        let survives = [0, 1].map(|kernel| scene.cluster.batch(kernel));
        scene.cluster.tell(&b, &flood(&c));
        scene.cluster.drain();
        scene.open(0);
        losers.for_each(|kernel| scene.cluster.lose(kernel, survives[kernel]));
        scene.cluster.drain();
        scene.open(0);
        let mut incidents = [0, 1].map(|kernel| scene.cluster.incidents(kernel)).concat();
        incidents.retain(|it| it.invocation.as_ref().is_some_and(|call| call.actor.id != c));
        let Some(incident) = incidents.get(place) else { continue };
        let again = Remedy::Call(incident.invocation.clone().unwrap());
        scene.cluster.resolve_accepting_repeat(incident, again);
        scene.cluster.drain();
        assert_eq!(scene.count(2), 1, "{}", incident.failure.message);
        repaired.insert(incident.failure.message.clone());
    }
    assert!(
        repaired.iter().any(|it| it.contains("may have sent it or taken it in")),
        "{repaired:?}"
    );
}

#[test]
fn nor_does_that_of_a_call_whose_answer_may_be_untrue() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.begin(&a, &[Call(b, vec![Step::Sleep(1_000), Call(c.clone(), vec![Add(1)])])]);
    cluster.drain();
    let survives = cluster.batch(1);
    cluster.pass_time(2_000);
    cluster.lose(1, survives);
    cluster.drain();
    let mut incidents = cluster.incidents(0).into_iter();
    let incident = incidents.find(|it| it.failure.message.contains("may be untrue")).unwrap();
    cluster.resolve_accepting_repeat(&incident, Remedy::Call(incident.invocation.clone().unwrap()));
    cluster.drain();
    cluster.pass_time(2_000);
    assert_eq!(cluster.count(&c), 1);
}

#[test]
fn nor_does_one_exact_repair_of_each_call_that_is_gone() {
    repair_each_call_that_is_gone([0, 1]);
}

/// Open: see journal/bugs/callee-mended-first-pays-twice.md.
#[test]
#[should_panic(expected = "it was paid twice")]
fn nor_if_the_callee_is_mended_first() {
    repair_each_call_that_is_gone([1, 0]);
}

fn repair_each_call_that_is_gone(kernels: [usize; 2]) {
    let mut scene = Scene::new(Calm, 0);
    let [_, b, c] = scene.ids.clone();
    scene.begin(0, 1);
    scene.cluster.drain();
    let survives = [0, 1].map(|kernel| scene.cluster.batch(kernel));
    scene.cluster.tell(&b, &flood(&c));
    scene.cluster.drain();
    scene.open(0);
    (0..2).for_each(|kernel| scene.cluster.lose(kernel, survives[kernel]));
    scene.cluster.drain();
    scene.open(0);
    for kernel in kernels {
        let mut gone = scene.cluster.incidents(kernel);
        gone.retain(|it| it.invocation.is_some() && it.failure.message.contains("did is gone"));
        assert!(!gone.is_empty());
        for incident in gone {
            let again = Remedy::Call(incident.invocation.clone().unwrap());
            scene.cluster.resolve_accepting_repeat(&incident, again);
            scene.cluster.drain();
        }
    }
    assert_eq!(scene.count(2), 1, "it was paid twice, or not at all");
}
