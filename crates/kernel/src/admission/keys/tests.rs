use std::collections::BTreeMap;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use super::window::STEPS_A_WINDOW;
use super::*;
use crate::checkpoint::shadow::Shadow;
use crate::{Files, Record, file_name};

const WINDOW_MS: u64 = 1000;
const SAFE_MS: u64 = WINDOW_MS + WINDOW_MS / 2;
const KEPT_MS: u64 = SAFE_MS + WINDOW_MS.div_ceil(STEPS_A_WINDOW);

fn keys() -> Keys {
    Keys::restore(WINDOW_MS, &mut Saved::default()).unwrap()
}

/// Neighbours share their first 32 bits, so that every look-up meets a false match in the index.
fn digest(number: u64) -> KeyDigest {
    KeyDigest((u128::from(number / 2) << 96 | u128::from(number)).to_be_bytes())
}

fn known(number: u64, batch: u64) -> Known {
    let outcome = Outcome::Returned(Bytes::from(vec![(number / 7) as u8; 16]));
    let ended = Some((BatchIndex(batch), Hash::of(&batch.to_le_bytes()), outcome));
    Known {
        fingerprint: number,
        owner: Owner(number / 3 % 2),
        admitted: BatchIndex(batch - 1),
        ended,
        filed: Some(Time(batch)),
    }
}

/// Runs the given keys to their end in one batch, whose time is its index.
fn run(keys: &mut Keys, batch: u64, numbers: impl Iterator<Item = u64>, made: Option<Time>) {
    for number in numbers {
        let Known { fingerprint, owner, admitted, ended, .. } = known(number, batch);
        let claim = Claim { digest: digest(number), fingerprint, made, owner };
        keys.admit(claim, Default::default(), admitted);
        assert_eq!(keys.end(digest(number), BatchIndex(batch), ended.unwrap().2), Some(admitted));
    }
    keys.finish_batch(Time(batch), Hash::of(&batch.to_le_bytes())).unwrap();
}

#[test]
fn a_key_gives_its_first_answer_for_the_window_a_delay_and_one_step_also_after_a_restore() {
    let (mut keys, mut shadow) = (keys(), Shadow::default());
    for batch in 1..4500 {
        run(&mut keys, batch, batch * 5..batch * 5 + 5, None);
        if batch % 97 == 0 {
            shadow.follow(&mut keys);
            keys = Keys::restore(WINDOW_MS, &mut shadow.saved()).unwrap();
        }
        for age in [0, 1, KEPT_MS, KEPT_MS + 1].into_iter().filter(|age| *age < batch) {
            let number = (batch - age) * 5 + batch % 5;
            let expected = (age <= KEPT_MS).then(|| known(number, batch - age));
            assert_eq!(keys.find(digest(number), Time(batch)).unwrap(), expected);
        }
    }
    assert!(
        keys.index.len() < 9000 && keys.pages.len() < 105,
        "old keys must give back their memory"
    );
}

#[test]
fn a_key_from_the_future_is_kept_for_the_window_past_its_own_time() {
    let mut keys = keys();
    run(&mut keys, 1, 0..1, Some(Time(900)));
    (2..900 + KEPT_MS).for_each(|batch| run(&mut keys, batch, 0..0, None));
    assert_eq!(keys.find(digest(0), Time(900 + KEPT_MS)).unwrap(), Some(known(0, 1)));
    assert_eq!(keys.find(digest(0), Time(901 + KEPT_MS)).unwrap(), None);
}

#[test]
fn a_key_has_its_whole_window_after_the_time_leaps() {
    let (mut keys, leap) = (keys(), 1_000_000);
    run(&mut keys, 1, 0..1000, None);
    (leap..=leap + SAFE_MS).for_each(|batch| run(&mut keys, batch, 0..0, None));
    assert_eq!(keys.find(digest(0), Time(leap + SAFE_MS)).unwrap(), Some(known(0, 1)));
    assert_eq!(keys.find(digest(0), Time(leap + SAFE_MS + 1)).unwrap(), None);
}

#[test]
fn a_running_key_never_expires() {
    let mut keys = keys();
    keys.admit(
        Claim { digest: digest(0), fingerprint: 0, made: None, owner: Owner(0) },
        Default::default(),
        BatchIndex(1),
    );
    (2..3 * KEPT_MS).chain([1_000_000]).for_each(|batch| run(&mut keys, batch, 0..0, None));
    assert_eq!(keys.find(digest(0), Time(1_000_000)).unwrap().unwrap().ended, None);
}

#[test]
fn a_key_that_is_used_again_after_its_window_outlives_its_old_page() {
    let mut keys = keys();
    run(&mut keys, 1, 0..1000, None);
    (2..=1 + KEPT_MS).for_each(|batch| run(&mut keys, batch, 0..0, None));
    let again = 2 + KEPT_MS;
    for batch in again..again + 20 {
        run(&mut keys, batch, (batch == again).then_some(999).into_iter(), None);
        assert_eq!(keys.find(digest(999), Time(batch)).unwrap(), Some(known(999, again)));
    }
}

#[test]
fn a_full_page_is_written_once() {
    let (mut keys, mut shadow) = (keys(), Shadow::default());
    run(&mut keys, 1, 0..10_000, None);
    let values = shadow.follow(&mut keys).into_iter().filter_map(|record| record.value);
    assert!(values.map(|value| value.len()).sum::<usize>() > 50 * PAGE_BYTES);
    run(&mut keys, 2, 10_000..10_001, None);
    assert!(shadow.follow(&mut keys).len() <= 2);
}

/// Keeps checkpoints as storage does, with their files apart.
#[derive(Default)]
struct Disk {
    records: Mutex<BTreeMap<Bytes, Bytes>>,
    files: Mutex<BTreeMap<Hash, Bytes>>,
    is_remote: bool,
}

impl Disk {
    fn save(&self, keys: &mut Keys) {
        let mut delta = Delta::new(BatchIndex(0));
        keys.checkpoint(&mut delta);
        let (mut records, mut files) = (self.records.lock().unwrap(), self.files.lock().unwrap());
        for Record { key, value } in delta.seal(&mut Default::default()) {
            match (file_name(&key), value) {
                (Some(name), Some(content)) => files.insert(name, content),
                (Some(name), None) => files.remove(&name),
                (None, Some(value)) => records.insert(key, value),
                (None, None) => records.remove(&key),
            };
        }
    }

    fn load(self: &Arc<Self>, window_ms: u64) -> Result<Keys, Fault> {
        let mut saved = Saved::with_files(self.clone());
        self.records.lock().unwrap().iter().for_each(|(key, value)| saved.add(key, value));
        Keys::restore(window_ms, &mut saved)
    }
}

impl Files for Disk {
    fn has(&self, name: Hash) -> bool {
        self.files.lock().unwrap().contains_key(&name)
    }

    fn are_remote(&self) -> bool {
        self.is_remote
    }

    fn read(&self, name: Hash, range: Range<usize>) -> Option<Bytes> {
        self.files.lock().unwrap().get(&name)?.get(range).map(Bytes::copy_from_slice)
    }
}

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// The numbers of a batch's keys. They come in pairs with one prefix, which fall into every shard.
fn scattered(batch: u64, count: u64) -> impl Iterator<Item = u64> {
    let scatter = |nth: u64| u64::from((nth as u32 / 2).wrapping_mul(0x9e37_79b9)) * 2 + nth % 2;
    (batch * count..(batch + 1) * count).map(scatter)
}

#[test]
fn answers_and_records_are_the_same_wherever_the_keys_lie() {
    let disk = Arc::new(Disk::default());
    let (mut in_memory, mut on_disk) = (keys(), disk.load(WINDOW_MS).unwrap());
    for batch in 1..3500 {
        for keys in [&mut in_memory, &mut on_disk] {
            run(keys, batch, scattered(batch, 7), Some(Time(batch)));
            let ages = [batch % 300, batch * 37 % KEPT_MS, KEPT_MS, KEPT_MS + 1];
            for ended in ages.into_iter().filter(|age| *age < batch).map(|age| batch - age) {
                let number = scattered(ended, 7).nth(batch as usize % 7).unwrap();
                let found = keys.find_made_at(digest(number), Some(Time(ended)), Time(batch));
                assert_eq!(
                    found.unwrap(),
                    (batch - ended <= KEPT_MS).then(|| known(number, ended))
                );
            }
        }
        if batch % 53 == 0 {
            disk.save(&mut on_disk);
        }
        if batch % (53 * 13) == 0 {
            let [mut ours, mut theirs] = [Listing::default(), Listing::default()];
            in_memory.list(&mut ours);
            on_disk.list(&mut theirs);
            assert!(ours.records == theirs.records);
            on_disk = disk.load(WINDOW_MS).unwrap();
        }
    }
    assert!(disk.files.lock().unwrap().len() < 30, "expired runs must give back their files");
}

fn pass_half_a_day(keys: &mut Keys) {
    (1..=16).for_each(|step| run(keys, step * DAY_MS / 32, 0..0, None));
}

/// Returns keys that have all left memory.
fn fill(disk: &Arc<Disk>, batches: u64, count: u64) -> Keys {
    let mut keys = disk.load(DAY_MS).unwrap();
    (1..=batches).for_each(|it| run(&mut keys, it, scattered(it, count), Some(Time(it))));
    pass_half_a_day(&mut keys);
    disk.save(&mut keys);
    (0..5000).for_each(|_| run(&mut keys, DAY_MS / 2, 0..0, None));
    assert_eq!((keys.index.len(), keys.leaving.len(), keys.pages.len()), (0, 0, 0));
    keys
}

#[test]
fn a_key_on_disk_takes_three_bytes_of_memory() {
    let bytes = fill(&Arc::default(), 1000, 100).runs.bytes_in_memory();
    assert!(bytes < 3 * 100_000 + (130 << 10), "{bytes} bytes");
}

#[test]
fn a_damaged_or_missing_file_is_a_fault_and_never_makes_a_key_absent() {
    let disk = Arc::default();
    let (keys, now) = (fill(&disk, 8, 100), Time(DAY_MS / 2));
    let files = disk.files.lock().unwrap().clone();
    for (name, content) in files {
        let flipped = (12..content.len()).step_by(1499).map(|place| {
            let mut content = content.to_vec();
            content[place] ^= 1;
            Some(content.into())
        });
        for damaged in flipped.chain([Some(content.slice(..content.len() - 1)), None]) {
            disk.files.lock().unwrap().remove(&name);
            disk.files.lock().unwrap().extend(damaged.map(|it| (name, it)));
            for keys in disk.load(DAY_MS).iter().chain([&keys]) {
                let all =
                    (1..=8).flat_map(|batch| scattered(batch, 100).map(move |it| (batch, it)));
                let faults = all.filter(|&(batch, number)| match keys.find(digest(number), now) {
                    Err(Fault::Unreadable(file)) => file == name,
                    found => {
                        assert_eq!(found.unwrap(), Some(known(number, batch)));
                        false
                    }
                });
                assert!(faults.count() > 0);
            }
        }
        disk.files.lock().unwrap().insert(name, content);
    }
}

#[test]
fn a_uuid_that_is_later_than_all_on_disk_is_not_looked_for_there() {
    let disk = Arc::default();
    let keys = fill(&disk, 8, 100);
    disk.files.lock().unwrap().clear();
    let KeyDigest(mut alike) = digest(scattered(8, 100).next().unwrap());
    alike[5] ^= 1;
    let find = |made| keys.find_made_at(KeyDigest(alike), Some(Time(made)), Time(DAY_MS / 2));
    assert!(find(8).is_err() && find(9).unwrap().is_none());
}

#[test]
fn a_restore_reads_no_remote_file_and_still_finds_every_key() {
    let disk = Arc::new(Disk { is_remote: true, ..Disk::default() });
    assert!(fill(&disk, 300, 100).runs.len() > 2);
    let files = mem::take(&mut *disk.files.lock().unwrap());
    let keys = disk.load(DAY_MS).unwrap();
    *disk.files.lock().unwrap() = files;
    for batch in (1..=300).rev() {
        let number = scattered(batch, 100).next().unwrap();
        let made = Some(Time(batch)).filter(|_| batch > 100);
        let found = keys.find_made_at(digest(number), made, Time(DAY_MS / 2));
        assert_eq!(found.unwrap(), Some(known(number, batch)));
    }
}

#[test]
fn repeats_share_a_large_result_from_the_disk_and_a_batch_takes_only_so_many_old_ones() {
    let disk = Arc::new(Disk::default());
    let (mut keys, now) = (disk.load(DAY_MS).unwrap(), Time(DAY_MS / 2));
    let claim = Claim { digest: digest(0), fingerprint: 0, made: None, owner: Owner(0) };
    keys.admit(claim, Default::default(), BatchIndex(1));
    keys.end(digest(0), BatchIndex(1), Outcome::Returned(vec![7; 1 << 20].into()));
    run(&mut keys, 1, 0..0, None);
    let young = keys.find(digest(0), Time(2)).unwrap().unwrap();
    assert!((0..99).all(|_| keys.take_room_to_repeat(&young, Time(2))));

    pass_half_a_day(&mut keys);
    disk.save(&mut keys);
    let mut keys = disk.load(DAY_MS).unwrap();
    let repeats = [(); 2].map(|()| keys.find(digest(0), now).unwrap().unwrap());
    let addresses = repeats.each_ref().map(|known| match &known.ended {
        Some((.., Outcome::Returned(result))) => result.as_ptr(),
        other => panic!("{other:?}"),
    });
    assert!(addresses[0] == addresses[1] && repeats[0] == young);
    for _ in 0..2 {
        assert_eq!((0..99).filter(|_| keys.take_room_to_repeat(&repeats[0], now)).count(), 16);
        run(&mut keys, now.0, 0..0, None);
    }
}

#[test]
fn a_key_without_a_date_leaves_a_trace_for_good_and_a_dated_one_leaves_none() {
    for save_every in [40, 4000] {
        let disk = Arc::new(Disk::default());
        let mut keys = disk.load(WINDOW_MS).unwrap();
        let is_dated = |batch: u64| batch > 1000;
        for batch in 1..=8000 {
            run(&mut keys, batch, scattered(batch, 2), is_dated(batch).then_some(Time(batch)));
            if batch % save_every == 0 {
                disk.save(&mut keys);
            }
        }
        assert!(disk.files.lock().unwrap().len() < 45, "dated runs must leave no file");
        for keys in [keys, disk.load(WINDOW_MS).unwrap()] {
            let past_use = |batch, by| {
                let number = scattered(batch, 2).next().unwrap();
                keys.past_use(digest(number), BatchIndex(by)).unwrap()
            };
            assert!((1..=1000).chain(7000..=8000).all(|it| past_use(it, it) == PastUse::Likely));
            assert_eq!([past_use(9000, 8000), past_use(900, 500)], [PastUse::No; 2]);
        }
    }
}
