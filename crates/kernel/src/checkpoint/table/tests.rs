use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::checkpoint::shadow::Shadow;
use crate::checkpoint::stored::Stored;

#[test]
fn checkpoints_add_up_to_the_table_whenever_they_are_taken() {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut table, mut shadow) = (Table::<u8, u8>::of(Section::Actors, []), Shadow::default());
    let mut model = BTreeMap::new();
    for _ in 0..20_000 {
        let (key, value) = (random.random_range(0..8), random.random_range(0..3));
        match random.random_range(0..20) {
            0..10 => assert_eq!(table.insert(key, value), model.insert(key, value)),
            10..18 => assert_eq!(table.remove(&key), model.remove(&key)),
            18 => drop(shadow.follow(&mut table)),
            _ => {
                shadow.follow(&mut table);
                table = Table::restore(Section::Actors, &mut shadow.saved()).unwrap();
            }
        }
    }
}

#[test]
fn what_comes_and_goes_or_stays_the_same_is_not_written() {
    let (mut table, mut shadow) = (Table::<u32, u32>::of(Section::Actors, []), Shadow::default());
    (0..100).for_each(|key| _ = table.insert(key, 0));
    assert_eq!(shadow.follow(&mut table).len(), 100);
    table.insert(1000, 0);
    table.remove(&1000);
    table.insert(5, 1);
    table.insert(5, 0);
    table.insert(6, 1);
    assert_eq!(shadow.follow(&mut table).len(), 1);
}

#[test]
fn the_scrub_goes_on_where_it_stopped_and_finds_damage() {
    let value = Stored::new(&b"value"[..]);
    let entries = (0..10).map(|key| (key, if key == 7 { value.damaged() } else { value.clone() }));
    let mut table = Table::<u8, Stored>::of(Section::Actors, entries);
    assert!(!table.scrub(&mut 4, Stored::check).unwrap());
    assert!(!table.scrub(&mut 3, Stored::check).unwrap());
    assert!(matches!(table.scrub(&mut 1, Stored::check), Err(Fault::Damaged(_))));
}

#[test]
fn a_hashed_table_is_saved_alike_whether_its_entries_were_young_or_tracked() {
    let (mut random, mut shadow) = (SmallRng::seed_from_u64(1), Shadow::default());
    let mut table = HashedTable::<u16, u8>::restore(Section::Tasks, &mut shadow.saved()).unwrap();
    let mut model = BTreeMap::new();
    for steps in [10, 20_000, 100, 20_000, 20_000] {
        for _ in 0..steps {
            let (key, value) = (random.random_range(0..6000), random.random_range(0..3));
            match random.random_ratio(2, 3) {
                true => assert_eq!(table.insert(&key, value), model.insert(key, value)),
                false => assert_eq!(table.remove(&key), model.remove(&key)),
            }
        }
        assert!(table.sorted().eq(&model));
        shadow.follow(&mut table);
    }
}
