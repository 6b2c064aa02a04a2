//! The rule for awaits: an isolated method never acts on state that another delivery has since written.

use crank_abi::FailureKind;
use crank_kernel::{Finished, Outcome};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, Ticket};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;
use crate::typescript::build_project;

const NAP_MS: u64 = 10_000;

impl Cluster {
    fn begin_solo(&mut self, id: &str, script: &[Step]) -> Ticket {
        self.start(&format!("puppet/{id}"), "solo", &script)
    }

    /// An isolated task takes some steps, waits while another delivery runs, and takes some more.
    fn interleave(&mut self, id: &str, before: &[Step], other: &[Step], after: &[Step]) -> Fate {
        let ticket = self.begin_solo(id, &[before, &[Sleep(NAP_MS)], after].concat());
        self.perform(id, other);
        assert!(self.fate(ticket).is_open());
        self.pass_time(NAP_MS);
        self.wait(ticket)
    }
}

#[test]
fn every_effect_of_an_overtaken_task_is_a_conflict_even_after_it_has_read_again() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&a, &[After(1 << 40, vec![])]);
    let pay = || vec![Add(1)];
    let effects = [
        Add(1),
        // A stale sum may well equal the one that the other delivery has stored.
        Add(0),
        Put(1, "x".into()),
        Remove(1),
        Destroy,
        Send(b.clone(), pay()),
        Call(b.clone(), pay()),
        Join(vec![(b.clone(), pay()); 2]),
        Forward(b.clone(), pay()),
        Fetch("POST".into(), "https://pay.example/".into(), 1000),
        Remind,
        Cancel,
        Emit("paid".into()),
    ];
    for effect in &effects {
        let after = [Count, Sleep(1), Count, effect.clone()];
        let fate = cluster.interleave(&a, &[Count], &[Add(1)], &after);
        assert_eq!(fate.failure().kind, FailureKind::Conflict, "{effect:?}");
    }
    assert_eq!((cluster.count(&a), cluster.count(&b)), (effects.len() as i64, 0));
    assert!(cluster.topics().is_empty());
    cluster.assert_replays(1);
}

#[test]
fn every_kind_of_write_overtakes_even_if_the_actor_ends_as_it_was() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let writes = [
        vec![Add(1), Sleep(1), Add(-1)],
        vec![Put(7, "x".into())],
        vec![Remove(7)],
        vec![Destroy],
        vec![Destroy, Sleep(1), Count],
    ];
    for other in writes {
        for read in [Count, Get(1), Scan(0, 5)] {
            let fate = cluster.interleave(&a, &[read], &other, &[Add(1)]);
            assert_eq!(fate.failure().kind, FailureKind::Conflict, "{other:?}");
        }
    }
    cluster.assert_replays(1);
}

#[test]
fn a_call_to_its_own_actor_is_a_read() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let own = cluster.interleave(&a, &[Call(a.clone(), vec![Count])], &[Add(1)], &[Add(1)]);
    assert_eq!(own.failure().kind, FailureKind::Conflict);
    cluster.interleave(&a, &[Call(b, vec![Count])], &[Add(1)], &[Add(1)]).bytes();
}

#[test]
fn of_two_tasks_that_write_by_calling_their_own_actor_one_fails() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let script = [Count, Call(a.clone(), vec![Sleep(NAP_MS), Add(100)])];
    let tickets = [(); 2].map(|()| cluster.begin_solo(&a, &script));
    cluster.drain();
    cluster.pass_time(NAP_MS);
    let [first, second] = tickets.map(|ticket| cluster.wait(ticket));
    first.bytes();
    second.failure();
    assert_eq!(cluster.count(&a), 100);
}

#[test]
fn a_call_to_its_own_actor_has_the_callers_watch_however_it_comes_to_write() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let own = |script: &[Step]| Call(a.clone(), script.to_vec());
    let late = [Sleep(NAP_MS), Add(100)];
    let calls = [
        own(&late),
        own(&[Sleep(NAP_MS), Add(0)]),
        own(&[own(&late)]),
        own(&[Sleep(NAP_MS), Forward(a.clone(), vec![Add(100)])]),
        Call(b.clone(), vec![Sleep(NAP_MS), Forward(a.clone(), vec![Add(100)])]),
        Call(b, vec![Sleep(NAP_MS), Forward(a.clone(), vec![Add(0)])]),
    ];
    for call in &calls {
        let before = cluster.count(&a);
        let ticket = cluster.begin_solo(&a, &[Count, call.clone()]);
        cluster.drain();
        cluster.tell(&a, &[Add(1)]);
        cluster.pass_time(NAP_MS);
        assert!(cluster.wait(ticket).failure().message.contains("conflict"), "{call:?}");
        assert_eq!(cluster.count(&a), before + 1, "{call:?}");
    }
    cluster.assert_replays(1);
}

#[test]
fn such_a_call_meets_no_conflict_if_it_only_reads_or_nobody_else_writes() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let reads = cluster.begin_solo(&a, &[Count, Call(a.clone(), vec![Sleep(NAP_MS), Count])]);
    cluster.drain();
    cluster.tell(&a, &[Add(1)]);
    cluster.pass_time(NAP_MS);
    cluster.wait(reads).bytes();
    let writes = cluster.begin_solo(&a, &[Add(1), Call(a.clone(), vec![Add(1), Sleep(5), Add(1)])]);
    cluster.wait(writes).bytes();
    assert_eq!(cluster.count(&a), 4);
    cluster.assert_replays(1);
}

#[test]
fn a_send_to_its_own_actor_arrives_whatever_has_been_written_but_a_forward_conflicts() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let add = || vec![Sleep(NAP_MS), Add(1)];
    let script = [Count, Send(a.clone(), add()), Forward(a.clone(), add())];
    let ticket = cluster.begin_solo(&a, &script);
    cluster.tell(&a, &[Add(1)]);
    cluster.pass_time(NAP_MS);
    assert_eq!(cluster.wait(ticket).stall().kind, FailureKind::Conflict);
    assert_eq!(cluster.count(&a), 2);
}

#[test]
fn nothing_else_is_a_conflict() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let others = [
        vec![Count, Get(1)],
        vec![Add(0)],
        vec![Add(1), Refuse],
        vec![Call(b.clone(), vec![Add(1)]), Emit("seen".into()), LargeTimers(1, 1)],
    ];
    for other in others {
        // Its own writes do not overtake it either.
        let after = [Add(1), Sleep(1), Put(1, "x".into()), Call(b.clone(), vec![]), Add(1)];
        cluster.interleave(&a, &[Add(1)], &other, &after).result::<Vec<String>>();
    }
    let reads_late = cluster.interleave(&a, &[], &[Add(1)], &[Count, Sleep(1), Add(1)]);
    assert_eq!(reads_late.result::<Vec<String>>(), ["13"]);
    let only_reads = cluster.interleave(&a, &[Count], &[Destroy], &[Sleep(1), Count]);
    assert_eq!(only_reads.result::<Vec<String>>(), ["14", "0"]);

    let overlapping = cluster.begin(&a, &[Count, Sleep(50), Add(1), Count]);
    cluster.tell(&a, &[Add(1)]);
    assert_eq!(cluster.wait(overlapping).result::<Vec<String>>(), ["0", "2"]);
    cluster.assert_replays(1);
}

#[test]
fn a_task_is_overtaken_by_a_later_version_of_its_app_but_not_by_the_upgrade() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let script = [Count, Sleep(1 << 30), Add(1)];
    let [overtaken, alone] = [&a, &b].map(|id| cluster.begin_solo(id, &script));
    cluster.drain();
    // An empty custom section makes it another module.
    cluster.deploy(&[crank_forge::app("probe"), vec![0, 2, 1, b'x']].concat()).unwrap();
    cluster.tell(&a, &[Add(10)]);
    cluster.pass_time(1 << 30);
    assert_eq!(cluster.wait(overtaken).failure().kind, FailureKind::Conflict);
    assert_eq!(cluster.wait(alone).result::<Vec<String>>(), ["0"]);
    assert_eq!((cluster.count(&a), cluster.count(&b)), (10, 1));
    cluster.assert_replays(1);
}

#[test]
fn an_undo_overtakes_and_a_conflict_is_undone() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let failing = cluster.begin(&a, &[Book(5), Sleep(NAP_MS), Refuse]);
    let reader = [Count, Call(b.clone(), vec![Book(5)]), Sleep(2 * NAP_MS), Add(1)];
    let reader = cluster.begin_solo(&a, &reader);
    cluster.run_until(|cluster| cluster.count(&b) == 5);
    cluster.pass_time(NAP_MS);
    cluster.wait(failing).failure();
    cluster.pass_time(NAP_MS);
    assert_eq!(cluster.wait(reader).failure().kind, FailureKind::Conflict);
    assert_eq!((cluster.count(&a), cluster.count(&b)), (0, 0));
    cluster.assert_replays(1);
}

#[test]
fn escrow_changes_and_splits_cause_no_conflict_and_the_end_of_a_hold_meets_none() {
    let mut cluster = Cluster::new(3, &["traps"], Calm, 0);
    for way in ["apply", "hold", "deposit", "commit"] {
        for is_raised in [false, true] {
            let booth = format!("booth/{way}-{is_raised}");
            cluster.call(&booth, "open", &1000).bytes();
            let sale = cluster.start(&booth, "sell", &way);
            cluster.call(&booth, "split", &()).bytes();
            cluster.drain();
            // This takes back rights from the branches.
            assert!(cluster.call(&booth, "take", &900).result::<bool>());
            if is_raised {
                cluster.call(&booth, "raise", &()).bytes();
            }
            assert!(cluster.fate(sale).is_open());
            cluster.pass_time(1_000_000);
            match cluster.wait(sale) {
                fate if is_raised && way != "commit" => {
                    assert_eq!(fate.failure().kind, FailureKind::Conflict);
                }
                fate => fate.result(),
            }
        }
    }
    cluster.assert_replays(7);
}

#[test]
fn of_tasks_that_race_no_two_succeed_on_the_same_reading() {
    for seed in 0..4 {
        let (mut cluster, [a, b, _]) = stage(Stormy, seed);
        let begin = |turn: u64| {
            (0..turn % 7).for_each(|_| cluster.step());
            cluster.begin_solo(&a, &[Count, Call(b.clone(), vec![Sleep(turn % 5)]), Add(1)])
        };
        let tickets: Vec<_> = (0..60).map(begin).collect();
        let mut readings = Vec::new();
        for ticket in tickets {
            match cluster.wait(ticket) {
                Fate::Finished(Finished {
                    outcome: Outcome::Failed(failure) | Outcome::Compensated(failure),
                    ..
                }) => {
                    assert_eq!(failure.kind, FailureKind::Conflict);
                }
                fate => readings.push(fate.result::<Vec<String>>()[0].parse::<i64>().unwrap()),
            }
        }
        readings.sort_unstable();
        assert!((2..60).contains(&readings.len()), "{readings:?}");
        assert!(readings.iter().copied().eq(0..cluster.count(&a)), "{readings:?}");
        cluster.assert_replays(3);
    }
}

#[test]
fn a_typescript_call_to_its_own_actor_meets_no_conflict_if_it_only_reads() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    for (what, is_of_dial) in [("a number", false), ("an object", true)] {
        let ticket = cluster.start("tally/a", "asks", &is_of_dial);
        cluster.drain();
        cluster.call("tally/a", "change", &()).bytes();
        cluster.pass_time(1_000_000);
        let fate = cluster.wait(ticket);
        let has_returned =
            matches!(fate, Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }));
        assert!(has_returned, "reading {what} has failed: {fate:?}");
    }
}

#[test]
fn a_typescript_view_that_sorts_in_place_meets_no_conflict_and_causes_none() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let overtaken = cluster.start("tally/a", "asksForOrder", &());
    let reader = cluster.start("tally/b", "asksForOrder", &());
    cluster.drain();
    cluster.call("tally/a", "change", &()).bytes();
    cluster.pass_time(500_000);
    let writer = cluster.start("tally/b", "alone", &"number");
    cluster.drain();
    cluster.pass_time(500_000);
    cluster.wait(overtaken).bytes();
    cluster.wait(reader).bytes();
    assert!(cluster.fate(writer).is_open(), "the view must run while the writer waits");
    cluster.pass_time(500_000);
    cluster.wait(writer).bytes();
}

/// The ways are in `crates/typescript/tests/probe/src/tally.ts`.
#[test]
fn the_same_holds_in_typescript() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&build_project("probe")).unwrap();
    let mut run = |method: &str, way: &str, meanwhile: &str| {
        let tally = format!("tally/{method}-{way}-{meanwhile}");
        let ticket = cluster.start(&tally, method, &way);
        cluster.call(&tally, meanwhile, &()).bytes();
        assert!(cluster.fate(ticket).is_open(), "{tally}");
        cluster.pass_time(1_000_000);
        match cluster.wait(ticket) {
            Fate::Finished(Finished { outcome: Outcome::Returned(_), .. }) => None,
            Fate::Finished(Finished { outcome: Outcome::Stalled(why), .. }) => Some(why.kind),
            fate => Some(fate.failure().kind),
        }
    };
    let conflict = Some(FailureKind::Conflict);
    let ways = "number maximum member row copy refill ifAbsent ifUnset scanned savedAgain \
                ifExists asksItself caught calls sends holds applies deposits";
    for way in ways.split(' ') {
        assert_eq!(run("alone", way, "change"), conflict, "{way}");
        assert_eq!(run("alone", way, "earn"), None, "{way}");
        assert_eq!(run("together", way, "change"), None, "{way}");
    }
    for way in ["number", "member", "row"] {
        assert_eq!(run("alone", way, "end"), conflict, "{way}");
        assert_eq!(run("callsAlone", way, "change"), conflict, "{way}");
    }
    for way in ["readsLate", "onlyReads", "endsHold"] {
        assert_eq!(run("alone", way, "change"), None, "{way}");
    }

    for way in ["number", "member", "row"] {
        let fate = cluster.call("tally/unmarked", "unmarked", &way);
        assert!(fate.failure().message.contains("must be `@atomic`, `@isolated` or"), "{fate:?}");
    }

    // Both deposits call before either value is stored, and the two values are the same.
    for method in ["deposit", "depositInside"] {
        let tally = format!("tally/{method}");
        let deposits = [(); 2].map(|()| cluster.start(&tally, method, &100));
        cluster.drain();
        cluster.pass_time(NAP_MS);
        let [first, second] = deposits.map(|ticket| cluster.wait(ticket));
        first.bytes();
        assert!(second.failure().message.contains("conflict"), "{method}");
    }

    // Work that a constructor leaves behind is overtaken, and overtakes, like any other.
    let constructor = cluster.start("seedling/a", "alone", &());
    cluster.start("seedling/b", "together", &());
    let reader = cluster.start("seedling/b", "later", &());
    cluster.call("seedling/a", "change", &()).bytes();
    (0..2).for_each(|_| cluster.pass_time(1_000_000));
    assert_eq!(cluster.wait(constructor).stall().kind, FailureKind::Conflict);
    assert_eq!(cluster.wait(reader).failure().kind, FailureKind::Conflict);
    cluster.assert_replays(50);
}
