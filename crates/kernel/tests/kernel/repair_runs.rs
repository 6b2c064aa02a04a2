//! An actor takes a request's messages from one run alone, unless an operator lets another in.

use crank_kernel::{Command, KernelId, Remedy};
use probe_actors::Step::{Add, Call, Count, Send, Sleep};

use crate::cluster::{Cluster, encode};
use crate::network::Weather::Calm;
use crate::puppets::stage;

const KEPT_BACK: &str = "not delivered, since this actor has already run";

impl Cluster {
    /// Makes the call of the oldest incident that has these words and is for this puppet.
    #[track_caller]
    fn repair_at(&mut self, id: &str, words: &str) {
        let mut all = self.all_incidents();
        all.retain(|it| it.invocation.iter().any(|call| call.actor.id == id));
        let found = all.iter().find(|it| it.failure.message.contains(words));
        let incident = found.unwrap_or_else(|| panic!("no `{words}` in {all:#?}"));
        self.resolve_accepting_repeat(incident, Remedy::Call(incident.invocation.clone().unwrap()));
        self.drain();
    }
}

#[test]
fn lost_messages_of_one_request_are_all_made_again_though_they_meet() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let (till, survives) = (cluster.id_on(1, "puppet", "till"), cluster.batch(1));
    let steps = vec![Call(till.clone(), vec![Add(1)]), Send(c.clone(), vec![Add(1)]), Add(1)];
    cluster.tell(&a, &vec![Send(b.clone(), steps); 3]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    for gone in cluster.incidents(0) {
        cluster.repair_at(&b, "there is gone");
        cluster.resolve(&gone, Remedy::Discard);
    }
    assert_eq!([b, till, c].map(|id| cluster.count(&id)), [3; 3]);
    assert_eq!(cluster.all_incidents(), []);
}

#[test]
fn to_let_a_repair_in_at_one_actor_repeats_nothing_that_stands_at_the_next() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let survives = cluster.batch(1);
    cluster.tell(&a, &[Send(b.clone(), vec![Call(c.clone(), vec![Add(1)]), Add(1)])]);
    cluster.drain();
    cluster.lose(1, survives);
    cluster.drain();
    let [gone] = cluster.incidents(0).try_into().unwrap();
    let mut by_hand = gone.invocation.clone().unwrap();
    by_hand.argument = encode(&[Add(10)]);
    cluster.resolve_accepting_repeat(&gone, Remedy::Call(by_hand));
    cluster.drain();
    cluster.repair_at(&b, "there is gone");
    assert_eq!(cluster.count(&b), 10);
    cluster.repair_at(&b, KEPT_BACK);
    assert_eq!([b, c].map(|id| cluster.count(&id)), [11, 1]);
    cluster.assert_replays(1);
}

#[test]
fn a_call_that_was_given_up_runs_once_though_its_caller_also_sends_it_again() {
    for is_repaired_first in [true, false] {
        let (mut cluster, [a, b, _]) = stage(Calm, 0);
        let gate = cluster.id_on(2, "puppet", "gate");
        let pull = |cluster: &mut Cluster, id: &str, lever: fn(_) -> Command| {
            cluster.pull(&format!("puppet/{id}"), lever);
            cluster.drain();
        };
        [&gate, &b].into_iter().for_each(|id| pull(&mut cluster, id, Command::Pause));
        let [admit, wait] = [&a, &gate].map(|to| Call(to.clone(), vec![Count]));
        cluster.begin(&a, &[admit, wait, Call(b.clone(), vec![Add(1)])]);
        cluster.drain();
        let survives = cluster.batch(0);
        // The gate's reply is not acknowledged, and so comes again.
        cluster.network.cut_off = Some(KernelId(2));
        cluster.pull(&format!("puppet/{gate}"), Command::Resume);
        (0..30).for_each(|_| cluster.step());
        cluster.forget_after(0, survives);
        cluster.network.cut_off = Some(KernelId(0));
        cluster.pull(&format!("puppet/{a}"), Command::Pause);
        cluster.lose(0, cluster.batch(0));
        cluster.network.cut_off = None;
        cluster.drain();
        pull(&mut cluster, &b, Command::Resume);
        for is_repair in [is_repaired_first, !is_repaired_first] {
            match is_repair {
                true => cluster.repair_at(&b, "may have sent it or taken it in"),
                false => pull(&mut cluster, &a, Command::Resume),
            }
            assert_eq!(cluster.count(&b), 1);
        }
        assert!(cluster.incidents(1).iter().any(|it| it.failure.message.starts_with(KEPT_BACK)));
    }
}

#[test]
fn a_task_that_goes_on_by_itself_is_not_begun_again_by_a_repair() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.begin(&a, &[Call(b.clone(), vec![Call(c, vec![Sleep(100)]), Add(1)])]);
    cluster.drain();
    let survives = cluster.batch(1);
    cluster.network.cut_off = Some(KernelId(2));
    (0..200).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(cluster.count(&b), 1);
    cluster.repair_at(&b, "may be untrue");
    cluster.pass_time(200);
    assert_eq!(cluster.count(&b), 1);
}
