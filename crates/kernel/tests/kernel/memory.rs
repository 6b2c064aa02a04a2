//! When batches say that memory is running out, growth is refused and other work goes on.

use crank_kernel::{Code, Memory};
use probe_actors::Step::{self, *};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;

fn row(key: u64) -> Step {
    Put(key, "x".repeat(300))
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, id: &str, script: &[Step], words: &str) {
    let fate = cluster.perform(id, script);
    assert_eq!(fate.refusal().code, Code::Overloaded);
    assert!(fate.refusal().detail.contains(words), "{fate:?}");
}

#[test]
fn while_memory_is_short_only_requests_that_grow_are_refused() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), row(1)]);
    cluster.memory = Memory::Short;
    assert_refused(&mut cluster, &c, &[Add(1)], "short of memory");
    for growth in [row(2), Put(1, "x".repeat(400)), After(1, vec![]), Sleep(1), Get(1)] {
        assert_refused(&mut cluster, &a, &[Add(1), growth], "short of memory");
    }
    assert_eq!(cluster.count(&a), 1);

    cluster.tell(&a, &[Add(1 << 40), Remove(1), row(2)]);
    // What was admitted has the room between short and full.
    cluster.tell(&a, &[Call(b, vec![row(1)]), row(3)]);
    cluster.memory = Memory::Enough;
    cluster.tell(&c, &[Add(1)]);
    cluster.assert_no_incidents();
}

#[test]
fn while_memory_is_full_only_requests_that_free_some_are_taken() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    cluster.tell(&a, &[Add(1), row(1)]);
    cluster.memory = Memory::Full;
    for script in [vec![Add(1)], vec![row(2)], vec![Remove(1), Refuse]] {
        assert_refused(&mut cluster, &a, &script, "out of memory");
    }
    cluster.tell(&a, &[Remove(1)]);
    cluster.tell(&a, &[Destroy]);
}

#[test]
fn while_memory_is_full_tasks_and_undos_go_on_and_a_timer_that_grows_waits() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&c, &[Add(1), After(1000, vec![row(1)])]);
    let goes_on = cluster.begin(&a, &[Sleep(1000), row(1)]);
    let undone = vec![Undoable(1, vec![Add(-1), row(7)])];
    let calls_on =
        cluster.begin(&a, &[Call(b.clone(), undone), Sleep(1000), Call(b.clone(), vec![row(1)])]);
    cluster.drain();
    cluster.memory = Memory::Full;
    cluster.pass_time(1000);
    cluster.wait(goes_on).bytes();
    let failure = format!("{:?}", cluster.wait(calls_on));
    assert!(failure.contains("Failed") && failure.contains("out of memory"), "{failure}");
    assert_eq!(cluster.peek(&b, &[Count, Scan(0, 9)]), ["0", "7"]);
    assert_eq!(cluster.peek(&c, &[Get(1)]), ["none"]);

    cluster.memory = Memory::Enough;
    cluster.pass_time(1000);
    assert_ne!(cluster.peek(&c, &[Get(1)]), ["none"]);
    cluster.assert_no_incidents();
}
