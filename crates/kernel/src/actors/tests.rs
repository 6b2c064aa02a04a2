use std::collections::BTreeMap;

use crank_abi::{Address, TimerId, VatId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::checkpoint::Section;
use crate::checkpoint::shadow::Shadow;
use crate::checkpoint::stored::Stored;

fn actor(id: &str) -> ActorName {
    ActorName::new(VatId(0), Address { actor_type: "t", id })
}

fn row(map: &str, key: &[u8]) -> Place {
    Place::Row(RowName::new(map, key))
}

fn restored(shadow: &Shadow) -> Actors {
    let mut actors = Actors::default();
    shadow.records().iter().for_each(|(key, value)| _ = actors.restore_record(key, value).unwrap());
    actors.finish_restoring();
    actors
}

fn filled() -> Actors {
    let mut actors = Actors::default();
    for id in ["", "a", "ab"] {
        for map in ["", "m", "mm", "n"] {
            for key in [&b""[..], b"a", b"m", b"\xff\xff"] {
                actors.write(&actor(id), row(map, key), Some(key));
            }
        }
    }
    actors.commit();
    actors
}

#[test]
fn a_scan_stays_inside_its_actor_map_and_bounds() {
    let actors = filled();
    let scan = |map, from, until, reverse, limit| {
        let found = actors.range(&actor("a"), &Span { map, from, until, reverse, limit }).unwrap();
        (found.rows.iter().map(|(key, _)| *key).collect::<Vec<_>>(), found.more)
    };
    for map in ["", "m"] {
        assert_eq!(
            scan(map, b"", None, false, 9),
            (vec![&b""[..], b"a", b"m", b"\xff\xff"], false)
        );
        assert_eq!(scan(map, b"a", Some(b"m"), false, 1), (vec![&b"a"[..]], false));
        assert_eq!(scan(map, b"", None, true, 1), (vec![&b"\xff\xff"[..]], true));
        assert_eq!(scan(map, b"z", Some(b"a"), false, 9), (vec![], false));
    }
    for id in ["", "a"] {
        assert_eq!(actors.places(&actor(id)).count(), 16);
    }
}

#[test]
fn a_crank_that_is_rolled_back_leaves_the_records_as_they_were() {
    let (mut actors, mut shadow) = (filled(), Shadow::default());
    shadow.follow(&mut actors);
    let before = shadow.saved().take::<record::RecordKey, Stored>(Section::Actors).unwrap();
    for (key, value) in [(b"a", Some(&b"1"[..])), (b"a", None), (b"m", None), (b"z", Some(b"2"))] {
        actors.write(&actor("a"), row("m", key), value);
    }
    actors.roll_back();
    shadow.follow(&mut actors);
    assert_eq!(shadow.saved().take(Section::Actors).unwrap(), before);
}

#[test]
fn writing_what_is_there_is_no_effect() {
    let mut actors = filled();
    actors.write(&actor("a"), row("m", b"a"), Some(b"a"));
    actors.write(&actor("a"), row("m", b"absent"), None);
    assert!(!actors.has_written());
}

/// Stores a value whose checksum is not its own: in a page, or apart.
fn damage(actors: &mut Actors, id: &str, place: &Place, large: bool) {
    let stored = Stored::new(vec![1; if large { 5000 } else { 1 }]).damaged();
    let held = if large { Held::Large(&stored) } else { Held::Paged(Value::of(&stored)) };
    let cursor = actors.store.get(&actor(id), place.path(&mut [0; 8])).map(|(_, it)| it);
    actors.store.set(&actor(id), place, cursor, Some(held));
}

#[test]
fn the_scrub_finds_damage_in_any_root_or_row_however_small_its_steps() {
    for (id, budget) in [("", 1), ("a", 3), ("ab", 7), ("49", 2)] {
        for (place, large) in [false, true]
            .into_iter()
            .flat_map(|large| [(Place::Root, large), (row("n", b"m"), large)])
        {
            let mut actors = filled();
            for id in 0..50 {
                actors.write(&actor(&id.to_string()), Place::Root, Some(b"1"));
            }
            damage(&mut actors, id, &place, large);
            let scrub = if large { Actors::scrub_large } else { Actors::scrub_pages };
            let mut steps = (0..60).map(|_| scrub(&mut actors, &mut { budget }));
            let end = steps.find(|step| !matches!(step, Ok(false)));
            assert!(matches!(end, Some(Err(Fault::Damaged(_)))), "{end:?}");
        }
    }
}

#[test]
fn a_damaged_value_is_a_fault_when_it_is_read_even_after_a_write_over_it_was_rolled_back() {
    for large in [false, true] {
        let mut actors = filled();
        damage(&mut actors, "a", &Place::Root, large);
        assert!(matches!(actors.root(&actor("a")), Err(Fault::Damaged(_))));
        actors.write(&actor("a"), Place::Root, Some(b"sound"));
        actors.roll_back();
        assert!(matches!(actors.root(&actor("a")), Err(Fault::Damaged(_))));
    }
}

#[test]
fn of_a_page_that_changed_only_the_values_that_did_are_written() {
    let (mut actors, mut shadow) = (filled(), Shadow::default());
    assert_eq!(shadow.follow(&mut actors).len(), 48);
    for (key, value) in [(b"a", Some(&b"1"[..])), (b"z", Some(b"2")), (b"z", None), (b"m", None)] {
        actors.write(&actor("a"), row("m", key), value);
    }
    assert_eq!(shadow.follow(&mut actors).len(), 2);
}

/// Actors grow to many pages and shrink to none, with values on both sides of every limit.
#[test]
fn pages_hold_what_a_tree_would_through_splits_roll_backs_and_restores() {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut actors, mut shadow) = (Actors::default(), Shadow::default());
    let mut model = BTreeMap::<(ActorName, Place), Vec<u8>>::new();
    let key = |number: usize| [vec![7; number % 11 * (number % 97)], vec![number as u8]].concat();
    for crank in 0..4000 {
        let name = actor(["a", "ab", &"long".repeat(60)][random.random_range(0..3)]);
        let mut changed = model.clone();
        for _ in 0..random.random_range(1..12) {
            let place = match random.random_range(0..10) {
                0 => Place::Root,
                1 => Place::Timer(TimerId(1 << random.random_range(0..20))),
                map => row(["m", "n"][map % 2], &key(random.random_range(0..60))),
            };
            let length = [0, 9, 40, 41, 300, 1024, 1025][random.random_range(0..7)];
            let grows = crank / 500 % 2 == 0 && random.random_ratio(3, 4);
            let value = grows.then(|| vec![random.random_range(0..2); length]);
            actors.write(&name, place.clone(), value.as_deref());
            match value.clone() {
                Some(value) => changed.insert((name.clone(), place.clone()), value),
                None => changed.remove(&(name.clone(), place.clone())),
            };
            assert_eq!(actors.get(&name, &place).unwrap(), value.as_deref());
        }
        if random.random_ratio(1, 5) {
            actors.roll_back();
        } else {
            actors.commit();
            model = changed;
        }
        if random.random_ratio(1, 20) {
            shadow.follow(&mut actors);
            if random.random() {
                actors = restored(&shadow);
            }
        }

        let own = || model.iter().filter(|((actor, _), _)| *actor == name);
        let places = own().map(|((_, place), _)| place.clone());
        assert!(actors.places(&name).eq(places.filter(|place| *place != Place::Root)));
        let [from, until] = [(); 2].map(|()| key(random.random_range(0..60)));
        let span = Span {
            map: "m",
            from: &from,
            until: Some(&until),
            reverse: random.random(),
            limit: 99,
        };
        let within =
            own().filter(|((_, place), _)| (row("m", &from)..row("m", &until)).contains(place));
        let mut expected: Vec<_> = within.map(|(_, value)| &value[..]).collect();
        if span.reverse {
            expected.reverse();
        }
        let found = actors.range(&name, &span).unwrap().rows;
        assert!(found.iter().map(|(_, value)| *value).eq(expected));
    }
}

/// With so many short rows, some pages hold two whose hashes are the same.
#[test]
fn large_actors_with_the_same_keys_find_their_own_rows_as_those_come_and_go() {
    let mut actors = Actors::default();
    let keys = || (0..30_000_u32).map(|number| number.wrapping_mul(0x9e37_79b9).to_be_bytes());
    let value = |id: &str, key: [u8; 4]| [id.as_bytes()[0], key[3]];
    for (id, key) in keys().flat_map(|key| [("a", key), ("b", key)]) {
        actors.write(&actor(id), row("m", &key), Some(&value(id, key)));
    }
    let is_removed = |key: &[u8; 4]| key[0] < 100 || key[3] < 100;
    keys().filter(is_removed).for_each(|key| _ = actors.write(&actor("a"), row("m", &key), None));
    actors.commit();
    for (id, key) in keys().flat_map(|key| [("a", key), ("b", key)]) {
        let expected = Some(value(id, key)).filter(|_| id == "b" || !is_removed(&key));
        assert_eq!(actors.row(&actor(id), "m", &key).unwrap(), expected.as_ref().map(|it| &it[..]));
    }
    let mut listing = Listing { unsaved: Some(Vec::new()), ..Listing::default() };
    actors.list(&mut listing);
    assert!(listing.unsaved.unwrap().iter().all(|line| !line.ends_with("false")));
}

#[test]
fn an_actor_may_have_a_branch_for_as_long_as_that_has_anything_stored() {
    let (mut actors, mut shadow) = (filled(), Shadow::default());
    let (home, branch) =
        (Address { actor_type: "t", id: "a" }, actor(&crank_abi::branch_id("a", 7)));
    assert!(!actors.may_have_branch(home));
    actors.write(&branch, row("m", b"k"), Some(b"1"));
    actors.commit();
    shadow.follow(&mut actors);
    assert!(actors.may_have_branch(home) && actors.exists(&branch));
    assert!(restored(&shadow).may_have_branch(home));
    actors.write(&branch, row("m", b"k"), None);
    assert!(!actors.may_have_branch(home) && !actors.exists(&branch));
    actors.roll_back();
    assert!(actors.may_have_branch(home));
}

/// Two actors have rows of the same names and lengths, which come and go, so most remembered positions lead to some other value.
#[test]
fn a_write_after_a_read_reaches_its_own_row_whatever_was_read_or_moved_between() {
    let (mut random, mut actors) = (SmallRng::seed_from_u64(2), Actors::default());
    let (mut model, mut committed) = (BTreeMap::new(), BTreeMap::new());
    for _ in 0..50_000 {
        let [id, map] = [["a", "b"], ["m", "n"]].map(|names| names[random.random_range(0..2)]);
        let (name, key) = (actor(id), [random.random_range(0..12_u8)]);
        if random.random() {
            let expected = model.get(&(id, map, key)).cloned().flatten();
            assert_eq!(actors.row(&name, map, &key).unwrap().map(<[u8]>::to_vec), expected);
        }
        let value = random.random_ratio(3, 4).then(|| vec![random.random(); 300]);
        actors.write_row(&name, (map, &key), value.as_deref());
        model.insert((id, map, key), value);
        match random.random_range(0..8) {
            0 => {
                actors.roll_back();
                model.clone_from(&committed);
            }
            1 | 2 => {
                actors.commit();
                committed.clone_from(&model);
            }
            _ => {}
        }
    }
}
