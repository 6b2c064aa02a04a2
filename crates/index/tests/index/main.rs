//! The index against a plain list of all that its kernels did.

mod history;

use std::fs;
use std::sync::Arc;

use crank_index::{
    Audience, Cursor, Edges, EndsAround, Forked, Gap, Index, KeyState, Merge, Place, StoreError,
    Stretch, Unanswered,
};
use crank_kernel::{ActorId, BatchIndex, Era, KernelId, KeyDigest, Mark, Time};
use crank_node::excerpt::{Excerpt, decode_event};
use history::{History, firm};
use tempfile::TempDir;

const KERNEL: KernelId = KernelId(0);
const ANY: BatchIndex = BatchIndex(0);
const UNUSED: KeyDigest = KeyDigest([7; 16]);

fn index_in(folder: &TempDir, kernels: u32) -> Index {
    Index::new(folder.path().join("index"), kernels)
}

fn feed(index: &Index, kernel: KernelId, excerpts: &[Arc<Excerpt>]) {
    for excerpt in excerpts {
        if index.add(kernel, excerpt.clone()) {
            // One that drops another past leaves a second to do.
            (0..2).for_each(|_| index.write().unwrap());
        }
    }
}

fn start() -> Cursor {
    Cursor::starting_after(Place::START)
}

/// Reads for as long as that gives anything, and returns each event's cursor and number.
fn read(
    index: &Index,
    merge: &mut Merge,
    actors: &[ActorId],
    bytes: usize,
) -> Result<Vec<(Cursor, u64)>, Forked> {
    let (audience, mut events) = (Audience::of(actors), Vec::new());
    loop {
        let mut has_news = false;
        for (kernel, after) in merge.wanted_pages().collect::<Vec<_>>() {
            has_news |= merge.take(index.page((kernel, ANY), after, &audience, bytes).unwrap());
        }
        for (cursor, entry) in merge.advance()? {
            let event = decode_event(&entry.record).unwrap();
            if event.feeds().iter().any(|it| actors.contains(it)) {
                events.push((cursor, event.topic.parse().unwrap()));
            }
        }
        if !has_news {
            return Ok(events);
        }
    }
}

fn numbers(events: &[(Cursor, u64)]) -> Vec<u64> {
    events.iter().map(|(_, number)| *number).collect()
}

#[track_caller]
fn assert_whole(index: &Index, history: &History) {
    for (key, state) in &history.keys {
        assert_eq!(index.find(history.kernel, ANY, *key).as_ref(), Ok(state));
    }
    assert_eq!(index.find(history.kernel, ANY, UNUSED), Ok(KeyState::Unused));
    let events = read(index, &mut Merge::new(start(), 1), &[firm(0)], 4096).unwrap();
    assert_eq!(numbers(&events), History::feed(&[history], &[firm(0)]));
}

#[test]
fn a_feed_has_one_order_and_resumes_from_any_cursor() {
    let folder = TempDir::new().unwrap();
    let (index, mut histories) = (index_in(&folder, 3), [0, 1, 2].map(History::new));
    for (history, batches_a_run) in histories.iter_mut().zip([3, 40, 250]) {
        history.run(400, batches_a_run);
        history.tick(Time(1 << 20));
        feed(&index, history.kernel, &history.excerpts);
    }
    let crowd = (1..900).map(firm).collect();
    for (actors, bytes) in [(vec![firm(0)], 3000), (vec![firm(30)], 1), (crowd, 1 << 20)] {
        let all = read(&index, &mut Merge::new(start(), 3), &actors, bytes).unwrap();
        assert_eq!(numbers(&all), History::feed(&histories.each_ref(), &actors));
        for (place, (cursor, _)) in all.iter().enumerate().step_by(all.len() / 7) {
            let mut merge = Merge::new(cursor.to_string().parse().unwrap(), 3);
            assert_eq!(read(&index, &mut merge, &actors, 20_000).unwrap(), all[place + 1..]);
        }
    }
}

#[test]
fn an_index_that_is_rewound_keeps_all_before_and_goes_on_in_another_past() {
    let (folder, [mut old, mut new]) = (TempDir::new().unwrap(), [0, 0].map(History::new));
    [&mut old, &mut new].into_iter().for_each(|it| it.run(100, 10));
    old.run(50, 10);
    feed(&index_in(&folder, 1), KERNEL, &old.excerpts);
    Index::rewind(&folder.path().join("index"), &[BatchIndex(95)]).unwrap();

    new.reopen(Era(1), Time(1 << 20));
    new.run(79, 10);
    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &new.excerpts[120..]);
    assert_eq!(
        index.gaps(KERNEL).unwrap(),
        [Gap { after: BatchIndex(90), until: BatchIndex(120) }]
    );
    index.fill(KERNEL, new.excerpts[90..120].iter().cloned()).unwrap();
    assert_whole(&index, &new);
}

#[test]
fn a_rewind_to_a_checkpoint_leaves_no_gap_however_late_the_write_came() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(5, 100);
    history.run(5, 5);
    let checkpoint = history.excerpts.iter().rposition(|it| it.is_checkpoint()).unwrap();
    history.run(3, 100);
    let index = index_in(&folder, 1);
    history.excerpts.iter().for_each(|it| _ = index.add(KERNEL, it.clone()));
    index.write().unwrap();
    drop(index);
    let end = history.excerpts[checkpoint].until().batch;
    Index::rewind(&folder.path().join("index"), &[end]).unwrap();

    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &history.excerpts[checkpoint + 1..]);
    assert_eq!(index.gaps(KERNEL).unwrap(), []);
    assert_whole(&index, &history);
}

#[test]
fn an_event_waits_until_every_kernel_has_passed_it() {
    let folder = TempDir::new().unwrap();
    let (index, [mut quiet, mut busy]) = (index_in(&folder, 2), [0, 1].map(History::new));
    quiet.tick(Time(0));
    busy.run(20, 5);
    [&quiet, &busy].iter().for_each(|history| feed(&index, history.kernel, &history.excerpts));
    let mut merge = Merge::new(start(), 2);
    assert_eq!(read(&index, &mut merge, &[firm(0)], 4096), Ok(Vec::new()));
    quiet.tick(Time(merge.awaited().time.0 + 1));
    feed(&index, quiet.kernel, &quiet.excerpts[1..]);
    let events = read(&index, &mut merge, &[firm(0)], 4096).unwrap();
    assert_eq!(numbers(&events), History::feed(&[&busy], &[firm(0)]));
}

#[test]
fn batches_that_are_run_again_after_a_restart_count_once() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(300, 40);
    feed(&index_in(&folder, 1), KERNEL, &history.excerpts[..190]);
    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &history.excerpts[80..100]);
    assert_eq!(index.find(KERNEL, BatchIndex(190), UNUSED), Err(Unanswered::Behind));
    feed(&index, KERNEL, &history.excerpts[100..]);
    assert_whole(&index, &history);
}

#[test]
fn a_gap_is_never_taken_for_nothing_and_can_be_filled_in_any_order() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(300, 40);
    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &history.excerpts[..100]);
    feed(&index, KERNEL, &history.excerpts[200..]);
    for (after, until) in [(150, 200), (80, 150)] {
        assert_eq!(
            index.gaps(KERNEL).unwrap(),
            [Gap { after: BatchIndex(80), until: BatchIndex(until as u64) }]
        );
        for (key, state) in history.keys.iter().chain([(&UNUSED, &KeyState::Unused)]) {
            match index.find(KERNEL, ANY, *key) {
                Ok(found) => assert!(found == *state && found != KeyState::Unused),
                Err(why) => assert!(matches!(why, Unanswered::Gap(_)), "{why}"),
            }
        }
        let page = index.page((KERNEL, ANY), Place::START, &Audience::of(&[firm(0)]), 4096);
        assert!(matches!(page, Err(Unanswered::Gap(_))));
        index.fill(KERNEL, history.excerpts[after..until].iter().cloned()).unwrap();
    }
    assert_whole(&index, &history);
}

#[test]
fn batches_that_were_given_up_leave_the_index_and_expire_their_cursors() {
    let (folder, [mut lost, mut new]) = (TempDir::new().unwrap(), [0, 0].map(History::new));
    lost.run(200, 30);
    new.run(100, 30);
    new.reopen(Era(1), Time(1 << 20));
    new.run(20, 30);
    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &lost.excerpts);
    let seen = read(&index, &mut Merge::new(start(), 1), &[firm(0)], 4096).unwrap();
    let kept = seen.partition_point(|(cursor, _)| cursor.place().batch <= BatchIndex(100));

    feed(&index, KERNEL, &new.excerpts[90..]);
    let [Gap { after: ANY, until }] = index.gaps(KERNEL).unwrap()[..] else { panic!() };
    index.fill(KERNEL, new.excerpts[..until.0 as usize].iter().cloned()).unwrap();
    index.sweep(KERNEL).unwrap();
    assert_whole(&index, &new);
    let resume = |place: usize| read(&index, &mut Merge::new(seen[place].0, 1), &[firm(0)], 4096);
    assert_eq!(numbers(&resume(kept - 1).unwrap()), History::feed(&[&new], &[firm(0)])[kept..]);
    assert_eq!(resume(kept), Err(Forked));
}

#[test]
fn old_events_expire_and_old_keys_do_not() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(300, 40);
    history.tick(Time(1 << 20));
    let index = index_in(&folder, 1);
    feed(&index, KERNEL, &history.excerpts);
    let all = read(&index, &mut Merge::new(start(), 1), &[firm(0)], 4096).unwrap();
    index.expire(KERNEL, history.excerpts[140].until().time).unwrap();
    let page = index.page((KERNEL, ANY), Place::START, &Audience::of(&[firm(0)]), 4096);
    let Err(Unanswered::Expired(oldest)) = page else { panic!("{page:?}") };
    assert_eq!(oldest.batch, BatchIndex(120));
    let rest = read(&index, &mut Merge::new(Cursor::starting_after(oldest), 1), &[firm(0)], 4096);
    assert_eq!(rest.unwrap(), all[all.partition_point(|(it, _)| it.place() <= oldest)..]);
    assert!(
        history.keys.iter().all(|(key, state)| index.find(KERNEL, ANY, *key).as_ref() == Ok(state))
    );
}

#[test]
fn damage_to_any_file_gives_no_wrong_answer_and_is_mended() {
    let mut history = History::new(0);
    history.run(121, 40);
    for victim in 0.. {
        let folder = TempDir::new().unwrap();
        feed(&index_in(&folder, 1), KERNEL, &history.excerpts[..120]);
        let files = walkdir::WalkDir::new(&folder).sort_by_file_name().into_iter().flatten();
        let mut files =
            files.filter(|it| it.metadata().is_ok_and(|it| it.is_file() && it.len() > 0));
        let Some(file) = files.nth(victim) else { return assert!(victim > 1) };
        let mut bytes = fs::read(file.path()).unwrap();
        bytes.truncate(1 << 20);
        let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) / 2;
        bytes[middle] ^= 0x10;
        fs::write(file.path(), bytes).unwrap();

        let index = index_in(&folder, 1);
        index.add(KERNEL, history.excerpts[120].clone());
        let written = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| index.write()));
        if let Err(error) = written.unwrap_or(Err(StoreError::Damaged("a panic".into()))) {
            index.note_failure(error);
        }
        for (key, state) in &history.keys {
            assert!(index.find(KERNEL, ANY, *key).ok().is_none_or(|it| it == *state), "{file:?}");
        }
        index.recover();
        index.write().unwrap();
        for Gap { after, until } in index.gaps(KERNEL).unwrap() {
            index
                .fill(KERNEL, history.excerpts[after.0 as usize..until.0 as usize].iter().cloned())
                .unwrap();
        }
        assert_whole(&index, &history);
    }
}

/// See `journal/bugs/decision-hides-a-later-call.md`.
#[test]
fn a_decision_on_an_earlier_call_does_not_hide_a_later_one_with_its_key() {
    for on_disk in 0..16 {
        let folder = TempDir::new().unwrap();
        let (index, mut history) = (index_in(&folder, 1), History::new(0));
        let (key, writes) = (KeyDigest([1; 16]), |step: u32| on_disk >> step & 1 == 1);
        let [first, second] = [0, 1].map(|step| history.call(key, writes(step)));
        history.decide(first.request, writes(2));
        history.tick(Time(10_000));
        feed(&index, KERNEL, &history.excerpts);
        assert_eq!(index.find(KERNEL, ANY, key), Ok(KeyState::Finished(second.clone())));

        let with_gap = Index::new(folder.path().join("other"), 1);
        history.excerpts[2..].iter().for_each(|it| _ = with_gap.add(KERNEL, it.clone()));
        assert!(matches!(with_gap.find(KERNEL, ANY, key), Err(Unanswered::Gap(_))));

        let decided = history.decide(second.request, writes(3));
        history.tick(Time(20_000));
        feed(&index, KERNEL, &history.excerpts[4..]);
        assert_eq!(index.find(KERNEL, ANY, key), Ok(KeyState::Finished(decided)));
    }
}

/// See `journal/bugs/new-feed-has-expired.md`.
#[test]
fn a_feed_does_not_expire_for_a_first_batch_that_has_no_time() {
    let folder = TempDir::new().unwrap();
    let (index, mut history) = (index_in(&folder, 1), History::new(0));
    history.reopen(Era(1), Time(0));
    history.tick(Time(1 << 40));
    history.run(100, 10);
    feed(&index, KERNEL, &history.excerpts);
    index.expire(KERNEL, Time(1 << 39)).unwrap();
    assert_whole(&index, &history);
}

#[test]
fn the_branches_books_of_each_snapshot_are_kept_but_not_those_of_a_closes_first_tries() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    let index = index_in(&folder, 1);
    let cuts = [1_000, 1_000, 20, 20].map(|after_ms| history.cut(after_ms));
    let kept = |index: &Index| {
        cuts.each_ref().map(|it| index.branch_books(KERNEL, it.end().0) == Ok(Some(it.clone())))
    };
    feed(&index, KERNEL, &history.excerpts);
    assert_eq!(kept(&index), [true; 4]);
    history.run(400, 100);
    feed(&index, KERNEL, &history.excerpts[4..]);
    assert_eq!(kept(&index), [true, false, false, true]);
}

#[test]
fn a_gap_is_copied_from_an_index_whose_runs_end_elsewhere() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(130, 1000);
    let books = history.cut(1000);
    history.run(169, 40);
    let (peer, index) = (index_in(&folder, 1), Index::new(folder.path().join("other"), 1));
    feed(&peer, KERNEL, &history.excerpts);
    for kept in [&history.excerpts[3..50], &history.excerpts[290..]] {
        feed(&index, KERNEL, &kept[..1]);
        index.fill(KERNEL, kept.iter().cloned()).unwrap();
        feed(&index, KERNEL, &kept[1..]);
    }
    let edges = index.edges(KERNEL).unwrap().unwrap();
    assert_eq!(peer.stretch(KERNEL, edges, 1).unwrap_err(), Unanswered::Behind);
    peer.write().unwrap();
    let of_another_past = Edges { until: Mark { era: Era(1), ..edges.until }, ..edges };
    assert_eq!(peer.stretch(KERNEL, of_another_past, 1).unwrap().start(), None);

    while let Some(edges) = index.edges(KERNEL).unwrap() {
        let stretch = peer.stretch(KERNEL, edges, 1).unwrap();
        assert!(index.adopt(KERNEL, Stretch::decode(&stretch.encode()).unwrap()).unwrap());
        assert!(!index.adopt(KERNEL, stretch).unwrap());
    }
    assert_whole(&index, &history);
    assert_eq!(index.branch_books(KERNEL, books.end().0), Ok(Some(books)));
}

#[test]
fn a_copy_does_not_take_expired_events_for_none() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    history.run(281, 40);
    let (peer, index) = (index_in(&folder, 1), Index::new(folder.path().join("other"), 1));
    feed(&peer, KERNEL, &history.excerpts);
    peer.expire(KERNEL, history.excerpts[140].until().time).unwrap();
    feed(&index, KERNEL, &history.excerpts[280..]);
    let stretch = peer.stretch(KERNEL, index.edges(KERNEL).unwrap().unwrap(), usize::MAX);
    index.adopt(KERNEL, stretch.unwrap()).unwrap();
    let page = index.page((KERNEL, ANY), Place::START, &Audience::of(&[firm(0)]), 4096);
    assert!(
        matches!(page, Err(Unanswered::Expired(it)) if it.batch == BatchIndex(120)),
        "{page:?}"
    );
}

#[test]
fn the_ends_of_a_name_are_found_in_order_and_outlast_its_events() {
    let (folder, mut history) = (TempDir::new().unwrap(), History::new(0));
    for life in 0..9 {
        history.run(20, 45);
        history.destroy(&[(firm(1), 0), (firm(0), 2 * life), (firm(0), 2 * life + 1)]);
    }
    let (index, with_gap) = (index_in(&folder, 1), Index::new(folder.path().join("other"), 1));
    feed(&index, KERNEL, &history.excerpts);
    index.expire(KERNEL, Time(u64::MAX)).unwrap();
    let (mut from, mut last, mut states) = (Place::START, None, Vec::new());
    let around = |index: &Index, at| index.ends_around((KERNEL, ANY), &firm(0), Place::START, at);
    while let EndsAround { previous, next: Some((end, data)) } = around(&index, from).unwrap() {
        assert_eq!(previous, last.replace(end));
        from = end.place.next();
        states.extend(data);
    }
    assert_eq!(states, Vec::from_iter(0..18));
    feed(&with_gap, KERNEL, &history.excerpts[100..]);
    let next = around(&with_gap, Place::START);
    assert!(matches!(next, Err(Unanswered::Gap(_))), "{next:?}");
}
