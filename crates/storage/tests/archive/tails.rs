//! The tail in the shared store, which grows by parts.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, Command, Era, Hash, Input, KernelId, Time};
use crank_node::archive::Recorded;
use crank_storage::segment::Segment;
use crank_storage::{MemoryStore, Reader, SharedStore, Store, Summary, Uploader, UploaderError};

use crate::group::{Disk, KERNEL, SCRIPT};
use crate::script::settings;
use crate::shared::Depot;

const ROUNDS_A_TURN: usize = 5;

/// Three replicas that have taken no checkpoint. Their batches are never run.
struct Tails {
    disk: Arc<Disk>,
    shared: SharedStore,
    uploaders: [Uploader; 3],
}

impl Tails {
    fn new() -> Self {
        let disk = Arc::<Disk>::default();
        let shared = SharedStore::new(disk.clone(), "ours".into(), settings(1));
        shared.expect(&shared.claim().unwrap());
        let reader = Reader::new(KERNEL, settings(1), Arc::new(MemoryStore::default()));
        let uploaders = [(); 3].map(|()| Uploader::new(&reader, shared.clone(), 1));
        Self { disk, shared, uploaders }
    }

    fn turn(&mut self, who: usize, leads: bool, batches: &[Recorded]) {
        for _ in 0..ROUNDS_A_TURN {
            self.uploaders[who].round(leads, || batches.to_vec()).unwrap();
        }
    }
}

/// The batches of the store's tail, of which no part may be lost.
fn stored(shared: &SharedStore) -> Vec<Recorded> {
    let inventory = shared.inventory(KERNEL).unwrap();
    assert!(!inventory.has_lost_tail);
    let decode = |file: bytes::Bytes| Segment::decode(KERNEL, &file).unwrap().batches().unwrap();
    inventory.tail.map(decode).unwrap_or_default()
}

/// Adds batches of an era, which do not compress.
fn grow(history: &mut Vec<Recorded>, era: Era, count: usize) {
    for _ in 0..count {
        let index = history.last().map(|it| it.index).unwrap_or_default().next();
        let mut random = fastrand::Rng::with_seed(index.0);
        let module = (0..500).map(|_| random.u8(..)).collect();
        let inputs = [Command::Recovered { era }, Command::Install { module }].map(Input::Command);
        let batch = Batch { inputs: inputs.into(), ..Batch::default() }.encode();
        history.push(Recorded { index, hash: Hash::of(&batch), batch });
    }
}

#[test]
fn a_growing_tail_is_written_only_a_few_times_into_a_few_files() {
    let (mut tails, mut history) = (Tails::new(), Vec::new());
    for _ in 0..200 {
        // Followers look a little later than the leader, and so have more.
        for who in 0..3 {
            grow(&mut history, Era(0), 1);
            tails.turn(who, who == 0, &history);
        }
    }
    assert_eq!(stored(&tails.shared), history[..598]);
    let once = Segment::new(KERNEL, &mut Summary::default(), &history).unwrap().encode().len();
    let written = tails.disk.faults.lock().unwrap().bytes_put;
    assert!(written < 6 * once, "{written} bytes for a tail of {once}");
    assert!(tails.disk.memory.files().keys().filter(|it| !it.ends_with("has-tails")).count() < 20);
}

#[test]
fn the_tail_stays_whole_whoever_writes_it_and_however_far_behind_they_are() {
    for seed in 0..30 {
        let (mut tails, mut random) = (Tails::new(), fastrand::Rng::with_seed(seed));
        let (mut history, mut era) = (Vec::new(), Era(0));
        let mut replicas = [(); 3].map(|()| Vec::new());
        let end = |batches: &[Recorded]| Summary::default().after(batches);
        let (mut ends, mut furthest) = (vec![Summary::default()], Summary::default().moment());
        for _ in 0..60 {
            if random.usize(..15) == 0 {
                history.truncate(random.usize(..=history.len()));
                era.0 += 1;
            }
            grow(&mut history, era, random.usize(1..5));
            replicas[random.usize(..3)] = history.clone();
            ends.push(end(&history));

            let (who, leads) = (random.usize(..3), random.bool());
            tails.turn(who, leads, &replicas[who]);
            let found = end(&stored(&tails.shared));
            assert!(ends.contains(&found), "seed {seed}: it is nobody's history");
            assert!(found.moment() >= furthest, "seed {seed}: it was set back");
            assert!(!leads || found.moment() >= end(&replicas[who]).moment(), "seed {seed}");
            furthest = found.moment();
        }
    }
}

#[test]
fn any_part_that_is_damaged_or_missing_is_noticed_and_sent_again() {
    for name in ["tail", "tails/1", "tails/2"].map(|name| format!("kernels/0/{name}")) {
        for is_deleted in [false, true] {
            let (mut tails, mut history) = (Tails::new(), Vec::new());
            for _ in 0..3 {
                grow(&mut history, Era(0), 2);
                tails.turn(0, true, &history);
            }
            if is_deleted {
                tails.disk.delete(&name).unwrap()
            } else {
                tails.disk.flip(&name)
            }
            assert!(tails.shared.inventory(KERNEL).unwrap().has_lost_tail, "{name}");
            (0..3).for_each(|_| tails.turn(0, true, &history));
            assert_eq!(stored(&tails.shared), history, "{name}");
        }
    }
}

#[test]
fn so_is_the_loss_of_all_slots_above_any_one() {
    for lowest in 1..4 {
        let (mut tails, mut history) = (Tails::new(), Vec::new());
        for _ in 0..4 {
            grow(&mut history, Era(0), 2);
            tails.turn(0, true, &history);
        }
        (lowest..9).for_each(|slot| tails.disk.delete(&format!("kernels/0/tails/{slot}")).unwrap());
        assert!(tails.shared.inventory(KERNEL).unwrap().has_lost_tail, "from {lowest} up");
        (0..3).for_each(|_| tails.turn(0, true, &history));
        assert_eq!(stored(&tails.shared), history);
    }
}

#[test]
fn a_follower_goes_on_from_the_parts_of_a_leader_that_has_stopped() {
    let (mut tails, mut history) = (Tails::new(), Vec::new());
    grow(&mut history, Era(0), 9);
    tails.turn(0, true, &history[..6]);
    (0..6).for_each(|_| tails.turn(1, false, &history));
    assert_eq!(stored(&tails.shared), history);
}

#[test]
fn the_parts_from_before_a_segment_mean_nothing_after_it() {
    let mut depot = Depot::new(1);
    for (kept, until) in [(4, 5), (4, 6), (4, 7), (8, 9), (8, 10)] {
        depot.keep_until(kept as u64);
        for _ in 0..=ROUNDS_A_TURN {
            depot.uploaders[0].round(true, || SCRIPT[..until].to_vec()).unwrap();
        }
        assert_eq!(stored(&depot.shared), SCRIPT[kept..until]);
    }
}

#[test]
fn an_idle_kernel_keeps_its_mark_up_with_a_busy_one_and_an_idle_cluster_writes_nothing() {
    let (mut tails, other) = (Tails::new(), KernelId(1));
    let reader = Reader::new(other, settings(1), Arc::new(MemoryStore::default()));
    tails.uploaders[1] = Uploader::new(&reader, tails.shared.clone(), 1);
    let mut marks_after = |now, batches: usize| {
        for (who, batches) in [(0, batches), (1, 0)] {
            tails.turn(who, true, &SCRIPT[..batches]);
            tails.uploaders[who].mark_current(Time(now)).unwrap();
        }
        [KERNEL, other].map(|kernel| tails.shared.current_at(kernel).unwrap().unwrap().0)
    };
    assert_eq!(marks_after(100_000, 1), [100_000; 2]);
    assert_eq!(marks_after(200_000, 1), [100_000; 2]);
    assert_eq!(marks_after(300_000, 2), [300_000; 2]);
}

#[test]
fn a_past_that_was_given_up_is_reported_before_the_next_checkpoint() {
    let mut depot = Depot::new(1);
    depot.keep_until(20);
    depot.round(0, true).unwrap();
    let given_up = crate::shared::store_another_past(&depot, &[23]);
    let turn = |depot: &mut Depot| {
        (0..ROUNDS_A_TURN)
            .try_for_each(|_| depot.uploaders[0].round(true, || SCRIPT[20..22].to_vec()))
    };
    assert!(turn(&mut depot).unwrap_err().to_string().contains("another history"));
    depot.shared.kernel(KERNEL).delete(&given_up[0]).unwrap();
    turn(&mut depot).unwrap();
}

#[test]
fn a_sender_keeps_the_tail_current_past_checkpoints_whose_segments_have_yet_to_be_sent() {
    let mut depot = Depot::new(1);
    let mut sender = depot.uploaders[0].tail_sender();
    let mut send = |kept: usize, until: usize| {
        let after = |batch: BatchIndex| Some(SCRIPT[kept.max(batch.0 as usize)..until].to_vec());
        sender.send(after).unwrap().map(|it| it.0)
    };
    assert_eq!(send(0, 1), None, "nothing says yet where the store's segments end");
    depot.round(0, true).unwrap();
    for (kept, until) in [(0, 2), (0, 3), (8, 9), (12, 14)] {
        depot.keep_until(kept as u64);
        assert_eq!(send(kept, until), Some(until as u64));
        assert_eq!(stored(&depot.shared), SCRIPT[..until]);
    }
    assert_eq!(depot.stored("history").len(), 0);
    depot.round(0, true).unwrap();
    assert_eq!(send(12, 15), Some(15));
    assert_eq!(stored(&depot.shared), SCRIPT[12..15]);
}

#[test]
fn a_follower_that_is_always_ahead_of_the_stores_segments_can_send_as_soon_as_it_leads() {
    let mut depot = Depot::new(2);
    let mut sender = depot.uploaders[1].tail_sender();
    for kept in [4, 8, 12] {
        depot.keep_until(kept);
        depot.round(1, false).unwrap();
        (kept < 12).then(|| depot.round(0, true).unwrap());
    }
    let after = |batch: BatchIndex| Some(SCRIPT[12.max(batch.0 as usize)..14].to_vec());
    assert_eq!(sender.send(after).unwrap(), Some(BatchIndex(14)));
    assert_eq!(stored(&depot.shared), SCRIPT[8..14]);
}

/// These batches, but from one on with other hashes.
fn diverging(at: usize, batches: &[Recorded]) -> Vec<Recorded> {
    let mut batches = batches.to_vec();
    batches[at..].iter_mut().for_each(|it| it.hash = Hash::of(&it.hash.0));
    batches
}

#[test]
fn another_history_replaces_nothing_and_is_written_beside_the_first() {
    for until in [2, 3, 8] {
        let mut tails = Tails::new();
        tails.turn(0, true, &SCRIPT[..3]);
        let other = diverging(1, &SCRIPT[..until]);
        let mut round = || tails.uploaders[1].round(true, || other.clone());
        assert!((0..ROUNDS_A_TURN).any(|_| round().is_err()));
        assert!(matches!(round(), Err(UploaderError::RivalTail)));
        let folder = tails.shared.kernel(KERNEL);
        let [name] = &folder.list("beside").unwrap()[..] else { panic!("it has one part") };
        let beside = folder.get(name).unwrap().unwrap();
        assert_eq!(Segment::decode(KERNEL, &beside).unwrap().batches().unwrap(), other);
        assert_eq!(tails.shared.reach(KERNEL).unwrap(), Default::default());
        folder.delete(name).unwrap();
        assert_eq!(stored(&tails.shared), SCRIPT[..3]);
    }
}

#[test]
fn a_store_with_two_histories_gives_neither_until_one_is_moved_away() {
    for (moved, until) in [("tail", 2), ("tail", 4), ("beside", 4)] {
        let mut tails = Tails::new();
        tails.turn(0, true, &SCRIPT[..3]);
        let other = diverging(1, &SCRIPT[..until]);
        for _ in 0..2 * ROUNDS_A_TURN {
            let _ = tails.uploaders[1].round(true, || other.clone());
        }
        let refusal = tails.shared.inventory(KERNEL).map(drop).unwrap_err().to_string();
        assert!(refusal.contains("two histories"), "{refusal}");

        let folder = tails.shared.kernel(KERNEL);
        let files = if moved == "tail" { vec![moved.into()] } else { folder.list(moved).unwrap() };
        files.iter().for_each(|name| folder.delete(name).unwrap());
        let tail = tails.shared.inventory(KERNEL).unwrap().tail.unwrap();
        let batches = Segment::decode(KERNEL, &tail).unwrap().batches().unwrap();
        assert_eq!(
            (batches.len(), batches == other),
            if moved == "tail" { (until, true) } else { (3, false) }
        );
    }
}

#[test]
fn no_segment_is_put_over_the_tail_of_another_history() {
    let mut depot = Depot::new(2);
    let other = diverging(1, &SCRIPT[..3]);
    (0..ROUNDS_A_TURN).for_each(|_| depot.uploaders[1].round(true, || other.clone()).unwrap());
    depot.keep_until(4);
    assert!(matches!(depot.round(0, true), Err(UploaderError::RivalTail)));
    assert_eq!((depot.stored("history").len(), depot.stored("beside").len()), (0, 1));
}
