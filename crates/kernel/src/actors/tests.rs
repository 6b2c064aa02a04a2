use super::*;
use crate::shadow::Shadow;

fn actor(id: &str) -> ActorName {
    ActorName::new(VatId(0), Address { actor_type: "t", id })
}

fn row(map: &str, key: &[u8]) -> Place {
    Place::Row(RowName::new(map, key))
}

fn filled() -> Actors {
    let mut actors = Actors::restore(&mut Saved::default()).unwrap();
    for id in ["", "a", "ab"] {
        for map in ["", "m", "mm", "n"] {
            for key in [&b""[..], b"a", b"m", b"\xff\xff"] {
                actors.write(&actor(id), row(map, key), Some(key));
            }
        }
    }
    actors.commit().for_each(drop);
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
    let before = shadow.saved().take::<(ActorName, RowName), Stored>(Section::Rows).unwrap();
    for (key, value) in [(b"a", Some(&b"1"[..])), (b"a", None), (b"m", None), (b"z", Some(b"2"))] {
        actors.write(&actor("a"), row("m", key), value);
    }
    actors.roll_back();
    shadow.follow(&mut actors);
    assert_eq!(shadow.saved().take(Section::Rows).unwrap(), before);
}

#[test]
fn writing_what_is_there_is_no_effect() {
    let mut actors = filled();
    actors.write(&actor("a"), row("m", b"a"), Some(b"a"));
    actors.write(&actor("a"), row("m", b"absent"), None);
    assert!(!actors.has_written());
}

#[test]
fn the_scrub_finds_damage_in_any_root_or_row_however_small_its_steps() {
    let damaged = || Stored::new([1]).damaged();
    for (id, budget) in [("", 1), ("a", 3), ("ab", 7)] {
        let mut actors = filled();
        (0..50).for_each(|id| _ = actors.write(&actor(&id.to_string()), Place::Root, Some(b"1")));
        actors.roots.insert(&actor(id), damaged());
        actors.rows.insert(&actor(id), &RowName::new("n", b"m"), damaged());
        for scrub in [Actors::scrub_roots, Actors::scrub_rows] {
            let mut steps = (0..60).map(|_| scrub(&mut actors, &mut { budget }));
            let end = steps.find(|step| !matches!(step, Ok(false)));
            assert!(matches!(end, Some(Err(Fault::Damaged(_)))), "{end:?}");
        }
    }
}

#[test]
fn a_damaged_value_is_a_fault_when_it_is_read() {
    let mut actors = filled();
    actors.roots.insert(&actor("a"), Stored::new([1]).damaged());
    assert!(matches!(actors.root(&actor("a")), Err(Fault::Damaged(_))));
}
