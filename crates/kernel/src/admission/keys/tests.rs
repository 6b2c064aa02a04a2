use bytes::Bytes;

use super::*;
use crate::checkpoint::shadow::Shadow;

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
    }
}

/// Runs the given keys to their end in one batch, whose time is its index.
fn run(keys: &mut Keys, batch: u64, numbers: impl Iterator<Item = u64>, made: Option<Time>) {
    for number in numbers {
        let Known { fingerprint, owner, admitted, ended } = known(number, batch);
        let claim = Claim { digest: digest(number), fingerprint, made, owner };
        keys.admit(claim, Default::default(), admitted);
        assert_eq!(keys.end(digest(number), BatchIndex(batch), ended.unwrap().2), Some(admitted));
    }
    keys.finish_batch(Time(batch), Hash::of(&batch.to_le_bytes()), u64::MAX).unwrap();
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
    assert!(shadow.follow(&mut keys).len() > 50);
    run(&mut keys, 2, 10_000..10_001, None);
    assert!(shadow.follow(&mut keys).len() <= 2);
}
