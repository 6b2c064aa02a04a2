//! A request passes three ledgers, some kernels lose batches of it, and an operator deals with its incidents in every order.

use std::collections::BTreeSet;

use bank_actors::{Op, Target};
use crank_kernel::{Answer, Command, Incident, Invocation, Kernel, KernelId, Query, Remedy};

use crate::cluster::{Cluster, SANDBOX, actor, encode};
use crate::fate::Fate;
use crate::lost_work::flood;
use crate::network::Weather::Calm;

/// The request begins in stage 1, passes a gate in stage 2, and runs at the second and third ledger in stages 3 and 4.
const LAST_STAGE: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Link {
    Call,
    OneWay,
    /// Calls, and the third ledger pays the second.
    Transfer,
}

#[derive(Debug, Clone, Copy)]
struct Past {
    link: Link,
    /// The kernel of each ledger.
    homes: [usize; 3],
    /// Whether the third ledger's kernel has forgotten some messages from the second's.
    is_flooded: bool,
    reached: usize,
    /// The last stage that each kernel keeps.
    kept: [usize; 3],
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Deed {
    Repair,
    RepairAndClose,
    Dismiss,
}

struct Scene {
    cluster: Cluster,
    past: Past,
    ids: [String; 3],
}

fn to(id: &str) -> Target {
    Target { id: id.into(), is_nearest: false }
}

fn call(id: &str, ops: Vec<Op>) -> Op {
    Op::Call(to(id), 3_600_000, ops)
}

fn says(incident: &Incident, words: &str) -> bool {
    incident.failure.message.starts_with(words)
}

/// Spares thousands of clusters the comparison with restored kernels after each batch.
fn unchecked(mut cluster: Cluster) -> Cluster {
    cluster.members.iter_mut().for_each(|it| it.unchecked = usize::MAX);
    cluster
}

impl Scene {
    fn after_loss(past: Past) -> Self {
        let kernels = past.homes.iter().max().unwrap() + 1;
        let apps = if past.is_flooded { &["bank", "probe"][..] } else { &["bank"] };
        let mut cluster = unchecked(Cluster::new(kernels as u32, apps, Calm, 0));
        let ids = [0, 1, 2].map(|it| cluster.id_on(past.homes[it], "ledger", ["a", "b", "c"][it]));
        let ([a, b, c], gate) = (&ids, &cluster.id_on(0, "ledger", "gate"));
        let last = match past.link {
            Link::Transfer => {
                _ = [b, c].map(|id| cluster.call(&format!("ledger/{id}"), "fund", &100));
                vec![Op::Transfer(c.clone(), b.clone(), 1, None)]
            }
            _ => vec![],
        };
        let link = |id: &str, first: Vec<Op>| {
            let ops = [first, vec![Op::Field(1, false)]].concat();
            if past.link == Link::OneWay { Op::Send(to(id), ops) } else { call(id, ops) }
        };
        let chain = link(b, vec![link(c, last)]);
        let ops = [call(a, vec![]), call(gate, vec![]), chain, Op::Field(1, false)];
        let stops = [gate, b, c].map(|id| format!("ledger/{id}"));
        stops.iter().for_each(|it| cluster.pull(it, Command::Pause));

        let mut ends = Vec::new();
        for stage in 0..=past.reached {
            if stage == 1 {
                cluster.start(&format!("ledger/{a}"), "run", &ops);
            } else if stage > 1 {
                if stage == 2 && past.is_flooded {
                    let [from, to] = [1, 2].map(|it| cluster.id_on(past.homes[it], "puppet", "p"));
                    cluster.tell(&from, &flood(&to));
                    cluster.drain();
                }
                cluster.pull(&stops[stage - 2], Command::Resume);
            }
            cluster.drain();
            ends.push(Vec::from_iter((0..kernels).map(|kernel| cluster.batch(kernel))));
        }
        for kernel in (0..kernels).filter(|it| past.kept[*it] < past.reached) {
            cluster.lose(kernel, ends[past.kept[kernel]][kernel]);
        }
        cluster.drain();
        cluster.resume_all();
        cluster.drain();
        Self { cluster, past, ids }
    }

    fn copy(&self) -> Self {
        let Cluster { members, settings, time, .. } = &self.cluster;
        let kernels = (0..).map(KernelId).zip(members).map(|(id, it)| {
            let records = it.kernel.records().into_iter();
            Kernel::restore(id, settings.clone(), SANDBOX.clone(), records).unwrap()
        });
        let mut cluster = unchecked(Cluster::of_kernels(kernels.collect(), *time));
        cluster.drain();
        Self { cluster, past: self.past, ids: self.ids.clone() }
    }

    /// How often each ledger has added to its field, and how often the debit and the credit were made.
    fn effects(&self) -> Vec<i64> {
        let books = |id| self.cluster.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books");
        let [a, b, c] = self.ids.each_ref().map(|id| books(id).0);
        let sides = (self.past.link == Link::Transfer).then_some([100 - c[2], b[2] - 100]);
        [a[0], b[0], c[0]].into_iter().chain(sides.into_iter().flatten()).collect()
    }

    fn ledger_of(&self, incident: &Incident) -> Option<usize> {
        let call = incident.invocation.as_ref()?;
        self.ids.iter().position(|id| call.actor.id == *id)
    }

    fn incidents(&self) -> Vec<Incident> {
        let all = self.cluster.all_incidents().into_iter();
        all.filter(|it| self.ledger_of(it).is_some() && !says(it, "this goes on")).collect()
    }

    /// Whether the list or the surviving batches show that an incident's call has had effects. Nobody would make that one again.
    fn is_seen_to_stand(&self, incident: &Incident) -> bool {
        let (Past { homes, kept, .. }, effects) = (self.past, self.effects());
        let first = self.ledger_of(incident).unwrap();
        let is_traced = |last: usize| (first..last.min(3)).all(|it| kept[homes[it]] >= it + 2);
        let is_side = incident.invocation.iter().any(|it| it.method != "run");
        says(incident, "this stands")
            || says(incident, "this may stand")
            || (!is_side && (first..effects.len()).any(|it| effects[it] > 0 && is_traced(it)))
    }

    /// To ask for the same call again is to repeat the command.
    fn make(&mut self, incident: &Incident, remedy: Remedy, key: u64) -> Fate {
        let command =
            Command::Resolve { incident: incident.number, key, remedy, accept_repeat: true };
        let fate = self.cluster.direct(incident.delivery.kernel.0 as usize, command);
        self.cluster.drain();
        fate
    }

    /// Makes its very call again, always under the same key. A dead letter takes a retry instead.
    fn repair(&mut self, incident: &Incident) {
        let again = Remedy::Call(incident.invocation.clone().unwrap());
        if matches!(self.make(incident, again, 0), Fate::Refused(it) if it.detail.contains("dead letter"))
        {
            self.make(incident, Remedy::Retry, 0);
        }
    }

    fn close(&mut self, incident: &Incident) {
        self.make(incident, Remedy::Discard, 0);
    }

    /// Makes each call that is still owed, unless all incidents that take calls are closed.
    fn finish(&mut self) -> bool {
        let stalled = |kernel| match self.cluster.query(kernel, &Query::Stalled { after: 0 }) {
            Answer::Stalled(all) => all,
            other => panic!("not incidents: {other:?}"),
        };
        let is_stalled = |it: &Incident| stalled(it.delivery.kernel.0 as usize).contains(it);
        let Some(incident) = self.incidents().into_iter().find(is_stalled) else { return true };
        let owed = [0, 1, 2].map(|it| (it, Op::Field(1, false))).into_iter();
        let owed = owed.chain([(2, Op::Apply(-1, false)), (1, Op::Apply(1, false))]);
        for (key, (count, (ledger, op))) in (1..).zip(self.effects().into_iter().zip(owed)) {
            let actor = actor(&format!("ledger/{}", self.ids[ledger]));
            let call = Invocation { actor, method: "run".into(), argument: encode(&[op]) };
            if count == 0 {
                self.make(&incident, Remedy::Call(call), key);
            }
        }
        self.effects().iter().all(|count| *count == 1)
    }

    /// Says what went wrong.
    fn mend(mut self, order: &[(usize, Deed)]) -> Option<String> {
        let incidents = self.incidents();
        for &(place, deed) in order {
            (deed != Deed::Dismiss).then(|| self.repair(&incidents[place]));
            (deed != Deed::Repair).then(|| self.close(&incidents[place]));
        }
        for (place, _) in order.iter().filter(|it| it.1 == Deed::Repair) {
            self.repair(&incidents[*place]);
        }
        let effects = self.effects();
        if effects.iter().all(|count| *count <= 1) && self.finish() {
            return None;
        }
        let steps = order.iter().map(|&(place, deed)| {
            let Incident { invocation, failure, .. } = &incidents[place];
            let Invocation { actor, method, .. } = invocation.as_ref().unwrap();
            format!("\n  {deed:?} {actor} {method}: {:.90}", failure.message)
        });
        Some(format!("{effects:?} after {:?}{}", self.past, String::from_iter(steps)))
    }
}

/// Every order of the incidents at these places, with everything that can be done about each.
fn orders(places: &[usize], stands: &[bool]) -> Vec<Vec<(usize, Deed)>> {
    let mut all = Vec::from_iter(places.is_empty().then(Vec::new));
    for &first in places {
        let rest = Vec::from_iter(places.iter().copied().filter(|it| *it != first));
        let deeds = [Deed::Dismiss, Deed::Repair, Deed::RepairAndClose];
        for deed in deeds.into_iter().take(if stands[first] { 1 } else { 3 }) {
            let tails = orders(&rest, stands).into_iter();
            all.extend(tails.map(|tail| [vec![(first, deed)], tail].concat()));
        }
    }
    all
}

fn mend_in_every_order(link: Link, homes: [usize; 3], is_flooded: bool) {
    let (mut seen, mut wrongs, mut tried) = (BTreeSet::new(), Vec::new(), 0);
    for reached in 2..=LAST_STAGE {
        let (stages, kernels) = (reached + 1, *homes.iter().max().unwrap() as u32 + 1);
        for number in 0..stages.pow(kernels) {
            let kept = [0, 1, 2].map(|kernel| number / stages.pow(kernel) % stages);
            let past = Past { link, homes, is_flooded, reached, kept };
            let scene = Scene::after_loss(past);
            let incidents = scene.incidents();
            let stands = Vec::from_iter(incidents.iter().map(|it| scene.is_seen_to_stand(it)));
            let listed = Vec::from_iter(incidents.iter().map(|it| (&it.invocation, &it.failure)));
            // Many losses leave the same.
            if seen.insert(format!("{listed:?} {stands:?} {:?}", scene.effects())) {
                let orders = orders(&Vec::from_iter(0..stands.len()), &stands);
                tried += orders.len();
                wrongs.extend(orders.iter().find_map(|order| scene.copy().mend(order)));
            }
        }
    }
    assert!(tried > seen.len() && wrongs.is_empty(), "{}", wrongs.join("\n"));
}

macro_rules! chains {
    ($($name:ident: $link:ident, $homes:expr, $is_flooded:expr;)*) => {$(
        #[test]
        fn $name() {
            mend_in_every_order(Link::$link, $homes, $is_flooded);
        }
    )*};
}

chains! {
    calls_over_two_kernels_are_made_once: Call, [0, 1, 1], false;
    calls_there_and_back_are_made_once: Call, [0, 1, 0], false;
    calls_over_three_kernels_are_made_once: Call, [0, 1, 2], false;
    calls_behind_a_flood_are_made_once: Call, [0, 1, 2], true;
    messages_over_two_kernels_run_once: OneWay, [0, 1, 1], false;
    messages_there_and_back_run_once: OneWay, [0, 1, 0], false;
    messages_over_three_kernels_run_once: OneWay, [0, 1, 2], false;
    a_transfer_over_two_kernels_is_made_once: Transfer, [0, 1, 1], false;
    a_transfer_there_and_back_is_made_once: Transfer, [0, 1, 0], false;
    a_transfer_over_three_kernels_is_made_once: Transfer, [0, 1, 2], false;
}
