use super::*;
use crate::shadow::Shadow;

fn actor(id: &str) -> Path {
    Path::of(VatId(0), Address { actor_type: "t", id })
}

fn filled() -> Actors {
    let mut actors = Actors::restore(&mut Saved::default()).unwrap();
    for id in ["", "a", "ab"] {
        for map in ["", "m", "mm", "n"] {
            for key in [&b""[..], b"a", b"m", b"\xff\xff"] {
                actors.write(Shelf::Rows, actor(id).row(map, key), Some(key));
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
        assert_eq!(actors.paths(Shelf::Rows, &actor(id)).count(), 16);
    }
}

#[test]
fn a_crank_that_is_rolled_back_leaves_the_records_as_they_were() {
    let (mut actors, mut shadow) = (filled(), Shadow::default());
    shadow.follow(&mut actors);
    let before = shadow.saved().take::<Path, Stored>(Section::Rows).unwrap();
    for (key, value) in [(b"a", Some(&b"1"[..])), (b"a", None), (b"m", None), (b"z", Some(b"2"))] {
        actors.write(Shelf::Rows, actor("a").row("m", key), value);
    }
    actors.roll_back();
    shadow.follow(&mut actors);
    assert_eq!(shadow.saved().take(Section::Rows).unwrap(), before);
}

#[test]
fn writing_what_is_there_is_no_effect() {
    let mut actors = filled();
    actors.write(Shelf::Rows, actor("a").row("m", b"a"), Some(b"a"));
    actors.write(Shelf::Rows, actor("a").row("m", b"absent"), None);
    assert!(!actors.has_written());
}

#[test]
fn a_damaged_value_is_a_fault_when_it_is_read() {
    let mut actors = filled();
    actors.shelves[Shelf::Roots as usize].insert(actor("a"), Stored::new([1]).damaged());
    assert!(matches!(actors.get(Shelf::Roots, &actor("a")), Err(Fault::Damaged(_))));
}
