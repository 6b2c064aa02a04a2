//! What the text of a feed's cursor says.

/// Orders the cursors that stand. One that a recovery has lost may lie beyond cursors from after that recovery.
pub fn place_of(cursor: &str) -> Option<[u64; 4]> {
    let mut parts = cursor.split('.').next()?.split('-');
    let mut next = || parts.next().and_then(|it| it.replace("end", "4294967295").parse().ok());
    Some([next()?, next()?, next()?, next()?])
}

pub fn time_ms(cursor: &str) -> Option<u64> {
    place_of(cursor).map(|[time, ..]| time)
}

/// Each recovery changes it, but not in any order.
pub fn stamp_of(cursor: &str) -> u32 {
    cursor.split_once('.').and_then(|it| it.1.parse().ok()).unwrap_or(0)
}

pub fn furthest<T: AsRef<str>>(cursors: impl Iterator<Item = T>) -> Option<T> {
    cursors.max_by_key(|it| place_of(it.as_ref()))
}

#[test]
fn cursors_are_ordered_by_their_numbers_whatever_their_stamps() {
    let rising =
        ["2027-01-08T00:00:00Z", "90-1-5-0.7", "100-0-7-10.3", "100-0-7-end", "100-1-2-0.5"];
    assert!(rising.map(place_of).is_sorted_by(|one, next| one < next));
}
